#include "host/services/s3_requests.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <pugixml.hpp>

#include "base/status.h"

namespace upwell {
namespace {

constexpr long kHttpPartial = 206;
// For answers that ask for another try. The client has its own, for when there is no answer.
constexpr int kMaxTries = 6;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kLongestRetryDelay = 2s;

// These come with a status that otherwise blames the request. The last three mean damage on the
// way.
constexpr auto kPassingErrors = std::to_array<std::string_view>(
    {"BandwidthLimitExceeded", "OperationAborted", "RequestLimitExceeded", "RequestThrottled",
     "RequestThrottledException", "RequestTimeout", "SlowDown", "ThrottledException", "Throttling",
     "ThrottlingException", "TooManyRequests", "TooManyRequestsException", "BadDigest",
     "IncompleteBody", "XAmzContentSHA256Mismatch"});

pugi::xml_document Xml(const Bytes& text) {
  pugi::xml_document document;
  if (!document.load_buffer(text.data(), text.size())) document.reset();
  return document;
}

// Any proxy can answer 416, so it takes the object's size, or else S3's own error.
bool EndsBeforeTheRange(const S3Request& request, const AwsResponse& response) {
  absl::string_view size = response.content_range;
  if (size.empty()) return FieldOf(response, "Code") == "InvalidRange";
  std::uint64_t whole = 0;
  std::uint64_t first = 0;  // A range of the last bytes misses only an empty object.
  return absl::ConsumePrefix(&size, "bytes */") && absl::SimpleAtoi(size, &whole) &&
         absl::SimpleAtoi("0" + request.range.substr(0, request.range.find('-')), &first) &&
         whole <= first;
}

// Anything else would be taken for an object that is damaged or cut: a gateway's own page, which
// comes with a 200 or a 416, or a part that ends before both the range and the object do.
bool HasTheObject(const S3Request& request, const AwsResponse& response) {
  if (response.status != kHttpPartial && response.content_type.starts_with("text/html"))
    return false;
  if (response.status == kHttpOk) return !response.etag.empty();
  if (response.status == kHttpRangePastEnd) return EndsBeforeTheRange(request, response);
  const std::int64_t size = std::ssize(response.body);
  const std::string& sent = response.content_range;  // "bytes FIRST-LAST/SIZE"
  if (response.status != kHttpPartial) return false;
  if (sent.starts_with("bytes " + request.range + "/")) return true;
  std::int64_t whole = 0;
  if (!absl::SimpleAtoi(sent.substr(sent.find('/') + 1), &whole)) return false;
  const std::string tail = fmt::format("{}-", whole - size);
  return sent == fmt::format("bytes {}{}/{}", tail, whole - 1, whole) &&
         (request.range.starts_with('-') || request.range.starts_with(tail));
}

Status Judge(const S3Request& request, const AwsResponse& response) {
  const long status = response.status;
  const bool succeeded = status / 100 == 2;
  const std::string_view method = request.method;
  if (method == "GET" && (request.range.empty() ? succeeded : HasTheObject(request, response)))
    return {};
  // A change may report its failure in the body of a success. And journals are freed on the word
  // of a PUT, so it takes S3's receipt, not just a 200 from whatever answered.
  const pugi::xml_document document = Xml(response.body);
  const pugi::xml_node error = document.child("Error");
  const bool receipt =
      method == "DELETE" || (method == "PUT" && !response.etag.empty()) ||
      document.first_child().child(request.query.contains("uploads") ? "UploadId" : "ETag");
  if (succeeded && !error && receipt && method != "GET") return {};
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
  } else if (name == "InvalidObjectState") {
    return Error(Code::kPermissionDenied,
                 "the object is in Glacier or another cold class; restore it there first");
  } else if (succeeded || status >= 500 || status == 429 || status == 408 ||
             std::ranges::count(kPassingErrors, name) > 0) {
    code = Code::kUnavailable;
  }
  // The rest of the body may repeat the request's session token.
  return Error(code, "HTTP {} {}: {}", status, name, error.child_value("Message"));
}

// To a key that may list only some prefixes of the bucket, S3 denies that an object is missing.
// NOLINTNEXTLINE(misc-no-recursion): a listing has no range.
Task<bool> ListingLacks(HostRuntime& runtime, S3Bucket& bucket, std::string key) {
  const auto response = co_await AskS3(
      runtime, bucket, {.query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", key}}});
  if (!response.ok()) co_return false;
  const pugi::xml_document document = Xml(response->body);
  const pugi::xml_node page = document.child("ListBucketResult");
  const pugi::xml_node first = page.child("Contents");
  co_return first ? first.child_value("Key") != key
                  : page && !page.child("IsTruncated").text().as_bool();
}

}  // namespace

Result<std::unique_ptr<S3Bucket>> OpenNamedBucket(HostRuntime& runtime, const std::string& name,
                                                  Duration patience) {
  auto fits = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  if (!name.empty() && std::ranges::all_of(name, fits))
    return S3Bucket::Open(runtime, name, patience);
  // The text is not repeated, since someone may have put a key in it.
  return Error(Code::kInvalidArgument,
               "the bucket is not valid; write s3://BUCKET/PREFIX, and give keys and the endpoint "
               "in AWS's usual settings");
}

// NOLINTNEXTLINE(misc-no-recursion)
Task<Result<AwsResponse>> AskS3(HostRuntime& runtime, S3Bucket& bucket, S3Request request) {
  Duration delay = kFirstRetryDelay;
  std::optional<MonotonicTime> deadline;
  for (int tries = 1;; ++tries, delay = std::min(delay * 2, kLongestRetryDelay)) {
    auto response = co_await bucket.Send(request);
    const Status status = response.ok() ? Judge(request, *response) : response.status();
    if (status.ok()) {
      response->tries += tries - 1;
      co_return response;
    }
    if (!deadline) deadline = Now() + bucket.patience();
    const bool has_tries = Now() < *deadline || (response.ok() && tries < kMaxTries);
    if (status.code() != Code::kUnavailable || !has_tries) {
      Code code = status.code();
      if (response.ok() && FieldOf(*response, "Code") == "AccessDenied" && !request.range.empty() &&
          co_await ListingLacks(runtime, bucket, request.key)) {
        code = Code::kNotFound;
      }
      co_return Error(code, "{} s3://{}/{} failed: {}", request.method, bucket.name(), request.key,
                      status.message());
    }
    co_await Sleep(delay / 2 + Duration(runtime.Random() % delay.count()));
  }
}

Status MalformedAnswer(const S3Bucket& bucket) {
  return Error(Code::kIoError, "s3://{} sent a malformed answer; check the endpoint",
               bucket.name());
}

std::string FieldOf(const AwsResponse& response, const char* name) {
  return Xml(response.body).first_child().child_value(name);
}

S3Listing::S3Listing(HostRuntime& runtime, S3Bucket& bucket,
                     std::map<std::string, std::string> query)
    : runtime_(runtime), bucket_(bucket), request_{.query = std::move(query)} {
  request_.query["list-type"] = "2";
}

Task<Result<S3Listing::Page>> S3Listing::Next() {
  UPWELL_CO_LET(response, co_await AskS3(runtime_, bucket_, request_));
  const pugi::xml_document document = Xml(response.body);
  const pugi::xml_node result = document.child("ListBucketResult");
  if (!result) co_return MalformedAnswer(bucket_);
  const std::string& prefix = request_.query.at("prefix");
  Page page{.date = response.date};
  for (const pugi::xml_node object : result.children("Contents")) {
    std::string key = object.child_value("Key");
    if (!key.starts_with(prefix)) co_return MalformedAnswer(bucket_);
    if (key.ends_with('/')) continue;  // Some tools mark folders so.
    page.objects.push_back({std::move(key), object.child("Size").text().as_llong(),
                            object.child_value("ETag"), object.child_value("LastModified")});
  }
  for (const pugi::xml_node folder : result.children("CommonPrefixes")) {
    const std::string& name = page.folders.emplace_back(folder.child_value("Prefix"));
    if (!name.starts_with(prefix)) co_return MalformedAnswer(bucket_);
  }
  done_ = !result.child("IsTruncated").text().as_bool();
  if (done_) co_return page;
  const std::string next = result.child_value("NextContinuationToken");
  if (next.empty() || std::exchange(request_.query["continuation-token"], next) == next)
    co_return MalformedAnswer(bucket_);
  co_return page;
}

}  // namespace upwell
