#include "node/writeback/archiver.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "node/writeback/views.h"

namespace upwell {
namespace {

// A slice of each shard must be worth many round trips to the archive, but end well before writers
// give up.
constexpr Duration kLeastSliceTime = 2s;
constexpr Duration kLeastBilledSliceTime = 6s;
constexpr Duration kMostSliceTime = 16s;
constexpr int kRoundTripsPerSlice = 20;
constexpr Duration kLongestRound = 60s;
// A node that had the archive to itself must soon cut smaller slices again, or it falls behind the
// others, whose writers then wait for it at the checkpoint's end.
constexpr double kRateDecay = 0.5;
// Whatever the rate, a smaller slice is not worth its requests.
constexpr std::int64_t kLeastSliceBytes = 128 * kKiB;
constexpr std::int64_t kLeastBilledSliceBytes = 4 * kMiB;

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
    const MonotonicTime began = Now();
    Status status = (co_await archive_.Enter()).status();
    const Duration slice_time =
        std::clamp(kRoundTripsPerSlice * (Now() - began),
                   archive_.is_billed() ? kLeastBilledSliceTime : kLeastSliceTime, kMostSliceTime);
    if (status.ok()) status = co_await ArchiveShards(std::move(shards), slice_time);
    if (!Overtaken(status)) {
      if (!status.ok() && trouble_.ok()) spdlog::warn("write-back failed: {}", status.message());
      trouble_ = status;
    }
    if (!status.ok()) co_await Sleep(options_.upkeep_period / 2);
  }
}

// It ends in time for a shard that has failed, or is new to this node, to have its turn.
Task<Status> Archiver::ArchiveShards(std::vector<ShardId> shards, Duration slice_time) {
  const MonotonicTime end = Now() + kLongestRound;
  std::deque waiting(shards.begin(), shards.end());
  Status status;
  // One shard's trouble must not hold back the others.
  (void)co_await ForEach(kShardsAtOnce, kShardsAtOnce, [&](std::size_t) -> Task<Status> {
    while (!waiting.empty()) {
      const ShardId shard = waiting.front();
      waiting.pop_front();
      const auto share =
          static_cast<std::int64_t>(rate_bytes_per_s_ * Seconds(slice_time)) / std::ssize(shards);
      const std::int64_t least = archive_.is_billed() ? kLeastBilledSliceBytes : kLeastSliceBytes;
      // In a full archive a node's rate only reflects the size of its slices, so small ones grow.
      const Status archived =
          co_await ArchiveSlice(shard, std::max(share, least + std::min(share, 2 * least)));
      if (status.ok() || Overtaken(status)) status = archived.ok() ? status : archived;
      if (status.ok() && Now() < end && log_.Owns(shard) && log_.machine().BehindCheckpoint(shard))
        waiting.push_back(shard);
    }
    co_return Status();
  });
  co_return status;
}

Task<Status> Archiver::ArchiveSlice(ShardId shard, std::int64_t slice_bytes) {
  if (!log_.Owns(shard) || !log_.machine().BehindCheckpoint(shard)) co_return Status();
  const ShardRoot base = log_.RootOf(shard);
  const std::vector<ReadableView> views = ViewsOf(log_.machine().checkpoint());
  UPWELL_CO_LET(
      slice, co_await packer_.NextSlice(base, views.back(),
                                        std::min(slice_bytes, options_.limits.most_slice_bytes)));
  const absl::Cleanup ended = [this, end = slice_ends_.insert(slice.through)] {
    slice_ends_.erase(end);
    slice_ended_.NotifyAll();
  };
  // Later commits free no room while older ones are left, so they wait, unless those are stuck.
  co_await Yield();
  for (const MonotonicTime end = Now() + kMostSliceTime; slice.first > *slice_ends_.begin();) {
    if (!co_await slice_ended_.Wait(end)) break;
  }
  const MonotonicTime queued = Now();
  const std::int64_t archived_before = archived_bytes_;
  UPWELL_CO_LET(listed, co_await packer_.JobsFor(shard, views, slice.through));
  const std::vector<ImagePacker::Job>& jobs = listed;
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
      base, views, slice.through,
      [&](ShardUpdate& update) { return packer_.AddImages(update, jobs, hurry); },
      std::move(permits)));
  if (!hurry) uploads_.OnAnswer(bytes, Now() - began);
  archived_bytes_ += bytes;
  const double rate =
      static_cast<double>(archived_bytes_ - archived_before) / Seconds(Now() - queued + 1us);
  // The first slices to end have seen few others do so, and say too little.
  rate_bytes_per_s_ = std::max(rate, kRateDecay * rate_bytes_per_s_);
  co_return Status();
}

}  // namespace upwell
