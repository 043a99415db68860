// The story of one run: faults, operations, log records and the nodes' own messages, in order.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>
#include <string>

#include "sim/runtime/world.h"

namespace upwell::sim {

// While it exists, the process's log goes to standard output under the world's time, or nowhere.
// The environment variable UPWELL_SIM_TRACE turns it on. If that is 2, it has every message too.
class Tracing {
 public:
  explicit Tracing(World& world);
  Tracing(const Tracing&) = delete;
  Tracing& operator=(const Tracing&) = delete;
  ~Tracing();

  // The newest batch that a node which waits to start has asked the operator to vouch for.
  std::optional<std::uint64_t> doubted_batch;

 private:
  std::shared_ptr<spdlog::logger> previous_;
};

template <typename... Args>
void Trace(fmt::format_string<Args...> format, Args&&... args) {
  spdlog::info(format, std::forward<Args>(args)...);
}

void TraceBatch(std::uint64_t number, const std::string& bytes);

}  // namespace upwell::sim
