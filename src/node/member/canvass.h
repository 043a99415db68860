// Collects the words of the log's witnesses, for a node that starts.
#pragma once

#include <map>
#include <set>

#include "node/common/options.h"
#include "node/member/log_witness.pb.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "wire/peer_methods.h"

namespace upwell {

using WitnessMethod = PeerMethod<116, pb::Empty, pb::WitnessResponse>;

// The first witness that is up asks all the others. They ask only the first few, which pass on what
// they have heard. So a full restart opens a few connections for each node, not one for each pair.
class Canvass {
 public:
  // It notes in `heard` whether each witness is sure, and sets `runs` once one of them runs.
  Canvass(const LogView& log, const NodeOptions& options, Caller& caller,
          std::map<NodeId, bool>& heard, Future<bool> runs)
      : log_(log), options_(options), caller_(caller), heard_(heard), runs_(std::move(runs)) {}

  // Goes on until it is cancelled. A new node has no `own` id.
  Task<> Run(std::set<NodeId> witnesses, NodeId own);

  void PassOn(pb::WitnessResponse& word) const;

 private:
  Task<> Ask(NodeId node);
  void Hear(const pb::WitnessResponse& word);
  bool ComesEarlier(NodeId node) const;

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  std::map<NodeId, bool>& heard_;
  Future<bool> runs_;
  NodeId own_{};
  std::set<NodeId> awaited_;                           // Those whose first call has yet to end.
  MonotonicTime served_until_ = MonotonicTime::min();  // By an earlier node, which asks for it.
};

}  // namespace upwell
