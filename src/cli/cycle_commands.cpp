// wait, publish and rename, with which a scheduler's scripts move a forecast along.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/step_ranges.h"
#include "cli/target.h"
#include "config/quantity.h"

namespace upwell {
namespace {

Result<std::int64_t> StepOf(const Arguments& arguments) {
  const auto step = ParseInteger(arguments.at("step"), 0, INT64_MAX);
  UPWELL_TRY(Blame("--step", step.status()));
  return step;
}

Status Wait(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(step, arguments.contains("step") ? StepOf(arguments) : -1);
  UPWELL_LET(longest, Blame("--at-most", ParseDuration(ValueOr(arguments, "at_most", "0s"))));
  const auto left = [&, end = std::chrono::steady_clock::now() + longest] {
    const auto rest = std::max<Duration>(end - std::chrono::steady_clock::now(), {});
    const auto rounded = std::chrono::ceil<std::chrono::milliseconds>(rest);
    return arguments.contains("at_most") ? std::optional(rounded) : std::nullopt;
  };
  const std::string& name = arguments.at("name");
  UPWELL_TRY(cluster.Wait(name, left()));
  return step < 0 ? Status() : cluster.WaitForStep(name, step, left(), ValueOr(arguments, "dim"));
}

Status Publish(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(step, StepOf(arguments));
  UPWELL_LET(steps, StepsOf(cluster, arguments));
  Transaction transaction;
  UPWELL_TRY(steps.Publish(step, transaction));
  return cluster.Commit(transaction);
}

Status Rename(const Cluster& cluster, const Arguments& arguments) {
  return cluster.Commit({.edits = {edit::Rename{arguments.at("name"), arguments.at("new"),
                                                arguments.contains("replace")}}});
}

}  // namespace

std::vector<Command> CycleCommands() {
  const Option name = {"NAME", "An array or a group", Option::kRequired};
  const Option dim = {"--dim", "The dimension of the steps (the declared one, or time)"};
  return {
      ClusterCommand("wait", "Wait until an array or a group exists, or has published a step",
                     "upwell wait forecast/2027010600 --step 12 --at-most 2h",
                     {name,
                      {"--step", "The index of the step"},
                      dim,
                      {"--at-most", "Fail after this long (never)"}},
                     Wait),
      ClusterCommand("publish", "Say that a step of an array or a group is whole",
                     "upwell publish forecast/2027010600 --step 12",
                     {name, {"--step", "The index of the step", Option::kRequired}, dim}, Publish),
      ClusterCommand(
          "rename", "Give an array or a group another name",
          "upwell rename scratch/run-7 forecast/2027010600",
          {name,
           {"NEW", "Its new name", Option::kRequired},
           {"--replace", "Delete whatever has that name, in the same commit", Option::kFlag}},
          Rename)};
}

}  // namespace upwell
