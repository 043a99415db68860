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
#include "client/cluster/sentries.h"
#include "rpc/caller.h"
#include "wire/messages.pb.h"

namespace upwell {

// A call that stands at a sentry. It does the recalling for a node that is paused with this
// process.
struct Alarm {
  std::uint64_t id = 0;
  Tripwire rung;  // Set once, before the sentry hears of it.
  // Once it stands: a node that has applied less may have lost its seat before that.
  std::optional<Version> settled_at;
  bool one_machine = false;
  Future<bool> ended;
};

// Lasts until its node recalls it, its alarm rings or a connection of theirs breaks, and is then
// replaced. It belongs to its client's runtime, but for `IsLeasedAt`.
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

  bool IsTripped() const;

  std::uint64_t id_ = 0;
  NodeId node_{};
  std::string address_;
  std::uint64_t term_ = 0;  // Zero until its node has answered.
  Tripwire recalled_;       // These two are set once, before any lease.
  std::shared_ptr<Alarm> alarm_;
  std::atomic<MonotonicTime> expiry_ = MonotonicTime::min();
  bool ended_ = false;
  bool renewing_ = false;
  struct {
    MonotonicTime sent;
    MonotonicTime until;
    Version unconfirmed_at{};
  } offer_{};                // The last lease from its node, which counts only with a word.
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
  Sessions(Runtime& runtime, Caller& caller, ClusterView& view, Sentries& sentries)
      : runtime_(runtime), caller_(caller), view_(view), sentries_(sentries) {}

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

  // The newest word, or question for one, and the newest from another group than that.
  class LastOfTwoGroups {
   public:
    struct Entry {
      std::uint32_t group = 0;
      MonotonicTime sent = MonotonicTime::min();
      MonotonicTime until = MonotonicTime::min();
      Version settled_at{};
      NodeId node{};
    };

    void Add(const Entry& entry);
    const Entry& ApartFrom(std::uint32_t group) const {
      return last_.group != group ? last_ : other_;
    }

   private:
    Entry last_;
    Entry other_;
  };

  static constexpr std::int64_t kTurns = 24;  // With a batch each, they keep a thread busy.

  std::shared_ptr<Session> With(NodeId node, const std::string& address);
  // Call as a request leaves that may bring a lease. Gives whether the node has a sentry.
  bool Expect(NodeId node);
  Task<> AskIfAlone(NodeId node, NodeId sentry);
  Task<> Stand(NodeId sentry, std::shared_ptr<Alarm> alarm);
  void Note(const std::shared_ptr<Session>& session, MonotonicTime sent,
            const pb::ReadResponse& response);
  void Hear(NodeId node, MonotonicTime sent, const pb::Word& word);
  bool Confirm(Session& session);
  void Extend(Session& session, MonotonicTime from, MonotonicTime until);
  Task<> Listen(std::shared_ptr<Session> session);
  Task<> AskToRenew(std::shared_ptr<Session> session);
  void End(Session& session);

  Runtime& runtime_;
  Caller& caller_;
  ClusterView& view_;
  Sentries& sentries_;
  std::map<NodeId, std::shared_ptr<Alarm>> alarms_;  // By their sentries.
  LastOfTwoGroups asked_;
  LastOfTwoGroups heard_;
  std::vector<std::shared_ptr<Session>> offered_;  // They still lack a word as new as their offer.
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
