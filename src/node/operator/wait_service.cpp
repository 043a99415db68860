#include "node/operator/wait_service.h"

#include <algorithm>

#include "node/access/access_control.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxTotals = 16'384;
constexpr std::size_t kMaxJobBytes = 64;
constexpr std::size_t kMaxListedBytes = 512 << 10;

}  // namespace

Answered<ReportWaitMethod> WaitService::Report(const pb::WaitReport& report, const Call& call) {
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  const auto array = log_.state().catalog->Find(ArrayId{report.array()});
  if (!array || !rights.MayRead(array->spec.name)) co_return Answer<pb::Empty>{};
  if (totals_.size() >= kMaxTotals) ForgetOlderHalf();
  Total& total =
      totals_[{report.job().substr(0, kMaxJobBytes), call.from->account.user, array->spec.name}];
  AddWaits(report, total.sum);
  total.reported_at = Now();
  co_return Answer<pb::Empty>{};
}

void WaitService::ForgetOlderHalf() {
  std::vector<MonotonicTime> times;
  times.reserve(totals_.size());
  for (const auto& [key, total] : totals_) times.push_back(total.reported_at);
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  std::erase_if(totals_, [&](const auto& entry) { return entry.second.reported_at <= *middle; });
}

// If they do not all fit, the most recent are listed.
Answered<WaitsMethod> WaitService::List(const pb::WaitsRequest& request, const Call& call) {
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  std::vector<const decltype(totals_)::value_type*> chosen;
  for (const auto& entry : totals_) {
    const Key& key = entry.first;
    if ((request.job().empty() || request.job() == key.job) &&
        (request.user().empty() || request.user() == key.user) && rights.MayRead(key.array)) {
      chosen.push_back(&entry);
    }
  }
  std::ranges::sort(chosen, std::greater(),
                    [](const auto* entry) { return entry->second.reported_at; });
  Answer<pb::WaitsResponse> answer;
  for (std::size_t bytes = 0; const auto* entry : chosen) {
    const auto& [key, total] = *entry;
    pb::WaitsResponse::Row& row = *answer.message.add_rows();
    row.set_user(key.user);
    row.set_array(key.array);
    *row.mutable_sum() = total.sum;
    row.mutable_sum()->set_job(key.job);
    row.set_quiet_ns((Now() - total.reported_at).count());
    if ((bytes += row.ByteSizeLong()) > kMaxListedBytes) break;
  }
  co_return answer;
}

}  // namespace upwell
