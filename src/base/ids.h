// Identifiers, each a type of its own.
#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace upwell {

// A position in the log. The first record has version 1; `Version{}` precedes everything.
enum class Version : std::uint64_t {};
// One run of a node process: the position of the record that registered it. Zero is nobody.
enum class MemberId : std::uint64_t {};
// A node's lasting number, from 1, which survives restarts and the loss of its disk.
enum class NodeId : std::uint32_t {};
enum class ShardId : std::uint32_t {};
// Never reused, so a reused name never meets old data.
enum class ArrayId : std::uint64_t {};
// One array handle, chosen at random by its client.
enum class ReaderId : std::uint64_t {};

inline constexpr Version kLatest = Version{UINT64_MAX};

// Names one write or change across all its retries.
struct WriteId {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  auto operator<=>(const WriteId&) const = default;

  template <typename Hash>  // For absl's hash tables. Never let their order decide anything.
  friend Hash AbslHashValue(Hash hash, const WriteId& id) {
    return Hash::combine(std::move(hash), id.high, id.low);
  }
};

// The number inside an id.
template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto Raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

}  // namespace upwell
