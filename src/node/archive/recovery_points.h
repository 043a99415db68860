// Reads the recovery points in the archive, and mends their copies.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/apply/machine.h"
#include "runtime/archive.h"

namespace upwell {

// The newest checkpoint with the present roots, which must all have reached it.
LogState PointOfCheckpoint(const LogMachine& machine);

// One with a hole that the cluster would mend from its disks, which a copy must do without. Null if
// there is none.
std::shared_ptr<const ArrayEntry> FindArrayThatAwaitsWrite(const LogState& point);

// Fails with kDataLoss if both copies are missing or damaged.
Task<Result<LogState>> ReadRecoveryPoint(Archive& archive, Version taken_at);

class RecoveryPoints {
 public:
  struct Found {
    std::string name;
    std::optional<LogState> state;     // Nothing if none is sound.
    std::vector<std::string> damaged;  // The newer ones.
  };

  // Fails with kNotFound if there is none.
  static Task<Result<RecoveryPoints>> List(Archive& archive);

  Version newest() const { return *points_.begin(); }
  const std::set<Version, std::greater<>>& all() const { return points_; }
  // Damaged points count too: their era's versions may be in use on the disks.
  std::uint32_t newest_era() const;

  // The newest sound point of that era or an earlier one.
  Task<Result<Found>> NewestSound(std::uint32_t era) const;

  // Gives whether a copy of the newest point or its base was bad, and has been stored again from
  // the other. Fails with kDataLoss if both are bad.
  Task<Result<bool>> MendNewest() const;

 private:
  explicit RecoveryPoints(Archive& archive) : archive_(&archive) {}

  Archive* archive_;
  std::set<Version, std::greater<>> points_;
};

}  // namespace upwell
