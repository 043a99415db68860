#include "node/archive/recovery_points.h"

#include "base/status.h"
#include "log/state/missed_pieces.h"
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

// With `mended`, it reads both copies, and stores a bad one again.
Task<Result<Bytes>> ReadEither(Archive& archive, Copies names, bool* mended = nullptr) {
  const Result<Bytes> first = co_await ReadSoundCopy(archive, names[0]);
  if (first.ok() && mended == nullptr) co_return first;
  const Result<Bytes> second = co_await ReadSoundCopy(archive, names[1]);
  // A copy that cannot be read now may still be sound.
  if (!first.ok() && !second.ok()) co_return first.code() == Code::kDataLoss ? second : first;
  const std::vector<Bytes> sound{first.ok() ? *first : *second};
  if (mended != nullptr && first.ok() != second.ok()) {
    UPWELL_CO_TRY(co_await archive.Put(names[first.ok() ? 1 : 0], sound));
    *mended = true;
  }
  co_return sound.front();
}

}  // namespace

LogState PointOfCheckpoint(const LogMachine& machine) {
  const LogState& present = machine.state();
  LogState point = machine.checkpoint();
  for (std::size_t i = 0; i < point.shards.size(); ++i) {
    point.shards[i].root = present.shards[i].root;
    point.shards[i].revision = present.shards[i].revision;
    point.shards[i].archived_through = point.version;
  }
  point.lost = present.lost;  // It explains the holes in those roots.
  for (const auto& [key, piece] : present.lost) {
    if (key.version > point.version) point.lost.Erase(key);
  }
  return point;
}

std::shared_ptr<const ArrayEntry> FindArrayThatAwaitsWrite(const LogState& point) {
  const MissedPieces missed(*point.catalog);
  for (const auto& [key, piece] : point.lost) {
    if (auto array = point.catalog->FindReadable(key.chunk); array && missed.Awaits(*piece))
      return array;
  }
  return nullptr;
}

Task<Result<LogState>> ReadRecoveryPoint(Archive& archive, Version taken_at) {
  UPWELL_CO_LET(point, co_await ReadEither(archive, RecoveryPointCopies(taken_at)));
  if (BaseOfRecoveryPoint(point) == Version{}) co_return DecodeRecoveryPoint(point);
  UPWELL_CO_LET(object,
                co_await ReadEither(archive, CatalogBaseCopies(BaseOfRecoveryPoint(point))));
  UPWELL_CO_LET(base, DecodeRecoveryPoint(object));
  co_return DecodeRecoveryPoint(point, *base.catalog);
}

Task<Result<RecoveryPoints>> RecoveryPoints::List(Archive& archive) {
  UPWELL_CO_LET(entries, co_await archive.List(std::string(kRecoveryFolder)));
  RecoveryPoints listed(archive);
  for (const ObjectEntry& entry : entries) {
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
    Result<LogState> state = co_await ReadRecoveryPoint(*archive_, taken_at);
    if (state.code() == Code::kDataLoss) {
      found.damaged.push_back(RecoveryPointName(taken_at));
      continue;
    }
    UPWELL_CO_TRY(state);
    found.name = RecoveryPointName(taken_at);
    found.state = *std::move(state);
    break;
  }
  co_return found;
}

Task<Result<bool>> RecoveryPoints::MendNewest() const {
  bool mended = false;
  UPWELL_CO_LET(point, co_await ReadEither(*archive_, RecoveryPointCopies(newest()), &mended));
  if (const Version base = BaseOfRecoveryPoint(point); base != Version{})
    UPWELL_CO_TRY(co_await ReadEither(*archive_, CatalogBaseCopies(base), &mended));
  co_return mended;
}

}  // namespace upwell
