// How a process introduces itself to the nodes that it calls.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"
#include "upwell/user.h"
#include "wire/handshake.h"

namespace upwell {

struct CallerOptions {
  std::string token;
  std::string client;  // See `Origin::client`.
  Priority priority = Priority::kNormal;
  // The longest that a node is told to work on one call, whatever its deadline. Zero: no limit.
  Duration patience{};
  // One thread at each end moves a connection's bytes, so calls of at least `large_call_bytes`
  // spread over more connections, until this many are busy with them.
  int max_streams = 1;
  std::int64_t large_call_bytes = 0;
  // Asked at each new connection, which a node of another cluster then refuses. May be empty.
  std::function<ClusterIdentity()> cluster = nullptr;
  // How many connections to keep, asked before each new one. At that limit channels share idle
  // connections, and the least used are closed. No call waits for room. Empty: no limit.
  std::function<std::size_t()> max_connections = nullptr;
};

}  // namespace upwell
