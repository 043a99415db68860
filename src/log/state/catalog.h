// The arrays, groups and snapshots that exist.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "base/ids.h"
#include "base/persistent_map.h"
#include "base/range_set.h"
#include "grid/layout.h"
#include "log/records/source.pb.h"
#include "log/state/catalog_history.h"
#include "log/state/packed_attributes.h"
#include "log/state/reused_names.h"
#include "log/state/second_layout.h"
#include "upwell/array_spec.h"
#include "upwell/result.h"

namespace upwell {

namespace pb {
class Relabellings;
}  // namespace pb

// An array's grid and its shape at one moment, without the attributes and steps that may be large.
struct Geometry {
  std::shared_ptr<const Layout> layout;
  Coords shape{};
  std::shared_ptr<const pb::Source> source = {};  // As in `ArrayEntry`.

  ArrayId id() const { return layout->array; }
  // The chunk's cells that lie within the shape.
  Box InsideOf(const ChunkKey& chunk) const;
};

// What a rerun has written of its first step, from level 8 on. See log/datasets/footprints.h.
struct RerunFootprint {
  std::int64_t step = 0;
  std::uint64_t caller = 0;  // Of the `unpublish` that began it.
  std::vector<Box> tiles = {};
  RangeSet rerun = {};  // The steps that it had written when that one was withdrawn again.

  bool IsIn(const Range& steps) const { return RangeSet(step, step + 1).Touches(steps); }
  bool operator==(const RerunFootprint&) const = default;
};

// Which attempt an array's steps along one axis are from, from level 7 on. Attempts are only ever
// compared with the newest, so they need no numbers. See log/datasets/attempts.h.
struct RerunMarks {
  RangeSet superseded = {};  // All their cells are from before the restart. A write empties them.
  RangeSet mixed = {};       // Outdated: they have cells from before the attempt that has begun.
  // Of the mixed steps that are not superseded: a fingerprint of the cells that were written again.
  std::map<std::int64_t, std::uint64_t> tallies = {};
  // Where it restarted, until it publishes a step from there on.
  std::optional<std::int64_t> from = {};
  // A new attempt has been asked for there, and has yet to begin. Marks of level 7 do not say.
  std::optional<RangeSet> asked = {};
  RangeSet blank = {};  // Known to hold no cells. Only along another axis than the array's order.
  std::optional<RerunFootprint> footprint = {};

  bool empty() const {
    return superseded.empty() && mixed.empty() && tallies.empty() && !from && blank.empty() &&
           !footprint && (!asked || asked->empty());
  }
  bool operator==(const RerunMarks&) const = default;
};

// Steps that came to mean something else, as they were withdrawn or given other times. From level 8
// on. See log/datasets/ticket_rules.h.
struct Turn {
  int axis = 0;
  Range steps;
  Version version{};

  bool operator==(const Turn&) const = default;
};

// What log/datasets/step_rules.h keeps of an array's steps, from level 4 on.
struct StepMarks {
  RangeSet unwritten;         // Known to hold no cells. Others may hold none either.
  RangeSet passed_over;       // Withdrawn, and before `ArrayEntry::withdrawn_from`.
  RangeSet rewritten;         // Withdrawn, and written to since.
  std::int64_t restarts = 0;  // These two are as in `ArrayInfo`.
  bool late = false;
  // Their labels were emptied for an append that has yet to take them. None is published.
  RangeSet unlabelled;
  // The last few times that it was told to unpublish, by their first steps. Both ascend.
  std::map<std::int64_t, Version> withdrawals;
  std::map<int, RerunMarks> reruns;  // By axis: its order, or the steps of its run.
  RangeSet redated;                  // From level 7 on. As in `ArrayInfo`.
  std::vector<Turn> turns = {};      // The last few, oldest first.

  const RerunMarks& RerunAlong(int axis) const {
    static const RerunMarks none;
    const auto found = reruns.find(axis);
    return found != reruns.end() ? found->second : none;
  }

  // When a step before `stop` was last withdrawn, or later.
  Version LastWithdrawal(std::int64_t stop) const {
    const auto after = withdrawals.lower_bound(stop);
    return after == withdrawals.begin() ? Version{} : std::prev(after)->second;
  }
};

// Shared as a constant: an edit makes a new one.
struct ArrayEntry {
  ArraySpec spec;  // Without its attributes.
  std::shared_ptr<const Layout> layout;
  Version shape_version{};  // The record that last set the shape.
  RangeSet dropped;         // Indices along the ordering dimension.
  RangeSet published;
  // If not zero, publishing drops all but this many steps, up to the newest published one.
  std::int64_t retained_steps = 0;
  // Set by a watch, and zero again after any write or edit. So only a watched array pays for it.
  std::uint64_t watch_key = 0;
  PackedAttributes attributes;
  std::vector<SecondLayout> layouts = {};
  ArrayId original{};  // If not zero, this is the hidden copy for one of that array's layouts.
  std::shared_ptr<const pb::Source> source = {};    // Null unless files are attached to it.
  std::optional<std::int64_t> withdrawn_from = {};  // As in `ArrayInfo`.
  // See `SettledSteps`. Not known for an array that was created below level 3.
  std::optional<std::int64_t> settled_steps = {};
  Version first_grown{};         // The record that first changed its shape at level 3, if any has.
  bool length_unleased = false;  // Only 0.4.0 looks at it, but it counts in the state's hash.
  StepMarks steps = {};
  // From level 5 on. The id of the group with whose other arrays its window moves, if any.
  std::uint64_t window_group = 0;
  bool own_window = false;  // No group's call changes `retained_steps`.
  Version marked_at{};  // If it is rounded, the record that last gave it a marker of missing cells.
  // The last revert, which may shrink a shape and bring back a deleted array or dropped steps. A
  // write that brings back a dropped step after a restart counts as one.
  Version reverted_at{};
  // The greatest extents that it had before then. Empty if any of its reverts was at level 5.
  std::vector<std::int64_t> reached_shape = {};
  // From level 7 on, of a label. Null until a write has changed it.
  std::shared_ptr<const pb::Relabellings> relabellings = {};

  // The record that last changed cells of this label, or zero.
  Version generation() const;
  ArrayId id() const { return layout->array; }
  Geometry geometry() const;
  bool AwaitsSource() const { return source && !source->complete(); }

  // The chunk's cells that lie within the shape.
  Box InsideOf(const ChunkKey& chunk) const;
  // Whether any of those is in a step that was not dropped.
  bool HasCellsIn(const ChunkKey& chunk) const;

  // A chunk is freed once all of its steps are dropped, those past the array's end too, since the
  // array may yet grow into them. The second form gives every such `ChunkKey::step`.
  bool IsFreed(const ChunkKey& chunk) const;
  RangeSet FreedChunkSteps() const;

  // Whether `box` may be read or written: inside the shape, clear of dropped steps, and with no
  // source awaited.
  Status Admits(const Box& box, bool even_dropped = false) const;
};

// Whether it lies in a group and has steps, of which it is not the coordinate.
bool IsVariableOfGroup(const ArrayEntry& array);

struct SnapshotEntry;

// An array or a group. The other of the two is null.
struct NamedEntry {
  const std::string& name;
  const std::shared_ptr<const ArrayEntry>& array;
  const std::shared_ptr<const Attributes>& group;
};

// A copy takes constant time, and an edit of it logarithmic time. Edit it only through its methods.
class Catalog {
 public:
  PersistentMap<ArrayId, std::shared_ptr<const ArrayEntry>> arrays;
  PersistentMap<std::string, ArrayId> names;
  PersistentMap<std::string, std::shared_ptr<const Attributes>> groups;
  PersistentMap<std::string, std::shared_ptr<const SnapshotEntry>> snapshots;
  EndedNames ended_names;

  bool Has(const std::string& name) const { return names.contains(name) || groups.contains(name); }
  // Null if there is none.
  std::shared_ptr<const ArrayEntry> Find(ArrayId id) const;
  // As one of this catalog's snapshots sees it.
  std::shared_ptr<const ArrayEntry> Find(ArrayId id, const SnapshotEntry& snapshot) const;
  // As any of its snapshots of that version sees it.
  std::shared_ptr<const ArrayEntry> FindSeenAt(ArrayId id, Version version) const;
  // The present one, or else the newest that a snapshot sees.
  std::shared_ptr<const ArrayEntry> FindLatest(ArrayId id) const;
  // The chunk's array in the present, or else in a snapshot. Null if all have freed the chunk.
  std::shared_ptr<const ArrayEntry> FindReadable(const ChunkKey& chunk) const;
  // No snapshot from `version` on, and before the result, has the chunk.
  Version NextVersionWith(const ChunkKey& chunk, Version version) const;
  // The name by which rights go, for an array or group that a snapshot knows as `seen`: its present
  // one, or else the last that it had.
  const std::string& LatestName(std::uint64_t id, const std::string& seen) const;

  // Keeps what the name stands for, if a snapshot sees that. Call it before an edit of that
  // version.
  void Preserve(const std::string& name, Version version);
  // The same afterwards, for a snapshot that was added later. `before` is what the edits met.
  void PreserveSince(const Catalog& before, Version version);
  // Call once some moments up to that version have left the name out.
  void ForgetUnseen(const std::string& name, Version through = kLatest) {
    history_.ForgetUnseen(name, through);
  }
  // Each replaces what had that id or name. A null group or snapshot only removes it.
  void Put(std::shared_ptr<const ArrayEntry> entry);
  void PutGroup(const std::string& name, std::shared_ptr<const Attributes> attributes);
  void PutSnapshot(const std::string& name, std::shared_ptr<const SnapshotEntry> snapshot);
  void PutFormer(FormerEntry former) { history_.Add(std::move(former)); }
  void Remove(ArrayId id);
  void NoteDeleted(std::uint64_t id, const std::string& name) { history_.NoteDeleted(id, name); }

  // Visits the array or group of that name and all below it, or no more than `levels` below it, in
  // the present or in `snapshot`. "" stands above everything. Stops, and gives false, when `visit`
  // does. In the present, groups come first, and each kind in the order of its names.
  bool ForEachBelow(const std::string& name, const SnapshotEntry* snapshot,
                    std::optional<int> levels,
                    const std::function<bool(const NamedEntry&)>& visit) const;

  const CatalogHistory& history() const { return history_; }
  // The snapshots that are moments, by version and subject. See log/history/moments.h.
  const auto& moments() const { return moments_; }
  const PersistentMap<ArrayId, bool>& with_layouts() const { return with_layouts_; }
  // By id. See log/state/references.h.
  const PersistentMap<std::uint64_t, std::string>& group_names() const { return group_names_; }
  // The groups whose retention is from before level 5, and may wait for a declaration.
  const PersistentMap<std::string, bool>& with_old_retention() const { return with_old_retention_; }
  // Leaves out the hidden copies that hold second layouts.
  std::size_t CountVisibleArrays() const;
  // Equal for equal catalogs. Takes constant time.
  std::uint64_t digest() const { return digest_ + history_.digest() + ended_names.digest(); }
  std::int64_t UnnamedSnapshotsOf(const std::string& owner) const;

  // What counts against `kMaxCatalogBytes`: its arrays and groups, and apart its snapshots.
  std::int64_t charge_bytes() const { return charge_bytes_; }
  std::int64_t snapshot_bytes(bool lasting) const { return snapshot_bytes_[lasting ? 1 : 0]; }
  std::int64_t moment_bytes() const { return moment_bytes_; }  // They do not count against it.

  // Requires one of its arrays. Whether another in its group gives a dimension another length.
  bool DisagreesWithGroup(const ArraySpec& spec) const;
  // None if no array directly in the group has the dimension.
  std::optional<std::int64_t> LengthIn(const std::string& group, const std::string& dim) const;
  // Whether a variable that is directly in the group has so many steps along `dim`, and has
  // published or withdrawn one.
  bool IsRunning(const std::string& group, const std::string& dim, std::int64_t length) const {
    return running_.contains({group, dim, length});
  }

 private:
  void PreserveFrom(const Catalog& before, const std::string& name, Version version);
  void CountDims(const ArrayEntry& array, std::int64_t change);

  CatalogHistory history_;
  PersistentMap<ArrayId, bool> with_layouts_;
  PersistentMap<std::uint64_t, std::string> group_names_;
  PersistentMap<std::string, bool> with_old_retention_;
  std::uint64_t digest_ = 0;
  PersistentMap<std::string, std::int64_t> unnamed_snapshots_;  // How many, by owner.
  std::int64_t copies_ = 0;                                     // Snapshots that have one.
  std::int64_t charge_bytes_ = 0;
  std::array<std::int64_t, 2> snapshot_bytes_{};
  PersistentMap<std::pair<Version, std::string>, std::shared_ptr<const SnapshotEntry>> moments_;
  std::int64_t moment_bytes_ = 0;
  // By group, dimension and length: how many arrays share it.
  PersistentMap<std::tuple<std::string, std::string, std::int64_t>, std::int64_t> dim_lengths_;
  decltype(dim_lengths_) running_;  // The same for the arrays of `IsRunning`.
};

// Keeps some arrays readable as they were at one version.
struct SnapshotEntry {
  Version version{};
  bool lasting = false;
  std::string subject;  // The name, at that version, of the array or group that it keeps.
  std::string owner;    // The user or role that took it.
  std::uint64_t release_key = 0;
  // One that was taken at level 1 has this instead of a subject, and no part in the history.
  std::shared_ptr<const Catalog> copy;
  std::int64_t time_us = 0;                       // From level 5 on: when it was taken, since 1970.
  std::shared_ptr<const pb::Moment> moment = {};  // Null if a user took it.

  // Whether the name is within its subject, and not left out.
  bool Sees(const std::string& name) const;
};

}  // namespace upwell
