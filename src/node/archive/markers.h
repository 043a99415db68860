// The empty objects that say whose an archive is, and how recent.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/state/state.h"
#include "runtime/archive.h"

namespace upwell {

// Holds the marker, which is named for the cluster, and the pulses.
inline constexpr std::string_view kMarkerFolder = "cluster/";
std::string MarkerName(std::uint64_t cluster_id);

// The committer stores a pulse this often, then logs it. An archive that lacks the log's pulse is
// an older copy, and one whose pulses go on is in use.
inline constexpr Duration kPulsePeriod = 2s;

struct Pulse {
  Version position{};  // Of the log, so it also tells the era.
  std::uint64_t life = 0;
  std::uint64_t checksum =
      0;  // Of the log at that position. Zero in a first one, or below level 6.
  auto operator<=>(const Pulse&) const = default;

  // Whether a recovery stored it, or it marks a standby. No cluster that runs there does.
  bool IsFirst() const;
};
Pulse FirstPulseOf(const pb::Found& found);
std::string PulseName(std::uint64_t cluster_id, Pulse pulse);

// How the locks in a backup begin.
inline constexpr std::string_view kBackupLockPrefix = "backup/upwell-lock-";

// A copy of a pulse. See `GuardedArchive::MendPulse`.
inline constexpr std::string_view kSpareFolder = "spare/";
std::string SpareName(std::uint64_t cluster_id, Pulse pulse);

// The object that only the real archive has: the log's pulse, or before the first one the marker.
std::string AnchorName(const pb::Found& found, Pulse pulse);

// What an archive's marker folder says to one cluster.
struct Markers {
  Markers(std::span<const ObjectEntry> entries, std::uint64_t cluster_id);

  // Fails with kNotFound if there is no marker or pulse, as when the archive is not mounted, and
  // with kPermissionDenied if it is another cluster's.
  Status owner;
  std::vector<Pulse> pulses;  // Of all the cluster's lives, oldest first.

  bool Has(Pulse pulse) const;
  // Whether a recovery has begun a life that replaces this one.
  bool Outlive(const pb::Found& found) const;
};
Task<Result<Markers>> ReadMarkers(Archive& archive, std::uint64_t cluster_id);

Status StillInUse();
// What it means that the pulses have changed: kAlreadyExists for a new life, and otherwise
// kOutdated, since a stopped cluster's last requests may still be on their way.
Status JudgeChange(const Markers& before, const Markers& after);
// Fails like that if a cluster shows life within some seconds. A backup has no pulses to wait for.
Task<Status> WatchForLife(Archive& archive, std::uint64_t cluster_id, const Markers& first);

}  // namespace upwell
