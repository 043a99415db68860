// One process's lanes and I/O threads to one cluster, shared by all of its handles.
#pragma once

#include <atomic>
#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "api/lane.h"
#include "api/socket_budget.h"
#include "upwell/upwell.h"

namespace upwell {

// Differs between a process and its forks. Makes no system call.
std::uint64_t ThisProcess();

// Thread-safe. A forked child keeps the view, and starts over with lanes and threads of its own.
class LanePool {
 public:
  // Gives the pool that this process already has with the same settings, unless that is `unfit`.
  // Contacts no node.
  static Result<std::shared_ptr<LanePool>> Open(const std::string& addresses,
                                                const ConnectOptions& options,
                                                const LanePool* unfit = nullptr);
  LanePool(LaneRecipe recipe, int io_threads);
  LanePool(const LanePool&) = delete;
  LanePool& operator=(const LanePool&) = delete;
  ~LanePool();

  ClusterView& view() const { return *recipe_.view; }
  const std::string& authority() const { return recipe_.authority; }
  const NodeUsers& node_users() const { return recipe_.network.node_users; }

  // A lane for the caller to drive, which goes back when it is dropped. Null if all are busy.
  struct GiveBack {
    void operator()(Lane* lane) const;
    LanePool* pool;
  };
  using Loan = std::unique_ptr<Lane, GiveBack>;
  Loan Borrow();

  // Whether a read that waits for its cells should do so on an I/O thread. A process's first few
  // do, since read-ahead needs that thread's connections anyway, and most jobs then need no others.
  bool TakeFirstRead();

  // Spreads work over the I/O threads. The same number always gives the same thread.
  std::size_t NextIoNumber() { return next_io_++ % Budget().io_threads; }
  Result<std::shared_ptr<IoThread>> Io(std::size_t number);

 private:
  struct Resources {
    std::uint64_t process = ThisProcess();
    std::vector<std::unique_ptr<Lane>> idle;
    std::bitset<kMaxClientLanes + 1> lanes;  // The numbers that are taken.
    std::int64_t reads = 0;
    std::vector<std::shared_ptr<IoThread>> threads;
  };

  template <typename Use>
  auto WithResources(Use use);
  LaneRecipe RecipeHere() const;
  SocketBudget Budget() const;
  void ObeyBudget();
  std::size_t TakeLaneNumber();

  const LaneRecipe recipe_;
  const std::size_t io_threads_;
  const std::uint64_t number_;  // Tells it from the process's other pools.
  bool counted_ = false;        // Among those that share the process's files.
  std::atomic<std::size_t> next_io_ = 0;
  Guarded<std::unique_ptr<Resources>> resources_{std::make_unique<Resources>()};
};

}  // namespace upwell
