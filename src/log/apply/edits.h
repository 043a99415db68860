// The rules for editing the catalog.
#pragma once

#include <span>

#include "log/datasets/renewal.h"
#include "log/history/revert.h"
#include "log/state/state.h"

namespace upwell {

// The catalog after a change's edits, not yet installed.
struct EditedCatalog {
  // What the change's writes are judged by.
  const Catalog& written() const { return before_expiry ? *before_expiry : catalog; }

  Catalog catalog;
  std::uint64_t next_array = 0;
  Users users;
  bool frees_data = false;
  // If the edits moved a window. The change's own writes may reach into what that freed.
  std::optional<Catalog> before_expiry = {};
  std::uint64_t created = 0;  // The id of the last array or group that they made.
  std::optional<HistoryState> history = {};
  std::optional<Reverted> reverted = {};
  std::optional<Quotas> quotas = {};
};

// `state.version` is the change's own. Fails if any edit does or is beyond its author's rights, or
// if the result is inconsistent.
Result<EditedCatalog> ApplyEdits(const LogState& state, const pb::Change& change,
                                 const Renewal& renewal = {});

void EndWatches(LogState& state, std::span<const ArrayId> written);
// Call when `box` has been written. See `SettledSteps`.
void SettleSteps(LogState& state, ArrayId id, const Box& box);
// Lets members answer for the number of steps of an array that has never grown.
Status LeaseLength(LogState& state, ArrayId id);

// False if its edits are only conditions.
bool EditsCatalog(const pb::Change& change);
// Whether it may take time in proportion to the catalog, as an edit of a whole group does.
bool MayVisitCatalog(const pb::Change& change);
Status CheckShape(Level level, const Catalog& catalog, const pb::Edit::ExpectShape& expected);

}  // namespace upwell
