#include "log/datasets/placing.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "base/limits.h"
#include "base/status.h"

namespace upwell {
namespace {

using Labels = std::vector<StepLabel>;

constexpr std::int64_t kMaxGapSteps = 10'000;
constexpr long double kIntervalSlack = 1e-6L;  // Of an interval, for labels in floats.

// How many intervals `to` lies after `from`, if that is a whole number.
std::optional<long double> IntervalsBetween(const StepLabel& from, const StepLabel& to,
                                            long double interval) {
  const auto* first = std::get_if<long double>(&from);
  const auto* last = std::get_if<long double>(&to);
  if (first == nullptr || last == nullptr) return std::nullopt;
  const long double count = (*last - *first) / interval;
  if (std::abs(count - std::rint(count)) <= kIntervalSlack) return std::rint(count);
  return std::nullopt;
}

// Whether the step is a gap that was left for this label.
bool IsGapFor(const StepTable& table, std::int64_t step, const StepLabel& label) {
  return table.gaps.Covers(step, step + 1) && IsPresent(label) && table.Key()->At(step) == label;
}

// How neighbouring numbers compare. Missing labels and text do not count.
struct Trend {
  explicit Trend(const Labels& labels) {
    const long double* last = nullptr;
    for (const StepLabel& label : labels) {
      const auto* number = std::get_if<long double>(&label);
      if (number == nullptr) continue;
      if (last != nullptr) ++(*last < *number ? rises : (*number < *last ? falls : ties));
      last = number;
    }
  }

  bool moves() const { return rises + falls > 0; }
  bool turns() const { return rises > 0 && falls > 0; }
  bool is_strict() const { return !turns() && ties == 0; }
  bool is_backwards() const { return falls > 0 && rises == 0; }

  std::int64_t rises = 0;
  std::int64_t falls = 0;
  std::int64_t ties = 0;
};

// A missing label precedes all others.
bool Precedes(const StepLabel& one, const StepLabel& other, bool backwards) {
  return backwards && IsPresent(one) && IsPresent(other) ? other < one : one < other;
}

std::size_t CountDistinct(const LabelColumn& column) {
  std::set<StepLabel> labels(column.stored.begin(), column.stored.end());
  labels.insert(column.given.begin(), column.given.end());
  return labels.size() - labels.count(StepLabel());
}

// Of the times beside the index, the one that a forecast is valid for varies most.
const LabelColumn* BestOtherTime(const StepTable& table) {
  const LabelColumn* best = nullptr;
  for (const LabelColumn& column : table.columns) {
    if (!column.is_index && (best == nullptr || CountDistinct(column) > CountDistinct(*best)))
      best = &column;
  }
  return best;
}

class Placer {
 public:
  Placer(const StepTable& table, const PlaceRequest& request, const LabelColumn& key)
      : table_(table), request_(request), key_(key), clock_(&key) {
    const LabelColumn* dates = BestOtherTime(table);
    if (dates != nullptr && Trend(dates->stored).moves()) clock_ = dates;
    const Trend trend(clock_->stored);
    clock_has_order_ = trend.moves() && (clock_->holds_dates || !trend.turns());
  }

  std::int64_t Choose() const {
    if (!IsPresent(key_.given.front())) return table_.next;
    const StepLabel& first = key_.given.front();
    for (const auto& [start, stop] : table_.gaps.runs()) {
      for (std::int64_t step = start; step < stop; ++step) {
        if (IsGapFor(table_, step, first)) return step;
      }
    }
    const std::int64_t first_free = FirstCandidate();
    const bool backwards = RanBackwards(key_);
    std::int64_t past_labels = first_free;
    bool is_latest = true;
    for (std::int64_t step = first_free; step < table_.length; ++step) {
      const StepLabel& label = key_.At(step);
      if (label == first) return MayPassOver(first_free, step) ? step : first_free;
      if (IsPresent(label)) past_labels = step + 1;
      is_latest = is_latest && Precedes(label, first, backwards);
    }
    if (const auto start = FindPassedOver(first_free)) return *start;
    return is_latest && MayPassOver(first_free, past_labels) ? past_labels : first_free;
  }

  Status Check(const Range& steps) const {
    if (!request_.repeat_labels) {
      for (const LabelColumn& column : table_.columns) {
        if (column.is_index || DatesEachStep(column, steps)) UPWELL_TRY(CheckNew(column, steps));
      }
      if (IsRetry(steps)) return Twice(*clock_, clock_->given.back());
    }
    if (MustKeepOrder(*clock_, steps)) UPWELL_TRY(CheckOrder(*clock_, steps));
    return table_.interval > 0 ? CheckInterval(steps) : Status();
  }

 private:
  bool IsWithdrawn(std::int64_t step) const { return table_.withdrawn.Covers(step, step + 1); }

  // The labels of the steps `among` that are not withdrawn, and that the `steps` do not replace.
  Labels Standing(const LabelColumn& column, const Range& steps,
                  Range among = {0, kMaxExtent}) const {
    Labels labels;
    among.stop = std::min(among.stop, std::ssize(column.stored));
    for (std::int64_t step = among.start; step < among.stop; ++step) {
      const bool is_replaced = steps.start <= step && step < steps.stop;
      if (!is_replaced && !IsWithdrawn(step) && IsPresent(column.stored[step]))
        labels.push_back(column.stored[step]);
    }
    return labels;
  }

  // The withdrawn steps have a say only if the others do not tell.
  bool RanBackwards(const LabelColumn& column) const {
    if (table_.withdrawn.runs().empty()) return false;  // Then nothing is compared.
    const Trend standing(Standing(column, {0, 0}));
    const Trend all(column.stored);  // It may turn where a rerun has got to.
    return standing.moves() ? standing.is_backwards() : all.falls > all.rises;
  }

  // An earlier restart may have passed over steps that this one has yet to come to.
  std::int64_t FirstCandidate() const {
    const StepLabel& first = clock_->given.front();
    const bool backwards = RanBackwards(*clock_);
    std::int64_t step = table_.next;
    while (step > 0 && IsWithdrawn(step - 1) && std::holds_alternative<long double>(first) &&
           clock_has_order_ && !Precedes(clock_->At(step - 1), first, backwards)) {
      --step;
    }
    return step;
  }

  // Steps that are passed over keep their labels for good, so those must be in order.
  bool MayPassOver(std::int64_t start, std::int64_t stop) const {
    const StepLabel& first = clock_->given.front();
    const StepLabel* last = &clock_->At(start - 1);
    const bool backwards = RanBackwards(*clock_);
    if (!std::holds_alternative<long double>(first) || !Precedes(*last, first, backwards))
      return true;
    for (std::int64_t step = start; step < stop; ++step) {
      const StepLabel& label = clock_->At(step);
      if (!Precedes(*std::exchange(last, &label), label, backwards)) return false;
    }
    return Precedes(*last, first, backwards);
  }

  // The withdrawn steps before `stop` that have just the given times.
  std::optional<std::int64_t> FindPassedOver(std::int64_t stop) const {
    if (request_.repeat_labels && !clock_has_order_) return std::nullopt;
    for (const auto& [first, last] : table_.withdrawn.runs()) {
      const std::int64_t end = std::min({last, stop, std::ssize(clock_->stored)});
      if (first >= end) break;
      const auto labels = clock_->stored.begin();
      const auto found =
          std::search(labels + first, labels + end, clock_->given.begin(), clock_->given.end());
      if (found != labels + end && IsPresent(*found)) return found - labels;
    }
    return std::nullopt;
  }

  // For dates that are no index. Those of observations, or of members and stations beside their
  // own labels, may repeat or come in any order.
  bool DatesEachStep(const LabelColumn& column, const Range& steps) const {
    const Trend standing(Standing(column, steps));
    const bool is_time =
        &column == &key_ || (&column == clock_ && standing.moves() && request_.order_matters);
    return is_time && standing.is_strict() && Trend(column.given).is_strict();
  }

  // A label that repeats already, as the zero in NEMO's files does, may go on repeating. It excuses
  // no other.
  Status CheckNew(const LabelColumn& column, const Range& steps) const {
    struct Uses {
      int given = 0;
      int standing = 0;
    };
    std::map<StepLabel, Uses> uses;
    for (const StepLabel& label : column.given) {
      if (IsPresent(label)) ++uses[label].given;
    }
    const Labels standing = Standing(column, steps);
    for (const StepLabel& label : standing) {
      if (const auto use = uses.find(label); use != uses.end()) ++use->second.standing;
    }
    for (const auto& [label, use] : uses) {
      if (!standing.empty() && use.standing < 2 && use.standing + use.given > 1)
        return Twice(column, label);
    }
    return {};
  }

  // Whether the steps just before have the same labels, though not all steps have.
  bool IsRetry(const Range& steps) const {
    const std::int64_t start = steps.start - steps.count();
    return start >= 0 && !table_.withdrawn.Touches({start, steps.start}) &&
           Trend(clock_->stored).moves() &&
           std::ranges::all_of(std::views::iota(start, steps.start),
                               [&](std::int64_t step) { return table_.KeepsLabels(step, start); });
  }

  bool MustKeepOrder(const LabelColumn& column, const Range& steps) const {
    const bool is_time = column.is_index ? column.holds_dates : DatesEachStep(column, steps);
    if (!request_.order_matters) return is_time && !request_.repeat_labels;
    return is_time || !Trend(Standing(column, steps)).turns();
  }

  // The new labels must follow all earlier steps', not just the last: a release before 0.7.0 may
  // have stored those out of order.
  Status CheckOrder(const LabelColumn& column, const Range& steps) const {
    const Labels standing = Standing(column, steps);
    const Trend stored(standing);
    const Labels before = Standing(column, steps, {0, steps.start});
    const Labels after = Standing(column, steps, {steps.stop, kMaxExtent});
    bool backwards = stored.is_backwards();
    if (!stored.moves() && !standing.empty() && Trend(column.stored).moves()) {
      backwards = RanBackwards(column);
    } else if (!stored.moves() && (standing.empty() || !request_.starts_forwards)) {
      Labels all = before;
      all.insert(all.end(), column.given.begin(), column.given.end());
      all.insert(all.end(), after.begin(), after.end());
      backwards = Trend(all).is_backwards();
    }
    const auto precedes = [&](const StepLabel& one, const StepLabel& other) {
      return Precedes(one, other, backwards);
    };
    StepLabel last = before.empty() ? StepLabel() : std::ranges::max(before, precedes);
    const StepLabel first_after = after.empty() ? StepLabel() : std::ranges::min(after, precedes);
    for (std::int64_t step = steps.start; step < steps.stop; ++step) {
      const StepLabel& label = column.given[step - steps.start];
      if (!std::holds_alternative<long double>(label)) continue;
      if (label != column.At(step) || IsWithdrawn(step)) {  // Or else it was stored ahead.
        if (precedes(label, last)) return HasNoPlace(column, label, last);
        if (IsPresent(first_after) && precedes(first_after, label))
          return HasNoPlace(column, first_after, label);
      }
      last = std::max(last, label, precedes);
    }
    return {};
  }

  Status CheckInterval(const Range& steps) const {
    const StepLabel* before = &key_.At(steps.start - 1);
    for (std::int64_t step = steps.start; step < steps.stop; ++step) {
      const StepLabel& label = key_.given[step - steps.start];
      if (IsPresent(*before) && label != key_.At(step) &&
          IntervalsBetween(*before, label, table_.interval) != 1) {
        return Error(Code::kInvalidArgument,
                     "'{}' would have the label {} after {} (as they are stored), but the run's "
                     "interval is {:g}. Only an append's first step may leave a gap, and only of "
                     "whole intervals",
                     key_.name, ToString(label), ToString(*before), table_.interval);
      }
      before = &label;
    }
    return {};
  }

  Status Twice(const LabelColumn& column, const StepLabel& label) const {
    return Error(Code::kInvalidArgument,
                 "'{}' would have the label {} twice (as it is stored); if this append is a retry, "
                 "the first one succeeded. To write steps again, unpublish them first{}",
                 column.name, ToString(label),
                 request_.step ? ""
                               : " or use region=. If the label is meant to repeat, pass "
                                 "repeat_labels=True");
  }

  Status HasNoPlace(const LabelColumn& column, const StepLabel& late, const StepLabel& last) const {
    const char* remedy = request_.order_matters ? ", since a window would then free newer steps"
                         : request_.step        ? ""
                                                : ". To store it at the end anyway, append it with "
                                                  "repeat_labels=True";
    return Error(Code::kInvalidArgument,
                 "'{}' would have the label {} after {} (as they are stored), but a run's times "
                 "stay in order; unpublish the later steps and append all in order{}",
                 column.name, ToString(late), ToString(last), remedy);
  }

  const StepTable& table_;
  const PlaceRequest& request_;
  const LabelColumn& key_;
  const LabelColumn* clock_;  // The dates beside the key if they move on, or else the key.
  bool clock_has_order_ = false;
};

}  // namespace

std::string ToString(const StepLabel& label) {
  if (const auto* number = std::get_if<long double>(&label)) return fmt::format("{:.19g}", *number);
  std::string text = IsPresent(label) ? std::get<std::string>(label) : "";
  std::erase_if(text, [](char letter) { return letter < ' ' || letter > '~'; });
  return "'" + text + "'";
}

const StepLabel& LabelColumn::At(std::int64_t step) const {
  static const auto& kMissing = *new StepLabel();
  return step >= 0 && step < std::ssize(stored) ? stored[step] : kMissing;
}

const LabelColumn* StepTable::Key() const {
  const auto index = std::ranges::find_if(columns, &LabelColumn::is_index);
  return index != columns.end() ? &*index : BestOtherTime(*this);
}

bool StepTable::KeepsLabels(std::int64_t step, std::int64_t start) const {
  // A gap has only the key's label.
  if (interval > 0 && IsGapFor(*this, step, Key()->given[step - start])) return true;
  return !columns.empty() && std::ranges::all_of(columns, [&](const LabelColumn& column) {
    return IsPresent(column.At(step)) && column.At(step) == column.given[step - start];
  });
}

std::int64_t StepTable::FirstFreeStep() const {
  for (const auto& [start, stop] : withdrawn.runs()) {
    if (start < next && next <= stop) return start;
  }
  return next;
}

bool StepTable::IsInOrder() const {
  Labels standing = Key()->stored;
  for (std::int64_t step = 0; step < std::ssize(standing); ++step) {
    if (withdrawn.Covers(step, step + 1)) standing[step] = {};
  }
  return Trend(standing).is_strict();
}

Result<std::int64_t> PlaceSteps(const StepTable& table, const PlaceRequest& request) {
  const LabelColumn* key = request.count > 0 ? table.Key() : nullptr;
  std::optional<Placer> placer;
  if (key != nullptr) placer.emplace(table, request, *key);
  std::int64_t start = request.step.value_or(table.next);
  if (placer && !request.step) start = placer->Choose();
  if (start < 0 || start > table.length || request.count > kMaxExtent - start) {
    return Error(Code::kOutOfRange, "the run has {} steps, so step {} cannot be the next",
                 table.length, start);
  }
  if (placer) UPWELL_TRY(placer->Check({start, start + request.count}));
  return start;
}

Result<std::vector<StepLabel>> LabelsOfGap(const StepTable& table, const PlaceRequest& request) {
  std::vector<StepLabel> labels;
  const LabelColumn* key = table.Key();
  if (table.interval <= 0 || request.count == 0 || key == nullptr) return labels;
  const std::int64_t start = request.step ? table.length : Placer(table, request, *key).Choose();
  const StepLabel& before = key->At(start - 1);
  const auto count = IntervalsBetween(before, key->given.front(), table.interval);
  if (!count || *count <= 1 || key->At(start) == key->given.front()) return labels;
  if (request.step && *request.step != start + *count - 1) return labels;
  if (*count - 1 > kMaxGapSteps) {
    return Error(
        Code::kInvalidArgument,
        "'{}' would have the label {} after {} (as they are stored), which leaves a gap of "
        "over {} steps; if that is meant, end the run's interval for this append",
        key->name, ToString(key->given.front()), ToString(before), kMaxGapSteps);
  }
  for (std::int64_t step = 1; step < *count; ++step)
    labels.emplace_back(std::get<long double>(before) + step * table.interval);
  return labels;
}

}  // namespace upwell
