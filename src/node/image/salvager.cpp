#include "node/image/salvager.h"

#include <spdlog/spdlog.h>

#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr int kTimeoutsToWaitForPieces = 600;

}  // namespace

Task<Result<Salvager::Salvage>> Salvager::Collect(const Recipe& recipe) {
  const ChunkKey& chunk = recipe.chunk();
  const std::vector<DirtyPiece>& pieces = recipe.pieces();
  std::optional<Salvage> salvage;
  if (const Image* image = recipe.base_image()) {
    salvage = {Remnant(recipe.layout(), chunk, image->cells), image->version};
  } else {
    const auto base = co_await assembler_.FindBase(recipe);
    UPWELL_CO_TRY(base);
    // Beyond the array's edge the base held fill, which nobody could write again.
    auto remnant = co_await Recover(
        recipe, base->where,
        pieces.empty() ? recipe.layout()->BoxOf(chunk) : pieces.front().array().InsideOf(chunk));
    UPWELL_CO_TRY(remnant);
    salvage = {*std::move(remnant), base->where.version};
  }
  for (const DirtyPiece& piece : pieces) {
    const auto gathered = co_await assembler_.Gather(recipe, {&piece, 1});
    if (gathered.code() == Code::kDataLoss) {
      salvage->remnant.Lose(piece.BoxIn(chunk));
      salvage->lacks_piece = true;
    } else {
      UPWELL_CO_TRY(gathered);
      salvage->remnant.Write(piece.BoxIn(chunk), gathered->front().cells);
    }
    salvage->version = piece.version();
  }
  co_return *std::move(salvage);
}

// The block is an image, a remnant, or unreadable. Only `written` can differ from fill in it.
// NOLINTNEXTLINE(misc-no-recursion): a remnant's base is older than itself.
Task<Result<Remnant>> Salvager::Recover(const Recipe& recipe, ArchivedImage where, Box written) {
  const auto& layout = recipe.layout();
  const ChunkKey& chunk = recipe.chunk();
  const ShardId shard = layout->ShardOf(chunk);
  const auto loaded = co_await tiers_.Load(layout, chunk, where);
  if (loaded.ok()) co_return Remnant(layout, chunk, loaded->image.cells);
  if (!IsLoss(loaded.code())) co_return loaded.status();

  const auto block = co_await tiers_.FetchBlock(chunk, where);
  if (IsLoss(block.code())) {
    Remnant remnant(layout, chunk, {});
    remnant.LeaveIn(
        {where.version,
         {ParseObjectName(shard, where.object).value_or(ObjectId()),
          static_cast<std::uint32_t>(where.offset), static_cast<std::uint32_t>(where.size_bytes)}},
        written);
    co_return remnant;
  }
  UPWELL_CO_TRY(block);
  auto remnant = co_await Compute(runtime_, layout->chunk_bytes(), [=] {
    return Remnant::Decode(layout, chunk, where.version, *block);
  });
  if (!remnant.ok() || !remnant->Has(Remnant::Cell::kInBase)) co_return remnant;
  const auto& [version, place] = remnant->base();
  const auto base = co_await Recover(
      recipe, {chunk, version, ObjectName(shard, place.object), place.offset, place.size_bytes},
      written);
  UPWELL_CO_TRY(base);
  co_return co_await Compute(runtime_, layout->chunk_bytes(), [=]() mutable {
    remnant->TakeFrom(*base);
    return remnant;
  });
}

Status Salvager::Explain(const Recipe& recipe, const Remnant& remnant) const {
  const ChunkKey& chunk = recipe.chunk();
  const auto array = log_.state().catalog->Find(chunk.array);
  const std::string cells =
      array ? fmt::format("{} of array '{}'", ToString(array->InsideOf(chunk)), array->spec.name)
            : fmt::format("{} of a deleted array", ToString(recipe.layout()->BoxOf(chunk)));
  if (remnant.Has(Remnant::Cell::kLost)) {
    return Error(Code::kDataLoss,
                 "both copies of a write to {} are lost; write those cells again, or drop them",
                 cells);
  }
  return Error(Code::kDataLoss,
               "archive object {} is damaged or missing, and with it {}; restore the object, write "
               "those cells again, or drop them",
               ObjectName(recipe.layout()->ShardOf(chunk), remnant.base().place.object), cells);
}

Task<Result<Bytes>> Salvager::Encode(const Recipe& recipe, Salvage salvage) {
  const ShardId shard = recipe.layout()->ShardOf(recipe.chunk());
  const Status loss = Explain(recipe, salvage.remnant);
  if (salvage.lacks_piece && salvage.remnant.Has(Remnant::Cell::kLost) && !MayGiveUpPieces(shard))
    co_return loss;
  if (salvage.remnant.Has(Remnant::Cell::kInBase)) {
    Archive& archive = archive_;
    const Version revision = salvage.remnant.base().place.object.revision;
    UPWELL_CO_TRY(
        co_await archive.Put(HoldName(shard, {revision, Version{Raw(revision) + 1}}), {}));
  }
  spdlog::warn("archiving what is left of a chunk: {}", loss.message());
  ++counters_["archived_remnants"];
  co_return co_await Compute(runtime_, 8 * recipe.layout()->chunk_bytes(),
                             [salvage] { return salvage.remnant.Encode(salvage.version); });
}

bool Salvager::MayGiveUpPieces(ShardId shard) {
  const Wait now{log_.state().shard(shard).revision, Now()};
  Wait& wait = waits_.try_emplace(shard, now).first->second;
  if (wait.revision != now.revision) wait = now;
  return now.since - wait.since >= kTimeoutsToWaitForPieces * options_.failure_timeout &&
         pieces_.WantsCheckpoint();
}

}  // namespace upwell
