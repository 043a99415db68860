#include "tiers/archive/index_format.h"

#include <algorithm>
#include <charconv>

#include "base/status.h"
#include "tiers/common/block.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr char kUncountedFormat = 1;
constexpr char kFormat = 2;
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

template <Stored T>
void Append(const T& record, std::string& out) {
  out.append(reinterpret_cast<const char*>(&record), sizeof(T));
}

template <Stored T>
std::optional<T> Take(std::string_view& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  const T record = RecordAt<T>(std::as_bytes(std::span(bytes)));
  bytes.remove_prefix(sizeof(T));
  return record;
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

std::optional<std::pair<ShardId, ObjectId>> ParseObjectName(const std::string& name) {
  std::underlying_type_t<ShardId> number = 0;
  std::from_chars(name.data() + (name.find('/') + 1), name.data() + name.size(), number);
  const std::optional<ObjectId> object = ParseObjectName(ShardId{number}, name);
  return object ? std::optional(std::pair(ShardId{number}, *object)) : std::nullopt;
}

std::string HoldName(ShardId shard, Revisions hold) {
  return fmt::format("{}hold-{:016x}-{:016x}", ShardFolder(shard), Raw(hold.first), Raw(hold.stop));
}

std::optional<Revisions> ParseHoldName(ShardId shard, const std::string& name) {
  const auto [first, stop] = NumbersIn(name);
  const Revisions hold{Version{first}, Version{stop}};
  const std::string plain = HoldName(shard, hold);
  return name == plain || name == plain + ".copy" ? std::optional(hold) : std::nullopt;
}

std::string RebuildMarkName(ShardId shard, Version revision) {
  return fmt::format("{}rebuilt-from-{:016x}", ShardFolder(shard), Raw(revision));
}

std::optional<Version> ParseRebuildMarkName(ShardId shard, const std::string& name) {
  const Version revision{NumbersIn(name).second};
  return RebuildMarkName(shard, revision) == name ? std::optional(revision) : std::nullopt;
}

std::string DoubtCatalogName(ShardId shard, Version revision, Version version) {
  return fmt::format("{}catalog-{:016x}-{:016x}", ShardFolder(shard), Raw(revision), Raw(version));
}

std::optional<Version> ParseDoubtCatalogName(ShardId shard, const std::string& name) {
  const auto [revision, version] = NumbersIn(name);
  if (DoubtCatalogName(shard, Version{revision}, Version{version}) != name) return std::nullopt;
  return Version{revision};
}

// Neighbouring steps get different buckets, since one lost pack mostly holds one step.
std::uint32_t Census::BucketOf(const ChunkKey& chunk) {
  return (Checksum(BytesOf(chunk.array)) + chunk.step) % kBuckets;
}

BlockPlace ImageRow::cells() const {
  return place.size_bytes == kTombstoneBytes ? BlockPlace() : place;
}

void Census::Count(std::span<const ImageRow> rows, bool removed) {
  const auto term = [removed](const ImageRow& row) {
    const std::uint64_t checksum = Checksum(BytesOf(row.key), Raw(row.version));
    return removed ? 0 - checksum : checksum;
  };
  const auto has_block = [](const ImageRow& row) { return row.place.size_bytes > 0; };
  while (!rows.empty()) {
    const ChunkKey chunk = rows.front().key;
    std::size_t count = 1;
    while (count < rows.size() && rows[count].key == chunk) ++count;
    const std::span<const ImageRow> all = rows.first(count);
    const std::span<const ImageRow> own(std::ranges::find_if(all, has_block), all.end());
    const std::uint32_t bucket = BucketOf(chunk);
    if (!own.empty()) newest[bucket] += term(own.back());
    if (own.size() > 1) {
      for (const ImageRow& row : own) kept[bucket] += static_cast<std::uint32_t>(term(row));
    }
    last_array = std::max(last_array, chunk.array);
    last_step = std::max<std::uint64_t>(last_step, chunk.step);
    rows = rows.subspan(count);
  }
}

bool Doubt::Spans(const ChunkKey& chunk) const {
  return first <= chunk && chunk <= last && chunk.array <= census.last_array &&
         chunk.step <= census.last_step;
}

bool Doubt::Covers(const ChunkKey& chunk) const {
  return Spans(chunk) && (buckets >> Census::BucketOf(chunk) & 1U) != 0;
}

bool RootPointer::Doubts(const ChunkKey& chunk) const {
  return std::ranges::any_of(doubts, [&](const Doubt& doubt) { return doubt.Covers(chunk); });
}

std::string EncodePointer(const RootPointer& root) {
  if (root.images.count == 0 && root.doubts.empty()) return {};
  UPWELL_CHECK(root.census || root.doubts.empty());
  std::string pointer(1, root.census ? kFormat : kUncountedFormat);
  Append(root.images, pointer);
  Append(root.packs, pointer);
  if (root.census) Append(*root.census, pointer);
  for (const Doubt& doubt : root.doubts) Append(doubt, pointer);
  return pointer;
}

Result<RootPointer> DecodePointer(std::string_view pointer) {
  if (pointer.empty()) return RootPointer();
  std::string_view rest = pointer.substr(1);
  const auto images = Take<PageRef>(rest);
  const auto packs = Take<PageRef>(rest);
  const auto census = Take<Census>(rest);
  std::vector<Doubt> doubts;
  while (const auto doubt = Take<Doubt>(rest)) doubts.push_back(*doubt);
  if (!images || !packs || !rest.empty() ||
      pointer.front() != (census ? kFormat : kUncountedFormat)) {
    return Error(Code::kDataLoss, "a shard's root has format {} and {} bytes; use a newer Upwell",
                 int{pointer.front()}, pointer.size());
  }
  return RootPointer{*images, *packs, census, std::move(doubts)};
}

}  // namespace upwell
