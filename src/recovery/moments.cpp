#include "recovery/moments.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>

#include "base/status.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "node/archive/recovery_points.h"
#include "recovery/recovery.h"

namespace upwell {
namespace {

// A stamp is an empty object. Releases before 0.5.0 store and know only its first copy.
Copies StampCopies(const BackupMoment& moment) {
  const std::string name = fmt::format("{}{}-{}-{}", kStampPrefix, Raw(moment.taken_at),
                                       Raw(moment.version), moment.made_unix_s);
  return {name, name + ".copy"};
}

// Once for each copy.
Task<Result<std::vector<BackupMoment>>> ListStamps(Archive& backup) {
  UPWELL_CO_LET(entries, co_await backup.List(std::string(kBackupFolder)));
  std::vector<BackupMoment> stamps;
  for (const ObjectEntry& entry : entries) {
    const std::vector<std::string> parts =
        absl::StrSplit(absl::StripSuffix(entry.name, ".copy"), '-');
    std::uint64_t taken_at = 0;
    std::uint64_t version = 0;
    std::int64_t made_unix_s = 0;
    if (parts.size() != 5 || !absl::SimpleAtoi(parts[2], &taken_at) ||
        !absl::SimpleAtoi(parts[3], &version) || !absl::SimpleAtoi(parts[4], &made_unix_s)) {
      continue;
    }
    const BackupMoment moment{Version{taken_at}, Version{version}, made_unix_s};
    if (std::ranges::count(StampCopies(moment), entry.name) > 0) stamps.push_back(moment);
  }
  co_return stamps;
}

// Each point, newest first, with its stamp.
using StampedPoints = std::map<Version, std::optional<BackupMoment>, std::greater<>>;

Task<Result<StampedPoints>> ListStampedPoints(Archive& backup) {
  UPWELL_CO_LET(entries, co_await backup.List(std::string(kRecoveryFolder)));
  UPWELL_CO_LET(stamps, co_await ListStamps(backup));
  StampedPoints points;
  for (const ObjectEntry& entry : entries) {
    if (const auto taken_at = ParseRecoveryPointName(entry.name)) points.try_emplace(*taken_at);
  }
  for (const BackupMoment& stamp : stamps) {
    const auto point = points.find(stamp.taken_at);
    if (point != points.end() && (!point->second || point->second->made_unix_s == 0))
      point->second = stamp;
  }
  co_return points;
}

// The moment of an older point without a stamp, if it is whole. Its time went with the stamp.
Task<Result<std::optional<BackupMoment>>> FindUnstamped(Runtime& runtime, Archive& backup,
                                                        Version taken_at) {
  const std::optional<BackupMoment> none;
  const Result<LogState> point = co_await ReadRecoveryPoint(backup, taken_at);
  if (point.code() == Code::kDataLoss || point.code() == Code::kIoError) co_return none;
  UPWELL_CO_TRY(point);
  UPWELL_CO_LET(markers, co_await ReadMarkers(backup, point->found.cluster_id()));
  if (!markers.pulses.empty()) co_return none;  // A cluster's own archive keeps no earlier moment.
  std::vector<std::string> missing;
  UPWELL_CO_TRY(co_await NoteMissing(runtime, backup, *point, missing));
  co_return missing.empty() ? std::optional(BackupMoment{taken_at, point->version}) : none;
}

Task<Status> RemoveMoment(Archive& backup, Version taken_at, std::span<const BackupMoment> stamps) {
  std::set<std::string> names;
  for (const BackupMoment& stamp : stamps) {
    if (stamp.taken_at != taken_at) continue;
    for (const std::string& copy : StampCopies(stamp)) names.insert(copy);
  }
  for (const std::string& name : names) UPWELL_CO_TRY(co_await backup.Remove(name));
  for (const std::string& copy : RecoveryPointCopies(taken_at))
    UPWELL_CO_TRY(co_await backup.Remove(copy));
  co_return Status();
}

class EarlierArchive final : public Archive {
 public:
  EarlierArchive(std::shared_ptr<Archive> backup, Version taken_at)
      : backup_(std::move(backup)), taken_at_(taken_at) {}

  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    return backup_->Get(std::move(name), offset, size);
  }
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    UPWELL_CO_LET(entries, co_await backup_->List(std::move(folder)));
    std::erase_if(entries, [this](const ObjectEntry& entry) {
      return ParseRecoveryPointName(entry.name).value_or(taken_at_) != taken_at_;
    });
    co_return entries;
  }
  Task<Status> Put(std::string name, std::vector<Bytes> /*parts*/) override { return Remove(name); }
  Task<Status> Remove(std::string name) override {
    co_return Error(Code::kIoError, "{} belongs to a moment, which cannot change", name);
  }

 private:
  const std::shared_ptr<Archive> backup_;
  const Version taken_at_;
};

}  // namespace

Task<Result<std::vector<BackupMoment>>> ListMoments(Runtime& runtime, Archive& backup) {
  UPWELL_CO_LET(points, co_await ListStampedPoints(backup));
  if (points.empty()) {
    co_return Error(Code::kNotFound,
                    "there is no finished backup there, nor an archive that was ever flushed; is "
                    "it mounted?");
  }
  if (auto& [taken_at, newest] = *points.begin(); !newest) {
    UPWELL_CO_LET(state, co_await ReadRecoveryPoint(backup, taken_at));
    newest = BackupMoment{taken_at, state.version};
  }
  std::vector<BackupMoment> moments;
  for (auto& [taken_at, moment] : points) {
    if (!moment) {
      UPWELL_CO_LET(found, co_await FindUnstamped(runtime, backup, taken_at));
      moment = found;
    }
    if (moment) moments.push_back(*moment);
  }
  co_return moments;
}

Task<Status> StampMoment(Archive& backup, BackupMoment moment) {
  UPWELL_CO_LET(stamps, co_await ListStamps(backup));
  if (std::ranges::count(stamps, moment.taken_at, &BackupMoment::taken_at) > 0) co_return Status();
  co_return co_await PutCopies(backup, StampCopies(moment), {});
}

Task<Result<KeptPoints>> ExpireMoments(Runtime& runtime, Archive& backup, Version newest,
                                       int keep) {
  UPWELL_CO_LET(points, co_await ListStampedPoints(backup));
  UPWELL_CO_LET(stamps, co_await ListStamps(backup));
  // A stamp goes before its point, so one without a point shows that the point is out of sight.
  std::set<Version> unseen;
  for (const BackupMoment& stamp : stamps) {
    if (points.try_emplace(stamp.taken_at, stamp).second) unseen.insert(stamp.taken_at);
  }
  KeptPoints kept;
  for (const auto& [taken_at, moment] : points) {
    if (taken_at >= newest) continue;
    if (kept.moment_count + 1 >= keep) {
      UPWELL_CO_TRY(co_await RemoveMoment(backup, taken_at, stamps));
      std::erase_if(stamps, [&](const BackupMoment& stamp) { return stamp.taken_at == taken_at; });
      kept.has_expired |= !unseen.contains(taken_at);
      continue;
    }
    kept.taken_at.push_back(taken_at);
    if (!moment) {
      UPWELL_CO_LET(found, co_await FindUnstamped(runtime, backup, taken_at));
      if (!found) continue;
      UPWELL_CO_TRY(co_await StampMoment(backup, *found));
    }
    ++kept.moment_count;
  }
  for (const BackupMoment& stamp : stamps) {
    if (std::ranges::count(stamps, stamp.taken_at, &BackupMoment::taken_at) == 1)
      UPWELL_CO_TRY(co_await PutCopies(backup, StampCopies(stamp), {}));
  }
  co_return kept;
}

Task<Result<std::set<Version>>> ListPointsAndStamps(Archive& backup) {
  UPWELL_CO_LET(points, co_await ListStampedPoints(backup));
  UPWELL_CO_LET(stamps, co_await ListStamps(backup));
  std::set<Version> all;
  for (const auto& [taken_at, moment] : points) all.insert(taken_at);
  for (const BackupMoment& stamp : stamps) all.insert(stamp.taken_at);
  co_return all;
}

std::unique_ptr<Archive> AsOf(std::shared_ptr<Archive> backup, Version taken_at) {
  return std::make_unique<EarlierArchive>(std::move(backup), taken_at);
}

}  // namespace upwell
