#include "log/catalog_history.h"

#include <vector>

#include "log/catalog_rules.h"
#include "log/encoding.h"
#include "log/users.h"

namespace upwell {
namespace {

Version After(Version version) { return Version{Raw(version) + 1}; }

template <typename Key, typename Map>
const FormerEntry* FirstAfter(const Map& entries, const Key& key, Version version) {
  const auto found = entries.lower_bound({key, After(version)});
  return found != entries.end() && found->first.first == key ? found->second.get() : nullptr;
}

}  // namespace

void CatalogHistory::AddSnapshot(const std::string& subject, Version version) {
  snapshots_.Set({subject, version}, true);
}

void CatalogHistory::RemoveSnapshot(const std::string& subject, Version version) {
  snapshots_.Erase({subject, version});
  // Whatever this one saw that lasted until the next snapshot of its subject, that one sees too.
  const auto next = snapshots_.lower_bound({subject, version});
  const Version stop =
      next != snapshots_.end() && next->first.first == subject ? next->first.second : kLatest;
  std::vector<Entry> unseen;
  for (auto entry = by_until_.lower_bound({version, ""});
       entry != by_until_.end() && entry->first.first < stop; ++entry) {
    const FormerEntry& former = *entry->second;
    if (IsWithin(former.name, subject) && !NewestViewer(former.name, former.until)) {
      unseen.push_back(entry->second);
    }
  }
  for (const Entry& former : unseen) Remove(*former);
}

void CatalogHistory::Add(FormerEntry former) {
  const auto entry = std::make_shared<const FormerEntry>(std::move(former));
  charge_bytes_ += ChargeFor(*entry);
  digest_ += DigestOf(*entry);
  by_name_.Set({entry->name, entry->until}, entry);
  by_until_.Set({entry->until, entry->name}, entry);
  if (entry->array) by_id_.Set({entry->array->id(), entry->until}, entry);
}

void CatalogHistory::Remove(const FormerEntry& former) {
  charge_bytes_ -= ChargeFor(former);
  digest_ -= DigestOf(former);
  by_name_.Erase({former.name, former.until});
  by_until_.Erase({former.until, former.name});
  if (former.array) by_id_.Erase({former.array->id(), former.until});
}

const FormerEntry* CatalogHistory::At(const std::string& name, Version version) const {
  return FirstAfter(by_name_, name, version);
}

const FormerEntry* CatalogHistory::At(ArrayId id, Version version) const {
  return FirstAfter(by_id_, id, version);
}

std::optional<Version> CatalogHistory::NewestViewer(const std::string& name, Version until) const {
  if (snapshots_.empty()) return std::nullopt;
  std::optional<Version> newest;
  for (std::string subject = name;; subject = ParentOf(subject)) {
    const auto* snapshot = snapshots_.Before({subject, until});
    if (snapshot != nullptr && snapshot->first.first == subject) {
      newest = std::max(newest.value_or(Version{}), snapshot->first.second);
    }
    if (subject.empty()) break;
  }
  const auto* earlier = by_name_.Before({name, until});
  const bool sees_earlier =
      earlier != nullptr && earlier->first.first == name && newest < earlier->first.second;
  return sees_earlier ? std::nullopt : newest;
}

}  // namespace upwell
