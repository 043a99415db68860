#include "log/history/history_limits.h"

#include <algorithm>
#include <climits>
#include <optional>
#include <ranges>
#include <vector>

#include "base/limits.h"
#include "log/history/level6/history_limits.h"

namespace upwell {
namespace {

using Account = HistoryLedger::Account;

// Besides its charge: the entry itself, and its places in the maps.
constexpr std::int64_t kResidentBytesPerFormer = kKiB;
// The other half is for the snapshots that users take.
constexpr std::int64_t kCatalogBytesOfMoments = kMaxHistoryBytes / 2;
constexpr int kMostLightenedPerRecord = 32;
constexpr std::size_t kNewestNeverJoined = 8;

// One thing of which all moments together may take only so much.
struct HistoryBound {
  std::int64_t (*measure)(const Account&);
  std::int64_t most;
  pb::HistorySetting::Want want;
  int most_moments_at_once = INT_MAX;
};

// Of the changes that have moments, the one that left the most. The newest, if several did. It is
// excused, since a large delete or rename takes hardly more bytes than its arrays did before, and
// is just what must be undone.
Version LargestChange(const Catalog& catalog, const HistoryBound& bound) {
  std::pair<std::int64_t, Version> largest;
  std::pair<std::int64_t, Version> change;
  for (const auto& [key, moment] : catalog.moments()) {
    const Version version{Raw(moment->version) + 1};
    if (change.second != version) change = {0, version};
    if (const Account* left = catalog.history().ledger().by_change().Get({version, key.second}))
      change.first += bound.measure(*left);
    largest = std::max(largest, change);
  }
  return largest.second;
}

std::int64_t SizeAt(const pb::Moment& moment, const HistoryBound& bound) {
  return bound.measure(
      {.formers = moment.catalog_entries(), .former_bytes = moment.catalog_bytes()});
}

bool PrecedesRevert(const pb::Moment& moment) {
  return std::ranges::count(moment.deeds(), pb::Deed::REVERTED, &pb::Deed::kind) > 0;
}

// The oldest moment of the subject that takes the most. Null if all are within the bound. What the
// excused change left counts neither in the sum nor against its subject.
MomentPtr OldestOfHeaviest(const Catalog& catalog, const HistoryBound& bound,
                           std::optional<Version> excused) {
  const HistoryLedger& ledger = catalog.history().ledger();
  const auto left_by = [&](std::optional<Version> change, const std::string& subject) {
    const Account* left = change ? ledger.by_change().Get({*change, subject}) : nullptr;
    return left != nullptr ? bound.measure(*left) : 0;
  };
  std::int64_t sum = 0;
  std::int64_t excused_sum = 0;
  for (const auto& [subject, account] : ledger.by_subject()) {
    if (account.moments == 0) continue;
    sum += bound.measure(account);
    excused_sum += left_by(excused, subject);
  }
  if (sum - excused_sum <= bound.most) return nullptr;

  // A delete only moves entries into history, so that also has the room which the present has left.
  // What a revert has brought back takes none of it, or one undo would end another.
  const std::int64_t present =
      bound.measure({.formers = std::ssize(catalog.arrays) + std::ssize(catalog.groups),
                     .former_bytes = catalog.charge_bytes()});
  std::vector<const SnapshotEntry*> moments;
  for (const auto& [key, moment] : catalog.moments()) moments.push_back(moment.get());
  std::int64_t next_size = present;
  std::int64_t brought_back = 0;
  std::int64_t marks = 0;  // The entries that those reverts have left in history themselves.
  for (const SnapshotEntry* moment : moments | std::views::reverse) {
    const std::int64_t size = SizeAt(*moment->moment, bound);
    const std::int64_t room =
        bound.most + size - std::min(size, std::max<std::int64_t>(present - brought_back, 0));
    const bool follows_excused = excused && moment->version >= *excused;
    if (sum - (follows_excused ? excused_sum : 0) - std::min(marks, present) <= room)
      return nullptr;
    if (next_size > size && PrecedesRevert(*moment->moment)) {
      const std::int64_t growth = next_size - size;
      brought_back += std::min(growth, bound.measure(ledger.by_subject().at(moment->subject)));
      marks += std::min(growth, left_by(Version{Raw(moment->version) + 1}, moment->subject));
    }
    next_size = size;
  }
  // Nor have the newest change's deletes caused the lack of room.
  const SnapshotEntry& newest = *moments.back();
  const Version last_change{Raw(newest.version) + 1};
  const std::int64_t just_deleted =
      last_change == excused ? 0
                             : std::max<std::int64_t>(SizeAt(*newest.moment, bound) - present, 0);
  const auto weigh = [&](const std::string& subject) {
    return bound.measure(ledger.by_subject().at(subject)) - left_by(excused, subject) -
           std::min(just_deleted, left_by(last_change, subject));
  };
  std::int64_t heaviest = 0;
  for (const auto& [subject, account] : ledger.by_subject()) {
    if (account.moments > 0) heaviest = std::max(heaviest, weigh(subject));
  }
  for (const auto& [key, moment] : catalog.moments()) {
    if (weigh(key.second) == heaviest) return moment;
  }
  return nullptr;
}

// The moment before it has the cells that it met, if that has their steps at all.
std::vector<std::size_t> PlacesOfJoinableDrops(const Catalog& catalog,
                                               const std::vector<MomentPtr>& moments) {
  const auto leaves_cells = [](const MomentPtr& moment) {
    return std::ranges::all_of(moment->moment->deeds(), [](const pb::Deed& deed) {
      return deed.kind() == pb::Deed::DROPPED || deed.kind() == pb::Deed::EDITED_ATTRIBUTES;
    });
  };
  std::vector<std::size_t> places;
  const auto& changes = catalog.history().ledger().by_change();
  for (std::size_t i = 1; i + kNewestNeverJoined < moments.size(); ++i) {
    if (!moments[i]->moment->is_needed() && leaves_cells(moments[i - 1]) &&
        leaves_cells(moments[i]) &&
        changes.contains({Version{Raw(moments[i]->version) + 1}, moments[i]->subject}))
      places.push_back(i);
  }
  return places;
}

// Drops come fast, and a node also holds the catalogs of a few earlier checkpoints. So they start
// at half the bound. Gives false if there may be more to join.
bool JoinDrops(const MomentBook& book, HistoryBound bound) {
  const Catalog& catalog = book.catalog;
  bound.most /= 2;
  for (int i = 0; i < bound.most_moments_at_once; ++i) {
    if (bound.measure(catalog.history().ledger().total()) <= bound.most) return true;
    const MomentPtr loser = OldestOfHeaviest(catalog, bound, LargestChange(catalog, bound));
    if (!loser) return true;
    const std::vector<MomentPtr> moments = MomentsOfSubject(catalog, loser->subject);
    const std::vector<std::size_t> places = PlacesOfJoinableDrops(catalog, moments);
    if (places.empty()) return true;
    book.JoinOne(catalog, moments, places);
  }
  return false;
}

void FitWithin(const MomentBook& book, const HistoryBound& bound) {
  const Catalog& catalog = book.catalog;
  if (bound.measure(catalog.history().ledger().total()) <= bound.most) return;
  std::optional<Version> excused;
  for (int i = 0; i < bound.most_moments_at_once && catalog.moments().size() > 1; ++i) {
    if (!excused) excused = LargestChange(catalog, bound);
    const MomentPtr moment = OldestOfHeaviest(catalog, bound, excused);
    if (!moment) return;
    book.GiveWay(moment, moment->subject, bound.want);
    if (excused == Version{Raw(moment->version) + 1}) excused.reset();
  }
}

std::int64_t ResidentBytesOf(const Account& account) {
  return account.former_bytes + account.formers * kResidentBytesPerFormer;
}

}  // namespace

std::int64_t ResidentBytesOfHistory(const Catalog& catalog) {
  return ResidentBytesOf(catalog.history().ledger().total());
}

bool KeepHistoryWithinLimits(const MomentBook& book,
                             const std::map<MemberId, std::int64_t>& memory_bytes) {
  const std::size_t count = book.catalog.moments().size();
  std::int64_t least_bytes = INT64_MAX;
  for (const auto& [member, bytes] : memory_bytes) {
    if (book.state.InGoodStanding(member)) least_bytes = std::min(least_bytes, bytes);
  }
  if (book.state.level < Level::kRelease07) {
    level6::FitHistory(book, least_bytes);
    return book.catalog.moments().size() < count;
  }
  const HistoryBound memory{.measure = ResidentBytesOf,
                            .most = least_bytes / kMemoryPerHistoryByte,
                            .want = pb::HistorySetting::MEMORY,
                            .most_moments_at_once = kMostLightenedPerRecord};
  if (JoinDrops(book, memory)) FitWithin(book, memory);
  FitWithin(book,
            {.measure = [](const Account& one) { return one.former_bytes + one.moment_bytes; },
             .most = kCatalogBytesOfMoments,
             .want = pb::HistorySetting::CATALOG});
  while (std::ssize(book.catalog.moments()) > kMaxMoments) {
    const MomentPtr moment =
        book.catalog.moments().at(book.catalog.history().ledger().OldestOfMostMoments());
    book.GiveWay(moment, moment->subject, pb::HistorySetting::CATALOG);
  }
  return book.catalog.moments().size() < count;
}

}  // namespace upwell
