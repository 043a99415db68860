#include "node/handoff/warmer.h"

#include <set>

#include "wire/peer_names.h"

namespace upwell {
namespace {

constexpr int kWarmTimeouts = 3;
constexpr std::size_t kMaxHotChunks = 16'384;
constexpr std::int64_t kBatchBytes = kMiB;
constexpr std::int64_t kMaxBatchChunks = 256;

}  // namespace

Task<> Warmer::WarmFor(const std::vector<ShardId>& shards) {
  std::map<MemberId, pb::HotChunksRequest> by_owner;
  std::int64_t owned =
      std::ranges::count_if(log_.AllShards(), [this](ShardId id) { return log_.Owns(id); });
  for (const ShardId id : shards) {
    const ShardEntry& shard = log_.state().shard(id);
    if (shard.write_set.empty() || shard.write_set.front().member != log_.self() ||
        shard.ServingCount() < 2) {
      continue;
    }
    by_owner[shard.Owner()].add_shards(Raw(id));
    ++owned;
  }
  std::vector<Task<Status>> copies;
  for (auto& [owner, request] : by_owner) {
    const std::int64_t budget_bytes = options_.memory_bytes / 4 * 3 / owned * request.shards_size();
    copies.push_back(WarmFrom(log_.AddressOf(owner), std::move(request), budget_bytes));
  }
  if (copies.empty()) co_return;
  (void)co_await Within(Now() + kWarmTimeouts * options_.failure_timeout,
                        WhenAll(std::move(copies)));
}

Task<Status> Warmer::WarmFrom(std::string address, pb::HotChunksRequest request,
                              std::int64_t budget_bytes) {
  const auto hot = co_await caller_.Call<HotChunksMethod>(address, request, kNever);
  UPWELL_CO_TRY(hot);
  std::map<ArrayId, std::vector<ChunkKey>> by_array;
  for (const pb::ChunkName& name : hot->message.chunks()) {
    const auto array = log_.state().catalog->Find(ArrayId{name.array()});
    if (!array) continue;
    if ((budget_bytes -= array->layout->chunk_bytes()) < 0) break;
    by_array[array->id()].push_back(Decode(name));
  }
  for (const auto& [id, chunks] : by_array) {
    const auto array = log_.state().catalog->Find(id);
    if (!array) continue;
    const auto batch = static_cast<std::size_t>(
        std::clamp<std::int64_t>(kBatchBytes / array->layout->chunk_bytes(), 1, kMaxBatchChunks));
    for (std::size_t first = 0; first < chunks.size(); first += batch) {
      UPWELL_CO_TRY(
          co_await Copy(address, *array->layout,
                        std::span(chunks).subspan(first, std::min(batch, chunks.size() - first))));
    }
  }
  co_return Status();
}

Task<Status> Warmer::Copy(const std::string& address, const Layout& layout,
                          std::span<const ChunkKey> chunks) {
  pb::FetchImagesRequest request;
  for (const ChunkKey& chunk : chunks) Encode(chunk, request.add_images()->mutable_chunk());
  const auto permit =
      co_await memory_.Reserve(MemoryUse::kPrefetch, std::ssize(chunks) * layout.chunk_bytes());
  const auto reply = co_await caller_.Call<FetchImagesMethod>(address, request, kNever);
  UPWELL_CO_TRY(reply);
  const Version at{reply->message.at()};
  co_await log_.WaitApplied(at, kNever);
  std::span<const std::byte> cells = reply->cells.span();
  for (int i = 0; i < std::min(reply->message.images_size(), request.images_size()); ++i) {
    const auto& image = reply->message.images(i);
    if (image.size_bytes() != layout.chunk_bytes() || image.size_bytes() > std::ssize(cells))
      continue;
    images_.Keep(layout, chunks[i],
                 {Bytes::Copy(cells.first(image.size_bytes())), Version{image.version()}}, at,
                 false);
    cells = cells.subspan(image.size_bytes());
    warmed_bytes_ += image.size_bytes();
  }
  co_return Status();
}

Answered<HotChunksMethod> Warmer::HotChunks(const pb::HotChunksRequest& request) {
  const std::set<std::uint32_t> shards(request.shards().begin(), request.shards().end());
  const auto wanted = [&](const ChunkKey& chunk) {
    const auto array = log_.state().catalog->Find(chunk.array);
    return array && shards.contains(Raw(array->layout->ShardOf(chunk)));
  };
  const std::vector<ChunkKey> chunks = co_await memory_.Hottest(wanted, kMaxHotChunks);
  Answer<pb::HotChunksResponse> answer;
  for (const ChunkKey& chunk : chunks) Encode(chunk, answer.message.add_chunks());
  co_return answer;
}

}  // namespace upwell
