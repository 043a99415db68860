#include "forecast/load_queue.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxWanted = 65'536;  // For each source.
constexpr int kMaxDiskLoads = 32;
constexpr int kLatencyMemory = 8;  // In loads.
constexpr std::int64_t kLoadingShareOfMemory = 8;
// After the disk had no room for a copy, more would only be fetched twice.
constexpr Duration kDiskRefusal = 5s;
constexpr MonotonicTime kAtOnce = MonotonicTime::min();

}  // namespace

LoadQueue::LoadQueue(ChunkTable& chunks, PerCache<std::int64_t> capacity_bytes, double held_share)
    : chunks_(chunks),
      max_held_bytes_{static_cast<std::int64_t>(capacity_bytes.memory * held_share),
                      static_cast<std::int64_t>(capacity_bytes.disk * held_share)},
      max_loading_bytes_(capacity_bytes.memory / kLoadingShareOfMemory) {}

void LoadQueue::Want(const Ref<Chunk>& chunk, Tier to, MonotonicTime due, Wanter wanter) {
  if (chunk->In(Tier::kMemory) || chunk->In(to)) return;
  Source& source = chunk->In(Tier::kDisk) ? disk_ : archive_;
  if (source.wanted.size() < kMaxWanted) source.wanted.push({due, ++serial_, chunk, to, wanter});
}

void LoadQueue::Start(MonotonicTime now, std::vector<Prefetch>& plan) {
  for (Source* source : {&archive_, &disk_}) {
    while (StartTime(*source) <= now) {
      const Wanted wanted = source->wanted.top();
      source->wanted.pop();
      const Chunk& chunk = *wanted.chunk;
      if (const auto load = loads_.find(chunk.key()); load != loads_.end()) {
        if (wanted.to < load->second.to) load->second.due_in_memory = wanted.due;
      } else if (!NeedsLoad(wanted)) {
        continue;
      } else if (chunk.In(Tier::kDisk) != (source == &disk_)) {
        Want(wanted.chunk, wanted.to, wanted.due, wanted.wanter);
      } else if (wanted.to == Tier::kMemory && HasRoom(Tier::kMemory, chunk)) {
        Launch(*source, wanted.chunk, Tier::kMemory, wanted.wanter, now, plan);
        chunks_.SetHeld(Tier::kMemory, *wanted.chunk, true);
      } else if (now >= disk_refuses_until_ && HasRoom(Tier::kDisk, chunk)) {
        Launch(*source, wanted.chunk, Tier::kDisk, wanted.wanter, now, plan);
        chunks_.SetHeld(Tier::kDisk, *wanted.chunk, true);
        if (wanted.to == Tier::kMemory) loads_[chunk.key()].due_in_memory = wanted.due;
      }
    }
  }
}

MonotonicTime LoadQueue::NextStart() const {
  return std::min(StartTime(disk_), StartTime(archive_));
}

// When the first in line can be started or dropped, unless some event comes sooner.
MonotonicTime LoadQueue::StartTime(const Source& source) const {
  if (source.wanted.empty()) return kNever;
  const Wanted& first = source.wanted.top();
  if (!NeedsLoad(first)) return kAtOnce;
  if (source.loading >= (&source == &disk_
                             ? kMaxDiskLoads
                             : gauge_.UrgentDepth(first.chunk->layout()->chunk_bytes())))
    return kNever;
  if (source.loading > 0 && loading_bytes_ >= max_loading_bytes_) return kNever;
  if (&source == &disk_) return HasRoom(Tier::kMemory, *first.chunk) ? kAtOnce : kNever;
  if (first.to == Tier::kMemory) return kAtOnce;
  return std::min(NextSpacedStart(), first.due - source.Lead());
}

bool LoadQueue::NeedsLoad(const Wanted& wanted) const {
  const Chunk& chunk = *wanted.chunk;
  return chunk.claimed() && !chunk.In(Tier::kMemory) && !chunk.In(wanted.to) &&
         !loads_.contains(chunk.key());
}

bool LoadQueue::HasRoom(Tier cache, const Chunk& chunk) const {
  return chunks_.held_bytes(cache) + chunk.layout()->chunk_bytes() <= max_held_bytes_[cache];
}

// Where even one load at a time is too much, they are spaced evenly.
MonotonicTime LoadQueue::NextSpacedStart() const {
  if (archive_.loading >= gauge_.depth()) return kNever;
  if (gauge_.depth() >= 1) return kAtOnce;
  return last_archive_start_ +
         std::chrono::duration_cast<Duration>(archive_.latency / gauge_.depth());
}

// From the disk it loads one at a time, so that a reader waits behind no more than that.
MonotonicTime LoadQueue::NextSpareStart() const {
  if (!archive_.wanted.empty() || spare_disk_loads_ > 0 || !gauge_.can_spare() ||
      loading_bytes_ >= max_loading_bytes_ / 2) {
    return kNever;
  }
  return std::max(NextSpacedStart(), disk_refuses_until_);
}

bool LoadQueue::StartSpare(const Ref<Chunk>& chunk, Tier to, MonotonicTime now,
                           std::vector<Prefetch>& plan) {
  if (loads_.contains(chunk->key())) return false;
  const bool from_disk = chunk->In(Tier::kDisk);
  Launch(from_disk ? disk_ : archive_, chunk, to, {}, now, plan);
  loads_[chunk->key()].spare = true;
  spare_disk_loads_ += from_disk ? 1 : 0;
  return true;
}

void LoadQueue::Launch(Source& source, const Ref<Chunk>& chunk, Tier to, Wanter wanter,
                       MonotonicTime now, std::vector<Prefetch>& plan) {
  ++source.loading;
  if (&source == &archive_) last_archive_start_ = now;
  loading_bytes_ += chunk->layout()->chunk_bytes();
  loads_[chunk->key()] = {chunk, &source, to, wanter, now};
  plan.push_back({chunk->layout(), chunk->key(), to, wanter});
}

void LoadQueue::OnEnded(const ChunkKey& key, std::optional<Tier> from, MonotonicTime now) {
  const auto ended = loads_.extract(key);
  if (ended.empty()) return;
  const Load& load = ended.mapped();
  Chunk& chunk = *load.chunk;
  Source& source = *load.source;
  if (from == (&source == &disk_ ? Tier::kDisk : Tier::kArchive)) {
    const Duration error = now - load.began - source.latency;
    source.spread += (std::chrono::abs(error) - source.spread) / kLatencyMemory;
    source.latency += error / kLatencyMemory;
  }
  --source.loading;
  spare_disk_loads_ -= load.spare && &source == &disk_ ? 1 : 0;
  loading_bytes_ -= chunk.layout()->chunk_bytes();
  if (!chunk.In(load.to)) chunks_.SetHeld(load.to, chunk, false);
  if (load.to == Tier::kDisk && from == Tier::kArchive && !chunk.cached() &&
      chunk.touched < load.began) {
    disk_refuses_until_ = now + kDiskRefusal;
  }
  if (load.due_in_memory && from) Want(load.chunk, Tier::kMemory, *load.due_in_memory, load.wanter);
}

}  // namespace upwell
