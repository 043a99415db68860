// Keeps a node's copy of the log up to date, and passes its barriers.
#pragma once

#include <deque>
#include <optional>

#include "base/scope.h"
#include "log/lease.h"
#include "node/context.h"

namespace upwell {

// The committer relays batches and barriers, so that etcd has one busy client whatever the
// cluster's size. Safety does not rest on who relays: a barrier is always a real one in etcd. When
// the committer does not answer, the node asks etcd itself.
//
// A log that is broken, or trimmed past this node, ends the node through `NodeContext::exit`.
class Follower {
 public:
  explicit Follower(NodeContext& node) : node_(node) {}

  // Observers are called after each record, in the order in which they were added.
  void Observe(LogMachine::Observer observer) { observers_.push_back(std::move(observer)); }

  // Call before all else. Loads the stored snapshot, if there is one.
  Task<Status> LoadSnapshot();
  Task<> Run();

  // On success, every record that was logged before the call has been applied.
  Task<Status> Barrier() { return JoinBarrier(false); }
  // The same, straight from etcd and shared with nobody.
  Task<Status> DirectBarrier();

  // On success, every edit of the catalog that was acknowledged before the call has been applied:
  // the committer acknowledges one only when every lease that ignores it has ended.
  Task<Status> FreshenCatalog();

  bool HasLease() const;
  // For good. A member that does this may log its own departure without waiting.
  void GiveUpLease() { gave_up_lease_ = true; }
  // Whether a barrier has lately succeeded.
  bool ReachesLog() const;

  // Ignores a batch that is not the next.
  void Apply(std::uint64_t number, const Bytes& batch);

  // For the committer: waits until no member can answer without having applied this batch.
  Task<> Settle(std::uint64_t batch);

  Answered<FollowMethod> Relay(const pb::FollowRequest& request);

 private:
  Task<> ServeBarriers();
  Task<> RenewLease();
  Task<> Tail();
  Task<Status> JoinBarrier(bool lazy);
  Task<Status> PassBarrier(pb::FollowRequest::Wait wait);
  Task<Status> Follow(pb::FollowRequest::Wait wait, Duration timeout);
  Task<Status> ReadThrough(std::uint64_t end);
  Duration RenewalPeriod() const;
  void NoteProgress(MemberId member, std::uint64_t batch);

  NodeContext& node_;
  std::vector<LogMachine::Observer> observers_;
  Lease lease_;
  bool gave_up_lease_ = false;
  std::optional<MonotonicTime> last_barrier_;
  MonotonicTime shun_relay_until_ = MonotonicTime::min();
  MonotonicTime next_direct_ = MonotonicTime::min();

  Future<Status> next_barrier_;
  bool barrier_wanted_ = false;
  Signal barrier_asked_;

  std::deque<Bytes> recent_;  // The last batches, for relaying.
  std::int64_t recent_bytes_ = 0;
  std::map<MemberId, std::uint64_t> progress_;
  std::uint64_t settled_batch_ = 0;
  int settling_ = 0;
  Signal settled_;
};

}  // namespace upwell
