#include "node/archive/markers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/scheduler.h"
#include "base/status.h"
#include "node/archive/archive_names.h"

namespace upwell {
namespace {

// Long enough for a running cluster to replace its committer and go on with its pulses.
constexpr Duration kWatchTime = 3 * kPulsePeriod + 1s;

}  // namespace

std::string MarkerName(std::uint64_t cluster_id) {
  return fmt::format("{}{:016x}", kMarkerFolder, cluster_id);
}

bool Pulse::IsFirst() const { return position == FirstVersionOfEra(EraOf(position)); }

Pulse FirstPulseOf(const pb::Found& found) {
  return {FirstVersionOfEra(found.era()), found.life()};
}

std::string PulseName(std::uint64_t cluster_id, Pulse pulse) {
  const std::string name =
      fmt::format("{}-{:016x}-{:016x}", MarkerName(cluster_id), Raw(pulse.position), pulse.life);
  return pulse.checksum == 0 ? name : fmt::format("{}-{:016x}", name, pulse.checksum);
}

std::string SpareName(std::uint64_t cluster_id, Pulse pulse) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", kSpareFolder, cluster_id, Raw(pulse.position),
                     pulse.life);
}

std::string AnchorName(const pb::Found& found, Pulse pulse) {
  const std::uint64_t id = found.cluster_id();
  return pulse.position == Version{} ? MarkerName(id) : PulseName(id, pulse);
}

Markers::Markers(std::span<const ObjectEntry> entries, std::uint64_t cluster_id)
    : owner(Error(Code::kNotFound,
                  "the archive lacks this cluster's marker; is it mounted? It should hold {}",
                  MarkerName(cluster_id))) {
  for (const ObjectEntry& entry : entries) {
    const std::vector<std::string> parts = absl::StrSplit(entry.name, '-');
    std::uint64_t position = 0;
    std::uint64_t life = 0;
    std::uint64_t checksum = 0;
    const bool has_checksum =
        parts.size() == 4 && absl::SimpleHexAtoi(parts[3], &checksum) && checksum != 0;
    if ((parts.size() == 3 || has_checksum) && absl::SimpleHexAtoi(parts[1], &position) &&
        absl::SimpleHexAtoi(parts[2], &life)) {
      if (parts[0] == MarkerName(cluster_id)) pulses.push_back({Version{position}, life, checksum});
    } else if (entry.name != MarkerName(cluster_id)) {
      owner = Error(Code::kPermissionDenied,
                    "the archive belongs to another cluster ({}); give each cluster its own",
                    entry.name);
    } else if (owner.code() == Code::kNotFound) {
      owner = {};
    }
  }
  // Its pulses name the cluster too, so the loss of the marker alone stops nothing.
  if (owner.code() == Code::kNotFound && !pulses.empty()) owner = {};
}

bool Markers::Has(Pulse pulse) const { return std::ranges::count(pulses, pulse) > 0; }

// A recovery that has seen this life begins a later era. So another first pulse of this era is from
// a try that failed, whose request may have landed at any time.
bool Markers::Outlive(const pb::Found& found) const {
  return std::ranges::any_of(pulses, [&](Pulse pulse) {
    return pulse.life != found.life() && pulse.position > FirstVersionOfEra(found.era());
  });
}

Task<Result<Markers>> ReadMarkers(Archive& archive, std::uint64_t cluster_id) {
  UPWELL_CO_LET(entries, co_await archive.List(std::string(kMarkerFolder)));
  co_return Markers(entries, cluster_id);
}

Status StillInUse() {
  return {Code::kAlreadyExists,
          "a cluster is running on this archive. To recover it, stop all its nodes first. To try a "
          "restore beside it, run `upwell up --dir NEW --from BACKUP`"};
}

Status JudgeChange(const Markers& before, const Markers& after) {
  const auto is_of_new_life = [&](Pulse pulse) {
    return std::ranges::count(before.pulses, pulse.life, &Pulse::life) == 0;
  };
  if (std::ranges::any_of(after.pulses, is_of_new_life)) return StillInUse();
  return {Code::kOutdated, "the archive has changed"};
}

Task<Status> WatchForLife(Archive& archive, std::uint64_t cluster_id, const Markers& first) {
  for (const MonotonicTime end = Now() + kWatchTime; !first.pulses.empty() && Now() < end;) {
    co_await Sleep(kPulsePeriod / 4);
    UPWELL_CO_LET(later, co_await ReadMarkers(archive, cluster_id));
    UPWELL_CO_TRY(later.owner);
    if (!std::ranges::includes(first.pulses, later.pulses)) co_return JudgeChange(first, later);
  }
  co_return Status();
}

}  // namespace upwell
