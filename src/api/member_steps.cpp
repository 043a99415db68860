#include "api/member_steps.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "api/dates.h"
#include "api/step_labels.h"
#include "base/limits.h"
#include "base/status.h"
#include "grid/attribute_text.h"

namespace upwell {
namespace {

// Months differ by a tenth, and a nest's steps from its run's by at least a half.
constexpr long double kMostRatioOfEqualRates = 1.25L;
// Two times are one if they differ by less than this share of a step, as rounded floats do.
constexpr long double kShareOfStepInDoubt = 0.01L;

struct RunTimes {
  std::string run;
  std::map<std::int64_t, long double> times = {};  // By step. Dates are instants.
  std::optional<Calendar> calendar = {};
  std::string units = {};  // Only if they are no dates.

  bool CountsLike(const RunTimes& other) const {
    return calendar && other.calendar ? calendar->CountsLike(*other.calendar)
                                      : !calendar && !other.calendar && units == other.units;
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

Result<RunTimes> ReadTimesOf(const Cluster& cluster, const GroupSteps& run,
                             const Transaction& transaction) {
  RunTimes found{run.name()};
  const std::set<std::string> others = OtherTimes(run.ordered(), run.dim());
  const ArrayInfo* coordinate = run.coordinate();
  for (const ArrayInfo& array : run.ordered()) {
    if (others == std::set{array.spec.name}) coordinate = &array;
  }
  if (coordinate == nullptr) return found;
  Calendar::Units units{.origin = 0, .length = 1};
  if (const auto dated = UnitsOfDates(coordinate->spec); dated.ok()) {
    std::tie(found.calendar, units) = *dated;
  } else {
    const bool is_span = coordinate->spec.dtype.starts_with("timedelta");
    found.units = is_span ? coordinate->spec.dtype : TextOf(coordinate->spec.attributes, "units");
  }
  UPWELL_LET(labels, ReadLabels(cluster, *coordinate, transaction));
  for (std::int64_t step = 0; step < std::ssize(labels); ++step) {
    if (const auto* number = std::get_if<long double>(&labels[step]))
      found.times.emplace_hint(found.times.end(), step, units.origin + *number * units.length);
  }
  return found;
}

bool HaveOneRate(const RunTimes& one, const RunTimes& other) {
  const std::int64_t count = std::min(std::ssize(one.times), std::ssize(other.times));
  const long double a = std::abs(one.Interval(count));
  const long double b = std::abs(other.Interval(count));
  return std::min(a, b) == 0 || std::max(a, b) <= kMostRatioOfEqualRates * std::min(a, b);
}

// Compares a member's times with those of its group's own run.
class MemberClock {
 public:
  MemberClock(const RunTimes& own, const RunTimes& member) : own_(own), member_(member) {}

  // Then it has one step for each of the group's: at the same times, or between them as means are.
  bool GoesByIndex() const {
    std::set<long double> times;
    for (const long double time : own_.times | std::views::values) times.insert(time);
    bool shares_a_time = false;
    bool differs = false;
    for (const auto& [step, time] : member_.times) {
      const auto near = times.lower_bound(time - slack_);
      shares_a_time |= near != times.end() && *near <= time + slack_;
      differs |= own_.times.contains(step) && std::abs(own_.times.at(step) - time) > slack_;
    }
    const bool stands_still = (own_.times.size() > 1 && own_.Interval() == 0) ||
                              (member_.times.size() > 1 && slack_ == 0);
    return !differs || stands_still || (!shares_a_time && HaveOneRate(own_, member_));
  }

  // The first of its steps that comes after all of the group's steps before `step`.
  Result<std::int64_t> Boundary(std::int64_t step) const {
    if (step == 0 || step == kMaxExtent) return step;
    if (!own_.times.contains(step - 1)) {
      return Error(Code::kInvalidArgument,
                   "step {} of '{}' has no time yet, and its member '{}' has other times, so "
                   "nothing was changed; store that time first",
                   step - 1, own_.run, member_.run);
    }
    const int direction = own_.Interval() + member_.Interval() < 0 ? -1 : 1;
    for (const auto& [index, time] : member_.times) {
      if (direction * (time - own_.times.at(step - 1)) > slack_) return index;
    }
    return member_.times.rbegin()->first + 1;
  }

 private:
  const RunTimes& own_;
  const RunTimes& member_;
  const long double slack_ = kShareOfStepInDoubt * std::abs(member_.Interval(2));
};

}  // namespace

Result<std::map<std::string, Range>> StepsInMembers(const Cluster& cluster, const GroupSteps& group,
                                                    const Range& steps,
                                                    const Transaction& transaction) {
  std::map<std::string, Range> found;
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
    if (&member == &lead || !member.CountsLike(lead)) continue;
    if (!has_own && !HaveOneRate(lead, member)) {
      return Error(Code::kInvalidArgument,
                   "the steps of '{}' and '{}' are of different lengths, so an index means no one "
                   "time in '{}', and nothing was changed; call it on each member, or drop by date",
                   lead.run, member.run, group.name());
    }
    const MemberClock clock(lead, member);
    if (!has_own || clock.GoesByIndex()) continue;
    UPWELL_LET(start, clock.Boundary(steps.start));
    UPWELL_LET(stop, clock.Boundary(steps.stop));
    found[member.run] = {start, std::max(start, stop)};
  }
  return found;
}

}  // namespace upwell
