#include "node/operator/stored_sizes.h"

#include "node/access/access_control.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsAtOnce = 16;

ChunkKey JustBefore(ArrayId array) {
  return {.array = ArrayId{Raw(array) - 1}, .step = UINT32_MAX};
}

}  // namespace

Answered<SizesMethod> StoredSizes::Measure(const pb::SizesRequest& request, const Call& call) {
  const MonotonicTime deadline = Now() + kLongestSizing;
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  Sizes sizes;
  for (const std::uint64_t id : request.arrays()) {
    const auto array = log_.state().catalog->Find(ArrayId{id});
    if (array && rights.MayRead(array->spec.name)) sizes[array->id()] = 0;
  }
  std::vector<ShardId> owned;
  for (const ShardId shard : log_.AllShards()) {
    if (log_.Owns(shard)) owned.push_back(shard);
  }
  Answer<pb::SizesResponse> answer;
  std::ignore = co_await ForEach(owned.size(), kShardsAtOnce, [&](std::size_t i) -> Task<Status> {
    if ((co_await AddShard(owned[i], sizes, deadline)).ok()) {
      answer.message.set_whole_shards(answer.message.whole_shards() + 1);
    }
    co_return Status();
  });
  for (const std::uint64_t id : request.arrays()) {
    const auto size = sizes.find(ArrayId{id});
    answer.message.add_bytes(size == sizes.end() ? 0 : size->second);
  }
  co_return answer;
}

Task<Status> StoredSizes::AddShard(ShardId shard, Sizes& sizes, MonotonicTime deadline) {
  co_await Yield();
  if (!log_.Owns(shard)) co_return Status(Code::kWrongNode, "the shard has moved");
  UPWELL_CO_TRY(co_await dirty_.ForEachIn(
      shard, [&](const ChunkKey& chunk, std::span<const DirtyPiece> pieces) {
        const auto size = sizes.find(chunk.array);
        if (size == sizes.end()) return;
        for (const DirtyPiece& piece : pieces) size->second += piece.BytesIn(chunk);
      }));
  const ShardRoot root = log_.RootOf(shard);
  for (ChunkKey after;;) {
    const auto next = sizes.lower_bound(after.array);
    if (next == sizes.end()) co_return Status();
    if (Now() >= deadline) co_return Status(Code::kTimedOut, "the index is too large");
    UPWELL_CO_LET(images,
                  co_await index_.ImagesAfter(root, std::max(after, JustBefore(next->first))));
    if (images.empty()) co_return Status();
    for (const ArchivedImage& image : images) {
      const auto size = sizes.find(image.chunk.array);
      if (size != sizes.end()) size->second += image.size_bytes;
    }
    after = images.back().chunk;
  }
}

}  // namespace upwell
