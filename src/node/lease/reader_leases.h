// The leases that this member has given to readers, and how it gets them back.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <span>
#include <vector>

#include "base/counters.h"
#include "grid/cuts.h"
#include "node/access/access_control.h"
#include "rpc/caller.h"
#include "wire/ahead_methods.h"

namespace upwell {

// In the snapshot of that name, or with none in the present. Null if there is no such array.
std::shared_ptr<const ArrayEntry> FindIn(const Catalog& catalog, ArrayId array,
                                         const std::string& snapshot);

// A reader's lease promises that some cells stay as they are, and stay readable. It ends no later
// than this member's own, so whoever waits that out has waited for the readers too. Whatever would
// break the promise sooner first recalls the lease, and waits until it is given back or runs out.
class ReaderLeases {
 public:
  ReaderLeases(const LogView& log, Barriers& barriers, const AccessControl& access, Caller& caller,
               Counters& counters);

  // Gives the lease's length, or zero for none. Outside a snapshot, the cells must be written, be
  // the newest, and have no intent. Granting it again renews it.
  Duration Grant(const pb::ReadRequest& request, const Account& account, std::span<const Cut> cuts);
  void GiveBack(std::uint64_t holder, std::uint64_t slice, std::span<const Cut> cuts);

  // Ends the leases on these cells. They must have intents, so that none is granted meanwhile.
  Task<> EndOn(std::span<const Cut> cuts);
  // Ends the leases that could not be granted now: for a shard that this member no longer serves,
  // a dropped step, a removed array or snapshot, a changed breadth, or a right that is gone.
  Task<> EndUnfounded();
  // On the committer, once it has applied `change`: waits until no lease contradicts its edits.
  // `before` is the catalog at some time before that, or null if it is not known.
  Task<> AwaitEndedEverywhere(const pb::Change& change, Version version, const Catalog* before);

  Answered<RecallMethod> AwaitRecall(const pb::RecallRequest& request);
  Answered<EndLeasesMethod> EndLeases(const pb::EndLeasesRequest& request);

  // Forgets what has run out.
  Task<> Run();

 private:
  // All that the chunks of one grant share.
  struct Terms {
    std::uint64_t holder = 0;
    std::uint64_t epoch = 0;
    std::uint64_t slice = 0;
    MonotonicTime expiry;
    Account account;
    std::string snapshot;
    std::int64_t breadth = 0;
  };
  struct Held {
    std::shared_ptr<const Terms> terms;
    Box box;
  };
  struct Holder {
    std::uint64_t epoch = 0;           // It has given back the leases of all before this.
    std::uint64_t recalled_below = 0;  // It is asked to reach this epoch.
    MonotonicTime distrusted_until = MonotonicTime::min();
    MonotonicTime last_used;
    int waiters = 0;
    Signal changed;
  };
  using Recalled = std::vector<std::shared_ptr<const Terms>>;

  Holder* Touch(std::uint64_t holder);
  bool IsLive(const Terms& terms) const;
  bool IsKept(const Terms& terms) const;
  void AskBack(const Terms& terms);
  bool IsFounded(const Terms& terms, const ChunkKey& chunk, const Box& box) const;
  Task<> Recall(Recalled leases);

  const LogView& log_;
  Barriers& barriers_;
  const AccessControl& access_;
  Caller& caller_;
  absl::btree_map<ChunkKey, std::vector<Held>> held_;
  std::int64_t held_count_ = 0;
  std::map<std::uint64_t, Holder> holders_;
  absl::btree_map<ChunkKey, MonotonicTime> contended_until_;
  std::int64_t& granted_;
  std::int64_t& recalls_;
  std::int64_t& unanswered_recalls_;
};

}  // namespace upwell
