#include "node/read/read_plan.h"

#include "grid/copy.h"
#include "grid/points.h"
#include "log/edits.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kMinSharedBytes = 16 * kKiB;
// Each run costs the loop about as much as copying this much would cost another thread.
constexpr std::int64_t kMinRunBytes = kKiB;
constexpr std::int64_t kMinBytesInRuns = 256 * kKiB;

// The dimensions along which the cut is one unbroken run of its image, and the run's length.
std::pair<DimMask, std::int64_t> RunOf(const Box& cut, const Box& chunk) {
  DimMask dims = 0;
  std::int64_t cells = 1;
  for (int dim = cut.rank() - 1; dim >= 0 && (cut[dim].step == 1 || cut[dim].count() == 1); --dim) {
    dims |= 1U << dim;
    cells *= cut[dim].count();
    if (cut[dim].count() != chunk[dim].count()) break;
  }
  return {dims, cells};
}

// A cut is sent from the image itself if it is one long run of it or, given `in_runs`, several. It
// must be most of the image, since all of that stays in memory until it has left.
bool CanShare(const Layout& layout, const Cut& cut, bool in_runs) {
  const std::int64_t bytes = cut.box.cell_count() * layout.cell_bytes();
  if (bytes < std::max(kMinSharedBytes, layout.chunk_bytes() / 2)) return false;
  const std::int64_t run = RunOf(cut.box, layout.BoxOf(cut.chunk)).second * layout.cell_bytes();
  return run == bytes || (in_runs && run >= kMinRunBytes && bytes >= kMinBytesInRuns);
}

void AppendRuns(const Layout& layout, const Cut& cut, const Bytes& image, std::vector<Bytes>& out) {
  const Box chunk = layout.BoxOf(cut.chunk);
  const auto [dims, cells] = RunOf(cut.box, chunk);
  Box starts = cut.box;
  for (int dim = 0; dim < starts.rank(); ++dim) {
    if ((dims >> dim & 1U) != 0) starts[dim].stop = starts[dim].start + 1;
  }
  for (const std::int64_t offset : OffsetsOf(starts, chunk, 0)) {
    out.push_back(image.Slice(offset * layout.cell_bytes(), cells * layout.cell_bytes()));
  }
}

}  // namespace

Result<ReadPlan> PlanRead(const LogState& state, const pb::ReadRequest& request) {
  const Catalog* catalog = state.catalog.get();
  const SnapshotEntry* pinned = nullptr;
  ReadPlan plan{.moment = {request.at() != 0 ? Version{request.at()} : state.version}};
  if (!request.snapshot().empty()) {
    const auto snapshot = catalog->snapshots.find(request.snapshot());
    if (snapshot == catalog->snapshots.end() ||
        (request.at() != 0 && snapshot->second->version != plan.moment.at)) {
      return Error(Code::kNotFound, "snapshot '{}' has been released", request.snapshot());
    }
    pinned = snapshot->second.get();
    plan.moment = {snapshot->second->version, true};
  }
  if (plan.moment.at > state.version)
    return Error(Code::kVersionGone, "the log has no such version");
  const ArrayId id{request.array()};
  const auto array = pinned != nullptr ? catalog->Find(id, *pinned) : catalog->Find(id);
  if (!array) return NoSuchArray(id);
  if (request.shape_version() != 0 && Version{request.shape_version()} != array->shape_version) {
    return Error(Code::kShapeChanged, "array '{}' has grown meanwhile", array->spec.name);
  }
  plan.layout = array->layout;
  plan.in_runs = !request.guess();
  auto selected = SelectCuts(*array, request.selections());
  UPWELL_TRY(selected);
  plan.selected = *std::move(selected);
  if (plan.selected.cuts.empty()) return Error(Code::kInvalidArgument, "the read names no chunk");
  return plan;
}

CellCutter::CellCutter(Runtime& runtime, const ReadPlan& plan)
    : runtime_(runtime), plan_(plan), cuts_(plan.selected.cuts.size()) {
  const auto& cuts = plan.selected.cuts;
  if (!plan.outputs.empty()) {
    joined_ = Bytes::Allocate(plan.selected.bytes);
    std::size_t cut = 0;
    std::size_t offset = 0;
    for (const Output& output : plan.outputs) {
      making_.push_back({.first_cut = cut,
                         .images = std::vector<Bytes>(output.cuts),
                         .out = joined_.Slice(offset, output.bytes)});
      cut += output.cuts;
      offset += output.bytes;
    }
    return;
  }
  const auto shared = [&](const Cut& cut) { return CanShare(*plan.layout, cut, plan.in_runs); };
  if (std::ranges::all_of(cuts, shared)) {
    shared_.resize(cuts.size());
    return;
  }
  joined_ = Bytes::Allocate(plan.selected.bytes);
  for (std::size_t i = 0, offset = 0; i < cuts.size(); offset += cuts_[i++].size()) {
    cuts_[i] = joined_.Slice(offset, cuts[i].box.cell_count() * plan.layout->cell_bytes());
  }
}

void CellCutter::Take(std::size_t cut, const Image& image) {
  const Layout& layout = *plan_.layout;
  const std::int64_t bytes = plan_.selected.cuts[cut].box.cell_count() * layout.cell_bytes();
  lo_ = std::max(lo_, image.version);
  if (!making_.empty()) return TakeForOutput(cut, image);
  Bytes& out = cuts_[cut];
  if (out.empty() && !image.cells.empty()) {
    shared_[cut] = image.cells;
    return;
  }
  if (out.empty()) out = Bytes::Allocate(bytes);
  jobs_.push_back({plan_.selected.cuts[cut], image.cells, out});
  job_bytes_ += bytes;
}

void CellCutter::TakeForOutput(std::size_t cut, const Image& image) {
  const auto making = std::prev(std::ranges::upper_bound(making_, cut, {}, &Making::first_cut));
  making->images[cut - making->first_cut] = image.cells;
  if (++making->taken < making->images.size()) return;
  const Output& output = plan_.outputs[making - making_.begin()];
  makes_.emplace_back([make = output.make, images = std::move(making->images),
                       out = making->out]() mutable { make(images, Writable(out)); });
  job_bytes_ += output.work_bytes;
}

Task<> CellCutter::Copy() {
  auto copy = [layout = plan_.layout, jobs = std::exchange(jobs_, {}),
               makes = std::exchange(makes_, {})]() mutable {
    for (const auto& make : makes) make();
    for (auto& [cut, image, out] : jobs) {
      if (image.empty()) {
        FillCells(Writable(out), layout->fill_value);
      } else {
        CopyCells(cut.box, layout->BoxOf(cut.chunk), image.data(), cut.box, out.mutable_data(),
                  layout->cell_bytes());
      }
    }
    return true;
  };
  co_await runtime_.OffloadInBatch(std::exchange(job_bytes_, 0), std::move(copy));
}

std::vector<Bytes> CellCutter::Finish() && {
  if (shared_.empty()) return {std::move(joined_)};
  std::vector<Bytes> parts;
  for (std::size_t i = 0; i < shared_.size(); ++i) {
    if (shared_[i].empty()) {
      parts.push_back(std::move(cuts_[i]));
    } else {
      AppendRuns(*plan_.layout, plan_.selected.cuts[i], shared_[i], parts);
    }
  }
  return parts;
}

}  // namespace upwell
