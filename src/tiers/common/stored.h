// Fixed-width records as stored bytes, and the sectors that direct I/O moves them in.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"

namespace upwell {

static_assert(std::endian::native == std::endian::little, "the stored formats are little-endian");

// A record without padding, so that its bytes in memory are its bytes in a file.
template <typename T>
concept Stored = std::has_unique_object_representations_v<T>;

template <Stored T>
std::span<const std::byte> BytesOf(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

// The record at the start of `bytes`, which need not be aligned.
template <Stored T>
T RecordAt(std::span<const std::byte> bytes) {
  UPWELL_CHECK(bytes.size() >= sizeof(T), "{} bytes for a record of {}", bytes.size(), sizeof(T));
  T record;
  std::memcpy(&record, bytes.data(), sizeof(T));
  return record;
}

// As many whole records as `bytes` holds.
template <Stored T>
std::vector<T> RecordsIn(std::span<const std::byte> bytes) {
  std::vector<T> records(bytes.size() / sizeof(T));
  std::ranges::copy(bytes.first(records.size() * sizeof(T)),
                    std::as_writable_bytes(std::span(records)).begin());
  return records;
}

// Checksummed records keep their checksum in their first eight bytes. It covers all the rest.
inline void Seal(std::span<std::byte> bytes, std::uint64_t seed) {
  const std::uint64_t checksum = Checksum(bytes.subspan(sizeof checksum), seed);
  std::ranges::copy(BytesOf(checksum), bytes.begin());
}
inline bool IsSealed(std::span<const std::byte> bytes, std::uint64_t seed) {
  return bytes.size() >= sizeof(std::uint64_t) &&
         RecordAt<std::uint64_t>(bytes) == Checksum(bytes.subspan(sizeof(std::uint64_t)), seed);
}

inline std::span<std::byte> Writable(const Bytes& bytes) {
  return {bytes.mutable_data(), bytes.size()};
}

inline std::int64_t SizeOf(const Bytes& bytes) { return static_cast<std::int64_t>(bytes.size()); }

inline constexpr std::int64_t kSectorBytes = Bytes::kDirectIoAlignment;

constexpr std::int64_t FloorToSector(std::int64_t bytes) { return bytes - (bytes % kSectorBytes); }
constexpr std::int64_t CeilToSector(std::int64_t bytes) {
  return FloorToSector(bytes + kSectorBytes - 1);
}

}  // namespace upwell
