// Rounds the times that floats have missed, and no others.
#include "api/float_times.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <string>

#include "base/status.h"
#include "grid/attribute_text.h"

namespace upwell {
namespace {

constexpr Instant kWholeSecondNs = 1'000'000'000;
// A clock that adds up fractions of days or hours drifts. This leaves every millisecond alone.
constexpr double kDriftNs = 400'000;
// What a time loses on its way into other units: cftime has microseconds, and the cell may lose as
// much as Python's FLOAT_TIME_ERROR.
constexpr double kDecodingErrorNs = 1'500;
constexpr double kEncodingErrorNs = 10'000;

Instant NearestMultiple(Instant time, Instant unit) {
  const Instant later = time + unit / 2;
  return later - (later % unit + unit) % unit;
}

double MissNs(Instant time, Instant unit) {
  return std::abs(static_cast<double>(time - NearestMultiple(time, unit)));
}

long double FloatSpacing(long double count, int digits) {
  return count == 0 || digits == 0 ? 0 : std::ldexp(1.0L, std::ilogb(count) + 1 - digits);
}

// Floats are binary fractions of their unit. This is the coarsest of which `time` is a multiple,
// up to float32's spacing there, or zero. It also holds for origins that are whole units nearer.
double SingleSpacingNs(Instant time, const Calendar::Units& units, double error_ns) {
  const auto since_ns = static_cast<long double>(time - units.origin);
  long double step_ns =
      FloatSpacing(since_ns / units.length, std::numeric_limits<float>::digits) * units.length;
  for (; step_ns > kDriftNs; step_ns /= 2) {
    if (std::abs(since_ns - std::rint(since_ns / step_ns) * step_ns) <= error_ns)
      return static_cast<double>(step_ns);
  }
  return 0;
}

Result<Calendar::Units> UnitsOfTimes(const Attributes& attributes) {
  const std::string units = TextOf(attributes, "units");
  UPWELL_LET(calendar, Calendar::Named(TextOf(attributes, "calendar")));
  if (auto dated = calendar.ParseUnits(units); dated.ok()) return dated;
  return calendar.ParseUnits(units.substr(0, units.find(' ')) + " since 1970-01-01");
}

}  // namespace

Instant MeantTime(Instant time, double spacing_ns, const std::vector<Calendar::Units>& singles) {
  if (MissNs(time, 3600 * kWholeSecondNs) == 0) return time;
  const double error_ns = kDecodingErrorNs + std::min(spacing_ns, kEncodingErrorNs);
  for (const Calendar::Units& units : singles)
    spacing_ns = std::max(spacing_ns, SingleSpacingNs(time, units, error_ns));
  // Only the nearest float stands for one of these, so its neighbours stay other times.
  for (const int seconds : {3600, 1800, 600, 300, 60}) {
    const Instant unit = seconds * kWholeSecondNs;  // Halfway between two, it stands for neither.
    if (MissNs(time, unit) + error_ns < std::min(spacing_ns, static_cast<double>(unit)) / 2)
      return NearestMultiple(time, unit);
  }
  const bool is_near = MissNs(time, kWholeSecondNs) <= std::max(spacing_ns, kDriftNs) + error_ns;
  return is_near ? NearestMultiple(time, kWholeSecondNs) : time;
}

FloatTimes::FloatTimes(const ArraySpec& coordinate) {
  if (coordinate.dtype == "float32") digits_ = std::numeric_limits<float>::digits;
  if (coordinate.dtype == "float64") digits_ = std::numeric_limits<double>::digits;
  const auto note = coordinate.attributes.find(kRoughNote);
  const bool is_rough = note != coordinate.attributes.end();
  if (digits_ == 0 && !is_rough) return;
  const auto units = UnitsOfTimes(coordinate.attributes);
  if (!units.ok() || (units->length <= kWholeSecondNs && !is_rough)) return;
  units_ = *units;
  if (!is_rough) return;
  const auto seconds = [](const nlohmann::json& number) -> Instant {
    const long double value = number.is_number() ? number.get<double>() : 0;
    return std::abs(value) < 1e18L ? static_cast<Instant>(value * kWholeSecondNs) : 0;
  };
  for (const auto& one : nlohmann::json::parse(note->second, nullptr, /*allow_exceptions=*/false)) {
    if (one.is_array() && one.size() == 2 && seconds(one[1]) > 0)
      singles_.push_back({units_->origin + seconds(one[0]), seconds(one[1])});
  }
  const auto exact = coordinate.attributes.find(kExactNote);
  if (exact == coordinate.attributes.end()) return;
  for (const auto& one :
       nlohmann::json::parse(exact->second, nullptr, /*allow_exceptions=*/false)) {
    if (one.is_array() && one.size() == 2)
      exact_.emplace_back(units_->origin + seconds(one[0]), units_->origin + seconds(one[1]));
  }
}

long double FloatTimes::MeantBy(long double count) const {
  if (!units_ || !(std::abs(count) < 1e19L)) return count;
  const auto holds = [time = InstantOf(count)](const auto& span) {
    return span.first <= time && time <= span.second;
  };
  return Meant(count, std::ranges::any_of(exact_, holds));
}

std::optional<double> FloatTimes::SecondsIfMisread(long double count) const {
  if (!units_ || !(std::abs(count) < 1e19L) || MeantBy(count) == Meant(count, /*is_exact=*/true))
    return std::nullopt;
  return static_cast<double>(count * units_->length / kWholeSecondNs);
}

Instant FloatTimes::InstantOf(long double count) const {
  return units_->origin + static_cast<Instant>(std::rint(count * units_->length));
}

long double FloatTimes::Meant(long double count, bool is_exact) const {
  const Instant time = InstantOf(count);
  const auto spacing_ns = static_cast<double>(FloatSpacing(count, digits_) * units_->length);
  if (is_exact && (digits_ == 0 || units_->length <= kWholeSecondNs)) return count;
  const Instant meant =
      is_exact ? MeantTime(time, spacing_ns, {}) : MeantTime(time, spacing_ns, singles_);
  if (meant % kWholeSecondNs != 0) return count;
  return static_cast<long double>(meant - units_->origin) / units_->length;
}

}  // namespace upwell
