#include "api/shown_steps.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "grid/attribute_text.h"
#include "grid/labels.h"
#include "grid/packed_fill.h"
#include "grid/step_signs.h"
#include "log/datasets/cover.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

std::int64_t CountOfSteps(const ArrayInfo& array) { return array.spec.shape[array.order_dim]; }

bool HasWrittenSteps(const ArrayInfo& array) { return !WrittenSteps(array).empty(); }

bool RunsThrough(const ArraySpec& spec, const std::string& dim) {
  return !spec.scalar && std::ranges::count(spec.dims, dim) > 0;
}

// Gives each group of a listing its own arrays, and a listing of its own.
class ListedGroups {
 public:
  using Arrays = std::vector<const ArrayInfo*>;

  explicit ListedGroups(const Listing& listing) : listing_(listing) {
    for (const std::string& group : listing.groups | std::views::keys) arrays_[group];
    for (const ArrayInfo& array : listing.arrays) arrays_[GroupOf(array)].push_back(&array);
  }

  // Outer groups come first.
  const std::map<std::string, Arrays>& all() const { return arrays_; }

  std::string GroupOf(const ArrayInfo& array) const {
    return listing_.groups.empty() ? "" : ParentOf(array.spec.name);
  }

  Declarations DeclaredBy(const std::string& group) const {
    const auto found = listing_.groups.find(group);
    return found != listing_.groups.end() ? DeclarationsIn(found->second) : Declarations();
  }

  bool Has(const std::string& group, const std::string& dim) const {
    return std::ranges::any_of(
        arrays_.at(group), [&](const ArrayInfo* array) { return RunsThrough(array->spec, dim); });
  }

  Listing ListingOf(const std::string& group) const {
    if (group.empty()) return listing_;
    Listing part;
    const auto add = [&](const auto& own) {
      for (const ArrayInfo* array : own.second) part.arrays.push_back(*array);
      if (const auto found = listing_.groups.find(own.first); found != listing_.groups.end())
        part.groups.insert(*found);
    };
    add(*arrays_.find(group));
    std::for_each(arrays_.lower_bound(group + '/'), arrays_.lower_bound(group + char{'/' + 1}),
                  add);
    return part;
  }

  std::map<std::string, std::shared_ptr<const GroupSteps>> RunsAlong(const std::string& dim) const {
    std::map<std::string, std::shared_ptr<const GroupSteps>> found;
    for (const std::string& group : arrays_ | std::views::keys) {
      if (found.contains(group) || !Has(group, dim)) continue;
      for (GroupSteps& own : GroupSteps::Along(ListingOf(group), dim).Runs()) {
        if (own.name() != group && !listing_.groups.empty()) continue;
        const auto run = found[group] = std::make_shared<const GroupSteps>(std::move(own));
        for (const ArrayInfo& array : run->arrays()) found[GroupOf(array)] = run;
      }
    }
    return found;
  }

 private:
  const Listing& listing_;
  std::map<std::string, Arrays> arrays_;
};

// Finds the dimensions along which each group leaves steps out. Ask for outer groups first.
class StepDimFinder {
 public:
  StepDimFinder(const Listing& listing, const ListedGroups& groups, Shows shows)
      : tree_(listing), groups_(groups), shows_(shows) {}

  Result<std::set<std::string>> DimsOf(const std::string& group) {
    const auto run = GroupSteps::Of(groups_.ListingOf(group));
    const bool is_named = run.ok() && (group.empty() || run->dim() == cover_.StepsDimOf(group));
    const std::string own = is_named ? run->dim() : groups_.DeclaredBy(group).steps;
    const std::string above = named_[ParentOf(group)];
    named_[group] = own.empty() ? above : own;

    std::set<std::string> dims;
    for (const ArrayInfo* array : groups_.all().at(group)) {
      if (!array->withdrawn.empty()) dims.insert(array->spec.order);
    }
    if (!own.empty() || groups_.Has(group, above)) {
      dims.insert(named_[group]);
    } else if (shows_ != Shows::kStanding) {
      UPWELL_LET(begun, BegunDimsOf(group, run.ok() ? run->dim() : "", !above.empty()));
      dims.merge(begun);
    }
    return dims;
  }

 private:
  // For a group whose steps nobody has named. `made` is the dimension that it was made with. To
  // hide the variables that have published nothing would be a guess, and so would showing them.
  Result<std::set<std::string>> BegunDimsOf(const std::string& group, const std::string& made,
                                            bool lies_in_run) const {
    ListedGroups::Arrays variables = groups_.all().at(group);
    std::erase_if(variables, [](const ArrayInfo* array) {
      return array->spec.scalar || (array->spec.dims.size() == 1 && HoldsItsDim(array->spec));
    });
    std::set<std::string> orders, begun;
    for (const ArrayInfo* array : variables) {
      orders.insert(array->spec.order);
      if (!array->published.empty() || !array->withdrawn.empty()) begun.insert(array->spec.order);
    }
    const bool holds_cycles = groups_.DeclaredBy(group).cycles.has_value();
    const bool needs_run = shows_ == Shows::kPublished && !holds_cycles && !lies_in_run;
    const auto has_cells = [](const ArrayInfo* array) { return HasWrittenSteps(*array); };
    if (needs_run && orders.size() == 1 && std::ranges::none_of(variables, has_cells))
      return orders;
    for (const ArrayInfo* array : variables) {
      const std::string& dim = array->spec.order;
      if (begun.contains(dim) || (dim == made && !HasWrittenSteps(*array))) continue;
      const bool is_partial =
          array->is_unfinished || (!array->unwritten.empty() && HasWrittenSteps(*array));
      const bool may_be_static = (holds_cycles || !is_partial) && !(needs_run && made.empty()) &&
                                 (lies_in_run || !MayHaveSteps(group, dim));
      if (may_be_static && dim != made) continue;
      return Error(
          Code::kInvalidArgument,
          "'{}' has published nothing along '{}'{}, so it is not known which steps to show; "
          "publish what is finished, or name the steps of '{}' with set_steps{}",
          array->spec.name, dim, is_partial ? " and is only partly written" : "", group,
          is_partial && dim != made ? "; if it is a static field, write all of it" : "");
    }
    if (!made.empty()) begun.insert(made);
    return begun;
  }

  bool MayHaveSteps(const std::string& group, const std::string& dim) const {
    return SignInName(dim) >= StepSign::kSteps ||
           std::ranges::any_of(groups_.all().at(group), [&](const ArrayInfo* array) {
             const ArraySpec& spec = array->spec;
             return spec.dims == std::vector{dim} &&
                    (HoldsTimes(spec) || spec.dtype.starts_with("timedelta") ||
                     TextOf(spec.attributes, "dtype").starts_with("timedelta"));
           });
  }

  const ListingTree tree_;
  Cover cover_{tree_};
  const ListedGroups& groups_;
  const Shows shows_;
  std::map<std::string, std::string> named_;  // By group: its own dimension, or the nearest above.
};

}  // namespace

ShownRun ShownRun::Of(const GroupSteps& run, bool published) {
  ShownRun shown{run.name(), run.dim(), run.length(), run.labels()};
  shown.steps = published ? RangeSet::Of(run.published())
                          : RangeSet(0, run.length()) - RangeSet::Of(run.withdrawn());
  shown.readable = shown.steps - RangeSet::Of(run.dropped());
  shown.is_idle = shown.steps.empty() && std::ranges::any_of(run.arrays(), [&](const auto& array) {
                    return !shown.labels.contains(array.id) && HasWrittenSteps(array);
                  });
  return shown;
}

std::map<std::string, GroupSteps> RunsAlong(const Listing& listing, const std::string& dim) {
  std::map<std::string, GroupSteps> runs;
  for (const auto& [group, run] : ListedGroups(listing).RunsAlong(dim)) runs.emplace(group, *run);
  return runs;
}

Result<std::map<std::string, ShownRuns>> ShownRunsOf(const Listing& listing, Shows shows) {
  const ListedGroups groups(listing);
  StepDimFinder finder(listing, groups, shows);
  std::map<std::string, ShownRuns> found;
  std::map<std::string, std::vector<std::string>> judging;  // The groups, by dimension.
  for (const std::string& group : groups.all() | std::views::keys) {
    UPWELL_LET(dims, finder.DimsOf(group));
    for (const std::string& dim : dims) judging[dim].push_back(group);
    found[group];
  }
  for (const auto& [dim, judges] : judging) {
    const auto runs = groups.RunsAlong(dim);
    std::map<std::string, ShownRun> shown;
    for (const std::string& group : judges) {
      const GroupSteps* run = runs.contains(group) ? runs.at(group).get() : nullptr;
      if (run != nullptr && !run->ordered().empty() && !shown.contains(run->name()))
        shown.emplace(run->name(), ShownRun::Of(*run, shows != Shows::kStanding));
    }
    for (const auto& [group, run] : runs) {
      if (shown.contains(run->name())) found[group].emplace(dim, shown.at(run->name()));
    }
  }
  return found;
}

std::vector<RangeSet> ShownSteps(const ArrayInfo& array, const ShownRuns& runs) {
  const ArraySpec& spec = array.spec;
  const std::map<std::string, RangeSet> stale = StaleSteps(array);
  std::vector<RangeSet> axes;
  for (std::size_t axis = 0; axis < spec.shape.size(); ++axis) {
    RangeSet& steps = axes.emplace_back(0, spec.shape[axis]);
    if (stale.contains(spec.dims[axis])) steps = steps - stale.at(spec.dims[axis]);
    const auto found = runs.find(spec.dims[axis]);
    if (spec.scalar || found == runs.end()) continue;
    const ShownRun& run = found->second;
    steps.Intersect(run.labels.contains(array.id) ? RangeSet(0, run.steps.stop()) : run.steps);
  }
  axes[array.order_dim].Intersect(KeptSteps(array));
  return axes;
}

RangeSet KeptSteps(const ArrayInfo& array) {
  return RangeSet(0, CountOfSteps(array)) - RangeSet::Of(array.dropped);
}

RangeSet WrittenSteps(const ArrayInfo& array) {
  return RangeSet(0, CountOfSteps(array)) - RangeSet::Of(array.unwritten);
}

RangeSet StandingSteps(const ArrayInfo& array) {
  return RangeSet(0, CountOfSteps(array)) - RangeSet::Of(array.withdrawn);
}

RangeSet UndoneSteps(const ArrayInfo& array) {
  return RangeSet::Of(array.withdrawn) - RangeSet::Of(array.rewritten);
}

RangeSet UnmarkedGaps(const ArrayInfo& array) {
  if (array.unwritten.empty() || (!array.late && array.withdrawals.empty()) || array.source ||
      !UnpacksItsFill(array.spec)) {
    return {};
  }
  const RangeSet since(array.late ? 0 : array.withdrawals.begin()->first, CountOfSteps(array));
  return (RangeSet::Of(array.unwritten) & since & KeptSteps(array)) - RangeSet::Of(array.published);
}

std::map<std::string, RangeSet> StaleSteps(const ArrayInfo& array) {
  std::map<std::string, RangeSet> stale;
  for (const auto& [dim, steps] : array.outdated) stale[dim] = RangeSet::Of(steps);
  if (const RangeSet gaps = UnmarkedGaps(array); !gaps.empty())
    stale[array.spec.order] = stale[array.spec.order] | gaps;
  return stale;
}

RangeSet WithheldSteps(const ArrayInfo& array) {
  return {array.published.empty() ? 0 : array.published.back().stop, CountOfSteps(array)};
}

}  // namespace upwell
