#include "node/read/image_service.h"

#include "base/limits.h"
#include "base/sabotage.h"
#include "wire/peer_names.h"

namespace upwell {

// Every write that could have committed was staged here first.
bool ImageService::HasFastPath(const ChunkKey& chunk) const {
  return (!pieces_.HasIntentOn(chunk) || Sabotaged("ignore-intents")) && barriers_.HasLease();
}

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

Task<> ImageService::LearnSoon(Images::LayoutPtr layout, std::vector<ChunkKey> chunks,
                               ReaderId reader, std::string hint) {
  co_await Yield();
  prefetcher_.Learn(layout, chunks, reader, hint);
}

LoadWatch::Crowd ImageService::NoteLoad(const Layout& layout, const ChunkKey& chunk,
                                        ReaderId reader) {
  return loads_.Note(layout, chunk, reader, std::max<std::uint32_t>(log_.state().members.size(), 1),
                     Now());
}

Answered<HintMethod> ImageService::Hint(const pb::HintRequest& request) {
  if (const auto array = log_.state().catalog->Find(ArrayId{request.array()})) {
    Learn(array->layout, {}, ReaderId{request.reader()}, request.hint());
  }
  co_return Answer<pb::Empty>{};
}

Answered<FetchImagesMethod> ImageService::FetchImages(const pb::FetchImagesRequest& request,
                                                      const Call& call) {
  std::vector<ChunkKey> chunks;
  for (const auto& image : request.images()) chunks.push_back(Decode(image.chunk()));
  if (chunks.empty() || std::ssize(chunks) > kMaxChunksPerMessage) {
    co_return Error(Code::kInvalidArgument, "a request for {} images", chunks.size());
  }
  const Version not_before{request.not_before()};
  if (barriers_.HasLease()) UPWELL_CO_TRY(co_await clock_.Check());
  if (!std::ranges::all_of(chunks, std::bind_front(&ImageService::HasFastPath, this)) ||
      log_.state().version < not_before) {
    UPWELL_CO_TRY(co_await barriers_.Pass());
  }
  const auto array = log_.state().catalog->Find(chunks.front().array);
  const Moment moment{log_.state().version};
  if (!array || moment.at < not_before ||
      std::ranges::count(chunks, array->id(), &ChunkKey::array) != std::ssize(chunks)) {
    co_return Error(Code::kWrongNode, "this node does not have that array");
  }
  const std::int64_t most_bytes = std::ssize(chunks) * array->layout->chunk_bytes();
  if (most_bytes > kMaxMessageCellBytes)
    co_return Error(Code::kLimitExceeded, "too many images at once");
  for (const ChunkKey& chunk : chunks) UPWELL_CO_TRY(CheckServing(*array->layout, chunk));

  Answer<pb::FetchImagesResponse> answer{.cells = std::vector<Bytes>(chunks.size())};
  for (std::size_t i = 0; i < chunks.size(); ++i) answer.message.add_images();
  std::vector<int> wanted;
  for (int i = 0; i < request.images_size(); ++i) {
    const pb::FetchImagesRequest::Image& asked = request.images(i);
    // An image that has left memory need not come back only to be found unchanged.
    if (asked.held()) {
      const auto version = co_await images_.VersionOf(array->layout, chunks[i], moment);
      if (version.ok() && Raw(*version) == asked.held_version()) {
        answer.message.mutable_images(i)->set_version(asked.held_version());
        tiers_.memory().NoteRead(chunks[i]);
        continue;
      }
    }
    wanted.push_back(i);
  }
  // The share of memory is one whose holders never wait for another node's images.
  std::shared_ptr<ReadAdmission::Ticket> ticket;
  if (!wanted.empty()) {
    std::vector<ChunkKey> needed(wanted.size());
    std::ranges::transform(wanted, needed.begin(), [&](int i) { return chunks[i]; });
    ticket = co_await admission_.Admit(array->layout, needed, moment, most_bytes, call.deadline);
    if (!ticket) co_return Error(Code::kUnavailable, "the archive is busy");
  }
  UPWELL_CO_TRY(co_await ForEach(wanted.size(), kLoadsAtOnce, [&](std::size_t n) -> Task<Status> {
    const int i = wanted[n];
    const auto loaded = co_await Load(array->layout, chunks[i], moment);
    UPWELL_CO_TRY(loaded);
    ticket->NoteLoaded(n);
    answer.cells[i] = loaded->image.cells;
    answer.message.mutable_images(i)->set_version(Raw(loaded->image.version));
    answer.message.mutable_images(i)->set_size_bytes(std::ssize(answer.cells[i]));
    answer.message.set_tier(std::max<std::uint32_t>(answer.message.tier(), Raw(loaded->from)));
    co_return Status();
  }));
  answer.message.set_at(Raw(moment.at));
  answer.message.set_last_freed(Raw(log_.state().last_freed));
  answer.keep = std::move(ticket);
  std::erase_if(answer.cells, std::mem_fn(&Bytes::empty));
  if (const ReaderId reader{request.reader()}; reader != ReaderId{}) {
    const LoadWatch::Crowd crowd = NoteLoad(*array->layout, chunks.front(), reader);
    answer.message.set_crowd(crowd.readers);
    answer.message.set_spread(crowd.spread);
    Learn(array->layout, std::move(chunks), reader, request.hint());
  }
  co_return answer;
}

}  // namespace upwell
