#include "api/socket_budget.h"

#include <algorithm>

namespace upwell {

SocketBudget DivideFiles(std::size_t file_limit, std::size_t pools, std::size_t nodes,
                         std::size_t io_threads) {
  // The last third is the program's own.
  const std::size_t sockets =
      (file_limit / 3 * 2 - MostAskers(file_limit)) / std::max<std::size_t>(pools, 1);
  // Some nodes have calls on two channels at once.
  const std::size_t loops = std::max<std::size_t>(sockets / (nodes + nodes / 4 + 1), 2);
  SocketBudget budget;
  budget.io_threads = std::min(io_threads, loops - std::min(kMaxClientLanes, loops / 2));
  budget.lanes = std::min(kMaxClientLanes, loops - budget.io_threads);
  budget.connections_each = std::max<std::size_t>(sockets / (budget.lanes + budget.io_threads), 1);
  return budget;
}

}  // namespace upwell
