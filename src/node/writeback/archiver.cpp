#include "node/writeback/archiver.h"

#include <spdlog/spdlog.h>

#include "node/writeback/views.h"

namespace upwell {
namespace {

// The log has moved on meanwhile. That is no trouble: the next round starts from its new state.
bool Overtaken(const Status& status) {
  return status.code() == Code::kOutdated || MovedOn(status.code());
}

}  // namespace

void Archiver::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_change() || !applied.outcome.status.ok()) return;
  checkpoint_or_move_.NotifyAll();
}

Task<> Archiver::Run() {
  for (;;) {
    std::vector<ShardId> shards = log_.SeatedShards();
    std::erase_if(shards, [this](ShardId id) {
      return !log_.Owns(id) || !log_.machine().BehindCheckpoint(id);
    });
    if (shards.empty()) {
      trouble_ = {};
      co_await checkpoint_or_move_.Wait();
      continue;
    }
    Status status = co_await archive_.Check();
    if (status.ok()) {
      (void)co_await ForEach(shards.size(), kShardsAtOnce, [&](std::size_t i) -> Task<Status> {
        const Status archived = co_await ArchiveShard(shards[i]);
        if (status.ok() || Overtaken(status)) status = archived.ok() ? status : archived;
        co_return Status();  // One shard's trouble must not hold back the others.
      });
    }
    if (!Overtaken(status)) {
      if (!status.ok() && trouble_.ok()) spdlog::warn("write-back failed: {}", status.message());
      trouble_ = status;
    }
    if (!status.ok()) co_await Sleep(options_.upkeep_period / 2);
  }
}

Task<Status> Archiver::ArchiveShard(ShardId shard) {
  if (!log_.Owns(shard) || !log_.machine().BehindCheckpoint(shard)) co_return Status();
  const ShardRoot base = log_.RootOf(shard);
  const std::vector<ReadableView> views = ViewsOf(log_.machine().checkpoint());
  const auto listed = co_await packer_.JobsFor(shard, views);
  UPWELL_CO_TRY(listed);
  const std::vector<ImagePacker::Job>& jobs = *listed;
  std::int64_t bytes = 0;
  for (const ImagePacker::Job& job : jobs) bytes += job.layout->chunk_bytes();
  // Readers share the archive and the memory, so just enough shards go at once to keep it busy, and
  // more if the disk is filling. With no such readers, or with writers waiting, only memory limits
  // the uploads.
  const bool hurry = packer_.TiersAreIdle() || !pieces_.Backpressure().ok();
  const Requester urgency{.rank = pieces_.WantsCheckpoint() ? Rank::kHigh : Rank::kNormal};
  std::vector<Semaphore::Permit> permits;
  if (!hurry) permits.push_back(co_await OnBehalfOf(urgency, uploads_.Turn(bytes)));
  permits.push_back(co_await packer_.Reserve(jobs));
  const MonotonicTime began = Now();
  UPWELL_CO_TRY(co_await roots_.Advance(
      base, views, [&](ShardUpdate& update) { return packer_.AddImages(update, jobs, hurry); },
      std::move(permits)));
  if (!hurry) uploads_.OnAnswer(bytes, Now() - began);
  co_return Status();
}

}  // namespace upwell
