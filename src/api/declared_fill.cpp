#include "api/declared_fill.h"

#include <algorithm>

#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/read/reduce.h"
#include "client/write/tickets.h"
#include "grid/attribute_numbers.h"
#include "grid/coverage.h"
#include "grid/cuts.h"
#include "grid/packed_fill.h"

namespace upwell {
namespace {

bool HasUnwrittenSteps(const ArrayInfo& array) {
  return array.spec.shape[array.order_dim] == 0 || !array.unwritten.empty();
}

bool FillsWithZero(const ArraySpec& spec) {
  return spec.fill_value.find_first_not_of('\0') == std::string::npos;
}

bool GetsBarePacking(ArraySpec spec, const edit::SetAttributes& edit) {
  if (UnpacksItsFill(spec)) return false;
  for (const std::string& key : edit.erase) spec.attributes.erase(key);
  for (const auto& [key, text] : edit.set) spec.attributes[key] = text;
  return IsBarePacking(spec.attributes, spec.dtype) && UnpacksItsFill(spec);
}

Box BoxOfShape(const std::vector<std::int64_t>& shape) {
  Box box;
  for (const std::int64_t extent : shape) box.push_back({0, extent});
  return box;
}

// All of the array's cells, once the transaction has resized it.
Box GrownBox(const ArrayInfo& array, const Transaction& transaction) {
  std::vector<std::int64_t> shape = array.spec.shape;
  const auto grow = [&](const std::vector<std::int64_t>& to) {
    for (std::size_t dim = 0; dim < std::min(shape.size(), to.size()); ++dim)
      shape[dim] = std::max(shape[dim], to[dim]);
  };
  grow(ShapesIn(transaction.tickets)[array.id]);
  for (const Edit& one : transaction.edits) {
    const auto* resize = std::get_if<edit::Resize>(&one);
    if (resize != nullptr && resize->array == array.id) grow(resize->shape);
  }
  return BoxOfShape(shape);
}

// The nodes count them, in slabs that need no snapshot.
Task<Result<bool>> HoldsFill(Client& client, const ArrayInfo& array, const RangeSet& steps) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{array.id}));
  Reduction values{
      .statistic = Statistic::kCount, .decode = false, .missing = {array.spec.fill_value}};
  Box box = BoxOfShape(array.spec.shape);
  for (int dim = 0; dim < box.rank(); ++dim) values.over.push_back(dim);
  box[array.order_dim] = {0, 1};
  if (steps.empty() || box.cell_count() == 0) co_return false;
  const std::int64_t slab =
      std::max<std::int64_t>(kMaxChunksPerWrite / Cuts(reader->layout(), box).size(), 1);
  for (const Range& run : steps.Ranges()) {
    for (std::int64_t start = run.start; start < run.stop; start += slab) {
      box[array.order_dim] = {start, std::min(start + slab, run.stop)};
      UPWELL_CO_LET(counted, co_await Reduce(client, *reader, box, values));
      if (counted.integers.front() != box.cell_count()) co_return true;
    }
  }
  co_return false;
}

// A cell is surely written if the transaction writes it, or if it does not hold the fill.
Task<Result<bool>> MayLeaveUnwritten(Client& client, const ArrayInfo& array,
                                     const Transaction& transaction) {
  const int axis = array.order_dim;
  Box all = GrownBox(array, transaction);
  if (array.late || all[axis].stop == 0) co_return true;  // Its run's appends may leave it out.
  std::vector<Box> boxes = BoxesIn(transaction.tickets, array.id);
  for (const BoxWrite& write : transaction.writes) {
    if (write.array == array.id) boxes.push_back(write.box);
  }
  const RangeSet left =
      RangeSet(0, all[axis].stop) - RangeSet::Of(array.dropped) - CoveredSteps(all, axis, boxes);
  if (left.empty()) co_return false;
  all[axis].stop = array.spec.shape[axis];
  if (left.stop() > all[axis].stop || all != BoxOfShape(array.spec.shape) ||
      !(left & RangeSet::Of(array.unwritten)).empty()) {
    co_return true;
  }
  co_return co_await HoldsFill(client, array, left);
}

bool WouldShowZeros(const ArrayInfo& array, const Attributes& set) {
  const ArraySpec& spec = array.spec;
  // Written steps may have gaps, and more may follow. `missing_value` speaks only of stored cells.
  const bool awaits_cells =
      HasUnwrittenSteps(array) || (set.contains("_FillValue") && !spec.attached);
  const std::string zero(spec.fill_value.size(), '\0');
  if (!awaits_cells || !FillsWithZero(spec) || spec.dtype == "bool") return false;
  if (!MarkersOf(spec.attributes, spec.dtype).empty()) return false;  // Its maker chose zero.
  const std::vector<std::string> markers = MarkersOf(set, spec.dtype);
  return !markers.empty() && std::ranges::count(markers, zero) == 0;
}

}  // namespace

Task<Status> CheckDeclaredFills(Client& client, const Transaction& transaction) {
  for (const Edit& one : transaction.edits) {
    const auto* edit = std::get_if<edit::SetAttributes>(&one);
    if (edit == nullptr || edit->array == 0) continue;
    if (MarkersOf(edit->set, "float64").empty() && !IsBarePacking(edit->set, "int64")) continue;
    UPWELL_CO_LET(array, co_await RefreshArray(client, ArrayId{edit->array}));
    const auto facts = array->facts();
    if (IsBarePacking(edit->set, "int64") && GetsBarePacking(facts->info.spec, *edit)) {
      UPWELL_CO_LET(has_gaps, co_await MayLeaveUnwritten(client, facts->info, transaction));
      if (has_gaps) {
        co_return Error(
            Code::kInvalidArgument,
            "'{}' may have unwritten cells, which would be unpacked to values; give its packing "
            "when you create it, or together with all of its cells. Or set _FillValue to its "
            "fill_value as well, or if that count is a value, name another in missing_value",
            facts->info.spec.name);
      }
    }
    if (WouldShowZeros(facts->info, edit->set)) {
      co_return Error(
          Code::kInvalidArgument,
          "the unwritten cells of '{}' would read as zero, and not as missing; give "
          "this marker as the fill_value when you create the array, or mark cells that are "
          "stored already with the attribute missing_value",
          facts->info.spec.name);
    }
  }
  co_return Status();
}

}  // namespace upwell
