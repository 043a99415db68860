#include "node/lease/reader_leases.h"

#include <absl/cleanup/cleanup.h>

#include "base/sabotage.h"
#include "log/breadth.h"

namespace upwell {
namespace {

// Past these, no lease is granted, and readers ask instead.
constexpr std::int64_t kMaxLeasedChunks = 32'768;
constexpr std::size_t kMaxHolders = 16'384;
// Once a write has met a lease, its chunk is not leased until writes have left it alone this long.
// A holder that let a recall go unanswered gets no lease for as long. So a loop of overwrites waits
// only once.
constexpr Duration kCoolingOff = 10s;
// However long the cluster's lease is, a silent reader holds a writer up for no longer.
constexpr Duration kLongestLease = 1500ms;
constexpr Duration kSweepPeriod = 500ms;

}  // namespace

std::shared_ptr<const ArrayEntry> FindIn(const Catalog& catalog, ArrayId array,
                                         const std::string& snapshot) {
  if (snapshot.empty()) return catalog.Find(array);
  const auto* pinned = catalog.snapshots.Get(snapshot);
  return pinned != nullptr ? catalog.Find(array, **pinned) : nullptr;
}

ReaderLeases::ReaderLeases(const LogView& log, Barriers& barriers, const AccessControl& access,
                           Caller& caller, Counters& counters)
    : log_(log),
      barriers_(barriers),
      access_(access),
      caller_(caller),
      granted_(counters["reader_leases"]),
      recalls_(counters["lease_recalls"]),
      unanswered_recalls_(counters["lease_recalls_unanswered"]) {}

Duration ReaderLeases::Grant(const pb::ReadRequest& request, const Account& account,
                             std::span<const Cut> cuts) {
  const MonotonicTime now = Now();
  const auto array = log_.state().catalog->Find(ArrayId{request.array()});
  const auto terms = std::make_shared<const Terms>(
      Terms{.holder = request.lease().holder(),
            .epoch = request.lease().epoch(),
            .slice = request.lease().slice(),
            .expiry = Sabotaged("lease-outlives-member")
                          ? now + 4 * log_.state().lease()
                          : std::min(barriers_.LeaseExpiry(), now + kLongestLease),
            .account = account,
            .snapshot = request.snapshot(),
            .breadth = array ? BreadthOf(*array) : 0});
  if (terms->expiry <= now || held_count_ + std::ssize(cuts) > kMaxLeasedChunks) return {};
  const auto leasable = [&](const Cut& cut) {
    return IsFounded(*terms, cut.chunk, cut.box) &&
           (!terms->snapshot.empty() || !contended_until_.contains(cut.chunk));
  };
  if (!std::ranges::all_of(cuts, leasable)) return {};
  const Holder* holder = Touch(terms->holder);
  if (holder == nullptr || now < holder->distrusted_until ||
      terms->epoch < std::max(holder->epoch, holder->recalled_below)) {
    return {};
  }
  for (const Cut& cut : cuts) {
    std::vector<Held>& leases = held_[cut.chunk];
    held_count_ -= std::ssize(leases);
    // The client may go on relying on the old lease, so the new one must promise as much.
    std::erase_if(leases, [&](const Held& old) {
      return old.terms->holder == terms->holder && old.terms->slice == terms->slice &&
             old.terms->epoch <= terms->epoch && old.terms->breadth == terms->breadth;
    });
    leases.push_back({terms, cut.box});
    held_count_ += std::ssize(leases);
  }
  ++granted_;
  return terms->expiry - now;
}

void ReaderLeases::GiveBack(std::uint64_t holder, std::uint64_t slice, std::span<const Cut> cuts) {
  for (const Cut& cut : cuts) {
    const auto leases = held_.find(cut.chunk);
    if (leases == held_.end()) continue;
    held_count_ -= static_cast<std::int64_t>(std::erase_if(leases->second, [&](const Held& lease) {
      return lease.terms->holder == holder && lease.terms->slice == slice;
    }));
    if (leases->second.empty()) held_.erase(leases);
  }
}

Task<> ReaderLeases::EndOn(std::span<const Cut> cuts) {
  Recalled recalled;
  for (const Cut& cut : cuts) {
    const std::size_t before = recalled.size();
    if (const auto leases = held_.find(cut.chunk); leases != held_.end()) {
      for (const Held& lease : leases->second) {
        if (lease.terms->snapshot.empty() && MayOverlap(lease.box, cut.box) && IsKept(*lease.terms))
          recalled.push_back(lease.terms);
      }
    }
    if (Sabotaged("lease-contended-cells")) continue;
    if (recalled.size() > before || contended_until_.contains(cut.chunk))
      contended_until_[cut.chunk] = Now() + kCoolingOff;
  }
  if (!Sabotaged("write-under-lease")) co_await Recall(std::move(recalled));
}

Task<> ReaderLeases::EndUnfounded() {
  Recalled recalled;
  for (const auto& [chunk, leases] : held_) {
    for (const auto& [terms, box] : leases) {
      if (IsKept(*terms) && !IsFounded(*terms, chunk, box)) recalled.push_back(terms);
    }
  }
  co_await Recall(std::move(recalled));
}

Task<> ReaderLeases::AwaitEndedEverywhere(const pb::Change& change, Version version,
                                          const Catalog* before) {
  const LogState& state = log_.state();
  const auto may_end_leases = [&](const pb::Edit& edit) {
    if (!edit.has_resize()) return edit.has_rename() || edit.has_revoke_user();
    const auto array = state.catalog->Find(ArrayId{edit.resize().array()});
    const auto old = before != nullptr ? before->Find(ArrayId{edit.resize().array()}) : nullptr;
    return !array || !old || BreadthOf(*array) != BreadthOf(*old);
  };
  const bool needed =
      state.last_freed >= version || std::ranges::any_of(change.edits(), may_end_leases);
  if (!needed || state.lease() == Duration{} || Sabotaged("edit-under-lease")) co_return;
  const MonotonicTime leases_over = Now() + Lease::LongestLife(state.lease());
  const auto ask = [&](MemberId member, std::string address) -> Task<> {
    pb::EndLeasesRequest request;
    request.set_member(Raw(member));
    request.set_version(Raw(version));
    const auto answer = co_await caller_.Call<EndLeasesMethod>(address, request, leases_over);
    // A member is logged as gone only once its leases have ended.
    while (!answer.ok() && state.members.contains(member) && co_await log_.NextBatch(leases_over)) {
    }
  };
  Scope asking;
  for (const auto& [member, entry] : state.members) {
    asking.Spawn(member == log_.self() ? EndUnfounded() : ask(member, log_.AddressOf(member)));
  }
  co_await asking.Join(leases_over);
}

Answered<RecallMethod> ReaderLeases::AwaitRecall(const pb::RecallRequest& request) {
  Holder* holder = Touch(request.holder());
  if (holder == nullptr) co_return Error(Code::kUnavailable, "this node has too many readers");
  holder->epoch = std::max(holder->epoch, request.epoch());
  holder->changed.NotifyAll();
  ++holder->waiters;
  const absl::Cleanup done = [holder] { --holder->waiters; };
  while (holder->recalled_below <= request.epoch()) co_await holder->changed.Wait();
  Answer<pb::RecallResponse> answer;
  answer.message.set_recalled(holder->recalled_below > request.epoch());
  co_return answer;
}

Answered<EndLeasesMethod> ReaderLeases::EndLeases(const pb::EndLeasesRequest& request) {
  if (MemberId{request.member()} != log_.self())
    co_return Error(Code::kWrongNode, "this node has rejoined");
  if (!co_await log_.WaitApplied(Version{request.version()}, Now() + log_.state().lease()))
    co_return Error(Code::kUnavailable, "this node is behind the log");
  co_await EndUnfounded();
  co_return Answer<pb::Empty>{};
}

Task<> ReaderLeases::Run() {
  for (;;) {
    co_await Sleep(kSweepPeriod);
    const MonotonicTime now = Now();
    for (auto& [chunk, leases] : held_) {
      for (const Held& lease : leases) {
        if (IsKept(*lease.terms) && !IsLive(*lease.terms)) AskBack(*lease.terms);
      }
      held_count_ -= static_cast<std::int64_t>(
          std::erase_if(leases, [this](const Held& lease) { return !IsLive(*lease.terms); }));
    }
    absl::erase_if(held_, [](const auto& chunk) { return chunk.second.empty(); });
    absl::erase_if(contended_until_, [now](const auto& chunk) { return now >= chunk.second; });
    const Duration unneeded_after = 2 * kCoolingOff + log_.state().lease();
    std::erase_if(holders_, [&](const auto& holder) {
      return holder.second.waiters == 0 && now - holder.second.last_used > unneeded_after;
    });
  }
}

// Null if there is no room for another.
ReaderLeases::Holder* ReaderLeases::Touch(std::uint64_t holder) {
  if (holders_.size() >= kMaxHolders && !holders_.contains(holder)) return nullptr;
  Holder& found = holders_[holder];
  found.last_used = Now();
  return &found;
}

bool ReaderLeases::IsLive(const Terms& terms) const {
  return Now() < terms.expiry && terms.epoch >= holders_.at(terms.holder).epoch;
}

// A holder whose clock was stopped may still trust a lease that has run out here.
bool ReaderLeases::IsKept(const Terms& terms) const {
  if (Sabotaged("forget-expired-lease")) return IsLive(terms);
  return terms.epoch >= holders_.at(terms.holder).epoch;
}

void ReaderLeases::AskBack(const Terms& terms) {
  Holder& holder = holders_.at(terms.holder);
  if (holder.recalled_below > terms.epoch) return;
  holder.recalled_below = terms.epoch + 1;
  holder.changed.NotifyAll();
  ++recalls_;
}

bool ReaderLeases::IsFounded(const Terms& terms, const ChunkKey& chunk, const Box& box) const {
  const auto array = FindIn(*log_.state().catalog, chunk.array, terms.snapshot);
  return array && barriers_.HasLease() && log_.Serves(array->layout->ShardOf(chunk)) &&
         array->Admits(box).ok() &&
         (!terms.snapshot.empty() || BreadthOf(*array) == terms.breadth) &&
         access_.Check(terms.account, {chunk.array, terms.snapshot}).ok();
}

Task<> ReaderLeases::Recall(Recalled leases) {
  std::vector<Holder*> holders;
  for (const auto& terms : leases) {
    Holder& holder = *holders.emplace_back(&holders_.at(terms->holder));
    ++holder.waiters;
    AskBack(*terms);
  }
  const absl::Cleanup done = [&] {
    for (Holder* holder : holders) --holder->waiters;
  };
  for (std::size_t i = 0; i < leases.size(); ++i) {
    Holder& holder = *holders[i];
    while (IsLive(*leases[i])) co_await holder.changed.Wait(leases[i]->expiry);
    if (holder.epoch > leases[i]->epoch || Now() < holder.distrusted_until) continue;
    holder.distrusted_until = Now() + kCoolingOff;
    ++unanswered_recalls_;
  }
}

}  // namespace upwell
