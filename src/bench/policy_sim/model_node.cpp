#include "bench/policy_sim/model_node.h"

#include "base/units.h"

namespace upwell::bench {
namespace {

// A modest NVMe drive.
constexpr Duration kDiskLatency = 300us;
constexpr std::int64_t kDiskRateBytesPerS = kGiB;

}  // namespace

ModelNode::ModelNode(Timeline& timeline, Device& archive, Traffic& traffic,
                     std::shared_ptr<const Layout> layout, const Policy::Options& options,
                     bool s3_fifo)
    : timeline_(timeline),
      archive_(archive),
      disk_device_(kDiskLatency, kDiskRateBytesPerS),
      traffic_(traffic),
      layout_(std::move(layout)),
      capacity_chunks_{options.memory_bytes / layout_->chunk_bytes(),
                       options.disk_bytes / layout_->chunk_bytes()},
      policy_(options) {
  if (s3_fifo) s3_fifo_.emplace(capacity_chunks_.memory);
}

void ModelNode::Hint(ReaderId reader, std::string_view hint) {
  policy_.OnHint(layout_, reader, hint, timeline_.now());
  Poke();
}

Tier ModelNode::Read(const ChunkKey& chunk, ReaderId reader, const std::function<void()>& loaded) {
  Learn(chunk, reader);
  if (const auto cached = memory_.find(chunk); cached != memory_.end()) {
    cached->second = false;
    if (s3_fifo_) s3_fifo_->OnRead(chunk);
    return Tier::kMemory;
  }
  Load& load = Fetch(chunk, Tier::kMemory);
  load.prefetch = false;
  load.waiting.push_back(loaded);
  return load.from;
}

void ModelNode::Learn(const ChunkKey& chunk, ReaderId reader) {
  policy_.OnRead(layout_, chunk, reader, timeline_.now());
  Poke();
}

void ModelNode::Guess(const ChunkKey& chunk, const std::function<void()>& sent) {
  if (const auto cached = memory_.find(chunk); cached != memory_.end()) {
    cached->second = false;
    sent();
  } else if (loads_.contains(chunk) || policy_.MayLoadForGuess(chunk)) {
    Load& load = Fetch(chunk, Tier::kMemory);
    load.prefetch = false;
    load.waiting.push_back(sent);
  }
}

// The journal and write-back are left out, but for the archive's bandwidth.
void ModelNode::Write(const ChunkKey& chunk) {
  policy_.OnWritten(layout_, chunk, timeline_.now());
  if (!disk_.contains(chunk)) archive_.Transfer(layout_->chunk_bytes(), timeline_.now());
  PutOnDisk(chunk);
  PutInMemory(chunk, false);
  Poke();
}

void ModelNode::PutOnDisk(const ChunkKey& chunk) {
  if (disk_.contains(chunk) || capacity_chunks_.disk == 0) return;
  if (std::ssize(disk_) == capacity_chunks_.disk) {
    const ChunkKey victim = *policy_.Victim(Tier::kDisk, timeline_.now());
    disk_.erase(victim);
    policy_.OnDropped(victim, Tier::kDisk);
  }
  disk_.insert(chunk);
  policy_.OnStored(chunk, Tier::kDisk, timeline_.now());
}

void ModelNode::PutInMemory(const ChunkKey& chunk, bool prefetched) {
  if (memory_.contains(chunk) || capacity_chunks_.memory == 0) return;
  if (std::ssize(memory_) == capacity_chunks_.memory) {
    const ChunkKey victim =
        s3_fifo_ ? s3_fifo_->Evict() : *policy_.Victim(Tier::kMemory, timeline_.now());
    traffic_.unused += memory_.extract(victim).mapped() ? 1 : 0;
    policy_.OnDropped(victim, Tier::kMemory);
  }
  memory_[chunk] = prefetched;
  if (s3_fifo_) s3_fifo_->Insert(chunk);
  policy_.OnStored(chunk, Tier::kMemory, timeline_.now());
}

// Concurrent loads of one chunk are shared.
ModelNode::Load& ModelNode::Fetch(const ChunkKey& chunk, Tier to) {
  const auto [entry, is_new] = loads_.try_emplace(chunk);
  Load& load = entry->second;
  load.to = std::min(load.to, to);
  if (is_new) {
    load.from = disk_.contains(chunk) ? Tier::kDisk : Tier::kArchive;
    load.began = timeline_.now();
    Device& device = load.from == Tier::kDisk ? disk_device_ : archive_;
    timeline_.At(device.Transfer(layout_->chunk_bytes(), timeline_.now()),
                 [this, chunk] { Land(chunk); });
  }
  return load;
}

void ModelNode::Land(const ChunkKey& chunk) {
  const Load load = std::move(loads_.extract(chunk).mapped());
  if (load.from == Tier::kArchive) {
    ++traffic_.from_archive;
    policy_.OnArchiveRead(layout_->chunk_bytes(), timeline_.now() - load.began, timeline_.now());
    PutOnDisk(chunk);
  }
  if (load.to == Tier::kMemory) {
    ++traffic_.loaded;
    traffic_.prefetched += load.prefetch ? 1 : 0;
    PutInMemory(chunk, load.prefetch);
  }
  for (const auto& waiter : load.waiting) waiter();
  Poke();
}

void ModelNode::Carry(const Prefetch& prefetch) {
  Load& load = Fetch(prefetch.chunk, prefetch.to);
  load.waiting.emplace_back([this, chunk = prefetch.chunk, from = load.from] {
    policy_.OnPrefetched(chunk, from, timeline_.now());
  });
}

void ModelNode::Poke() {
  const MonotonicTime when = std::max(policy_.NextPlan(), timeline_.now());
  if (when >= plans_at_) return;
  plans_at_ = when;
  timeline_.At(when, [this, when] {
    if (plans_at_ != when) return;
    plans_at_ = kNever;
    for (const Prefetch& prefetch : policy_.Plan(timeline_.now())) Carry(prefetch);
    Poke();
  });
}

}  // namespace upwell::bench
