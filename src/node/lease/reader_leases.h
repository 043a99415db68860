// The sessions that readers have with this member: what each holds, and its one lease on all that.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <span>
#include <vector>

#include "base/counters.h"
#include "grid/cuts.h"
#include "node/access/access_control.h"
#include "rpc/caller.h"
#include "wire/ahead_methods.h"

namespace upwell {

// A session's lease promises that the cells of its holds stay as they are, and stay readable. It
// ends no later than this member's own, so whoever waits that out has waited for the readers too.
// Whatever would break the promise recalls the whole session, and waits until its client has ended
// it or the lease has run out. Holds outlast the lease, so that one message can renew them all, and
// so that a client whose clock has stopped is recalled too. If this member is paused with it, the
// alarm at the client's sentry does that.
class ReaderLeases {
 public:
  ReaderLeases(const LogView& log, Barriers& barriers, SecondClock& clock,
               const AccessControl& access, Caller& caller, Counters& counters);

  // Whether a write has lately had to wait for a lease on the chunk.
  bool IsContended(const ChunkKey& chunk) const { return contended_until_.contains(chunk); }
  // Whether writers are filling the cut's chunk step by step, and have not gone past the cut.
  bool IsAheadOfWriters(const Layout& layout, const Cut& cut) const;

  void Release(const pb::LeaseRequest& request);
  // Gives the session a hold on the cuts that lie before the step `until`, and renews
  // its lease. Outside a snapshot, those must be the newest and have no intent.
  void Grant(const pb::ReadRequest& request, const Account& account, std::span<const Cut> cuts,
             std::int64_t until, pb::ReadResponse& response);
  // Waits briefly for the session's standing call, which may have been overtaken.
  Task<> AwaitListener(std::uint64_t session);

  // Ends the sessions that hold these cells. They must have intents, so that none is held
  // meanwhile.
  Task<> EndOn(std::span<const Cut> cuts);
  // Ends those with a hold that could not be granted now: for a shard that this member no longer
  // serves, a dropped step, a removed array or snapshot, a changed breadth, or a right that is
  // gone.
  Task<> EndUnfounded();
  // On the committer, once it has applied `change`: waits until no lease contradicts its edits.
  // `before` is the catalog at some time before that, or null if it is not known.
  Task<> AwaitEndedEverywhere(const pb::Change& change, Version version, const Catalog* before);

  Answered<RecallMethod> AwaitRecall(const pb::RecallRequest& request);
  Answered<EndLeasesMethod> EndLeases(const pb::EndLeasesRequest& request);

  // Forgets what is over.
  Task<> Run();

 private:
  // The cells that one request brought.
  struct Hold {
    std::string snapshot;
    std::int64_t breadth = 0;
    Version since{};
    std::vector<std::pair<ChunkKey, Range>> steps;  // Of one array. Never empty.
  };
  struct Session {
    std::uint64_t term = 0;  // Tells it from an earlier one that the client knew by the same name.
    Account account;
    std::multimap<std::uint64_t, Hold> holds;  // By their guesses' numbers.
    MonotonicTime expiry = MonotonicTime::min();
    MonotonicTime kept_until;  // Unless its client listens.
    bool listening = false;
    bool recalled = false;         // It gets no hold and no lease again.
    std::uint64_t founded_in = 0;  // The `Era` in which its holds were last checked.
    int waiters = 0;
    Signal changed;
  };
  struct HeldSteps {
    Session* session = nullptr;
    std::uint64_t hold = 0;
    Range steps;
  };

  Session* Open(std::uint64_t id);
  void Add(Session& session, std::uint64_t number, Hold hold);
  void Drop(Session& session, std::uint64_t hold);
  std::uint64_t Era();
  bool IsFounded(const Hold& hold, const Account& account) const;
  bool IsFounded(Session& session);
  Task<> Age();
  Task<bool> EndAt(MemberId member, pb::EndLeasesRequest request, MonotonicTime deadline);
  void Recall(Session& session);
  Task<> End(std::vector<Session*> sessions);

  const LogView& log_;
  Barriers& barriers_;
  SecondClock& clock_;
  const AccessControl& access_;
  Caller& caller_;
  std::map<std::uint64_t, Session> sessions_;
  std::uint32_t terms_ = 0;
  Version older_than_leases_{};  // Every member that has a lease has applied the log this far.
  absl::flat_hash_map<ChunkKey, absl::InlinedVector<HeldSteps, 1>> held_;  // Outside snapshots.
  std::int64_t held_count_ = 0;
  absl::btree_map<ChunkKey, MonotonicTime> contended_until_;
  std::map<ArrayId, std::int64_t> last_staged_step_;  // Where chunks have several steps.
  std::uint64_t era_ = 0;
  std::pair<std::shared_ptr<const Catalog>, Version> era_of_;
  std::int64_t& granted_;
  std::int64_t& recalls_;
  std::int64_t& unanswered_recalls_;
};

}  // namespace upwell
