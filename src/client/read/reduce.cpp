#include "client/read/reduce.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cfloat>

#include "base/limits.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/read.h"
#include "client/read/reduce_batch.h"
#include "client/write/change.h"

namespace upwell {
namespace {

// These shape the blocks, and so decide the order of the additions and the last bits of a result.
constexpr std::int64_t kBlockImageBytes = 16 * kMiB;
constexpr std::int64_t kMaxBlockChunks = 64;
constexpr std::int64_t kMaxBlockCells = 512 * 1024;  // Of its partials, and of its weights.

Result<DimMask> MaskOf(std::span<const int> dims, int rank) {
  DimMask mask = 0;
  for (const int dim : dims) {
    if (dim < 0 || dim >= rank || (mask >> dim & 1U) != 0) {
      return Error(Code::kInvalidArgument, "dimension {} is repeated, or not one of the array's {}",
                   dim, rank);
    }
    mask |= 1U << dim;
  }
  return mask;
}

Status CheckWeights(const Reduction& reduction, std::int64_t cells) {
  if (std::ssize(reduction.weights) != cells || !std::ranges::is_sorted(reduction.weight_dims)) {
    return Error(Code::kInvalidArgument,
                 "{} weights are needed, along dimensions that ascend; there are {}", cells,
                 reduction.weights.size());
  }
  const double least = reduction.statistic == Statistic::kStd ? 0 : -DBL_MAX;
  const auto is_bad = [least](double weight) { return weight > DBL_MAX || weight < least; };
  if (std::ranges::count_if(reduction.weights, is_bad) == 0) return {};
  return {Code::kInvalidArgument,
          "weights must be finite, and for a standard deviation not negative"};
}

Result<Folder> FolderFor(const ArrayEntry& array, const Box& box, const Reduction& reduction) {
  const Layout& layout = *array.layout;
  UPWELL_LET(over, MaskOf(reduction.over, layout.rank));
  UPWELL_LET(weight_dims, MaskOf(reduction.weight_dims, layout.rank));
  Folder::Rule rule{.statistic = reduction.statistic,
                    .dtype = reduction.dtype.empty() ? array.spec.dtype : reduction.dtype,
                    .kept = ~over,
                    .weighted = !reduction.weights.empty() || weight_dims != 0,
                    .weight_dims = weight_dims,
                    .missing = reduction.missing};
  if (rule.weighted) UPWELL_TRY(CheckWeights(reduction, Along(box, weight_dims).cell_count()));
  if (Along(box, rule.kept).cell_count() > kMaxReducedCells) {
    return Error(Code::kLimitExceeded,
                 "a reduction's result may have {} cells; reduce array '{}' in parts, or over more "
                 "dimensions",
                 kMaxReducedCells, array.spec.name);
  }
  const bool extreme = rule.statistic == Statistic::kMin || rule.statistic == Statistic::kMax;
  rule.exact = Folder::IsInteger(rule.dtype) && reduction.scale == 1 && reduction.offset == 0 &&
               (extreme || (rule.statistic == Statistic::kSum && !rule.weighted));
  if (extreme && reduction.scale < 0) {
    rule.statistic = rule.statistic == Statistic::kMin ? Statistic::kMax : Statistic::kMin;
  }
  return Folder::Of(std::move(rule), layout.cell_bytes());
}

// A grid whose chunks are the blocks. It follows from the chunk shape and the rule alone. A
// reduction along the ordering dimension takes several steps in a block, or its partials would be
// larger than its cells.
Layout BlockGrid(Layout grid, const Folder::Rule& rule) {
  if ((rule.kept >> grid.order_dim & 1U) == 0) {
    grid.chunk_shape[grid.order_dim] *=
        std::clamp(kBlockImageBytes / grid.chunk_bytes(), {1}, kMaxBlockChunks);
  }
  for (const DimMask dims : {rule.kept, rule.weight_dims}) {
    for (int d = 0; Along(grid.BoxOf({}), dims).cell_count() > kMaxBlockCells;) {
      std::int64_t& length = grid.chunk_shape[d];
      if ((dims >> d & 1U) != 0 && length > 1) {
        length = (length + 1) / 2;
      } else {
        ++d;
      }
    }
  }
  return grid;
}

class Reducer {
 public:
  Reducer(Client& client, Reader& reader, const Box& box, const Folder& folder,
          const double* weights)
      : client_(client),
        reader_(reader),
        box_(box),
        folder_(folder),
        weights_{Along(box, folder.rule().weight_dims), weights},
        grid_(BlockGrid(reader.layout(), folder.rule())),
        total_(folder.PartialBytes(box) / sizeof(double)) {}

  Task<Status> Run(const ArrayEntry& array, Version shape_version) {
    const MonotonicTime began = Now();
    NextBatch();
    if (next_block_ == blocks_.size()) {
      const Hint hint = reader_.BeforeRead(box_, array.spec.shape, began);
      UPWELL_CO_TRY(co_await FetchAll(reader_, hint, shape_version));
      reader_.AfterRead(slowest_, Now() - began, Now());
    } else {
      UPWELL_CO_TRY(
          co_await (reader_.snapshot() ? FetchAll(reader_) : FetchInSnapshot(shape_version)));
    }
    reader_.Count({.tier = Raw(slowest_)}, Now() - began, received_bytes_, retries_);
    reader_.ReportWaits(client_);
    co_return Status();
  }

  std::span<const std::byte> total() const { return std::as_bytes(std::span(total_)); }

 private:
  void NextBatch() {
    batch_.emplace(reader_.layout(), folder_, weights_);
    while (next_block_ < blocks_.size() && !batch_->IsFull())
      batch_->Add(blocks_[next_block_++].box);
  }

  Task<Status> FetchAll(const Reader& from, Hint hint = {}, Version shape_version = {}) {
    for (; !batch_->boxes().empty(); NextBatch()) {
      ReadBuffer buffer(batch_->layout(), batch_->boxes(), *batch_, batch_->Pieces());
      UPWELL_CO_TRY(co_await Fetch(client_, from, buffer, hint, {Raw(shape_version)}));
      batch_->MergeInto({box_, reinterpret_cast<std::byte*>(total_.data())});
      slowest_ = std::max(slowest_, buffer.slowest);
      received_bytes_ += buffer.received_bytes;
      retries_ += buffer.retries;
    }
    co_return Status();
  }

  Task<Status> FetchInSnapshot(Version shape_version) {
    UPWELL_CO_LET(snapshot, co_await TakeSnapshot(client_, reader_.array_id()));
    client_.view().Hold(snapshot.name);
    const absl::Cleanup unhold = [&] { client_.view().Unhold(snapshot.name); };
    Status status = (co_await RefreshArray(client_, reader_.array_id())).status();
    const auto facts = reader_.array()->facts();
    if (status.ok() && shape_version != Version{} && shape_version != facts->entry.shape_version) {
      status = ShapeChanged(facts->entry);
    }
    const Reader frozen(reader_.array(), snapshot, ReaderId{client_.runtime().Random()});
    if (status.ok()) status = co_await FetchAll(frozen);
    std::ignore = co_await ReleaseSnapshot(client_, snapshot);  // Else it ends for want of renewal.
    co_return status;
  }

  Client& client_;
  Reader& reader_;
  const Box& box_;
  const Folder& folder_;
  const Dense<const double> weights_;
  const Layout grid_;
  const Cuts blocks_{grid_, box_};
  std::int64_t next_block_ = 0;
  std::optional<ReduceBatch> batch_;
  std::vector<double> total_;
  Tier slowest_ = Tier::kMemory;
  std::int64_t received_bytes_ = 0;
  std::int64_t retries_ = 0;
};

}  // namespace

Task<Result<Reduced>> Reduce(Client& client, Reader& reader, const Box& box,
                             const Reduction& reduction, Version shape_version) {
  UPWELL_CO_LET(facts, co_await Admit(client, reader, {&box, 1}, shape_version, kMaxReducedChunks));
  UPWELL_CO_LET(folder, FolderFor(facts->entry, box, reduction));
  Reducer reducer(client, reader, box, folder, reduction.weights.data());
  if (box.cell_count() > 0) UPWELL_CO_TRY(co_await reducer.Run(facts->entry, shape_version));
  co_return folder.Finish(reducer.total(), reduction.scale, reduction.offset);
}

}  // namespace upwell
