#include "sim/cluster/values.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"
#include "grid/compression.h"
#include "grid/packed_cells.h"

namespace upwell::sim {
namespace {

// From the low end: 16 bits of mark, 24 of the write's number plus one, and 24 of the cell's.
constexpr std::uint64_t kMark = 0x5CA7;
constexpr std::uint64_t kField = 0xFFFFFF;

std::uint64_t Pack(Sighting value) {
  const std::uint64_t place = value.write == kFillValue ? kField : value.cell;
  return kMark | static_cast<std::uint64_t>(value.write + 1) << 16 | place << 40;
}

std::uint64_t Scramble(std::uint64_t word) { return std::rotl(word * 0x9E3779B97F4A7C15, 29); }

// Every other write's large cells end in zeros, as land does, so that their pieces are compressed.
std::size_t NoisyBytes(OperationId write, std::size_t cell_bytes) {
  return cell_bytes >= 4 * kKiB && write % 2 == 0 ? cell_bytes / 2 : cell_bytes;
}

std::uint64_t Load(const void* from) {
  std::uint64_t word = 0;
  std::memcpy(&word, from, kValueBytes);
  return word;
}

}  // namespace

void EncodeCell(Sighting value, std::span<std::byte> cell) {
  std::uint64_t word = Pack(value);
  for (std::size_t at = 0; at < cell.size(); at += kValueBytes, word = Scramble(word)) {
    std::memcpy(&cell[at], &word, kValueBytes);
  }
  std::ranges::fill(cell.subspan(NoisyBytes(value.write, cell.size())), std::byte{});
}

std::string EncodeFill(std::size_t cell_bytes) {
  std::string fill(cell_bytes, '\0');
  EncodeCell({}, std::as_writable_bytes(std::span(fill)));
  return fill;
}

std::optional<OperationId> DecodeCell(Cell place, std::span<const std::byte> cell) {
  const OperationId write = static_cast<OperationId>(Load(cell.data()) >> 16 & kField) - 1;
  std::uint64_t expected = Pack({place, write});
  for (std::size_t at = 0; at < cell.size(); at += kValueBytes, expected = Scramble(expected)) {
    if (Load(&cell[at]) != (at < NoisyBytes(write, cell.size()) ? expected : 0))
      return std::nullopt;
  }
  return write;
}

void DurableCopies::Scan(std::size_t disk, std::span<const std::byte> synced) {
  const std::string_view text(reinterpret_cast<const char*>(synced.data()), synced.size());
  // A Blosc buffer starts with two versions, and has its two sizes at bytes 4 and 12.
  for (std::size_t at = text.find("\2\1"); at != text.npos && at + 16 <= text.size();
       at = text.find("\2\1", at + 1)) {
    const std::size_t size = Load(&text[at]) >> 32;
    const std::size_t stored = Load(&text[at + 8]) >> 32;
    if (stored < size && stored <= text.size() - at && size <= 16 * kMiB)
      Scan(disk, Decompress(Bytes::Copy(synced.subspan(at, stored)), size).span());
  }
  // The packed form starts with this byte and a cell's size, and has the number of cells at byte 8.
  for (std::size_t at = text.find("\xF1\x08"); at != text.npos && at + 16 <= text.size();
       at = text.find("\xF1\x08", at + 1)) {
    const std::size_t stored = PackedCells::StatedBytes(synced.subspan(at));
    const std::size_t count = Load(&text[at + 8]);
    if (stored == 0 || stored > text.size() - at || count > 2 * kMiB) continue;
    std::vector<std::byte> plain(count * kValueBytes);
    const auto cells =
        PackedCells::Parse(Bytes::Copy(synced.subspan(at, stored)), std::ssize(plain));
    if (!cells) continue;
    cells->Unpack(plain.data());
    Scan(disk, plain);
  }
  const char first_byte = static_cast<char>(kMark & 0xFF);
  for (std::size_t at = text.find(first_byte); at != text.npos && at + kValueBytes <= text.size();
       at = text.find(first_byte, at + 1)) {
    const std::uint64_t word = Load(&text[at]);
    if ((word & 0xFFFF) != kMark) continue;
    auto& disks = disks_by_value_[word];
    if (std::ranges::count(disks, disk) == 0) disks.push_back(disk);
  }
}

int DurableCopies::Count(Sighting value) const {
  const auto disks = disks_by_value_.find(Pack(value));
  return disks == disks_by_value_.end() ? 0 : static_cast<int>(disks->second.size());
}

}  // namespace upwell::sim
