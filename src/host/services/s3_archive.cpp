#include "host/services/s3_archive.h"

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "base/status.h"
#include "base/units.h"
#include "host/services/s3_requests.h"

namespace upwell {
namespace {

// Larger objects go in parts of this size, so that a failure repeats little.
constexpr std::size_t kPartBytes = 16 * kMiB;
constexpr std::size_t kMaxParts = 10'000;
constexpr std::size_t kPartsAtOnce = 4;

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

// From a read, kIoError counts as damage. But S3 has no bad sectors: throttling, a key that has
// expired or an answer that we do not know says nothing about the object. Cold storage does.
Status AsReadFailure(const Status& status) {
  if (status.ok() || status.code() == Code::kNotFound) return status;
  return {status.code() == Code::kPermissionDenied ? Code::kIoError : Code::kUnavailable,
          status.message()};
}

// An object that will expire does not count as stored, since it may be the only copy by then.
Status CheckKept(const Result<AwsResponse>& receipt) {
  if (!receipt.ok() || receipt->expiration.empty()) return receipt.status();
  return Error(Code::kIoError,
               "a lifecycle rule of the bucket will delete Upwell's objects ({}); remove the rule",
               receipt->expiration);
}

class S3Archive final : public Archive {
 public:
  S3Archive(HostRuntime& runtime, std::unique_ptr<S3Bucket> bucket, std::string prefix)
      : runtime_(runtime), bucket_(std::move(bucket)), prefix_(std::move(prefix)) {}

  Task<Result<Pinned>> Pin() override {
    co_return Pinned{.archive = (co_await Archive::Pin())->archive, .billed = true};
  }

  Task<Result<std::uint64_t>> Identify() override {
    co_return Checksum(bucket_->endpoint() + bucket_->name() + "/" + prefix_);
  }

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    const std::string key = prefix_ + name;
    const std::size_t size = TotalSize(parts);
    if (size <= kPartBytes) {
      co_return CheckKept(co_await Send({.method = "PUT", .key = key, .body = std::move(parts)}));
    }

    UPWELL_CO_LET(begun, co_await Send({"POST", key, {{"uploads", ""}}}));
    const std::string upload = FieldOf(begun, "UploadId");
    if (upload.empty()) co_return MalformedAnswer(*bucket_);
    const Status status = co_await Upload(
        key, upload, CutIntoRuns(parts, std::max(kPartBytes, size / kMaxParts + 1)));
    if (status.ok()) co_return status;
    if (status.code() != Code::kNotFound) {
      std::ignore = co_await Send({"DELETE", key, {{"uploadId", upload}}});
      co_return status;
    }
    // The upload has gone. That is also how a completion looks whose first answer was lost.
    if (co_await Has(name, std::move(parts))) co_return Status();
    co_return Status(Code::kUnavailable, status.message());
  }

  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    const std::int64_t last = offset + std::clamp<std::int64_t>(size, 1, INT64_MAX - offset) - 1;
    const auto answer =
        co_await Send({.key = prefix_ + name, .range = fmt::format("{}-{}", offset, last)});
    UPWELL_CO_TRY(AsReadFailure(answer.status()));
    const AwsResponse& response = *answer;
    if (response.status == kHttpRangePastEnd) co_return Bytes();
    // A server may ignore the range, and send the whole object.
    const std::int64_t received = std::ssize(response.body);
    const std::int64_t skip = response.status == kHttpOk ? std::min(offset, received) : 0;
    co_return response.body.Slice(skip, std::min(size, received - skip));
  }

  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    std::vector<ObjectEntry> objects;
    int pages = 0;
    for (S3Listing listing(runtime_, *bucket_, {{"delimiter", "/"}, {"prefix", prefix_ + folder}});
         !listing.done(); ++pages) {
      UPWELL_CO_LET(page, co_await listing.Next());
      for (const S3Listing::Object& object : page.objects)
        objects.push_back({object.key.substr(prefix_.size()), object.size_bytes, pages});
    }
    std::ranges::sort(objects, {}, &ObjectEntry::name);
    co_return objects;
  }

  Task<Result<std::vector<std::string>>> ListFolders(std::string folder) override {
    std::vector<std::string> folders;
    for (S3Listing listing(runtime_, *bucket_, {{"delimiter", "/"}, {"prefix", prefix_ + folder}});
         !listing.done();) {
      UPWELL_CO_LET(page, co_await listing.Next());
      for (const std::string& name : page.folders) folders.push_back(name.substr(prefix_.size()));
    }
    std::ranges::sort(folders);
    co_return folders;
  }

  Task<Status> Remove(std::string name) override {
    const auto response = co_await Send({"DELETE", prefix_ + name});
    co_return response.code() == Code::kNotFound ? Status() : response.status();
  }

  Task<Status> Copy(std::string from, std::string to) override {
    UPWELL_CO_LET(response,
                  co_await Send({.method = "PUT", .key = prefix_ + to, .copy_of = prefix_ + from}));
    if (const Status kept = CheckKept(response); !kept.ok()) {
      std::ignore = co_await Remove(to);
      co_return kept;
    }
    co_return response.tries > 1 ? Error(Code::kOutdated, "{} was sent twice", to) : Status();
  }

 private:
  // The name alone says nothing, since an upload may be meant to replace a damaged object.
  Task<bool> Has(std::string name, std::vector<Bytes> parts) {
    std::int64_t offset = 0;
    for (const std::vector<Bytes>& run : CutIntoRuns(parts, kPartBytes)) {
      const Result<Bytes> stored = co_await Get(name, offset, kPartBytes);
      if (!stored.ok() || stored->size() != TotalSize(run)) co_return false;
      std::string_view rest = stored->text();
      for (const Bytes& part : run) {
        if (!rest.starts_with(part.text())) co_return false;
        rest.remove_prefix(part.size());
      }
      offset += std::ssize(*stored);
    }
    co_return true;
  }

  Task<Status> Upload(std::string key, std::string upload, std::vector<std::vector<Bytes>> runs) {
    std::vector<std::string> etags(runs.size());
    auto send_part = [&](std::size_t i) -> Task<Status> {
      const auto response = co_await Send(
          {"PUT", key, {{"partNumber", std::to_string(i + 1)}, {"uploadId", upload}}, runs[i]});
      if (response.ok()) etags[i] = response->etag;
      co_return response.status();
    };
    UPWELL_CO_TRY(co_await ForEach(runs.size(), kPartsAtOnce, send_part));
    co_return CheckKept(
        co_await Send({"POST", key, {{"uploadId", upload}}, {CompletionOf(etags)}}));
  }

  Task<Result<AwsResponse>> Send(S3Request request) {
    return AskS3(runtime_, *bucket_, std::move(request));
  }

  HostRuntime& runtime_;
  const std::unique_ptr<S3Bucket> bucket_;
  const std::string prefix_;
};

}  // namespace

Result<std::unique_ptr<Archive>> OpenS3Archive(HostRuntime& runtime, std::string_view path,
                                               Duration patience) {
  const std::string bucket(path.substr(0, path.find('/')));
  std::string prefix(path.substr(std::min(path.size(), bucket.size() + 1)));
  if (!prefix.empty() && !prefix.ends_with('/')) prefix += '/';
  UPWELL_LET(opened, OpenNamedBucket(runtime, bucket, patience));
  return {std::make_unique<S3Archive>(runtime, std::move(opened), std::move(prefix))};
}

}  // namespace upwell
