// Remembers how long jobs said they waited, for after they have ended.
#pragma once

#include <map>

#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/wait_methods.h"

namespace upwell {

// In memory alone. At its limit, it forgets the half that has been quiet longest.
class WaitService {
 public:
  explicit WaitService(const LogView& log) : log_(log) {}

  Answered<ReportWaitMethod> Report(const pb::WaitReport& report, const Call& call);
  // Only of the arrays that the caller may read.
  Answered<WaitsMethod> List(const pb::WaitsRequest& request, const Call& call);

 private:
  struct Key {
    std::string job;
    std::string user;
    std::string array;
    auto operator<=>(const Key&) const = default;
  };
  struct Total {
    pb::WaitReport sum;
    MonotonicTime reported_at;
  };

  void ForgetOlderHalf();

  const LogView& log_;
  std::map<Key, Total> totals_;
};

}  // namespace upwell
