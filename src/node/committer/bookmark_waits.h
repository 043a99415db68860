// Holds back the answer to a commit until no single old disk could make the cluster forget it.
#pragma once

#include "base/single_flight.h"
#include "node/archive/pulse_keeper.h"
#include "node/committer/checkpointer.h"
#include "node/member/attendance.h"
#include "node/replica/log_bookmark.h"
#include "node/replica/unwitnessed.h"
#include "wire/messages.pb.h"

namespace upwell {

// The commits of one batch wait together, since a wait looks through all members whenever it wakes,
// and a batch may have thousands of commits.
class BookmarkWaits {
 public:
  BookmarkWaits(const LogView& log, const NodeOptions& options, LogBookmark& bookmark,
                Attendance& attendance, PulseKeeper& pulse, Unwitnessed& unwitnessed,
                Checkpointer& checkpointer, LogStore& log_store, Appender& appender)
      : log_(log),
        options_(options),
        bookmark_(bookmark),
        attendance_(attendance),
        pulse_(pulse),
        unwitnessed_(unwitnessed),
        checkpointer_(checkpointer),
        log_store_(log_store),
        appender_(appender) {}

  // Has commits witnessed that nobody waits for, as after a restart. Otherwise they would hold up
  // their readers once a machine fails while the archive is away.
  Task<> Run();

  // Fails if a commit would wait in vain. So would those who read its cells.
  Task<Status> Foresee();
  // See `LogBookmark`. Fails with kUnavailable if it needs a pulse, and the archive takes none. On
  // a site's own etcd it also waits for a flush, and fails if that takes long. Then ask again.
  Task<Status> AwaitSynced(Version commit);
  Task<Status> AwaitEarlierCommits();
  // Whose bookmarks a commit needs, while the archive takes no pulse.
  void List(pb::Voters& voters) const;
  // Whether this node has come with the cluster's second machine, which counts after a pulse.
  bool IsStillJoining() const;

 private:
  LogBookmark::Backing Backing() const;
  Task<> PulseForSecondMachine();
  Task<> AskWhoRunsEtcd();
  // On a site's own etcd, what those acknowledge can be lost.
  Task<> ReplaceOldCommitters();
  Task<Status> AwaitFlushed(Version commit);
  Task<bool> Await(bool needs_backing);

  const LogView& log_;
  const NodeOptions& options_;
  LogBookmark& bookmark_;
  Attendance& attendance_;
  PulseKeeper& pulse_;
  Unwitnessed& unwitnessed_;
  Checkpointer& checkpointer_;
  LogStore& log_store_;
  Appender& appender_;
  SingleFlight<std::pair<std::uint64_t, bool>, bool> waits_;
  SingleFlight<bool, Status> looks_;
};

}  // namespace upwell
