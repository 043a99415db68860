#include "tiers/archive/page_copies.h"

#include "base/units.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr Version kVersionOfPages{1};  // A page never changes.
constexpr std::int64_t kMostWaitingBytes = 4 * kMiB;
constexpr std::size_t kCopiesPerTurn = 1024;

Version RevisionIn(const ChunkKey& page) {
  return Version{(std::uint64_t{page.tile[1]} << 32) | page.tile[2]};
}

}  // namespace

ChunkKey PageCopies::KeyOf(ShardId shard, const PageRef& ref) {
  const auto high = [](std::uint64_t number) { return static_cast<std::uint32_t>(number >> 32); };
  const auto low = [](std::uint64_t number) { return static_cast<std::uint32_t>(number); };
  const auto [revision, nonce] = ref.place.object;
  return {.step = Raw(shard),
          .tile = {ref.height + 1, high(Raw(revision)), low(Raw(revision)), high(nonce), low(nonce),
                   ref.place.offset}};
}

Task<Result<Bytes>> PageCopies::Read(ShardId shard, const PageRef& ref) {
  return disk_.Get(KeyOf(shard, ref), kVersionOfPages);
}

bool PageCopies::Wants(ShardId shard, const PageRef& ref) const {
  return !Has(shard, ref) && waiting_bytes_ <= kMostWaitingBytes;
}

void PageCopies::Store(ShardId shard, const PageRef& ref, Bytes block) {
  if (!Wants(shard, ref)) return;
  waiting_bytes_ += SizeOf(block);
  writes_.Spawn(Write(KeyOf(shard, ref), std::move(block)));
}

Task<> PageCopies::Write(ChunkKey key, Bytes block) {
  co_await disk_.Put(key, kVersionOfPages, block);
  waiting_bytes_ -= SizeOf(block);
}

Task<> PageCopies::DropAllBut(ShardId shard, Version revision, std::set<ChunkKey> wanted) {
  for (ChunkKey after{.step = Raw(shard)};; co_await Yield()) {
    const std::vector<ChunkKey> keys = disk_.KeysAfter(after, kCopiesPerTurn);
    for (const ChunkKey& key : keys) {
      if (!IsPage(key) || ShardOf(key) != shard) co_return;
      if (RevisionIn(key) < revision && !wanted.contains(key)) disk_.Drop(key);
    }
    if (keys.size() < kCopiesPerTurn) co_return;
    after = keys.back();
  }
}

void PageCopies::OnStored(const ChunkKey& page, std::int64_t bytes) {
  bytes_ += sizes_[page] = CeilToSector(bytes);
}

void PageCopies::OnDropped(const ChunkKey& page) { bytes_ -= sizes_.extract(page).mapped(); }

std::optional<ChunkKey> PageCopies::Victim() const {
  return sizes_.empty() ? std::nullopt : std::optional(sizes_.begin()->first);
}

}  // namespace upwell
