// Has the log forget moments of history when the archive lacks the room that they hold.
#pragma once

#include "node/write/dirty_chunks.h"
#include "node/writeback/collector.h"
#include "node/writeback/held_room.h"

namespace upwell {

// It acts only on what it has measured: the verified archive's free room or its refusal of writes,
// and the stored bytes of the images that only moments need. Each node counts its own shards, and
// hears the others' sums. See journal/room-on-proof.md.
class HistoryRoom {
 public:
  HistoryRoom(const LogView& log, const NodeOptions& options, Runtime& runtime, Appender& appender,
              ArchiveIndex& index, const DirtyChunks& dirty, RootWriter& roots,
              const Collector& collector)
      : log_(log),
        options_(options),
        runtime_(runtime),
        appender_(appender),
        index_(index),
        dirty_(dirty),
        roots_(roots),
        collector_(collector) {}

  void OnRecord(const AppliedRecord& applied);
  Task<> Run();
  Task<> JoinRepeatsWhileWritersWait(const PieceStore& pieces);

  // Whether write-back may soon get room from history, so that a flush should wait on.
  bool MayMakeRoom() const { return Now() < hopeful_until_; }
  // What history holds in this node's shards. Zero unless room is short.
  std::int64_t counted_bytes() const { return counted_bytes_; }

 private:
  Task<Status> GiveWayToWaitingWrites();
  Task<Status> LeaveRoomFree();
  bool HoldsTooMuch(std::int64_t free_bytes) const;
  void ForgetCount();
  // With `at_once`, it counts what could be freed with no newer recovery point. That includes the
  // writes that wait, and `waiting_bytes` gets the size of them all, before compression.
  Task<Status> Count(HeldRoom& held, bool at_once, std::int64_t& waiting_bytes);
  // Whether that much could be moved out of a pack, without which it cannot be freed.
  Task<Result<bool>> HasRoomToMove(ShardId shard, std::int64_t live_bytes);
  pb::HistoryEdit& AddEdit(std::vector<pb::Record>& records);
  Task<Status> Forget(std::map<std::string, Version> through);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Appender& appender_;
  ArchiveIndex& index_;
  const DirtyChunks& dirty_;
  RootWriter& roots_;
  const Collector& collector_;
  Version gave_way_at_{};
  MonotonicTime hopeful_until_ = MonotonicTime::min();
  // A count reads the whole index, so each of the two kinds is followed by a rest.
  MonotonicTime rests_until_ = MonotonicTime::min();
  MonotonicTime counts_again_at_ = MonotonicTime::min();
  std::optional<Version> counted_point_;
  std::int64_t counted_bytes_ = 0;  // That history held then.
};

}  // namespace upwell
