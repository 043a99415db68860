// Reads what packs say of themselves, with no index.
#pragma once

#include <map>
#include <vector>

#include "tiers/archive/page_store.h"

namespace upwell {

struct LocatedImage {
  BlockPlace place;
  std::int64_t decoded_bytes = 0;
};

struct ListedPack {
  PageRef listing;
  std::vector<ImageName> images;

  ObjectId id() const { return listing.place.object; }
};

// The shard's packs of those revisions, newest first, less those whose listing is lost. An object
// that cannot be read just now makes it fail, unless there is `unread` to name it in.
Task<Result<std::vector<ListedPack>>> ListPacks(PageStore& pages, ShardId shard,
                                                Revisions revisions,
                                                std::vector<std::string>* unread = nullptr);

// Reads the whole pack, and gives the place of each image: zero for fill, and `kNowhere` for those
// that damage may have hit.
Task<Result<std::map<ImageName, LocatedImage>>> LocateImages(PageStore& pages, ShardId shard,
                                                             const ListedPack& pack);

// Whether the bytes are that pack, with its listing and every block sound. Pure and thread-safe.
bool IsWholePack(ObjectId object, const Bytes& bytes);

}  // namespace upwell
