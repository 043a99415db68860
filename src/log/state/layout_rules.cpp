#include "log/state/layout_rules.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "log/state/encoding.h"
#include "log/state/epochs.h"

namespace upwell {
namespace {

// Every write that uncovers a step copies the runs, so past this many the shortest are forgotten.
constexpr std::size_t kMaxRuns = 256;

SecondLayout* LayoutIn(ArrayEntry& array, std::uint64_t id) {
  const auto found = std::ranges::find(array.layouts, ArrayId{id}, &SecondLayout::id);
  return found == array.layouts.end() ? nullptr : &*found;
}

Status ClaimLost() { return {Code::kShapeChanged, "another node is building those steps now"}; }

bool Relies(const SecondLayout& layout, const Range& steps) {
  return layout.covered.Touches(steps) ||
         std::ranges::any_of(layout.claims, [&](const auto& claim) {
           return claim.second.unwritten.Touches(steps);
         });
}

void Uncover(SecondLayout& layout, const Range& steps) {
  layout.covered.Remove(steps.start, steps.stop);
  for (auto& [place, claim] : layout.claims) claim.unwritten.Remove(steps.start, steps.stop);
}

using Revised = std::map<ArrayId, ArrayEntry>;

void Install(Revised revised, LogState& state) {
  if (revised.empty()) return;
  Catalog catalog = *state.catalog;
  for (auto& [id, array] : revised) {
    TidyLayouts(array);
    catalog.Preserve(array.spec.name, state.version);
    catalog.Put(std::make_shared<const ArrayEntry>(std::move(array)));
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

}  // namespace

Result<ArrayEntry> NewCopyOf(const ArrayEntry& array, const pb::Edit::AddLayout& edit, ArrayId id) {
  if (array.spec.scalar || std::ranges::equal(edit.chunks(), array.spec.chunks)) {
    return Error(Code::kInvalidArgument, "array '{}' is stored in those chunks already",
                 array.spec.name);
  }
  ArraySpec spec = array.spec;
  spec.chunks.assign(edit.chunks().begin(), edit.chunks().end());
  spec.name += fmt::format("/.layout-{}", fmt::join(spec.chunks, "x"));
  spec.partition = spec.dims;
  pb::ArrayEntry encoded;
  encoded.set_id(Raw(id));
  encoded.set_original(Raw(array.id()));
  Encode(spec, encoded.mutable_spec());
  *encoded.mutable_shard_strides() = edit.shard_strides();
  encoded.set_shard_count(array.layout->shard_count);
  encoded.set_shard_offset(ShardOffsetOf(id, array.layout->shard_count));
  return Decode(encoded);
}

Status ClaimSteps(ArrayEntry& array, const pb::Edit::LayoutClaim& edit) {
  SecondLayout* layout = LayoutIn(array, edit.layout());
  if (layout == nullptr) return NoSuchLayout(array);
  const Range steps{edit.start(), edit.stop()};
  const std::int64_t place = steps.start / layout->chunk_steps();
  if (edit.key() == 0 || steps.start < 0 || steps.start >= steps.stop ||
      steps.stop > array.spec.shape[array.layout->order_dim] ||
      (steps.stop - 1) / layout->chunk_steps() != place) {
    return Error(Code::kInvalidArgument, "steps {}:{} cannot be claimed", steps.start, steps.stop);
  }
  layout->covered.Remove(steps.start, steps.stop);
  SecondLayout::Claim& claim = layout->claims[place] = {.key = edit.key(), .steps = steps};
  claim.unwritten.Add(steps.start, steps.stop);
  return {};
}

Status EndClaim(ArrayEntry& array, const pb::Edit::LayoutClaim& edit) {
  SecondLayout* layout = LayoutIn(array, edit.layout());
  if (layout == nullptr) return NoSuchLayout(array);
  const auto found = layout->claims.find(edit.start() / layout->chunk_steps());
  if (found == layout->claims.end() || found->second.key != edit.key()) return ClaimLost();
  if (std::ssize(edit.trouble()) > 4 * kMaxNameBytes) return {Code::kLimitExceeded, "too long"};
  const SecondLayout::Claim& claim = found->second;
  layout->trouble = edit.trouble();
  if (layout->trouble.empty()) {
    for (const auto& [start, stop] : claim.unwritten.runs()) layout->covered.Add(start, stop);
    if (Sabotaged("cover-overwritten-steps"))
      layout->covered.Add(claim.steps.start, claim.steps.stop);
    layout->unbuilt.Remove(claim.steps.start, claim.steps.stop);
  }
  layout->claims.erase(found);
  return {};
}

void TidyLayouts(ArrayEntry& array) {
  for (SecondLayout& layout : array.layouts) {
    for (const auto& [start, stop] : array.dropped.runs()) {
      layout.covered.Add(start, stop);
      layout.unbuilt.Remove(start, stop);
    }
    layout.covered.KeepLongestRuns(kMaxRuns + array.dropped.runs().size());
    std::erase_if(layout.claims, [&](const auto& claim) {
      return array.dropped.Covers(claim.second.steps.start, claim.second.steps.stop);
    });
    for (auto& [place, claim] : layout.claims) claim.unwritten.KeepLongestRuns(kMaxRuns);
  }
}

Status CheckClaimed(const Catalog& catalog, const ArrayEntry& copy, const Box& box,
                    std::uint64_t key) {
  if (key == 0) return BelongsToLayout(copy);
  const auto original = catalog.Find(copy.original);
  const SecondLayout& layout = *std::ranges::find(original->layouts, copy.id(), &SecondLayout::id);
  const Range& steps = box[copy.layout->order_dim];
  const auto found = layout.claims.find(steps.start / layout.chunk_steps());
  const bool claimed = found != layout.claims.end() && found->second.key == key &&
                       found->second.steps.start <= steps.start &&
                       steps.stop <= found->second.steps.stop;
  return claimed ? Status() : ClaimLost();
}

void UncoverWritten(LogState& state, const CommittedWrite& write) {
  if (Sabotaged("keep-written-steps-covered")) return;
  Revised revised;
  for (const CommittedWrite::Part& part : write.parts) {
    const auto array = state.catalog->Find(part.array->id());
    if (!array) continue;  // The same change has expired it.
    const Range& steps = part.box[array->layout->order_dim];
    if (std::ranges::none_of(array->layouts, [&](auto& layout) { return Relies(layout, steps); }))
      continue;
    for (SecondLayout& layout : revised.try_emplace(array->id(), *array).first->second.layouts)
      Uncover(layout, steps);
  }
  Install(std::move(revised), state);
}

void UncoverAttached(ArrayEntry& array, int axis, std::int64_t start) {
  const int order = array.layout->order_dim;
  const Range steps =
      axis == order ? Range{start, array.source->stop()} : Range{0, array.spec.shape[order]};
  for (SecondLayout& layout : array.layouts) {
    if (!Relies(layout, steps)) continue;
    Uncover(layout, steps);
    layout.unbuilt.Add(steps.start, std::min(steps.stop, array.spec.shape[order]));
  }
}

void UncoverAllAttached(LogState& state) {
  Revised revised;
  for (const auto& [id, unused] : state.catalog->with_layouts()) {
    const ArrayEntry& array = *state.catalog->arrays.at(id);
    if (array.source && array.source->axis() != array.layout->order_dim)
      UncoverAttached(revised.try_emplace(id, array).first->second, array.source->axis(), 0);
  }
  Install(std::move(revised), state);
}

void UncoverLost(LogState& state, const pb::Losses& losses) {
  if (losses.action() != pb::Losses::NOTE) return;
  Revised revised;
  for (const pb::LostPiece& piece : losses.pieces()) {
    const auto copy = state.catalog->Find(ArrayId{piece.array()});
    if (!copy || copy->original == ArrayId{}) continue;
    const Range steps = copy->InsideOf({copy->id(), piece.step()})[copy->layout->order_dim];
    ArrayEntry& array =
        revised.try_emplace(copy->original, *state.catalog->Find(copy->original)).first->second;
    SecondLayout& layout = *LayoutIn(array, piece.array());
    Uncover(layout, steps);
    layout.unbuilt.Add(steps.start, steps.stop);
  }
  Install(std::move(revised), state);
}

Status NoSuchLayout(const ArrayEntry& array) {
  return Error(Code::kNotFound, "array '{}' has no such layout; see `upwell layout ls`",
               array.spec.name);
}

Status BelongsToLayout(const ArrayEntry& copy) {
  return Error(Code::kInvalidArgument, "'{}' is a layout, which follows its array by itself",
               copy.spec.name);
}

}  // namespace upwell
