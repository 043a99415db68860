// Tells a node that its copy of the log is fresh: by a barrier, or by the lease that one earned.
#pragma once

#include <optional>

#include "base/counters.h"
#include "log/lease.h"
#include "node/common/options.h"
#include "node/replica/follower.h"
#include "node/replica/log_view.h"

namespace upwell {

// All who wait at one time share one barrier.
class Barriers {
 public:
  Barriers(const LogView& log, const NodeOptions& options, Counters& counters, Follower& follower)
      : log_(log), options_(options), counters_(counters), follower_(follower) {}

  Task<> Run();

  // On success, every record that was logged before the call has been applied.
  Task<Status> Pass() { return Join(false); }
  // The same. A lazy caller starts no barrier, and waits for the next that comes anyway.
  Task<Status> Join(bool lazy);

  // The same, by the lease's next renewal. That takes longer, and costs nothing.
  Task<Status> AwaitRenewal();

  // On success, every edit of the catalog that was acknowledged before the call has been applied:
  // the committer acknowledges one only when every lease that ignores it has ended.
  Task<Status> FreshenCatalog();

  // This node's own setting, within what the cluster was founded with, which is all that the others
  // wait for. Zero if it takes no leases.
  Duration LeaseLength() const { return std::min(options_.lease, log_.state().lease()); }
  bool HasLease() const;
  MonotonicTime LeaseExpiry() const { return lease_.expiry(); }
  // How far it had applied the log when it last earned a lease.
  Version renewed_at() const { return renewed_at_; }
  // For good. A member that does this may log its own departure without waiting.
  void GiveUpLease() { gave_up_lease_ = true; }
  // Whether a barrier has lately succeeded.
  bool ReachesLog() const;
  // How long the last shared barrier took, or the one under way if that is longer.
  Duration LatestWait() const;

 private:
  Task<> Serve();
  Task<> RenewLease();
  Task<Status> PassOne(pb::FollowRequest::Wait wait);
  void NoteMovement();
  Task<Status> ShutOutOldBatch(MonotonicTime began);

  const LogView& log_;
  const NodeOptions& options_;
  Counters& counters_;
  Follower& follower_;
  Lease lease_;
  Version renewed_at_{};
  MonotonicTime renewal_began_ = MonotonicTime::min();
  Signal renewed_;
  std::uint64_t passed_batch_ = 0;     // The log's end at the last barrier.
  MonotonicTime moved_after_ = Now();  // That batch was stored after this.
  bool store_is_full_ = false;         // Since that batch.
  bool gave_up_lease_ = false;
  std::optional<MonotonicTime> last_barrier_;
  MonotonicTime shun_peers_until_ = MonotonicTime::min();
  MonotonicTime next_direct_ = MonotonicTime::min();
  Future<Status> next_barrier_;
  std::optional<MonotonicTime> under_way_since_;
  Duration last_wait_{};
  bool barrier_wanted_ = false;
  Signal barrier_asked_;
};

}  // namespace upwell
