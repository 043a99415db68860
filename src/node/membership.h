// This node's own way into the cluster, back into it, and out.
#pragma once

#include "node/appender.h"

namespace upwell {

class Membership {
 public:
  // Must be the follower's first observer, since it sets `NodeContext::self`.
  Membership(NodeContext& node, Follower& follower, Appender& appender);

  // Reads the log, or founds the cluster if there is none, and checks that the directory and the
  // archive are this cluster's. Waits out faults that may pass.
  Task<Status> Open();

  // Registers, and again whenever this member is expelled, until `stop` is set or the node is
  // drained.
  Task<Result<NodeExit>> Run(Future<bool> stop);

  bool stopping() const { return stopping_; }

 private:
  Task<Status> TryOpen();
  Task<Status> Found(bool directory_is_used);
  Task<> Register();
  pb::Record Registration() const;
  Task<> HandOver();
  // Through the committer, or straight to the log if that fails.
  Task<> Log(std::vector<pb::Record> records);

  NodeContext& node_;
  Follower& follower_;
  Appender& appender_;
  bool snapshot_loaded_ = false;
  bool empty_disk_ = false;
  bool stopping_ = false;
  NodeId id_{};  // Known once it has registered.
  std::uint64_t nonce_ = 0;
};

}  // namespace upwell
