// The C client's groups.
#include <absl/strings/str_split.h>

#include "api/c_handles.h"
#include "base/sizes.h"
#include "grid/reference.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
namespace upwell {
namespace {

// Commits what `add(steps, transaction)` adds.
template <typename Add>
upwell_code EditSteps(const upwell_group* group, Add add, const char* dim = nullptr) {
  return Report({group}, [&]() -> Status {
    UPWELL_LET(steps, group->cluster.StepsOf(group->name, dim != nullptr ? dim : ""));
    Transaction transaction;
    UPWELL_TRY(add(steps, transaction));
    return group->cluster.Commit(transaction);
  });
}

// A group that has no steps yet gives `none`.
template <typename Get>
upwell_code AskSteps(const upwell_group* group, std::int64_t* answer, std::int64_t none, Get get) {
  return Report({group, answer}, [&]() -> Status {
    UPWELL_LET(listing, group->cluster.List(group->name));
    const auto steps = GroupSteps::Of(listing);
    *answer = steps.ok() ? get(*steps) : none;
    return steps.code() == Code::kNotFound ? Status() : steps.status();
  });
}

std::vector<std::string> PatternsIn(const char* lines) {
  return absl::StrSplit(lines != nullptr ? lines : "", '\n', absl::SkipEmpty());
}

Status OpenGroup(const Cluster& cluster, const std::string& name, upwell_group** group) {
  UPWELL_LET(listing, cluster.List(name, nullptr, 0));
  if (!listing.groups.contains(listing.name))
    return Error(Code::kNotFound, "'{}' is no group", name);
  *group = new upwell_group{cluster, listing.reference};
  return {};
}

}  // namespace

extern "C" {

upwell_code upwell_group_create(const upwell_cluster* cluster, const char* name,
                                upwell_group** group) {
  if (group != nullptr) *group = nullptr;
  return Report({cluster, name, group}, [&]() -> Status {
    UPWELL_LET(reference, cluster->cluster.CreateGroup(name, {}));
    const Status opened = OpenGroup(cluster->cluster, reference, group);
    if (opened.ok()) return {};
    return Error(Code::kOutcomeUnknown, "group '{}' was created, but could not be opened: {}", name,
                 opened.message());
  });
}

upwell_code upwell_group_open(const upwell_cluster* cluster, const char* name,
                              upwell_group** group) {
  if (group != nullptr) *group = nullptr;
  return Report({cluster, name, group}, [&] { return OpenGroup(cluster->cluster, name, group); });
}

void upwell_group_close(upwell_group* group) { delete group; }

upwell_code upwell_group_length(const upwell_group* group, int64_t* steps) {
  return AskSteps(group, steps, 0, std::mem_fn(&GroupSteps::length));
}

upwell_code upwell_group_latest(const upwell_group* group, int64_t* step) {
  return AskSteps(group, step, -1, [](const GroupSteps& all) { return all.latest().value_or(-1); });
}

upwell_code upwell_group_publish(const upwell_group* group, int64_t step) {
  return EditSteps(group,
                   [&](const GroupSteps& all, Transaction& to) { return all.Publish(step, to); });
}

upwell_code upwell_group_unpublish(const upwell_group* group, int64_t step) {
  return EditSteps(group,
                   [&](const GroupSteps& all, Transaction& to) { return all.Unpublish(step, to); });
}

upwell_code upwell_group_unpublish_keeping(const upwell_group* group, int64_t step) {
  return EditSteps(group, [&](const GroupSteps& all, Transaction& to) {
    return all.Unpublish(step, to, /*keep_cells=*/true);
  });
}

upwell_code upwell_group_drop(const upwell_group* group, int64_t start, int64_t stop) {
  return upwell_group_drop_along(group, nullptr, start, stop);
}

upwell_code upwell_group_drop_along(const upwell_group* group, const char* dim, int64_t start,
                                    int64_t stop) {
  return EditSteps(
      group, [&](const GroupSteps& all, Transaction& to) { return all.Drop(start, stop, to); },
      dim);
}

upwell_code upwell_group_retain(const upwell_group* group, int64_t steps) {
  return upwell_group_retain_along(group, nullptr, steps);
}

upwell_code upwell_group_retain_along(const upwell_group* group, const char* dim, int64_t steps) {
  return Report({group}, [&]() -> Status {
    UPWELL_LET(plan, group->cluster.PlanRetain(group->name, dim != nullptr ? dim : "", steps));
    return group->cluster.Commit(plan);
  });
}

upwell_code upwell_group_set_steps(const upwell_group* group, const char* dim) {
  return Report({group, dim}, [&] {
    return group->cluster.Commit({.edits = {edit::SetSteps{group->name, dim}}});
  });
}

upwell_code upwell_group_set_interval(const upwell_group* group, const char* dim, double seconds) {
  return Report({group, dim}, [&]() -> Status {
    UPWELL_LET(interval, ParseDuration(fmt::format("{:f} s", seconds)));
    UPWELL_LET(plan, PlanSteps(group->cluster, group->name, dim, interval));
    return group->cluster.Commit(plan).status();
  });
}

upwell_code upwell_group_set_members(const upwell_group* group, const char* patterns) {
  return Report({group}, [&] {
    return group->cluster.Commit({.edits = {edit::SetMembers{group->name, PatternsIn(patterns)}}});
  });
}

upwell_code upwell_group_set_cycles(const upwell_group* group, const char* format, int64_t steps,
                                    const char* members, int64_t count) {
  return Report({group, format}, [&] {
    const CycleRule rule{format, steps, PatternsIn(members), count};
    return group->cluster.Commit({.edits = {edit::SetCycles{group->name, rule}}});
  });
}

upwell_code upwell_group_retain_cycles(const upwell_group* group, int64_t cycles) {
  return Report({group}, [&]() -> Status {
    UPWELL_LET(transaction, group->cluster.PlanRetainCycles(group->name, cycles));
    return group->cluster.Commit(transaction);
  });
}

upwell_code upwell_group_finish(const upwell_group* cycle) {
  return Report({cycle},
                [&] { return cycle->cluster.Commit({.edits = {edit::Finish{cycle->name}}}); });
}

upwell_code upwell_finish(const upwell_array* cycle) {
  return Report({cycle}, [&] {
    const Reference array{cycle->opened->spec.name, cycle->opened->id};
    return cycle->cluster.Commit({.edits = {edit::Finish{array.Text()}}});
  });
}

upwell_code upwell_group_wait(const upwell_group* group, int64_t step, double timeout_s) {
  return Report({group}, [&]() -> Status {
    UPWELL_LET(timeout, WaitOf(timeout_s));
    return group->cluster.WaitForStep(group->name, step, timeout);
  });
}

}  // extern "C"
}  // namespace upwell
// NOLINTEND(readability-identifier-naming)
