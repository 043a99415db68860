// Several edits and writes that commit together.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "upwell/array_spec.h"
#include "upwell/box.h"
#include "upwell/declarations.h"

namespace upwell {

// Arrays are named by `ArrayInfo::id`, which is never reused.
namespace edit {

struct CreateArray {
  ArraySpec spec;
  std::optional<bool> late = {};  // For a copy of an array: its `ArrayInfo::late`.
  // The caller chose `spec.order`, so a group that has no `time` has its steps along that.
  bool orders_group = false;
  // For a copy of an attached array, whose checksums go by it: its `ArrayInfo::stored_steps`.
  std::int64_t stored_steps = 0;
};
struct CreateGroup {
  std::string name;
  Attributes attributes = {};
};
// An array, or a group with all below it.
struct Remove {
  std::string name;
};
struct Rename {
  std::string from;
  std::string to;
  bool replace = false;  // Deletes whatever has that name.
};
struct SetAttributes {
  std::uint64_t array = 0;  // Or else the group.
  std::string group = {};
  Attributes set = {};
  std::vector<std::string> erase = {};
  // The commit fails with kShapeChanged unless these have those values. An absent one counts as
  // empty. A cluster whose upgrade from 0.5.0 is unfinished ignores them.
  Attributes expected = {};
};
// Shapes only grow. An extent of -1 stays as it is.
struct Resize {
  std::uint64_t array = 0;
  std::vector<std::int64_t> shape;
  bool if_there = false;  // For a late variable, which may have been deleted meanwhile.
};
// Frees steps start..stop-1 along the ordering dimension. The others keep their indices.
struct Drop {
  std::uint64_t array = 0;
  std::int64_t start = 0;
  std::int64_t stop = 0;
};
// Says that `count` steps, from `step` on, are whole.
struct Publish {
  std::uint64_t array = 0;
  std::int64_t step = 0;
  std::int64_t count = 1;
  bool if_written = false;  // Leaves out those that neither this commit nor an earlier has written.
  bool needs_write =
      false;  // Refuses the commit unless it writes them, as when they need new times.
  std::uint64_t group = 0;  // As in `Unpublish`.
};
// Made by `GroupSteps::Append`. Fails if one of steps start..stop-1 is published. Otherwise they
// are withdrawn no longer.
struct Take {
  std::uint64_t array = 0;
  std::int64_t start = 0;
  std::int64_t stop = 0;
  bool emptied = false;   // They hold only fill.
  bool relabels = false;  // They get other labels than they had.
};
// Made by `GroupSteps::Append`, for the cells of a withdrawn step that must not stay when it is
// taken again. They become fill before any write of the commit, and no cells travel for that.
struct Clear {
  std::uint64_t array = 0;
  Box box;
};
// Withdraws `step` and all later ones, as before a model that restarts writes them again. The
// first write to such a step then empties it, and its run's other arrays must write it too.
struct Unpublish {
  std::uint64_t array = 0;
  std::int64_t step = 0;
  bool keep_cells = false;  // They stay wherever they are not written again.
  // With `keep_cells`, for a copy of an array: its marks, as in `ArrayInfo`.
  std::vector<Range> superseded = {};
  std::vector<Range> mixed = {};
  // For an array that its run's steps do not order: where it has them. It withdraws nothing itself.
  std::optional<int> axis = {};
  // For a restore, the rest of those marks. See log/state/catalog.h.
  std::optional<std::vector<Range>> asked = {};
  std::optional<std::int64_t> restarted_from = {};
  // The id of the group whose call this is part of. The cluster extends it to the arrays that the
  // caller could not name. It then ignores the edits of those that `follows` marks as late.
  std::uint64_t group = 0;
  bool follows = false;
};
// Keeps the newest published step and those before it, `steps` in all. Older ones are dropped, now
// and whenever a step is published. Zero keeps all from now on. It overrides any group's window.
struct Retain {
  std::uint64_t array = 0;
  std::int64_t steps = 0;
  bool with_group = false;  // For a copy of an array that had its window from a group.
};
// Made by `GroupSteps::Retain`.
struct RetainGroup {
  std::string group;
  std::string dim;
  std::int64_t steps = 0;
};
// Names the dimension along which the group's steps run. Without it, that is `time`.
struct SetSteps {
  std::string group;
  std::string dim;
};
// The group's calls also cover the groups whose paths below it fit one of the patterns, now or
// later. In a pattern, `*`, `?` and `[a-z]` match neither a slash nor a leading dot.
struct SetMembers {
  std::string group;
  std::vector<std::string> patterns;
};
// The children whose names fit the format, such as "%Y-%m-%d" or "run%n", are cycles, and have the
// rule's members. With `steps`, a cycle is finished once its run and `count` members have published
// that many. An empty format ends the rule and its retention.
struct SetCycles {
  std::string group;
  CycleRule rule;
};
// Deletes the cycles that are older than this many finished ones, now and whenever one is finished.
// Zero keeps all. Refused unless the group has cycles.
struct RetainCycles {
  std::string group;
  std::int64_t cycles = 0;
};
// Says that a cycle is whole. `Unpublish` of anything in it undoes that.
struct Finish {
  std::string cycle;
};
// These two let a program copy an array and then replace it, without losing a write that came
// between. Watch it under a random key that is not zero, copy it, and put `ExpectUnwritten` first
// in the swap. That fails with kShapeChanged if the array has been written, edited or watched
// since. A watch begins after the writes of its own transaction.
struct Watch {
  std::uint64_t array = 0;
  std::uint64_t key = 0;
};
struct ExpectUnwritten {
  std::uint64_t array = 0;
  std::uint64_t key = 0;
};
// Refuses the transaction, with kShapeChanged, unless this is the array's shape version. In a
// prepared or collective part it is checked when the part is made, and with `restarts` at commit.
struct ExpectShape {
  std::uint64_t array = 0;
  std::uint64_t shape_version = 0;
  // With that version's `ArrayInfo::restarts`, growth is let pass, so it only guards the labels.
  std::optional<std::int64_t> restarts = {};
  // Set by `GroupSteps::Append`, for the steps that it adds. The commit of a part checks it again.
  std::optional<std::int64_t> first_step = {};
  std::uint64_t cells_digest = 0;
  // Set by it too, if it has gone by which of these steps have been written to. The number is that
  // of the unwritten ones, less the rewritten ones, so a first write lowers it.
  Range judged_steps = {};
  std::int64_t untouched = 0;
  // In a part that counts indices from the array's end: those extents, or -1. The commit is refused
  // if another part grows one further, or counts from another.
  std::vector<std::int64_t> ends = {};
  bool counts_steps = false;  // Whether the ordering dimension's is among them.
  // A slice lay past the last step, so the commit of a part checks the shape again.
  bool is_clipped = false;
  // In a part that resizes the array: the first new step that it writes. An append in the commit
  // must not pass over it.
  std::optional<std::int64_t> grown_from = {};
};
// Made by `Cluster::PrepareSource`. It attaches the indices from `start` to `stop` along the axis.
struct Attach {
  std::int64_t start = 0;
  std::int64_t stop = 0;
  std::string encoded;
};
// Made by `upwell serve` before it gives out steps start..stop-1, so that `ArrayInfo::writes` tells
// when one of them changes. It changes no array, and takes only the right to read.
struct NoteServed {
  std::uint64_t array = 0;
  std::int64_t start = 0;
  std::int64_t stop = 0;
  bool as_published = false;
  // Zero for a read. One if a client has opened it, alone or with its group. In a tree of groups,
  // the parts of its name from the tree's own last part on.
  int opened_levels = 0;
};

}  // namespace edit

using Edit =
    std::variant<edit::CreateArray, edit::CreateGroup, edit::Remove, edit::Rename,
                 edit::SetAttributes, edit::Resize, edit::Drop, edit::Publish, edit::Unpublish,
                 edit::Retain, edit::Watch, edit::ExpectUnwritten, edit::ExpectShape, edit::Attach,
                 edit::Take, edit::RetainGroup, edit::SetSteps, edit::SetMembers, edit::SetCycles,
                 edit::RetainCycles, edit::Finish, edit::Clear, edit::NoteServed>;

struct BoxWrite {
  std::uint64_t array = 0;
  Box box;
  std::span<const std::byte> cells;  // Must stay unchanged until the commit returns.
};

struct RankRun;

// Makes a transaction one rank's part of a collective write. Each rank commits its own, and each
// call ends when the cluster has committed all the parts at once, or knows that it never will. A
// rank that cannot learn which gets kOutcomeUnknown. The parts count as the tickets of one commit
// do, in no promised order. But a rank may restart the run while the others' parts wait. They are
// refused only if one of their steps has been written or published again since.
//
// Before their first write, the ranks that have one key meet, and so form a run. Only their parts
// commit together. Any other process that has that key gets kAlreadyExists, or a run of its own.
struct RankPart {
  // The same on all ranks, and new for each run of the program. Unless it is from
  // `Cluster::NewKey`, it joins only the ranks of one launcher's job, or if there is no launcher,
  // of one process.
  std::string key;
  std::uint64_t number = 0;  // Counts the run's collective writes.
  int rank = 0;
  int ranks = 1;
  bool abandoned = false;  // This rank has no part to give, so the others fail without waiting.
  // The key is random, and was just broadcast to running ranks, as by MPI. They need not meet.
  bool key_was_broadcast = false;
  // From `Cluster::JoinRun`. Without it, all of the process's parts with this key and rank are of
  // one run.
  std::shared_ptr<RankRun> run = {};
  bool timed_out = false;  // With `abandoned`: the cluster is silent, so it is only told briefly.
};

// The labels that a part's cells belong under, where the stored coordinate has none to compare.
// The commit is refused if another of its parts writes other labels there.
struct AssumedLabels {
  std::uint64_t coordinate = 0;
  std::vector<std::int64_t> indices = {};
  std::string cells = {};  // One label for each index, or none if the coordinate cannot hold them.
  // How many labels were stored, from the least index to the greatest, when the part found none at
  // its own. If that changes while a rank waits, its commit fails with kShapeChanged.
  std::optional<std::int64_t> stored_count = {};

  bool operator==(const AssumedLabels&) const = default;
};

// What a comparison of a write with a label's stored cells has found.
struct LabelComparison {
  std::uint64_t generation = 0;  // The label's, before its cells were read.
  Box differing;  // Around all that would change. It has no dimensions if none would.
};

// The edits apply in order, then the writes. It is refused whole if it would leave two arrays of
// one group or run with different lengths for a dimension of the same name.
struct Transaction {
  std::vector<Edit> edits = {};
  std::vector<BoxWrite> writes = {};
  // From `Cluster::Prepare`. Their edits come before these edits, and their writes before these
  // writes, in order. Several of them may have the same edit, such as a resize.
  std::vector<std::string> tickets = {};
  std::optional<RankPart> share = {};
  bool keeps_all_bits =
      false;  // Despite `ArraySpec::keep_bits`, for cells that were stored before.
  std::vector<AssumedLabels> assumed_labels = {};
  std::map<std::size_t, LabelComparison> compared = {};  // By write. The client fills it in.
  // A prepared part may always reach past the last step. With this it may along any dimension.
  bool awaits_growth = false;
};

}  // namespace upwell
