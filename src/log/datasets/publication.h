// What a group has published. Windows and cycles ask that of the log's catalog, and `latest`,
// `wait` and every reader ask it of a listing.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "grid/labels.h"
#include "log/datasets/cover.h"

namespace upwell {

// The arrays that a group's calls cover along one dimension. It refers to nothing that it was made
// from. Arrays are given by their ids.
class Publication {
 public:
  // Requires the group.
  static Publication Of(const Catalog& catalog, const std::string& group, const std::string& dim);
  // With no `group`, it covers all of the listing's arrays.
  static Publication Of(const Listing& listing, const std::string& group, const std::string& dim);

  // The same arrays, by the group that holds their dimension.
  std::map<std::string, Publication> ByRun() const;
  // Only the arrays that lie in none of the group's members.
  Publication WithoutMembers() const;

  // The steps that all the deciding arrays have published, but for those `ahead_of_nests`. None
  // while there is a `lack`.
  RangeSet steps() const;
  // The steps of a run whose times a finer nest below it has yet to reach.
  RangeSet ahead_of_nests() const;
  // A nest that has yet to reach the step, or empty.
  std::string NestBehind(std::int64_t step) const;
  // In plain words, a member that has no variables yet, or a count of members that is not reached.
  // Empty if there is neither.
  const std::string& lack() const { return lack_; }
  // Labels of any kind are no variables, since a run may store and publish them ahead of its steps.
  bool has_variables() const;
  // A covered group whose members nobody has confirmed, if any.
  const std::string& inferred_members() const { return inferred_members_; }

  bool Covers(std::uint64_t array) const { return arrays_.contains(array); }
  // The rest require that it does.
  const std::string& RunOf(std::uint64_t array) const { return arrays_.at(array).run; }
  bool IsLabel(std::uint64_t array) const { return arrays_.at(array).role == Role::kLabel; }
  // Whether it is late, in a run or member that has a variable which is not.
  bool Follows(std::uint64_t array) const { return arrays_.at(array).follows; }
  bool Decides(std::uint64_t array) const { return Decides(arrays_.at(array)); }

 private:
  // The arrays of the first role that there is decide.
  enum class Role : std::uint8_t { kLeader, kFollower, kLabel };

  struct Array {
    std::uint64_t id = 0;
    RangeSet published;
    bool is_late = false;
    std::shared_ptr<const StepTimes> times = {};
    bool is_ordered = false;  // By the dimension.
    bool is_variable = false;
    bool follows = false;
    bool is_in_member = false;
    Role role = Role::kLeader;
    std::string run = {};
  };

  Publication() = default;
  // `arrays` are those of `dataset`, in its order, and have their first four fields set.
  Publication(const GroupTree& tree, const DatasetSpec& dataset, std::vector<Array> arrays,
              const std::string& group, const std::string& dim);

  void Add(Array array);
  // `times` are the arrays that have them, by id.
  void AwaitNests(const std::map<std::uint64_t, const ArraySpec*>& times);
  bool Decides(const Array& array) const { return array.is_ordered && array.role == deciding_; }

  std::string group_;
  std::map<std::uint64_t, Array> arrays_;
  Role deciding_ = Role::kLabel;
  std::string lack_;
  std::string inferred_members_;
  std::map<std::string, RangeSet> ahead_of_;  // By nest.
};

}  // namespace upwell
