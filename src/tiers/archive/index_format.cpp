#include "tiers/archive/index_format.h"

#include <charconv>

#include "base/status.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr char kFormat = 1;
constexpr std::size_t kHexDigits = 16;

std::uint64_t HexAt(const char* digits) {
  std::uint64_t value = 0;
  std::from_chars(digits, digits + kHexDigits, value, 16);
  return value;
}

// The two numbers that a name seems to end with.
std::pair<std::uint64_t, std::uint64_t> NumbersIn(const std::string& name) {
  if (name.size() <= 2 * kHexDigits) return {};
  const char* second = name.data() + name.size() - kHexDigits;
  return {HexAt(second - 1 - kHexDigits), HexAt(second)};
}

}  // namespace

std::string ShardFolder(ShardId shard) { return fmt::format("shards/{}/", Raw(shard)); }

std::string ObjectName(ShardId shard, ObjectId object) {
  return fmt::format("{}{:016x}-{:016x}", ShardFolder(shard), Raw(object.revision), object.nonce);
}

std::optional<ObjectId> ParseObjectName(ShardId shard, const std::string& name) {
  const auto [revision, nonce] = NumbersIn(name);
  const ObjectId object{Version{revision}, nonce};
  return ObjectName(shard, object) == name ? std::optional(object) : std::nullopt;
}

std::string HoldName(ShardId shard, Revisions hold) {
  return fmt::format("{}hold-{:016x}-{:016x}", ShardFolder(shard), Raw(hold.first), Raw(hold.stop));
}

std::optional<Revisions> ParseHoldName(ShardId shard, const std::string& name) {
  const auto [first, stop] = NumbersIn(name);
  const Revisions hold{Version{first}, Version{stop}};
  return HoldName(shard, hold) == name ? std::optional(hold) : std::nullopt;
}

std::string EncodePointer(const RootPointer& root) {
  if (root.images.count == 0) return {};
  return kFormat + std::string(Bytes::Copy(BytesOf(root)).text());
}

Result<RootPointer> DecodePointer(std::string_view pointer) {
  if (pointer.empty()) return RootPointer();
  if (pointer.front() != kFormat || pointer.size() != 1 + sizeof(RootPointer)) {
    return Error(Code::kDataLoss, "a shard's root has format {} and {} bytes; use a newer Upwell",
                 int{pointer.front()}, pointer.size());
  }
  return RecordAt<RootPointer>(std::as_bytes(std::span(pointer.substr(1))));
}

}  // namespace upwell
