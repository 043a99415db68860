#include "tiers/memory/prefetcher.h"

namespace upwell {

Task<> Prefetcher::Run() {
  Scope loads;
  for (;;) {
    for (Prefetch& prefetch : policy_.Plan(Now())) loads.Spawn(Carry(std::move(prefetch)));
    asleep_until_ = policy_.NextPlan();
    const bool poked = co_await poked_.Wait(asleep_until_);
    asleep_until_ = MonotonicTime::min();
    if (poked) co_await Yield();  // The read that poked it answers first.
  }
}

void Prefetcher::Poke() {
  if (policy_.NextPlan() < asleep_until_) poked_.NotifyAll();
}

Task<> Prefetcher::Carry(Prefetch prefetch) {
  const std::optional<Tier> from = co_await loader_(prefetch);
  policy_.OnPrefetched(prefetch.chunk, from, Now());
  Poke();
}

}  // namespace upwell
