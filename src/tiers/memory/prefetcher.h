// Carries out the policy's plans.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "base/scope.h"
#include "forecast/policy.h"

namespace upwell {

class Prefetcher {
 public:
  // Gives the tier that the chunk came from, or nothing if it failed or there was nothing to load.
  // Unless it `may_queue`, it fails if it would have to wait for a turn at the archive.
  using Loader = std::function<Task<std::optional<Tier>>(Prefetch, bool may_queue)>;

  using HasLeft = std::function<bool(const Requester&)>;

  // The loads of a reader whose client `has_left` are dropped, with its forecast.
  Prefetcher(Policy& policy, Loader loader, HasLeft has_left)
      : policy_(policy), loader_(std::move(loader)), has_left_(std::move(has_left)) {}

  Task<> Run();

  // Call after telling the policy of an event.
  void Poke();

  // Has the reader's prefetches count as the work of the running task's requester.
  void NoteReader(ReaderId reader);

 private:
  Task<> Carry(Prefetch prefetch);
  Requester RequesterOf(ReaderId reader) const;
  bool IsOutranked(Rank rank) const;

  Policy& policy_;
  Loader loader_;
  HasLeft has_left_;
  MonotonicTime asleep_until_ = MonotonicTime::min();
  Signal poked_;
  // When the first is full, it replaces the second.
  std::array<absl::flat_hash_map<ReaderId, Requester>, 2> readers_;
  std::map<Rank, MonotonicTime> last_prefetch_;
};

}  // namespace upwell
