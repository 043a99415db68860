// The calls of the public `Cluster` that wait for names and for groups' steps.
#include "api/handles.h"
#include "client/cluster/metadata.h"

namespace upwell {
namespace {

using Timeout = std::optional<std::chrono::milliseconds>;

// A group that has no arrays yet, or lacks members, gives nothing to wait on.
constexpr Duration kEmptyGroupPoll = 50ms;

// Each round waits for one array, and then looks at all again: a step may have been withdrawn from
// another meanwhile, or the group replaced.
Task<Status> AwaitGroupStep(Client& client, const std::string& group, const std::string& dim,
                            std::int64_t step, Duration timeout) {
  const MonotonicTime until = Now() + timeout;
  for (;;) {
    UPWELL_CO_LET(listing, co_await List(client, group));
    const auto steps = GroupSteps::Of(listing, dim);
    if (!steps.ok() && steps.code() != Code::kNotFound) co_return steps.status();
    const ArrayInfo* awaited = steps.ok() ? steps->Awaited(step) : nullptr;
    std::int64_t its_step = step;
    std::string why = steps.ok() ? steps->lack() : steps.status().message();
    if (steps.ok() && awaited == nullptr && why.empty()) {
      std::tie(awaited, its_step) = steps->AwaitedInNest(step);
      if (awaited != nullptr)
        why = fmt::format("'{}' has yet to reach its time", awaited->spec.name);
    }
    if (steps.ok() && awaited == nullptr && !steps->lacks_members()) co_return Status();
    if (Now() >= until) {
      co_return Error(Code::kTimedOut, "step {} of '{}' is not published yet{}", step, listing.name,
                      why.empty() ? "" : ": " + why);
    }
    if (awaited == nullptr) {
      co_await SleepUntil(std::min(until, Now() + kEmptyGroupPoll));
      continue;
    }
    // The array may not be one of the steps' at all, while the group is still being made.
    const Status status = co_await AwaitStep(client, ArrayId{awaited->id}, its_step,
                                             std::min(until, Now() + kLongestPoll));
    if (!status.ok() && status.code() != Code::kNotFound && status.code() != Code::kTimedOut) {
      co_return status;
    }
  }
}

}  // namespace

Status Cluster::Wait(const std::string& name, Timeout timeout) const {
  return state_->RunLong(
      [&](Client& client) { return AwaitName(client, name, Now() + WaitLimit(timeout)); });
}

Status Cluster::WaitForStep(const std::string& group, std::int64_t step, Timeout timeout,
                            const std::string& dim) const {
  return state_->RunLong(AwaitGroupStep, group, dim, step, WaitLimit(timeout));
}

}  // namespace upwell
