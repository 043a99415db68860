// A group's arrays, taken together as one series of steps.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "upwell/info.h"
#include "upwell/result.h"
#include "upwell/transaction.h"

namespace upwell {

// What one listing showed. Its methods add edits to a transaction, so each takes effect for
// all the arrays at once.
class GroupSteps {
 public:
  // Without `dim`, the steps run along the ordering dimension of the group's variables. Inner
  // groups take part, unless they give the dimension another length than a group above them.
  // Fails with kNotFound if no array is ordered by it.
  static Result<GroupSteps> Of(const Listing& listing, const std::string& dim = "");

  const std::string& dim() const { return dim_; }
  // The arrays that it orders.
  const std::vector<ArrayInfo>& ordered() const { return ordered_; }
  // Of the shortest array.
  std::int64_t length() const;
  // The one-dimensional array that is named after the dimension, or null.
  const ArrayInfo* coordinate() const;

  // The steps that every array has published. Labels do not count, since a program often writes
  // them once, ahead of its run, and then publishes only its fields.
  std::vector<Range> published() const;
  // Those of them that no array has dropped.
  std::vector<Range> readable() const;
  std::optional<std::int64_t> latest() const;
  // An array that has yet to publish the step, or null.
  const ArrayInfo* Awaited(std::int64_t step) const;

  // Makes every array that has the dimension at least this long.
  void Grow(std::int64_t length, Transaction& transaction) const;
  void Publish(std::int64_t step, Transaction& transaction) const;
  void Unpublish(std::int64_t step, Transaction& transaction) const;
  // These two spare the labels, without which the dataset would not open. `Drop` fails if an array
  // has the dimension but is ordered by another. The group's arrays share one window, which follows
  // the newest step that all of them have published. Both fail where `CheckUnambiguous` does.
  Status Drop(std::int64_t start, std::int64_t stop, Transaction& transaction) const;
  Status Retain(std::int64_t steps, Transaction& transaction) const;
  // For steps from `Cluster::StepsOf`: fails if nobody named the dimension and it is not plainly
  // time, or if an index may stand for different dates in different inner groups.
  Status CheckUnambiguous() const { return check_ ? check_(*this) : Status(); }

  // The arrays that `Drop` and `Retain` free, by the group that gives their steps' dates.
  std::map<std::string, std::vector<const ArrayInfo*>> Series() const;

 private:
  friend class Cluster;

  // The arrays that decide whether a step is published.
  std::vector<const ArrayInfo*> Deciding() const;

  std::string dim_;
  std::vector<ArrayInfo> ordered_;  // By `dim_`. Never empty.
  std::vector<ArrayInfo> others_;   // They have `dim_`, and are ordered by another.
  std::set<std::uint64_t> labels_;
  std::vector<std::string> groups_;  // It, and inner ones that have a window. None for an array.
  std::function<Status(const GroupSteps&)> check_;
};

// The arrays that label a dimension: its coordinate, times along it, and their bounds.
std::set<std::uint64_t> LabelsOf(const Listing& listing, const std::string& dim);

}  // namespace upwell
