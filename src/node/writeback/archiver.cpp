#include "node/writeback/archiver.h"

#include <spdlog/spdlog.h>

#include "base/sabotage.h"
#include "grid/copy.h"
#include "node/archive/archive_names.h"
#include "node/writeback/views.h"
#include "tiers/common/block.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxPackBytes = 64 * kMiB;
constexpr std::size_t kShardsAtOnce = 4;
constexpr std::size_t kImagesAtOnce = 16;
constexpr int kMaxTidyRounds = 16;
constexpr int kMaxLogTries = 5;
constexpr int kRecollectTimeouts = 30;
constexpr Duration kMaxRecollectPause = 24h;
// A collection lists all of a shard's objects, so a large shard rests in proportion. Its load on
// the archive then stays the same however much that holds.
constexpr std::int64_t kObjectsWithoutRest = 1000;
constexpr Duration kRestPerObject = 50ms;

// The log has moved on meanwhile. That is no trouble: the next round starts from its new state.
bool Overtaken(const Status& status) {
  return status.code() == Code::kOutdated || MovedOn(status.code());
}

}  // namespace

Archiver::Archiver(const LogView& log, const NodeOptions& options, Runtime& runtime,
                   Archive& archive, Appender& appender, TierManager& tiers, PieceStore& pieces,
                   const DirtyChunks& dirty, Images& images)
    : log_(log),
      options_(options),
      runtime_(runtime),
      archive_(archive),
      appender_(appender),
      tiers_(tiers),
      pieces_(pieces),
      dirty_(dirty),
      images_(images),
      pack_bytes_(std::min(kMaxPackBytes, tiers.memory().share_bytes(MemoryUse::kWriteBack) / 8)) {}

void Archiver::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_change() || !applied.outcome.status.ok()) return;
  if (applied.record.has_recoverable()) {
    recoverable_roots_.clear();
    for (const ShardId shard : log_.AllShards()) recoverable_roots_.push_back(log_.RootOf(shard));
  }
  checkpoint_or_move_.NotifyAll();
}

Task<> Archiver::Run() {
  Scope scope;
  scope.Spawn(CollectGarbage());
  co_await WriteBack();
}

Task<> Archiver::WriteBack() {
  for (;;) {
    std::vector<ShardId> shards = log_.AllShards();
    std::erase_if(shards, [this](ShardId id) {
      return !log_.Owns(id) || !log_.machine().BehindCheckpoint(id);
    });
    if (shards.empty()) {
      trouble_ = {};
      co_await checkpoint_or_move_.Wait();
      continue;
    }
    Status status = co_await CheckMarker(archive_, log_.state().found.cluster_id());
    if (status.ok()) {
      // Readers share the archive, so write-back hurries only when the disk is filling.
      const std::size_t width = pieces_.WantsCheckpoint() ? kShardsAtOnce : 1;
      (void)co_await ForEach(shards.size(), width, [&](std::size_t i) -> Task<Status> {
        const Status archived = co_await ArchiveShard(shards[i]);
        if (status.ok() || Overtaken(status)) status = archived.ok() ? status : archived;
        co_return Status();  // One shard's trouble must not hold back the others.
      });
    }
    if (!Overtaken(status)) {
      if (!status.ok() && trouble_.ok()) spdlog::warn("write-back failed: {}", status.message());
      trouble_ = status;
    }
    if (!status.ok()) co_await Sleep(options_.failure_timeout / 2);
  }
}

Task<Status> Archiver::ArchiveShard(ShardId shard) {
  if (!log_.Owns(shard) || !log_.machine().BehindCheckpoint(shard)) co_return Status();
  const ShardRoot base = log_.RootOf(shard);
  const std::vector<ReadableView> views = ViewsOf(log_.machine().checkpoint());
  const std::vector<Job> jobs = JobsFor(shard, views);
  std::int64_t bytes = 0;
  std::int64_t largest = 0;
  for (const Job& job : jobs) {
    bytes += job.layout->chunk_bytes();
    largest = std::max(largest, job.layout->chunk_bytes());
  }
  // For the pack, the images on their way into it, and their blocks. One may outgrow a pack.
  const auto permit = co_await tiers_.memory().Reserve(
      MemoryUse::kWriteBack, 2 * (std::min(bytes, pack_bytes_) + largest));

  ShardRoot root = base;
  for (int round = 0; round < kMaxTidyRounds; ++round) {
    ShardUpdate update(tiers_.index(), root, views, pack_bytes_);
    if (round == 0) UPWELL_CO_TRY(co_await AddImages(update, jobs));
    auto pointer = co_await update.Finish();
    UPWELL_CO_TRY(pointer);
    root.pointer = *std::move(pointer);
    if (!update.more_to_free()) break;
  }
  co_return co_await LogRoot(base, views.back().version, std::move(root.pointer));
}

// Each version of a dirty chunk that some view sees, with a tile's steps together.
std::vector<Archiver::Job> Archiver::JobsFor(ShardId shard,
                                             const std::vector<ReadableView>& views) const {
  std::vector<Job> jobs;
  for (const auto& [chunk, all] : dirty_.TableOf(shard)) {
    Version last{};
    for (const ReadableView& view : views) {
      if (&view != &views.back() && Sabotaged("forget-snapshots")) continue;
      const auto after = std::ranges::upper_bound(all, view.version, {}, &DirtyPiece::version);
      if (after == all.begin() || std::prev(after)->version() == last || !view.Sees(chunk))
        continue;
      last = std::prev(after)->version();
      jobs.push_back({std::prev(after)->array().layout, chunk, last});
    }
  }
  std::ranges::sort(jobs, {}, [](const Job& job) {
    return std::tie(job.chunk.array, job.chunk.tile, job.chunk.step, job.version);
  });
  return jobs;
}

Task<Status> Archiver::AddImages(ShardUpdate& update, std::span<const Job> jobs) {
  for (std::size_t count = 0; !jobs.empty(); jobs = jobs.subspan(count)) {
    std::vector<Task<Result<Bytes>>> encodings;
    std::int64_t room = pack_bytes_ / 2;
    for (count = 0; count < std::min(jobs.size(), kImagesAtOnce) && room >= 0; ++count) {
      room -= jobs[count].layout->chunk_bytes();
      encodings.push_back(EncodeImage(jobs[count]));
    }
    std::vector<Result<Bytes>> blocks = co_await WhenAll(std::move(encodings));
    for (std::size_t i = 0; i < count; ++i) {
      UPWELL_CO_TRY(blocks[i]);
      UPWELL_CO_TRY(co_await update.Add(jobs[i].chunk, jobs[i].version, *std::move(blocks[i])));
    }
    co_await Yield();
  }
  co_return Status();
}

// Also leaves the block in the disk cache, since the journal is about to free its pieces.
Task<Result<Bytes>> Archiver::EncodeImage(const Job& job) {
  const auto loaded = co_await images_.Load(job.layout, job.chunk, {job.version}, std::nullopt);
  if (IsLoss(loaded.code()))
    co_return co_await images_.EncodeRemnant(job.layout, job.chunk, job.version);
  UPWELL_CO_TRY(loaded);
  if (loaded->image.version != job.version)
    co_return Error(Code::kOutdated, "another node archived the shard");
  const Bytes block =
      co_await Compute(runtime_, 8 * job.layout->chunk_bytes(), [job, cells = loaded->image.cells] {
        const Layout& layout = *job.layout;
        if (AllCellsAre(cells.span(), layout.fill_value)) return Bytes();
        return EncodeBlock(cells, layout.codec, layout.cell_bytes(),
                           ImageSeal(job.chunk, job.version));
      });
  if (!block.empty()) co_await tiers_.disk().Put(job.chunk, job.version, block);
  co_return block;
}

Task<Status> Archiver::LogRoot(const ShardRoot& base, Version through, std::string pointer) {
  pb::Record record;
  pb::Archived* archived = record.mutable_archived();
  archived->set_shard(Raw(base.shard));
  archived->set_builds_on(Raw(base.revision));
  archived->set_through(Raw(through));
  archived->set_root(std::move(pointer));
  // The upload is worth a few tries, for as long as an election takes.
  for (int tries = 0; tries < kMaxLogTries; ++tries) {
    const Status proposed = co_await appender_.Propose({record});
    if (proposed.ok() || log_.state().shard(base.shard).revision != base.revision)
      co_return Status();
    co_await Sleep(options_.failure_timeout / 2);
  }
  co_return Error(Code::kUnavailable, "cannot log the new root of shard {}", Raw(base.shard));
}

Task<Status> Archiver::Repair(ShardRoot root, std::function<Task<Status>(ShardUpdate&)> mend) {
  // The newest checkpoint's views are the right ones only for a root that has reached it.
  if (log_.machine().BehindCheckpoint(root.shard) ||
      log_.RootOf(root.shard).revision != root.revision) {
    co_return Error(Code::kOutdated, "the shard is being archived");
  }
  const Version through = log_.machine().checkpoint().version;
  ShardUpdate update(tiers_.index(), root, ViewsOf(log_.machine().checkpoint()), pack_bytes_);
  UPWELL_CO_TRY(co_await mend(update));
  auto pointer = co_await update.Finish();
  UPWELL_CO_TRY(pointer);
  co_return co_await LogRoot(root, through, *std::move(pointer));
}

// Later roots use only the recovery point's objects and newer ones. A deposed owner's upload may
// land after any collection, so each is repeated, at ever longer intervals.
Task<> Archiver::CollectGarbage() {
  struct Collected {
    Version revision{};
    MonotonicTime first;
    MonotonicTime again;
    MonotonicTime rested;
  };
  std::map<ShardId, Collected> collected;
  const Duration least_pause = kRecollectTimeouts * options_.failure_timeout;
  for (;;) {
    co_await checkpoint_or_move_.Wait(Now() + least_pause);
    for (std::size_t i = 0; i < recoverable_roots_.size(); ++i) {
      const ShardId shard = recoverable_roots_[i].shard;
      const Version revision = recoverable_roots_[i].revision;
      if (!log_.Owns(shard) || revision == Version{}) continue;
      Collected& last = collected[shard];
      if (last.revision != revision) last = {revision, Now(), Now(), last.rested};
      if (Now() < std::max(last.again, last.rested)) continue;
      const auto objects = co_await tiers_.index().CollectGarbage(recoverable_roots_[i]);
      if (!objects.ok()) continue;
      last.rested = Now() + ((*objects - kObjectsWithoutRest) * kRestPerObject);
      last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
    }
  }
}

}  // namespace upwell
