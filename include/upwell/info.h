// What a cluster reports about its arrays, its nodes and a reader's waits.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "upwell/array_spec.h"
#include "upwell/box.h"
#include "upwell/load.h"
#include "upwell/source.h"

namespace upwell {

// A copy of an array in other chunks. See `Array::AddLayout`.
struct LayoutInfo {
  std::vector<std::int64_t> chunks;
  bool built = false;  // Whether it has had all the steps that were there when it was added.
  std::int64_t steps_behind = 0;  // Reads take these from the array's own chunks.
  std::string trouble;            // Why some steps cannot be copied, if that is so.
};

// The valid range under which a packed array's steps before `stop` may have been served.
struct ServedLimits {
  std::uint64_t until = 0;  // The version that changed it.
  std::int64_t stop = 0;
  std::vector<std::string> texts;  // `valid_min`, `valid_max` and `valid_range`. Empty is none.
};

// What one kind of address of `upwell serve` has given out of an array. See `edit::NoteServed`.
struct ServedInfo {
  std::vector<Range> steps;  // A change to any of these raises `changed_at`, and empties the list.
  std::uint64_t changed_at = 0;  // Addresses from before this version have ended.
  // If not zero, those from before this one end at a change to some further steps, such as steps
  // that were served and then withdrawn.
  std::uint64_t former_until = 0;
  int opened_levels = 0;  // The most that any `edit::NoteServed` has given.
  // An earlier address must not give a cell that one of these masks otherwise than the present one.
  std::vector<ServedLimits> limits = {};
};

struct WriteInfo {
  std::uint64_t as_of = 0;  // The cluster's version when it was listed.
  ServedInfo newest;
  ServedInfo published;
};

struct ListedArray;

struct ArrayInfo {
  std::uint64_t id = 0;
  ArraySpec spec;
  std::int64_t cell_bytes = 0;
  int order_dim = 0;
  std::uint64_t shape_version = 0;
  std::vector<Range> dropped;
  std::optional<std::int64_t> latest;  // The newest published step.
  std::vector<Range> published;
  std::optional<std::int64_t> retained_steps;  // See `edit::Retain`.
  std::vector<LayoutInfo> layouts;
  std::int64_t stored_steps = 0;  // In a chunk as it is stored. Long chunks are stored in slices.
  std::optional<SourceInfo> source;  // If files are attached to it.
  // The steps from this one to the end are withdrawn. Appends go on from there.
  std::optional<std::int64_t> withdrawn_from;
  std::vector<Range> withdrawn = {};  // Those, and any that a later step has passed over.
  std::vector<Range> rewritten = {};  // Withdrawn steps that have been written to since.
  // Steps that are known to hold no cells. Steps from before release 0.4.0 never are.
  std::vector<Range> unwritten = {};
  std::vector<Range> superseded = {};  // Withdrawn steps that their next write will empty.
  std::vector<Range> mixed = {};  // They may hold two runs' cells, so they cannot be published.
  // By dimension, where a late variable shows fill, since the model has gone on without it.
  std::map<std::string, std::vector<Range>> outdated = {};
  // Withdrawn steps that were written under other `units` than it has.
  std::vector<Range> redated = {};
  // It has grown or has cells, but its last step is neither published nor wholly written.
  bool is_unfinished = false;
  // Rises whenever steps are withdrawn or taken again, which is when their labels may change.
  std::int64_t restarts = 0;
  // By first step, a version no earlier than the last withdrawal from there on.
  std::map<std::int64_t, std::uint64_t> withdrawals = {};
  bool late = false;  // It joined a run that had published steps, so the run does not await it.
  bool has_own_window = false;  // `retained_steps` is its own, even if that keeps all.
  // Only in a listing of the present, once all nodes run 0.5.0.
  std::optional<WriteInfo> writes = {};
  std::shared_ptr<const ListedArray> listed = {};  // Only in a listing. See `Cluster::OpenArray`.
};

// Arrays and groups, as they all were at one version.
struct Listing {
  std::vector<ArrayInfo> arrays;  // By name.
  std::map<std::string, Attributes> groups;
  // Zero if these arrays are all that their names have ever stood for. Otherwise the last version
  // at which one of the names, or a coordinate's, meant something else. In a snapshot, it goes by
  // the snapshot's name. Names that begin with a dot do not count.
  std::uint64_t reused_at = 0;
  // A group keeps its id for life, and no other gets it.
  std::map<std::string, std::uint64_t> group_ids = {};
  std::string name = {};  // Of the array or group that was listed.
  // Every call and edit that takes a name takes this too, or a path below it. It stands for that
  // very array or group, through any rename, and gives kNotFound once it has been deleted.
  std::string reference = {};
  // Zero until the cluster is first recovered or restored. Each recovery draws a new number.
  std::uint64_t life = 0;
  // Whether a snapshot lacks arrays or groups that have since been moved out of the user's reach.
  bool lacks_moved = false;
};

// An array or a group that is deleted or, with `steps`, what an array drops.
struct Freed {
  std::string name;
  std::string dim = {};
  std::optional<Range> steps = {};
};

struct SnapshotInfo {
  std::string name;
  std::uint64_t version = 0;
  bool lasting = false;
  std::uint64_t release_key = 0;  // Lets a reader release it. Only its taker has one.
  // Tells it from one of the same name and version, after the cluster has been put back to a copy.
  std::uint64_t id = 0;  // Zero if it is not known, as in a list.
  // Who took it and when. Only a list has these, and no time for one from before release 0.5.0.
  std::string user = {};
  std::optional<std::chrono::system_clock::time_point> time = {};
};

// The state just before a change, or a burst of changes, that overwrote or removed something.
struct MomentInfo {
  std::chrono::system_clock::time_point time;
  std::string user;  // Or several, with commas between.
  std::string what;  // In plain words.
  SnapshotInfo snapshot;
};

// How much of `Array::info`'s shape is to be as fresh as the cells that a read gives.
enum class FreshShape : std::uint8_t {
  kNone,
  kAllButSteps,  // All but the length of the ordering dimension.
  kAll,          // This takes a round trip, even for cells that are already there.
};

struct ReadOptions {
  // If not zero, the read fails with kShapeChanged unless this is still the array's shape version.
  // Set it when the box was worked out from the shape.
  std::uint64_t shape_version = 0;
  // The box does not depend on the length of the ordering dimension. So the read may succeed though
  // steps were added.
  bool any_steps = false;
  // If not null, cells that were read ahead are handed over here, and not copied to the buffer.
  std::shared_ptr<std::byte>* hand_over = nullptr;
};

struct ReadInfo {
  int tier = 0;  // The slowest that a chunk was in on arrival: 0 memory, 1 disk, 2 archive.
  bool already_there = false;  // The cells had been read ahead, and no node was asked.
};

struct StreamBlock {
  std::shared_ptr<std::byte> cells;  // The caller's to keep and change.
  ReadInfo info;
};

// One handle's reads, by the tier in `ReadInfo`.
struct ReaderStats {
  std::array<std::int64_t, 3> reads{};
  std::array<std::chrono::nanoseconds, 3> waited{};
  std::int64_t bytes = 0;
  std::int64_t retries = 0;
  std::int64_t already_there = 0;  // They count among the reads from memory too.
  std::int64_t ahead_bytes = 0;    // Fetched before they were asked for.
  std::int64_t vain_bytes = 0;     // Those of them that were let go unread.
  std::string pattern;  // What was learned, or declared to the stream last read, in plain words.
};

// A chunk that cannot be read, in the present or in a snapshot.
struct Loss {
  enum class Cause : std::uint8_t {
    kAwaitsDisk,  // No running node has a write to it. The disk of one of `nodes` may.
    kGivenUp,     // An operator gave such a write up.
    kObject,      // Its archive object, which `detail` names if it can, is missing or damaged.
    kIndex,       // Not a chunk, but a page of the archive's index. `detail` says which.
    kUnproved,    // A rebuild of the index could not tell what it held.
    kUnchecked,   // Not a chunk: the archive is out of reach, so more may be lost than is listed.
    kSource,      // Its attached files have changed, have gone or are damaged.
    kInHistory,   // Only moments of history lack a write to it. One of `nodes` may have that.
  };

  Cause cause{};
  std::uint64_t array_id = 0;
  std::string array = {};
  Box cells = {};
  std::vector<std::uint32_t> nodes = {};
  std::string detail = {};
};

enum class LossAction : std::uint8_t {
  kList,
  kAccept,  // Gives up, for good, the writes that no running node has.
  kRepair,  // Rebuilds the archive's index from the packs wherever it is damaged.
};

struct NodeStatus {
  std::uint32_t id = 0;
  std::int64_t pid = 0;
  std::string address;
  std::string dir;
  std::string rack;
  std::string state;  // up, joining, draining, drained, down, quarantined, or unreachable.
  bool committer = false;
  int shards_owned = 0;
  int shards_held = 0;
  std::map<std::string, std::int64_t> counters;
  std::vector<std::string> problems;
  std::vector<std::string> sweeps;
  std::vector<std::string> advice;  // What would make reads cheaper or let data expire, in words.
  std::vector<ClientLoad> loads;    // Of its busiest users and clients.
  std::string machine = {};
};

// What a cluster would run short of first, if more of it failed.
enum class Shortage : std::uint8_t {
  kUnknown,  // The committer has not answered, or is of an earlier release.
  kCopies,
  kMachines,  // To take writes.
  kEtcdMembers,
  kNotaries,
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  int shards = 0;
  int shards_with_one_copy = 0;  // Counting serving members.
  int shards_with_no_copy = 0;
  int shards_moving = 0;
  int shards_on_one_machine = 0;   // Although the cluster has two.
  bool upgrading = false;          // Some node has yet to run this release.
  bool before_05 = false;          // Some node has yet to run 0.5.0 or later.
  int shards_in_one_rack = 0;      // Or on one kernel, although the cluster has another.
  int copies = 2;                  // That each shard should have.
  int shards_short_of_copies = 0;  // Those that fewer nodes serve.
  // How many more machines may fail together, whichever they are, with no write lost and no call
  // failed. It counts nodes if all are on one machine.
  int spare_failures = 0;
  Shortage shortage = Shortage::kUnknown;
  bool on_one_machine = false;
  bool on_one_host = false;  // It has several machines, but they all share one kernel.
};

}  // namespace upwell
