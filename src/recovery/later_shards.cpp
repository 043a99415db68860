#include "recovery/later_shards.h"

#include <set>

#include "base/sabotage.h"
#include "base/status.h"
#include "tiers/archive/index_format.h"

namespace upwell {

Task<Result<std::vector<ShardId>>> ListArchivedShards(Archive& archive, const LogState& point) {
  UPWELL_CO_LET(names, co_await archive.ListFolders("shards/"));
  const std::set folders(names.begin(), names.end());
  std::vector<ShardId> shards;
  std::size_t unmatched = Sabotaged("hold-only-known-shards") ? 0 : folders.size();
  for (std::uint32_t id = 0; id < point.shards.size() || (unmatched > 0 && id < kMaxShards); ++id) {
    const bool has_folder = folders.contains(ShardFolder(ShardId{id}));
    if (has_folder && unmatched > 0) --unmatched;
    if (has_folder || id < point.shards.size()) shards.push_back(ShardId{id});
  }
  co_return shards;
}

}  // namespace upwell
