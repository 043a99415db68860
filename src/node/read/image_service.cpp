#include "node/read/image_service.h"

namespace upwell {

Status ImageService::CheckServing(const Layout& layout, const ChunkKey& chunk) const {
  const ShardId shard = layout.ShardOf(chunk);
  if (log_.Serves(shard)) return {};
  return Error(Code::kWrongNode, "this node does not serve shard {}", Raw(shard));
}

Task<Result<Images::Loaded>> ImageService::Load(const Images::LayoutPtr& layout,
                                                const ChunkKey& chunk, Moment moment,
                                                std::optional<MemoryUse> use) {
  // A large memory lets thousands of loads start together, and reads from memory would queue behind
  // them all.
  if (use && images_.Peek(*layout, chunk, moment.at) == nullptr) co_await load_pacer_.Turn();
  auto loaded = co_await images_.Load(layout, chunk, moment, use);
  tiers_.memory().NoteRead(chunk);
  if (loaded.ok() || MovedOn(loaded.code()) || loaded.code() == Code::kDataLoss) co_return loaded;
  // A file's or an object's error must not pass for the array's.
  co_return Error(IsLoss(loaded.code()) ? Code::kDataLoss : Code::kUnavailable,
                  "cannot load chunk {}: {}", ToString(chunk), loaded.status().message());
}

void ImageService::Learn(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
                         std::string hint) {
  learning_.Spawn(LearnSoon(std::move(layout), std::move(chunks), reader, std::move(hint)));
}

void ImageService::LearnRegions(const ReadPlan& plan) {
  const Layout& layout = *plan.layout;
  for (const Cut& cut : plan.selected.cuts)
    tiers_.policy().OnCut(layout,
                          plan.outputs.empty() ? cut : Cut{cut.chunk, layout.BoxOf(cut.chunk)},
                          CurrentRequester().guess);
}

Task<> ImageService::LearnSoon(Images::LayoutPtr layout, std::vector<ChunkKey> chunks,
                               ReaderId reader, std::string hint) {
  co_await Yield();
  prefetcher_.Learn(layout, chunks, reader, hint);
}

Answered<HintMethod> ImageService::Hint(const pb::HintRequest& request) {
  if (const auto array = log_.state().catalog->Find(ArrayId{request.array()})) {
    Learn(array->layout, {}, ReaderId{request.reader()}, request.hint());
  }
  co_return Answer<pb::Empty>{};
}

}  // namespace upwell
