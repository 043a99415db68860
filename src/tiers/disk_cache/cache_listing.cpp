#include "tiers/disk_cache/cache_listing.h"

#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::uint32_t kFormat = 1;

// One extent of a block.
struct Row {
  ChunkKey chunk;
  Version version{};
  std::uint32_t block_bytes = 0;
  std::uint32_t start_in_block = 0;  // These three count sectors.
  std::uint32_t start_in_file = 0;
  std::uint32_t sectors = 0;
};

constexpr std::size_t kRowsPerSector = 63;

struct Sector {
  std::uint64_t checksum = 0;
  std::uint32_t format = kFormat;
  std::uint32_t row_count = 0;
  std::uint64_t rows_with_parity = 0;  // A bit for each.
  std::array<std::byte, 40> unused{};
  std::array<Row, kRowsPerSector> rows{};
};
static_assert(sizeof(Sector) == kSectorBytes);

std::uint32_t InSectors(std::int64_t bytes) {
  return static_cast<std::uint32_t>(bytes / kSectorBytes);
}

}  // namespace

Bytes EncodeListing(std::span<const ListedBlock> blocks) {
  std::vector<Sector> sectors;
  for (const auto& [chunk, block, has_parity] : blocks) {
    std::int64_t start = 0;
    for (const Extent& extent : block.extents) {
      if (sectors.empty() || sectors.back().row_count == kRowsPerSector) sectors.emplace_back();
      Sector& sector = sectors.back();
      sector.rows_with_parity |= std::uint64_t{has_parity} << sector.row_count;
      sector.rows[sector.row_count++] = {
          .chunk = chunk,
          .version = block.version,
          .block_bytes = static_cast<std::uint32_t>(block.size_bytes),
          .start_in_block = InSectors(start),
          .start_in_file = InSectors(extent.offset),
          .sectors = InSectors(extent.size_bytes)};
      start += extent.size_bytes;
    }
  }
  for (Sector& sector : sectors) Seal(std::as_writable_bytes(std::span(&sector, 1)), 0);
  return Bytes::Copy(std::as_bytes(std::span(sectors)));
}

std::vector<ListedBlock> DecodeListing(std::span<const std::byte> sectors) {
  std::vector<ListedBlock> blocks;
  ListedBlock partial;
  std::int64_t listed_bytes = 0;
  for (const Sector& sector : RecordsIn<Sector>(sectors)) {
    if (!IsSealed(BytesOf(sector), 0) || sector.format != kFormat ||
        sector.row_count > kRowsPerSector) {
      continue;
    }
    for (std::uint32_t i = 0; i < sector.row_count; ++i) {
      const Row& row = sector.rows[i];
      if (row.start_in_block == 0) {
        partial = {row.chunk, {.version = row.version, .size_bytes = row.block_bytes}};
        partial.has_parity = (sector.rows_with_parity >> i & 1) != 0;
        listed_bytes = 0;
      }
      if (row.sectors == 0 || row.chunk != partial.chunk || row.version != partial.block.version ||
          row.start_in_block * kSectorBytes != listed_bytes) {
        continue;
      }
      partial.block.extents.push_back(
          {row.start_in_file * kSectorBytes, row.sectors * kSectorBytes});
      listed_bytes += row.sectors * kSectorBytes;
      if (listed_bytes == CeilToSector(partial.block.size_bytes)) blocks.push_back(partial);
    }
  }
  return blocks;
}

}  // namespace upwell
