// Lends this process's clock to the nodes, whose own may have stood still during a pause.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/sabotage.h"
#include "base/time.h"
#include "client/cluster/guarded.h"
#include "wire/messages.pb.h"

namespace upwell {

// See node/replica/second_clock.h. Thread-safe.
class NodeClocks {
 public:
  // `sent` must be after the read began, and is what any lease in the answer counts from.
  void Lend(NodeId node, MonotonicTime sent, pb::ReadRequest& request) const {
    known_.With([&](auto& known) {
      const auto found = known.find(node);
      if (found == known.end()) return;
      const auto& [clock, at] = found->second;
      const Duration since = Sabotaged("lend-stopped-clock") ? 0ns : std::max(sent - at, 0ns);
      request.mutable_clock()->set_member(clock.member());
      // The eighth covers a node's clock that runs 10% faster.
      request.mutable_clock()->set_reading_ns(clock.reading_ns() + (since + since / 8).count());
    });
  }

  void Note(NodeId node, MonotonicTime sent, const pb::ReadResponse& response) {
    if (!response.has_clock()) return;
    known_.With([&](auto& known) { known[node] = {response.clock(), sent}; });
  }

 private:
  Guarded<std::map<NodeId, std::pair<pb::ClockReading, MonotonicTime>>> known_;
};

}  // namespace upwell
