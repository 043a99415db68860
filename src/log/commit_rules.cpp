#include "log/commit_rules.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "grid/cuts.h"
#include "log/edits.h"
#include "log/encoding.h"

namespace upwell {
namespace {

Status CheckAcks(const LogState& state, const std::vector<ShardId>& shards,
                 const pb::Change& change) {
  if (change.ack_shards_size() != change.ack_members_size()) {
    return {Code::kInvalidArgument, "malformed acknowledgements"};
  }
  absl::InlinedVector<std::pair<ShardId, MemberId>, 32> acks;
  for (int i = 0; i < change.ack_shards_size(); ++i) {
    acks.emplace_back(ShardId{change.ack_shards(i)}, MemberId{change.ack_members(i)});
  }
  if (!std::ranges::is_sorted(acks)) std::ranges::sort(acks);
  for (const ShardId shard : shards) {
    // Only a node's newest member can be other than leaving, so these are on different nodes.
    int copies = 0;
    for (const Seat& seat : state.shard(shard).write_set) {
      if (!std::ranges::binary_search(acks, std::pair(shard, seat.member)) &&
          !Sabotaged("commit-without-all-acks") && !Sabotaged("acknowledge-one-copy")) {
        return Error(Code::kOutdated, "node {} has not acknowledged shard {}", Raw(seat.node),
                     Raw(shard));
      }
      copies += seat.role != pb::ROLE_LEAVING ? 1 : 0;
    }
    if (copies < 2) return Error(Code::kOutdated, "shard {} has fewer than two nodes", Raw(shard));
  }
  return {};
}

}  // namespace

Status TooManyChunks() {
  return Error(Code::kLimitExceeded, "a write may touch at most {} chunks; split it",
               kMaxChunksPerWrite);
}

Result<const CommittedWrite*> WriteChecker::Check(const LogState& state, const Catalog& catalog,
                                                  const pb::Change& change) {
  const auto rights = Rights::OfAuthor(state.users, change);
  UPWELL_TRY(rights);
  write_.version = state.version;
  write_.id = IdOf(change);
  write_.parts.clear();
  write_.shards.clear();
  std::int64_t chunks_left = kMaxChunksPerWrite;
  for (const pb::Part& part : change.parts()) {
    const auto array = catalog.Find(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_TRY(rights->CheckWrite(array->spec.name));
    const auto box = DecodeBox(part.box());
    UPWELL_TRY(box);
    UPWELL_TRY(array->Admits(*box));
    const Cuts cuts(*array->layout, *box);
    if (cuts.size() > chunks_left) return TooManyChunks();
    chunks_left -= cuts.size();
    cuts.AppendShards(write_.shards);
    const Geometry geometry = array->geometry();
    if (!last_array_ || last_array_->layout != geometry.layout ||
        last_array_->shape != geometry.shape) {
      last_array_ = std::make_shared<const Geometry>(geometry);
    }
    write_.parts.push_back({last_array_, *box});
  }
  std::vector<ShardId>& shards = write_.shards;
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  UPWELL_TRY(CheckAcks(state, shards, change));
  return &write_;
}

}  // namespace upwell
