#include "client/cluster/group_wait.h"

#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "wire/group_wait_method.h"

namespace upwell {

Task<Result<bool>> AwaitGroupAtNodes(Client& client, std::string group, std::string dim,
                                     std::int64_t step, MonotonicTime until) {
  pb::AwaitGroupRequest request;
  request.set_group(std::move(group));
  request.set_dim(std::move(dim));
  request.set_step(step);
  for (MonotonicTime now = Now(); now < until; now = Now()) {
    const Duration hold = std::min(until - now, kLongestPoll);
    request.set_wait_ms(std::chrono::ceil<std::chrono::milliseconds>(hold).count());
    const Version known = client.view().catalog_position();
    const auto response = co_await AskAnyNode<AwaitGroupMethod>(client, request, "wait", hold);
    if (response.code() == Code::kInvalidArgument) break;
    UPWELL_CO_TRY(response);
    if (response->verdict() == pb::AwaitGroupResponse::VERDICT_NOT_YET) continue;
    if (response->verdict() != pb::AwaitGroupResponse::VERDICT_PUBLISHED) break;
    UPWELL_CO_TRY(client.view().NoteCatalog(Version{response->position()}, known));
    co_return true;
  }
  co_return false;
}

}  // namespace upwell
