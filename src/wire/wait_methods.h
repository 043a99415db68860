// The calls by which jobs tell of their waits, and operators ask about them.
#pragma once

#include <algorithm>

#include "wire/messages.pb.h"
#include "wire/method.h"
#include "wire/waits.pb.h"

namespace upwell {

// Gets no answer, and goes by any connection that is open.
using ReportWaitMethod = Method<42, pb::WaitReport, pb::Empty, Access::kRead, Channel::kControl>;
using WaitsMethod =
    Method<43, pb::WaitsRequest, pb::WaitsResponse, Access::kRead, Channel::kControl>;

inline constexpr int kReportedTiers = 3;

// `sum` is empty, or has every tier. The numbers are a client's word, so they may be anything.
inline void AddWaits(const pb::WaitReport& report, pb::WaitReport& sum) {
  const auto add = [](const auto& from, auto& to) {
    to.Resize(kReportedTiers, 0);
    for (int tier = 0; tier < std::min(from.size(), kReportedTiers); ++tier)
      to[tier] = std::min(to[tier] + std::clamp<std::int64_t>(from[tier], 0, INT64_MAX / 2),
                          INT64_MAX / 2);
  };
  add(report.reads(), *sum.mutable_reads());
  add(report.waited_ns(), *sum.mutable_waited_ns());
}

}  // namespace upwell
