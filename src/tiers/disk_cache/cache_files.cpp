#include "tiers/disk_cache/cache_files.h"

#include "base/scope.h"
#include "tiers/common/compute.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::string_view kBlocksName = "cache-blocks";
constexpr std::string_view kListingName = "cache-listing";

// The listing counts sectors in 32 bits.
constexpr std::int64_t kMaxBlocksBytes = UINT32_MAX * kSectorBytes;
constexpr std::int64_t kCapacityPerBlock = 64 * kKiB;
constexpr std::int64_t kLeastBlockCount = 65'536;
constexpr std::int64_t kListingBytesPerBlock = 128;

// Writes that extend a file run one at a time, so it grows ahead of them.
constexpr std::int64_t kGrowthBytes = 16 * kMiB;
constexpr std::int64_t kListingReadBytes = kMiB;
constexpr std::size_t kExtentsInFlight = 8;

}  // namespace

CacheFiles::Limits CacheFiles::LimitsFor(std::int64_t capacity_bytes) {
  const std::int64_t usable = FloorToSector(std::max<std::int64_t>(capacity_bytes, 0));
  const std::int64_t count =
      std::min(usable / kSectorBytes, std::max(usable / kCapacityPerBlock, kLeastBlockCount));
  const std::int64_t listing_bytes = CeilToSector(count * kListingBytesPerBlock);
  return {count, std::min(usable - listing_bytes, kMaxBlocksBytes), listing_bytes};
}

Task<Status> CacheFiles::Delete(Disk& disk) {
  UPWELL_CO_TRY(co_await disk.Remove(std::string(kListingName)));
  co_return co_await disk.Remove(std::string(kBlocksName));
}

Task<Status> CacheFiles::SizedFile::Resize(std::int64_t size) {
  size_bytes = std::max(size_bytes, size);  // Even a failure may have grown it.
  UPWELL_CO_TRY(co_await file->Resize(size));
  size_bytes = size;
  co_return Status();
}

Task<> CacheFiles::SizedFile::CutTo(std::int64_t size) {
  const Semaphore::Permit turn = co_await resizing.Acquire();
  if (file != nullptr && size_bytes > size) std::ignore = co_await Resize(size);
}

Task<Status> CacheFiles::Open(std::function<void(ListedBlock)> found) {
  UPWELL_CO_LET(entries, co_await disk_.List());
  for (const FileEntry& entry : entries) {
    if (entry.name == kBlocksName) blocks_.size_bytes = entry.size_bytes;
    if (entry.name == kListingName) listing_.size_bytes = entry.size_bytes;
  }
  UPWELL_CO_LET(blocks, co_await disk_.Open(std::string(kBlocksName)));
  UPWELL_CO_LET(listing, co_await disk_.Open(std::string(kListingName)));
  blocks_.file = blocks;
  listing_.file = listing;

  for (std::int64_t offset = 0; offset < listing_.size_bytes; offset += kListingReadBytes) {
    const Result<Bytes> sectors = co_await listing_.file->Read(offset, kListingReadBytes);
    if (!sectors.ok()) continue;
    for (ListedBlock& listed : DecodeListing(sectors->span())) found(std::move(listed));
  }
  co_return Status();
}

Task<> CacheFiles::SetLimits(Limits limits) {
  limits_ = limits;
  co_await blocks_.CutTo(limits.blocks_bytes);
  co_await listing_.CutTo(limits.listing_bytes);
}

Task<Result<Bytes>> CacheFiles::Read(CachedBlock block) {
  std::vector<Bytes> parts(block.extents.size());
  UPWELL_CO_TRY(
      co_await ForEach(parts.size(), kExtentsInFlight, [&](std::size_t i) -> Task<Status> {
        const Extent extent = block.extents[i];
        const Result<Bytes> part =
            co_await ReadExactly(blocks_.file, extent.offset, extent.size_bytes);
        if (part.ok()) parts[i] = *part;
        co_return part.status();
      }));
  const std::int64_t copied_bytes = parts.size() == 1 ? 0 : block.size_bytes;
  auto join = [parts = std::move(parts)] { return Bytes::Join(parts); };
  co_return (co_await Compute(runtime_, copied_bytes, std::move(join))).Slice(0, block.size_bytes);
}

Task<Status> CacheFiles::Write(Extents extents, Bytes block) {
  std::int64_t done = 0;
  for (const Extent& extent : extents) {
    if (extent.end() > blocks_.size_bytes || blocks_.resizing.held() > 0) {
      const Semaphore::Permit turn = co_await blocks_.resizing.Acquire();
      if (extent.end() > blocks_.size_bytes) {
        UPWELL_CO_TRY(co_await blocks_.Resize(
            std::clamp(limits_.blocks_bytes, extent.end(), extent.end() + kGrowthBytes)));
      }
    }
    const std::int64_t size = std::min(extent.size_bytes, SizeOf(block) - done);
    std::vector<Bytes> part{block.Slice(done, size)};
    UPWELL_CO_TRY(co_await WriteJoined(runtime_, blocks_.file, extent.offset, std::move(part)));
    done += size;
  }
  co_return Status();
}

Task<Status> CacheFiles::SaveListing(std::function<std::vector<ListedBlock>()> next) {
  std::int64_t offset = 0;
  while (true) {
    const Semaphore::Permit turn = co_await listing_.resizing.Acquire();
    const Bytes sectors = EncodeListing(next());
    const std::int64_t size = std::min(SizeOf(sectors), limits_.listing_bytes - offset);
    if (size <= 0) break;
    listing_.size_bytes = std::max(listing_.size_bytes, offset + size);
    std::vector<Bytes> part{sectors.Slice(0, size)};
    UPWELL_CO_TRY(co_await WriteJoined(runtime_, listing_.file, offset, std::move(part)));
    offset += size;
  }
  co_await listing_.CutTo(offset);
  co_return Status();
}

}  // namespace upwell
