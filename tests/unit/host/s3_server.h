// A real S3 server on loopback: SeaweedFS.
#pragma once

#include <deque>
#include <optional>

#include "unit/host/support.h"

namespace upwell {

// Points this process's AWS settings at `endpoint` alone: away from the user's own files, from AWS
// and from any metadata service.
void UseS3Endpoint(const std::string& endpoint);

class S3Server {
 public:
  static bool Installed();

  // Returns when `bucket` is there. The AWS settings then name this server.
  explicit S3Server(const std::string& bucket);

 private:
  ScratchDirectory directory_;
  std::deque<ReservedPort> ports_;
  std::optional<ChildProcess> process_;
};

}  // namespace upwell
