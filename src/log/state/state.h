// What the log says about the cluster, at one position.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/copies.h"
#include "base/release.h"
#include "base/time.h"
#include "log/records/records.pb.h"
#include "log/records/write_marks.pb.h"
#include "log/state/catalog.h"
#include "log/state/history_state.h"
#include "log/state/lost_pieces.h"
#include "log/state/quotas.h"
#include "log/state/users.h"

namespace upwell {

inline constexpr std::uint32_t kMaxShards = 65'536;

struct NodeEntry {
  pb::Register registration;
  MemberId member{};  // Its newest, which may be gone.
  bool draining = false;
  bool drained = false;
  std::string quarantine = {};  // Why it is kept out of the cluster, if it is.
  // These two from level 7 on. See log/state/node_units.h.
  bool kernel_has_ended = false;  // A node that shared it has since started on another.
  NodeId unit{};                  // The first of those that fail together with it.
};

struct MemberEntry {
  NodeId node{};
  Version expelled_at{};  // Zero while it is in good standing.
};

// A member's place in a write set.
struct Seat {
  MemberId member{};
  NodeId node{};
  pb::Role role = pb::ROLE_LEFT;
  Version since{};  // The record that gave it the role.
};

struct ShardEntry {
  std::vector<Seat> write_set;  // The homes' members come first.
  NodeId home_owner{};
  NodeId home_second{};
  NodeId home_third{};  // Nobody, unless the cluster keeps three copies.
  Version last_commit{};
  Version revision{};          // The record that named `root`.
  Version archived_through{};  // `root` holds every commit up to here.
  std::string root;

  std::array<NodeId, kMostCopies> homes() const { return {home_owner, home_second, home_third}; }
  const Seat* SeatOf(MemberId member) const;
  // Whether any of the node's members has a seat.
  bool Seats(NodeId node) const;
  std::int64_t ServingCount() const;
  // The first serving member, or nobody.
  MemberId Owner() const;
};

using WriteMarksById = PersistentMap<ArrayId, pb::WriteMarks>;

// Plain data, cheap to copy.
struct LogState {
  pb::Found found;
  Level level = kNewestLevel;  // Of the last batch. Never decreases.
  Version version{};
  std::uint64_t last_batch = 0;
  std::uint64_t last_checksum = 0;
  // Of the positions of all accepted records, so that a verdict counts after its effect is gone.
  std::uint64_t accepted_hash = 0;
  Version horizon{};
  Version write_horizon{};  // Ahead of `horizon` after a hold, a stall or a restart.
  MemberId committer{};
  Version map_version{};  // The last record that changed what clients route by.
  std::uint64_t next_array = 1;
  Version last_freed{};  // The last record after which the archive may hold less.
  Version recoverable{};
  Version pulse{};  // The newest that the archive is known to hold. See node/archive/markers.h.
  Version pulse_wanted{};  // Where a node last asked for one.
  // From level 7 on: the last few before `pulse`, as far as no upload has been confirmed since.
  std::vector<Version> equal_pulses = {};
  std::shared_ptr<const Catalog> catalog = std::make_shared<const Catalog>();
  Users users;
  std::map<NodeId, NodeEntry> nodes;
  std::map<MemberId, MemberEntry> members;  // Until they are gone.
  std::vector<ShardEntry> shards;
  LostPieces lost = {};
  LostPieces damaged = {};  // Only tells owners which chunks to check. No read depends on it.
  // How much has been written of each array's first step that is not settled.
  std::map<ArrayId, std::int64_t> unsettled_cells = {};
  WriteMarksById write_marks = {};  // From level 5 on. See log/datasets/write_marks.h.
  pb::Panel panel = {};             // From level 5 on. See log/state/panel.h.
  bool closed = false;  // An operator has barred changes, so that a flush can be the last.
  // Only at a checkpoint: the low halves of the ids decided since the horizon. They let a recovery
  // tell which pieces on the nodes' disks it lacks. `Encode` sorts them.
  std::vector<std::uint64_t> decided;
  // From level 6 on: the nonces of the latest starts of any nodes. They tell a log from a copy of
  // it that has been started on its own.
  std::map<Version, std::uint64_t> starts = {};
  HistoryState history = {};  // From level 5 on.
  Quotas quotas = {};         // From level 7 on.
  pb::Standby standby = {};   // From level 7 on. See log/state/standby_rules.h.
  // These three from level 7 on, and zero until shards are first added. See log/state/epochs.h.
  std::int64_t shards_in_use = 0;
  std::int64_t shards_ever_used = 0;
  Version last_epoch{};  // Of any array.

  bool founded() const { return !shards.empty(); }
  // One that was added later is empty here.
  const ShardEntry& shard(ShardId id) const {
    static const ShardEntry empty;
    return Raw(id) < shards.size() ? shards[Raw(id)] : empty;
  }
  bool HasGrown() const { return shards_in_use != 0; }
  // New arrays and epochs lie on the first so many.
  std::int64_t ShardsInUse() const { return HasGrown() ? shards_in_use : std::ssize(shards); }
  // No array lies on any later one, so clients are not told of those.
  std::int64_t ShardsEverUsed() const { return HasGrown() ? shards_ever_used : std::ssize(shards); }
  // How many machines are to keep each shard.
  std::size_t copies() const {
    return level >= Level::kRelease05 && found.copies() == kMostCopies ? kMostCopies
                                                                       : kFewestCopies;
  }
  Status CheckOpen() const;
  // The same, but for revocations, and the unnamed snapshots that reads take.
  Status CheckOpenFor(const pb::Change& change) const;
  // Whether it is too late to commit. A hold keeps prepared parts, but no request to commit.
  bool HasExpired(const pb::Change& change) const;
  // Whether the member is registered and not expelled.
  bool InGoodStanding(MemberId member) const;
  // Whether new steps may go on without it, before it is gone.
  bool IsLeftBehind(MemberId member) const {
    return level >= Level::kRelease03 && !InGoodStanding(member);
  }
  // Whether the nodes fail together. The log knows their machines from level 3 on, and their
  // kernels from level 7 on.
  bool ShareMachine(NodeId a, NodeId b) const;
  // Whether the members that are not leaving share one machine, although the shard's homes do not.
  // The homes are on two machines wherever the cluster has two.
  bool LacksSecondMachine(const ShardEntry& shard) const;
  const std::string& AddressOf(NodeId node) const { return nodes.at(node).registration.address(); }
};

// Whether a write horizon at `position` bars the request to commit.
bool WasAskedBefore(const pb::Change& change, Version position);

bool OnlyRevokes(const pb::Change& change);

pb::State Encode(const LogState& state);
Result<LogState> Decode(const pb::State& state);

// Never zero. Equal on all nodes at one position, whatever their release, or one of them is wrong.
std::uint64_t HashOf(const LogState& state);

// Fails unless a release that knows up to `known` can read a batch or state of that format.
Result<Level> LevelOfFormat(std::uint32_t format, Level known);

}  // namespace upwell
