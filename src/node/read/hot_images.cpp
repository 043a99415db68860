#include "node/read/hot_images.h"

#include "base/sabotage.h"
#include "grid/cuts.h"
#include "wire/peer_names.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxTiles = 4096;
constexpr int kIdlePeriods = 10;
// A tile is followed while its readers are at most this many steps behind its writers.
constexpr std::uint32_t kMaxStepsAhead = 2;

ChunkKey TileOf(ChunkKey chunk) {
  chunk.step = 0;
  return chunk;
}

}  // namespace

Task<Result<HotImages::Checked>> HotImages::Check(Images::LayoutPtr layout, ChunkKey chunk,
                                                  Version not_before, Asker asker) {
  if (copies_.size() >= options_.limits.helped_chunks && !copies_.contains(chunk)) {
    co_return Error(Code::kWrongNode, "this node helps with too many chunks");
  }
  if (const auto copy = copies_.find(chunk);
      Sabotaged("stale-helper") && copy != copies_.end() && copy->second.image) {
    co_return Checked{*copy->second.image, log_.state().version};
  }
  if (tiles_.size() >= kMaxTiles) tiles_.clear();
  std::uint32_t& step_read = tiles_[TileOf(chunk)].step_read;
  step_read = std::max(step_read, chunk.step);

  Round& round = NextRound(layout, chunk);
  round.not_before = std::max(round.not_before, not_before);
  if (round.reader == ReaderId{}) {
    round.reader = asker.reader;
    round.hint = asker.hint;
  }
  const Future<Result<Checked>> answer = round.answer;
  co_await answer.Wait();
  co_return answer.value();
}

HotImages::Round& HotImages::NextRound(const Images::LayoutPtr& layout, const ChunkKey& chunk) {
  Copy& copy = copies_[chunk];
  copy.last_used = Now();
  if (!std::exchange(copy.asking, true)) asking_.Spawn(AskUntilIdle(layout, chunk));
  return copy.next ? *copy.next : copy.next.emplace(Round{});
}

Task<> HotImages::AskUntilIdle(Images::LayoutPtr layout, ChunkKey chunk) {
  Copy& copy = copies_.at(chunk);
  while (const std::optional<Round> round = std::exchange(copy.next, std::nullopt)) {
    round->answer.Set(co_await Ask(*layout, chunk, copy, *round));
  }
  copy.asking = false;
  if (!copy.image) copies_.erase(chunk);
}

Task<Result<HotImages::Checked>> HotImages::Ask(const Layout& layout, const ChunkKey& chunk,
                                                Copy& copy, const Round& round) {
  if (!copy.image) {
    auto room = MakeRoom(layout.chunk_bytes());
    if (!room) co_return Error(Code::kWrongNode, "this node has no memory to help with");
    copy.permit = *std::move(room);
  }
  pb::FetchImagesRequest request;
  request.set_not_before(Raw(round.not_before));
  request.set_reader(Raw(round.reader));
  request.set_hint(round.hint);
  pb::FetchImagesRequest::Image* wanted = request.add_images();
  Encode(chunk, wanted->mutable_chunk());
  wanted->set_held(copy.image.has_value());
  if (copy.image) wanted->set_held_version(Raw(copy.image->version));

  auto fetched = co_await sources_.Fetch(layout, chunk, request);
  // Whatever went wrong, the client does best to ask a serving member itself.
  if (!fetched.ok())
    co_return Error(Code::kWrongNode, "cannot help: {}", fetched.status().message());
  auto& [response, cells] = fetched->reply;
  if (response.images_size() != 1 ||
      (!cells.empty() && std::ssize(cells) != layout.chunk_bytes()) ||
      !co_await log_.WaitApplied(Version{response.last_freed()},
                                 Now() + options_.failure_timeout)) {
    co_return Error(Code::kWrongNode, "this node is behind the chunk's owner");
  }
  auto tier = static_cast<Tier>(std::min<std::uint32_t>(response.tier(), Raw(Tier::kArchive)));
  if (const Version version{response.images(0).version()};
      !copy.image || copy.image->version != version) {
    copy.image = Image{std::move(cells), version};
    // For its readers, it was not yet in this node's memory.
    if (!fetched->local) tier = std::max(tier, Tier::kDisk);
  }
  co_return Checked{
      *copy.image, Version{response.at()}, tier, {response.crowd(), response.spread()}};
}

std::optional<Semaphore::Permit> HotImages::MakeRoom(std::int64_t bytes) {
  for (;;) {
    if (auto permit = memory_.TryReserve(MemoryUse::kHelping, bytes)) return permit;
    const auto oldest = std::ranges::min_element(copies_, {}, [](const auto& entry) {
      return std::pair(entry.second.asking, entry.second.last_used);
    });
    if (oldest == copies_.end() || oldest->second.asking) return std::nullopt;
    copies_.erase(oldest);
  }
}

void HotImages::OnCommit(const CommittedWrite& write) {
  sources_.OnCommit(write);
  if (tiles_.empty()) return;
  for (std::uint32_t part = 0; part < write.parts.size(); ++part) {
    const auto& [array, box, id, number] = write.parts[part];
    const Layout& layout = *array->layout;
    const Cuts cuts(layout, box);
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      const ChunkKey chunk = cuts.ChunkAt(i);
      const auto followed = tiles_.find(TileOf(chunk));
      if (followed == tiles_.end() || chunk.step <= followed->second.step_read) continue;
      Tile& tile = followed->second;
      if (chunk.step - tile.step_read > kMaxStepsAhead) {
        tiles_.erase(followed);
        continue;
      }
      if (std::exchange(tile.step_written, chunk.step) != chunk.step) tile.cells_written = 0;
      const std::int64_t cells = array->InsideOf(chunk).cell_count();
      const bool was_whole = tile.cells_written >= cells;
      tile.cells_written += cuts[i].box.cell_count();
      if (!was_whole && tile.cells_written >= cells &&
          copies_.size() < options_.limits.helped_chunks)
        NextRound(array->layout, chunk);
    }
  }
}

void HotImages::Evict() {
  std::erase_if(copies_, [](const auto& entry) { return !entry.second.asking; });
}

Task<> HotImages::Run() {
  const Duration idle = kIdlePeriods * options_.upkeep_period;
  for (;;) {
    co_await Sleep(idle);
    std::erase_if(copies_, [idle](const auto& entry) {
      return !entry.second.asking && Now() - entry.second.last_used > idle;
    });
  }
}

}  // namespace upwell
