// Lets a node that finds the log gone back tell the nodes that run on it.
#pragma once

#include <map>

#include "node/common/exit.h"
#include "node/common/options.h"
#include "node/member/log_witness.pb.h"
#include "node/replica/follower.h"
#include "node/replica/log_bookmark.h"

namespace upwell {

using ObjectionMethod = PeerMethod<117, pb::Objection, pb::Empty>;

// A node that is told stops if the log is still too short. A log that has outgrown the lost part
// may have acknowledged writes of its own, so from then on `status` only reports it.
class Objections {
 public:
  Objections(const LogView& log, const NodeOptions& options, Caller& caller, ExitSignal& exit,
             Follower& follower, const LogBookmark& bookmark)
      : log_(log),
        options_(options),
        caller_(caller),
        exit_(exit),
        follower_(follower),
        bookmark_(bookmark) {}

  // Call after a start has failed. Does nothing unless the bookmark's check was the cause.
  Task<> Raise(Status failure);
  Answered<ObjectionMethod> Hear(const pb::Objection& objection);

  // One for each node that has objected, until it registers again or is drained.
  std::vector<std::string> Problems() const;

 private:
  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  ExitSignal& exit_;
  Follower& follower_;
  const LogBookmark& bookmark_;
  std::map<NodeId, MemberId> objectors_;  // With the newest member of each at that time.
};

}  // namespace upwell
