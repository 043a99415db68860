#include "sim/cluster/values.h"

#include <algorithm>
#include <cstring>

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
    if (Load(&cell[at]) != expected) return std::nullopt;
  }
  return write;
}

void DurableCopies::Scan(std::size_t disk, std::span<const std::byte> synced) {
  const std::string_view text(reinterpret_cast<const char*>(synced.data()), synced.size());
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
