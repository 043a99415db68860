#include "node/image/recipe.h"

#include "base/sabotage.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxTiles = 256;  // Each is compared with all others.

// The newest pieces, if they hide all before them: one alone, or many that tile the chunk as a
// model's ranks do.
std::span<const DirtyPiece> HidingPieces(const ChunkKey& chunk,
                                         std::span<const DirtyPiece> pieces) {
  if (pieces.empty()) return {};
  const Box inside = pieces.back().array().InsideOf(chunk);
  std::int64_t bare_cells = inside.cell_count();
  std::vector<Box> tiles;  // No two overlap.
  for (std::size_t count = 1; count <= pieces.size(); ++count) {
    const DirtyPiece& piece = pieces.last(count).front();
    if (piece.Covers(chunk)) return pieces.last(count);
    if (count > kMaxTiles) continue;
    const Box box = piece.BoxIn(chunk);
    // One from before a revert may reach beyond the shape.
    if (!std::ranges::equal(box, inside, std::less_equal(), &Range::stop, &Range::stop)) continue;
    if (std::ranges::any_of(tiles, std::bind_front(MayOverlap, box))) continue;
    bare_cells -= tiles.emplace_back(box).cell_count();
    if (bare_cells == 0) return pieces.last(count);
  }
  return {};
}

// Every root since the entry's last revert has kept the chunk for its readers. Until then a moment
// did, and the revert has written whatever differed from that.
bool Keeps(const std::shared_ptr<const ArrayEntry>& array, const ChunkKey& chunk) {
  return array && !array->IsFreed(chunk);
}

// Whether the root still has what the pieces build on. It is swept for the newest
// checkpoint's readers, even if it has yet to reach that checkpoint.
bool RootKeepsBase(const LogMachine& log, const ChunkKey& chunk,
                   std::span<const DirtyPiece> pieces) {
  const auto reads = [&](const Catalog& catalog) {
    return Keeps(catalog.Find(chunk.array), chunk) ||
           std::ranges::any_of(catalog.snapshots, [&](const auto& named) {
             return named.second->version >= pieces.front().version() &&
                    Keeps(catalog.Find(chunk.array, *named.second), chunk);
           });
  };
  return pieces.back().version() > log.checkpoint().version || reads(*log.checkpoint().catalog) ||
         Sabotaged("slice-dropped-chunk");
}

}  // namespace

Result<Recipe> Recipe::Choose(const LogView& log, const DirtyChunks& dirty,
                              std::shared_ptr<const Layout> layout, const ChunkKey& chunk,
                              Moment moment) {
  const ShardId shard = layout->ShardOf(chunk);
  if (log.SeatIn(shard) == nullptr)
    return Error(Code::kWrongNode, "this node does not hold shard {}", Raw(shard));
  Recipe recipe(std::move(layout), chunk, moment);
  recipe.readers_ = Readers(log.machine());
  recipe.lost_ = LostIn(log.state().lost, chunk);
  const Catalog& catalog = *log.state().catalog;
  const auto present = catalog.Find(chunk.array);
  if (present && present->layout != recipe.layout_ && present->layout->ShardOf(chunk) != shard)
    return Error(Code::kWrongNode, "chunk {} has gone to another shard", ToString(chunk));
  // What a chunk takes from a source is settled only once it can be read.
  const bool may_have_shrunk = present && present->reverted_at != Version{} && !present->source;
  if (present && !may_have_shrunk &&
      (present->AwaitsSource() || present->InsideOf(chunk).cell_count() == 0))
    return Error(Code::kVersionGone, "chunk {} cannot be read yet", ToString(chunk));
  const Image* cached = dirty.CachedImage(shard, chunk);
  if (cached != nullptr && cached->version > moment.at) cached = nullptr;
  const auto pieces =
      dirty.Between(shard, chunk, cached != nullptr ? cached->version : Version{}, moment.at);
  if (const auto hiding = HidingPieces(chunk, pieces); !hiding.empty()) {
    recipe.pieces_.assign(hiding.begin(), hiding.end());
    return recipe;
  }
  recipe.pieces_.assign(pieces.begin(), pieces.end());
  if (cached != nullptr) {
    recipe.base_ = *cached;
    return recipe;
  }

  const bool has_last_state = pieces.empty()
                                  ? Keeps(present, chunk) && moment.at >= present->reverted_at
                                  : RootKeepsBase(log.machine(), chunk, pieces);
  const bool has_moment = moment.pinned && pieces.empty()
                              ? Keeps(catalog.FindSeenAt(chunk.array, moment.at), chunk)
                              : has_last_state;
  if (!has_moment && !Sabotaged("skip-recheck"))
    return Error(Code::kVersionGone, "chunk {} has been dropped or released since",
                 ToString(chunk));
  // A source only grows. Write-back may need one whose array has gone.
  if (present || !pieces.empty()) {
    recipe.attached_ = {recipe.layout_, present ? present->source : pieces.front().array().source};
  } else if (const auto array = catalog.FindReadable(chunk)) {
    recipe.attached_ = {recipe.layout_, array->source};
  }
  recipe.base_ = log.RootOf(shard);
  if (has_last_state || Sabotaged("cache-forgotten-state"))
    recipe.root_is_newest_until_ = log.state().shard(shard).archived_through;
  return recipe;
}

Result<Recipe::Base> Recipe::PickBase(std::vector<ArchivedImage> images) const {
  const bool overwritten = std::erase_if(images, [this](const ArchivedImage& image) {
                             return image.version > at();
                           }) > 0;
  if (overwritten && !moment_.pinned && !Sabotaged("read-freed-version"))
    return Error(Code::kVersionGone, "chunk {} has been overwritten since", ToString(chunk_));
  const bool in_source = images.empty() && attached_.Covers(chunk_);
  return Base{images.empty() ? ArchivedImage{} : std::move(images.back()),
              overwritten ? at() : std::max(at(), root_is_newest_until_), in_source};
}

}  // namespace upwell
