#include "api/member_steps.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <ranges>

#include "api/dates.h"
#include "api/shown_steps.h"
#include "api/step_labels.h"
#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "client/write/tickets.h"
#include "grid/attribute_text.h"

namespace upwell {
namespace {

// Months differ by a tenth, and a nest's steps from its run's by at least a half.
constexpr long double kMostRatioOfEqualRates = 1.25L;
// Two times are one if they differ by less than this share of a step, as rounded floats do.
constexpr long double kShareOfStepInDoubt = 0.01L;

struct RunTimes {
  std::string run = {};
  std::int64_t length = 0;
  std::int64_t first = 0;  // The steps before it are freed ones of a run with other units.
  std::optional<std::int64_t> latest = {};
  std::int64_t written = 0;  // No variable has cells in a step from here on.
  RangeSet published = {}, withdrawn = {}, dropped = {};
  RangeSet taken = {};                             // Their times are not withdrawn.
  edit::ExpectShape unchanged = {};                // That its times are still these.
  std::map<std::int64_t, long double> times = {};  // By step. In nanoseconds, or in `units`.
  std::optional<Calendar> calendar = {};
  std::optional<std::string> units = {};  // Only if they are neither dates nor spans of time.

  bool CountsLike(const RunTimes& other) const {
    return calendar && other.calendar ? calendar->CountsLike(*other.calendar)
                                      : !calendar && !other.calendar;
  }
  bool HasDates() const {
    return calendar || units.value_or("").find(" since ") != std::string::npos;
  }
  std::set<long double> Distinct() const {
    const auto all = times | std::views::values;
    return {all.begin(), all.end()};
  }
  // Zero unless both times are known.
  long double IntervalBefore(std::int64_t step) const {
    return times.contains(step) && times.contains(step - 1) ? times.at(step) - times.at(step - 1)
                                                            : 0;
  }
  // The mean time from one of its first `count` steps to the next. Zero if it has only one.
  long double Interval(std::int64_t count = kMaxExtent) const {
    count = std::min(count, std::ssize(times));
    if (count < 2) return 0;
    const auto first = times.begin();
    const auto last = std::next(first, count - 1);
    return (last->second - first->second) / (last->first - first->first);
  }
};

// Makes a coordinate of dates of one that counts spans of time, such as leads.
ArraySpec FromSomeDate(ArraySpec spans) {
  boost::replace_first(spans.dtype, "timedelta", "datetime");
  spans.attributes["units"] = TextOf(spans.attributes, "units") + " since 2000-01-01";
  return spans;
}

std::int64_t LengthAfter(const Transaction& transaction, const ArrayInfo& coordinate) {
  std::int64_t length = coordinate.spec.shape[0];
  for (const Edit& edit : transaction.edits) {
    const auto* resize = std::get_if<edit::Resize>(&edit);
    if (resize != nullptr && resize->array == coordinate.id && !resize->shape.empty())
      length = std::max(length, resize->shape[0]);
  }
  return length;
}

Result<RunTimes> ReadTimes(const Cluster& cluster, const ArrayInfo& coordinate,
                           const RangeSet& dropped, const Transaction& transaction) {
  RunTimes found;
  Calendar::Units units{.origin = 0, .length = 1};
  if (const auto dated = UnitsOfDates(coordinate.spec); dated.ok()) {
    std::tie(found.calendar, units) = *dated;
  } else if (const auto span = UnitsOfDates(FromSomeDate(coordinate.spec)); span.ok()) {
    units.length = span->second.length;
  } else {
    found.units = TextOf(coordinate.spec.attributes, "units");
  }
  UPWELL_LET(labels, ReadLabels(cluster, coordinate, transaction));
  RangeSet redated = RangeSet::Of(coordinate.redated);
  redated.Intersect(RangeSet::Of(coordinate.withdrawn));
  redated.Intersect(dropped);  // A rerun may publish the others with the counts that they have.
  if (redated.runs().contains(0)) found.first = redated.runs().at(0);
  std::ranges::fill(labels | std::views::take(found.first), StepLabel());
  found.length = std::max(std::ssize(labels), LengthAfter(transaction, coordinate));
  found.taken = RangeSet(0, found.length) - RangeSet::Of(coordinate.withdrawn);
  for (const Edit& edit : transaction.edits) {
    if (const auto* take = std::get_if<edit::Take>(&edit);
        take != nullptr && take->array == coordinate.id)
      found.taken.Add(take->start, take->stop);
  }
  found.unchanged = {.array = coordinate.id,
                     .shape_version = coordinate.shape_version,
                     .restarts = coordinate.restarts,
                     .ends = {found.length}};
  for (const BoxWrite& write : transaction.writes) {
    if (write.array != coordinate.id || write.box.rank() != 1 || write.box[0].step != 1) continue;
    const Range& steps = write.box[0];
    const std::vector<StepLabel> given = ParseLabels(coordinate, write.cells);
    // The commit refuses any other write.
    if (steps.start < 0 || steps.stop > found.length || std::ssize(given) != steps.count())
      continue;
    labels.resize(std::max(std::ssize(labels), steps.stop));
    std::ranges::copy(given, labels.begin() + steps.start);
  }
  for (std::int64_t step = 0; step < std::ssize(labels); ++step) {
    if (const auto* number = std::get_if<long double>(&labels[step]))
      found.times.emplace_hint(found.times.end(), step, units.origin + *number * units.length);
  }
  return found;
}

// Of several dates, the one that a forecast is valid for varies most.
Result<RunTimes> ReadTimesOf(const Cluster& cluster, const GroupSteps& run,
                             const Transaction& transaction) {
  const std::set<std::string> others = OtherTimes(run.ordered(), run.dim());
  RunTimes best;
  for (const ArrayInfo& array : run.ordered()) {
    if (others.empty() ? &array != run.coordinate() : !others.contains(array.spec.name)) continue;
    UPWELL_LET(found, ReadTimes(cluster, array, RangeSet::Of(run.dropped()), transaction));
    if (best.times.empty() || found.Distinct().size() > best.Distinct().size())
      best = std::move(found);
  }
  best.run = run.name();
  best.latest = run.latest();
  const std::set<std::uint64_t> labels = run.labels();
  for (const ArrayInfo& array : run.ordered()) {
    if (!labels.contains(array.id))
      best.written = std::max(best.written, WrittenSteps(array).stop());
  }
  best.withdrawn = RangeSet::Of(run.withdrawn());
  best.published = RangeSet::Of(run.published());
  best.dropped = RangeSet::Of(run.dropped());
  return best;
}

// Zero if neither has two times.
long double ShorterStep(const RunTimes& one, const RunTimes& other) {
  const auto [least, most] = std::minmax({std::abs(one.Interval(2)), std::abs(other.Interval(2))});
  return least > 0 ? least : most;
}

bool AreEquallyLong(long double one, long double other) {
  const auto [least, most] = std::minmax({std::abs(one), std::abs(other)});
  return least == 0 || most <= kMostRatioOfEqualRates * least;
}

// On the whole, and from each step to the next before `stop`, unless that brings them together.
bool HaveOneRate(const RunTimes& one, const RunTimes& other, std::int64_t stop = 0) {
  for (const auto& [step, time] : one.times) {
    if (other.times.contains(step) && other.times.at(step) == time) continue;
    if (step < stop && !AreEquallyLong(one.IntervalBefore(step), other.IntervalBefore(step)))
      return false;
  }
  const std::int64_t count = std::min(std::ssize(one.times), std::ssize(other.times));
  return AreEquallyLong(one.Interval(count), other.Interval(count));
}

// Whether the two began together, and yet the last time that `one` has published before `step` lies
// at or after that step in the other, as when only one has had to pass over dropped steps.
bool IsShiftedAt(const RunTimes& one, const RunTimes& other, std::int64_t step) {
  const auto last = one.times.find(step - 1);
  if (last == one.times.end() || !one.published.Covers(step - 1, step) ||
      *one.times.begin() != *other.times.begin())
    return false;
  const auto same = std::ranges::find_if(other.times, [&](const auto& time) {
    return time.second == last->second && other.published.Covers(time.first, time.first + 1);
  });
  return same != other.times.end() && same->first >= step && one.IntervalBefore(1) != 0;
}

// Compares a member's times with those of its group's own run.
class MemberClock {
 public:
  MemberClock(const RunTimes& own, const RunTimes& member) : own_(own), member_(member) {}

  // Whether each of its steps has the time of the group's step of that index, or either clock
  // stands still and so tells nothing.
  bool IsInStep() const {
    const auto agrees = [this](const auto& time) {
      return GapAt(time.first).value_or(0) <= slack_;
    };
    return (own_.first == member_.first && std::ranges::all_of(member_.times, agrees)) ||
           (own_.times.size() > 1 && own_.Interval() == 0) ||
           (member_.times.size() > 1 && member_.Interval(2) == 0);
  }

  // Whether it has one step for each of the group's, and none of its times: between them as means
  // are, or in another period altogether. Times that are stored ahead are enough only for a call
  // that `publishes`, since that awaits the cells.
  bool IsPaired(bool publishes) const {
    const auto lies_beside = [this](const auto& time) {
      const auto gap = GapAt(time.first);
      return !gap || own_.times.size() == 1 || *gap < std::abs(own_.Interval()) - slack_;
    };
    const bool lies_between = (own_.times.size() > 1 || !HasSeveralInFirstStep()) &&
                              std::ranges::all_of(member_.times, lies_beside);
    const auto [first, last] = std::ranges::minmax(own_.times | std::views::values);
    const auto [from, to] = std::ranges::minmax(member_.times | std::views::values);
    const bool is_as_long = own_.length == member_.length;
    const bool is_as_far = own_.written == member_.written && own_.latest == member_.latest;
    // A crash leaves one of them ahead, but what has been published still tells.
    const bool has_kept_up = own_.latest && own_.latest == member_.latest &&
                             (!publishes || member_.written > *member_.latest + 1);
    const bool keeps_up = lies_between ? is_as_far || has_kept_up || (publishes && is_as_long)
                                       : is_as_long && (to < first || last < from);
    return keeps_up && !SharesATime() && HaveOneRate(own_, member_) &&
           (publishes || member_.times.size() > 1);
  }

  // The first of its steps that comes after all of the group's steps before `step`.
  Result<std::int64_t> Boundary(std::int64_t step) const {
    if (step == kMaxExtent) return step;
    if (step <= own_.first) return step == 0 ? 0 : member_.first;
    if (!own_.times.contains(step - 1)) {
      return Error(Code::kInvalidArgument,
                   "step {} of '{}' has no time yet, and its member '{}' has other times, so "
                   "nothing was changed; store that time first",
                   step - 1, own_.run, member_.run);
    }
    for (const auto& [index, time] : member_.times) {
      if (direction_ * (time - own_.times.at(step - 1)) > slack_) return index;
    }
    return member_.times.rbegin()->first + 1;
  }

  // Its steps before `start` that belong to the withdrawn steps just before the group's `step`.
  Range OfPassedSteps(std::int64_t step, std::int64_t start) const {
    const RangeSet before = own_.withdrawn & RangeSet(0, step);
    if (before.empty() || before.stop() != step) return {};
    const auto first = Boundary(before.runs().rbegin()->first);
    return {first.ok() ? *first : start, start};
  }

  // A member that has published some of these steps since a restart has left the withdrawn ones
  // before them behind, and those after them whose times it has passed.
  Range WithoutLeftovers(Range steps) const {
    const Range all = steps;
    for (std::int64_t step = all.start; step < all.stop; ++step) {
      if (member_.published.Covers(step, step + 1)) {
        steps.start = step + 1;
      } else if (!member_.withdrawn.Covers(step, step + 1)) {
        break;
      }
    }
    for (std::int64_t step = steps.start; step < all.stop; ++step) {
      if (member_.withdrawn.Covers(step, step + 1) && member_.times.contains(step - 1) &&
          direction_ * member_.IntervalBefore(step) <= 0)
        return {steps.start, step};
    }
    return steps;
  }

  // A mean that was missing or unwritten when the group published its step goes with the next.
  bool OwesMeanBefore(std::int64_t step) const {
    if (step == 0 || !own_.published.Covers(step - 1, step) ||
        member_.published.Covers(step - 1, step) || member_.dropped.Covers(step - 1, step))
      return false;
    const auto start = Boundary(step), stop = Boundary(step + 1);
    return start.ok() && stop.ok() && *start == step - 1 && *stop == step;
  }

  // Whether its next step, at its last pace, would come no later than the group's `step`.
  bool Trails(std::int64_t step) const {
    const auto& [index, last] = *member_.times.rbegin();
    const long double lead = own_.times.at(step) - last;
    const long double pace = member_.IntervalBefore(index);
    return lead * pace > 0 && std::abs(lead) + slack_ >= std::abs(pace);
  }

 private:
  std::optional<long double> GapAt(std::int64_t step) const {
    if (!own_.times.contains(step)) return std::nullopt;
    return std::abs(own_.times.at(step) - member_.times.at(step));
  }

  bool HasSeveralInFirstStep() const {
    if (member_.times.size() < 2) return false;
    const long double second = std::next(member_.times.begin())->second;
    return (own_.times.begin()->second - second) * member_.Interval(2) > 0;
  }

  bool SharesATime() const {
    const std::set<long double> times = own_.Distinct();
    return std::ranges::any_of(member_.times | std::views::values, [&](long double time) {
      const auto near = times.lower_bound(time - slack_);
      return near != times.end() && *near <= time + slack_;
    });
  }

  const RunTimes& own_;
  const RunTimes& member_;
  const int direction_ = own_.Interval() + member_.Interval() < 0 ? -1 : 1;
  const long double slack_ = kShareOfStepInDoubt * ShorterStep(own_, member_);
};

// The times that other parts bring cannot be read, so their steps would never be published.
Status ExpectNoMoreTimes(const RunTimes& member, Transaction& transaction) {
  const bool has_room = member.times.rbegin()->first + 1 < member.length;
  if (ShapesIn(transaction.tickets).contains(member.unchanged.array) ||
      (has_room && (transaction.share || !transaction.tickets.empty()))) {
    return Error(Code::kInvalidArgument,
                 "the times of '{}' end before that step, so nothing was published; store them "
                 "first, or write them in the part that publishes",
                 member.run);
  }
  transaction.edits.insert(transaction.edits.begin(), member.unchanged);
  return {};
}

}  // namespace

Result<std::map<std::string, MemberSteps>> StepsInMembers(const Cluster& cluster,
                                                          const GroupSteps& group,
                                                          const Range& steps, bool publishes,
                                                          Transaction& transaction) {
  std::map<std::string, MemberSteps> found;
  std::vector<RunTimes> timed;
  for (const GroupSteps& run : group.Runs()) {
    UPWELL_LET(times, ReadTimesOf(cluster, run, transaction));
    if (!times.times.empty()) timed.push_back(std::move(times));
  }
  if (timed.empty()) return found;
  const bool has_own = timed.front().run == group.name();
  const auto count_of = [](const RunTimes& run) { return run.times.size(); };
  const RunTimes& lead = has_own ? timed.front() : *std::ranges::max_element(timed, {}, count_of);
  for (const RunTimes& member : timed) {
    if (has_own && member.units != lead.units && member.HasDates() && lead.HasDates()) {
      return Error(
          Code::kInvalidArgument,
          "the times of '{}' and '{}' cannot be compared, so nothing was changed; give them "
          "units such as \"hours since 2027-01-06 18:00\", or call it on each array",
          lead.run, member.run);
    }
    if (&member == &lead || member.units != lead.units) continue;
    const bool has_one_clock = has_own && member.CountsLike(lead);
    const std::int64_t stop = steps.stop == kMaxExtent ? steps.start : steps.stop;
    if (!has_one_clock && (!HaveOneRate(lead, member, stop) || IsShiftedAt(lead, member, stop) ||
                           IsShiftedAt(member, lead, stop))) {
      return Error(Code::kInvalidArgument,
                   "the steps of '{}' and '{}' are of different lengths, so an index means no one "
                   "time in '{}', and nothing was changed; call it on each member, or drop by date",
                   lead.run, member.run, group.name());
    }
    const MemberClock clock(lead, member);
    if (!has_one_clock) continue;
    if (clock.IsInStep()) continue;
    if (clock.IsPaired(publishes)) {
      const bool owes = publishes && clock.OwesMeanBefore(steps.start);
      found[member.run] = {{steps.start - (owes ? 1 : 0), steps.stop},
                           member.written < std::max(lead.written, steps.stop)};
      continue;
    }
    UPWELL_LET(start, clock.Boundary(steps.start));
    UPWELL_LET(end, clock.Boundary(steps.stop));
    if (publishes && clock.Trails(steps.start)) UPWELL_TRY(ExpectNoMoreTimes(member, transaction));
    const Range own{start, std::max(start, end)};
    MemberSteps& same = found[member.run] = {publishes ? clock.WithoutLeftovers(own) : own};
    // A step that an append has taken by its time stands for those that it passed over too.
    const Range passed = clock.OfPassedSteps(steps.start, start);
    if (publishes && (lead.taken - lead.published).Touches(steps)) same.passed = passed;
    if (steps.stop == kMaxExtent && member.published.Touches(passed))
      same.steps.start = passed.start;
  }
  return found;
}

}  // namespace upwell
