#include "tiers/archive/inventory.h"

#include "tiers/common/block.h"

namespace upwell {

Task<Result<Inventory>> TakeInventory(PageStore& pages, ShardRoot root, Version since) {
  UPWELL_CO_LET(tops, DecodePointer(root.pointer));
  Inventory inventory;
  const auto add = [&](const BlockPlace& place, std::uint64_t seal, BlockPlace twin = {}) {
    if (place.size_bytes > 0) {
      inventory[place.object].push_back({place.offset, place.size_bytes, seal, twin});
    }
  };
  const auto add_page = [&](const PageRef& page) {
    add(page.place, page.seal, page.twin);
    add(page.twin, page.seal, page.place);
  };
  const auto follow = [&](const auto& link) {
    add_page(link.page);
    return link.page.place.object.revision >= since;
  };
  add_page(tops.images);
  add_page(tops.packs);
  const IndexTree<ImageRow> images(pages, root.shard, tops.images);
  UPWELL_CO_TRY(co_await images.Walk(
      follow, [&](const ImageRow& row) { add(row.place, ImageSeal(row.key, row.version)); }));
  const IndexTree<PackRow> packs(pages, root.shard, tops.packs);
  UPWELL_CO_TRY(co_await packs.Walk(follow, [&](const PackRow& pack) { add_page(pack.listing); }));
  co_return inventory;
}

bool HoldsBlocks(const Bytes& object, std::span<const SealedBlock> blocks) {
  return std::ranges::all_of(blocks, [&](const SealedBlock& block) {
    return std::size_t{block.offset} + block.size_bytes <= object.size() &&
           VerifyBlock(object.Slice(block.offset, block.size_bytes), block.seal).ok();
  });
}

}  // namespace upwell
