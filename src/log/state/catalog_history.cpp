#include "log/state/catalog_history.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/bytes.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/references.h"
#include "log/state/users.h"

namespace upwell {
namespace {

constexpr int kNewestSnapshotsTried = 4;

// Zero only for a snapshot that is no moment.
std::uint64_t DigestOfLeftOut(const pb::Moment* moment) {
  if (moment == nullptr) return 0;
  std::uint64_t digest = 0;
  for (const std::string& name : moment->left_out()) digest = Checksum(name, digest);
  return digest | 1U;
}

std::int64_t BytesOfMoment(const pb::Moment& moment) {
  return static_cast<std::int64_t>(moment.ByteSizeLong());
}

Version After(Version version) { return Version{Raw(version) + 1}; }

template <typename Key, typename Map>
const FormerEntry* FirstAfter(const Map& entries, const Key& key, Version version) {
  const auto found = entries.lower_bound({key, After(version)});
  return found != entries.end() && found->first.first == key ? found->second.get() : nullptr;
}

ArrayId GroupIdOf(const FormerEntry& former) {
  return ArrayId{former.group ? GroupIdIn(*former.group) : 0};
}

}  // namespace

std::uint64_t FormerEntry::id() const { return Raw(array ? array->id() : GroupIdOf(*this)); }

bool LeavesOut(const pb::Moment& moment, const std::string& name) {
  if (moment.left_out().empty()) return false;
  for (std::string above = name; !above.empty(); above = ParentOf(above)) {
    if (std::binary_search(moment.left_out().begin(), moment.left_out().end(), above)) return true;
  }
  return false;
}

void CatalogHistory::AddSnapshot(const std::string& subject, Version version,
                                 std::shared_ptr<const pb::Moment> moment) {
  if (!snapshots_.contains({subject, version})) snapshots_.Set({subject, version}, {});
  Viewers& viewers = snapshots_.Edit({subject, version});
  if (moment && viewers.moment) {
    by_left_out_.Erase({subject, DigestOfLeftOut(viewers.moment.get()), version});
    ledger_.CountMoment(subject, version, BytesOfMoment(*viewers.moment), -1);
  }
  by_left_out_.Set({subject, DigestOfLeftOut(moment.get()), version}, moment);
  viewers.has_snapshot |= !moment;
  if (!moment) return RecountNamesIn(subject, version);
  ledger_.CountMoment(subject, version, BytesOfMoment(*moment), 1);
  viewers.moment = std::move(moment);
}

void CatalogHistory::RemoveSnapshot(const std::string& subject, Version version, bool is_moment) {
  Viewers& viewers = snapshots_.Edit({subject, version});
  viewers.has_snapshot &= is_moment;
  const auto moment = is_moment ? std::exchange(viewers.moment, nullptr) : nullptr;
  by_left_out_.Erase({subject, DigestOfLeftOut(moment.get()), version});
  if (!viewers.has_snapshot && !viewers.moment) snapshots_.Erase({subject, version});
  if (moment) {
    ledger_.CountMoment(subject, version, BytesOfMoment(*moment), -1);
  } else {
    RecountEndedSince(subject, version);
  }
  const auto sees_as_much = [&moment](const Viewers& others) {
    return others.has_snapshot ||
           std::ranges::all_of(others.moment->left_out(), [&moment](const std::string& name) {
             return moment && LeavesOut(*moment, name);
           });
  };
  // Whatever this one saw that lasted until the next snapshot of its subject, that one sees too.
  const auto next = snapshots_.lower_bound({subject, version});
  const bool has_next =
      next != snapshots_.end() && next->first.first == subject && sees_as_much(next->second);
  if (is_moment && !has_next) return ForgetUnseen(subject, version);
  std::vector<Entry> unseen =
      EndedWithin(subject, version, has_next ? next->first.second : kLatest);
  std::erase_if(
      unseen, [this](const Entry& one) { return NewestViewer(one->name, one->until).has_value(); });
  for (const Entry& former : unseen) Remove(*former);
}

// The subject may have few entries among many that ended then, or the other way round.
std::vector<CatalogHistory::Entry> CatalogHistory::EndedWithin(const std::string& subject,
                                                               Version first, Version last) const {
  std::vector<Entry> found;
  const auto look = [&](const Entry& former) {
    if (first <= former->until && former->until <= last && IsWithin(former->name, subject))
      found.push_back(former);
  };
  if (CountWithin(subject) <
      by_until_.CountBefore({last, ""}) - by_until_.CountBefore({first, ""})) {
    for (const auto& [from, stop] :
         {std::pair(subject, subject + '\0'), std::pair(subject + '/', subject + char{'/' + 1})}) {
      for (auto entry = by_name_.lower_bound({from, Version{}});
           entry != by_name_.end() && entry->first.first < stop; ++entry) {
        look(entry->second);
      }
    }
    return found;
  }
  for (auto entry = by_until_.lower_bound({first, ""});
       entry != by_until_.end() && entry->first.first <= last; ++entry) {
    look(entry->second.entry);
  }
  return found;
}

void CatalogHistory::ForgetUnseen(const std::string& name, Version through) {
  std::vector<Entry> unseen;
  const auto look = [&](const std::string& first, const std::string& stop) {
    for (auto entry = by_name_.lower_bound({first, Version{}});
         entry != by_name_.end() && entry->first.first < stop;) {
      const FormerEntry& former = *entry->second;
      if (!NewestViewer(former.name, former.until)) unseen.push_back(entry->second);
      ++entry;
      if (former.until > through && entry != by_name_.end() && entry->first.first == former.name)
        entry = by_name_.lower_bound({former.name, kLatest});
    }
  };
  look(name, name + '\0');
  look(name + '/', name + char{'/' + 1});
  for (const Entry& former : unseen) Remove(*former);
}

std::int64_t CatalogHistory::CountWithin(const std::string& name) const {
  if (name.empty()) return std::ssize(by_name_);
  const auto before = [this](const std::string& one) { return by_name_.CountBefore({one, {}}); };
  return before(name + '\0') - before(name) + before(name + char{'/' + 1}) - before(name + '/');
}

std::int64_t CatalogHistory::CountEndedAt(Version until) const {
  return by_until_.CountBefore({After(until), ""}) - by_until_.CountBefore({until, ""});
}

Version CatalogHistory::NextTakenOf(const std::string& subject, Version version) const {
  const auto found = by_left_out_.lower_bound({subject, 0, version});
  const bool has_one =
      found != by_left_out_.end() && std::get<0>(found->first) == subject && !found->second;
  return has_one ? std::get<2>(found->first) : kLatest;
}

bool CatalogHistory::IsSeenByUser(const FormerEntry& former) const {
  const auto* earlier = by_name_.Before({former.name, former.until});
  const Version since =
      earlier != nullptr && earlier->first.first == former.name ? earlier->first.second : Version{};
  for (std::string subject = former.name;; subject = ParentOf(subject)) {
    if (NextTakenOf(subject, since) < former.until) return true;
    if (subject.empty()) return false;
  }
}

void CatalogHistory::SetInLedger(const FormerEntry& former, bool is_in) {
  if (std::exchange(by_until_.Edit({former.until, former.name}).is_in_ledger, is_in) != is_in)
    ledger_.CountFormer(former.name, former.until, ChargeFor(former), is_in ? 1 : -1);
}

void CatalogHistory::Recount(const std::string& name, Version version) {
  if (const FormerEntry* former = At(name, version)) SetInLedger(*former, !IsSeenByUser(*former));
}

// Only while a catalog is decoded does a snapshot come after entries that it sees.
void CatalogHistory::RecountNamesIn(const std::string& subject, Version version) {
  if (by_until_.lower_bound({After(version), ""}) == by_until_.end()) return;
  for (auto entry = by_name_.lower_bound({subject, Version{}});
       entry != by_name_.end() && entry->first.first.starts_with(subject);
       entry = by_name_.lower_bound({entry->first.first + '\0', Version{}})) {
    Recount(entry->first.first, version);
  }
}

void CatalogHistory::RecountEndedSince(const std::string& subject, Version version) {
  for (const Entry& former : EndedWithin(subject, After(version), NextTakenOf(subject, version))) {
    if (!by_until_.at({former->until, former->name}).is_in_ledger && !IsSeenByUser(*former))
      SetInLedger(*former, true);
  }
}

void CatalogHistory::Add(FormerEntry former) {
  const auto entry = std::make_shared<const FormerEntry>(std::move(former));
  charge_bytes_ += ChargeFor(*entry);
  digest_ += DigestOf(*entry);
  by_name_.Set({entry->name, entry->until}, entry);
  by_until_.Set({entry->until, entry->name}, {entry});
  if (IsSeenByUser(*entry)) {
    Recount(entry->name, entry->until);
  } else {
    SetInLedger(*entry, true);
  }
  if (entry->array) by_id_.Set({entry->array->id(), entry->until}, entry);
  if (const ArrayId id = GroupIdOf(*entry); id != ArrayId{})
    groups_by_id_.Set({id, entry->until}, entry);
}

void CatalogHistory::Remove(const FormerEntry& former) {
  charge_bytes_ -= ChargeFor(former);
  digest_ -= DigestOf(former);
  const Ended* ended = by_until_.Get({former.until, former.name});
  const bool was_in_ledger = ended != nullptr && ended->is_in_ledger;
  if (was_in_ledger) ledger_.CountFormer(former.name, former.until, ChargeFor(former), -1);
  by_name_.Erase({former.name, former.until});
  by_until_.Erase({former.until, former.name});
  if (!was_in_ledger) Recount(former.name, former.until);
  if (former.array) by_id_.Erase({former.array->id(), former.until});
  if (const ArrayId id = GroupIdOf(former); id != ArrayId{})
    groups_by_id_.Erase({id, former.until});
}

// Each of its entries gets the name, since any of them may be the last that a snapshot sees.
void CatalogHistory::NoteDeleted(std::uint64_t id, const std::string& name) {
  std::vector<Entry> entries;
  for (const ById* index : {&by_id_, &groups_by_id_}) {
    for (auto entry = index->lower_bound({ArrayId{id}, Version{}});
         entry != index->end() && entry->first.first == ArrayId{id}; ++entry) {
      entries.push_back(entry->second);
    }
  }
  if (std::ranges::all_of(entries, [&](const Entry& entry) {
        return entry->name == name && entry->last_name.empty();
      }))
    return;
  for (const Entry& entry : entries) {
    Remove(*entry);
    Add({entry->name, entry->until, entry->array, entry->group, name});
  }
}

const std::string* CatalogHistory::LastNameOf(std::uint64_t id) const {
  const FormerEntry* former = FirstAfter(by_id_, ArrayId{id}, Version{});
  if (former == nullptr) former = FirstAfter(groups_by_id_, ArrayId{id}, Version{});
  return former == nullptr || former->last_name.empty() ? nullptr : &former->last_name;
}

const FormerEntry* CatalogHistory::At(const std::string& name, Version version) const {
  return FirstAfter(by_name_, name, version);
}

const FormerEntry* CatalogHistory::At(ArrayId id, Version version) const {
  return FirstAfter(by_id_, id, version);
}

const FormerEntry* CatalogHistory::Before(ArrayId id, Version until) const {
  const auto* last = by_id_.Before({id, until});
  return last != nullptr && last->first.first == id ? last->second.get() : nullptr;
}

const FormerEntry* CatalogHistory::LastUnlike(
    const FormerEntry& former, const std::function<bool(const ArrayEntry&)>& alike) const {
  const ArrayId id = former.array->id();
  const FormerEntry* high = Before(id, former.until);
  if (high == nullptr || !alike(*high->array)) return high;
  const FormerEntry* unlike = At(id, Version{});
  if (alike(*unlike->array)) return nullptr;
  for (std::uint64_t alike_from = Raw(high->until); alike_from - Raw(unlike->until) > 1;) {
    const std::uint64_t middle = std::midpoint(Raw(unlike->until), alike_from);
    const FormerEntry* next = At(id, Version{middle - 1});
    if (alike(*next->array)) {
      alike_from = middle;
    } else {
      unlike = next;
    }
  }
  return unlike;
}

Version CatalogHistory::NextSnapshotOver(const std::string& name, Version version) const {
  Version next = kLatest;
  for (std::string subject = name;; subject = ParentOf(subject)) {
    const auto found = snapshots_.lower_bound({subject, version});
    if (found != snapshots_.end() && found->first.first == subject)
      next = std::min(next, found->first.second);
    if (subject.empty()) return next;
  }
}

std::optional<Version> CatalogHistory::NewestViewerIn(const std::string& subject,
                                                      const std::string& name,
                                                      Version until) const {
  for (int i = 0; i < kNewestSnapshotsTried; ++i) {
    const auto* last = snapshots_.Before({subject, until});
    if (last == nullptr || last->first.first != subject) return std::nullopt;
    until = last->first.second;
    if (last->second.has_snapshot || !LeavesOut(*last->second.moment, name)) return until;
  }
  // Thousands of moments may leave the name out, so each set of names is asked only once.
  std::optional<Version> newest;
  for (auto first = by_left_out_.lower_bound({subject, 0, Version{}});
       first != by_left_out_.end() && std::get<0>(first->first) == subject;
       first = by_left_out_.lower_bound({subject, std::get<1>(first->first), kLatest})) {
    const auto& [unused, digest, version] = first->first;
    if (version >= until || (first->second && LeavesOut(*first->second, name))) continue;
    newest = std::max(newest.value_or(Version{}),
                      std::get<2>(by_left_out_.Before({subject, digest, until})->first));
  }
  return newest;
}

std::optional<Version> CatalogHistory::NewestViewer(const std::string& name, Version until) const {
  if (snapshots_.empty()) return std::nullopt;
  std::optional<Version> newest;
  for (std::string subject = name;; subject = ParentOf(subject)) {
    newest = std::max(newest, NewestViewerIn(subject, name, until));
    if (subject.empty()) break;
  }
  const auto* earlier = by_name_.Before({name, until});
  const bool sees_earlier =
      earlier != nullptr && earlier->first.first == name && newest < earlier->first.second;
  return sees_earlier ? std::nullopt : newest;
}

}  // namespace upwell
