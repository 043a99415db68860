#include "client/read/layout_read.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/gather.h"
#include "client/read/read.h"
#include "grid/copy.h"
#include "grid/spec.h"

namespace upwell {
namespace {

// Finding and requesting a chunk takes about as long as loading this much.
constexpr double kChunkOverheadBytes = 128 * kKiB;
// A second layout costs a round through the log, and gets no help from read-ahead.
constexpr double kLayoutOverheadBytes = 2 * kChunkOverheadBytes;
constexpr std::int64_t kLeastChunks = 4;
// A read of so many chunks, which loads so many times what it returns, looks for new layouts.
constexpr std::int64_t kLeastWastefulChunks = 16;
constexpr double kLeastWaste = 8;
constexpr Duration kLookPeriod = 1s;
constexpr int kMaxTries = 4;
// The array's own chunks cost much more, so a layout gets time enough for a node to fail over.
constexpr int kPatiencesPerTimeout = 8;

struct Cost {
  std::int64_t pieces = 0;
  std::int64_t chunks = 0;
  double bytes = 0;
};

// Scattered points share chunks, so it counts no more of those than the box around them has.
Cost CostOf(const Layout& layout, std::span<const Box> boxes) {
  Cost cost;
  if (boxes.empty()) return cost;
  Box bounds = boxes.front();
  for (const Box& box : boxes) {
    cost.pieces += std::min(Cuts(layout, box).size(), INT64_MAX - cost.pieces);
    for (int dim = 0; dim < layout.rank; ++dim) {
      if (bounds[dim] == box[dim]) continue;
      bounds[dim] = {std::min(bounds[dim].start, box[dim].start),
                     std::max(bounds[dim].stop, box[dim].stop)};
    }
  }
  cost.chunks =
      boxes.size() == 1 ? cost.pieces : std::min(cost.pieces, Cuts(layout, bounds).size());
  cost.bytes = static_cast<double>(cost.chunks) *
               (static_cast<double>(layout.chunk_bytes()) + kChunkOverheadBytes);
  return cost;
}

// All boxes are read from the layout, and then the steps that it lacks from the array itself.
struct Plan {
  const SecondLayout* layout = nullptr;
  std::vector<Box> rest;
  std::vector<std::size_t> rest_of;  // The box that each of `rest` is a part of.
};

Plan PlanFor(const SecondLayout& layout, std::span<const Box> boxes) {
  Plan plan{&layout};
  const int dim = layout.layout->order_dim;
  RangeSet gaps;
  gaps.Add(0, kMaxExtent);
  for (const auto& [start, stop] : layout.covered.runs()) gaps.Remove(start, stop);
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    for (const auto& [start, stop] : gaps.runs()) {
      const Range steps = Clip(boxes[i][dim], start, stop);
      if (steps.count() == 0) continue;
      plan.rest.emplace_back(boxes[i])[dim] = steps;
      plan.rest_of.push_back(i);
    }
  }
  return plan;
}

std::optional<Plan> Cheapest(const ArrayEntry& array, std::span<const Box> boxes) {
  if (array.layouts.empty()) return std::nullopt;
  const Cost own = CostOf(*array.layout, boxes);
  if (own.chunks < kLeastChunks) return std::nullopt;
  std::optional<Plan> cheapest;
  double least_bytes = own.bytes - kLayoutOverheadBytes;
  for (const SecondLayout& layout : array.layouts) {
    const Cost copy = CostOf(*layout.layout, boxes);
    if (copy.bytes >= least_bytes || copy.pieces > kMaxChunksInOneRead) continue;
    Plan plan = PlanFor(layout, boxes);
    const Cost rest = CostOf(*array.layout, plan.rest);
    if (copy.bytes + rest.bytes >= least_bytes || rest.pieces > kMaxChunksInOneRead) continue;
    least_bytes = copy.bytes + rest.bytes;
    cheapest = std::move(plan);
  }
  return cheapest;
}

bool AreWellFormed(const Layout& layout, std::span<const Box> boxes) {
  return std::ranges::all_of(
      boxes, [&](const Box& box) { return CheckWithinLargestShape(layout, box).ok(); });
}

bool IsWasteful(const Layout& layout, std::span<const Box> boxes) {
  const Cost cost = CostOf(layout, boxes);
  if (cost.chunks < kLeastWastefulChunks) return false;
  double wanted_bytes = 0;
  for (const Box& box : boxes) wanted_bytes += static_cast<double>(BytesOf(layout, box));
  return cost.bytes > kLeastWaste * wanted_bytes;
}

Task<Result<Tier>> FetchBoxes(Client& client, const Reader& reader, std::span<const Box> boxes,
                              std::byte* out, Version at, const OneRun& run,
                              Duration patience = Duration::max()) {
  const auto gather = boxes.size() > 1 ? Gather::Of(reader.layout(), boxes, out) : nullptr;
  ReadBuffer buffer = gather
                          ? ReadBuffer(gather->layout(), gather->boxes(), *gather, gather->Pieces())
                          : ReadBuffer(reader.layout(), boxes, out);
  UPWELL_CO_TRY(co_await FetchAt(client, reader, buffer, at, run, patience));
  co_return buffer.slowest;
}

Reader ReaderOf(const SecondLayout& layout, Client& client, const Reader& reader,
                const KnownArray::Facts& facts) {
  const ArrayEntry entry{.spec = facts.entry.spec, .layout = layout.layout};
  return {std::make_shared<KnownArray>(entry, facts.as_of), reader.snapshot(), reader.id(client)};
}

// Reads one cell that is wanted anyway, for the digest of starts that comes with it.
Task<Status> HearStarts(Client& client, const Reader& of_copy, const OneRun& run,
                        std::span<const Box> boxes, Duration patience) {
  Box cell = *std::ranges::find_if(boxes, [](const Box& box) { return box.cell_count() > 0; });
  for (int dim = 0; dim < cell.rank(); ++dim) cell[dim] = {cell[dim].start, cell[dim].start + 1};
  const Bytes out = Bytes::Allocate(of_copy.layout().cell_bytes());
  const Version at = of_copy.array()->facts()->as_of;
  co_return (
      co_await FetchBoxes(client, of_copy, {&cell, 1}, out.mutable_data(), at, run, patience))
      .status();
}

// The cover is that of one version, so the cells of both layouts must be of that version too.
Task<Result<ReadInfo>> Follow(Client& client, const Reader& reader, const Reader& of_copy,
                              const OneRun& run, const Plan& plan, std::span<const Box> boxes,
                              std::byte* out, Duration patience) {
  const Version at = of_copy.array()->facts()->as_of;
  const Layout& layout = reader.layout();
  std::int64_t rest_bytes = 0;
  for (const Box& box : plan.rest) rest_bytes += BytesOf(layout, box);
  Bytes rest = Bytes::Allocate(rest_bytes);
  std::vector<Task<Result<Tier>>> fetches;
  fetches.push_back(FetchBoxes(client, of_copy, boxes, out, at, run, patience));
  if (rest_bytes > 0)
    fetches.push_back(FetchBoxes(client, reader, plan.rest, rest.mutable_data(), at, run));
  Tier slowest = Tier::kMemory;
  for (const Result<Tier>& tier : co_await WhenAll(std::move(fetches))) {
    UPWELL_CO_TRY(tier);
    slowest = std::max(slowest, *tier);
  }
  const std::byte* next = rest.data();
  for (std::size_t i = 0, box = 0; i < plan.rest.size(); next += BytesOf(layout, plan.rest[i++])) {
    while (box < plan.rest_of[i]) out += BytesOf(layout, boxes[box++]);
    CopyCells(plan.rest[i], plan.rest[i], next, boxes[box], out, layout.cell_bytes());
  }
  co_return ReadInfo{.tier = Raw(slowest)};
}

}  // namespace

bool SuitsSecondLayout(const Reader& reader, const Box& box) {
  const auto facts = reader.array()->facts();
  return !facts->entry.layouts.empty() && AreWellFormed(reader.layout(), {&box, 1}) &&
         Cheapest(facts->entry, {&box, 1});
}

bool MayGainFromLayout(const Reader& reader, std::span<const Box> boxes) {
  if (!AreWellFormed(reader.layout(), boxes)) return false;
  if (Cheapest(reader.array()->facts()->entry, boxes)) return true;
  return !reader.snapshot() && IsWasteful(reader.layout(), boxes) &&
         reader.array()->TakeTurnToLook(Now(), kLookPeriod);
}

Task<std::optional<Result<ReadInfo>>> ReadSecondLayout(Client& client, const Reader& reader,
                                                       std::span<const Box> boxes,
                                                       std::span<std::byte> out,
                                                       Version shape_version) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    const OneRun run(client.view());
    // Only the log knows the cover: a write is staged on the nodes of the array's own chunks alone.
    if (!reader.snapshot() && !Sabotaged("trust-old-cover")) {
      const auto refreshed = co_await RefreshArray(client, reader.array_id());
      if (!refreshed.ok()) co_return refreshed.status();
    }
    const auto facts = reader.array()->facts();
    const ArrayEntry& array = facts->entry;
    const auto fits = [&](const Box& box) { return array.Admits(box).ok(); };
    if ((shape_version != Version{} && shape_version != array.shape_version) || out.empty() ||
        !std::ranges::all_of(boxes, fits) || !CheckRoom(array, boxes, std::ssize(out)).ok()) {
      break;
    }
    const std::optional<Plan> plan = Cheapest(array, boxes);
    if (!plan) break;
    const Reader of_copy = ReaderOf(*plan->layout, client, reader, *facts);
    const bool has_other_way = CostOf(*array.layout, boxes).pieces <= kMaxChunksInOneRead;
    const Duration patience =
        has_other_way ? Duration(client.options().timeout) / kPatiencesPerTimeout : Duration::max();
    // A process's first try may only find out which run this is, so a large one would be wasted.
    if (!run.has_starts() && std::ssize(out) > client.options().message_bytes) {
      const Status heard = co_await HearStarts(client, of_copy, run, boxes, patience);
      if (heard.code() != Code::kUnavailable) continue;
      if (has_other_way) break;
      co_return heard;
    }
    const auto read =
        co_await Follow(client, reader, of_copy, run, *plan, boxes, out.data(), patience);
    if (read.ok() || (read.code() == Code::kUnavailable && !has_other_way)) co_return read;
    // The layout may be removed, lost or out of reach, and the array itself still be whole.
    if (read.code() != Code::kVersionGone) break;
  }
  co_return std::nullopt;
}

}  // namespace upwell
