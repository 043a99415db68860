#include "node/read/read_plan.h"

#include "grid/copy.h"
#include "log/edits.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kMinSharedBytes = 16 * kKiB;

// A cut that is one long run of its image is sent from the image itself. It must be most of it,
// since the whole image stays in memory until it has left.
bool CanShare(const Layout& layout, const Cut& cut) {
  const std::int64_t bytes = cut.box.cell_count() * layout.cell_bytes();
  return bytes >= std::max(kMinSharedBytes, layout.chunk_bytes() / 2) &&
         ContiguousOffset(cut.box, layout.BoxOf(cut.chunk));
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
  if (std::ranges::all_of(cuts, [&](const Cut& cut) { return CanShare(*plan.layout, cut); }))
    return;
  joined_ = Bytes::Allocate(plan.selected.bytes);
  for (std::size_t i = 0, offset = 0; i < cuts.size(); offset += cuts_[i++].size()) {
    cuts_[i] = joined_.Slice(offset, cuts[i].box.cell_count() * plan.layout->cell_bytes());
  }
}

void CellCutter::Take(std::size_t cut, const Image& image) {
  const Layout& layout = *plan_.layout;
  const auto& [chunk, box] = plan_.selected.cuts[cut];
  const std::int64_t cell_bytes = layout.cell_bytes();
  const std::int64_t bytes = box.cell_count() * cell_bytes;
  lo_ = std::max(lo_, image.version);
  if (!making_.empty()) return TakeForOutput(cut, image);
  Bytes& out = cuts_[cut];
  if (out.empty() && !image.cells.empty()) {
    const std::int64_t first = ContiguousOffset(box, layout.BoxOf(chunk)).value_or(0);
    out = image.cells.Slice(first * cell_bytes, bytes);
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
  return joined_.empty() ? std::move(cuts_) : std::vector{std::move(joined_)};
}

}  // namespace upwell
