#include "client/cluster/guesses.h"

#include <cmath>

#include "wire/ahead_methods.h"

namespace upwell {

Task<std::shared_ptr<Scope>> Guesses::AwaitTurn(MonotonicTime needed) {
  const auto hold = [](Semaphore::Permit /*permit*/) -> Task<> { co_await Sleep(kGuessSlack); };
  auto turn = std::make_shared<Scope>();
  turn->Spawn(hold(co_await turns_.Acquire(1, needed)));
  co_return turn;
}

// Most guesses find their chunks loaded even behind a busy disk, so a small part tells.
bool Guesses::WaitForLoads() const {
  constexpr double kTellingPart = 0.125;
  return loading_s_ > kTellingPart * fetching_s_;
}

void Guesses::NoteFetch(Duration took, Tier slowest, Duration disk_wait, MonotonicTime now) {
  constexpr Duration kQueueLasts = 4s;  // Several batches, since most find their chunks in memory.
  if (disk_wait >= kGuessSlack / 4) disks_queue_until_ = now + kQueueLasts;
  const Duration loading = slowest == Tier::kArchive ? took : disk_wait;
  quickest_ = std::min(quickest_, took);  // A long way is no lateness.
  if (took - loading - quickest_ >= kGuessSlack) late_until_ = now + kQueueLasts;
  const double fade =
      std::exp(-Seconds(now - std::exchange(last_fetch_, now)) / Seconds(2 * kQueueLasts));
  fetching_s_ = fetching_s_ * fade + Seconds(took);
  loading_s_ = loading_s_ * fade + Seconds(loading);
}

void Guesses::NoteRead(NodeId node, std::int64_t bytes, bool already_there) {
  pb::GuessUse& use = untold_[node];
  use.set_used_bytes(use.used_bytes() + bytes);
  use.set_reads(use.reads() + 1);
  use.set_already_there(use.already_there() + (already_there ? 1 : 0));
}

void Guesses::NoteWait(NodeId node, Tier tier, Duration waited) {
  pb::GuessUse::Wait& wait = *untold_[node].add_waits();
  wait.set_tier(Raw(tier));
  wait.set_waited_ns(waited.count());
}

pb::GuessUse Guesses::TakeUse(NodeId node) { return std::exchange(untold_[node], {}); }

void Guesses::Report(NodeId node) {
  const pb::GuessUse use = TakeUse(node);
  const auto map = view_.map();
  if (const ClusterMap::Node* known = map->Find(node); known != nullptr && use.reads() > 0)
    caller_.Tell<ReportUseMethod>(known->address(), use);
}

}  // namespace upwell
