// Signed requests to one bucket of S3.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/semaphore.h"
#include "host/services/aws_keys.h"

namespace upwell {

struct S3Request {
  const char* method = "GET";
  std::string key;  // Empty for the bucket itself.
  std::map<std::string, std::string> query;
  std::vector<Bytes> body;
  std::string range;    // "FIRST-LAST", or empty.
  std::string copy_of;  // A key whose object a PUT copies, or empty.
};

std::string S3Url(const AwsSettings& settings, const std::string& bucket, const S3Request& request);

// Not thread-safe.
class S3Bucket {
 public:
  // Checks that there is a source of keys, but sends nothing yet.
  static Result<std::unique_ptr<S3Bucket>> Open(HostRuntime& runtime, std::string name,
                                                Duration patience = 0ns);
  S3Bucket(HostRuntime& runtime, AwsSettings settings, std::string name,
           std::unique_ptr<AwsClient> client, Duration patience);

  const std::string& name() const { return name_; }
  // For how long a request that meets passing faults is tried again, beyond a few quick tries.
  Duration patience() const { return patience_; }
  // Empty for AWS, where a bucket's name is enough to know it by.
  std::string endpoint() const { return settings_.s3_is_aws ? "" : settings_.s3_url; }

  // As `AwsClient::Send`. A request whose key has been rotated is sent again with the new one, and
  // one that went to the wrong region is sent to the bucket's own, as all later ones are.
  Task<Result<AwsResponse>> Send(S3Request request);

 private:
  HostRuntime& runtime_;
  AwsSettings settings_;
  const std::string name_;
  const std::unique_ptr<AwsClient> client_;
  const Duration patience_;
  AwsKeys keys_;
  Semaphore upload_bytes_;
  Semaphore small_changes_;
};

}  // namespace upwell
