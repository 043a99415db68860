#include "node/source/manifest_keeper.h"

#include "tiers/common/loss.h"
#include "tiers/source/manifests.h"

namespace upwell {
namespace {

constexpr int kRecollectPeriods = 30;

}  // namespace

void ManifestKeeper::OnRecord(const AppliedRecord& applied) {
  if (!applied.record.has_recoverable() || !applied.outcome.status.ok()) return;
  const LogState& point = log_.machine().checkpoint();
  point_ = {point.catalog, point.next_array, point.last_freed};
}

// An upload may land after its array has gone, so a collection is repeated, ever more rarely.
Task<> ManifestKeeper::Run() {
  Version collected{};
  Duration pause{};
  MonotonicTime collect_at = kNever;
  MonotonicTime scrub_at = Now() + options_.scrub_period / 2;
  for (;; co_await Sleep(options_.upkeep_period)) {
    if (!point_.catalog || !log_.Owns(ShardId{})) continue;
    if (std::exchange(collected, point_.last_freed) != collected) {
      collect_at = Now();
      pause = kRecollectPeriods * options_.upkeep_period;
    }
    const bool scrub = Now() >= scrub_at;
    if ((!scrub && Now() < collect_at) || collector_.SparedBefore() != Version{}) continue;
    if (!(co_await Tend(point_, scrub)).ok()) continue;
    if (scrub) scrub_at = Now() + options_.scrub_period;
    if (collect_at == kNever) continue;
    collect_at = Now() + pause;
    pause = std::min(2 * pause, options_.scrub_period);
  }
}

Task<Status> ManifestKeeper::Tend(Point point, bool scrub) {
  const auto objects = co_await archive_.List(std::string(kManifestFolder));
  UPWELL_CO_TRY(objects);
  for (const ObjectEntry& object : *objects) {
    const std::optional<ArrayId> array = ArrayOfManifest(object.name);
    if (!array || Raw(*array) >= point.next_array) continue;
    if (!point.catalog->Find(*array) && point.catalog->history().At(*array, {}) == nullptr) {
      UPWELL_CO_TRY(co_await archive_.Remove(object.name));
    } else if (scrub) {
      UPWELL_CO_TRY(co_await Scrub(object));
    }
  }
  co_return Status();
}

Task<Status> ManifestKeeper::Scrub(const ObjectEntry& object) {
  if (options_.scrub_rate_bytes_per_s > 0)
    co_await Sleep(Duration(1s) * (2 * object.size_bytes) / options_.scrub_rate_bytes_per_s);
  const auto sound = co_await ReadManifestObject(archive_, object.name);
  if (!sound.ok()) co_return IsLoss(sound.code()) ? Status() : sound.status();
  const std::string twin = TwinOfManifest(object.name);
  const auto other = co_await ReadManifestObject(archive_, twin);
  if (!IsLoss(other.code())) co_return other.status();
  const std::vector<Bytes> contents{*sound};
  co_return co_await archive_.Put(twin, contents);
}

}  // namespace upwell
