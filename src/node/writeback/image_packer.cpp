#include "node/writeback/image_packer.h"

#include <absl/container/btree_map.h>

#include "base/sabotage.h"
#include "tiers/common/block.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr std::size_t kImagesAtOnce = 16;
// At most this part of a slice is chunks that a later one uploads again.
constexpr std::int64_t kRepeatedUploadsDivisor = 4;
constexpr Duration kIdleAfter = 5s;
// Sorting a job takes as long as a pass over this many.
constexpr std::int64_t kSortBytesPerJob = kKiB;

}  // namespace

bool ImagePacker::TiersAreIdle() const { return tiers_.last_load() + kIdleAfter < Now(); }

Task<Semaphore::Permit> ImagePacker::Reserve(std::span<const Job> jobs) {
  std::int64_t bytes = 0;
  std::int64_t largest = 0;
  for (const Job& job : jobs) {
    bytes += job.layout->chunk_bytes();
    largest = std::max(largest, job.layout->chunk_bytes());
  }
  // For the pack, the images on their way into it, and their blocks. One may outgrow a pack.
  co_return co_await tiers_.memory().Reserve(MemoryUse::kWriteBack,
                                             2 * (std::min(bytes, pack_bytes_) + largest));
}

Task<Result<ImagePacker::Slice>> ImagePacker::NextSlice(ShardRoot root,
                                                        const ReadableView& last_view,
                                                        std::int64_t bytes) const {
  struct Chunks {
    std::int64_t begun_bytes = 0;  // Of those that a commit is the first to write, and the last.
    std::int64_t ended_bytes = 0;
    std::int64_t open_dropped =
        0;  // Dropped chunks that it begins to need a base for, less those that it ends.
  };
  absl::btree_map<Version, Chunks> commits;
  std::vector<std::tuple<ChunkKey, Version, Version>> dropped;
  const auto add = [&](const ChunkKey& chunk, std::span<const DirtyPiece> all) {
    const auto after = std::ranges::upper_bound(all, last_view.version, {}, &DirtyPiece::version);
    if (after == all.begin()) return;
    const Version first = all.front().version();
    const Version last = std::prev(after)->version();
    if (last_view.Sees(chunk)) {
      commits[first].begun_bytes += all.front().array().layout->chunk_bytes();
      commits[last].ended_bytes += all.front().array().layout->chunk_bytes();
    } else if (!Sabotaged("slice-dropped-chunk")) {
      dropped.emplace_back(chunk, first, last);
    }
  };
  UPWELL_CO_TRY(co_await dirty_.ForEachIn(root.shard, add));
  const Version oldest = commits.empty() ? Version{} : commits.begin()->first;
  // The new root lacks a dropped chunk, so a load under way would lay later pieces over fill.
  for (const auto& [chunk, first, last] : dropped) {
    const auto images = co_await tiers_.index().Find(root, chunk);
    ++commits[images.ok() && images->empty() ? first : Version{}].open_dropped;
    --commits[last].open_dropped;
    co_await Yield();
  }
  Chunks sum;
  for (const auto& [version, chunks] : commits) {
    sum = {sum.begun_bytes + chunks.begun_bytes, sum.ended_bytes + chunks.ended_bytes,
           sum.open_dropped + chunks.open_dropped};
    if (sum.ended_bytes >= bytes && sum.open_dropped == 0 && version != commits.rbegin()->first &&
        sum.begun_bytes - sum.ended_bytes <= sum.ended_bytes / kRepeatedUploadsDivisor) {
      co_return Slice{oldest, version};
    }
  }
  co_return Slice{oldest, last_view.version};
}

Task<Result<std::vector<ImagePacker::Job>>> ImagePacker::JobsFor(
    ShardId shard, const std::vector<ReadableView>& views, Version through) const {
  std::vector<Job> jobs;
  const auto add = [&](const ChunkKey& chunk, std::span<const DirtyPiece> all) {
    Version last{};
    for (const ReadableView& view : views) {
      if (&view != &views.back() && Sabotaged("forget-snapshots")) continue;
      const auto after =
          std::ranges::upper_bound(all, std::min(view.version, through), {}, &DirtyPiece::version);
      if (after == all.begin() || std::prev(after)->version() == last || !view.Sees(chunk))
        continue;
      last = std::prev(after)->version();
      jobs.push_back({std::prev(after)->array().layout, chunk, last,
                      std::prev(after)->array().source != nullptr});
    }
  };
  UPWELL_CO_TRY(co_await dirty_.ForEachIn(shard, add));
  const std::int64_t work_bytes = std::ssize(jobs) * kSortBytesPerJob;
  co_return co_await Compute(runtime_, work_bytes, [jobs = std::move(jobs)]() mutable {
    std::ranges::sort(jobs, {}, [](const Job& job) {
      return std::tie(job.chunk.array, job.chunk.tile, job.chunk.step, job.version);
    });
    return std::move(jobs);
  });
}

Task<Result<std::vector<LostPiece>>> ImagePacker::AddImages(ShardUpdate& update,
                                                            std::span<const Job> jobs, bool hurry) {
  if (hurry) {
    update.OverlapUploads([this](std::int64_t bytes) {
      return tiers_.memory().TryReserve(MemoryUse::kWriteBack, bytes);
    });
  }
  std::vector<LostPiece> lost_bases;
  for (std::size_t count = 0; !jobs.empty(); jobs = jobs.subspan(count)) {
    std::vector<Task<Result<Bytes>>> encodings;
    std::int64_t room = pack_bytes_ / 2;
    for (count = 0; count < std::min(jobs.size(), kImagesAtOnce) && room >= 0; ++count) {
      room -= jobs[count].layout->chunk_bytes();
      encodings.push_back(EncodeImage(update, jobs[count], lost_bases));
    }
    std::vector<Result<Bytes>> blocks = co_await WhenAll(std::move(encodings));
    for (std::size_t i = 0; i < count; ++i) {
      UPWELL_CO_TRY(blocks[i]);
      UPWELL_CO_TRY(co_await update.Add(jobs[i].chunk, jobs[i].version, *std::move(blocks[i])));
    }
    co_await Yield();
  }
  co_return lost_bases;
}

Task<> ImagePacker::KeepOnDisk(Job job, Bytes block) {
  co_await tiers_.disk().Put(job.chunk, job.version, std::move(block));
}

// Also leaves the block in the disk cache, since the journal is about to free its pieces.
Task<Result<Bytes>> ImagePacker::EncodeImage(ShardUpdate& update, const Job& job,
                                             std::vector<LostPiece>& lost_bases) {
  const auto loaded = co_await images_.Load(job.layout, job.chunk, {job.version}, std::nullopt);
  const bool may_lack_source = job.attached && !loaded.ok() && !MovedOn(loaded.code());
  if (may_lack_source || images_.MayBeLost(job.chunk, loaded.code()))
    co_return co_await images_.EncodeRemnant(job.layout, job.chunk, job.version, lost_bases);
  UPWELL_CO_TRY(loaded);
  if (loaded->image.version != job.version)
    co_return Error(Code::kOutdated, "another node archived the shard");
  const Bytes block =
      co_await Compute(runtime_, 8 * job.layout->chunk_bytes(), [job, cells = loaded->image.cells] {
        return upwell::EncodeImage(*job.layout, job.chunk, job.version, cells);
      });
  if (!block.empty()) co_await update.RunBeside(KeepOnDisk(job, block), std::ssize(block));
  // The source's cells must stay hidden, even after a rebuild of the index.
  if (block.empty() && job.attached) co_return EncodeTombstone(job.chunk, job.version);
  co_return block;
}

}  // namespace upwell
