// Remembers, on a node's disk, how far the node has read the log.
#pragma once

#include <memory>
#include <optional>

#include "base/signal.h"
#include "node/replica/log_view.h"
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

  LogBookmark(const LogView& log, Runtime& runtime, Disk& disk, Caller& caller);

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

  // Moves the bookmark along with the log. Requires that `Check` passed.
  Task<> Run();

  // Waits until a bookmark has reached the log's present end, and is synced. If this disk is
  // failing, or has kept a save waiting for `patience`, another member's will do.
  Task<> AwaitSynced(Duration patience);
  Answered<BookmarkMethod> Note(const pb::BookmarkRequest& request);

 private:
  // One way of saving the place, and how far it has come.
  struct Track {
    Task<Status> (LogBookmark::*save)(Place);
    Duration gap;  // Between saves that nobody waits for.
    std::uint64_t saved_batch = 0;
    std::uint64_t awaited_batch = 0;
    std::optional<MonotonicTime> saving_since = std::nullopt;
    bool failing = false;
    Signal awaited = {};
    Signal tried = {};
  };

  bool IsOfThisLog() const;
  Task<> Follow(Track& track);
  Task<bool> AwaitOwn(std::uint64_t batch, std::optional<Duration> patience = {});
  Task<Status> Save(Place place);
  Task<Status> SaveUnsynced(Place place);
  Task<Status> Write(std::int64_t slot, Place place);

  const LogView& log_;
  Runtime& runtime_;
  Disk& disk_;
  Caller& caller_;
  MemberId stand_in_{};  // The member that last noted a batch for this one.
  std::shared_ptr<File> file_;
  std::optional<Place> loaded_;
  bool batch_differs_ = false;
  bool had_left_ = false;
  std::int64_t next_slot_ = 0;  // Never the one that holds the newest place.
  Track written_;
  Track synced_;
};

// What a node says as it stops. `evidence` says how it knows.
Status LogWentBackwards(std::string_view evidence);

}  // namespace upwell
