#include "tiers/memory/prefetcher.h"

namespace upwell {
namespace {

// The policy's share of its thread is one part in this many, over about this long.
constexpr int kTimeParts = 32;
constexpr Duration kShareMemory = 100ms;

// A node that passes a read on has the cluster's rank, which no prefetch deserves.
Policy::Asker AskerOf(ReaderId reader) {
  Requester requester = CurrentRequester();
  if (requester.rank == Rank::kCluster) requester = {.rank = Rank::kNormal};
  return {reader, requester};
}

}  // namespace

Task<> Prefetcher::Run() {
  Scope loads;
  for (;;) {
    const MonotonicTime now = Now();
    for (Prefetch& prefetch : policy_.Plan(now)) loads.Spawn(Carry(std::move(prefetch)));
    Charge(now);
    asleep_until_ = policy_.NextPlan();
    const bool poked = co_await poked_.Wait(asleep_until_);
    asleep_until_ = MonotonicTime::min();
    if (poked) co_await Yield();  // The read that poked it answers first.
  }
}

void Prefetcher::Learn(const std::shared_ptr<const Layout>& layout,
                       std::span<const ChunkKey> chunks, ReaderId reader, std::string_view hint) {
  const MonotonicTime now = Now();
  const Policy::Asker asker = AskerOf(reader);
  followed_[Raw(reader) % followed_.size()] = reader;
  policy_.OnHint(layout, asker, hint, now);
  for (const ChunkKey& chunk : chunks) policy_.OnRead(layout, chunk, asker, now);
  Charge(now);
  Poke();
}

bool Prefetcher::CanSkip(ReaderId reader) const {
  return paid_until_ > Now() + kShareMemory && followed_[Raw(reader) % followed_.size()] != reader;
}

void Prefetcher::Charge(MonotonicTime began) {
  paid_until_ = std::min(std::max(paid_until_, began) + kTimeParts * (Now() - began),
                         began + 2 * kShareMemory);
}

void Prefetcher::Poke() {
  if (policy_.NextPlan() < asleep_until_) poked_.NotifyAll();
}

Task<> Prefetcher::Carry(Prefetch prefetch) {
  const auto wanted = [&] {
    if (prefetch.reader != ReaderId{} && prefetch.requester.client != Requester::kOverdue &&
        has_left_(prefetch.requester)) {
      policy_.OnHint(prefetch.layout, {prefetch.reader}, {}, Now());
    }
    return policy_.Wants(prefetch.chunk);
  };
  const auto from = co_await OnBehalfOf(prefetch.requester, loader_(prefetch, wanted));
  policy_.OnPrefetched(prefetch.chunk, from);
  Poke();
}

}  // namespace upwell
