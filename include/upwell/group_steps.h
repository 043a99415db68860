// A group's arrays, taken together as one series of steps.
#pragma once

#include <cstdint>
#include <functional>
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

// What `GroupSteps::Append` adds.
struct NewSteps {
  std::int64_t count = 1;
  // By array: all of its cells in those steps, which must live until the commit returns. Null if
  // tickets or other edits will bring them all. Without `step`, only late arrays may be left out.
  std::map<std::uint64_t, std::optional<std::span<const std::byte>>> cells = {};
  // Where they go, for a program that writes their cells by index.
  std::optional<std::int64_t> step = {};
  bool publish = true;  // False publishes only the arrays in `cells`, and any may be left out.
  bool repeat_labels = false;
};

// What one listing showed. Its methods add edits to a transaction, so each takes effect for
// all the arrays at once.
class GroupSteps {
 public:
  // Without `dim`, the steps run along the ordering dimension of the group's variables. Inner
  // groups take part, unless their steps are their own, as docs/cycles.md describes.
  // Fails with kNotFound if no array is ordered by it.
  static Result<GroupSteps> Of(const Listing& listing, const std::string& dim = "");
  // The same, though the dimension may order no array. Then it is good only for `Append`.
  static GroupSteps Along(const Listing& listing, const std::string& dim);

  // Without the inner groups that have a coordinate of their own and no steps yet, unless one of
  // their arrays is `given`. Nothing else says whether such a group is to grow with the others.
  GroupSteps Growing(const std::set<std::uint64_t>& given) const;

  const std::string& dim() const { return dim_; }
  // The arrays that it orders.
  const std::vector<ArrayInfo>& ordered() const { return ordered_; }
  // Those, and the arrays that have the dimension but are ordered by another.
  std::vector<ArrayInfo> arrays() const;
  // Of the shortest array.
  std::int64_t length() const;
  // The one-dimensional array that is named after the dimension, or null.
  const ArrayInfo* coordinate() const;

  // The steps that every array has published. Labels do not count, since a program often writes
  // them once, ahead of its run, and then publishes only its fields. Nor do late arrays.
  std::vector<Range> published() const;
  // Those of them that no array has dropped.
  std::vector<Range> readable() const;
  // The steps that any of those arrays has withdrawn.
  std::vector<Range> withdrawn() const;
  std::optional<std::int64_t> latest() const;
  // An array that has yet to publish the step, or null.
  const ArrayInfo* Awaited(std::int64_t step) const;

  // Adds steps to every array, and gives their indices. docs/cycles.md has the rules. It reads the
  // labels, and sees the transaction's earlier appends. If the commit fails with kShapeChanged,
  // another client came first, so list the group and append again.
  Result<Range> Append(const Cluster& cluster, const NewSteps& steps,
                       Transaction& transaction) const;
  // Fails if a group above shares these steps, so that they cannot grow alone.
  Status CheckNotInherited(const Cluster& cluster) const;
  // Makes every array that has the dimension at least this long.
  void Grow(std::int64_t length, Transaction& transaction) const;
  // A late array gets the step published only if it has been written.
  void Publish(std::int64_t step, Transaction& transaction) const;
  void Unpublish(std::int64_t step, Transaction& transaction) const;
  // These two spare the labels, without which the dataset would not open. `Drop` fails if an array
  // has the dimension but is ordered by another. The group's arrays share one window, which follows
  // the newest step that all of them have published, and covers those that join later. Zero ends
  // it along every dimension. Both fail where `CheckUnambiguous` does.
  Status Drop(std::int64_t start, std::int64_t stop, Transaction& transaction) const;
  Status Retain(std::int64_t steps, Transaction& transaction) const;
  // For steps from `Cluster::StepsOf`: fails if nobody named the dimension and it is not plainly
  // time, or if an index may stand for different dates in different inner groups.
  Status CheckUnambiguous() const { return check_ ? check_(*this) : Status(); }

  // The arrays that `Drop` and `Retain` free, by the group that gives their steps' dates.
  std::map<std::string, std::vector<const ArrayInfo*>> Series() const;

 private:
  friend class Cluster;

  // For the inner groups that `growing` has left out, to which another part may give the steps.
  void PublishIfGrown(const GroupSteps& growing, const Range& steps,
                      Transaction& transaction) const;
  Result<Range> AppendToAll(const Cluster& cluster, const NewSteps& steps,
                            Transaction& transaction) const;
  // The arrays that decide whether a step is published.
  std::vector<const ArrayInfo*> Deciding() const;
  // Whether it is late, in a series that has a variable which is not.
  bool Follows(const ArrayInfo& array) const;

  std::string dim_;
  std::vector<ArrayInfo> ordered_;  // By `dim_`.
  std::vector<ArrayInfo> others_;   // They have `dim_`, and are ordered by another.
  std::set<std::uint64_t> labels_;
  std::string name_;                      // Of the group. Empty for an array.
  bool has_leader_ = false;               // Whether some variable is not late.
  std::vector<std::uint64_t> retaining_;  // The arrays that have a window, along any dimension.
  std::vector<std::string> groups_;  // It, and inner ones that have a window. None for an array.
  std::function<Status(const GroupSteps&)> check_;
};

// The arrays that label a dimension: its coordinate, times along it, and their bounds.
std::set<std::uint64_t> LabelsOf(const Listing& listing, const std::string& dim);

}  // namespace upwell
