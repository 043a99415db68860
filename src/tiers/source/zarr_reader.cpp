#include "tiers/source/zarr_reader.h"

#include <fmt/ranges.h>

#include <charconv>

#include "base/range_set.h"
#include "base/sabotage.h"
#include "log/source_parts.h"
#include "tiers/common/stored.h"
#include "tiers/source/codecs.h"

namespace upwell {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;
// Linux stamps files from a clock that lags by up to 10 ms.
constexpr std::int64_t kStampLagNs = 20'000'000;
constexpr Duration kLongestStampWait = 5s;
// Where stamps are whole seconds, a store that has rested this long is not waited for.
constexpr std::int64_t kRestedNs = 86'400 * kSecondNs;
constexpr std::int64_t kListingsAtOnce = 64;
constexpr std::size_t kMaxListedRuns = 1 << 20;
constexpr std::int64_t kIndexChecksumBytes = 4;

struct IndexRow {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

// Names the files of a Zarr array, and numbers them in C order.
class Keys {
 public:
  explicit Keys(const pb::SourcePart& part)
      : zarr_(part.zarr()),
        grid_(GridOf(part.shape(),
                     zarr_.shards().empty() ? part.encoding().chunks() : zarr_.shards())) {}

  std::int64_t count() const {
    std::int64_t keys = 1;
    for (const int dim : zarr_.key_dims()) keys *= grid_[dim];
    return keys;
  }

  std::string NameOf(const Coords& place) const {
    std::vector<std::int64_t> numbers;
    for (const int dim : zarr_.key_dims()) numbers.push_back(place[dim]);
    return fmt::format("{}{}", zarr_.key_prefix(), fmt::join(numbers, zarr_.separator()));
  }

  std::int64_t NumberOf(const Coords& place) const {
    std::int64_t number = 0;
    for (const int dim : zarr_.key_dims()) number = number * grid_[dim] + place[dim];
    return number;
  }

  Coords PlaceOf(std::int64_t number) const {
    Coords place{};
    for (auto dim = zarr_.key_dims().rbegin(); dim != zarr_.key_dims().rend(); ++dim) {
      place[*dim] = number % grid_[*dim];
      number /= grid_[*dim];
    }
    return place;
  }

  // Nothing for any other file.
  std::optional<Coords> Parse(std::string_view name) const {
    Coords place{};
    const char* next = name.begin() + std::min(name.size(), zarr_.key_prefix().size());
    for (const int dim : zarr_.key_dims()) {
      next = std::from_chars(next, name.end(), place[dim]).ptr;
      if (place[dim] < 0 || place[dim] >= grid_[dim]) return {};
      if (next != name.end()) ++next;
    }
    return NameOf(place) == name ? std::optional(place) : std::nullopt;
  }

 private:
  const pb::SourcePart::Zarr& zarr_;
  const Coords grid_;
};

std::string PathOf(const pb::SourcePart& part, const Coords& place) {
  return part.path() + "/" + Keys(part).NameOf(place);
}

std::string MetadataOf(const pb::SourcePart& part) {
  return part.path() + "/" + part.zarr().metadata();
}

bool WasListed(const pb::SourcePart& part, const Coords& place) {
  const auto& edges = part.zarr().present();
  return (std::ranges::upper_bound(edges, Keys(part).NumberOf(place)) - edges.begin()) % 2 == 1;
}

// Gives when the newest of them changed.
Task<Result<std::int64_t>> ListKeys(SourceStore& store, pb::SourcePart& part) {
  const Keys keys(part);
  std::vector<std::string> samples;
  for (std::int64_t i = 1; i < kListingsAtOnce && keys.count() >= kListingsAtOnce; ++i)
    samples.push_back(keys.NameOf(keys.PlaceOf(keys.count() / kListingsAtOnce * i)));
  RangeSet present;
  std::int64_t newest_ns = 0;
  bool too_many = false;
  UPWELL_CO_TRY(co_await store.Walk(part.path(), std::move(samples),
                                    [&](std::string_view name, std::int64_t changed_ns) {
                                      const auto place = keys.Parse(name);
                                      too_many |= present.runs().size() > kMaxListedRuns;
                                      if (!place || too_many) return;
                                      present.Add(keys.NumberOf(*place), keys.NumberOf(*place) + 1);
                                      newest_ns = std::max(newest_ns, changed_ns);
                                    }));
  if (too_many) {
    co_return Error(Code::kLimitExceeded,
                    "{} cannot be attached: its chunks have over {} gaps; import it instead",
                    part.path(), kMaxListedRuns);
  }
  part.mutable_zarr()->set_has_listing(true);
  for (const auto& [start, stop] : present.runs()) {
    part.mutable_zarr()->add_present(start);
    part.mutable_zarr()->add_present(stop);
  }
  co_return newest_ns;
}

}  // namespace

Task<Result<std::int64_t>> OutwaitStamp(SourceStore& store, SourceStat seen,
                                        std::int64_t changed_ns) {
  const bool bucket = store.IsBucket(seen.entry.name);
  const std::int64_t tick_ns = bucket || seen.changed_ns % kSecondNs == 0 ? kSecondNs : 1;
  const std::int64_t next_ns = (changed_ns / tick_ns + 1) * tick_ns;
  const std::int64_t until_ns = next_ns + (bucket ? 0 : kStampLagNs);
  for (const MonotonicTime began = Now(); seen.seen_ns < until_ns;) {
    if (Now() - began > kLongestStampWait) {
      co_return Error(Code::kInvalidArgument,
                      "{} was changed at a time that is still to come; check the clocks",
                      seen.entry.name);
    }
    co_await Sleep(Duration(kStampLagNs + 1));
    const auto again = co_await store.Stat(std::vector(1, seen.entry.name));
    UPWELL_CO_TRY(again);
    seen.seen_ns = again->front().seen_ns;
  }
  co_return next_ns;
}

Task<Status> PinZarr(SourceStore& store, pb::SourcePart& part) {
  pb::SourcePart::Zarr& zarr = *part.mutable_zarr();
  zarr.clear_has_listing();
  zarr.clear_present();
  std::int64_t newest_ns = 0;
  if (store.IsBucket(part.path())) {
    const auto listed = co_await ListKeys(store, part);
    UPWELL_CO_TRY(listed);
    newest_ns = *listed;
  }
  std::vector paths(1, MetadataOf(part));
  if (!zarr.has_listing()) paths.push_back(part.path());
  const auto stats = co_await store.Stat(paths);
  UPWELL_CO_TRY(stats);
  const SourceStat& metadata = stats->front();
  if (metadata.entry.pin != part.pin()) {
    co_return Error(Code::kShapeChanged, "{} changed while it was being attached; try again",
                    part.path());
  }
  if (!zarr.has_listing()) {
    const SourceStat& folder = stats->back();
    zarr.set_folder_pin(folder.entry.pin);
    // A file server's clock may be ahead of this one.
    const std::int64_t changed_ns = std::max(metadata.changed_ns, folder.changed_ns);
    const bool rested =
        metadata.changed_ns % kSecondNs == 0 && metadata.seen_ns - changed_ns > kRestedNs;
    newest_ns = std::max(changed_ns, metadata.seen_ns - (rested ? kSecondNs : 0));
  }
  const auto pinned_at_ns = co_await OutwaitStamp(store, metadata, newest_ns);
  UPWELL_CO_TRY(pinned_at_ns);
  zarr.set_pinned_at_ns(*pinned_at_ns);
  co_return Status();
}

Task<Result<ZarrReader::Chunk>> ZarrReader::Fetch(PinnedPart part, Coords place,
                                                  std::int64_t most_bytes) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  if (zarr.shards().empty()) {
    Chunk chunk{PathOf(*part, place)};
    const auto read = co_await ReadKey(part, place, 0, most_bytes);
    UPWELL_CO_TRY(read);
    if (read->stat.entry.size_bytes > most_bytes)
      co_return SourceOversized(chunk.path, read->stat.entry.size_bytes, most_bytes);
    if (!read->stat.missing()) chunk.bytes = read->bytes;
    co_return chunk;
  }

  const Coords inner = GridOf(zarr.shards(), part->encoding().chunks());
  Coords shard{};
  std::int64_t number = 0;
  for (const int dim : zarr.key_dims()) {
    shard[dim] = place[dim] / inner[dim];
    number = number * inner[dim] + place[dim] % inner[dim];
  }
  Chunk chunk{PathOf(*part, shard)};
  const auto load = [this, part, shard] { return LoadIndex(part, shard); };
  const auto index = co_await indexes_.Get(
      fmt::format("{} {} {}", zarr.pinned_at_ns(), zarr.folder_pin(), chunk.path), load);
  UPWELL_CO_TRY(index);
  const std::size_t offset = number * sizeof(IndexRow);
  if ((*index)->rows.empty()) co_return chunk;
  if (offset >= (*index)->rows.size()) co_return SourceChanged(chunk.path);
  const auto row = RecordAt<IndexRow>((*index)->rows.span().subspan(offset));
  if (row.offset == UINT64_MAX && row.size_bytes == UINT64_MAX) co_return chunk;
  if (std::cmp_greater(row.size_bytes, most_bytes))
    co_return SourceOversized(chunk.path, row.size_bytes, most_bytes);
  const Status outside = SourceDamaged(chunk.path, "its shard's index points past the shard's end");
  if (row.offset > INT64_MAX / 2) co_return outside;
  const auto read = co_await ReadKey(part, shard, static_cast<std::int64_t>(row.offset),
                                     static_cast<std::int64_t>(row.size_bytes));
  UPWELL_CO_TRY(read);
  if (read->bytes.size() != row.size_bytes) co_return outside;
  chunk.bytes = read->bytes;
  co_return chunk;
}

Task<Result<std::shared_ptr<const ZarrReader::ShardIndex>>> ZarrReader::LoadIndex(PinnedPart part,
                                                                                  Coords shard) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  const Coords inner = GridOf(zarr.shards(), part->encoding().chunks());
  std::int64_t size_bytes = sizeof(IndexRow);
  for (const int dim : zarr.key_dims()) size_bytes *= inner[dim];
  if (zarr.index_has_crc32c()) size_bytes += kIndexChecksumBytes;
  const auto read = co_await ReadKey(part, shard, zarr.index_at_start() ? 0 : -1, size_bytes);
  UPWELL_CO_TRY(read);
  if (read->stat.missing()) co_return std::make_shared<const ShardIndex>();
  const auto rows = zarr.index_has_crc32c() ? UndoCrc32c(read->bytes) : read->bytes;
  if (SizeOf(read->bytes) != size_bytes || !rows.ok())
    co_return SourceDamaged(PathOf(*part, shard), "its shard's index is cut short or unsound");
  // A copy, since buffers for reading are few.
  co_return std::make_shared<const ShardIndex>(ShardIndex{Bytes::Copy(rows->span()), size_bytes});
}

Task<Result<SourceBytes>> ZarrReader::ReadKey(const PinnedPart& part, const Coords& place,
                                              std::int64_t offset, std::int64_t size) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  if (zarr.has_listing() && !WasListed(*part, place)) co_return SourceBytes();
  const std::string path = PathOf(*part, place);
  auto read = co_await files_.ReadBelow(part->path(), Keys(*part).NameOf(place), offset, size);
  UPWELL_CO_TRY(read);
  const bool missing = read->stat.missing();
  if (!missing && part.ChangedNs(read->stat) >= zarr.pinned_at_ns()) co_return SourceChanged(path);
  if (missing && zarr.has_listing()) co_return SourceGone(path);
  if (!zarr.has_listing()) UPWELL_CO_TRY(co_await CheckFolders(part, path, *read));
  co_return read;
}

Task<Status> ZarrReader::CheckFolders(const PinnedPart& part, const std::string& path,
                                      const SourceBytes& read) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  if (read.folders.empty()) co_return SourceGone(part->path());
  // Some file systems number a folder anew on each machine. Its metadata then has to vouch for it.
  if (const std::string& pin = read.folders.front().entry.pin; pin != zarr.folder_pin()) {
    const auto metadata = co_await files_.ReadBelow(part->path(), zarr.metadata(), 0, 0);
    UPWELL_CO_TRY(metadata);
    if (metadata->stat.missing()) co_return SourceGone(MetadataOf(*part));
    if (!part.Pins(metadata->stat) || metadata->folders.front().entry.pin != pin)
      co_return SourceChanged(part->path());
  }
  const auto changed = [&](const SourceStat& folder) {
    return part.ChangedNs(folder) >= zarr.pinned_at_ns();
  };
  for (const SourceStat& folder : std::span(read.folders).subspan(1)) {
    // Gaining or losing an entry sets both times, and a move only one.
    if (changed(folder) && part.ChangedNs(folder) != folder.modified_ns)
      co_return SourceChanged(folder.entry.name);
  }
  if (!read.stat.missing() || !changed(read.folders.back()) || Sabotaged("fill-deleted-chunk"))
    co_return Status();
  co_return Error(Code::kDataLoss,
                  "the attached file {} is missing, and may have been deleted, since its folder "
                  "has changed; attach the store again",
                  path);
}

}  // namespace upwell
