#include "node/source/manifest_keeper.h"

#include "grid/cuts.h"
#include "tiers/common/loss.h"
#include "tiers/source/manifests.h"

namespace upwell {
namespace {

constexpr int kRecollectPeriods = 30;
constexpr std::size_t kMaxChunksListed = 4096;
// Between looks at a loss: this long, and so many times as long as the look took.
constexpr Duration kLeastRest = 3s;
constexpr int kRestFactor = 10;

}  // namespace

void ManifestKeeper::OnRecord(const AppliedRecord& applied) {
  if (!applied.record.has_recoverable() || !applied.outcome.status.ok()) return;
  const LogState& point = log_.machine().checkpoint();
  point_ = {point.catalog, point.next_array, point.last_freed};
}

// An upload may land after its array has gone, so a collection is repeated, ever more rarely.
Task<> ManifestKeeper::Run() {
  Scope rechecking;
  rechecking.Spawn(RecheckLosses());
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
  UPWELL_CO_LET(objects, co_await archive_.List(std::string(kManifestFolder)));
  for (const ObjectEntry& object : objects) {
    if (IsManifestOfGoneArray(object.name, *point.catalog, point.next_array)) {
      UPWELL_CO_TRY(co_await archive_.Remove(object.name));
    } else if (scrub && ArrayOfManifest(object.name)) {
      UPWELL_CO_TRY(co_await Scrub(object));
    }
  }
  co_return scrub ? co_await Examine() : Status();
}

Task<Status> ManifestKeeper::Examine() {
  const std::shared_ptr<const Catalog> catalog = log_.state().catalog;
  Manifests uncached(runtime_, archive_, {});
  LostChunks lost;
  for (const auto& [id, newest] : AttachedIn(*catalog)) {
    UPWELL_CO_LET(pages, co_await uncached.ListPages({newest->layout, newest->source}, true));
    for (const auto& [object, indices, is_lost] : pages) {
      if (!is_lost) continue;
      if (const auto array = catalog->Find(id))
        UPWELL_CO_TRY(co_await FindChunksThatNeed(object, indices, *array, kLatest, lost));
      for (const auto& [name, snapshot] : catalog->snapshots) {
        if (const auto array = catalog->Find(id, *snapshot))
          UPWELL_CO_TRY(
              co_await FindChunksThatNeed(object, indices, *array, snapshot->version, lost));
      }
    }
  }
  lost_chunks_ = std::move(lost);
  co_return Status();
}

// Those with no image by `version`. The log lists a chunk that was only partly written.
Task<Status> ManifestKeeper::FindChunksThatNeed(const std::string& object, Range indices,
                                                const ArrayEntry& array, Version version,
                                                LostChunks& lost) {
  if (!array.source) co_return Status();  // A snapshot may be older than the attaching.
  Box box;
  for (const std::int64_t length : array.spec.shape) box.push_back({0, length});
  box[array.source->axis()] = Clip(box[array.source->axis()], indices.start, indices.stop);
  const Cuts cuts(*array.layout, box);
  for (std::int64_t i = 0; i < cuts.size() && lost.size() < kMaxChunksListed; ++i) {
    co_await Yield();
    const ChunkKey chunk = cuts.ChunkAt(i);
    if (!array.HasCellsIn(chunk)) continue;
    const auto images = co_await index_.Find(log_.RootOf(array.layout->ShardOf(chunk)), chunk);
    if (images.code() == Code::kDataLoss) continue;  // The shard's owner reports its index.
    UPWELL_CO_TRY(images);
    if (std::ranges::none_of(*images, [&](const auto& image) { return image.version <= version; }))
      lost.try_emplace(chunk, object);
  }
  co_return Status();
}

Task<> ManifestKeeper::RecheckLosses() {
  for (Duration took{};;) {
    co_await Sleep(kLeastRest + kRestFactor * took);
    const MonotonicTime began = Now();
    if (!log_.Owns(ShardId{})) lost_chunks_.clear();
    if (!lost_chunks_.empty()) std::ignore = co_await Examine();
    took = Now() - began;
  }
}

Task<Status> ManifestKeeper::Scrub(const ObjectEntry& object) {
  if (options_.scrub_rate_bytes_per_s > 0)
    co_await Sleep(Duration(1s) * (2 * object.size_bytes) / options_.scrub_rate_bytes_per_s);
  const auto sound = co_await ReadManifestObject(archive_, object.name);
  const Status own = co_await TakeFailingForLost(archive_, object.name, sound.status());
  if (!own.ok()) co_return IsLoss(own.code()) ? Status() : own;
  const std::string twin = TwinOfManifest(object.name);
  const Status read = (co_await ReadManifestObject(archive_, twin)).status();
  const Status other = co_await TakeFailingForLost(archive_, twin, read);
  if (!IsLoss(other.code())) co_return other;
  const std::vector<Bytes> contents{*sound};
  co_return co_await archive_.Put(twin, contents);
}

}  // namespace upwell
