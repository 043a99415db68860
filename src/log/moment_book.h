// The only way in which moments are taken, shared and ended, so that none goes without a mark.
#pragma once

#include "log/history_settings.h"
#include "log/moments.h"

namespace upwell {

// Oldest first.
std::vector<MomentPtr> MomentsOfSubject(const Catalog& catalog, const std::string& subject);
std::int64_t CountMomentsOf(const Catalog& catalog, const std::string& subject);
// Both give null if there is none.
MomentPtr MomentBefore(const Catalog& catalog, const std::string& subject, Version version);
MomentPtr OldestMomentOf(const Catalog& catalog, const std::string& subject);
// One for each subject.
std::vector<MomentPtr> OldestMoments(const Catalog& catalog);

inline Deeds DeedsOf(const pb::Moment& moment) {
  return {moment.deeds().begin(), moment.deeds().end()};
}

// Whether `earlier` has some version of all that the deed met in `later`, or else in the present.
// What was first written between the two would otherwise be in no moment.
bool CanStandFor(const Catalog& catalog, const SnapshotEntry& earlier, const SnapshotEntry* later,
                 const pb::Deed& deed);

// Edits `catalog` and `settings` for the record that `state` is applying.
struct MomentBook {
  // Also sets how long the moment is kept.
  void Put(SnapshotEntry snapshot, pb::Moment moment, const Deeds& deeds) const;
  // Lets the moment stand for later changes too.
  void Share(const SnapshotEntry& shared, const Deeds& deeds, std::int64_t last_us) const;
  // Ends it, and has the one before it stand for its changes.
  void Join(const MomentPtr& moment) const;
  // Of the moments at those places, joins the one that leaves the smallest gap for its age. If in
  // `seen` the one before cannot stand for it, marks it as needed instead, and gives false.
  bool JoinOne(const Catalog& seen, const std::vector<MomentPtr>& moments,
               const std::vector<std::size_t>& places) const;
  // Ends the moment if it has no deed left.
  void LeaveOut(const MomentPtr& moment, const std::vector<std::string>& names) const;
  void End(const MomentPtr& moment) const;
  // Ends it for want of room, and notes that in the setting of `name`.
  void GiveWay(const MomentPtr& moment, const std::string& name,
               pb::HistorySetting::Want want) const;

  const LogState& state;
  Catalog& catalog;
  HistorySettings& settings;
};

}  // namespace upwell
