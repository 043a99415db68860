#include "api/declared_fill.h"

#include <algorithm>

#include "base/status.h"
#include "client/cluster/metadata.h"
#include "grid/attribute_numbers.h"
#include "grid/packed_fill.h"

namespace upwell {
namespace {

bool HasUnwrittenSteps(const ArrayInfo& array) {
  return array.spec.shape[array.order_dim] == 0 || !array.unwritten.empty();
}

bool FillsWithZero(const ArraySpec& spec) {
  return spec.fill_value.find_first_not_of('\0') == std::string::npos;
}

bool WouldShowOffset(const ArrayInfo& array, const Attributes& set) {
  const ArraySpec& spec = array.spec;
  return HasUnwrittenSteps(array) && FillsWithZero(spec) && IsBarePacking(set, spec.dtype) &&
         !IsBarePacking(spec.attributes, spec.dtype) &&
         MarkersOf(spec.attributes, spec.dtype).empty();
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
    const bool brings_cells =
        !transaction.tickets.empty() ||
        std::ranges::count(transaction.writes, edit->array, &BoxWrite::array) > 0;
    if (!brings_cells && WouldShowOffset(facts->info, edit->set)) {
      co_return Error(
          Code::kInvalidArgument,
          "the unwritten cells of '{}' would be unpacked to values; give its packing "
          "or a fill_value other than zero when you create it, or write its cells first",
          facts->info.spec.name);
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
