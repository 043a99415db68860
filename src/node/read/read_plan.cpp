#include "node/read/read_plan.h"

#include "base/check.h"
#include "grid/points.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "node/archive/archive_names.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kMinSharedBytes = 16 * kKiB;
// Each run costs the loop about as much as copying this much would cost another thread.
constexpr std::int64_t kMinRunBytes = kKiB;
constexpr std::int64_t kMinBytesInRuns = 256 * kKiB;
// A larger answer is better cut on one thread while another sends the one before it.
constexpr std::int64_t kMaxLateBytes = 2 * kMiB;
constexpr std::int64_t kMaxLateWorkFactor = 4;
// A late answer is cut in slabs of at most this much, and leaves a few of them at a time.
constexpr std::int64_t kSlabBytes = 64 * kKiB;
// A client checks all of an excerpt's bundles, so the cut must be this part of its chunk.
constexpr std::int64_t kLeastExcerptDivisor = 16;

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

// A cut is sent from the image itself if it is one long run of it or several. It
// must be most of the image, since all of that stays in memory until it has left.
bool CanShare(const Layout& layout, const Cut& cut) {
  const std::int64_t bytes = cut.box.cell_count() * layout.cell_bytes();
  if (bytes < std::max(kMinSharedBytes, layout.chunk_bytes() / 2)) return false;
  const std::int64_t run = RunOf(cut.box, layout.BoxOf(cut.chunk)).second * layout.cell_bytes();
  return run == bytes || (run >= kMinRunBytes && bytes >= kMinBytesInRuns);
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
        (request.at() != 0 && snapshot->second->version != plan.moment.at) ||
        (request.snapshot_id() != 0 &&
         request.snapshot_id() != SnapshotIdOf(snapshot->second->release_key))) {
      return Error(Code::kNotFound, "snapshot '{}' has been released", request.snapshot());
    }
    pinned = snapshot->second.get();
    plan.moment = {snapshot->second->version, true};
  }
  if (plan.moment.at > state.version)
    return Error(Code::kVersionGone, "the log has no such version");
  if (pinned == nullptr && EraOf(plan.moment.at) != EraOf(state.version))
    return Error(Code::kVersionGone, "the cluster has been recovered since that version");
  const ArrayId id{request.array()};
  const auto array = pinned != nullptr ? catalog->Find(id, *pinned) : catalog->Find(id);
  if (!array) return NoSuchArray(id);
  if (plan.moment.at < array->reverted_at)
    return Error(Code::kVersionGone, "the array has been reverted since that version");
  if (request.shape_version() != 0 && Version{request.shape_version()} != array->shape_version) {
    return Error(Code::kShapeChanged, "array '{}' has grown meanwhile", array->spec.name);
  }
  plan.layout = array->layout;
  plan.is_astray = Version{request.last_epoch()} != plan.layout->last_epoch();
  plan.masks = request.takes_masks();
  plan.packed = plan.masks && request.takes_packed();
  UPWELL_LET(selected, SelectCuts(*array, request.selections()));
  plan.selected = std::move(selected);
  if (plan.selected.cuts.empty()) return Error(Code::kInvalidArgument, "the read names no chunk");
  return plan;
}

Sketch SketchOf(const Layout& layout, const pb::ReadRequest& request) {
  Sketch chunks;
  for (const pb::Selection& selection : request.selections()) {
    if (const auto box = DecodeBox(selection.box()); box.ok()) chunks.Add(Sketch::Of(layout, *box));
  }
  return chunks;
}

CellCutter::CellCutter(Runtime& runtime, const ReadPlan& plan)
    : runtime_(runtime),
      plan_(plan),
      forms_(std::make_shared<std::vector<Form>>(plan.selected.cuts.size())) {
  const auto& cuts = plan.selected.cuts;
  if (!plan.outputs.empty()) {
    joined_ = Bytes::Allocate(plan.selected.bytes);
    std::size_t cut = 0;
    std::size_t offset = 0;
    for (const Output& output : plan.outputs) {
      making_.push_back({.first_cut = cut,
                         .images = std::vector<ChunkCells>(output.cuts),
                         .out = joined_.Slice(offset, output.bytes)});
      cut += output.cuts;
      offset += output.bytes;
    }
    return;
  }
  const auto shared = [&](const Cut& cut) { return CanShare(*plan.layout, cut); };
  if (std::ranges::all_of(cuts, shared)) shared_.resize(cuts.size());
  jobs_.reserve(cuts.size());
  offsets_.resize(cuts.size());
  for (std::size_t i = 1; i < cuts.size(); ++i)
    offsets_[i] = offsets_[i - 1] + cuts[i - 1].box.cell_count() * plan.layout->cell_bytes();
}

CellCutter::Form CellCutter::Job::SmallestForm(const Layout& layout, bool masks,
                                               bool packed) const {
  if (!masks || image.is_plain()) return {};
  const Box chunk = layout.BoxOf(cut.chunk);
  const Form masked{image.MaskedBytes(layout, cut.box, chunk)};
  if (!packed || !image.is_packed() ||
      cut.box.cell_count() < chunk.cell_count() / kLeastExcerptDivisor)
    return masked;
  const Form excerpt{image.packed().ExcerptBytes(PackedCells::BundlesOf(cut.box, chunk)), true};
  const std::int64_t rival =
      masked.bytes != 0 ? masked.bytes : cut.box.cell_count() * layout.cell_bytes();
  return excerpt.bytes < rival ? excerpt : masked;
}

void CellCutter::Job::Run(const Layout& layout, Form form, std::byte* to) const {
  const Box chunk = layout.BoxOf(cut.chunk);
  if (form.bytes == 0) return image.CopyTo(layout, cut.box, chunk, cut.box, to);
  if (form.packed) return image.packed().CutExcerpt(PackedCells::BundlesOf(cut.box, chunk), to);
  image.CutMasked(layout, cut.box, chunk, std::span(to, form.bytes));
}

void CellCutter::Take(std::size_t cut, const Image& image) {
  lo_ = std::max(lo_, image.version);
  if (!making_.empty()) return TakeForOutput(cut, image);
  const Layout& layout = *plan_.layout;
  const Cut& taken = plan_.selected.cuts[cut];
  const ChunkCells& cells = image.cells;
  const std::int64_t bytes = taken.box.cell_count() * layout.cell_bytes();
  const bool as_it_is = bytes == layout.chunk_bytes() &&
                        (cells.is_packed() ? plan_.packed : plan_.masks && cells.is_masked());
  if (!shared_.empty() && (cells.is_plain() || as_it_is)) {
    shared_[cut] = cells.bytes();
    if (as_it_is) (*forms_)[cut] = {std::ssize(cells.bytes()), cells.is_packed()};
    return;
  }
  jobs_.push_back({cut, taken, cells, offsets_[cut]});
  job_bytes_ += cells.is_packed()
                    ? cells.packed().UnpackedBytes(taken.box, layout.BoxOf(taken.chunk))
                    : bytes;
}

void CellCutter::TakeForOutput(std::size_t cut, const Image& image) {
  const auto making = std::prev(std::ranges::upper_bound(making_, cut, {}, &Making::first_cut));
  making->images[cut - making->first_cut] = image.cells;
  // It may have to unpack all of the image for a few of its cells.
  if (image.cells.is_packed()) job_bytes_ += plan_.layout->chunk_bytes();
  if (++making->taken < making->images.size()) return;
  const Output& output = plan_.outputs[making - making_.begin()];
  makes_.emplace_back([make = output.make, images = std::move(making->images),
                       out = making->out]() mutable { make(images, Writable(out)); });
  job_bytes_ += output.work_bytes;
}

Task<> CellCutter::Copy() {
  if (joined_.empty() && !jobs_.empty()) joined_ = Bytes::Allocate(plan_.selected.bytes);
  auto copy = [layout = plan_.layout, joined = joined_, jobs = std::exchange(jobs_, {}),
               makes = std::exchange(makes_, {}), masks = plan_.masks, packed = plan_.packed,
               forms = forms_] {
    for (const auto& make : makes) make();
    for (const Job& job : jobs) {
      (*forms)[job.index] = job.SmallestForm(*layout, masks, packed);
      job.Run(*layout, (*forms)[job.index], joined.mutable_data() + job.offset);
    }
    return true;
  };
  co_await runtime_.OffloadInBatch(std::exchange(job_bytes_, 0), std::move(copy));
}

// Cuts the jobs' cells in order, as many at a time as fit.
class CellCutter::LateMaker {
 public:
  LateMaker(Images::LayoutPtr layout, std::vector<Job> jobs, std::vector<Form> forms,
            std::size_t size)
      : layout_(std::move(layout)), jobs_(std::move(jobs)), forms_(std::move(forms)), left_(size) {}

  std::size_t LeastRoom() const {
    std::int64_t most = std::max(kSlabBytes, layout_->cell_bytes());
    for (const Job& job : jobs_) most = std::max(most, OpeningBytes(job));
    return most;
  }

  std::size_t operator()(std::span<std::byte> room) {
    std::byte* to = room.data();
    const auto fits = [&](std::int64_t bytes) {
      return left_ <= room.size() || bytes <= room.data() + room.size() - to;
    };
    while (!slabs_.empty() || opened_ < jobs_.size()) {
      if (!fits(slabs_.empty() ? OpeningBytes(jobs_[opened_]) : SplitNextSlab())) break;
      to = slabs_.empty() ? Open(jobs_[opened_++], to) : CutNextSlab(jobs_[opened_ - 1], to);
    }
    const std::size_t made = to - room.data();
    UPWELL_CHECK(made != 0 && made <= left_ && (left_ > room.size() || made == left_),
                 "cut {} of {} bytes into {}", made, left_, room.size());
    left_ -= made;
    return made;
  }

 private:
  // What comes before its slabs, and cannot be divided.
  std::int64_t OpeningBytes(const Job& job) const {
    const Form form = forms_[job.index];
    return form.packed || form.bytes == 0 ? form.bytes : ChunkCells::MaskHeadBytes(job.cut.box);
  }

  std::byte* Open(const Job& job, std::byte* to) {
    const Form form = forms_[job.index];
    if (form.packed) {
      job.Run(*layout_, form, to);
      return to + form.bytes;
    }
    slabs_.push_back(job.cut.box);
    if (form.bytes == 0) return to;
    return job.image.CutMaskHead(*layout_, job.cut.box, layout_->BoxOf(job.cut.chunk), to);
  }

  // Gives the most that it may take.
  std::int64_t SplitNextSlab() {
    for (;;) {
      Box first = slabs_.back();
      const std::int64_t bytes = first.cell_count() * layout_->cell_bytes();
      if (bytes <= kSlabBytes || first.cell_count() == 1) return bytes;
      int dim = 0;
      while (first[dim].count() == 1) ++dim;
      slabs_.back()[dim].start = first[dim].stop =
          first[dim].start + first[dim].count() / 2 * first[dim].step;
      slabs_.push_back(first);
    }
  }

  std::byte* CutNextSlab(const Job& job, std::byte* to) {
    const Box slab = slabs_.back();
    slabs_.pop_back();
    const Box chunk = layout_->BoxOf(job.cut.chunk);
    if (forms_[job.index].bytes != 0) return job.image.CutOcean(slab, chunk, to);
    job.image.CopyTo(*layout_, slab, chunk, slab, to);
    return to + slab.cell_count() * layout_->cell_bytes();
  }

  Images::LayoutPtr layout_;
  std::vector<Job> jobs_;
  std::vector<Form> forms_;
  std::size_t left_;
  std::size_t opened_ = 0;
  std::vector<Box>
      slabs_;  // What is left of the job that was opened last. The next is at the back.
};

LateCells CellCutter::CopyLate() {
  if (jobs_.size() != plan_.selected.cuts.size() || plan_.selected.bytes > kMaxLateBytes) return {};
  // The loop sends a small answer itself, and must not unpack much for it.
  if (job_bytes_ >
      std::max(Runtime::kMaxInlineWorkBytes, kMaxLateWorkFactor * plan_.selected.bytes))
    return {};
  std::size_t size = 0;
  for (const Job& job : jobs_) {
    (*forms_)[job.index] = job.SmallestForm(*plan_.layout, plan_.masks, plan_.packed);
    size += SentBytes(job.index);
  }
  LateMaker maker(plan_.layout, std::move(jobs_), *forms_, size);
  const std::size_t least_room = maker.LeastRoom();
  return {size, std::move(maker), least_room};
}

std::size_t CellCutter::SentBytes(std::size_t cut) const {
  const std::int64_t bytes = (*forms_)[cut].bytes;
  return bytes != 0 ? bytes
                    : plan_.selected.cuts[cut].box.cell_count() * plan_.layout->cell_bytes();
}

std::vector<Bytes> CellCutter::Finish() const {
  if (!making_.empty()) return {joined_};
  std::vector<Bytes> parts;
  for (std::size_t i = 0; i < offsets_.size(); ++i) {
    if (shared_.empty() || shared_[i].empty()) {
      const std::size_t first = offsets_[i];
      while (shared_.empty() && (*forms_)[i].bytes == 0 && i + 1 < offsets_.size()) ++i;
      parts.push_back(joined_.Slice(first, offsets_[i] + SentBytes(i) - first));
    } else if ((*forms_)[i].bytes != 0) {
      parts.push_back(shared_[i]);
    } else {
      AppendRuns(*plan_.layout, plan_.selected.cuts[i], shared_[i], parts);
    }
  }
  return parts;
}

void CellCutter::Describe(pb::ReadResponse& response) const {
  if (std::ranges::none_of(*forms_, &Form::bytes)) return;
  for (const Form& form : *forms_) response.add_masked_bytes(form.bytes);
  if (std::ranges::none_of(*forms_, &Form::packed)) return;
  for (const Form& form : *forms_) response.add_packed(form.packed);
}

}  // namespace upwell
