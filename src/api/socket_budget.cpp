#include "api/socket_budget.h"

#include <algorithm>

namespace upwell {

SocketBudget DivideFiles(std::size_t file_limit, std::size_t pools, std::size_t nodes,
                         std::size_t io_threads) {
  // The last third is the program's own.
  const std::size_t sockets = file_limit / 3 * 2 / std::max<std::size_t>(pools, 1);
  // Some nodes have calls on two channels at once.
  const std::size_t loops = std::max<std::size_t>(sockets / (nodes + nodes / 4 + 1), 2);
  SocketBudget budget;
  budget.io_threads = std::min(io_threads, loops - std::min(kMaxClientLanes, loops / 2));
  budget.lanes = std::min(kMaxClientLanes, loops - budget.io_threads);
  const std::size_t share = sockets / (budget.lanes + budget.io_threads);
  // The askers' part is a sixteenth, which comes out of the room for second channels.
  budget.connections_each =
      std::max({share - (share + 15) / 16, std::min(share, nodes + 1), std::size_t{1}});
  return budget;
}

}  // namespace upwell
