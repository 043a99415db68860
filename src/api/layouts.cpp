// The public calls for second layouts.
#include "client/catalog/layouts.h"

#include "api/handles.h"
#include "base/status.h"

namespace upwell {
namespace {

Status CheckNoSnapshot(const Array::State& array) {
  if (!array.snapshot) return {};
  return {Code::kInvalidArgument, "a snapshot's layouts cannot be changed; open the array itself"};
}

}  // namespace

Status Array::AddLayout(const std::vector<std::int64_t>& chunks, bool wait) const {
  UPWELL_TRY(CheckNoSnapshot(*state_));
  const ArrayId array = state_->reader->array_id();
  UPWELL_TRY(state_->cluster->RunChange(upwell::AddLayout, array, chunks));
  const Status built = wait ? state_->cluster->RunLong(AwaitLayout, array, chunks) : Status();
  if (built.code() != Code::kUnavailable) return built;
  return Error(Code::kOutcomeUnknown, "the layout was added, but may not be built yet: {}",
               built.message());
}

Status Array::RemoveLayout(const std::vector<std::int64_t>& chunks) const {
  UPWELL_TRY(CheckNoSnapshot(*state_));
  UPWELL_TRY(state_->cluster->RunChange(upwell::RemoveLayout, state_->reader->array_id(), chunks));
  std::ignore = Refresh();
  return {};
}

}  // namespace upwell
