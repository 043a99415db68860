// After a mark, each chunk has four bytes for each dimension: its step, and then its tile.
#include "forecast/announcement.h"

#include <boost/endian/conversion.hpp>

namespace upwell {
namespace {

constexpr char kListMark = 'L';  // No forecast begins so, and nodes of 0.2.0 ignore it.

}  // namespace

void AppendAnnounced(const Layout& layout, const ChunkKey& chunk, std::string& hint) {
  if (hint.empty()) hint.push_back(kListMark);
  for (int dim = 0; dim < layout.rank; ++dim) {
    const std::uint32_t place =
        boost::endian::native_to_little(dim == 0 ? chunk.step : chunk.tile.at(dim - 1));
    hint.append(reinterpret_cast<const char*>(&place), sizeof(place));
  }
}

std::optional<std::vector<ChunkKey>> DecodeAnnounced(const Layout& layout, std::string_view hint) {
  const std::size_t key_bytes = layout.rank * sizeof(std::uint32_t);
  if (!hint.starts_with(kListMark) || key_bytes == 0 || hint.size() % key_bytes != 1) return {};
  std::vector<ChunkKey> chunks(hint.size() / key_bytes, {.array = layout.array});
  const auto* next = reinterpret_cast<const unsigned char*>(hint.data()) + 1;
  for (ChunkKey& chunk : chunks) {
    for (int dim = 0; dim < layout.rank; ++dim, next += sizeof(std::uint32_t))
      (dim == 0 ? chunk.step : chunk.tile.at(dim - 1)) = boost::endian::load_little_u32(next);
  }
  return chunks;
}

}  // namespace upwell
