// The public calls for second layouts.
#include "client/catalog/layouts.h"

#include "api/handles.h"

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
  UPWELL_TRY(state_->cluster->RunChange([&](Client& client, bool* in_doubt) {
    return upwell::AddLayout(client, array, chunks, in_doubt);
  }));
  if (!wait) return {};
  // A wait may be long, and must not keep a lane from reads.
  return state_->cluster->RunOnIoThread(state_->cluster->pool->NextIoNumber(), [&](Client& client) {
    return AwaitLayout(client, array, chunks);
  });
}

Status Array::RemoveLayout(const std::vector<std::int64_t>& chunks) const {
  UPWELL_TRY(CheckNoSnapshot(*state_));
  UPWELL_TRY(state_->cluster->RunChange([&](Client& client, bool* in_doubt) {
    return upwell::RemoveLayout(client, state_->reader->array_id(), chunks, in_doubt);
  }));
  std::ignore = Refresh();
  return {};
}

}  // namespace upwell
