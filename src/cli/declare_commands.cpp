// set-steps, set-members, set-cycles and finish, with which a group says what its calls cover.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/freeing.h"
#include "cli/target.h"
#include "config/quantity.h"

namespace upwell {
namespace {

Result<Listing> ListNamed(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.at("name").empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  return cluster.List(arguments.at("name"), nullptr, 0);
}

Status Declare(const Cluster& cluster, const Arguments& arguments, Edit edit) {
  UPWELL_LET(frees, CommitAndTell(cluster, arguments, Transaction{.edits = {std::move(edit)}}));
  if (!frees && arguments.contains("dry_run")) fmt::print("Nothing would be freed.\n");
  return {};
}

Status SetSteps(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(group, ListNamed(cluster, arguments));
  const std::string& dim = arguments.at("dim");
  if (!arguments.contains("every"))
    return Declare(cluster, arguments, edit::SetSteps{group.reference, dim});
  const std::string& every = arguments.at("every");
  UPWELL_LET(interval, Blame("--every", ParseDuration(every == "none" ? "0" : every)));
  UPWELL_LET(plan, PlanSteps(cluster, group.reference, dim, interval));
  return cluster.Commit(plan).status();
}

Status SetMembers(const Cluster& cluster, const Arguments& arguments) {
  const std::vector<std::string> patterns = ValuesOf(arguments, "members");
  if (patterns.empty() != arguments.contains("none"))
    return Error(Code::kInvalidArgument, "give either --members or --none");
  UPWELL_LET(group, ListNamed(cluster, arguments));
  UPWELL_TRY(Declare(cluster, arguments, edit::SetMembers{group.reference, patterns}));
  if (arguments.contains("dry_run")) return {};
  if (const auto listing = cluster.List(group.reference); listing.ok()) {
    const std::vector<std::string> members = MembersOf(*listing);
    for (const std::string& member : members) fmt::print("{}\n", member);
    if (members.empty()) fmt::print(stderr, "{:?} has no members so far.\n", listing->name);
  }
  return {};
}

Status SetCycles(const Cluster& cluster, const Arguments& arguments) {
  CycleRule rule{.format = ValueOr(arguments, "format"), .members = ValuesOf(arguments, "members")};
  if (rule.format.empty() != arguments.contains("none"))
    return Error(Code::kInvalidArgument, "give either a format or --none");
  for (const auto& [flag, count] : {std::pair("steps", &rule.steps), {"count", &rule.count}}) {
    if (!arguments.contains(flag)) continue;
    UPWELL_LET(given,
               Blame(fmt::format("--{}", flag), ParseInteger(arguments.at(flag), 1, INT64_MAX)));
    *count = given;
  }
  UPWELL_LET(group, ListNamed(cluster, arguments));
  return Declare(cluster, arguments, edit::SetCycles{group.reference, rule});
}

Status Finish(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(cycle, ListNamed(cluster, arguments));
  return Declare(cluster, arguments, edit::Finish{cycle.reference});
}

}  // namespace

std::vector<Command> DeclareCommands() {
  const Option group = {"NAME", "A group", Option::kRequired};
  return {
      ClusterCommand(
          "set-steps", "Name the dimension of a group's steps, and their interval",
          "upwell set-steps ocean time --every 6h",
          {group,
           {"DIM", "The dimension", Option::kRequired},
           {"--every", "The time between steps, so that a late one finds its place kept, or none"}},
          SetSteps),
      ClusterCommand(
          "set-members", "Say which inner groups a group's calls cover, and list them",
          "upwell set-members ensemble --members 'm*' --members control",
          {group,
           {"--members", "A path below it, with *, ? or [0-9]. Repeat for more", Option::kRepeated},
           {"--none", "It has no members from now on", Option::kFlag},
           DryRunOption()},
          SetMembers),
      ClusterCommand(
          "set-cycles", "Say which children of a group are cycles, and when one is finished",
          "upwell set-cycles forecast %Y-%m-%d --steps 41",
          {group,
           {"FORMAT", "Their names, with %Y, %m, %d, %j, %H, %M, %S, or %n for a counter"},
           {"--steps", "A cycle that has published so many is finished (only `finish` does that)"},
           {"--members", "A pattern for each cycle's members. Repeat for more", Option::kRepeated},
           {"--count", "How many members a cycle has"},
           {"--none", "It has no cycles from now on, and keeps all", Option::kFlag},
           DryRunOption()},
          SetCycles),
      ClusterCommand("finish", "Say that a cycle is whole, so that older ones may expire",
                     "upwell finish forecast/2027-01-06",
                     {{"NAME", "A cycle", Option::kRequired}, DryRunOption()}, Finish)};
}

}  // namespace upwell
