// Tells readers how to spread over the holders of their tiles, and whether this node is behind.
#pragma once

#include "node/common/options.h"
#include "node/read/read_plan.h"
#include "placement/load_meter.h"
#include "rpc/caller.h"
#include "wire/holder_methods.h"

namespace upwell {

class Spreader {
 public:
  Spreader(const LogView& log, const NodeOptions& options, Caller& caller, MemoryCache& memory)
      : log_(log), options_(options), caller_(caller), memory_(memory) {}

  // Counts the request. If the answer then says `redirect`, it is to have no cells.
  void Advise(const pb::ReadRequest& request, const ReadPlan& plan, pb::ReadResponse& response);

  // Trades this node's load for the mean, which the committer works out in `Share`.
  Task<> Run();
  Answered<ShareLoadMethod> Share(const pb::Load& request);

 private:
  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  MemoryCache& memory_;
  LoadMeter meter_{options_.least_crowd};
  std::map<MemberId, pb::Load> loads_;
};

}  // namespace upwell
