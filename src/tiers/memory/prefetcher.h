// Tells the policy what readers do, and carries out its plans.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/scope.h"
#include "forecast/policy.h"

namespace upwell {

class Prefetcher {
 public:
  using Wanted = std::function<bool()>;
  // Gives the tier that the chunk came from, or nothing if it failed or there was nothing to load.
  // It gives up if the chunk is not `Wanted` any more when its turn at the archive comes.
  using Loader = std::function<Task<std::optional<Tier>>(Prefetch, Wanted)>;
  using HasLeft = std::function<bool(const Requester&)>;

  // The loads of a reader whose client `has_left` are dropped, with its forecast.
  Prefetcher(Policy& policy, Loader loader, HasLeft has_left)
      : policy_(policy), loader_(std::move(loader)), has_left_(std::move(has_left)) {}

  Task<> Run();

  // The prefetches that follow from it count as the work of the running task's requester.
  void Learn(const std::shared_ptr<const Layout>& layout, std::span<const ChunkKey> chunks,
             ReaderId reader, std::string_view hint);
  // Whether a read of chunks that are in memory, and that others have read, may go unlearned. Past
  // a small share of the thread's time, the readers that it follows already are sample enough.
  bool CanSkip(ReaderId reader) const;

 private:
  void Charge(MonotonicTime began);
  void Poke();
  Task<> Carry(Prefetch prefetch);

  Policy& policy_;
  Loader loader_;
  HasLeft has_left_;
  MonotonicTime asleep_until_ = MonotonicTime::min();
  MonotonicTime paid_until_;  // When its share of the time will cover its work so far.
  std::vector<ReaderId> followed_ = std::vector<ReaderId>(8191);  // A few push each other out.
  Signal poked_;
};

}  // namespace upwell
