#include "tiers/memory/prefetcher.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxReaders = 16'384;
constexpr Duration kDeparturePoll = 200ms;
constexpr Duration kRankLingers = 5s;

}  // namespace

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

void Prefetcher::NoteReader(ReaderId reader) {
  const Requester requester = CurrentRequester();
  if (requester.rank == Rank::kCluster || requester.client == Requester::kOverdue) return;
  if (readers_[0].size() >= kMaxReaders) readers_[1] = std::exchange(readers_[0], {});
  readers_[0][reader] = requester;
}

// A load that no known reader wants is only a use for spare bandwidth.
Requester Prefetcher::RequesterOf(ReaderId reader) const {
  for (const auto& generation : readers_) {
    if (const auto found = generation.find(reader); found != generation.end()) return found->second;
  }
  return {.rank = Rank::kLow};
}

bool Prefetcher::IsOutranked(Rank rank) const {
  return std::ranges::any_of(last_prefetch_, [rank](const auto& last) {
    return last.first < rank && Now() - last.second < kRankLingers;
  });
}

// The policy has only so many loads under way, so one that queued would keep a more urgent
// reader's from starting.
Task<> Prefetcher::Carry(Prefetch prefetch) {
  Requester requester = RequesterOf(prefetch.wanter.reader);
  requester.guess = true;
  last_prefetch_[requester.rank] = Now();
  const auto abandoned = [&] {
    return !prefetch.wanter.crowd && requester.client != Requester::kOverdue &&
           has_left_(requester);
  };
  // Nobody asks again for a spare copy that failed, and they leave the policy room for other loads.
  const Rank claim = prefetch.wanter.reader == ReaderId{} ? Rank::kNormal : requester.rank;
  std::optional<Tier> from;
  Scope load;
  load.Spawn(Into(OnBehalfOf(requester, loader_(prefetch, !IsOutranked(claim))), from));
  while (load.size() > 0 && !abandoned()) co_await load.Join(Now() + kDeparturePoll);
  if (load.size() > 0) {
    load.Cancel();
    policy_.OnHint(prefetch.layout, prefetch.wanter.reader, {}, Now());
  }
  policy_.OnPrefetched(prefetch.chunk, from, Now());
  Poke();
}

}  // namespace upwell
