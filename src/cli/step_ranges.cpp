#include "cli/step_ranges.h"

#include <absl/strings/str_split.h>

#include <regex>

#include "base/status.h"
#include "config/quantity.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxTextBytes = 200;  // std::regex recurses for each letter.

}  // namespace

Result<GroupSteps> StepsOf(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.at("name").empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  return cluster.StepsOf(arguments.at("name"), ValueOr(arguments, "dim"));
}

Result<Range> ParseIndices(const std::string& text, std::int64_t extent) {
  const std::vector<std::string> ends = absl::StrSplit(text, absl::MaxSplits(':', 1));
  const bool single = ends.size() == 1;
  UPWELL_LET(start, ParseInteger(ends[0].empty() && !single ? "0" : ends[0], 0, extent - 1));
  if (single) return Range{start, start + 1};
  if (ends[1].empty() || ends[1] == "end") return Range{start, extent};
  UPWELL_LET(stop, ParseInteger(ends[1], start + 1, extent));
  return Range{start, stop};
}

std::optional<std::pair<std::string, std::string>> SplitDates(const std::string& text) {
  // A time of day has colons too, but only a date begins with a year and a dash.
  static const std::regex kTwoDates(R"((|\d{4}-.*?):(?:end|(|\d{4}-.*)))");
  static const std::regex kOneDate(R"(\d{4}-.*)");
  if (text.size() > kMaxTextBytes || text == ":" || text == ":end") return {};
  if (std::smatch ends; std::regex_match(text, ends, kTwoDates)) return {{ends[1], ends[2]}};
  if (std::regex_match(text, kOneDate)) return {{text, text}};
  return {};
}

Result<Range> ParseSteps(const Cluster& cluster, const std::string& name, const std::string& dim,
                         std::int64_t extent, const std::string& text) {
  const auto dates = SplitDates(text);
  if (!dates) return ParseIndices(text, extent);
  return cluster.FindDates(name, dim, dates->first, dates->second);
}

}  // namespace upwell
