// A group's run and members, taken together as one series of steps.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "upwell/info.h"
#include "upwell/result.h"
#include "upwell/transaction.h"

namespace upwell {

class Cluster;
class Publication;
struct MemberSteps;

// What `GroupSteps::Append` adds.
struct NewSteps {
  std::int64_t count = 1;
  // By array: all of its cells in those steps, which must live until the commit returns. Null if
  // tickets or other edits will bring them all. Without `step`, only late arrays may be left out.
  std::map<std::uint64_t, std::optional<std::span<const std::byte>>> cells = {};
  // Where they go, for a program that writes their cells by index.
  std::optional<std::int64_t> step = {};
  bool publish = true;  // False publishes only the arrays in `cells`, and any may be left out.
  bool repeat_labels = false;    // They may repeat, or go back unless the run has a window.
  bool starts_forwards = false;  // An earlier second time is refused, and begins no run backwards.
};

// What one listing showed. Its methods add edits to a transaction, so each takes effect for
// all the arrays at once.
class GroupSteps {
 public:
  // Covers the listed array, or the listed group's run and members. Without `dim`, the steps run
  // along the dimension that the group has declared, or else along `time`. If that orders none of
  // those arrays, it fails with a message that names the remedy: with kNotFound while the group may
  // still be in the making, and otherwise with kInvalidArgument.
  static Result<GroupSteps> Of(const Listing& listing, const std::string& dim = "");
  // The same, though the dimension may order no array. Then it is good only for `Append`.
  static GroupSteps Along(const Listing& listing, const std::string& dim);

  const std::string& dim() const { return dim_; }
  // The arrays that it orders.
  const std::vector<ArrayInfo>& ordered() const { return ordered_; }
  // Those, and the arrays that have the dimension but are ordered by another.
  std::vector<ArrayInfo> arrays() const;
  // The same arrays, one run at a time, outermost first. Only a run has one length.
  std::vector<GroupSteps> Runs() const;
  // Only the arrays that lie in none of the group's members.
  GroupSteps WithoutMembers() const;
  // The group or array. For one of `Runs`, the group that holds the dimension.
  const std::string& name() const { return name_; }
  // Of the shortest array in the group's own run or, if it has none, in its members.
  std::int64_t length() const;
  // The outermost one-dimensional array that is named after the dimension, or null.
  const ArrayInfo* coordinate() const;
  // Those of its arrays that `LabelsOf` gives.
  std::set<std::uint64_t> labels() const;

  // The steps that every array has published. Labels do not count, since a program often writes
  // them once, ahead of its run, and then publishes only its fields. Nor do late arrays. A group
  // has none while a member has no variables, or while it is a cycle that lacks some members. Nor
  // has it those whose times a finer nest has yet to reach.
  std::vector<Range> published() const;
  // Those of them that no array has dropped.
  std::vector<Range> readable() const;
  std::vector<Range> dropped() const;  // By any array.
  // The steps that an array has withdrawn, unless it is a label or late.
  std::vector<Range> withdrawn() const;
  std::optional<std::int64_t> latest() const;
  // For one run: the first of the withdrawn steps at its end, or else its length.
  std::int64_t next_step() const;
  // An array that has yet to publish the step, or null.
  const ArrayInfo* Awaited(std::int64_t step) const;
  // If a finer nest has yet to reach the step's time, an array of it and the step that it is to
  // publish next. Otherwise the array is null.
  std::pair<const ArrayInfo*, std::int64_t> AwaitedInNest(std::int64_t step) const;
  // Says in plain words which members are lacking. Empty if none is.
  const std::string& lack() const;
  bool lacks_members() const { return !lack().empty(); }

  // Adds steps to every array, and gives their indices in the first run. docs/cycles.md has the
  // rules. It reads the labels, and sees the transaction's earlier appends. If the commit fails
  // with kShapeChanged, another client came first, so list the group and append again.
  Result<Range> Append(const Cluster& cluster, const NewSteps& steps,
                       Transaction& transaction) const;
  // The same for any runs along one dimension, with the indices in each.
  static Result<std::vector<Range>> AppendToRuns(const Cluster& cluster,
                                                 std::span<const GroupSteps> runs,
                                                 const NewSteps& steps, Transaction& transaction);
  // Makes every array that has the dimension at least this long.
  void Grow(std::int64_t length, Transaction& transaction) const;
  // A late array gets the step published only if it has been written. From `Cluster::StepsOf`,
  // these two and `Drop` read the members' times, and mean the same times in each.
  Status Publish(std::int64_t step, Transaction& transaction) const;
  Status Unpublish(std::int64_t step, Transaction& transaction, bool keep_cells = false) const;
  // These two spare the labels, without which the dataset would not open. `Drop` fails if an array
  // has the dimension but is ordered by another. The arrays share one window, which follows the
  // newest step that all of them have published, and covers those that join later. Zero keeps all.
  Status Drop(std::int64_t start, std::int64_t stop, Transaction& transaction) const;
  Status Retain(std::int64_t steps, Transaction& transaction) const;
  // Fails if `Drop` might free what the caller does not mean: along a lone array's first dimension
  // that nobody named, or in members that nobody declared.
  Status CheckUnambiguous() const;

  // The arrays that `Drop` frees, by the group that holds their run.
  std::map<std::string, std::vector<const ArrayInfo*>> Series() const;

 private:
  friend class Cluster;

  GroupSteps() = default;

  void AddIfCovered(const ArrayInfo& array);
  // It has no arrays yet.
  GroupSteps PartFor(const std::string& holder, Publication publication) const;
  Status CheckOrdersAll() const;
  // Fails if a rerun has passed the time of this withdrawn step of a run's `times`.
  Status CheckStillHasPlace(const ArrayInfo& times, std::int64_t step,
                            const Transaction& transaction) const;
  // Whether its own run has withdrawn the step, and may have written it again since.
  bool BeginsAnew(std::int64_t step, const Transaction& transaction) const;
  // The indices of those steps, by the group that holds each run.
  Result<std::map<std::string, MemberSteps>> InEachRun(const Range& steps, bool publishes,
                                                       Transaction& transaction) const;

  std::string name_;
  std::string reference_;  // Empty for an array.
  std::string dim_;
  std::vector<ArrayInfo> ordered_;  // By `dim_`.
  std::vector<ArrayInfo> others_;   // They have `dim_`, and are ordered by another.
  std::shared_ptr<const Publication> publication_;
  std::shared_ptr<const Cluster> cluster_;  // Null if it was made from a listing alone.
  Declarations declared_;
  std::string inferred_members_;  // A covered group whose members nobody has confirmed, if any.
  bool dim_is_declared_ = true;
};

// The arrays that label a dimension: its coordinate, times along it, and their bounds.
std::set<std::uint64_t> LabelsOf(const Listing& listing, const std::string& dim);

}  // namespace upwell
