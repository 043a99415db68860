// Brings batches to a node's copy of the log: from its relay, the committer, or else etcd.
#pragma once

#include <functional>

#include "node/common/exit.h"
#include "node/common/options.h"
#include "node/replica/log_pages.h"
#include "node/replica/log_view.h"
#include "node/replica/pause_watch.h"
#include "node/replica/relay_tree.h"
#include "node/replica/replica.h"
#include "node/replica/unwitnessed.h"
#include "placement/adaptive_timeout.h"
#include "rpc/caller.h"
#include "runtime/log_store.h"
#include "wire/peer_methods.h"

namespace upwell {

// A log that is broken, or trimmed past this node, ends the node.
class Follower {
 public:
  Follower(const LogView& log, const NodeOptions& options, LogStore& log_store, Caller& caller,
           ExitSignal& exit, Replica& replica, Unwitnessed& unwitnessed, AdaptiveTimeout& adaptive)
      : log_(log),
        options_(options),
        log_store_(log_store),
        caller_(caller),
        exit_(exit),
        replica_(replica),
        unwitnessed_(unwitnessed),
        adaptive_(adaptive) {}

  Task<> Run();
  // Commits wait for this node to have the log, so for the next moments it polls without a pause.
  void Hurry();

  // Asks its relay, or the committer if it has none that answers, and applies the log as far as
  // the answer says.
  Task<Status> Follow(pb::FollowRequest::Wait wait);
  // A barrier straight from etcd, shared with nobody. After a gap, it includes the check below.
  Task<Status> DirectBarrier();
  // The same without that check.
  Task<Status> UncheckedBarrier();

  // While nothing rests on the node's log, `read` may give pages in place of etcd. The last batch
  // of each barrier still comes from etcd, and its checksum of the one before vouches for them all.
  using ReadPage = std::function<Task<LogPages::Page>(std::uint64_t first)>;
  void ReadPagesBy(ReadPage read) { read_page_ = std::move(read); }

  // While a node is paused or cut off, the log may go on and then be put back to where the node
  // left it. So after such a gap, `check` must pass before etcd is believed.
  void CheckAfterGaps(std::function<Task<Status>()> check) { check_ = std::move(check); }
  // The others go on after their own timeout, so this node's counts only up to 5 s.
  bool HasGap() const {
    const std::int64_t excess = 1 + (options_.failure_timeout - 1ns) / 5s;
    return check_ && (pauses_.HasPausedSince(followed_at_, Now()) ||
                      Now() > followed_at_ + 2 * Timeout() / excess);
  }
  // Fills the log's next number with an empty batch, unless another lands first, and applies it.
  Task<Status> FillNextBatch();

  // How often an idle member passes a barrier. It also polls the committer at least that often.
  // It stays well below the time after which a notary fades.
  Duration SteadyPeriod() const { return std::min<Duration>(options_.failure_timeout / 8, 1s); }

  // How long to wait for the log: the failure timeout, as `AdaptiveTimeout` has stretched it.
  Duration Timeout() const { return adaptive_.LogTimeout(Now()); }
  // Whether its relay or the committer still runs, and so only the log is late.
  bool HearsASource() const { return Hears(place().relay) || Hears(log_.state().committer); }

  const RelayTree::Place& place() const { return tree_.place(); }
  // Whether others take their barriers from this node.
  bool HasFollowers() const { return log_.IsCommitter() || place().relays; }
  // Whether the committer has just answered this node, or else the relay that has just answered it.
  // A relay's requests name those who ask it, so the committer hears of this node too.
  bool IsInTouch() const { return Now() - adaptive_.Timeout(Now()) * 3 / 8 < in_touch_at_; }
  MonotonicTime in_touch_at() const { return in_touch_at_; }
  // The next request tells the committer that a follower has applied this batch.
  void PassOnProgress(MemberId follower, std::uint64_t batch) { progress_[Raw(follower)] = batch; }

 private:
  Duration PollGap(std::uint64_t records_brought) const;
  std::pair<MemberId, MemberId> Sources() const { return {log_.state().committer, place().relay}; }
  bool Hears(MemberId source) const;
  Task<Status> FollowWhileSourcesStay();
  Task<Status> Ask(MemberId source, pb::FollowRequest::Wait wait, Duration timeout);
  Task<> Apply(std::uint64_t number, Bytes batch);
  Task<Status> ReadThrough(std::uint64_t end);

  const LogView& log_;
  const NodeOptions& options_;
  LogStore& log_store_;
  Caller& caller_;
  ExitSignal& exit_;
  Replica& replica_;
  Unwitnessed& unwitnessed_;
  AdaptiveTimeout& adaptive_;
  RelayTree tree_{log_, options_.limits};
  std::function<Task<Status>()> check_;
  ReadPage read_page_;
  MonotonicTime followed_at_ = MonotonicTime::min();  // The last barrier that could be believed.
  mutable PauseWatch pauses_{options_};
  MonotonicTime in_touch_at_ = MonotonicTime::min();
  MonotonicTime shun_relay_until_ = MonotonicTime::min();
  google::protobuf::Map<std::uint64_t, std::uint64_t> progress_;
  MonotonicTime hurried_until_ = MonotonicTime::min();
  Signal hurried_;
  std::optional<std::pair<MemberId, MemberId>> asked_;  // The sources, while `Run` waits for news.
  Signal follow_ends_;
  Duration applied_without_pause_{};
};

}  // namespace upwell
