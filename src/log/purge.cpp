#include "log/purge.h"

#include <algorithm>
#include <map>
#include <set>

#include "log/catalog_rules.h"
#include "log/edit_rights.h"
#include "log/references.h"

namespace upwell {
namespace {

// What has the name now, or had it last, may have had other names in earlier moments.
std::vector<CatalogHistory::Entry> FormerNamesOf(const Catalog& catalog, const std::string& name) {
  const auto has_moved_in = [&](const FormerEntry* former) {
    return former != nullptr && !IsWithin(former->name, name) &&
           IsWithin(catalog.LatestName(former->id(), former->name), name);
  };
  std::vector<CatalogHistory::Entry> found;
  for (const auto& [key, former] : catalog.history().by_name()) {
    const Version until{Raw(former->until) - 1};
    if (has_moved_in(former.get()) &&
        !has_moved_in(catalog.history().At(ParentOf(former->name), until))) {
      found.push_back(former);
    }
  }
  return found;
}

// Level 5 takes out all that lay below a former name, whoever asks.
void PurgeAtLevel5(const MomentBook& book, const std::string& name) {
  Catalog& catalog = book.catalog;
  // By name, the moments in which it stands for what is purged. None means all.
  std::map<std::string, std::optional<std::set<Version>>> purged{{name, std::nullopt}};
  for (const auto& former : FormerNamesOf(catalog, name)) {
    auto& versions = purged.try_emplace(former->name, std::in_place).first->second;
    for (const MomentPtr& moment : MomentsOfSubject(catalog, SubjectOf(former->name))) {
      if (versions && catalog.history().At(former->name, moment->version) == former.get())
        versions->insert(moment->version);
    }
  }
  for (const auto& [called, versions] : purged) {
    for (const MomentPtr& moment : MomentsOfSubject(catalog, SubjectOf(called))) {
      if (!moment->Sees(called) || (versions && !versions->contains(moment->version))) continue;
      pb::HistorySetting& setting = EditSetting(book.settings, called);
      setting.set_whole_from_us(std::max(setting.whole_from_us(), moment->moment->last_us() + 1));
      book.LeaveOut(moment, {called});
    }
    catalog.ForgetUnseen(called);
  }
}

// The fewest names that cover what the moment has at or below `called`, and has since moved into
// `purged`.
std::set<std::string> NamesThatMovedInto(const Catalog& catalog, const Rights& rights,
                                         const SnapshotEntry& moment, const std::string& called,
                                         const std::string& purged) {
  std::set<std::string> moved;
  std::vector<std::string> others;
  catalog.ForEachBelow(called, &moment, std::nullopt, [&](const NamedEntry& entry) {
    if (entry.array && entry.array->original != ArrayId{}) return true;
    const std::uint64_t id = entry.array ? Raw(entry.array->id()) : GroupIdIn(*entry.group);
    if (rights.MayWrite(entry.name) && IsWithin(catalog.LatestName(id, entry.name), purged)) {
      moved.insert(entry.name);
    } else {
      others.push_back(entry.name);
    }
    return true;
  });
  for (std::string& name : others) {
    for (; !name.empty(); name = ParentOf(name)) moved.erase(name);
  }
  std::set<std::string> tops = moved;
  std::erase_if(tops, [&moved](const std::string& one) { return moved.contains(ParentOf(one)); });
  return tops;
}

std::vector<std::pair<std::string, MomentPtr>> ServedSnapshots(const Catalog& catalog) {
  std::vector<std::pair<std::string, MomentPtr>> served;
  for (auto entry = catalog.snapshots.lower_bound(std::string(kServedPrefix));
       entry != catalog.snapshots.end() && entry->first.starts_with(kServedPrefix); ++entry) {
    if (!entry->second->lasting) served.emplace_back(*entry);
  }
  return served;
}

}  // namespace

void EndServedSnapshots(const MomentBook& book, const std::string& name) {
  if (book.state.level < Level::kRelease06) return;
  for (const auto& [called, snapshot] : ServedSnapshots(book.catalog)) {
    if (!book.catalog.ForEachBelow(name, snapshot.get(), std::nullopt,
                                   [](const NamedEntry& /*entry*/) { return false; }))
      book.catalog.PutSnapshot(called, nullptr);
  }
}

void Purge(const MomentBook& book, const Rights& rights, const std::string& name) {
  if (book.state.level < Level::kRelease06) return PurgeAtLevel5(book, name);
  const Catalog catalog = book.catalog;
  std::map<std::string, std::set<std::string>> by_moment;
  // Otherwise each purge of a mistyped name would make every moment longer.
  const bool is_known = catalog.Has(name) || catalog.history().At(name, Version{}) != nullptr;
  const auto is_within = [&name](const pb::Deed& deed) { return IsWithin(deed.name(), name); };
  for (const MomentPtr& moment : MomentsOfSubject(catalog, SubjectOf(name))) {
    if (moment->Sees(name) && (is_known || std::ranges::any_of(moment->moment->deeds(), is_within)))
      by_moment[NameOfMoment(*moment)].insert(name);
  }
  std::set<std::string> names{name};
  for (const auto& former : FormerNamesOf(catalog, name)) {
    const std::string& called = *names.insert(former->name).first;
    for (MomentPtr moment = MomentBefore(catalog, SubjectOf(called), former->until);
         moment && catalog.history().At(called, moment->version) == former.get();
         moment = MomentBefore(catalog, moment->subject, moment->version)) {
      by_moment[NameOfMoment(*moment)].merge(
          NamesThatMovedInto(catalog, rights, *moment, called, name));
    }
    for (const auto& [served, snapshot] : ServedSnapshots(book.catalog)) {
      if (!NamesThatMovedInto(catalog, rights, *snapshot, called, name).empty())
        book.catalog.PutSnapshot(served, nullptr);
    }
  }
  for (const auto& [moment, left_out] : by_moment) {
    if (!left_out.empty())
      book.LeaveOut(catalog.snapshots.at(moment), {left_out.begin(), left_out.end()});
  }
  EndServedSnapshots(book, name);
  for (const std::string& called : names) book.catalog.ForgetUnseen(called);
}

}  // namespace upwell
