// A client's sessions with nodes. Each has one lease, on all the cells that it holds there.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/scope.h"
#include "base/semaphore.h"
#include "client/cluster/cluster_view.h"
#include "rpc/caller.h"
#include "wire/messages.pb.h"

namespace upwell {

// Lasts until its node recalls it or their connection breaks, and is then replaced. It belongs to
// its client's runtime, but for `IsLeasedAt`.
class Session {
 public:
  // Whether the cells of its holds are still the newest. `now` must be after the read began. Any
  // thread may ask.
  bool IsLeasedAt(MonotonicTime now) const;

  MonotonicTime expiry() const { return expiry_; }
  bool ended() const { return ended_; }
  // Counts a read that used this many of its node's bytes. The node hears with the next request.
  void NoteRead(std::int64_t bytes, bool already_there);

 private:
  friend class Sessions;
  friend class Guess;

  std::uint64_t id_ = 0;
  NodeId node_{};
  std::string address_;
  std::uint64_t term_ = 0;  // Zero until its node has answered.
  Tripwire recalled_;       // Set once, before any lease.
  std::atomic<MonotonicTime> expiry_ = MonotonicTime::min();
  bool ended_ = false;
  bool renewing_ = false;
  pb::LeaseRequest report_;  // What its node has yet to hear.
};

// What a node's answer to a guess has promised.
struct GrantedHold {
  std::shared_ptr<Session> session;
  bool is_final = false;       // Otherwise it is a helper's, and a member may hold the cells.
  bool awaits_writes = false;  // It would hold the rest once writers are done with it.
  std::int64_t until = 0;      // It holds the steps before this one.
  std::int64_t breadth = 0;
};

// Belongs to one runtime.
class Sessions {
 public:
  Sessions(Runtime& runtime, Caller& caller, ClusterView& view)
      : runtime_(runtime), caller_(caller), view_(view) {}

  // How long its leases have lately been good for.
  Duration lease() const { return lease_; }

  // Random, and fixed.
  std::uint64_t phase() const { return phase_; }

  // A reader's turn to guess, in the order of need. Under overload the queue thus forms here, where
  // it takes none of the nodes' memory and delays no lease or real read. A turn ends by itself
  // after a while, so that guesses which wait for an archive or a sick node hold few others up.
  Task<std::shared_ptr<Scope>> AwaitTurn(MonotonicTime needed);

  // Asks for a new lease, unless that is under way. Waits for nothing.
  void Renew(const std::shared_ptr<Session>& session);
  // Tells the session's node of reads and releases now, since no further guess may follow.
  void Report(Session& session);

 private:
  friend class Guess;

  static constexpr std::int64_t kTurns = 24;  // With a batch each, they keep a thread busy.

  std::shared_ptr<Session> With(NodeId node, const std::string& address);
  void Note(const std::shared_ptr<Session>& session, MonotonicTime sent,
            const pb::ReadResponse& response);
  Task<> Listen(std::shared_ptr<Session> session);
  Task<> AskToRenew(std::shared_ptr<Session> session);
  void End(Session& session);

  Runtime& runtime_;
  Caller& caller_;
  ClusterView& view_;
  std::map<NodeId, std::shared_ptr<Session>> open_;
  const std::uint64_t phase_ = runtime_.Random();
  std::uint64_t guesses_ = 0;
  Duration lease_ = 550ms;  // At first, what a cluster grants by default.
  Semaphore turns_{kTurns};
  Scope tasks_;
};

// One fetch of cells that nobody waits for yet. Destroying it releases its holds, so no thread may
// rely on them by then. Belongs to the sessions' runtime.
class Guess {
 public:
  explicit Guess(Sessions& sessions) : sessions_(sessions), number_(++sessions.guesses_) {}
  Guess(const Guess&) = delete;
  Guess& operator=(const Guess&) = delete;
  ~Guess();

  // Makes `request` ask that node for a hold. Pass what it gives to `Accept`.
  std::shared_ptr<Session> Ask(NodeId node, const std::string& address, pb::ReadRequest& request);
  // `sent` is when the request left, because its answer may have been on the way for any time.
  GrantedHold Accept(std::shared_ptr<Session> session, MonotonicTime sent,
                     const pb::ReadResponse& response);

 private:
  Sessions& sessions_;
  const std::uint64_t number_;
  std::vector<std::shared_ptr<Session>> asked_;
};

}  // namespace upwell
