// Finds the key that signs requests to S3, where AWS's own tools would, and keeps it fresh.
#pragma once

#include "base/single_flight.h"
#include "host/services/aws_client.h"
#include "host/thread_pool.h"

namespace upwell {

// In the order in which they are considered. Only the first that is set up is ever asked, so a
// source that fails is not silently replaced by another identity.
enum class KeySource : std::uint8_t { kEnvironment, kWebIdentity, kProfile, kContainer, kInstance };

// Asks no server. The instance's metadata service counts only on a machine that says it is EC2's,
// or where AWS_EC2_METADATA_SERVICE_ENDPOINT names one.
Result<KeySource> ChooseKeySource(const AwsSettings& settings);

// Reads the settings anew for each renewal, so keys may be rotated under a running node. Not
// thread-safe.
class AwsKeys {
 public:
  explicit AwsKeys(HostRuntime& runtime) : runtime_(runtime) {}

  // While renewals fail, it gives the last key until that expires.
  Task<Result<AwsKey>> Get();
  // For when S3 has refused `key`. Gives whether there is a different one now.
  Task<bool> Replace(AwsKey key);

 private:
  Task<Status> Renew();
  Task<Result<AwsKey>> Fetch();

  HostRuntime& runtime_;
  AwsKey key_;
  MonotonicTime renew_at_ = MonotonicTime::min();
  SingleFlight<int, Status> renewal_;
  ThreadPool blocking_{"upwell-keys", 1};
};

}  // namespace upwell
