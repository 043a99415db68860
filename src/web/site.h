// What a node serves over HTTP: its health, its metrics and the status page.
#pragma once

#include <memory>
#include <thread>

#include "config/node_setup.h"
#include "host/tcp.h"

namespace upwell {

// Runs on a thread of its own, and asks the node as any client would. So a browser cannot hold the
// node up, and a node that is stuck fails its health check.
class Site {
 public:
  // Serves until it is destroyed. Fails if it cannot listen.
  static Result<std::unique_ptr<Site>> Start(const NodeSetup& setup);
  Site(std::unique_ptr<HostRuntime> runtime, std::unique_ptr<StreamListener> listener,
       const Settings& settings, bool has_tls);
  ~Site();

 private:
  std::unique_ptr<HostRuntime> runtime_;
  Future<bool> stop_;
  std::thread thread_;
};

}  // namespace upwell
