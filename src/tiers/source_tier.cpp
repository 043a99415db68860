#include "tiers/source_tier.h"

#include "tiers/common/block.h"

namespace upwell {
namespace {

constexpr Duration kLongestLanding = 1s;

}  // namespace

SourceTier::SourceTier(Runtime& runtime, Archive& archive, SourceStore& store, TierManager& tiers,
                       SourceReader::Sizes sizes, Counters& counters)
    : runtime_(runtime),
      tiers_(tiers),
      reader_(runtime, archive, store, sizes, counters, [](std::int64_t, Duration) {}),
      disk_read_bytes_(counters["disk_read_bytes"]) {}

Task<Result<TierManager::Loaded>> SourceTier::Load(AttachedArray array, ChunkKey chunk) {
  const std::int64_t size = array.layout->chunk_bytes();
  if (const auto block = co_await tiers_.disk().Get(chunk, Version{}); block.ok()) {
    disk_read_bytes_ += std::ssize(*block);
    auto cells = co_await runtime_.OffloadInBatch(size, [block = *block, size, chunk] {
      return DecodeBlock(block, block.size() == kTombstoneBytes ? 0 : size, ImageSeal(chunk, {}));
    });
    if (cells.ok()) co_return TierManager::Loaded{{*std::move(cells)}, Tier::kDisk};
    tiers_.disk().Drop(chunk);
  }
  // The copy for the disk shares this fetch, and goes on if a guess is called off. Without room for
  // it, the copy is skipped.
  if (auto permit = tiers_.memory().TryReserve(MemoryUse::kPrefetch, size))
    background_.Spawn(FetchToDiskRegardless(array, chunk, *std::move(permit)));
  UPWELL_CO_LET(cells, co_await FetchShared(array, chunk));
  co_return TierManager::Loaded{{std::move(cells)}, Tier::kArchive};
}

Task<Result<bool>> SourceTier::CopyToDisk(AttachedArray array, ChunkKey chunk) {
  if (tiers_.disk().VersionOf(chunk)) co_return false;
  auto permit =
      co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, 2 * array.layout->chunk_bytes());
  UPWELL_CO_TRY(co_await FetchToDisk(array, chunk, std::move(permit)));
  co_return true;
}

Task<> SourceTier::Forget() {
  co_await background_.Join(Now() + kLongestLanding);
  ++times_forgotten_;
  landing_.clear();
  reader_.DropCaches();
}

Task<Result<Bytes>> SourceTier::FetchShared(AttachedArray array, ChunkKey chunk) {
  if (const auto found = landing_.find(chunk); found != landing_.end()) co_return found->second;
  co_return co_await fetches_.Run({chunk, times_forgotten_},
                                  [=, this] { return FetchTimed(array, chunk); });
}

Task<Result<Bytes>> SourceTier::FetchTimed(AttachedArray array, ChunkKey chunk) {
  const MonotonicTime began = Now();
  auto cells = co_await reader_.Load(array, chunk);
  if (cells.ok())
    tiers_.SourceScheduler(chunk.array).OnAnswer(reader_.LikelyBytes(*array.layout), Now() - began);
  co_return cells;
}

// Those who wait for the cells hear of any failure.
Task<> SourceTier::FetchToDiskRegardless(AttachedArray array, ChunkKey chunk,
                                         Semaphore::Permit permit) {
  std::ignore = co_await FetchToDisk(array, chunk, std::move(permit));
}

// The disk gets LZ4, which takes far less time than most sources' codecs at each later read.
Task<Status> SourceTier::FetchToDisk(AttachedArray array, ChunkKey chunk,
                                     Semaphore::Permit /*permit*/) {
  const auto is_wanted = [this, began = times_forgotten_] { return times_forgotten_ == began; };
  const auto cells = co_await FetchShared(array, chunk);
  if (!cells.ok() || !is_wanted() || !landing_.try_emplace(chunk, *cells).second)
    co_return cells.status();
  const absl::Cleanup landed = [&] {
    if (is_wanted()) landing_.erase(chunk);
  };
  const auto encode = [cells = *cells, layout = array.layout, chunk] {
    const Codec codec = layout->codec == Codec::kNone ? Codec::kNone : Codec::kLz4;
    return EncodeBlock(cells, codec, layout->cell_bytes(), ImageSeal(chunk, {}));
  };
  Bytes block = co_await runtime_.OffloadInBatch(std::ssize(*cells), encode);
  co_await tiers_.disk().Put(chunk, Version{}, std::move(block));
  if (!is_wanted() && tiers_.disk().VersionOf(chunk) == Version{}) tiers_.disk().Drop(chunk);
  co_return Status();
}

}  // namespace upwell
