#include "bench/policy_sim/model_node.h"

#include "base/units.h"

namespace upwell::bench {
namespace {

// A modest NVMe drive.
constexpr Duration kDiskLatency = 300us;
constexpr std::int64_t kDiskRateBytesPerS = kGiB;

}  // namespace

ModelNode::ModelNode(Device& archive, Traffic& traffic, std::shared_ptr<const Layout> layout,
                     Policy::Options options, bool s3_fifo)
    : archive_(archive),
      disk_device_(kDiskLatency, kDiskRateBytesPerS),
      traffic_(traffic),
      layout_(std::move(layout)),
      capacity_chunks_{options.memory_bytes / layout_->chunk_bytes(),
                       options.disk_bytes / layout_->chunk_bytes()},
      policy_(WithOutlook(std::move(options))),
      prefetcher_(policy_, std::bind_front(&ModelNode::Carry, this),
                  [](const Requester&) { return false; }) {
  if (s3_fifo) s3_fifo_.emplace(capacity_chunks_.memory);
}

Policy::Options ModelNode::WithOutlook(Policy::Options options) {
  options.outlook = [this](Tier from, ArrayId, Rank rank) {
    return (from == Tier::kDisk ? disk_scheduler_ : scheduler_).outlook(rank);
  };
  return options;
}

Task<std::optional<Tier>> ModelNode::Read(ChunkKey chunk) {
  Tier from = Tier::kMemory;
  if (!memory_.contains(chunk)) {
    const Requester requester = CurrentRequester();
    if (requester.guess && !policy_.MayLoadForGuess(chunk, requester.rank)) co_return std::nullopt;
    from = co_await loads_.Run(
        chunk, [&] { return AwaitTurn(chunk, MonotonicTime::min()); },
        std::bind_front(&ModelNode::Load, this, chunk));
    PutInMemory(chunk, false);
  } else if (s3_fifo_) {
    s3_fifo_->OnRead(chunk);
  }
  if (const auto cached = memory_.find(chunk); cached != memory_.end()) cached->second = false;
  co_return from;
}

Task<std::optional<Tier>> ModelNode::Carry(Prefetch prefetch, Prefetcher::Wanted wanted) {
  const ChunkKey& chunk = prefetch.chunk;
  Semaphore::Permit turn = co_await AwaitTurn(chunk, prefetch.due);
  if (!wanted()) co_return std::nullopt;
  const Tier from = co_await loads_.Run(chunk, [&] { return Load(chunk, std::move(turn)); });
  if (prefetch.to == Tier::kMemory) PutInMemory(chunk, true);
  co_return from;
}

Task<Semaphore::Permit> ModelNode::AwaitTurn(ChunkKey chunk, MonotonicTime due) {
  if (disk_.contains(chunk)) co_return Semaphore::Permit();
  co_return co_await scheduler_.Turn(layout_->chunk_bytes(), due);
}

Task<Tier> ModelNode::Load(ChunkKey chunk, Semaphore::Permit /*turn*/) {
  const MonotonicTime began = Now();
  const bool on_disk = disk_.contains(chunk);
  co_await SleepUntil((on_disk ? disk_device_ : archive_).Transfer(layout_->chunk_bytes(), began));
  (on_disk ? disk_scheduler_ : scheduler_).OnAnswer(layout_->chunk_bytes(), Now() - began);
  if (on_disk) co_return Tier::kDisk;
  ++traffic_.from_archive;
  PutOnDisk(chunk);
  co_return Tier::kArchive;
}

// The journal and write-back are left out, but for the archive's bandwidth.
void ModelNode::Write(const ChunkKey& chunk) {
  policy_.OnWritten(layout_, chunk, Now());
  if (!disk_.contains(chunk)) archive_.Transfer(layout_->chunk_bytes(), Now());
  PutOnDisk(chunk);
  traffic_.loaded -= memory_.contains(chunk) ? 0 : 1;  // It is no load.
  PutInMemory(chunk, false);
}

void ModelNode::PutOnDisk(const ChunkKey& chunk) {
  if (disk_.contains(chunk) || capacity_chunks_.disk == 0) return;
  if (std::ssize(disk_) == capacity_chunks_.disk) {
    const ChunkKey victim = *policy_.Victim(Tier::kDisk, Now());
    disk_.erase(victim);
    policy_.OnDropped(victim, Tier::kDisk);
  }
  disk_.insert(chunk);
  policy_.OnStored(chunk, Tier::kDisk, Now());
}

void ModelNode::PutInMemory(const ChunkKey& chunk, bool prefetched) {
  if (memory_.contains(chunk) || capacity_chunks_.memory == 0) return;
  if (std::ssize(memory_) == capacity_chunks_.memory) {
    const ChunkKey victim = s3_fifo_ ? s3_fifo_->Evict() : *policy_.Victim(Tier::kMemory, Now());
    traffic_.unused += memory_.extract(victim).mapped() ? 1 : 0;
    policy_.OnDropped(victim, Tier::kMemory);
  }
  memory_[chunk] = prefetched;
  ++traffic_.loaded;
  traffic_.prefetched += prefetched ? 1 : 0;
  if (s3_fifo_) s3_fifo_->Insert(chunk);
  policy_.OnStored(chunk, Tier::kMemory, Now());
}

}  // namespace upwell::bench
