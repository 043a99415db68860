// Tells readers how to spread over the holders of their tiles, by this node's load and the mean.
#pragma once

#include "node/common/options.h"
#include "node/read/read_plan.h"
#include "placement/load_meter.h"
#include "rpc/caller.h"
#include "wire/holder_methods.h"

namespace upwell {

class Spreader {
 public:
  Spreader(const LogView& log, const NodeOptions& options, Counters& counters, Caller& caller,
           MemoryCache& memory)
      : log_(log),
        options_(options),
        caller_(caller),
        memory_(memory),
        peer_sent_bytes_(counters["peer_sent_bytes"]) {}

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
  const std::int64_t& peer_sent_bytes_;
  std::int64_t counted_bytes_ = 0;
  LoadMeter meter_{options_.least_crowd};
  std::map<MemberId, double> loads_;
};

}  // namespace upwell
