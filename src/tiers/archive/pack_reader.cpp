#include "tiers/archive/pack_reader.h"

#include <algorithm>
#include <tuple>

#include "tiers/archive/index_tree.h"
#include "tiers/common/block.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr std::int64_t kEndBytes = sizeof(PageRef);

bool IsListingOf(ObjectId object, std::int64_t size_bytes, const PageRef& ref) {
  return ref.place.object == object && ref.twin == BlockPlace() &&
         std::int64_t{ref.place.offset} + ref.place.size_bytes <= size_bytes;
}

// Fails with `IsLoss` if the object is no pack, or if its listing is damaged.
Task<Result<ListedPack>> ReadListing(PageStore& pages, ShardId shard, ObjectId object,
                                     std::int64_t size_bytes) {
  UPWELL_CO_LET(end, co_await pages.Get(shard, object, size_bytes - kEndBytes, kEndBytes));
  const auto ref = SizeOf(end) == kEndBytes ? RecordAt<PageRef>(end.span()) : PageRef();
  if (!IsListingOf(object, size_bytes, ref))
    co_return Error(Code::kNotFound, "the object holds only index pages");
  UPWELL_CO_LET(page, co_await pages.Load(shard, ref, sizeof(ImageName), Caching::kOnce));
  const std::span<const ImageName> images = PageRecords<ImageName>(page);
  co_return ListedPack{ref, {images.begin(), images.end()}};
}

struct Located {
  std::map<ImageName, LocatedImage> places;
  bool sound = true;
};

// A block does not name its image, but only that image's seal fits it. Write-back lays a tile's
// steps together, so in that order the first guess is nearly always right.
Located MatchBlocks(ListedPack pack, const Bytes& blocks) {
  std::vector<ImageName>& names = pack.images;
  std::ranges::sort(names, {}, [](const ImageName& name) {
    return std::tie(name.chunk.array, name.chunk.tile, name.chunk.step, name.version);
  });
  Located located;
  std::size_t offset = 0;
  for (std::size_t next = 0; const auto length = LengthOfBlock(blocks.span().subspan(offset));) {
    const Bytes block = blocks.Slice(offset, *length);
    bool matched = false;
    for (std::size_t tries = 0; tries < names.size() && !matched; ++tries) {
      const ImageName& name = names[next++ % names.size()];
      matched = VerifyBlock(block, ImageSeal(name.chunk, name.version)).ok();
      if (!matched) continue;
      located.places[name] = {
          {pack.id(), static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(*length)},
          DecodedSizeOf(block)};
    }
    located.sound &= matched;
    offset += *length;
  }
  located.sound &= offset == pack.listing.place.offset;
  for (const ImageName& name : names) {
    located.places.try_emplace(name, LocatedImage{located.sound ? BlockPlace() : kNowhere});
  }
  return located;
}

}  // namespace

Task<Result<std::vector<ListedPack>>> ListPacks(PageStore& pages, ShardId shard,
                                                Revisions revisions,
                                                std::vector<std::string>* unread) {
  UPWELL_CO_LET(entries, co_await pages.archive().List(ShardFolder(shard)));
  std::vector<ListedPack> packs;
  const auto read = [&](std::size_t i) -> Task<Status> {
    const ObjectEntry& entry = entries[i];
    const std::optional<ObjectId> object = ParseObjectName(shard, entry.name);
    if (!object || !revisions.Covers(*object) || entry.size_bytes < kEndBytes) co_return Status();
    Result<ListedPack> pack = co_await ReadListing(pages, shard, *object, entry.size_bytes);
    if (!pack.ok() && !IsLoss(pack.code()) && unread != nullptr) {
      unread->push_back(entry.name);
      co_return Status();
    }
    if (!pack.ok()) co_return IsLoss(pack.code()) ? Status() : pack.status();
    packs.push_back(*std::move(pack));
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ForEach(entries.size(), kPagesInFlight, read));
  std::ranges::sort(packs, std::greater(), &ListedPack::id);
  co_return packs;
}

Task<Result<std::map<ImageName, LocatedImage>>> LocateImages(PageStore& pages, ShardId shard,
                                                             const ListedPack& pack) {
  const std::int64_t size_bytes = pack.listing.place.offset;
  Located located;
  const Status read = co_await ReadTwiceIfDamaged([&]() -> Task<Status> {
    Result<Bytes> blocks = Bytes();
    if (size_bytes > 0) blocks = co_await pages.Get(shard, pack.id(), 0, size_bytes);
    UPWELL_CO_TRY(blocks);
    auto match = [pack, bytes = *blocks] { return MatchBlocks(pack, bytes); };
    located = co_await Compute(pages.runtime(), size_bytes, std::move(match));
    co_return located.sound ? Status() : Error(Code::kDataLoss, "a block is damaged");
  });
  if (!IsLoss(read.code())) UPWELL_CO_TRY(read);
  co_return std::move(located.places);
}

bool IsWholePack(ObjectId object, const Bytes& bytes) {
  if (SizeOf(bytes) < kEndBytes) return false;
  const auto ref = RecordAt<PageRef>(bytes.span().last(kEndBytes));
  if (!IsListingOf(object, SizeOf(bytes), ref)) return false;
  const Result<Bytes> page = DecodeBlock(bytes.Slice(ref.place.offset, ref.place.size_bytes),
                                         ref.count * std::int64_t{sizeof(ImageName)}, ref.seal);
  if (!page.ok()) return false;
  const std::span<const ImageName> images = PageRecords<ImageName>(*page);
  return MatchBlocks({ref, {images.begin(), images.end()}}, bytes.Slice(0, ref.place.offset)).sound;
}

}  // namespace upwell
