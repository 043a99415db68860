// The marks of one array along its run's steps, while one change is being judged.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "log/datasets/renewal.h"
#include "log/datasets/run_roles.h"

namespace upwell {

struct AttemptSheet : Series {
  // `before` is null if the change has made the array.
  AttemptSheet(Series now, std::shared_ptr<const ArrayEntry> before);

  ArrayId id() const { return array->id(); }
  // Readers hide a late coordinate's withdrawn steps too, unless it vouches for them.
  bool is_late() const {
    return role == RunRoles::Role::kFollower ||
           (role == RunRoles::Role::kLabel && array->steps.late && is_ordered());
  }
  // Steps that the change adds have nothing to withdraw.
  RangeSet StepsFrom(std::int64_t first) const;
  RangeSet& asked() { return *marks.asked; }
  const RangeSet& asked() const { return *marks.asked; }

  // Whatever cells they have are of an earlier attempt than the one that has begun there.
  void Outdate(const RangeSet& steps);
  // Their cells count as those of the attempt that stands there.
  void Accept(const RangeSet& steps);
  void Empty(const RangeSet& steps);
  // A step from where the restart began has been published, if it is among these.
  void EndRestartAt(const RangeSet& steps);
  void Forget();

  // Nothing if the array's entry would stay as it is.
  std::optional<Renewal::Steps> Finish() const;

  std::shared_ptr<const ArrayEntry> old;
  RerunMarks marks;
  bool is_of_level7 = false;  // Its marks have yet to be converted.
  std::optional<RunRoles::Role> role;
  RangeSet blank;  // Known to hold no cells.
  RangeSet freed;  // Withdrawn and dropped, so a write brings them back.

  // What becomes of the array.
  RangeSet emptied;
  bool writes_emptied = false;
  RangeSet written;     // A hull.
  RangeSet vouched;     // A late variable shows them though it has not written them again.
  RangeSet taken;       // From a late variable that the change does not name.
  RangeSet relabelled;  // Those of them that get another time.
  std::vector<Turn> turns;
};

// Some steps of the model's variables, joined once for each member of a run. `sheets` are all of
// the run's, and must outlive it, as must `roles`.
class StepsOfModel {
 public:
  using StepsOf = std::function<RangeSet(const AttemptSheet&)>;

  StepsOfModel(std::span<AttemptSheet* const> sheets, RunRoles& roles, StepsOf steps_of)
      : sheets_(sheets), roles_(roles), steps_of_(std::move(steps_of)) {}

  // Of the leaders that the array goes by, as they were when that member was first asked about.
  const RangeSet& Around(const AttemptSheet& sheet);

 private:
  std::span<AttemptSheet* const> sheets_;
  RunRoles& roles_;
  StepsOf steps_of_;
  std::map<std::string, RangeSet> by_pace_;
};

}  // namespace upwell
