// How a process uses TCP.
#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "host/socket_owner.h"

namespace upwell {

class TlsContext;

struct NetworkOptions {
  std::shared_ptr<const TlsContext> tls;   // From `Credentials`. Null: plain TCP.
  std::int64_t send_rate_bytes_per_s = 0;  // Caps what all connections send. Zero: no cap.
  // From `Credentials`. Refuses to connect to anybody else's loopback port.
  NodeUsers node_users = {};
  // Makes the buffers for the cells that come.
  Bytes (*allocate_cells)(std::size_t size) = Bytes::Allocate;
};

}  // namespace upwell
