// Sends HTTP requests to one server through aws-c-s3, many at once, without blocking the loop.
#pragma once

#include <future>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "host/host_runtime.h"
#include "host/services/aws_settings.h"

struct aws_credentials;
struct aws_s3_client;

namespace upwell {

using AwsKey = std::shared_ptr<const aws_credentials>;

struct AwsRequest {
  const char* method = "GET";
  std::string url;
  std::vector<std::pair<std::string, std::string>> headers;
  Bytes body;
  AwsKey key;               // Null: it is not signed.
  std::string region;       // That it is signed for. Empty: the settings' one.
  std::string body_sha256;  // In hex. It is signed, so S3 refuses a body damaged on its way.
};

struct AwsResponse {
  long status = 0;
  std::string etag;  // These seven are headers.
  std::string last_modified;
  std::string content_range;
  std::string content_type;
  std::string date;
  std::string expiration;  // When a rule of the bucket will delete the object.
  std::string bucket_region;
  Bytes body;
  int tries = 0;  // How often the request was sent.
};

// Keeps connections open, and uses the web proxy that the environment names. Not thread-safe.
class AwsClient {
 public:
  // Further requests wait their turn.
  static constexpr int kMaxConnections = 128;

  // Every request must have the scheme of `url`. Sends nothing yet.
  static Result<std::unique_ptr<AwsClient>> Open(HostRuntime& runtime, const AwsSettings& settings,
                                                 const std::string& url);
  // Blocks briefly, while its connections close.
  ~AwsClient();

  // Gives the response whatever its status, except that a broken or stalled connection and a
  // server's passing faults are tried again a few times, and then fail with kUnavailable.
  Task<Result<AwsResponse>> Send(AwsRequest request);

 private:
  explicit AwsClient(HostRuntime& runtime) : runtime_(runtime) {}

  HostRuntime& runtime_;
  aws_s3_client* client_ = nullptr;
  std::future<void> closed_;
};

}  // namespace upwell
