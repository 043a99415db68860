#include "log/datasets/cycles.h"

#include <algorithm>
#include <map>

#include "base/limits.h"
#include "base/status.h"
#include "log/datasets/cover.h"
#include "log/datasets/kept.h"
#include "log/datasets/level5/finishing.h"
#include "log/datasets/publication.h"
#include "log/records/declarations.h"
#include "log/records/name_patterns.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

// The values of `kFinishedKey`.
const std::string kFinishedByCall = "by a call";
const std::string kFinishedBySteps = "by its steps";

std::string ChildName(const std::string& name) { return name.substr(name.rfind('/') + 1); }

// Of a group or an array. None if there is neither.
Attributes AttributesOfChild(const Catalog& catalog, const std::string& name) {
  if (const auto* group = catalog.groups.Get(name)) return **group;
  const ArrayId* array = catalog.names.Get(name);
  return array != nullptr ? catalog.Find(*array)->attributes.Unpack() : Attributes();
}

// Empty unless it is finished.
std::string FinishOf(const Catalog& catalog, const std::string& cycle) {
  const auto* group = catalog.groups.Get(cycle);
  if (group == nullptr) return AttributesOfChild(catalog, cycle)[kFinishedKey];
  return (*group)->contains(kFinishedKey) ? (*group)->at(kFinishedKey) : "";
}

Status SetFinish(CatalogDraft& draft, const std::string& cycle, const std::string& finish) {
  return SetMark(draft, cycle, kFinishedKey, finish);
}

// The rule by which the name is a cycle, if it is one.
std::optional<CycleRule> RuleOver(const Catalog& catalog, const std::string& name) {
  const auto* parent = catalog.groups.Get(ParentOf(name));
  if (parent == nullptr || !(*parent)->contains(kCyclesKey)) return std::nullopt;
  if (!catalog.groups.contains(name) && !catalog.names.contains(name)) return std::nullopt;
  auto rule = DeclarationsIn(**parent).cycles;
  return rule && OrderOfCycle(ChildName(name), rule->format) ? rule : std::nullopt;
}

std::vector<std::string> ChildrenOf(const Catalog& catalog, const std::string& group) {
  std::vector<std::string> children;
  catalog.ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
    if (entry.name != group) children.push_back(entry.name);
    return true;
  });
  return children;
}

bool HasAllSteps(const Catalog& catalog, const std::string& cycle, const CycleRule& rule) {
  if (rule.steps == 0) return false;
  const auto are_all = [&](const RangeSet& steps) {
    return steps.CountIn(0, kMaxExtent) >= rule.steps;
  };
  if (const ArrayId* array = catalog.names.Get(cycle))
    return rule.count == 0 && are_all(catalog.Find(*array)->published);
  const CatalogTree tree(catalog);
  Cover cover(tree);
  const std::vector<std::string> counted = cover.CycleMembersOf(cycle);
  // Each member's last step comes here, and only the last member's need read the labels.
  const auto may_be_done = [&](const std::string& member) {
    return !catalog.ForEachBelow(member, nullptr, std::nullopt, [&](const NamedEntry& entry) {
      return !entry.array || !IsVariableOfGroup(*entry.array) || !are_all(entry.array->published);
    });
  };
  if (!may_be_done(cycle) || std::ranges::count_if(counted, may_be_done) < rule.count) return false;

  const std::string dim = cover.StepsDimOf(cycle);
  const Publication whole = Publication::Of(catalog, cycle, dim);
  if (!whole.lack().empty()) return false;
  const std::map<std::string, Publication> runs = whole.ByRun();
  const auto own = runs.find(tree.RunOf(cycle, dim));
  const bool has_run = own != runs.end() && own->second.has_variables();
  if (has_run ? !are_all(own->second.steps() - whole.ahead_of_nests()) : rule.count == 0)
    return false;
  std::int64_t done = 0;
  for (const std::string& name : cover.MembersOf(cycle)) {
    const Publication member = Publication::Of(catalog, name, dim);
    if (!member.has_variables()) continue;
    const bool is_counted = std::ranges::binary_search(counted, name);
    const bool is_done = are_all(member.steps());
    if (!is_done && !is_counted) return false;
    if (is_done && is_counted) ++done;
  }
  return done >= rule.count;
}

// Those for which the change may have settled whether they have all their steps. Most commits
// publish one step of a cycle that is far from it, and must not walk the cycle.
std::map<std::string, CycleRule> CyclesToJudge(const CatalogDraft& draft,
                                               const std::set<std::string>& declaring,
                                               const std::set<std::string>& regrouped) {
  const Catalog& catalog = draft.now();
  std::map<std::string, CycleRule> cycles;
  const auto add_around = [&](std::string name, const ArrayEntry* array) {
    for (; !name.empty(); name = ParentOf(name)) {
      const auto rule = cycles.contains(name) ? std::nullopt : RuleOver(catalog, name);
      if (!rule) continue;
      const bool stays = array != nullptr && array->spec.name != name &&
                         (array->published.CountIn(0, kMaxExtent) < rule->steps
                              ? FinishOf(catalog, name).empty()
                              : !FinishOf(catalog, name).empty() && !draft.IsNewcomer(*array));
      // A member's first variable may show that its steps run along another dimension.
      const bool joins =
          array != nullptr && draft.state().level >= Level::kRelease06 && draft.IsNewcomer(*array);
      if (!stays || joins) cycles.emplace(name, *rule);
    }
  };
  for (const std::string& group : draft.edited_groups()) add_around(group, nullptr);
  for (const std::string& group : regrouped) add_around(group, nullptr);
  for (const std::string& name : draft.extracted()) add_around(ParentOf(name), nullptr);
  for (const auto& array : draft.EditedArrays()) add_around(array->spec.name, array.get());
  for (const std::string& group : declaring) {
    for (const std::string& child : ChildrenOf(catalog, group)) add_around(child, nullptr);
  }
  return cycles;
}

void AddCycle(const std::string& name, const Attributes& attributes, const CycleRule& rule,
              std::vector<CycleInfo>& cycles) {
  auto order = OrderOfCycle(ChildName(name), rule.format);
  if (!order) return;
  const bool restored = attributes.contains(kKeptKey);
  cycles.push_back(
      {ChildName(name), *std::move(order), attributes.contains(kFinishedKey), restored, restored});
}

void SortOldestFirst(std::vector<CycleInfo>& cycles) {
  std::ranges::sort(cycles, {}, [](const CycleInfo& one) { return std::tie(one.order, one.name); });
}

std::vector<std::string> OlderThanKept(const std::vector<CycleInfo>& cycles, std::int64_t kept) {
  // "run7" and "run07" are as old as each other, and count once.
  std::set<std::vector<std::int64_t>> finished;
  for (const CycleInfo& cycle : cycles) {
    if (cycle.finished && !cycle.restored) finished.insert(cycle.order);
  }
  std::vector<std::string> expired;
  if (kept <= 0 || std::ssize(finished) < kept) return expired;
  const std::vector<std::int64_t>& oldest_kept = *std::prev(finished.end(), kept);
  for (const CycleInfo& cycle : cycles) {
    if (cycle.order < oldest_kept) expired.push_back(cycle.name);
  }
  return expired;
}

bool HoldsRestored(const Catalog& catalog, const std::string& cycle) {
  return !catalog.ForEachBelow(cycle, nullptr, std::nullopt, [](const NamedEntry& entry) {
    return !(entry.group ? entry.group->contains(kKeptKey)
                         : entry.array->attributes.Unpack().contains(kKeptKey));
  });
}

}  // namespace

bool WasFinishedByCall(const Attributes& cycle) {
  return cycle.contains(kFinishedKey) && cycle.at(kFinishedKey) == kFinishedByCall;
}

Status FinishCycle(CatalogDraft& draft, const std::string& name) {
  const Catalog& catalog = draft.now();
  if (!catalog.groups.contains(name) && !catalog.names.contains(name))
    return NoSuch("array or group", name);
  if (RuleOver(catalog, name)) return SetFinish(draft, name, kFinishedByCall);
  return Error(Code::kInvalidArgument,
               "'{}' is no cycle, so it cannot be finished; its name must fit the format that "
               "set_cycles has given the group above it",
               name);
}

Status UnfinishCycles(CatalogDraft& draft, const std::string& array) {
  for (std::string name = array; !name.empty(); name = ParentOf(name)) {
    const bool is_group = name != array;
    if ((is_group || RuleOver(draft.now(), name)) && !FinishOf(draft.now(), name).empty())
      UPWELL_TRY(SetFinish(draft, name, ""));
  }
  return {};
}

std::set<std::string> GiveCyclesMembers(CatalogDraft& draft,
                                        const std::set<std::string>& declaring) {
  std::set<std::string> children;
  for (const std::string& group : draft.edited_groups()) {
    if (RuleOver(draft.now(), group)) children.insert(group);
  }
  for (const std::string& group : declaring)
    std::ranges::move(ChildrenOf(draft.now(), group), std::inserter(children, children.end()));
  std::set<std::string> changed;
  for (const std::string& child : children) {
    const auto rule = RuleOver(draft.now(), child);
    const auto members =
        rule && !rule->members.empty() ? std::optional(CycleMembersText(*rule)) : std::nullopt;
    if (draft.now().groups.contains(child) && draft.SetInGroup(child, kCycleMembersKey, members))
      changed.insert(child);
  }
  return changed;
}

Result<std::set<std::string>> NoteFinishedCycles(CatalogDraft& draft,
                                                 const std::set<std::string>& declaring,
                                                 const std::set<std::string>& regrouped) {
  const auto has_all_steps =
      draft.state().level >= Level::kRelease06 ? HasAllSteps : level5::HasAllSteps;
  std::set<std::string> groups;
  for (const auto& [cycle, rule] : CyclesToJudge(draft, declaring, regrouped)) {
    std::string finish = FinishOf(draft.now(), cycle);
    if (finish != kFinishedByCall) {
      const std::string judged = has_all_steps(draft.now(), cycle, rule) ? kFinishedBySteps : "";
      if (std::exchange(finish, judged) != judged) UPWELL_TRY(SetFinish(draft, cycle, judged));
    }
    // Cycles that move with their group have not been finished anew.
    const bool is_new =
        draft.extracted().contains(cycle) || FinishOf(draft.before(), cycle).empty();
    if (!finish.empty() && is_new && draft.KeepsGroup(ParentOf(cycle)))
      groups.insert(ParentOf(cycle));
  }
  return groups;
}

Status SpareRevertedCycles(CatalogDraft& draft, const std::string& name) {
  std::set<std::string> names;
  for (std::string above = name; !above.empty(); above = ParentOf(above)) names.insert(above);
  const auto add_if_back = [&](const std::string& child) {
    if (!draft.before().Has(child) && draft.KeepsGroup(ParentOf(child))) names.insert(child);
  };
  std::ranges::for_each(draft.edited_groups(), add_if_back);
  for (const auto& array : draft.EditedArrays()) add_if_back(array->spec.name);
  for (const std::string& cycle : names) {
    if (RuleOver(draft.now(), cycle) &&
        draft.now().groups.at(ParentOf(cycle))->contains(kRetainedCyclesKey)) {
      UPWELL_TRY(SetMark(draft, cycle, kKeptKey, "true"));
    }
  }
  return {};
}

std::vector<std::string> ExpiredCyclesOf(const Catalog& catalog, const std::string& group) {
  const Declarations declared = DeclarationsIn(AttributesOfChild(catalog, group));
  if (!declared.cycles || declared.retained_cycles == 0) return {};
  std::vector<CycleInfo> cycles;
  for (const std::string& child : ChildrenOf(catalog, group))
    AddCycle(child, AttributesOfChild(catalog, child), *declared.cycles, cycles);
  SortOldestFirst(cycles);
  std::vector<std::string> expired = OlderThanKept(cycles, declared.retained_cycles);
  for (std::string& name : expired) name = fmt::format("{}/{}", group, name);
  std::erase_if(expired, [&](const std::string& cycle) { return HoldsRestored(catalog, cycle); });
  return expired;
}

std::vector<CycleInfo> CyclesOf(const Listing& listing) {
  const auto group = listing.groups.find(listing.name);
  const auto rule =
      group != listing.groups.end() ? DeclarationsIn(group->second).cycles : std::nullopt;
  if (!rule) return {};
  std::vector<CycleInfo> cycles;
  std::set<std::string> spared;
  const auto add = [&](const std::string& name, const Attributes& attributes) {
    if (name == listing.name) return;
    const std::string path = name.substr(listing.name.size() + 1);
    if (attributes.contains(kKeptKey)) spared.insert(path.substr(0, path.find('/')));
    if (ParentOf(name) == listing.name) AddCycle(name, attributes, *rule, cycles);
  };
  for (const auto& [name, attributes] : listing.groups) add(name, attributes);
  for (const ArrayInfo& array : listing.arrays) add(array.spec.name, array.spec.attributes);
  for (CycleInfo& cycle : cycles) cycle.spared = spared.contains(cycle.name);
  SortOldestFirst(cycles);
  return cycles;
}

}  // namespace upwell
