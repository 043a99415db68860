#include "host/services/s3_archive.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <pugixml.hpp>
#include <sstream>

#include "base/status.h"
#include "base/units.h"
#include "host/services/s3_bucket.h"

namespace upwell {
namespace {

// For answers that ask for another try. The client has its own, for when there is no answer.
constexpr int kMaxTries = 6;
constexpr Duration kFirstRetryDelay = 50ms;
// Larger objects go in parts of this size, so that a failure repeats little.
constexpr std::size_t kPartBytes = 16 * kMiB;
constexpr std::size_t kMaxParts = 10'000;
constexpr std::size_t kPartsAtOnce = 4;

// These come with a status that otherwise blames the request. The last two mean damage on the way.
constexpr std::array<std::string_view, 4> kPassingErrors = {
    "RequestTimeout", "OperationAborted", "IncompleteBody", "XAmzContentSHA256Mismatch"};

constexpr long kHttpOk = 200;
constexpr long kHttpRangePastEnd = 416;

pugi::xml_document Xml(const Bytes& text) {
  pugi::xml_document document;
  if (!document.load_buffer(text.data(), text.size())) document.reset();
  return document;
}

Status Judge(const S3Request& request, const AwsResponse& response) {
  const long status = response.status;
  const bool succeeded = status / 100 == 2;
  const std::string_view method = request.method;
  if (method == "GET" && (succeeded || (status == kHttpRangePastEnd && !request.range.empty()))) {
    return {};
  }
  // A change may report its failure in the body of a success. And journals are freed on the word
  // of a PUT, so it takes S3's receipt, not just a 200 from whatever answered.
  const pugi::xml_document document = Xml(response.body);
  const pugi::xml_node error = document.child("Error");
  const bool receipt =
      method == "DELETE" || (method == "PUT" && !response.etag.empty()) ||
      document.first_child().child(request.query.contains("uploads") ? "UploadId" : "ETag");
  if (succeeded && !error && receipt) return {};
  if (succeeded && !error) {
    return Error(Code::kUnavailable, "HTTP {} without S3's receipt; check the endpoint", status);
  }
  if (status / 100 == 3) {
    return Error(Code::kIoError, "HTTP {}: the bucket is elsewhere; set AWS_REGION to its region",
                 status);
  }

  // Only S3 itself may say that an object is missing: any proxy can answer 404.
  const std::string_view name = error.child_value("Code");
  Code code = Code::kIoError;
  if (name == "NoSuchKey" || name == "NoSuchUpload") {
    code = Code::kNotFound;
  } else if (status == 507 || name == "QuotaExceeded") {
    code = Code::kNoSpace;
  } else if (name == "AccessDenied") {
    code = Code::kPermissionDenied;
  } else if (succeeded || status >= 500 || status == 429 || status == 408 ||
             std::ranges::count(kPassingErrors, name) > 0) {
    code = Code::kUnavailable;
  }
  // The rest of the body may repeat the request's session token.
  return Error(code, "HTTP {} {}: {}", status, name, error.child_value("Message"));
}

// Cuts the joined `parts` into runs of `run_bytes`, without copying.
std::vector<std::vector<Bytes>> CutIntoRuns(const std::vector<Bytes>& parts,
                                            std::size_t run_bytes) {
  std::vector<std::vector<Bytes>> runs;
  std::size_t room = 0;
  for (const Bytes& part : parts) {
    for (std::size_t offset = 0; offset < part.size();) {
      if (room == 0) {
        runs.emplace_back();
        room = run_bytes;
      }
      const std::size_t size = std::min(room, part.size() - offset);
      runs.back().push_back(part.Slice(offset, size));
      offset += size;
      room -= size;
    }
  }
  return runs;
}

Bytes CompletionOf(const std::vector<std::string>& etags) {
  pugi::xml_document document;
  pugi::xml_node list = document.append_child("CompleteMultipartUpload");
  for (std::size_t i = 0; i < etags.size(); ++i) {
    pugi::xml_node part = list.append_child("Part");
    part.append_child("PartNumber").text() = i + 1;
    part.append_child("ETag").text() = etags[i].c_str();
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return Bytes::Copy(text.view());
}

class S3Archive final : public Archive {
 public:
  S3Archive(HostRuntime& runtime, std::unique_ptr<S3Bucket> bucket, std::string prefix)
      : runtime_(runtime), bucket_(std::move(bucket)), prefix_(std::move(prefix)) {}

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    const std::string key = prefix_ + name;
    const std::size_t size = TotalSize(parts);
    if (size <= kPartBytes) {
      co_return (co_await Send({.method = "PUT", .key = key, .body = std::move(parts)})).status();
    }

    const auto begun = co_await Send({"POST", key, {{"uploads", ""}}});
    UPWELL_CO_TRY(begun);
    const std::string upload = Xml(begun->body).first_child().child_value("UploadId");
    if (upload.empty()) co_return Malformed();
    const Status status = co_await Upload(
        key, upload, CutIntoRuns(parts, std::max(kPartBytes, size / kMaxParts + 1)));
    if (status.ok()) co_return status;
    if (status.code() != Code::kNotFound) {
      std::ignore = co_await Send({"DELETE", key, {{"uploadId", upload}}});
      co_return status;
    }
    // The upload has gone. That is also how a completion looks whose first answer was lost.
    if ((co_await Get(name, 0, 1)).ok()) co_return Status();
    co_return Status(Code::kUnavailable, status.message());
  }

  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    const std::int64_t last = offset + std::clamp<std::int64_t>(size, 1, INT64_MAX - offset) - 1;
    const auto response =
        co_await Send({.key = prefix_ + name, .range = fmt::format("{}-{}", offset, last)});
    UPWELL_CO_TRY(response);
    if (response->status == kHttpRangePastEnd) co_return Bytes();
    // A server may ignore the range, and send the whole object.
    const std::int64_t received = std::ssize(response->body);
    const std::int64_t skip = response->status == kHttpOk ? std::min(offset, received) : 0;
    co_return response->body.Slice(skip, std::min(size, received - skip));
  }

  // It also takes the start of a name, and then gives the objects that begin so.
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    std::vector<ObjectEntry> objects;
    S3Request request{
        .query = {{"list-type", "2"}, {"delimiter", "/"}, {"prefix", prefix_ + folder}}};
    while (true) {
      const auto response = co_await Send(request);
      UPWELL_CO_TRY(response);
      const pugi::xml_document document = Xml(response->body);
      const pugi::xml_node page = document.child("ListBucketResult");
      if (!page) co_return Malformed();
      for (const pugi::xml_node object : page.children("Contents")) {
        const std::string key = object.child_value("Key");
        if (!key.starts_with(prefix_ + folder)) co_return Malformed();
        if (key.ends_with('/')) continue;  // Some tools mark folders so.
        objects.push_back({key.substr(prefix_.size()), object.child("Size").text().as_llong()});
      }
      if (!page.child("IsTruncated").text().as_bool()) break;
      const std::string next = page.child_value("NextContinuationToken");
      if (next.empty() || std::exchange(request.query["continuation-token"], next) == next) {
        co_return Malformed();
      }
    }
    std::ranges::sort(objects, {}, &ObjectEntry::name);
    co_return objects;
  }

  Task<Status> Remove(std::string name) override {
    const auto response = co_await Send({"DELETE", prefix_ + name});
    co_return response.code() == Code::kNotFound ? Status() : response.status();
  }

  // Only one request can vouch for one bucket. A copy of the anchor comes to be only where that is,
  // and a listing then shows the copy and the object together.
  Task<Result<bool>> HoldsBeside(std::string anchor, std::string name) override {
    const std::string probe = fmt::format("{}{}{:016x}", name, kProbeMark, runtime_.Random());
    UPWELL_CO_TRY(
        co_await Send({.method = "PUT", .key = prefix_ + probe, .copy_of = prefix_ + anchor}));
    const auto listed = co_await List(name);
    std::ignore = co_await Remove(probe);
    UPWELL_CO_TRY(listed);
    if (std::ranges::count(*listed, probe, &ObjectEntry::name) == 0) {
      co_return Error(Code::kNotFound, "s3://{} showed another bucket", bucket_->name());
    }
    co_return std::ranges::count(*listed, name, &ObjectEntry::name) > 0;
  }

 private:
  Task<Status> Upload(std::string key, std::string upload, std::vector<std::vector<Bytes>> runs) {
    std::vector<std::string> etags(runs.size());
    auto send_part = [&](std::size_t i) -> Task<Status> {
      const auto response = co_await Send(
          {"PUT", key, {{"partNumber", std::to_string(i + 1)}, {"uploadId", upload}}, runs[i]});
      if (response.ok()) etags[i] = response->etag;
      co_return response.status();
    };
    UPWELL_CO_TRY(co_await ForEach(runs.size(), kPartsAtOnce, send_part));
    co_return (co_await Send({"POST", key, {{"uploadId", upload}}, {CompletionOf(etags)}}))
        .status();
  }

  Task<Result<AwsResponse>> Send(S3Request request) {
    Duration delay = kFirstRetryDelay;
    for (int tries = 1;; ++tries, delay *= 2) {
      auto response = co_await bucket_->Send(request);
      const Status status = response.ok() ? Judge(request, *response) : response.status();
      if (status.ok()) co_return response;
      if (!response.ok() || status.code() != Code::kUnavailable || tries == kMaxTries) {
        Code code = status.code();
        if (code == Code::kPermissionDenied) {
          const bool missing = !request.range.empty() && co_await ListingLacks(request.key);
          code = missing ? Code::kNotFound : Code::kIoError;
        }
        co_return Error(code, "{} s3://{}/{} failed: {}", request.method, bucket_->name(),
                        request.key, status.message());
      }
      co_await Sleep(delay / 2 + Duration(runtime_.Random() % delay.count()));
    }
  }

  // To a key that may list only some prefixes of the bucket, S3 denies that an object is missing.
  Task<bool> ListingLacks(std::string key) {
    const auto response =
        co_await Send({.query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", key}}});
    if (!response.ok()) co_return false;
    const pugi::xml_document document = Xml(response->body);
    const pugi::xml_node page = document.child("ListBucketResult");
    const pugi::xml_node first = page.child("Contents");
    co_return first ? first.child_value("Key") != key
                    : page && !page.child("IsTruncated").text().as_bool();
  }

  Status Malformed() const {
    return Error(Code::kIoError, "s3://{} sent a malformed answer; check the endpoint",
                 bucket_->name());
  }

  HostRuntime& runtime_;
  const std::unique_ptr<S3Bucket> bucket_;
  const std::string prefix_;
};

}  // namespace

Result<std::unique_ptr<Archive>> OpenS3Archive(HostRuntime& runtime, std::string_view path) {
  const std::string bucket(path.substr(0, path.find('/')));
  std::string prefix(path.substr(std::min(path.size(), bucket.size() + 1)));
  if (!prefix.empty() && !prefix.ends_with('/')) prefix += '/';
  auto fits = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  // The text is not repeated, since someone may have put a key in it.
  if (bucket.empty() || !std::ranges::all_of(bucket, fits)) {
    return Error(Code::kInvalidArgument,
                 "the archive's bucket is not valid; write s3://BUCKET/PREFIX, and give keys and "
                 "the endpoint in AWS's usual settings");
  }
  auto opened = S3Bucket::Open(runtime, bucket);
  UPWELL_TRY(opened);
  return {std::make_unique<S3Archive>(runtime, *std::move(opened), std::move(prefix))};
}

}  // namespace upwell
