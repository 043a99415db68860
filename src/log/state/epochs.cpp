#include "log/state/epochs.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "grid/spec.h"
#include "log/state/breadth.h"
#include "log/state/encoding.h"
#include "log/state/source_rules.h"

namespace upwell {
namespace {

constexpr std::uint64_t kShardOffsetStep = 7919;
// Growing from 3 nodes to 256 takes five at most.
constexpr std::size_t kMaxEpochs = 64;
// Writers are sending this step now. They hear of the epoch as they commit it.
constexpr std::int64_t kStepsUnderWay = 1;

// As a `ChunkKey::step`. The slices of one chunk keep one shard.
std::int64_t FirstFreeStep(const ArrayEntry& array) {
  const Layout& layout = *array.layout;
  const std::int64_t steps = layout.chunk_shape[layout.order_dim] * layout.slices;
  const std::int64_t touched = Sabotaged("epoch-over-written-steps") ? 0 : TouchedSteps(array);
  const std::int64_t first = Range{0, touched + kStepsUnderWay, steps}.count() * layout.slices;
  return std::max(first, layout.epochs.empty() ? 0 : layout.epochs.back().first_step);
}

}  // namespace

std::int64_t ShardOffsetOf(ArrayId array, std::int64_t shard_count) {
  return static_cast<std::int64_t>(Raw(array) * kShardOffsetStep %
                                   static_cast<std::uint64_t>(shard_count));
}

std::int64_t TouchedSteps(const ArrayEntry& array) {
  const std::vector<std::int64_t> reached = ReachedShape(array);
  const std::int64_t length = reached.empty() ? kMaxExtent : reached[array.layout->order_dim];
  // Below level 7 nothing noted what was cleared or reverted, but both counted as restarts.
  const std::int64_t noted = array.touched_steps.value_or(array.steps.restarts == 0 ? 0 : length);
  return std::max(noted, SettledSteps(array) < length ? SettledSteps(array) + 1 : length);
}

void NoteClearedSteps(LogState& state, const CommittedWrite& write) {
  if (state.level < Level::kRelease07 || Sabotaged("epoch-over-cleared-steps")) return;
  for (const CommittedWrite::Part& part : write.parts) {
    if (!part.clears()) continue;
    const auto old = state.catalog->Find(part.array->id());
    const std::int64_t stop = part.box[part.array->layout->order_dim].stop;
    if (!old || stop <= TouchedSteps(*old)) continue;
    auto entry = std::make_shared<ArrayEntry>(*old);
    entry->touched_steps = stop;
    Catalog catalog = *state.catalog;
    catalog.Put(std::move(entry));
    state.catalog = std::make_shared<const Catalog>(std::move(catalog));
  }
}

bool WantsEpoch(const LogState& state, const ArrayEntry& array) {
  const Layout& layout = *array.layout;
  if (layout.newest_shard_count() == state.ShardsInUse() || layout.epochs.size() >= kMaxEpochs ||
      array.source || array.original != ArrayId{} || array.spec.scalar)
    return false;
  const std::int64_t first = FirstFreeStep(array);
  const std::int64_t length = array.spec.shape[layout.order_dim];
  return first < kMaxChunksPerDim && TouchedSteps(array) < kMaxExtent &&
         (array.first_grown != Version{} || first * layout.chunk_shape[layout.order_dim] < length);
}

Status BeginEpochs(LogState& state, const pb::NewEpochs& record) {
  if (record.shard_count() != state.ShardsInUse())
    return {Code::kOutdated, "other shards are in use by now"};
  Catalog catalog = *state.catalog;
  for (const pb::NewEpochs::One& wanted : record.arrays()) {
    const auto array = catalog.Find(ArrayId{wanted.array()});
    if (!array || !WantsEpoch(state, *array)) continue;
    EpochList epochs;
    Encode(*array->layout, &epochs);
    pb::Epoch& epoch = *epochs.Add();
    epoch.set_first_step(FirstFreeStep(*array));
    epoch.set_since(Raw(state.version));
    *epoch.mutable_shard_strides() = wanted.shard_strides();
    epoch.set_shard_offset(ShardOffsetOf(array->id(), record.shard_count()));
    epoch.set_shard_count(record.shard_count());
    UPWELL_LET(layout, WithEpochs(*array->layout, epochs));
    catalog.PutLayout(layout);
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
  state.last_epoch = state.version;
  return {};
}

Status CheckEpoch(const ArrayEntry& array, const pb::Part& part, const Box& box) {
  if (Version{part.epoch()} == array.layout->EpochOf(box) || Sabotaged("commit-in-former-epoch"))
    return {};
  return Error(Code::kOutdated, "the later steps of '{}' have been spread over other shards",
               array.spec.name);
}

Status CheckEpochs(const Catalog& catalog, const pb::Change& request) {
  for (const pb::Part& part : request.parts()) {
    const auto array = catalog.FindLatest(ArrayId{part.array()});
    if (!array || (array->layout->epochs.empty() && part.epoch() == 0)) continue;
    const Result<Box> box = DecodeBox(part.box());
    if (box.ok() && CheckWithinLargestShape(*array->layout, *box).ok())
      UPWELL_TRY(CheckEpoch(*array, part, *box));
  }
  for (const pb::Change& ticket : request.prepared()) UPWELL_TRY(CheckEpochs(catalog, ticket));
  return {};
}

}  // namespace upwell
