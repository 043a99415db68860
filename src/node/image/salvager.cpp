#include "node/image/salvager.h"

#include <spdlog/spdlog.h>

#include "node/archive/kept_roots.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

// Longer than a slow object takes, and shorter than writers wait for room.
constexpr Duration kLongestWaitForBase = 10s;

}  // namespace

bool Salvager::PassesHungObjects() const { return archive_.longest_hang() > kLongestWaitForBase; }

Task<Result<Salvager::Salvage>> Salvager::Collect(const Recipe& recipe) {
  const ChunkKey& chunk = recipe.chunk();
  const std::vector<DirtyPiece>& pieces = recipe.pieces();
  std::optional<Salvage> salvage;
  if (const Image* image = recipe.base_image()) {
    salvage = {Remnant(recipe.layout(), chunk, image->cells.Plain()), image->version};
  } else {
    UPWELL_CO_LET(base, co_await assembler_.FindBase(recipe));
    base.where.chunk = chunk;
    // Beyond the array's edge the base held fill, which nobody could write again.
    const Box written =
        pieces.empty() ? recipe.layout()->BoxOf(chunk) : pieces.front().array().InsideOf(chunk);
    UPWELL_CO_LET(reopened, co_await Reopen({recipe.layout(), recipe.attached().source}, base.where,
                                            written, recipe.lost(), PassesHungObjects()));
    salvage = std::move(reopened);
  }
  std::vector<Box> unlisted;
  for (const DirtyPiece& piece : pieces) {
    const auto gathered = co_await assembler_.Gather(recipe, {&piece, 1});
    const auto listed = std::ranges::find(
        recipe.lost(), LostPiece::Key{chunk, piece.version(), piece.place()}, &LostPiece::key);
    if (gathered.ok()) {
      salvage->remnant.Write(piece.BoxIn(chunk), gathered->front().cells);
    } else if (listed != recipe.lost().end()) {
      salvage->remnant.Lose(piece.BoxIn(chunk));
      salvage->out_of_reach |= listed->awaited() && gathered.code() != Code::kDataLoss;
    } else {
      if (gathered.code() != Code::kDataLoss) co_return gathered.status();
      salvage->remnant.Lose(unlisted.emplace_back(piece.BoxIn(chunk)));
    }
    salvage->version = piece.version();
  }
  for (const Box& part : recipe.readers().DroppedParts(chunk, salvage->version))
    salvage->remnant.Forget(part);
  salvage->unlisted =
      std::ranges::any_of(unlisted, [&](const Box& box) { return salvage->remnant.Lacks(box); });
  co_return *std::move(salvage);
}

// A cell that is marked lost was last written by the newest listed piece that covers it. So the
// listed pieces, laid over each other in order, give what belongs in every hole.
Task<Result<Salvager::Salvage>> Salvager::Reopen(AttachedArray array, ArchivedImage where,
                                                 Box written, std::span<const LostPiece> lost,
                                                 bool pass_hung) {
  const LayoutPtr layout = array.layout;
  auto salvage = co_await Recover(array, where, written, pass_hung);
  if (!salvage.ok() || !salvage->remnant.Has(Remnant::Cell::kLost)) co_return salvage;
  Remnant found(layout, where.chunk, {});
  found.Lose(layout->BoxOf(where.chunk));
  for (const LostPiece& piece : lost) {
    if (piece.is_image() || piece.key.version > where.version) continue;
    found.Lose(piece.box);
    if (piece.given_up || !salvage->remnant.Lacks(piece.box)) continue;
    const Result<Bytes> cells = co_await Fetch(*layout, piece);
    if (cells.ok()) {
      found.Write(piece.box, *cells);
      salvage->found.push_back(piece.key);
    }
    salvage->out_of_reach |= !cells.ok() && cells.code() != Code::kDataLoss;
  }
  if (!found.Has(Remnant::Cell::kKnown)) co_return salvage;
  co_return co_await Compute(runtime_, layout->chunk_bytes(), [=]() mutable {
    salvage->gained |= salvage->remnant.Take(Remnant::Cell::kLost, found);
    return salvage;
  });
}

Task<Result<Bytes>> Salvager::Fetch(const Layout& layout, const LostPiece& piece) {
  const PeerPieces::Wanted wanted{{piece.write, piece.number, piece.key.chunk},
                                  piece.box.cell_count() * layout.cell_bytes()};
  UPWELL_CO_LET(gathered, co_await assembler_.Gather(piece.shard, std::vector(1, wanted)));
  co_return gathered.front().cells;
}

Task<bool> Salvager::CanFetch(const LostPiece& piece) {
  const auto array = log_.state().catalog->FindReadable(piece.key.chunk);
  if (array == nullptr) co_return false;
  co_return (co_await Fetch(*array->layout, piece)).ok();
}

// The block is an image, a remnant, or unreadable.
// NOLINTNEXTLINE(misc-no-recursion): a remnant's base is older than itself.
Task<Result<Salvager::Salvage>> Salvager::Recover(AttachedArray array, ArchivedImage where,
                                                  Box written, bool pass_hung) {
  const ChunkKey chunk = where.chunk;
  const LayoutPtr layout = array.layout;
  const ShardId shard = layout->ShardOf(chunk);
  if (where.version == Version{} && array.Covers(chunk))
    co_return co_await RecoverSource(array, chunk, written);
  if (where.size_bytes == 0) co_return Salvage{Remnant(layout, chunk, {}), where.version};
  const auto block = co_await tiers_.FetchBlock(chunk, where);
  const bool hangs =
      pass_hung && block.code() == Code::kUnavailable && archive_.Hangs(where.object);
  const bool unreadable = hangs || IsLoss(block.code());
  if (!unreadable) UPWELL_CO_TRY(block);
  const auto decode = [=] { return Remnant::Decode(layout, chunk, where.version, *block); };
  Result<Remnant> remnant = Error(Code::kNotFound, "there is no block");
  if (block.ok()) remnant = co_await Compute(runtime_, layout->chunk_bytes(), decode);

  // The disk cache may have the whole image, from a write-back that failed, where the archive has
  // a remnant or nothing.
  const auto loaded = co_await tiers_.Load(layout, chunk, where);
  if (loaded.ok()) {
    co_return Salvage{Remnant(layout, chunk, loaded->image.cells.Plain()), where.version,
                      /*gained=*/!block.ok() || remnant.ok()};
  }
  if (!hangs && !IsLoss(loaded.code())) co_return loaded.status();
  if (unreadable) {
    Remnant nothing(layout, chunk, {});
    nothing.LeaveIn(
        {where.version,
         {ParseObjectName(shard, where.object).value_or(ObjectId()),
          static_cast<std::uint32_t>(where.offset), static_cast<std::uint32_t>(where.size_bytes)}},
        written);
    co_return Salvage{.remnant = nothing, .version = where.version, .base_failure = block.status()};
  }
  // The block is sound, so the load met another: a remnant that this image has since replaced.
  if (!remnant.ok()) co_return Error(Code::kUnavailable, "{}", remnant.status().message());
  Salvage salvage{*std::move(remnant), where.version};
  if (!salvage.remnant.Has(Remnant::Cell::kInBase)) co_return salvage;
  const auto [version, place] = salvage.remnant.base();
  const ArchivedImage below{chunk, version, ObjectName(shard, place.object), place.offset,
                            place.size_bytes};
  UPWELL_CO_LET(base, co_await Recover(array, below, written, pass_hung));
  salvage.source_failure = base.source_failure;
  salvage.base_failure = base.base_failure;
  co_return co_await Compute(runtime_, layout->chunk_bytes(), [=]() mutable {
    salvage.gained = salvage.remnant.Take(Remnant::Cell::kInBase, base.remnant);
    return salvage;
  });
}

// Any failure counts, since write-back must not wait for files that are other people's.
Task<Salvager::Salvage> Salvager::RecoverSource(AttachedArray array, ChunkKey chunk, Box written) {
  const auto loaded = co_await assembler_.sources().Load(array, chunk);
  Salvage salvage{
      .remnant = {array.layout, chunk, loaded.ok() ? loaded->image.cells.Plain() : Bytes()},
      .source_failure = loaded.status()};
  if (!loaded.ok()) salvage.remnant.LeaveIn({}, written);
  co_return salvage;
}

Status Salvager::Explain(const Recipe& recipe, const Salvage& salvage) const {
  const ChunkKey& chunk = recipe.chunk();
  const auto array = log_.state().catalog->FindReadable(chunk);
  const std::string cells =
      array ? fmt::format("{} of array '{}'", ToString(array->InsideOf(chunk)), array->spec.name)
            : fmt::format("{} of a deleted array", ToString(recipe.layout()->BoxOf(chunk)));
  if (salvage.remnant.Has(Remnant::Cell::kLost)) {
    if (salvage.out_of_reach) {
      return Error(Code::kUnavailable,
                   "a write to {} is only on nodes that are down; `upwell lost` says which", cells);
    }
    return Error(Code::kDataLoss,
                 "all copies of a write to {} are lost; write those cells again, drop them, or "
                 "see `upwell lost`",
                 cells);
  }
  if (const Status& failure = salvage.source_failure; !failure.ok()) {
    return Status(IsLoss(failure.code()) ? Code::kDataLoss : Code::kUnavailable,
                  fmt::format("cannot read {}: {}", cells, failure.message()), failure.cause());
  }
  if (salvage.base_failure.code() == Code::kUnavailable)
    return Error(Code::kUnavailable, "cannot read {}: {}", cells, salvage.base_failure.message());
  const BlockPlace& place = salvage.remnant.base().place;
  if (place == kNowhere) {
    return Error(Code::kDataLoss,
                 "the archive has lost {} with part of its index; write those cells again, drop "
                 "them, or see `upwell lost`",
                 cells);
  }
  return Error(Code::kDataLoss,
               "archive object {} is damaged or missing, and with it {}; restore the object, write "
               "those cells again, or drop them ({})",
               ObjectName(recipe.layout()->ShardOf(chunk), place.object), cells,
               salvage.base_failure.message());
}

Task<Result<Bytes>> Salvager::Pass(const Recipe& recipe, Salvage salvage,
                                   std::vector<LostPiece>& lost_bases) {
  const ShardId shard = recipe.layout()->ShardOf(recipe.chunk());
  const Status loss = Explain(recipe, salvage);
  if (salvage.unlisted) co_return loss;
  if (salvage.remnant.Has(Remnant::Cell::kInBase)) {
    const auto [version, place] = salvage.remnant.base();
    const LostPiece base{.key = {recipe.chunk(), version, LostPiece::kImage},
                         .shard = shard,
                         .box = recipe.layout()->BoxOf(recipe.chunk()),
                         .object = salvage.remnant.MissingObject()};
    if (!base.object.empty() && !HoldsOnceNoted(log_.state(), base))
      UPWELL_CO_TRY(co_await archive_.Put(HoldName(shard, HoldOn(place.object)), {}));
    lost_bases.push_back(base);
  }
  spdlog::warn("archiving what is left of a chunk: {}", loss.message());
  ++archived_remnants_;
  co_return co_await Encode(std::move(salvage));
}

Task<Bytes> Salvager::Encode(Salvage salvage) {
  const std::int64_t work_bytes = 8 * std::ssize(salvage.remnant.cells());
  co_return co_await Compute(runtime_, work_bytes,
                             [salvage] { return salvage.remnant.Encode(salvage.version); });
}

}  // namespace upwell
