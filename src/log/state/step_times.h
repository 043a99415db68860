// The times of a coordinate's steps. The log reads no cells, so their writers tell it. See
// journal/times-in-the-log.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "grid/calendar.h"
#include "log/records/step_times.pb.h"
#include "upwell/array_spec.h"
#include "upwell/box.h"

namespace upwell {

// What an array's numbers count.
struct TimeScale {
  // None unless it has one dimension, and holds dates or is a coordinate of times. The log judges
  // by this. Requires the attributes.
  static std::optional<TimeScale> Of(const ArraySpec& spec);

  bool CountsLike(const TimeScale& other) const;

  std::optional<Calendar> calendar;  // Only for dates.
  Calendar::Units units;
  std::optional<std::string> unknown_units = {};  // They are taken for seconds.
};

// Counts in whole milliseconds from the array's own origin, so that all nodes agree to the bit, and
// the array may get another origin or other units.
class StepTimes {
 public:
  // Steps at an even pace.
  struct Stretch {
    std::int64_t start = 0;
    std::int64_t stop = 0;
    std::int64_t first_ms = 0;
    std::int64_t pace_ms = 0;  // Zero if it has one step.

    std::int64_t At(std::int64_t step) const { return first_ms + (step - start) * pace_ms; }
    bool operator==(const Stretch&) const = default;
  };

  static constexpr std::size_t kMaxStretches = 32;  // Beyond that, the first are forgotten.

  // `unit_ns` is what one count of the array stands for as its times are written.
  explicit StepTimes(std::int64_t unit_ns) : unit_ns_(unit_ns) {}
  // None if it is malformed.
  static std::optional<StepTimes> From(const pb::StepTimes& encoded);
  void Encode(pb::StepTimes& out) const;

  // `cells` are the array's, for those steps. One that holds no time is passed over.
  void AddCells(const ArraySpec& spec, const Range& steps, std::span<const std::byte> cells);
  // Replaces the times of the steps that `newer` has, and all if that has other units.
  void Add(const StepTimes& newer);

  // In milliseconds from the origin of the scale's calendar.
  std::optional<Instant> At(std::int64_t step, const TimeScale& scale) const;
  const std::vector<Stretch>& stretches() const { return stretches_; }  // They ascend.
  bool operator==(const StepTimes&) const = default;

 private:
  void Put(const Stretch& stretch);

  std::int64_t unit_ns_;
  std::vector<Stretch> stretches_;
};

}  // namespace upwell
