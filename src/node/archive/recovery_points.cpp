#include "node/archive/recovery_points.h"

#include "base/status.h"
#include "node/archive/archive_names.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxPointBytes = INT32_MAX;  // What protobuf can parse.
// Passing over a point loses writes, so a bad transfer must not be taken for damage.
constexpr int kReadAttempts = 3;

// Fails with kDataLoss if the copy is missing or damaged.
Task<Result<Bytes>> ReadSoundCopy(Archive& archive, std::string name) {
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    Result<Bytes> object = co_await archive.Get(name, 0, kMaxPointBytes);
    if (object.code() == Code::kNotFound) break;
    UPWELL_CO_TRY(object);
    if (IsSoundRecoveryPoint(*object)) co_return object;
  }
  co_return Error(Code::kDataLoss, "the recovery point {} is missing or damaged", name);
}

}  // namespace

Task<Result<RecoveryPoints>> RecoveryPoints::List(Archive& archive) {
  const auto entries = co_await archive.List(std::string(kRecoveryFolder));
  UPWELL_CO_TRY(entries);
  RecoveryPoints listed(archive);
  for (const ObjectEntry& entry : *entries) {
    if (const auto taken_at = ParseRecoveryPointName(entry.name)) listed.points_.insert(*taken_at);
  }
  if (listed.points_.empty()) {
    co_return Error(Code::kNotFound,
                    "the archive has no recovery point; check that it is this cluster's, and "
                    "mounted. A cluster that never finished a write-back has none");
  }
  co_return listed;
}

std::uint32_t RecoveryPoints::newest_era() const { return EraOf(*points_.begin()); }

Task<Result<RecoveryPoints::Found>> RecoveryPoints::NewestSound(std::uint32_t era) const {
  Found found;
  for (const Version taken_at : points_) {
    if (EraOf(taken_at) > era) continue;
    Status doubt;  // A copy that cannot be read now may still be sound.
    for (const std::string& name : RecoveryPointCopies(taken_at)) {
      const Result<Bytes> object = co_await ReadSoundCopy(*archive_, name);
      if (!object.ok() && object.code() != Code::kDataLoss) doubt = object.status();
      if (!object.ok()) continue;
      Result<LogState> state = DecodeRecoveryPoint(*object);
      if (state.code() == Code::kDataLoss) continue;
      UPWELL_CO_TRY(state);
      found.name = name;
      found.state = *std::move(state);
      co_return found;
    }
    UPWELL_CO_TRY(doubt);
    found.damaged.push_back(RecoveryPointName(taken_at));
  }
  co_return found;
}

Task<Result<bool>> RecoveryPoints::MendNewest() const {
  const auto names = RecoveryPointCopies(*points_.begin());
  const Result<Bytes> first = co_await ReadSoundCopy(*archive_, names[0]);
  const Result<Bytes> second = co_await ReadSoundCopy(*archive_, names[1]);
  if (first.ok() && second.ok()) co_return false;
  if (!first.ok() && !second.ok()) {
    co_return first.code() == Code::kDataLoss ? second.status() : first.status();
  }
  std::vector<Bytes> sound{first.ok() ? *first : *second};
  UPWELL_CO_TRY(co_await archive_->Put(names[first.ok() ? 1 : 0], std::move(sound)));
  co_return true;
}

}  // namespace upwell
