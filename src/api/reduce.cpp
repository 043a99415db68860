// Reductions in the C++ and C interfaces.
#include "client/read/reduce.h"

#include <fmt/ranges.h>

#include "api/c_handles.h"
#include "api/coding.h"
#include "api/handles.h"
#include "grid/partials.h"

namespace upwell {
namespace {

std::vector<int> DimsOf(DimMask mask) {
  std::vector<int> dims;
  for (int dim = 0; mask != 0; ++dim, mask >>= 1U) {
    if ((mask & 1U) != 0) dims.push_back(dim);
  }
  return dims;
}

}  // namespace

Result<Reduced> Array::Reduce(const Box& box, const Reduction& reduction,
                              ReadOptions options) const {
  // The first I/O thread renews snapshots, and a large reduction takes one.
  UPWELL_TRY(state_->cluster->pool->Io(0));
  state_->NoteRead({&box, 1}, options);
  const auto reduce = [&](const Reduction& rule) {
    return state_->cluster->Run(upwell::Reduce, *state_->reader, box, rule,
                                Version{options.shape_version});
  };
  if (!reduction.decode) return reduce(reduction);
  UPWELL_LET(before, Refresh());
  UPWELL_LET(rule, WithCoding(reduction, before->spec));
  UPWELL_LET(reduced, reduce(rule));
  if (state_->reader->snapshot()) return reduced;
  UPWELL_LET(after, Refresh());
  // Restarts count the changes of meaning, also one that a later edit has undone.
  if (after->spec.attributes == before->spec.attributes && after->restarts == before->restarts)
    return reduced;
  // The cells may be of either side of that edit.
  const Cluster cluster(state_->cluster);
  UPWELL_LET(snapshot, cluster.TakeSnapshot(after->id));
  UPWELL_LET(frozen, cluster.OpenArray(after->id, &snapshot));
  return frozen.Reduce(box, reduction, options);
}

}  // namespace upwell

upwell_code upwell_reduce(const upwell_array* array, const upwell_box* box, const char* statistic,
                          int over, const double* weights, size_t weight_count, int weight_dims,
                          double* values, size_t value_count) {
  using namespace upwell;  // NOLINT: C's functions stand outside it.
  return Report({array, box, statistic}, [&]() -> Status {
    UPWELL_LET(where, BoxOf(*array, *box, array->opened->spec.dtype.c_str(), values, value_count));
    constexpr std::array<std::string_view, 6> kNames{"sum", "mean", "min", "max", "count", "std"};
    const auto* name = std::ranges::find(kNames, statistic);
    if (name == kNames.end()) {
      return Error(Code::kInvalidArgument, "there is no statistic '{}'; choose from {}", statistic,
                   fmt::join(kNames, ", "));
    }
    Reduction reduction{.statistic = static_cast<Statistic>(name - kNames.begin()),
                        .over = DimsOf(over)};
    if (weights != nullptr) {
      reduction.weights = {weights, weight_count};
      reduction.weight_dims = DimsOf(weight_dims);
    }
    const std::int64_t cells = Along(where, ~static_cast<DimMask>(over)).cell_count();
    if (std::cmp_not_equal(cells, value_count)) {
      return Error(Code::kInvalidArgument, "the result has {} values, but there is room for {}",
                   cells, value_count);
    }
    UPWELL_LET(reduced, array->array.Reduce(where, reduction));
    std::ranges::copy(reduced.values, values);
    return {};
  });
}
