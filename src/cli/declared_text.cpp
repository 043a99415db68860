#include "cli/declared_text.h"

#include <fmt/ranges.h>

#include "config/quantity.h"
#include "upwell/group_steps.h"

namespace upwell {
namespace {

constexpr std::size_t kMostNamesInRow = 12;

std::string SomeOf(const std::vector<std::string>& names) {
  if (names.empty()) return "none";
  if (names.size() <= kMostNamesInRow) return fmt::format("{}", fmt::join(names, ", "));
  const std::span all(names);
  return fmt::format("{}, ... {} ({} in all)", fmt::join(all.first(kMostNamesInRow / 2), ", "),
                     fmt::join(all.last(kMostNamesInRow / 2), ", "), names.size());
}

void AddMembers(const Listing& listing, const Declarations& declared, Json& json, Table& table) {
  std::vector<std::string> patterns = declared.members;
  patterns.insert(patterns.end(), declared.cycle_members.begin(), declared.cycle_members.end());
  json["member_patterns"] = patterns;
  json["members"] = MembersOf(listing);
  if (patterns.empty()) return;
  table.push_back(
      {"Member patterns", SomeOf(patterns) + (declared.members_are_inferred
                                                  ? " (inferred by 0.4.0; confirm with set-members)"
                                                  : "")});
  table.push_back({"Members", SomeOf(json["members"])});
}

// Those that it covers, with their own windows or without.
void AddWindow(const Listing& listing, const Declarations& declared, Json& json, Table& table) {
  json["retained_steps"] = nullptr;
  if (!declared.retained_steps) return;
  if (*declared.retained_steps == 0) return table.push_back({"Retains", "all steps"});
  json["retained_steps"] = *declared.retained_steps;
  table.push_back({"Retains", fmt::format("{} along {}", Count(*declared.retained_steps, "step"),
                                          declared.retained_dim)});
  std::vector<std::string> others;
  const GroupSteps steps = GroupSteps::Along(listing, declared.retained_dim);
  for (const auto& [run, arrays] : steps.Series()) {
    for (const ArrayInfo* array : arrays) {
      if (array->retained_steps != declared.retained_steps)
        others.push_back(array->spec.name.substr(listing.name.size() + 1));
    }
  }
  if (!others.empty()) table.push_back({"With other windows", SomeOf(others)});
}

void AddCycles(const Listing& listing, const Declarations& declared, Json& json, Table& table) {
  json["cycles"] = nullptr;
  json["retained_cycles"] = nullptr;
  if (declared.retained_cycles > 0) {
    json["retained_cycles"] = declared.retained_cycles;
    table.push_back(
        {"Retains", Count(declared.retained_cycles, "cycle") +
                        (declared.cycles ? "" : ", but deletes none until set-cycles")});
  }
  if (!declared.cycles) return;
  const CycleRule& rule = *declared.cycles;
  std::map<std::string, std::vector<std::string>> names;
  for (const CycleInfo& cycle : CyclesOf(listing)) {
    names[cycle.finished ? "finished" : "unfinished"].push_back(cycle.name);
    if (cycle.spared) names["restored"].push_back(cycle.name);
  }
  json["cycles"] = {{"format", rule.format},         {"steps", rule.steps},
                    {"members", rule.members},       {"count", rule.count},
                    {"finished", names["finished"]}, {"unfinished", names["unfinished"]},
                    {"restored", names["restored"]}};
  table.push_back({"Cycles", rule.format + (rule.steps > 0 ? ", of " + Count(rule.steps, "step")
                                                           : ", finished by `finish`")});
  if (!rule.members.empty()) {
    table.push_back(
        {"Their members",
         SomeOf(rule.members) + (rule.count > 0 ? fmt::format(", {} in each", rule.count) : "")});
  }
  table.push_back({"Finished", SomeOf(names["finished"])});
  table.push_back({"Unfinished", SomeOf(names["unfinished"])});
  if (!names["restored"].empty())
    table.push_back({"Restored, and kept", SomeOf(names["restored"])});
}

}  // namespace

void AddDeclarations(const Listing& listing, Json& json, Table& table) {
  const Declarations declared = DeclarationsIn(listing.groups.at(listing.name));
  json["finished"] = declared.finished;
  json["steps"] = nullptr;
  if (!declared.steps.empty()) {
    json["steps"] = declared.steps;
    table.push_back({"Declared steps", declared.steps});
  }
  for (const auto& [dim, interval] : declared.intervals) {
    const double seconds = std::chrono::duration<double>(interval).count();
    json["intervals_s"][dim] = seconds;
    table.push_back({"Interval", fmt::format("{:.12g} s along {}", seconds, dim)});
  }
  if (declared.finished) table.push_back({"As a cycle", "finished"});
  AddMembers(listing, declared, json, table);
  AddWindow(listing, declared, json, table);
  AddCycles(listing, declared, json, table);
}

}  // namespace upwell
