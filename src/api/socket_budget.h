// Divides the files that a process may open among its event loops.
#pragma once

#include <cstddef>

namespace upwell {

// Calls beyond these run on the I/O threads.
inline constexpr std::size_t kMaxClientLanes = 8;

// Of the sockets on which readers' own threads ask the notaries.
constexpr std::size_t MostAskers(std::size_t file_limit) { return file_limit / 24; }

// What one pool may use.
struct SocketBudget {
  std::size_t lanes = 1;
  std::size_t io_threads = 1;
  std::size_t connections_each = 1;
};

// Each loop should have room for a connection to every node, so there are fewer loops where files
// are scarce. There is always one of each kind.
SocketBudget DivideFiles(std::size_t file_limit, std::size_t pools, std::size_t nodes,
                         std::size_t io_threads);

}  // namespace upwell
