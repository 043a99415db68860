#include "node/replica/second_clock.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/sabotage.h"
#include "log/edits.h"
#include "log/pause_groups.h"

namespace upwell {

void SecondClock::OnRecord(const AppliedRecord& applied) {
  const LogState& state = log_.state();
  if (EditsCatalog(applied.record.change())) last_edit_ = state.version;
  if (state.map_version != state.version) return;
  // Alarms that were set while the cluster had one machine may be paused with the nodes they guard.
  if (!alarms_.empty() && one_machine_) {
    FindPeers();
    if (!one_machine_ && !Sabotaged("keep-alarms-of-one-machine")) Ring();
  }
  const auto is_expelled_now = [&](const auto& member) {
    return member.second.expelled_at == state.version;
  };
  if (std::ranges::none_of(state.members, is_expelled_now)) return;
  last_expulsion_ = state.version;
  if (!Sabotaged("no-alarm-at-expulsion")) Ring();
}

void SecondClock::FindPeers() {
  const LogState& state = log_.state();
  if (std::exchange(peers_as_of_, state.map_version) == state.map_version) return;
  PauseGroups groups = PauseGroupsOf(state);
  one_machine_ = groups.one_machine;
  peers_.clear();
  if (!log_.InGoodStanding()) return;
  const std::uint32_t own = groups.numbers[state.members.at(log_.self()).node];
  for (const auto& [node, group] : groups.numbers) {
    const MemberId member = state.nodes.at(node).member;
    const bool is_apart = group != own || Sabotaged("trust-own-machine");
    if (is_apart && member != log_.self() && state.InGoodStanding(member)) peers_.push_back(member);
  }
}

Task<Status> SecondClock::Check() {
  if (!barriers_.HasLease()) co_return co_await barriers_.Pass();
  if (Sabotaged("trust-own-clock")) co_return Status();
  const Future<Status> checked = next_ ? *next_ : next_.emplace();
  wanted_.NotifyAll();
  co_await checked.Wait();
  co_return checked.value();
}

// A late peer makes no more work. The lease's next renewal comes anyway, and proves as much.
Task<> SecondClock::Run() {
  for (;;) {
    while (!next_) co_await wanted_.Wait();
    const Future<Status> checked = *std::exchange(next_, std::nullopt);
    ++checks_;
    Scope asking;
    asking.Spawn(AskPeer(checked));
    asking.Spawn(AwaitRenewal(checked));
    co_await checked.Wait();
  }
}

Task<> SecondClock::AskPeer(Future<Status> checked) {
  FindPeers();
  if (!peers_.empty()) {
    const MemberId peer = peers_[(Raw(log_.self()) + turn_++) % peers_.size()];
    const auto word = co_await caller_.Call<LeaseLeftMethod>(log_.AddressOf(peer), {}, kNever);
    if (word.ok()) {
      --turn_;
      if (!Sabotaged("ignore-peer-position"))
        co_await log_.WaitApplied(Version{word->message.settled_at()}, kNever);
      co_return checked.Set({});
    }
  }
  checked.Set(co_await barriers_.Pass());
}

Task<> SecondClock::AwaitRenewal(Future<Status> checked) {
  checked.Set(co_await barriers_.AwaitRenewal());
}

// Nobody is left out of a write or an edit until the leases that began before its record have
// ended. So for as long as this lease lasts, only what its barrier brought can concern another
// member. An alarm that is set now will not ring for an earlier expulsion, so that counts too.
Result<pb::Word> SecondClock::GiveWord() {
  if (!barriers_.HasLease()) return Error(Code::kUnavailable, "this node holds no lease");
  const MonotonicTime now = Now();
  const Duration left = std::max(barriers_.LeaseExpiry(), now) - now;
  UPWELL_CHECK(left <= log_.state().lease(), "a lease has {} s left", Seconds(left));
  const Version changed = std::max(last_edit_, log_.state().map_version);
  FindPeers();
  pb::Word word;
  word.set_one_machine(one_machine_);
  word.set_left_ns(left.count());
  word.set_settled_at(Raw(std::max(std::min(changed, barriers_.renewed_at()), last_expulsion_)));
  return word;
}

void SecondClock::AddWord(const pb::ReadRequest& request, pb::ReadResponse& response) {
  if (!request.has_sentry()) return;
  if (Result<pb::Word> word = GiveWord(); word.ok()) *response.mutable_word() = *std::move(word);
}

Answered<LeaseLeftMethod> SecondClock::LeaseLeft(const pb::Empty& /*request*/) {
  UPWELL_CO_LET(word, GiveWord());
  co_return Answer<pb::Word>{word};
}

Answered<ConfirmMethod> SecondClock::Confirm(const pb::ConfirmRequest& request) {
  ++confirmations_;
  // A new alarm comes by a connection of its own, and so may have been overtaken.
  const MonotonicTime deadline = Now() + log_.state().lease() / 2;
  while (request.alarm() != 0 && !alarms_.contains(request.alarm()) && barriers_.HasLease() &&
         co_await alarm_set_.Wait(deadline)) {
  }
  UPWELL_CO_LET(word, GiveWord());
  word.set_alarm_stands(alarms_.contains(request.alarm()));
  co_return Answer<pb::Word>{word};
}

// Without a lease this node might hear of an expulsion too late, so that rings too.
Answered<AlarmMethod> SecondClock::AwaitAlarm(const pb::ConfirmRequest& request) {
  const std::uint64_t id = request.alarm();
  if (id == 0 || !alarms_.insert(id).second)
    co_return Error(Code::kInvalidArgument, "an alarm needs a number of its own");
  const absl::Cleanup gone = [&] { alarms_.erase(id); };
  alarm_set_.NotifyAll();
  while (alarms_.contains(id) && barriers_.HasLease() && Now() < barriers_.LeaseExpiry())
    co_await rung_.Wait(barriers_.LeaseExpiry());
  co_return Answer<pb::Empty>{};
}

void SecondClock::Ring() {
  alarms_.clear();
  rung_.NotifyAll();
}

Task<> SecondClock::RaiseAlarms() {
  Ring();
  co_await Yield();
}

}  // namespace upwell
