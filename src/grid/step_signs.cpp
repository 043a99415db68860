#include "grid/step_signs.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "grid/attribute_text.h"
#include "grid/defaults.h"
#include "grid/labels.h"

namespace upwell {

StepSign SignInName(const std::string& dim) {
  using Words = std::initializer_list<const char*>;
  const std::string name = absl::AsciiStrToLower(dim);
  const auto has = [&name](Words words) {
    return std::ranges::any_of(words,
                               [&](const char* word) { return name.find(word) != name.npos; });
  };
  const auto is = [&name](Words words) { return std::ranges::find(words, name) != words.end(); };
  if (has({"time"}) || is({"t"})) return StepSign::kTime;
  if (has({"step", "date"}) || is({"lead", "rec", "record", "frame", "iteration"}))
    return StepSign::kSteps;
  const bool is_unnamed =
      name.size() == 5 && name.starts_with("dim_") && absl::ascii_isdigit(name.back());
  return is_unnamed || has({"hour", "day", "month", "year", "lead", "frame", "record", "iter"})
             ? StepSign::kPeriod
             : StepSign::kNone;
}

bool IsMadeWithSteps(const ArraySpec& spec) {
  return !spec.scalar &&
         (spec.shape[OrderDimOf(spec)] == 0 || SignInName(spec.order) == StepSign::kTime ||
          (spec.name.ends_with("/" + spec.order) && HoldsTimes(spec)));
}

bool SeemsToBeClock(const ArraySpec& spec, const std::string& dim) {
  if (spec.scalar || spec.dims[0] != dim) return false;
  std::string name = spec.name.substr(spec.name.rfind('/') + 1);
  std::erase(name, '_');
  const auto has = [&](const char* word) { return boost::icontains(name, word); };
  if (spec.dtype.starts_with('S') || spec.dtype.starts_with('U')) {
    const bool has_rows = spec.dtype == "S1" && spec.dims.size() == 2 && spec.shape[1] > 0;
    return (has_rows || spec.dims.size() == 1) && (has("time") || has("date") || has("stamp"));
  }
  if (spec.dims.size() != 1) return false;
  const auto is_named = [&](const std::string& kind) {
    return boost::iequals(name, kind + "time") || boost::iequals(name, kind + "times");
  };
  constexpr std::array kKinds{"",    "ocean",      "scrum",   "model",
                              "sim", "simulation", "elapsed", "valid"};
  return std::ranges::any_of(kKinds, is_named) || HoldsTimes(spec) ||
         TextOf(spec.attributes, "axis") == "T" ||
         TextOf(spec.attributes, "standard_name") == "time" ||
         (has("time") && boost::icontains(TextOf(spec.attributes, "long_name"), "time since"));
}

}  // namespace upwell
