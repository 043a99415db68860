#include "log/datasets/run_roles.h"

#include <algorithm>

#include "log/datasets/cover.h"
#include "log/datasets/step_rules.h"
#include "log/records/declarations.h"
#include "log/state/catalog_rules.h"

namespace upwell {

RunRoles::Key RunRoles::KeyOf(const Catalog& catalog, const Series& series) {
  const ArraySpec& spec = series.array->spec;
  const std::string group = ParentOf(spec.name);
  const std::string& dim = spec.dims[series.axis];
  if (group.empty() || spec.scalar || series.array->original != ArrayId{}) return {spec.name, dim};
  return {CatalogTree(catalog).RunOf(group, dim), dim};
}

RunRoles::RunRoles(const Catalog& catalog, Key key) : catalog_(catalog), key_(std::move(key)) {
  const auto add = [this](const std::shared_ptr<const ArrayEntry>& array) {
    const auto& dims = array->spec.dims;
    if (const auto dim = std::ranges::find(dims, key_.second); dim != dims.end())
      series_.push_back({array, static_cast<int>(dim - dims.begin())});
  };
  if (const ArrayId* lone = catalog.names.Get(key_.first)) {
    add(catalog.Find(*lone));
    return;
  }
  groups_ = CatalogTree(catalog).GroupsOfRun(key_.first, key_.second);
  for (const std::string& group : groups_) {
    catalog.ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
      if (entry.array && !entry.array->spec.scalar && entry.array->original == ArrayId{})
        add(entry.array);
      return true;
    });
  }
}

const RunRoles::Facts& RunRoles::FactsOf(ArrayId array) {
  if (facts_.empty()) FindFacts();
  return facts_.at(array);
}

void RunRoles::FindFacts() {
  if (groups_.empty()) {
    facts_[series_.front().array->id()] = {.paces = &(paces_[""] = {key_.first}),
                                           .may_decide = series_.front().is_ordered()};
    return;
  }
  const CatalogTree tree(catalog_);
  Cover cover(tree);
  std::set<std::string> labels, step_labels;
  std::map<std::string, bool> leading;
  for (const std::string& group : groups_) {
    const DatasetSpec dataset = DatasetIn(catalog_, group);
    labels.merge(AllLabels(dataset));
    step_labels.merge(StepLabels(dataset, key_.second));
    paces_[group] = cover.PacesOf(group, key_.second);
    leading[group] = false;
  }
  std::map<std::string, bool> across = leading;
  for (const Series& one : series_) {
    const std::string& name = one.array->spec.name;
    if (one.array->steps.late || step_labels.contains(name)) continue;
    const std::string group = ParentOf(name);
    leading[group] |= one.is_ordered();
    across[group] |= catalog_.groups.at(group)->contains(LeadsAcrossKey(key_.second));
  }
  const std::set<std::string> led = cover.LedGroups(leading, key_.second);
  const std::set<std::string> led_across = cover.LedGroups(across, key_.second);
  for (const Series& one : series_) {
    const std::string& name = one.array->spec.name;
    const std::string group = ParentOf(name);
    const bool follows =
        one.array->steps.late && (led.contains(group) || led_across.contains(group));
    const Role own = follows ? Role::kFollower : Role::kLeader;
    const Role rank = step_labels.contains(name) ? Role::kLabel : own;
    facts_[one.array->id()] = {labels.contains(name) ? Role::kLabel : rank, rank, &paces_.at(group),
                               one.is_ordered() && (!follows || led.contains(group))};
  }
}

bool RunRoles::IsBesideOrAbove(ArrayId other, ArrayId array) {
  return std::ranges::count(*FactsOf(array).paces, PaceOf(other)) > 0;
}

const RangeSet& RunRoles::PublishedAround(ArrayId array, const Catalog& catalog) {
  const std::vector<std::string>& paces = *FactsOf(array).paces;
  const auto [known, is_new] = published_.try_emplace({paces.front(), &catalog});
  for (auto pace = paces.begin(); is_new && pace != paces.end(); ++pace) {
    if (const auto steps = PublishedIn(*pace, catalog)) return known->second = *steps;
  }
  return known->second;
}

// Nothing if none of its arrays is ordered by the steps.
std::optional<RangeSet> RunRoles::PublishedIn(const std::string& pace, const Catalog& catalog) {
  std::map<Role, RangeSet> by_rank;
  for (const Series& one : series_) {
    const Facts& facts = facts_.at(one.array->id());
    if (!facts.may_decide || std::ranges::count(*facts.paces, pace) == 0) continue;
    if (const auto array = catalog.Find(one.array->id()))
      by_rank.try_emplace(facts.rank, array->published).first->second.Intersect(array->published);
  }
  if (by_rank.empty()) return std::nullopt;
  return by_rank.begin()->second;
}

}  // namespace upwell
