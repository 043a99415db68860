#include "node/replica/second_clock.h"

#include "base/sabotage.h"
#include "log/edits.h"

namespace upwell {

void SecondClock::OnRecord(const AppliedRecord& applied) {
  if (EditsCatalog(applied.record.change())) last_edit_ = log_.state().version;
}

bool SecondClock::PausesWith(const Origin& reader) const {
  if (!reader.is_local || Sabotaged("trust-local-reader")) return false;
  const auto& nodes = log_.state().nodes;
  if (nodes.empty()) return true;
  const std::string& machine = nodes.begin()->second.registration.machine();
  return machine.empty() || std::ranges::any_of(nodes, [&](const auto& node) {
           return node.second.registration.machine() != machine;
         });
}

std::optional<MonotonicTime> SecondClock::ReadingIn(const pb::ReadRequest& request,
                                                    const Origin& reader) const {
  if (Sabotaged("trust-own-clock")) return Now();
  if (PausesWith(reader)) return std::nullopt;
  const MonotonicTime reading{Duration(request.clock().reading_ns())};
  // A reader plans its fetches by the length of its leases, so none may be short.
  const Duration needed = request.has_lease() ? log_.state().lease() / 2 : Duration{};
  const bool holds =
      MemberId{request.clock().member()} == log_.self() && barriers_.HasLease() &&
      (reading < barriers_.LeaseExpiry() - needed || Sabotaged("ignore-lease-expiry"));
  return holds ? std::optional(reading) : std::nullopt;
}

Task<Result<MonotonicTime>> SecondClock::Check() {
  const Reading reading = next_ ? *next_ : next_.emplace();
  wanted_.NotifyAll();
  co_await reading.Wait();
  co_return reading.value();
}

// A peer that takes twice as long as usual races with a barrier, and the next question goes to
// another. So neither a sick peer nor a sick committer sets the pace.
Task<> SecondClock::Run() {
  for (Duration usual = log_.state().lease() / 100;;) {
    while (!next_) co_await wanted_.Wait();
    const Reading reading = *std::exchange(next_, std::nullopt);
    const MonotonicTime began = Now();
    ++checks_;
    Scope asking;
    if (barriers_.HasLease()) {
      asking.Spawn(AskPeer(NextPeer(), began, reading));
      co_await asking.Join(began + 2 * usual);
    }
    if (!reading.ready()) {
      ++turn_;
      if (barriers_.HasLease()) asking.Spawn(AskPeer(NextPeer(), began, reading));
      asking.Spawn(PassBarrier(began, reading));
      co_await reading.Wait();
    }
    if (reading.value().ok()) last_check_ = {began, *reading.value()};
    usual += (std::min(Now() - began, 4 * usual) - usual) / 8;
  }
}

// Nobody is left out of a write or an edit until the leases that began before its record have
// ended. So for as long as the peer's lease lasts, only what the peer has applied can concern us.
Task<> SecondClock::AskPeer(MemberId peer, MonotonicTime began, Reading reading) {
  if (peer == MemberId{}) co_return;
  const auto reply = co_await caller_.Call<LeaseLeftMethod>(log_.AddressOf(peer), {}, kNever);
  if (!reply.ok()) co_return;
  if (!Sabotaged("ignore-peer-position"))
    co_await log_.WaitApplied(Version{reply->message.settled_at()}, kNever);
  // No lease that has been asked for yet ends later than one that began with this question.
  reading.Set(began + log_.state().lease() - Duration(reply->message.left_ns()));
}

Task<> SecondClock::PassBarrier(MonotonicTime began, Reading reading) {
  const Status passed = co_await barriers_.Pass();
  reading.Set(passed.ok() ? Result<MonotonicTime>(began) : passed);
}

// The other members of its shards are on other machines, wherever the cluster has two.
MemberId SecondClock::NextPeer() {
  const std::vector<ShardId> shards = log_.SeatedShards();
  if (shards.empty()) return {};
  for (const Seat& seat : log_.state().shard(shards[turn_ % shards.size()]).write_set) {
    if (seat.member != log_.self() && seat.role == pb::ROLE_SERVING) return seat.member;
  }
  return {};
}

void SecondClock::Sign(const pb::ReadRequest& request, MonotonicTime reading,
                       pb::ReadResponse& response) const {
  // A new reading stands for what the peer had left, which may be more than it leaves of our lease.
  MonotonicTime expiry = barriers_.LeaseExpiry();
  if (reading == last_check_.reading)
    expiry = std::max(expiry, last_check_.began + log_.state().lease());
  if (response.lease_ns() > 0)
    response.set_lease_ns(std::min(response.lease_ns(), (expiry - reading).count()));
  if (reading.time_since_epoch().count() == request.clock().reading_ns()) return;
  response.mutable_clock()->set_member(Raw(log_.self()));
  response.mutable_clock()->set_reading_ns(reading.time_since_epoch().count());
}

Answered<LeaseLeftMethod> SecondClock::LeaseLeft(const pb::Empty& /*request*/) {
  const Duration left = barriers_.HasLease() ? barriers_.LeaseExpiry() - Now() : Duration{};
  if (left <= Duration{}) co_return Error(Code::kUnavailable, "this node holds no lease");
  Answer<pb::LeaseLeftResponse> answer;
  answer.message.set_left_ns(left.count());
  answer.message.set_settled_at(Raw(std::max(last_edit_, log_.state().map_version)));
  co_return answer;
}

}  // namespace upwell
