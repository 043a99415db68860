#include "node/writeback/root_writer.h"

#include <absl/cleanup/cleanup.h>

#include "node/writeback/views.h"
#include "tiers/archive/object_writer.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxPackBytes = 64 * kMiB;
constexpr std::int64_t kOpenSets = 4;  // Of the largest packs. Their sums take memory.
constexpr int kMaxTidyRounds = 16;
constexpr std::size_t kTrialPieceBytes = 128 * kKiB;
constexpr std::size_t kDiscardsAtOnce = 16;
// An upload is worth a few tries at logging its root, for as long as an election takes.
constexpr int kMaxLogTries = 5;

}  // namespace

class RootWriter::Attempt {
 public:
  Attempt(RootWriter& writer, const ShardRoot& base)
      : abandoned_(writer.abandoned_[base.shard]), revision_(base.revision) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() {
    if (objects_.empty()) return;
    if (std::exchange(abandoned_.revision, revision_) != revision_) abandoned_.objects.clear();
    abandoned_.objects.insert(abandoned_.objects.end(), objects_.begin(), objects_.end());
  }

  // Keep what it gives for just as long as the update.
  auto Track(const ShardUpdate& update) {
    return absl::Cleanup(
        [this, &update] { std::ranges::move(update.objects(), std::back_inserter(objects_)); });
  }
  void WillPropose() { objects_.clear(); }

 private:
  Abandoned& abandoned_;
  Version revision_;
  std::vector<std::string> objects_;
};

RootWriter::RootWriter(const LogView& log, const NodeOptions& options, Appender& appender,
                       GuardedArchive& archive, PulseKeeper& pulse, TierManager& tiers)
    : log_(log),
      options_(options),
      appender_(appender),
      archive_(archive),
      pulse_(pulse),
      tiers_(tiers),
      pack_bytes_(std::min(kMaxPackBytes, tiers.memory().share_bytes(MemoryUse::kWriteBack) / 8)) {
  tiers.index().compacting().SetCapacity(2 * pack_bytes_);
  tiers.index().parity() = options.limits.parity;
  tiers.index().open_sets().SetCapacity(kOpenSets * pack_bytes_);
}

Task<Status> RootWriter::Advance(ShardRoot base, ReadableViews views, WriteBack write_back) {
  const Semaphore::Permit turn = co_await TurnOf(base.shard).Acquire();
  if (log_.RootOf(base.shard).revision != base.revision)
    co_return Error(Code::kOutdated, "shard {} has a newer root", Raw(base.shard));
  std::int64_t added_bytes = 0;
  const auto counted = [&](ShardUpdate& update) -> Task<Result<WrittenBack>> {
    Result<WrittenBack> written = co_await write_back(update);
    added_bytes = update.added_bytes();
    co_return written;
  };
  const Status status =
      co_await room_.Try(base.shard, TryToAdvance(base, views, counted), added_bytes);
  if (status.ok()) added_bytes_[base.shard] += added_bytes;
  if (status.code() != Code::kNoSpace) co_return status;
  co_await DiscardAbandoned(base.shard);
  // The first sweep also lets go of what an earlier owner has abandoned.
  if (swept_.contains(base.shard) && SweptThrough(base.shard) >= views.back().version)
    co_return status;
  if (views.back().version == log_.machine().checkpoint().version &&
      (co_await TryToAdvance(base, views, nullptr)).ok()) {
    swept_[base.shard] = views.back().version;
  }
  co_return status;
}

Task<Status> RootWriter::Move(ShardRoot base, std::vector<PackRow> packs) {
  const auto turn = TurnOf(base.shard).TryAcquire(1);
  if (!turn || !pauses_[base.shard].expired() || log_.RootOf(base.shard).revision != base.revision)
    co_return Error(Code::kOutdated, "shard {} is being archived", Raw(base.shard));
  const Status status = co_await TryToMove(base, std::move(packs));
  co_await DiscardAbandoned(base.shard);
  co_return status;
}

Task<Status> RootWriter::TryToMove(ShardRoot base, std::vector<PackRow> packs) {
  const Version through = log_.state().shard(base.shard).archived_through;
  Attempt attempt(*this, base);
  const auto uploads = archive_.BeginUploads(ShardFolder(base.shard));
  ShardUpdate update(tiers_.index(), base, ViewsOf(log_.machine().checkpoint()), pack_bytes_);
  auto tracked = attempt.Track(update);
  update.SkipCompaction();
  UPWELL_CO_TRY(co_await update.Move(std::move(packs)));
  UPWELL_CO_LET(pointer, co_await update.Finish());
  if (pointer == base.pointer) co_return Error(Code::kUnavailable, "the packs cannot be read");
  UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  // Once the root is logged, the copies stay, whether or not the old packs can be freed.
  UPWELL_CO_TRY(co_await ProveRoom(base, room_.BytesAfterMove()));
  std::move(tracked).Cancel();
  co_return co_await LogRoot(base, through, std::move(pointer));
}

// A quota shows only when it refuses an object.
Task<Status> RootWriter::ProveRoom(const ShardRoot& base, std::int64_t bytes) {
  const Semaphore::Permit turn = co_await proving_.Acquire();
  if ((co_await archive_.FreeBytes()).value_or(bytes) < bytes)
    co_return Error(Code::kNoSpace, "the archive lacks the room that it takes to free more");
  ObjectWriter trial(tiers_.index().pages(), base.shard, base.revision);
  const Bytes piece = Bytes::Copy(std::string(kTrialPieceBytes, '?'));
  while (trial.size_bytes() < bytes) trial.Append(piece);
  const Status stored = co_await trial.Flush();
  for (const std::string& name : trial.flushed()) std::ignore = co_await archive_.Discard(name);
  co_return stored;
}

Version RootWriter::SweptThrough(ShardId shard) const {
  const LogState& checkpoint = log_.machine().checkpoint();
  if (!log_.machine().BehindCheckpoint(shard)) return checkpoint.version;
  const auto swept = swept_.find(shard);
  const Version through = std::max(swept != swept_.end() ? swept->second : Version{},
                                   log_.state().shard(shard).archived_through);
  return through >= checkpoint.last_freed ? checkpoint.version : through;
}

Task<Status> RootWriter::TryToAdvance(ShardRoot base, ReadableViews views, WriteBack write_back) {
  if (!pauses_[base.shard].expired())
    co_return Error(Code::kUnavailable, "the index of shard {} is being rebuilt", Raw(base.shard));
  co_await DiscardAbandoned(base.shard);
  Attempt attempt(*this, base);
  const auto uploads = archive_.BeginUploads(ShardFolder(base.shard));
  ShardRoot root = base;
  bool has_added = false;
  Result<WrittenBack> written = WrittenBack{log_.state().shard(base.shard).archived_through, {}};
  for (int round = 0; round < kMaxTidyRounds; ++round) {
    ShardUpdate update(tiers_.index(), root, views, pack_bytes_);
    const auto tracked = attempt.Track(update);
    // Where requests are billed, objects are free to keep and cost money to read.
    if (!archive_.is_billed()) update.JoinSmallPacks();
    if (room_.HasRunOutFor(base.shard)) update.SkipCompaction();
    const bool adds = round == 0 && write_back;
    if (adds) written = co_await write_back(update);
    UPWELL_CO_TRY(written);
    Result<Semaphore::Permit> extra = Semaphore::Permit();
    if (adds && extra_) extra = co_await extra_(base, update);
    UPWELL_CO_TRY(extra);
    UPWELL_CO_LET(pointer, co_await update.Finish());
    if (update.added_bytes() > 0) UPWELL_CO_TRY(co_await room_.CheckReserve());
    has_added |= update.added_bytes() > 0;
    root.pointer = std::move(pointer);
    if (!update.more_to_free()) break;
  }
  // Pieces are released on a root's word, so all that it names must be in the archive for good.
  UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  // Under a quota, cells would otherwise take the room that the ballast has left for freeing.
  if (has_added && room_.IsFull()) UPWELL_CO_TRY(co_await ProveRoom(base, room_.FreeingBytes()));
  while (log_.machine().checkpoint().version < written->through) {
    co_await log_.NextBatch();
    if (!log_.Owns(base.shard) || !pauses_[base.shard].expired())
      co_return Error(Code::kOutdated, "shard {} has moved, or is being rebuilt", Raw(base.shard));
  }
  attempt.WillPropose();
  co_return co_await LogRoot(base, written->through, std::move(root.pointer),
                             std::move(written->lost_bases));
}

// The collector spares all that was uploaded for the shard's present root, so an update that keeps
// failing would fill the archive. After a new root they are the collector's, which knows of
// rebuilds.
Task<> RootWriter::DiscardAbandoned(ShardId shard) {
  const Abandoned abandoned = std::exchange(abandoned_[shard], {});
  const auto discard = [&](std::size_t i) -> Task<Status> {
    if (log_.RootOf(shard).revision != abandoned.revision) co_return Status();
    co_return co_await archive_.Discard(abandoned.objects[i]);
  };
  std::ignore = co_await ForEach(abandoned.objects.size(), kDiscardsAtOnce, discard);
}

// Only the log's list leads to a remnant's lost base, so the root must not be there without it. The
// last entries go with the root, since the mender forgets those that no image needs.
Task<Status> RootWriter::LogRoot(const ShardRoot& base, Version through, std::string pointer,
                                 std::vector<LostPiece> lost_bases) {
  std::vector<pb::Record> records = LossRecords(pb::Losses::NOTE, lost_bases);
  for (; records.size() > 1; records.pop_back())
    UPWELL_CO_TRY(co_await appender_.Propose({records.back()}));
  pb::Archived* archived = records.emplace_back().mutable_archived();
  archived->set_shard(Raw(base.shard));
  archived->set_builds_on(Raw(base.revision));
  archived->set_through(Raw(through));
  archived->set_root(std::move(pointer));
  for (int tries = 0; tries < kMaxLogTries; ++tries) {
    const Status proposed = co_await appender_.Propose(records);
    if (proposed.ok() || log_.state().shard(base.shard).revision != base.revision)
      co_return Status();
    co_await Sleep(options_.upkeep_period / 2);
  }
  co_return Error(Code::kUnavailable, "cannot log the new root of shard {}", Raw(base.shard));
}

Task<Status> RootWriter::Replace(ShardRoot root, std::string pointer,
                                 const GuardedArchive::Uploads* uploads) {
  if (uploads != nullptr) UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  const ShardEntry& shard = log_.state().shard(root.shard);
  if (shard.revision == root.revision) {
    UPWELL_CO_TRY(co_await LogRoot(root, shard.archived_through, pointer));
    if (log_.RootOf(root.shard).pointer == pointer) co_return Status();
  }
  co_return Error(Code::kOutdated, "shard {} is being archived", Raw(root.shard));
}

Task<Status> RootWriter::FenceRebuilds(ShardRoot root) {
  if (!pauses_[root.shard].expired()) co_return Status();
  co_return co_await Replace(root, root.pointer);
}

RootWriter::Pause RootWriter::PauseWriteBack(ShardId shard) {
  Pause pause = archive_.BeginUploads(ShardFolder(shard));
  pauses_[shard] = pause;
  return pause;
}

Task<Status> RootWriter::Repair(ShardRoot root, Edit mend) {
  co_await DiscardAbandoned(root.shard);
  // The newest checkpoint's views are the right ones only for a root that has reached it.
  if (log_.machine().BehindCheckpoint(root.shard) ||
      log_.RootOf(root.shard).revision != root.revision) {
    co_return Error(Code::kOutdated, "the shard is being archived");
  }
  const Version through = log_.machine().checkpoint().version;
  const auto uploads = archive_.BeginUploads(ShardFolder(root.shard));
  Attempt attempt(*this, root);
  ShardUpdate update(tiers_.index(), root, ViewsOf(log_.machine().checkpoint()), pack_bytes_);
  auto tracked = attempt.Track(update);
  UPWELL_CO_TRY(co_await mend(update));
  UPWELL_CO_LET(pointer, co_await update.Finish());
  UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  std::move(tracked).Cancel();
  co_return co_await LogRoot(root, through, std::move(pointer));
}

}  // namespace upwell
