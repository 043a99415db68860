// The pieces on this node's disk: which are intents, which are committed, and which are missing.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <set>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/common/pacer.h"
#include "node/member/disk_probe.h"
#include "node/replica/log_view.h"
#include "node/write/disk_share.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "tiers/journal/journal.h"
#include "tiers/tier_manager.h"

namespace upwell {

// A piece goes only when the log says that the archive has it, or the log or its client that it can
// never commit. Losing a shard deletes nothing, so no change of membership can lose data. One that
// the log lists as lost stays until it has mended its chunk, or an operator has given it up.
class PieceStore {
 public:
  // A committed piece that one of this node's shards needs.
  struct Need {
    ShardId shard{};
    Version version{};
    std::int64_t size_bytes = 0;
    std::optional<MonotonicTime> sought_since = std::nullopt;  // In vain, among all running nodes.
  };

  PieceStore(const LogView& log, const NodeOptions& options, Runtime& runtime, Disk& disk,
             DiskProbe& probe, Pacer& pacer, Counters& counters, TierManager& tiers);

  // Call once, with the log applied as far as a barrier. If the log shows that the node's last run
  // `had_left`, it lacks no verdict that the run was owed.
  Task<Status> Recover(bool had_left);
  void OnRecord(const AppliedRecord& applied);
  // Gives the disk cache the room that the journal no longer needs.
  Task<> Run();

  // Syncs the pieces, after waiting a while for room and `leave_bytes` more. Fails with kTimedOut
  // if there is none but some is on its way, so that the writer should wait on. Gives their
  // least `staged_at`. Those for which `keep_in_memory` holds stay there too, if there is room,
  // until `ForgetCells`.
  Task<Result<Version>> Store(std::vector<Piece> pieces,
                              const std::function<bool(const ChunkKey&)>& keep_in_memory,
                              std::int64_t leave_bytes = 0);

  // Fails with kNotFound if it lacks the piece. A damaged piece counts as missing, but is kept and
  // tried again until a sound copy replaces it.
  Task<Result<Bytes>> Read(PieceKey key);
  Task<Result<Bytes>> ReadFromDisk(PieceKey key);  // Even if it is in memory too.
  // For `Decompress`. Empty unless the piece is in memory, and has that size.
  Bytes AsItCame(const PieceKey& key, std::int64_t size_bytes) const;
  bool IsInMemory(const PieceKey& key) const;
  void ForgetCells(const PieceKey& key);
  // Zero if it lacks the piece.
  std::int64_t SizeOf(const PieceKey& key) const;
  std::optional<PieceKey> KeyAfter(const PieceKey& key) const;

  bool HasIntents() const { return !intents_of_write_.empty(); }

  bool HasIntentsOf(WriteId id) const { return intents_of_write_.contains(id); }

  // Notes the piece as missing unless it is here.
  void Require(const PieceKey& key, const Need& need);
  void NoteSought(const PieceKey& key, bool found);
  void ForgetNeeds(ShardId shard);
  const absl::btree_map<PieceKey, Need>& missing() const { return missing_; }
  // A node that joins may miss millions, so these two spare a walk over them. The first gives those
  // with a `sought_since`, and the second counts those of the shards that it serves.
  const absl::btree_set<PieceKey>& sought() const { return sought_; }
  std::int64_t CountMissingInServed() const;

  // The committed pieces of the shards that it serves of which it has no readable copy.
  std::int64_t CountUncopied() const;
  // Why the disk cannot be written or read, if it cannot.
  Status DiskHealth() const;
  // How long the disk has had its oldest job.
  Duration DiskLag() const { return std::max(journal_.lag(), probe_.lag()); }

  bool WantsCheckpoint() const;
  // Why a writer has lately had to wait for room, if one has.
  Status Backpressure() const;
  // Whether such a writer had more than low priority.
  bool HoldsBackAboveLow() const;
  // Notes that a writer has found no room, and gives the reason.
  Status NoteFull(Rank rank);
  // Write-back frees room in bursts. While writers wait, this much is still held back from them, so
  // that they go on evenly.
  std::int64_t WithheldBytes();
  // How long write-back may take to free more. Half of the room is handed out in that time.
  void SpreadRoomOver(Duration time) { half_life_ = time; }
  // Write-back works, and should have freed room by then. So writers wait on.
  void ExpectRoomBy(MonotonicTime time) { room_due_ = time; }
  bool IsRoomComing() const { return committed_bytes_ >= intent_bytes_ && Now() < room_due_; }
  const Journal& journal() const { return journal_; }
  // These three are `DiskShare`'s.
  std::int64_t capacity_bytes() const { return share_.journal_capacity_bytes(); }
  std::int64_t most_bytes_per_write() const { return share_.most_bytes_per_write(); }
  void Expect(std::int64_t write_bytes) { share_.Expect(write_bytes); }
  std::int64_t held_bytes() const { return intent_bytes_ + committed_bytes_; }
  std::int64_t held_count() const { return std::ssize(held_); }
  // How many pieces the memory can keep track of.
  std::int64_t capacity_count() const { return max_pieces_; }

 private:
  Task<Status> TakeBackAwaitedPieces();
  struct InMemory {
    Bytes cells;  // As they came, so perhaps compressed.
    Semaphore::Permit permit;
  };
  struct Held {
    JournalSlot slot;
    Version staged_at{};
    Version committed{};  // Zero for an intent.
    ShardId shard{};      // Known once it is committed.
    bool damaged = false;
    bool from_earlier_run = false;
    std::unique_ptr<InMemory> in_memory = nullptr;
  };
  using HeldMap = absl::btree_map<PieceKey, Held>;

  Task<Status> AwaitRoom(WriteId id, std::int64_t bytes, std::int64_t leave_bytes);
  Status NoRoom() const;
  void AddMissing(const PieceKey& key, const Need& need);
  void EraseMissing(const PieceKey& key);
  void EraseMissingThrough(ShardId shard, Version through);
  void Uncount(const PieceKey& key, const Need& need);
  HeldMap::iterator AddIntent(const PieceKey& key, JournalSlot slot, Version staged_at);
  void EndIntent(HeldMap::const_iterator piece);
  void MarkCommitted(HeldMap::iterator piece, ShardId shard, Version version);
  void Resolve(const CommittedWrite& write);
  void Resolve(WriteId id, const CommittedWrite* write,
               std::span<const CommittedWrite::Part> parts);
  HeldMap::iterator Release(HeldMap::iterator piece);
  void ReleaseIf(const std::function<bool(const HeldMap::value_type&)>& unneeded);
  void ReleaseExpiredIntents();
  void ReportUnfinished(const std::set<ChunkKey>& chunks);
  std::int64_t BookkeepingBytes() const;
  bool IsDone(const HeldMap::value_type& piece) const;
  void ReleaseDone();
  Task<> ReleaseDoneFrom(PieceKey first);
  // Visits a few pieces, and gives the key of the next.
  std::optional<PieceKey> ReleaseSomeDone(const PieceKey& first);
  Task<std::vector<std::unique_ptr<InMemory>>> Retain(
      std::span<const Piece> pieces, const std::function<bool(const ChunkKey&)>& wanted);
  void WidenIfJammed();
  Task<> MoveStragglers();
  Task<Status> Move(std::vector<Piece> pieces, std::int64_t bytes);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Disk& disk_;
  DiskProbe& probe_;
  Pacer& pacer_;
  Counters& counters_;
  std::int64_t& unfinished_chunks_;
  TierManager& tiers_;
  std::int64_t max_committed_pieces_;
  std::int64_t max_pieces_;
  Journal journal_;
  DiskShare share_;
  HeldMap held_;
  absl::flat_hash_map<WriteId, int> intents_of_write_;  // Most commits have none here.
  absl::btree_map<PieceKey, Need> missing_;
  absl::btree_set<PieceKey> sought_;
  std::map<ShardId, std::int64_t> missing_in_shard_;
  std::map<ShardId, std::int64_t> committed_in_shard_;
  std::int64_t committed_pieces_ = 0;
  std::int64_t committed_bytes_ = 0;
  std::int64_t intent_bytes_ = 0;
  std::optional<MonotonicTime> last_full_;
  std::optional<MonotonicTime> last_full_above_low_;
  std::optional<std::pair<MonotonicTime, Version>> full_since_;  // Of intents, while it is cramped.
  struct {
    MonotonicTime at = Now();
    std::int64_t used_bytes = 0;
    double withheld_bytes = 0;
  } last_look_;
  Duration half_life_{};
  MonotonicTime room_due_ = MonotonicTime::min();
  MonotonicTime last_checkpoint_ = Now();
  bool release_again_ = false;  // More pieces became done while `releasing_` was on its way.
  Scope releasing_;
};

}  // namespace upwell
