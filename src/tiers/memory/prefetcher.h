// Carries out the policy's plans.
#pragma once

#include <functional>
#include <optional>

#include "base/scope.h"
#include "forecast/policy.h"

namespace upwell {

class Prefetcher {
 public:
  // Gives the tier that the chunk came from, or nothing if it failed or there was nothing to load.
  using Loader = std::function<Task<std::optional<Tier>>(Prefetch)>;

  Prefetcher(Policy& policy, Loader loader) : policy_(policy), loader_(std::move(loader)) {}

  Task<> Run();

  // Call after telling the policy of an event.
  void Poke();

 private:
  Task<> Carry(Prefetch prefetch);

  Policy& policy_;
  Loader loader_;
  MonotonicTime asleep_until_ = MonotonicTime::min();
  Signal poked_;
};

}  // namespace upwell
