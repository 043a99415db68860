#include "sim/cluster/source_maker.h"

#include <fmt/ranges.h>
#include <zstd.h>

#include "grid/copy.h"
#include "tiers/common/stored.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kHeaderBytes = 13;

// In C order. Those at the edges reach past `whole`.
std::vector<Box> TilesOf(const Box& whole, const std::vector<std::int64_t>& lengths) {
  std::vector<Box> tiles{whole};
  for (int dim = 0; dim < whole.rank(); ++dim) {
    for (Box tile : std::exchange(tiles, {})) {
      for (std::int64_t at = whole[dim].start; at < whole[dim].stop; at += lengths[dim]) {
        tile[dim] = {at, at + lengths[dim]};
        tiles.push_back(tile);
      }
    }
  }
  return tiles;
}

class Maker {
 public:
  Maker(Dice& dice, const ArrayModel& array, Range steps, std::span<const std::byte> cells,
        double absent_chance)
      : dice_(dice),
        array_(array),
        whole_(array.Slab(steps.start, steps.stop)),
        cells_(cells),
        absent_chance_(absent_chance) {
    part().start = steps.start;
    part().encoding.dtype = array.spec.dtype;
    for (const Range& range : whole_) part().shape.push_back(range.count());
    for (const std::int64_t length : array.spec.chunks)
      part().encoding.chunks.push_back(
          dice.OneOf({length, length, length, length + 1, 2 * length}));
    if (dice.Chance(0.3)) part().encoding.chunks.back() = 1;
  }

  // As netCDF-3 stores a variable along its unlimited dimension.
  std::string Records() {
    const auto gap_bytes = dice_.OneOf<std::int64_t>({0, 5, 300'000});
    std::vector<std::int64_t> strides(whole_.rank(), static_cast<std::int64_t>(array_.cell_bytes));
    for (int dim = whole_.rank() - 1; dim > 0; --dim)
      strides[dim - 1] = strides[dim] * whole_[dim].count();
    std::string file(kHeaderBytes, '?');
    for (std::int64_t step = 0; step < whole_[0].count(); ++step) {
      file += Bytes::Copy(cells_.subspan(step * strides[0], strides[0])).text();
      file.append(gap_bytes, '?');
    }
    strides[0] += gap_bytes;
    part().plain = {kHeaderBytes, strides};
    return file;
  }

  // As netCDF-4 does.
  std::string Listed() {
    ChooseCodecs();
    std::string file(kHeaderBytes, '?');
    for (const Box& chunk : TilesOf(whole_, part().encoding.chunks)) {
      const std::string bytes = Encode(chunk);
      part().chunks.push_back({std::ssize(file), std::ssize(bytes)});
      file += bytes;
    }
    return file;
  }

  void Zarr(SimSources& sources) {
    ChooseCodecs();
    ZarrCells& zarr = part().zarr.emplace(ZarrCells{.metadata = "zarr.json",
                                                    .key_prefix = dice_.OneOf({"", "c/"}),
                                                    .separator = dice_.OneOf({".", "/"}),
                                                    .index_at_start = dice_.Chance(0.5),
                                                    .index_has_crc32c = false});
    std::vector<std::int64_t> lengths = part().encoding.chunks;
    if (dice_.Chance(0.4)) {
      for (std::int64_t& length : lengths) length *= dice_.Between(1, 2);
      zarr.shards = lengths;
    }
    for (const Box& tile : TilesOf(whole_, lengths)) {
      std::vector<std::int64_t> place;
      place.reserve(tile.rank());
      for (int dim = 0; dim < tile.rank(); ++dim)
        place.push_back((tile[dim].start - whole_[dim].start) / lengths[dim]);
      const std::string bytes = zarr.shards.empty() ? Encode(tile) : Shard(tile);
      if (bytes.empty()) continue;
      sources.Put(
          fmt::format("{}/{}{}", part().path, zarr.key_prefix, fmt::join(place, zarr.separator)),
          bytes);
    }
  }

  SourcePart& part() { return made.part; }

  MadeSource made;

 private:
  void ChooseCodecs() {
    if (dice_.Chance(0.6)) part().encoding.codecs = {{"zstd"}};
  }

  // Empty if the chunk is absent. What lies past the edges is noise.
  std::string Encode(const Box& chunk) {
    Box inside = chunk;
    for (int dim = 0; dim < inside.rank(); ++dim)
      inside[dim].stop = std::min(inside[dim].stop, whole_[dim].stop);
    if (inside.cell_count() == 0) return "";
    if (dice_.Chance(absent_chance_)) {
      made.absent.push_back(inside);
      return "";
    }
    std::string bytes(chunk.cell_count() * array_.cell_bytes, '?');
    CopyCells(inside, whole_, cells_.data(), chunk, reinterpret_cast<std::byte*>(bytes.data()),
              static_cast<std::int64_t>(array_.cell_bytes));
    if (part().encoding.codecs.empty()) return bytes;
    std::string packed(ZSTD_compressBound(bytes.size()), 0);
    packed.resize(ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 1));
    return packed;
  }

  std::string Shard(const Box& shard) {
    const std::vector<Box> chunks = TilesOf(shard, part().encoding.chunks);
    const bool index_at_start = part().zarr->index_at_start;
    const std::uint64_t first = index_at_start ? chunks.size() * 2 * sizeof(std::uint64_t) : 0;
    std::string body;
    std::string index;
    for (const Box& chunk : chunks) {
      const std::string bytes = Encode(chunk);
      const std::array<std::uint64_t, 2> row{bytes.empty() ? UINT64_MAX : first + body.size(),
                                             bytes.empty() ? UINT64_MAX : bytes.size()};
      index += Bytes::Copy(BytesOf(row)).text();
      body += bytes;
    }
    if (body.empty()) return "";
    return index_at_start ? index + body : body + index;
  }

  Dice& dice_;
  const ArrayModel& array_;
  const Box whole_;
  const std::span<const std::byte> cells_;
  const double absent_chance_;
};

}  // namespace

MadeSource MakeSource(SimSources& sources, Dice& dice, const std::string& name,
                      const ArrayModel& array, Range steps, std::span<const std::byte> cells,
                      double absent_chance) {
  Maker maker(dice, array, steps, cells, absent_chance);
  SourcePart& part = maker.part();
  part.path = dice.OneOf({"/data/", "/data/", "s3://data/"}) + name;
  if (dice.Chance(0.6)) sources.on_tape.insert(part.path);
  if (dice.Chance(0.5)) {
    maker.Zarr(sources);
    part.pin = sources.Put(part.path + "/zarr.json", "{}");
  } else {
    part.pin = sources.Put(part.path, dice.Chance(0.3) ? maker.Records() : maker.Listed());
  }
  return maker.made;
}

}  // namespace upwell::sim
