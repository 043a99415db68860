// Passes the stored log down a tree of nodes, to those that are starting.
#pragma once

#include <deque>
#include <map>

#include "base/single_flight.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "runtime/log_store.h"
#include "wire/peer_methods.h"

namespace upwell {

using LogPageMethod =
    PeerMethod<120, pb::FollowRequest, pb::FollowResponse, Channel::kBulk, IfAbandoned::kCancel>;

// The batches that came with the reply.
Result<std::vector<Bytes>> BatchesOf(const Reply<pb::FollowResponse>& reply);

// A page is what one read of etcd gives. A node asks its parent for it, and keeps it for a few
// seconds for its own children. So etcd sends the log about once, however many nodes start.
class LogPages {
 public:
  using Page = std::vector<Bytes>;

  LogPages(const LogView& log, const NodeOptions& options, LogStore& log_store, Caller& caller)
      : log_(log), options_(options), log_store_(log_store), caller_(caller) {}

  // Whether the log so far shows enough nodes for a tree.
  bool HasTree() const {
    return std::ssize(log_.state().nodes) > options_.limits.relay_group_nodes;
  }
  // Batches from `first` on, or none. They may be of a log that etcd no longer has, so nothing may
  // rest on them until a batch from etcd has been found to follow them.
  Task<Page> Read(std::uint64_t first);

  Answered<LogPageMethod> Serve(const pb::FollowRequest& request);

 private:
  struct Kept {
    std::uint64_t first = 0;
    Page page;
    MonotonicTime until;
  };

  std::vector<std::string> Ancestors() const;
  Task<Page> Fetch(std::uint64_t first);
  Task<Result<Page>> AskFor(std::uint64_t first, std::string address);
  Page Keep(std::uint64_t first, Page page);
  void DropOldest();
  Task<> Expire();

  const LogView& log_;
  const NodeOptions& options_;
  LogStore& log_store_;
  Caller& caller_;
  std::deque<Kept> kept_;
  std::int64_t kept_bytes_ = 0;
  std::map<std::string, MonotonicTime> silent_until_;
  SingleFlight<std::uint64_t, Page> fetches_;
  Scope expiry_;
};

}  // namespace upwell
