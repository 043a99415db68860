#include "log/state/quotas.h"

#include "base/status.h"
#include "grid/spec.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxQuotas = 10'000;

}  // namespace

Status ApplyQuota(const pb::Quota& quota, Quotas& quotas) {
  UPWELL_TRY(CheckName(quota.name()));
  if (!quota.has_bytes()) {
    quotas.Erase(quota.name());
    return {};
  }
  if (quota.bytes() < 0) return {Code::kInvalidArgument, "a quota cannot be negative"};
  if (quotas.size() >= kMaxQuotas && !quotas.contains(quota.name()))
    return Error(Code::kLimitExceeded, "a cluster may have {} quotas", kMaxQuotas);
  quotas.Set(quota.name(), quota.bytes());
  return {};
}

}  // namespace upwell
