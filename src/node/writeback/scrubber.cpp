#include "node/writeback/scrubber.h"

#include <spdlog/spdlog.h>

#include "node/archive/recovery_points.h"
#include "tiers/common/block.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr std::int64_t kJournalBytesPerS = 4 * kMiB;
constexpr std::int64_t kRequestCostBytes = 64 * kKiB;  // So that tiny blocks are paced too.
constexpr Duration kRest = 10s;                        // Between looks at what is due.
constexpr Duration kMaxYield = 10s;
// A slow pass begins at this part of its rate, and reaches it after this part of its period.
constexpr double kSlowStart = 32;
constexpr int kYoungCheckpoints = 3;
constexpr int kTriesPerImage = 3;
constexpr int kRetriesPerPeriod = 16;  // Of a shard that could not be checked to its end.
constexpr std::size_t kPagesPerRepair = 64;
// Those beyond it are found again by a later pass.
constexpr std::size_t kMaxLostChunks = 32'768;

Duration TimeFor(std::int64_t bytes, double bytes_per_s) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(bytes + kRequestCostBytes) / bytes_per_s));
}

}  // namespace

// While write-back keeps up, a piece is gone within a minute, and is not worth a read.
Task<> Scrubber::ScrubJournal() {
  Version recoverable = log_.state().recoverable;
  MonotonicTime young_until = MonotonicTime::min();
  const auto pieces_are_young = [&] {
    if (std::exchange(recoverable, log_.state().recoverable) != log_.state().recoverable)
      young_until = Now() + kYoungCheckpoints * options_.checkpoint_interval;
    return Now() < young_until && log_.state().lost.empty();
  };
  for (std::map<PieceKey, MonotonicTime> due;;) {
    co_await Sleep(kRest);
    const auto last_due = std::exchange(due, {});
    for (auto key = pieces_.KeyAfter({}); key && !pieces_are_young();
         key = pieces_.KeyAfter(*key)) {
      if (const auto last = last_due.find(*key); last != last_due.end() && Now() < last->second) {
        due.insert(*last);
        continue;
      }
      due[*key] = Now() + options_.scrub_period;
      const std::int64_t bytes = pieces_.SizeOf(*key);
      if ((co_await pieces_.ReadFromDisk(*key)).code() == Code::kIoError) due.erase(*key);
      scrubbed_bytes_ += bytes;
      co_await Sleep(TimeFor(bytes, kJournalBytesPerS));
    }
  }
}

// A cluster that takes writes replaces its point often. One that is only read keeps it for years.
Task<> Scrubber::ScrubRecoveryPoint() {
  for (;;) {
    co_await Sleep(kRest);
    if (!log_.IsCommitter()) {
      point_trouble_ = {};
      continue;
    }
    const Version recoverable = log_.state().recoverable;
    const auto points = co_await RecoveryPoints::List(archive_);
    if (!points.ok()) continue;
    const Result<bool> mended = co_await points->MendNewest();
    if (mended.ok() && *mended) ++repaired_recovery_points_;
    const bool lost = mended.code() == Code::kDataLoss && log_.state().recoverable == recoverable;
    point_trouble_ = lost ? mended.status() : Status();
    if (lost && recoverable >= log_.machine().checkpoint().version) {
      pb::Record record;
      record.set_checkpoint(true);  // It leads to a new point, although nothing has changed.
      (void)co_await appender_.Append(std::move(record));
    }
    if (mended.ok()) co_await Sleep(options_.scrub_period);
  }
}

Task<> Scrubber::Run() {
  Scope scope;
  scope.Spawn(ScrubJournal());
  scope.Spawn(ScrubRecoveryPoint());
  scope.Spawn(RecheckLosses());
  scope.Spawn(LookIntoDamagedPacks());
  for (std::map<ShardId, MonotonicTime> due;;) {
    co_await Sleep(kRest);
    pass_began_ = Now();
    // From a random shard, so that restarts do not keep the last ones from ever being read.
    std::vector<ShardId> shards = log_.AllShards();
    std::ranges::rotate(
        shards, shards.begin() + static_cast<std::ptrdiff_t>(runtime_.Random() % shards.size()));
    for (const ShardId shard : shards) {
      if (!log_.Owns(shard) || log_.RootOf(shard).pointer.empty()) continue;
      if (due.contains(shard) && Now() < due[shard]) continue;
      co_await AwaitTurn(0);
      if (!(co_await archive_.Enter()).ok()) break;  // An outage must not use up the pass.
      due[shard] = Now() + options_.scrub_period;
      const Status index = co_await ScrubIndex(shard);
      const Status images = co_await ScrubPacks(shard);
      if (!index.ok() || !images.ok())
        due[shard] = Now() + options_.scrub_period / kRetriesPerPeriod;
    }
  }
}

// The archive is the scarce tier, so the scrub keeps to its rate and then lets all others go first.
// It waits for them no longer than it has rested, so an archive that is never idle gets half of the
// rate. While jobs load chunks, a pass starts slowly, so that a small archive is not read in a
// rush.
Task<> Scrubber::AwaitTurn(std::int64_t bytes_read) {
  Duration rest = archive_.round_trip();
  if (const std::int64_t rate = options_.scrub_rate_bytes_per_s; rate > 0) {
    const double age = Seconds(Now() - pass_began_) / Seconds(options_.scrub_period);
    const double part = tiers_.last_load() + kRest < Now() ? 1 : kSlowStart * age + 1 / kSlowStart;
    rest = TimeFor(bytes_read, static_cast<double>(rate) * std::min(part, 1.0));
    co_await Sleep(rest);
  }
  co_await archive_.AwaitIdle(Now() + std::min(rest, kMaxYield));
}

Task<Status> Scrubber::ScrubIndex(ShardId shard) {
  bool whole = true;
  for (IndexScrub scrub; !scrub.done() && log_.Owns(shard);) {
    const ShardRoot root = log_.RootOf(shard);
    const IndexScrub before = scrub;
    const Result<std::int64_t> bytes = co_await tiers_.index().ScrubNext(root, scrub);
    if (!bytes.ok() && bytes.code() != Code::kDataLoss) co_return bytes.status();
    if (!bytes.ok() && log_.RootOf(shard).revision == root.revision &&
        std::exchange(whole, false)) {
      lost_pages_[shard] = before;
      trouble_ = bytes.status();
    }
    if (scrub.damaged_count() >= (scrub.done() ? 1 : kPagesPerRepair)) {
      UPWELL_CO_TRY(co_await RenewPages(shard, scrub));
    }
    if (!root.pointer.empty()) co_await AwaitTurn(bytes.ok() ? *bytes : 0);
  }
  co_return Status();
}

Task<Status> Scrubber::RenewPages(ShardId shard, IndexScrub& scrub) {
  while (log_.Owns(shard) && log_.machine().BehindCheckpoint(shard)) co_await log_.NextBatch();
  spdlog::warn("index pages of shard {} have lost a copy; storing them again", Raw(shard));
  UPWELL_CO_TRY(
      co_await roots_.Repair(log_.RootOf(shard), [&](ShardUpdate& update) -> Task<Status> {
        update.Renew(scrub);
        co_return Status();
      }));
  repaired_index_pages_ += static_cast<std::int64_t>(scrub.damaged_count());
  scrub.images.damaged.clear();
  scrub.packs.damaged.clear();
  co_return Status();
}

// Whole objects are checked, since damage to bytes that are dead would spoil a set too. Images are
// then read only from the packs which that has not shown to be sound.
Task<Status> Scrubber::ScrubPacks(ShardId shard) {
  const auto pace = [this](std::int64_t bytes) {
    scrubbed_bytes_ += bytes;
    return AwaitTurn(bytes);
  };
  const Result<std::set<std::string>> sound = co_await parity_.Scrub(shard, pace);
  const auto check = [&](const ShardRoot& root, const ArchivedImage& image) -> Task<Status> {
    if (!sound.ok() || !sound->contains(image.object)) {
      const Status status = co_await ScrubImageToTheEnd(root, image);
      co_await AwaitTurn(image.size_bytes);
      co_return status;
    }
    if (tiers_.disk().VersionOf(image.chunk) != image.version) co_return Status();
    co_await CheckCachedBlock(image);
    co_await Sleep(TimeFor(image.size_bytes, kJournalBytesPerS));
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ScrubImages(shard, check));
  co_return sound.status();
}

// Caches may still have their images, so these packs do not wait for the next pass.
Task<> Scrubber::LookIntoDamagedPacks() {
  for (auto& packs = parity_.beyond_repair();; co_await Sleep(options_.upkeep_period)) {
    for (const auto& [shard, name] : std::set(packs)) {
      std::ignore = co_await Evacuate(shard, name);  // The keeper will name it again.
      packs.erase({shard, name});
    }
  }
}

// A damaged pack gets no parity, so its sound images move to one that does.
Task<Status> Scrubber::Evacuate(ShardId shard, std::string pack) {
  std::vector<ChunkKey> chunks;
  const auto check = [&](const ShardRoot& root, const ArchivedImage& image) -> Task<Status> {
    if (image.object != pack) co_return Status();
    if (chunks.empty() || chunks.back() != image.chunk) chunks.push_back(image.chunk);
    co_return co_await ScrubImageToTheEnd(root, image);
  };
  UPWELL_CO_TRY(co_await ScrubImages(shard, check));
  if (chunks.empty()) co_return Status();
  UPWELL_CO_TRY(co_await rescuer_.Rescue(shard));
  const ShardRoot root = log_.RootOf(shard);
  std::vector<ArchivedImage> left;
  for (const ChunkKey& chunk : chunks) {
    UPWELL_CO_LET(images, co_await tiers_.index().Find(root, chunk));
    for (const ArchivedImage& image : images) {
      if (image.object == pack && !lost_chunks_.contains({shard, chunk})) left.push_back(image);
    }
  }
  const auto move = [&](ShardUpdate& update) -> Task<Status> {
    for (const ArchivedImage& image : left) {
      const Result<Bytes> block = co_await tiers_.ReadBlock(image.chunk, image);
      if (IsLoss(block.code())) continue;
      UPWELL_CO_TRY(block);
      UPWELL_CO_TRY(co_await update.Add(image.chunk, image.version, *block));
    }
    co_return Status();
  };
  if (!left.empty()) UPWELL_CO_TRY(co_await roots_.Repair(root, move));
  tiers_.index().shards_that_want_sets().insert(shard);
  co_return Status();
}

Task<Status> Scrubber::ScrubImages(ShardId shard, Check check) {
  Status unchecked;
  for (ChunkKey after; log_.Owns(shard);) {
    const ShardRoot root = log_.RootOf(shard);
    const auto images = co_await tiers_.index().ImagesAfter(root, after);
    if (!images.ok() && log_.RootOf(shard).revision != root.revision) continue;
    // `ScrubIndex` reports a lost page.
    if (!images.ok()) co_return images.code() == Code::kDataLoss ? unchecked : images.status();
    if (images->empty()) break;
    for (const ArchivedImage& image : *images) {
      // A new root may have moved it. Look again from here.
      if (log_.RootOf(shard).revision != root.revision && image.chunk != after) break;
      after = image.chunk;
      if (image.size_bytes == 0) continue;
      const Status status = co_await check(root, image);
      if (status.code() == Code::kDataLoss) {
        if (lost_chunks_.size() < kMaxLostChunks) lost_chunks_.emplace(shard, image.chunk);
        trouble_ = status;
      } else if (!status.ok()) {
        unchecked = status;
      }
    }
    co_await Yield();
  }
  co_return unchecked;
}

// An outage says nothing about the image. Nor does a loss under a root that has been replaced,
// whose objects may have been collected.
Task<Status> Scrubber::ScrubImageToTheEnd(ShardRoot root, const ArchivedImage& image) {
  Status status = co_await ScrubImage(root, image);
  for (int tries = 1; !status.ok() && tries < kTriesPerImage; ++tries) {
    if (status.code() == Code::kDataLoss && log_.RootOf(root.shard).revision == root.revision)
      break;
    while (!(co_await archive_.Enter()).ok()) co_await Sleep(kRest);
    co_await archive_.AwaitVerdict(image.object);
    root = log_.RootOf(root.shard);
    status = co_await RecheckChunk(root.shard, image.chunk);
  }
  co_return status;
}

Task<Status> Scrubber::ScrubImage(const ShardRoot& root, const ArchivedImage& image) {
  if (log_.state().catalog->FindReadable(image.chunk) == nullptr) co_return Status();
  const Status stored = co_await CheckBlocks(image);
  if (stored.ok()) co_return stored;
  // A gateway reports an object that it has lost just as it does an outage.
  const bool keeps_failing = archive_.KeepsFailing(image.object);
  if (!IsLoss(stored.code()) && !keeps_failing) {
    co_await SecureIfHung(root.shard, image);
    co_return stored;
  }
  const Status mended = co_await parity_.Mend(image.object);
  if (mended.ok()) co_return Status();
  if (co_await rescuer_.Secure(root.shard, image)) {
    spdlog::warn("{}; uploading it again from the disk cache", stored.message());
    co_return Status();
  }
  if (mended.code() == Code::kUnavailable && !keeps_failing) co_return mended;
  (void)co_await RebuildIfLayout(root.shard, image);  // The next recheck tries again.
  co_return Error(Code::kDataLoss, "{}", stored.message());
}

// A pack that hangs is no loss, since it may be waiting for a tape. But it may never answer.
Task<> Scrubber::SecureIfHung(ShardId shard, const ArchivedImage& image) {
  if (!archive_.Hangs(image.object) || !rescuer_.HasCopy(image)) co_return;
  if (!(co_await tiers_.parity().RebuildBlock(image)).ok()) co_await rescuer_.Secure(shard, image);
}

// Drops it if it is damaged.
Task<> Scrubber::CheckCachedBlock(const ArchivedImage& image) {
  const auto permit = co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, image.size_bytes);
  const auto cached = co_await tiers_.disk().Get(image.chunk, image.version);
  if (cached.ok() && !VerifyBlock(*cached, ImageSeal(image.chunk, image.version)).ok())
    tiers_.disk().Drop(image.chunk);
}

// Gives the state of the archived block.
Task<Status> Scrubber::CheckBlocks(const ArchivedImage& image) {
  co_await CheckCachedBlock(image);
  const auto permit = co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, image.size_bytes);
  scrubbed_bytes_ += image.size_bytes;
  co_return (co_await tiers_.ReadBlock(image.chunk, image)).status();
}

// The log marks the steps of a layout as unbuilt when it lists one of their chunks as lost.
Task<Status> Scrubber::RebuildIfLayout(ShardId shard, const ArchivedImage& image) {
  const auto array = log_.state().catalog->Find(image.chunk.array);
  const LostPiece::Key key{image.chunk, image.version, LostPiece::kImage};
  if (!array || array->original == ArrayId{} || log_.state().lost.contains(key)) co_return Status();
  const LostPiece lost{
      .key = key, .shard = shard, .box = array->layout->BoxOf(image.chunk), .object = image.object};
  co_return co_await appender_.Propose(LossRecords(pb::Losses::NOTE, {&lost, 1}));
}

// One loss that remains is enough for the report, so a round mostly costs one request.
Task<> Scrubber::RecheckLosses() {
  for (;;) {
    co_await Sleep(kRest);
    // A layout's block that a read has found damaged need not wait for the next pass.
    for (const auto& [chunk, met] : std::map(images_.losses())) {
      const auto array = log_.state().catalog->Find(chunk.array);
      if (array && array->original != ArrayId{})
        std::ignore = co_await RecheckChunk(array->layout->ShardOf(chunk), chunk);
    }
    Status status;
    while (status.ok() && !lost_pages_.empty()) {
      const auto lost = lost_pages_.begin();
      status = co_await RecheckIndex(lost->first, lost->second);
      if (status.ok()) lost_pages_.erase(lost);
    }
    while (status.ok() && !lost_chunks_.empty()) {
      const auto lost = lost_chunks_.begin();
      status = co_await RecheckChunk(lost->first, lost->second);
      if (status.ok()) lost_chunks_.erase(lost);
    }
    if (status.code() == Code::kDataLoss || (lost_pages_.empty() && lost_chunks_.empty())) {
      trouble_ = status;
    }
  }
}

// Moves `from` on to the next page that is lost.
Task<Status> Scrubber::RecheckIndex(ShardId shard, IndexScrub& from) {
  for (IndexScrub scrub = from; !scrub.done() && log_.Owns(shard); from = scrub) {
    UPWELL_CO_TRY(co_await tiers_.index().ScrubNext(log_.RootOf(shard), scrub));
  }
  co_return Status();
}

Task<Status> Scrubber::RecheckChunk(ShardId shard, ChunkKey chunk) {
  if (!log_.Owns(shard)) co_return Status();
  const ShardRoot root = log_.RootOf(shard);
  UPWELL_CO_LET(images, co_await tiers_.index().Find(root, chunk));
  for (const ArchivedImage& image : images) {
    if (image.size_bytes > 0) UPWELL_CO_TRY(co_await ScrubImage(root, image));
  }
  co_return Status();
}

}  // namespace upwell
