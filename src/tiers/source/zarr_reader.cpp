#include "tiers/source/zarr_reader.h"

#include "base/sabotage.h"
#include "tiers/common/stored.h"
#include "tiers/source/codecs.h"
#include "tiers/source/zarr_keys.h"
#include "tiers/source/zarr_listing.h"

namespace upwell {
namespace {

constexpr std::int64_t kIndexChecksumBytes = 4;

struct IndexRow {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

std::string PathOf(const pb::SourcePart& part, const Coords& place) {
  return part.path() + "/" + ZarrKeys(part).NameOf(place);
}

// Whether it has changed since 0.2.0 pinned the part.
bool IsNewer(const SourceStat& stat, const PinnedPart& part) {
  const bool vouched = stat.changed_ns < part.vouched_at_ns;
  return std::min(stat.changed_ns, vouched ? stat.modified_ns : INT64_MAX) >=
         part->zarr().pinned_at_ns();
}

}  // namespace

Task<Result<ZarrReader::Chunk>> ZarrReader::Fetch(PinnedPart part, Coords place,
                                                  std::int64_t most_bytes) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  if (zarr.shards().empty()) {
    Chunk chunk{PathOf(*part, place)};
    UPWELL_CO_LET(read, co_await ReadKey(part, place, 0, most_bytes));
    if (read.stat.entry.size_bytes > most_bytes)
      co_return SourceOversized(chunk.path, read.stat.entry.size_bytes, most_bytes);
    if (!read.stat.missing()) chunk.bytes = read.bytes;
    co_return chunk;
  }

  const Coords inner = GridOf(zarr.shards(), part->encoding().chunks());
  const Coords shard = ZarrKeys(*part).FileOf(place);
  std::int64_t number = 0;
  for (const int dim : zarr.key_dims()) number = number * inner[dim] + place[dim] % inner[dim];
  Chunk chunk{PathOf(*part, shard)};
  const auto load = [this, part, shard] { return LoadIndex(part, shard); };
  // Two listings within one second have the same time in S3, but not the same stamps.
  const std::optional<int> listed =
      IsPinnedByTime(*part) ? std::nullopt : RowInListing(*part, shard);
  const std::string key =
      fmt::format("{} {} {}", zarr.pinned_at_ns(), listed ? zarr.stamps(*listed) : 0, chunk.path);
  UPWELL_CO_LET(index, co_await (part.any_stamp ? load() : indexes_.Get(key, load)));
  const std::size_t offset = number * sizeof(IndexRow);
  if (index->rows.empty()) co_return chunk;
  if (offset >= index->rows.size()) co_return SourceChanged(chunk.path);
  const auto row = RecordAt<IndexRow>(index->rows.span().subspan(offset));
  if (row.offset == UINT64_MAX && row.size_bytes == UINT64_MAX) co_return chunk;
  if (std::cmp_greater(row.size_bytes, most_bytes))
    co_return SourceOversized(chunk.path, row.size_bytes, most_bytes);
  const Status outside = SourceDamaged(chunk.path, "its shard's index points past the shard's end");
  if (row.offset > INT64_MAX / 2) co_return outside;
  UPWELL_CO_LET(read, co_await ReadKey(part, shard, static_cast<std::int64_t>(row.offset),
                                       static_cast<std::int64_t>(row.size_bytes)));
  if (read.bytes.size() != row.size_bytes) co_return outside;
  chunk.bytes = read.bytes;
  co_return chunk;
}

Task<Result<std::shared_ptr<const ZarrReader::ShardIndex>>> ZarrReader::LoadIndex(PinnedPart part,
                                                                                  Coords shard) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  const Coords inner = GridOf(zarr.shards(), part->encoding().chunks());
  std::int64_t size_bytes = sizeof(IndexRow);
  for (const int dim : zarr.key_dims()) size_bytes *= inner[dim];
  if (zarr.index_has_crc32c()) size_bytes += kIndexChecksumBytes;
  UPWELL_CO_LET(read, co_await ReadKey(part, shard, zarr.index_at_start() ? 0 : -1, size_bytes));
  if (read.stat.missing()) co_return std::make_shared<const ShardIndex>();
  const auto rows = zarr.index_has_crc32c() ? UndoCrc32c(read.bytes) : read.bytes;
  if (SizeOf(read.bytes) != size_bytes || !rows.ok())
    co_return SourceDamaged(PathOf(*part, shard), "its shard's index is cut short or unsound");
  // A copy, since buffers for reading are few.
  co_return std::make_shared<const ShardIndex>(ShardIndex{Bytes::Copy(rows->span()), size_bytes});
}

Task<Result<SourceBytes>> ZarrReader::ReadKey(const PinnedPart& part, const Coords& place,
                                              std::int64_t offset, std::int64_t size) {
  const std::string path = PathOf(*part, place);
  // Even a file that was not listed is looked for, since a listing may be out of date.
  auto read = co_await files_.Read(path, offset, size);
  if (!read.ok() || part.any_stamp) co_return read;
  const SourceStat& file = read->stat;
  const std::optional<int> row = RowInListing(*part, place);
  if (file.missing() && Sabotaged("fill-deleted-chunk")) co_return read;
  if (!IsPinnedByTime(*part)) {
    UPWELL_CO_TRY(part.Check(file, row ? part->zarr().stamps(*row) : 0));
    co_return read;
  }
  if (file.missing() || !IsNewer(file, part)) {
    if (!part->zarr().has_listing()) UPWELL_CO_TRY(co_await CheckFolders(part, file));
    if (!part->zarr().has_listing() || file.missing() != row.has_value()) co_return read;
  }
  co_return file.missing() ? SourceGone(path) : SourceChanged(path);
}

Task<Status> ZarrReader::CheckFolders(const PinnedPart& part, const SourceStat& file) {
  const pb::SourcePart::Zarr& zarr = part->zarr();
  const std::string& path = file.entry.name;
  auto nearest = co_await files_.Stat(part->path());
  UPWELL_CO_TRY(nearest);
  // Some file systems number a folder anew on each machine. Its metadata then has to vouch for it.
  if (nearest->entry.pin != zarr.folder_pin()) {
    UPWELL_CO_LET(metadata, co_await files_.Stat(part->path() + "/" + zarr.metadata()));
    if (metadata.missing()) co_return SourceGone(part->path());
    if (!part.Check(metadata, StampOf(part->pin())).ok()) co_return SourceChanged(part->path());
  }
  for (std::size_t end = part->path().size();
       (end = path.find('/', end + 1)) != std::string::npos;) {
    const auto folder = co_await files_.Stat(path.substr(0, end));
    UPWELL_CO_TRY(folder);
    if (folder->missing()) break;
    // Gaining or losing an entry sets both times, and a move only one.
    if (folder->changed_ns >= std::max(zarr.pinned_at_ns(), part.vouched_at_ns) &&
        folder->changed_ns != folder->modified_ns) {
      co_return SourceChanged(folder->entry.name);
    }
    nearest = folder;
  }
  // The folders may have been away, or others, during the read.
  UPWELL_CO_LET(again, co_await files_.Stat(path));
  if (again.entry.pin != file.entry.pin) co_return SourceChanged(path);
  co_return file.missing() && IsNewer(*nearest, part) ? SourceGone(path) : Status();
}

}  // namespace upwell
