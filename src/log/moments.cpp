#include "log/moments.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/limits.h"
#include "base/status.h"
#include "grid/spec.h"
#include "log/catalog_draft.h"
#include "log/catalog_rules.h"
#include "log/references.h"

namespace upwell {
namespace {

constexpr std::int64_t kUsualKeepUs = 24h / 1us;
constexpr std::int64_t kLongestKeepUs = 100 * 365 * kUsualKeepUs;
// Changes that follow each other so closely form a burst. Its first few get moments of their own.
constexpr std::int64_t kBurstGapUs = 1s / 1us;
constexpr std::int64_t kLongestBurstUs = 1min / 1us;
constexpr std::uint32_t kOwnMomentsPerBurst = 8;
// Of one subject, besides those that are always kept. Each may hold a copy of all its chunks.
constexpr std::int64_t kMaxThinnableMoments = 200;
constexpr std::size_t kMaxHistorySettings = 10'000;

std::string SubjectOf(const std::string& name) { return name.substr(0, name.find('/')); }

std::string MomentsPrefixOf(const std::string& subject) {
  return fmt::format("{}{:016x}/", kMomentPrefix, Checksum(subject));
}

bool IsMomentOf(const SnapshotEntry& snapshot, const std::string& subject) {
  return snapshot.moment && snapshot.subject == subject;
}

// Oldest first.
std::vector<MomentPtr> MomentsOfSubject(const Catalog& catalog, const std::string& subject) {
  const std::string prefix = MomentsPrefixOf(subject);
  std::vector<MomentPtr> moments;
  for (auto entry = catalog.snapshots.lower_bound(prefix);
       entry != catalog.snapshots.end() && entry->first.starts_with(prefix); ++entry) {
    if (IsMomentOf(*entry->second, subject)) moments.push_back(entry->second);
  }
  return moments;
}

MomentPtr MomentBefore(const Catalog& catalog, const std::string& subject, Version version) {
  const auto* last =
      catalog.snapshots.Before(NameOfMoment({.version = version, .subject = subject}));
  return last != nullptr && IsMomentOf(*last->second, subject) ? last->second : nullptr;
}

// Those of the name and of all below it.
std::vector<pb::HistorySetting> SettingsWithin(const HistorySettings& settings,
                                               const std::string& name) {
  std::vector<pb::HistorySetting> found;
  for (auto entry = settings.lower_bound(name);
       entry != settings.end() && entry->first.starts_with(name); ++entry) {
    if (IsWithin(entry->first, name)) found.push_back(entry->second);
  }
  return found;
}

pb::HistorySetting& EditSetting(HistorySettings& settings, const std::string& name) {
  if (!settings.contains(name)) settings.Set(name, {});
  pb::HistorySetting& setting = settings.Edit(name);
  setting.set_name(name);
  return setting;
}

bool KeepsNone(const pb::HistorySetting& setting) {
  return setting.has_keep_us() && setting.keep_us() == 0;
}

// The nearest setting counts, except that nothing below one that keeps none has a history.
std::int64_t KeepUsOf(const HistorySettings& settings, std::string name) {
  if (IsStaged(name)) return 0;
  std::optional<std::int64_t> nearest;
  for (; !name.empty(); name = ParentOf(name)) {
    const pb::HistorySetting* setting = settings.Get(name);
    if (setting != nullptr && setting->has_keep_us() && (!nearest || KeepsNone(*setting)))
      nearest = setting->keep_us();
  }
  return nearest.value_or(kUsualKeepUs);
}

void SetDeeds(pb::Moment& moment, const HistorySettings& settings, const Deeds& deeds) {
  moment.mutable_deeds()->Assign(deeds.begin(), deeds.end());
  std::int64_t keep_us = 0;
  for (const pb::Deed& deed : deeds) {
    keep_us = std::max(keep_us, KeepUsOf(settings, deed.name()));
    for (const pb::HistorySetting& inner : SettingsWithin(settings, deed.name()))
      keep_us = std::max(keep_us, inner.keep_us());
  }
  moment.set_keep_us(keep_us);
}

Deeds DeedsOf(const pb::Moment& moment) { return {moment.deeds().begin(), moment.deeds().end()}; }

void PutMoment(Catalog& catalog, SnapshotEntry snapshot, pb::Moment moment) {
  snapshot.moment = std::make_shared<const pb::Moment>(std::move(moment));
  const std::string name = NameOfMoment(snapshot);
  catalog.PutSnapshot(name, std::make_shared<const SnapshotEntry>(std::move(snapshot)));
}

void EndMoment(Catalog& catalog, const MomentPtr& moment) {
  catalog.PutSnapshot(NameOfMoment(*moment), nullptr);
}

// Lets the moment stand for later changes too.
void ShareMoment(Catalog& catalog, const HistorySettings& settings, const SnapshotEntry& shared,
                 const Deeds& deeds, std::int64_t last_us) {
  pb::Moment moment = *shared.moment;
  Deeds all = DeedsOf(moment);
  all.insert(all.end(), deeds.begin(), deeds.end());
  SetDeeds(moment, settings, Condensed(std::move(all)));
  moment.set_last_us(std::max(moment.last_us(), last_us));
  PutMoment(catalog, shared, std::move(moment));
}

void ForgetOldestMoment(Catalog& catalog, HistorySettings& settings) {
  const MomentPtr oldest = catalog.moments().begin()->second;
  pb::HistorySetting& all = EditSetting(settings, "");
  all.set_whole_from_us(std::max(all.whole_from_us(), oldest->moment->last_us() + 1));
  EndMoment(catalog, oldest);
}

bool IsSaidBy(const pb::Deed& deed, const pb::Deed& old) {
  return old.kind() == deed.kind() && old.user() == deed.user() && old.start() <= deed.start() &&
         deed.stop() <= old.stop() &&
         (old.inside() ? IsWithin(deed.name(), old.name()) : deed.name() == old.name());
}

// Whether `earlier` has some version of all that the deed met in `later`, or else in the present.
// What was first written between the two would otherwise be in no moment.
bool CanStandFor(const Catalog& catalog, const SnapshotEntry& earlier, const SnapshotEntry* later,
                 const pb::Deed& deed) {
  const auto was_there = [&](const NamedEntry& entry) {
    if (!earlier.Sees(entry.name)) return false;
    if (entry.group) {
      const FormerEntry* former = catalog.history().At(entry.name, earlier.version);
      return former == nullptr || former->id() == GroupIdIn(*entry.group);
    }
    if (entry.array->original != ArrayId{}) return true;
    const auto written = [&deed](const ArrayEntry& array) {
      RangeSet steps;
      steps.Add(deed.start(), std::min(deed.stop(), array.spec.shape[array.layout->order_dim]));
      for (const auto& [start, stop] : array.steps.unwritten.runs()) steps.Remove(start, stop);
      return steps;
    };
    const auto then = catalog.Find(entry.array->id(), earlier);
    if (!then || then->reverted_at != entry.array->reverted_at) return false;
    // A step that was not published then may have been half written.
    RangeSet issued = written(*entry.array);
    issued.Intersect(entry.array->published);
    return written(*then).runs() == written(*entry.array).runs() &&
           std::ranges::all_of(issued.runs(), [&then](const auto& run) {
             return then->published.Covers(run.first, run.second);
           });
  };
  return catalog.ForEachBelow(deed.name(), later, deed.inside() ? std::nullopt : std::optional(0),
                              was_there);
}

bool CanStandFor(const Catalog& catalog, const SnapshotEntry& earlier, const SnapshotEntry& later) {
  return std::ranges::all_of(later.moment->deeds(), [&](const pb::Deed& deed) {
    return CanStandFor(catalog, earlier, &later, deed);
  });
}

// Gives one change its moment in one subject.
class MomentTaker {
 public:
  MomentTaker(LogState& state, const Catalog& before, Catalog& catalog, const std::string& subject,
              Deeds deeds)
      : state_(state),
        before_(before),
        catalog_(catalog),
        subject_(subject),
        deeds_(std::move(deeds)) {}

  void Run(std::uint64_t key) {
    const MomentPtr last = MomentBefore(catalog_, subject_, kLatest);
    const bool in_burst = last && GoesOnFrom(*last->moment);
    if (!in_burst || !MayShare(*last)) {
      Take(key, in_burst ? std::min(last->moment->place_in_burst() + 1, kOwnMomentsPerBurst) : 0);
      Thin();
    } else if (!SaysAll(*last->moment) || now_us_ > last->moment->last_us()) {
      ShareMoment(catalog_, settings_, *last, deeds_, now_us_);
    }
  }

 private:
  template <typename Predicate>
  bool EachDeedHasOneIn(const pb::Moment& moment, Predicate is_like) const {
    return std::ranges::all_of(deeds_, [&](const pb::Deed& deed) {
      return std::ranges::any_of(moment.deeds(), [&](const pb::Deed& old) {
        return old.kind() == deed.kind() && is_like(deed, old);
      });
    });
  }

  bool GoesOnFrom(const pb::Moment& last) const {
    return now_us_ >= last.last_us() && now_us_ - last.last_us() < kBurstGapUs &&
           std::ranges::none_of(last.deeds(), NeedsOwnMoment) &&
           EachDeedHasOneIn(last, [](const pb::Deed&, const pb::Deed&) { return true; });
  }

  bool SaysAll(const pb::Moment& moment) const { return EachDeedHasOneIn(moment, IsSaidBy); }

  bool MayShare(const SnapshotEntry& last) const {
    const auto is_kept = [&](const pb::Deed& deed) {
      return CanStandFor(before_, last, nullptr, deed);
    };
    // Ranks write the same steps again tile by tile, and no state between them is of use.
    const bool is_tile = std::ranges::all_of(deeds_, &pb::Deed::tile) && SaysAll(*last.moment) &&
                         std::ranges::all_of(last.moment->deeds(), &pb::Deed::tile);
    return now_us_ - last.time_us < kLongestBurstUs &&
           (is_tile || last.moment->place_in_burst() + 1 >= kOwnMomentsPerBurst) &&
           std::ranges::all_of(deeds_, is_kept);
  }

  void Take(std::uint64_t key, std::uint32_t place_in_burst) {
    pb::Moment moment;
    SetDeeds(moment, settings_, Condensed(deeds_));
    moment.set_last_us(now_us_);
    moment.set_place_in_burst(place_in_burst);
    for (const pb::HistorySetting& setting : SettingsWithin(settings_, subject_)) {
      if (KeepsNone(setting)) moment.add_left_out(setting.name());
    }
    PutMoment(catalog_,
              {.version = Version{Raw(state_.version) - 1},
               .lasting = true,
               .subject = subject_,
               .release_key = key,
               .time_us = now_us_},
              std::move(moment));
  }

  // Joins the moment to the one before it that leaves the smallest gap for its age.
  void Thin() {
    const std::vector<MomentPtr> moments = MomentsOfSubject(catalog_, subject_);
    std::vector<std::size_t> places;
    for (std::size_t i = 1; i < moments.size(); ++i) {
      const pb::Moment& moment = *moments[i]->moment;
      if (!moment.is_needed() && std::ranges::none_of(moment.deeds(), NeedsOwnMoment))
        places.push_back(i);
    }
    if (std::ssize(places) <= kMaxThinnableMoments) return;
    places.resize(places.size() - kOwnMomentsPerBurst);
    const std::size_t thinned = *std::ranges::max_element(places, {}, [&](std::size_t i) {
      const std::int64_t gap_us = moments[i]->moment->last_us() - moments[i - 1]->time_us;
      return (now_us_ - moments[i]->time_us) / std::max<std::int64_t>(gap_us, 1);
    });
    pb::Moment gone = *moments[thinned]->moment;
    if (!CanStandFor(before_, *moments[thinned - 1], *moments[thinned])) {
      gone.set_is_needed(true);
      return PutMoment(catalog_, *moments[thinned], std::move(gone));
    }
    ShareMoment(catalog_, settings_, *moments[thinned - 1], DeedsOf(gone), gone.last_us());
    EndMoment(catalog_, moments[thinned]);
    state_.last_freed = state_.version;
  }

  LogState& state_;
  const Catalog& before_;
  Catalog& catalog_;
  const std::string& subject_;
  const Deeds deeds_;
  const HistorySettings& settings_ = state_.history.settings;
  const std::int64_t now_us_ = state_.history.now_us;
};

// A setting follows a rename to a free name. A name that is used again must not lack a history
// unawares.
void FollowDeed(HistorySettings& settings, const Catalog& before, const pb::Deed& deed) {
  if (deed.kind() != pb::Deed::RENAMED && deed.kind() != pb::Deed::DELETED) return;
  for (const pb::HistorySetting& old : SettingsWithin(settings, deed.name())) {
    if (old.has_keep_us() && deed.kind() == pb::Deed::RENAMED && !before.Has(deed.new_name())) {
      EditSetting(settings, deed.new_name() + old.name().substr(deed.name().size()))
          .set_keep_us(old.keep_us());
    }
    if (KeepsNone(old)) EditSetting(settings, old.name()).clear_keep_us();
  }
}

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

void LeaveOut(Catalog& catalog, const HistorySettings& settings, const MomentPtr& old,
              const std::string& name) {
  pb::Moment moment = *old->moment;
  Deeds deeds = DeedsOf(moment);
  std::erase_if(deeds, [&name](const pb::Deed& deed) { return IsWithin(deed.name(), name); });
  if (deeds.empty()) return EndMoment(catalog, old);
  SetDeeds(moment, settings, deeds);
  moment.add_left_out(name);
  std::sort(moment.mutable_left_out()->begin(), moment.mutable_left_out()->end());
  PutMoment(catalog, *old, std::move(moment));
}

void Purge(Catalog& catalog, HistorySettings& settings, const std::string& name) {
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
      pb::HistorySetting& setting = EditSetting(settings, called);
      setting.set_whole_from_us(std::max(setting.whole_from_us(), moment->moment->last_us() + 1));
      LeaveOut(catalog, settings, moment, called);
    }
    catalog.ForgetUnseen(called);
  }
}

Status SetKeep(Catalog& catalog, HistorySettings& settings, const std::string& name,
               std::int64_t keep_us, std::int64_t now_us) {
  if (!catalog.Has(name)) return NoSuch("array or group", name);
  if (keep_us < 0 || keep_us > kLongestKeepUs)
    return {Code::kInvalidArgument, "history can be kept for no time, or for up to 100 years"};
  if (keep_us > 0 && KeepUsOf(settings, ParentOf(name)) == 0) {
    return Error(Code::kInvalidArgument, "a group above '{}' keeps no history; change that first",
                 name);
  }
  if (settings.size() >= kMaxHistorySettings && !settings.contains(name)) {
    return Error(Code::kLimitExceeded,
                 "{} names have said how long their history is; say it for a group above them",
                 kMaxHistorySettings);
  }
  const std::int64_t whole_from_us = now_us - KeepUsOf(settings, name);
  pb::HistorySetting& setting = EditSetting(settings, name);
  setting.set_keep_us(keep_us);
  setting.set_whole_from_us(std::max(setting.whole_from_us(), whole_from_us));
  if (keep_us == 0) Purge(catalog, settings, name);
  for (const MomentPtr& old : MomentsOf(catalog, name)) {
    pb::Moment moment = *old->moment;
    SetDeeds(moment, settings, DeedsOf(moment));
    PutMoment(catalog, *old, std::move(moment));
  }
  return {};
}

}  // namespace

std::string NameOfMoment(const SnapshotEntry& moment) {
  return fmt::format("{}{:016x}", MomentsPrefixOf(moment.subject), Raw(moment.version));
}

Status MomentHasEnded() {
  return {Code::kNotFound, "that moment is no longer kept; see `upwell history`"};
}

void KeepMoments(LogState& state, const Catalog& before, const Deeds& deeds, std::uint64_t key) {
  HistorySettings& settings = state.history.settings;
  std::map<std::string, Deeds> by_subject;
  for (const pb::Deed& deed : deeds) {
    if (KeepUsOf(settings, deed.name()) > 0) by_subject[SubjectOf(deed.name())].push_back(deed);
  }
  Catalog catalog = *state.catalog;
  for (auto& [subject, own] : by_subject)
    MomentTaker(state, before, catalog, subject, std::move(own)).Run(key);
  for (const pb::Deed& deed : deeds) FollowDeed(settings, before, deed);
  if (catalog.digest() == state.catalog->digest()) return;
  catalog.PreserveSince(before, state.version);
  // The other half is for the snapshots that users take.
  while ((std::ssize(catalog.moments()) > kMaxMoments ||
          catalog.history().charge_bytes() + catalog.moment_bytes() > kMaxHistoryBytes / 2) &&
         catalog.moments().size() > 1) {
    ForgetOldestMoment(catalog, settings);
    state.last_freed = state.version;
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

Status EditHistory(const LogState& state, const pb::HistoryEdit& edit, Catalog& catalog,
                   HistorySettings& settings) {
  switch (edit.kind_case()) {
    case pb::HistoryEdit::kKeepUs:
      return SetKeep(catalog, settings, edit.name(), edit.keep_us(), state.history.now_us);
    case pb::HistoryEdit::kPurge:
      if (edit.name().empty()) {
        for (const auto& [key, moment] : state.catalog->moments()) {
          pb::HistorySetting& setting = EditSetting(settings, moment->subject);
          setting.set_whole_from_us(state.history.now_us);
          EndMoment(catalog, moment);
        }
        return {};
      }
      UPWELL_TRY(CheckName(edit.name()));
      Purge(catalog, settings, edit.name());
      return {};
    case pb::HistoryEdit::kExpire:
      for (const auto& [key, moment] : state.catalog->moments()) {
        if (HasExpired(*moment, state.history.now_us)) EndMoment(catalog, moment);
      }
      return {};
    case pb::HistoryEdit::kForgetThrough:
      while (!catalog.moments().empty() &&
             catalog.moments().begin()->first.first <= Version{edit.forget_through()}) {
        ForgetOldestMoment(catalog, settings);
      }
      return {};
    case pb::HistoryEdit::kThinAfter:
      for (const auto& [key, moment] : state.catalog->moments()) {
        if (key.first <= Version{edit.thin_after()} || !RepeatsMomentBefore(catalog, *moment))
          continue;
        ShareMoment(catalog, settings, *MomentBefore(catalog, moment->subject, moment->version), {},
                    moment->moment->last_us());
        EndMoment(catalog, moment);
      }
      return {};
    case pb::HistoryEdit::kRevert:
    case pb::HistoryEdit::KIND_NOT_SET:
      break;
  }
  return {Code::kInvalidArgument, "this release does not know that edit of the history"};
}

void ForgetNeedlessSettings(LogState& state) {
  HistorySettings& settings = state.history.settings;
  for (const HistorySettings all = settings; const auto& [name, setting] : all) {
    const bool is_in_use =
        setting.has_keep_us() &&
        (state.catalog->Has(name) || state.catalog->history().At(name, Version{}) != nullptr);
    if (!name.empty() && !is_in_use &&
        setting.whole_from_us() < state.history.now_us - KeepUsOf(all, ParentOf(name))) {
      settings.Erase(name);
    }
  }
}

bool HasExpired(const SnapshotEntry& moment, std::int64_t now_us) {
  return now_us - moment.moment->last_us() >= moment.moment->keep_us();
}

bool RepeatsMomentBefore(const Catalog& catalog, const SnapshotEntry& moment) {
  const MomentPtr before = MomentBefore(catalog, moment.subject, moment.version);
  return before && std::ranges::all_of(moment.moment->deeds(), [&](const pb::Deed& deed) {
           return deed.kind() == pb::Deed::OVERWROTE &&
                  CanStandFor(catalog, *before, &moment, deed) &&
                  std::ranges::any_of(before->moment->deeds(),
                                      std::bind_front(IsSaidBy, std::cref(deed)));
         });
}

std::string WithoutHistorySince(const LogState& state, const SnapshotEntry& moment,
                                const std::string& name) {
  if (KeepUsOf(state.history.settings, name) == 0) return name;
  for (const pb::HistorySetting& setting : SettingsWithin(state.history.settings, name)) {
    if (KeepsNone(setting) && moment.Sees(setting.name()) && state.catalog->Has(setting.name()))
      return setting.name();
  }
  return "";
}

std::vector<MomentPtr> MomentsOf(const Catalog& catalog, const std::string& name) {
  std::vector<MomentPtr> moments;
  if (name.empty()) {
    for (const auto& [key, moment] : catalog.moments()) moments.push_back(moment);
    return moments;
  }
  moments = MomentsOfSubject(catalog, SubjectOf(name));
  std::erase_if(moments, [&name](const MomentPtr& moment) {
    const auto concerns = [&name](const pb::Deed& deed) { return Concerns(deed, name); };
    return !moment->Sees(name) || std::ranges::none_of(moment->moment->deeds(), concerns);
  });
  return moments;
}

std::int64_t WholeFromUs(const HistorySettings& settings, const std::string& name,
                         std::int64_t now_us) {
  std::int64_t from_us = now_us - KeepUsOf(settings, name);
  for (std::string above = name;; above = ParentOf(above)) {
    if (const pb::HistorySetting* setting = settings.Get(above))
      from_us = std::max(from_us, setting->whole_from_us());
    if (above.empty()) return from_us;
  }
}

}  // namespace upwell
