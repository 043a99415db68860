// Remembers, on a node's disk, how far the node has read the log.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/scope.h"
#include "base/signal.h"
#include "node/replica/log_view.h"
#include "node/replica/relay_tree.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "wire/peer_methods.h"

namespace upwell {

// If all of etcd is put back to an earlier copy, its log is sound but lacks acknowledged writes.
// Only the nodes can tell. A bookmark that is missing, damaged or old makes a node tell less often,
// but never wrongly.
class LogBookmark {
 public:
  // Where the log stood, and the node's newest member at that time.
  struct Place {
    std::uint64_t cluster_id = 0;
    std::uint64_t life = 0;
    std::uint32_t era = 0;
    std::uint32_t node = 0;  // Zero until it has registered.
    std::uint64_t member = 0;
    std::uint64_t batch = 0;
    std::uint64_t batch_checksum = 0;
  };

  LogBookmark(const LogView& log, const NodeLimits& limits, Runtime& runtime, Disk& disk,
              Caller& caller);

  // Call before the log is read. Fails on a format that it does not know.
  Task<Status> Load();
  // Call after the log's snapshot is loaded, and after each batch.
  void OnBatch();
  // Call after a barrier. Fails with kDataLoss if this log is not the one that the node had read.
  Status Check() const;
  // Whether the node had read of its own departure, as it has after a planned stop.
  bool had_left() const { return had_left_; }
  // The node that left the bookmark, if any has.
  NodeId node() const { return IsOfThisLog() ? NodeId{loaded_->node} : NodeId{}; }
  // Whether the bookmark is in the very file that the node wrote. A copy may be an old one.
  bool IsSure() const { return IsOfThisLog() && !is_copy_; }
  // What `Load` found, of whatever log it is.
  struct Found {
    Place place;
    bool is_sure = false;
  };
  const Found& found() const { return found_; }

  // Every node syncs its bookmark all the time, so this compares their disks. It is the last sync
  // or the one under way, whichever is longer, and zero if there has been none lately.
  Duration LatestSync() const;

  // Moves the bookmark along with the log. Requires that `Check` passed.
  Task<> Run();

  // What stands in for the spare bookmark. See `SureBookmarks`.
  struct Backing {
    std::function<bool(NodeId)> is_awaited;  // These two are as in `Attendance`.
    std::function<bool()> all_nodes_suffice;
    std::function<void(Version)> want_pulse;
  };

  // Waits until the log's present end is in synced bookmarks on as many machines as a shard has
  // copies, or on as many nodes if the cluster has one machine. If fewer are up with a disk that
  // works, those will do. It asks one more member whenever `patience` runs out. With `backing`, it
  // also waits for the spare bookmark or a pulse, and gives whether every node has noted it.
  Task<bool> AwaitSynced(Duration patience, const Backing* backing);
  Answered<BookmarkMethod> Note(const pb::BookmarkRequest& request);

 private:
  // One way of saving the place, and how far it has come.
  struct Track {
    Task<Status> (LogBookmark::*save)(Place);
    Duration gap;  // Between saves that nobody waits for.
    std::uint64_t saved_batch = 0;
    std::uint64_t awaited_batch = 0;
    MonotonicTime trying_since = kNever;  // Without success.
    int failures = 0;                     // In a row.
    Signal awaited = {};
    Signal tried = {};
  };

  // What a member has been asked to note.
  struct Helper {
    std::uint64_t noted_batch = 0;
    std::uint64_t refused_batch = 0;  // Since its disk is stuck.
    bool asked = false;
  };

  bool IsOfThisLog() const;
  // Requires members that are not gone.
  bool IsApart(MemberId member, std::span<const MemberId> others, bool by_machine) const;
  bool IsStuck() const;
  bool IsAwaited(MemberId member, const Backing* backing) const;
  std::vector<MemberId> Noters(std::uint64_t batch, const Backing* backing = nullptr) const;
  bool IsEverywhere(std::uint64_t batch) const;
  bool IsNoted(std::uint64_t batch, std::size_t places);
  // Gives whether it found that many awaited ones, on machines of their own.
  bool AskHelpers(std::uint64_t batch, std::size_t count, const Backing* backing);
  Task<> Ask(MemberId member);
  void Hurry(std::uint64_t batch);
  Task<Status> Stamp();
  Task<Status> NameReached(std::uint64_t batch);
  Task<> Follow(Track& track);
  Task<Status> Save(Place place);
  Task<Status> SaveUnsynced(Place place);
  Task<Status> Write(std::int64_t slot, Place place);

  const LogView& log_;
  Runtime& runtime_;
  Disk& disk_;
  Caller& caller_;
  RelayTree tree_;
  std::shared_ptr<File> file_;
  std::optional<Place> loaded_;
  Found found_;
  bool batch_differs_ = false;
  bool had_left_ = false;
  bool is_copy_ = false;
  std::int64_t next_slot_ = 0;        // Never the one that holds the newest place.
  std::uint64_t thrice_through_ = 0;  // The batch after the last that left three copies.
  std::uint64_t noted_thrice_ = 0;
  Version pulse_{};
  Track written_;
  Track synced_;
  MonotonicTime sync_began_ = kNever;  // Of the one under way.
  MonotonicTime last_sync_ended_ = MonotonicTime::min();
  Duration last_sync_{};
  std::map<MemberId, Helper> helpers_;
  Scope asking_;
};

// Whether the nodes that are not drained are on several machines.
bool SpansMachines(const LogState& state);

// On how many of that many machines each commit is taken to have a bookmark. It gets a spare one
// besides, for a disk that goes back and passes for the original. A commit that gets fewer waits
// for a pulse instead, so a start that leaves a machine out must also hear the archive.
std::size_t SureBookmarks(const LogState& state, std::size_t machines);

// How many machines must note a commit for it to need no pulse.
std::size_t BookmarksWithSpare(const LogState& state, std::size_t copies);

// Whether that many are up, of those that `is_awaited`, or else all nodes are and that will do.
bool MayGetSpareBookmark(const LogState& state, const LogBookmark::Backing& backing);

// What a node says as it stops. `evidence` says how it knows.
Status LogWentBackwards(std::string_view evidence);

}  // namespace upwell
