#include "log/state/step_times.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/limits.h"
#include "grid/attribute_text.h"
#include "grid/cell_types.h"

namespace upwell {
namespace {

constexpr std::int64_t kNsInMs = 1'000'000;
// Millions of years, and so few that no product of a time and a unit overflows.
constexpr std::int64_t kFarthestMs = std::int64_t{1} << 58;
// Of a longer write, only so many of the last times are told.
constexpr std::int64_t kMostToldTimes = 4096;

bool IsWellFormed(const StepTimes::Stretch& one) {
  if (one.start < 0 || one.stop <= one.start || one.stop > kMaxExtent) return false;
  const Instant last = one.first_ms + Instant{one.stop - 1 - one.start} * one.pace_ms;
  const auto is_near = [](Instant time) { return -kFarthestMs < time && time < kFarthestMs; };
  return is_near(one.first_ms) && is_near(last) && (one.stop - one.start > 1 || one.pace_ms == 0);
}

// Makes it a part of the last one if it goes on at that pace.
void AppendStretch(const StepTimes::Stretch& whole, std::int64_t start, std::int64_t stop,
                   std::vector<StepTimes::Stretch>& to) {
  start = std::max(start, whole.start);
  stop = std::min(stop, whole.stop);
  if (start >= stop) return;
  const StepTimes::Stretch next{start, stop, whole.At(start), stop - start > 1 ? whole.pace_ms : 0};
  if (!to.empty() && to.back().stop == start) {
    StepTimes::Stretch& last = to.back();
    const std::int64_t gap = next.first_ms - last.At(start - 1);
    const auto fits = [gap](const auto& one) {
      return one.stop - one.start == 1 || one.pace_ms == gap;
    };
    if (fits(last) && fits(next)) {
      last = {last.start, stop, last.first_ms, gap};
      return;
    }
  }
  to.push_back(next);
}

// NumPy's name for the unit of a type such as "datetime64[m]", as CF has it. Otherwise empty.
std::string UnitOfType(const std::string& dtype) {
  const std::size_t open = dtype.find('[');
  if (open == std::string::npos) return "";
  const std::string unit = dtype.substr(open + 1, dtype.size() - open - 2);
  return unit == "m" ? "min" : unit == "W" ? "week" : unit;
}

}  // namespace

std::optional<TimeScale> TimeScale::Of(const ArraySpec& spec) {
  const Attributes& attributes = spec.attributes;
  if (spec.scalar || spec.dims.size() != 1 || attributes.contains("scale_factor") ||
      attributes.contains("add_offset")) {
    return std::nullopt;
  }
  const std::string typed = UnitOfType(spec.dtype);
  const std::string units = typed.empty() ? TextOf(attributes, "units") : typed;
  const bool are_dates =
      spec.dtype.starts_with("datetime") || units.find(" since ") != std::string::npos;
  if (!are_dates && !spec.name.ends_with("/" + spec.dims[0])) return std::nullopt;
  const auto calendar =
      Calendar::Named(typed.empty() ? TextOf(attributes, "calendar") : "proleptic_gregorian");
  if (calendar.ok()) {
    const bool has_origin = are_dates && typed.empty();
    const auto parsed = calendar->ParseUnits(has_origin ? units : units + " since 1970-01-01");
    if (parsed.ok() && are_dates) return TimeScale{*calendar, *parsed};
    if (parsed.ok()) return TimeScale{std::nullopt, {0, parsed->length}};
  }
  if (!are_dates && spec.dims[0] != "time") return std::nullopt;
  return TimeScale{std::nullopt, {0, Instant{1000} * kNsInMs}, units};
}

bool TimeScale::CountsLike(const TimeScale& other) const {
  if (calendar && other.calendar) return calendar->CountsLike(*other.calendar);
  return !calendar && !other.calendar && unknown_units == other.unknown_units;
}

std::optional<StepTimes> StepTimes::From(const pb::StepTimes& encoded) {
  const auto& numbers = encoded.stretches();
  if (encoded.unit_ns() <= 0 || numbers.size() % 4 != 0 ||
      std::cmp_greater(numbers.size() / 4, kMaxStretches)) {
    return std::nullopt;
  }
  StepTimes times(encoded.unit_ns());
  for (int at = 0; at < numbers.size(); at += 4) {
    const Stretch one{numbers[at], numbers[at + 1], numbers[at + 2], numbers[at + 3]};
    if (!IsWellFormed(one) || (at > 0 && one.start < times.stretches_.back().stop))
      return std::nullopt;
    times.stretches_.push_back(one);
  }
  return times;
}

void StepTimes::Encode(pb::StepTimes& out) const {
  out.set_unit_ns(unit_ns_);
  for (const Stretch& one : stretches_) {
    for (const std::int64_t number : {one.start, one.stop, one.first_ms, one.pace_ms})
      out.add_stretches(number);
  }
}

void StepTimes::AddCells(const ArraySpec& spec, const Range& steps,
                         std::span<const std::byte> cells) {
  const bool fill_is_no_time = spec.fill_value.find_first_not_of('\0') != std::string::npos;
  WithCellType(UnitOfType(spec.dtype).empty() ? spec.dtype : "int64", [&](auto count) {
    const auto size = static_cast<std::int64_t>(cells.size() / sizeof count);
    for (std::int64_t at = std::max<std::int64_t>(size - kMostToldTimes, 0); at < size; ++at) {
      const std::string_view cell(reinterpret_cast<const char*>(&cells[at * sizeof count]),
                                  sizeof count);
      std::memcpy(&count, &cells[at * sizeof count], sizeof count);
      const long double ms = std::round(static_cast<long double>(count) * unit_ns_ / kNsInMs);
      if (!(std::abs(ms) < kFarthestMs) || (fill_is_no_time && cell == spec.fill_value)) continue;
      const std::int64_t step = steps.start + at * steps.step;
      Put({step, step + 1, static_cast<std::int64_t>(ms)});
    }
  });
}

void StepTimes::Add(const StepTimes& newer) {
  if (std::exchange(unit_ns_, newer.unit_ns_) != newer.unit_ns_) stretches_.clear();
  for (const Stretch& one : newer.stretches_) Put(one);
}

void StepTimes::Put(const Stretch& stretch) {
  std::vector<Stretch> all;
  all.reserve(stretches_.size() + 2);
  for (const Stretch& one : stretches_) AppendStretch(one, 0, stretch.start, all);
  AppendStretch(stretch, 0, kMaxExtent, all);
  for (const Stretch& one : stretches_) AppendStretch(one, stretch.stop, kMaxExtent, all);
  if (all.size() > kMaxStretches) all.erase(all.begin(), all.end() - kMaxStretches);
  stretches_ = std::move(all);
}

std::optional<Instant> StepTimes::At(std::int64_t step, const TimeScale& scale) const {
  const auto found = std::ranges::upper_bound(stretches_, step, {}, &Stretch::stop);
  if (found == stretches_.end() || found->start > step) return std::nullopt;
  return scale.units.origin / kNsInMs + found->At(step) * scale.units.length / unit_ns_;
}

}  // namespace upwell
