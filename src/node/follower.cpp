#include "node/follower.h"

#include <absl/cleanup/cleanup.h>

#include "base/sabotage.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxRecentBytes = 4 * kMiB;
constexpr std::size_t kMaxRecentBatches = 4096;
constexpr Duration kRetryDelay = 20ms;
// Bounds the polls that the committer answers each second, whatever the cluster's size. Each costs
// it about 40 us, most of it to wake the member.
constexpr Duration kPollGapPerMember = 300us;
// The same for the barriers that etcd passes while the committer is silent. If that is from load,
// more would overload etcd too, and then no committer could come back.
constexpr Duration kDirectGapPerMember = 1ms;
constexpr int kMaxEmptyReads = 100;

}  // namespace

Task<Status> Follower::LoadSnapshot() {
  const auto snapshot = co_await node_.world.log.ReadSnapshot();
  UPWELL_CO_TRY(snapshot);
  if (snapshot->last_batch == 0) co_return Status();
  pb::State stored;
  if (!stored.ParseFromString(snapshot->state)) {
    co_return Error(Code::kDataLoss, "the log's snapshot in etcd is damaged; run `upwell recover`");
  }
  auto state = Decode(stored);
  UPWELL_CO_TRY(state);
  node_.log.Restore(*std::move(state));
  co_return Status();
}

Task<> Follower::Run() {
  Scope scope;
  scope.Spawn(ServeBarriers());
  scope.Spawn(RenewLease());
  co_await Tail();
}

Task<Status> Follower::FreshenCatalog() { co_return HasLease() ? Status() : co_await Barrier(); }

bool Follower::HasLease() const {
  return !gave_up_lease_ && node_.InGoodStanding() &&
         (lease_.HeldAt(Now()) || Sabotaged("ignore-lease-expiry"));
}

bool Follower::ReachesLog() const {
  return last_barrier_ && Now() - *last_barrier_ < 2 * node_.options.failure_timeout;
}

void Follower::Apply(std::uint64_t number, const Bytes& batch) {
  if (number != node_.state().last_batch + 1) return;
  const Status status = node_.log.Apply(batch.text(), [this](const AppliedRecord& applied) {
    for (const LogMachine::Observer& observer : observers_) observer(applied);
  });
  if (!status.ok()) return node_.exit.Set(status);
  recent_bytes_ += std::ssize(batch);
  recent_.push_back(batch);
  // Only the committer relays.
  while (recent_bytes_ > (node_.IsCommitter() ? kMaxRecentBytes : 0) ||
         recent_.size() > kMaxRecentBatches) {
    recent_bytes_ -= std::ssize(recent_.front());
    recent_.pop_front();
  }
  node_.applied.NotifyAll();
}

Duration Follower::RenewalPeriod() const {
  const Duration lease = node_.state().lease();
  const Duration timeout = node_.options.failure_timeout;
  return (lease > 0ns ? std::min(lease, timeout) : timeout) / 8;
}

Task<Status> Follower::JoinBarrier(bool lazy) {
  const Future<Status> barrier = next_barrier_;
  if (!lazy) {
    barrier_wanted_ = true;
    barrier_asked_.NotifyAll();
  }
  // A reader does better to ask the other member than to wait longer.
  if (co_await barrier.Wait(Now() + node_.options.failure_timeout * 5 / 4))
    co_return barrier.value();
  co_return Error(Code::kUnavailable, "this node cannot reach the log in etcd");
}

Task<> Follower::ServeBarriers() {
  for (;;) {
    // The committer's own steady barriers are the ones that all lease renewals share.
    if (!barrier_wanted_) co_await barrier_asked_.Wait(Now() + RenewalPeriod());
    if (!barrier_wanted_ && !node_.IsCommitter()) continue;
    barrier_wanted_ = false;
    const Future<Status> barrier = std::exchange(next_barrier_, {});
    // One lost request to etcd must not hold up every read until it times out.
    const auto attempt = [&]() -> Task<> {
      barrier.Set(co_await PassBarrier(pb::FollowRequest::WAIT_BARRIER));
    };
    for (Scope attempts; !barrier.ready();) {
      attempts.Spawn(attempt());
      co_await barrier.Wait(Now() + node_.options.failure_timeout / 2);
    }
    if (!barrier.value().ok()) co_await Sleep(kRetryDelay);
  }
}

Task<> Follower::RenewLease() {
  for (;;) {
    co_await Sleep(RenewalPeriod());
    if (!node_.IsCommitter()) (void)co_await PassBarrier(pb::FollowRequest::WAIT_LAZY_BARRIER);
  }
}

Task<> Follower::Tail() {
  for (;;) {
    const MemberId committer = node_.state().committer;
    if (node_.IsCommitter() || committer == MemberId{}) {
      co_await node_.applied.Wait();
      continue;
    }
    const MonotonicTime next_poll =
        Now() +
        std::min<Duration>(kPollGapPerMember * std::ssize(node_.state().members), RenewalPeriod());
    const Status status =
        co_await Follow(pb::FollowRequest::WAIT_FOR_NEWS, node_.options.failure_timeout);
    if (node_.state().committer == committer)
      co_await SleepUntil(status.ok() ? next_poll : Now() + kRetryDelay);
  }
}

Task<Status> Follower::PassBarrier(pb::FollowRequest::Wait wait) {
  const MonotonicTime began = Now();
  const Duration timeout = node_.options.failure_timeout;
  Status status(Code::kUnavailable, "");
  if (!node_.IsCommitter() && began >= shun_relay_until_) {
    status = co_await Follow(wait, timeout / 3);
    if (!status.ok()) {
      shun_relay_until_ = Now() + timeout;
      ++node_.counters["relay_failures"];
    }
  }
  if (!status.ok()) {
    while (!node_.IsCommitter() && Now() < next_direct_) co_await SleepUntil(next_direct_);
    next_direct_ = Now() + kDirectGapPerMember * std::ssize(node_.state().members);
    status = co_await DirectBarrier();
  }
  UPWELL_CO_TRY(status);
  lease_.Renew(began, node_.state().lease());
  last_barrier_ = Now();
  co_return Status();
}

Task<Status> Follower::DirectBarrier() {
  const std::uint64_t applied = node_.state().last_batch;
  const auto end = co_await node_.world.log.Barrier();
  UPWELL_CO_TRY(end);
  if (*end < applied) {
    const Status lost = Error(Code::kDataLoss,
                              "the log in etcd ends at batch {}, but this node has applied {}; if "
                              "etcd's data was lost, run `upwell recover`",
                              *end, applied);
    node_.exit.Set(lost);
    co_return lost;
  }
  co_return co_await ReadThrough(*end);
}

Task<Status> Follower::Follow(pb::FollowRequest::Wait wait, Duration timeout) {
  pb::FollowRequest request;
  request.set_cluster_id(node_.state().found.cluster_id());
  request.set_member(Raw(node_.self));
  request.set_last_batch(node_.state().last_batch);
  request.set_wait(wait);
  const MonotonicTime deadline = Now() + timeout;
  const auto reply = co_await node_.CallCommitter<FollowMethod>(request, timeout);
  UPWELL_CO_TRY(reply);
  std::uint64_t number = request.last_batch();
  std::size_t offset = 0;
  for (const std::uint32_t size : reply->message.batch_bytes()) {
    if (size > reply->cells.size() - offset)
      co_return Error(Code::kUnavailable, "malformed batches");
    Apply(++number, reply->cells.Slice(offset, size));
    offset += size;
  }
  // A lease renewal brings no batches. They are on their way to `Tail`.
  while (wait == pb::FollowRequest::WAIT_LAZY_BARRIER &&
         node_.state().last_batch < reply->message.end() && co_await node_.applied.Wait(deadline)) {
  }
  co_return co_await ReadThrough(reply->message.end());
}

Task<Status> Follower::ReadThrough(std::uint64_t end) {
  for (int empty_reads = 0; node_.state().last_batch < end;) {
    std::uint64_t number = node_.state().last_batch + 1;
    auto batches = co_await node_.world.log.Read(number);
    if (batches.code() == Code::kStale && node_.state().last_batch < number) {
      node_.exit.Set(batches.status());
    }
    if (!batches.ok() || node_.exit.ready() || empty_reads > kMaxEmptyReads) {
      co_return Error(Code::kUnavailable, "cannot read the log: {}", batches.status().message());
    }
    for (const std::string& batch : *batches) Apply(number++, Bytes::Copy(batch));
    if (batches->empty()) {
      ++empty_reads;
      co_await Sleep(kRetryDelay / 4);
    }
  }
  co_return Status();
}

Answered<FollowMethod> Follower::Relay(const pb::FollowRequest& request) {
  if (!node_.IsCommitter() || request.cluster_id() != node_.state().found.cluster_id()) {
    co_return Error(Code::kStale, "this node is not the committer");
  }
  NoteProgress(MemberId{request.member()}, request.last_batch());
  if (request.wait() != pb::FollowRequest::WAIT_FOR_NEWS) {
    UPWELL_CO_TRY(co_await JoinBarrier(request.wait() == pb::FollowRequest::WAIT_LAZY_BARRIER));
  } else if (node_.state().last_batch <= request.last_batch()) {
    co_await node_.applied.Wait(Now() + node_.options.failure_timeout / 2);
  }
  Answer<pb::FollowResponse> answer;
  const std::uint64_t end = node_.state().last_batch;
  answer.message.set_end(end);
  if (request.wait() != pb::FollowRequest::WAIT_LAZY_BARRIER && request.last_batch() < end &&
      end - request.last_batch() <= recent_.size()) {
    answer.cells.assign(recent_.end() - static_cast<std::ptrdiff_t>(end - request.last_batch()),
                        recent_.end());
    for (const Bytes& batch : answer.cells) answer.message.add_batch_bytes(batch.size());
  }
  co_return answer;
}

void Follower::NoteProgress(MemberId member, std::uint64_t batch) {
  const auto& members = node_.state().members;
  if (members.contains(member)) progress_[member] = std::max(progress_[member], batch);
  if (progress_.size() > members.size()) {
    std::erase_if(progress_,
                  [&members](const auto& entry) { return !members.contains(entry.first); });
  }
  if (settling_ == 0) return;
  std::uint64_t least = node_.state().last_batch;
  for (const auto& [id, entry] : members) {
    if (id != node_.self) least = std::min(least, progress_[id]);
    if (least <= settled_batch_) return;
  }
  settled_batch_ = least;
  settled_.NotifyAll();
}

Task<> Follower::Settle(std::uint64_t batch) {
  const MonotonicTime leases_over = Now() + Lease::LongestLife(node_.state().lease());
  ++settling_;
  const absl::Cleanup done = [this] { --settling_; };
  NoteProgress(node_.self, node_.state().last_batch);
  while (settled_batch_ < batch && co_await settled_.Wait(leases_over)) {
  }
}

}  // namespace upwell
