#include "node/image/excerpter.h"

#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr std::size_t kOlderImagesPerNewOne = 8;
constexpr std::size_t kMaxWaitingImages = 4096;  // Others are met again as older ones.

}  // namespace

void Excerpter::OnKept(const ChunkKey& chunk) {
  const MemoryCache& memory = tiers_.memory();
  if (!memory.is_short() || waiting_.size() >= kMaxWaitingImages) return;
  std::vector<ChunkKey> chunks = memory.KeysAfter(looked_through_, kOlderImagesPerNewOne);
  looked_through_ = chunks.empty() ? ChunkKey{} : chunks.back();
  chunks.push_back(chunk);
  std::ranges::copy_if(chunks, std::back_inserter(waiting_), [&](const ChunkKey& key) {
    return tiers_.policy().RegionsToKeep(key) != nullptr;
  });
  if (!waiting_.empty() && working_.size() == 0) working_.Spawn(Work());
}

Task<> Excerpter::Work() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    co_await Yield();
    co_await CutDown(waiting_.front());
  }
}

// A chunk that is written in parts stays whole, or each further part would have to load it.
Task<> Excerpter::CutDown(ChunkKey chunk) {
  const auto array = log_.state().catalog->Find(chunk.array);
  const auto regions = tiers_.policy().RegionsToKeep(chunk);
  const Image* kept = tiers_.memory().Find(chunk);
  if (!array || !regions || kept == nullptr || kept->cells.empty()) co_return;
  const ShardId shard = array->layout->ShardOf(chunk);
  std::int64_t written = 0;
  for (const DirtyPiece& piece : dirty_.Between(shard, chunk, {}, kLatest))
    written += piece.BoxIn(chunk).cell_count();
  if (!log_.Owns(shard) || (written > 0 && written != array->InsideOf(chunk).cell_count()))
    co_return;
  const Image image = *kept;
  const auto cut = [layout = array->layout, cells = image.cells, regions] {
    return ExcerptOf(*layout, cells, *regions);
  };
  auto excerpt = co_await Compute(runtime_, array->layout->chunk_bytes(), cut);
  if (excerpt && 3 * excerpt->size() <= 2 * image.cells.size()) {
    tiers_.memory().KeepOnly(chunk, {*std::move(excerpt), image.version}, regions);
  } else {
    tiers_.policy().OnKeptWhole(chunk);
  }
}

}  // namespace upwell
