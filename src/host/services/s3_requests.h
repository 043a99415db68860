// Requests to S3 that are judged and tried again, and listings that go on page by page.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "host/services/s3_bucket.h"

namespace upwell {

inline constexpr std::string_view kS3Scheme = "s3://";
inline constexpr long kHttpOk = 200;
inline constexpr long kHttpRangePastEnd = 416;

// As `S3Bucket::Open`, for a name that a user typed.
Result<std::unique_ptr<S3Bucket>> OpenNamedBucket(HostRuntime& runtime, const std::string& name,
                                                  Duration patience = 0ns);

// Gives only a success, or `kHttpRangePastEnd` with proof. Fails with kNotFound only if S3 itself
// says that the object is missing, with kPermissionDenied only if it is in cold storage, and
// otherwise with kNoSpace, kIoError or kUnavailable. A key that is refused gives kIoError.
Task<Result<AwsResponse>> AskS3(HostRuntime& runtime, S3Bucket& bucket, S3Request request);

Status MalformedAnswer(const S3Bucket& bucket);

// The text of that child of the answer's top element. Empty if there is none.
std::string FieldOf(const AwsResponse& response, const char* name);

class S3Listing {
 public:
  struct Object {
    std::string key;
    std::int64_t size_bytes = 0;
    std::string etag;
    std::string last_modified;
  };
  // Every key starts with the prefix. Those that only mark a folder are left out.
  struct Page {
    std::vector<Object> objects;
    std::vector<std::string> folders;  // With a delimiter, in which each ends.
    std::string date;
  };

  // `query` has a "prefix".
  S3Listing(HostRuntime& runtime, S3Bucket& bucket, std::map<std::string, std::string> query);

  bool done() const { return done_; }
  Task<Result<Page>> Next();

 private:
  HostRuntime& runtime_;
  S3Bucket& bucket_;
  S3Request request_;
  bool done_ = false;
};

}  // namespace upwell
