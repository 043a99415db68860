#include "api/declared_fill.h"

#include <algorithm>

#include "base/status.h"
#include "client/cluster/metadata.h"
#include "grid/attribute_numbers.h"

namespace upwell {
namespace {

bool WouldShowZeros(const ArrayInfo& array, const Attributes& set) {
  const ArraySpec& spec = array.spec;
  // Written steps may have gaps, and more may follow. `missing_value` speaks only of stored cells.
  const bool awaits_cells = spec.shape[array.order_dim] == 0 || !array.unwritten.empty() ||
                            (set.contains("_FillValue") && !spec.attached);
  const std::string zero(spec.fill_value.size(), '\0');
  if (!awaits_cells || spec.fill_value != zero || spec.dtype == "bool") return false;
  if (!MarkersOf(spec.attributes, spec.dtype).empty()) return false;  // Its maker chose zero.
  const std::vector<std::string> markers = MarkersOf(set, spec.dtype);
  return !markers.empty() && std::ranges::count(markers, zero) == 0;
}

}  // namespace

Task<Status> CheckDeclaredFills(Client& client, const Transaction& transaction) {
  for (const Edit& one : transaction.edits) {
    const auto* edit = std::get_if<edit::SetAttributes>(&one);
    if (edit == nullptr || edit->array == 0 || MarkersOf(edit->set, "float64").empty()) continue;
    UPWELL_CO_LET(array, co_await RefreshArray(client, ArrayId{edit->array}));
    if (const auto facts = array->facts(); WouldShowZeros(facts->info, edit->set)) {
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
