#include "node/operator/usage_service.h"

#include "log/state/catalog_rules.h"
#include "log/state/references.h"
#include "node/access/access_control.h"
#include "node/common/charged_names.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsCountedAtOnce = 64;
constexpr std::size_t kArraysPerTurn = 1024;
// Each root of a busy shard has a few new pages, and a request may cost money.
constexpr int kCheckpointsPerSave = 4;

struct NamedRoom {
  RoomSplit archived;
  std::int64_t unarchived_bytes = 0;
  std::int64_t charged_bytes = 0;
};

// Otherwise anyone who may read a forecast could fill its quota.
bool MayFillQuota(const Users& users, const std::string& taker, const std::string& name) {
  const Users::Entry* user = users.by_name().Get(taker);
  if (user == nullptr) return IsRoleThatWrites(taker);
  const Result<Rights> rights = Rights::OfUser(users, (*user)->grant);
  return rights.ok() && rights->MayWrite(name);
}

// What no moment can need any more is only waiting to be swept.
RoomSplit WithoutGarbage(const Catalog& catalog, ArrayId id, RoomSplit split) {
  const auto array = split.history_bytes() > 0 ? catalog.Find(id) : nullptr;
  if (array && catalog.history().Before(id, kLatest) == nullptr &&
      !catalog.history().IsSeen(array->spec.name))
    split.bytes -= split.history_bytes();
  return split;
}

// The names of the answer under which that one counts.
std::vector<std::string> RowsFor(std::string name, const Quotas& quotas, bool of_quotas,
                                 const std::string& top) {
  if (!of_quotas) {
    if (!IsWithin(name, top)) return {};
    if (name == top) return {top};
    return {top, name.substr(0, name.find('/', top.size() + 1))};
  }
  std::vector<std::string> rows;
  for (; !name.empty(); name = ParentOf(name)) {
    if (quotas.contains(name)) rows.push_back(name);
  }
  return rows;
}

void EncodeRoom(const NamedRoom& room, pb::UsageResponse::Room& out) {
  out.set_live_bytes(room.archived.live_bytes);
  out.set_history_bytes(room.archived.history_bytes());
  out.set_unarchived_bytes(room.unarchived_bytes);
  out.set_charged_bytes(room.charged_bytes);
  for (const auto& [user, bytes] : room.archived.held_bytes) {
    pb::UsageResponse::Room::Holder& holder = *out.add_snapshots();
    holder.set_user(user);
    holder.set_bytes(bytes);
  }
}

}  // namespace

std::shared_ptr<UsageService::Shard> UsageService::CountsOf(ShardId id) {
  std::shared_ptr<Shard>& shard = shards_[id];
  if (!shard) shard = std::make_shared<Shard>(index_.pages(), id, counted_pages_);
  return shard;
}

Task<> UsageService::Run() {
  while (options_.limits.counts_ahead) {
    co_await Sleep(options_.upkeep_period);
    std::erase_if(shards_, [this](const auto& shard) { return !log_.Owns(shard.first); });
    for (const ShardId id : log_.SeatedShards()) {
      if (log_.Owns(id)) std::ignore = co_await OnBehalfOf({.rank = Rank::kLow}, Follow(id));
    }
  }
}

// After a failure it waits for the next root, or for a request.
Task<Status> UsageService::Follow(ShardId id) {
  const std::shared_ptr<Shard> shard = CountsOf(id);
  const Semaphore::Permit turn = co_await shard->turn.Acquire();
  const ShardRoot root = log_.RootOf(id);
  PageCounts& counts = shard->counts;
  const bool is_large = PageCounts::IsLarge(root);
  if (is_large && std::exchange(shard->followed, root.revision) != root.revision) {
    RoomViewers viewers(log_.state().catalog);
    UPWELL_CO_TRY(co_await counts.Sum(root, viewers));
  }
  const bool is_due = is_large ? counts.unsaved_pages() > PageCounts::kFewPages : counts.has_copy();
  if (!is_due || Now() < shard->rests_until || !log_.Owns(id)) co_return Status();
  shard->rests_until = Now() + kCheckpointsPerSave * options_.checkpoint_interval;
  co_return co_await counts.Save(is_large);
}

Task<Status> UsageService::AddShard(ShardId id, Tally& tally) {
  const std::shared_ptr<Shard> shard = CountsOf(id);
  const Semaphore::Permit turn = co_await shard->turn.Acquire();
  // These are of the same instant as the root, so that nothing is in both or in neither.
  UPWELL_CO_LET(unarchived, co_await dirty_.BytesByArray(id));
  UPWELL_CO_LET(archived, co_await shard->counts.Sum(log_.RootOf(id), tally.viewers));
  for (const auto& [array, bytes] : unarchived) tally.arrays[array].unarchived_bytes += bytes;
  for (const auto& [array, split] : archived) tally.arrays[array].archived.Add(split);
  tally.shards.push_back(Raw(id));
  co_return Status();
}

Task<> UsageService::AddOwnShards(Tally& tally) {
  std::vector<ShardId> owned = log_.SeatedShards();
  // Shards that were added, and are not yet in use, are empty and may have no owner.
  tally.shard_count = log_.state().ShardsEverUsed();
  std::erase_if(owned, [&](ShardId id) { return Raw(id) >= tally.shard_count || !log_.Owns(id); });
  const auto add = [&](std::size_t i) -> Task<Status> {
    co_await Yield();
    if (Status added = co_await AddShard(owned[i], tally); !added.ok())
      tally.obstacle = std::move(added);
    co_return Status();
  };
  if (!co_await Within(Now() + kLongestCounting,
                       ForEach(owned.size(), kShardsCountedAtOnce, add))) {
    tally.obstacle =
        Error(Code::kTimedOut, "node {} is still reading its shards' indexes", options_.address);
  }
}

Answered<SizesMethod> UsageService::OfArrays(const pb::SizesRequest& request, const Call& call) {
  Tally tally{RoomViewers(log_.state().catalog)};
  co_await AddOwnShards(tally);
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  const Catalog& catalog = tally.viewers.catalog();
  Answer<pb::SizesResponse> answer;
  answer.message.set_whole_shards(static_cast<int>(tally.shards.size()));
  for (const std::uint64_t number : request.arrays()) {
    const auto room = tally.arrays.find(ArrayId{number});
    const auto array = room != tally.arrays.end() ? catalog.Find(room->first) : nullptr;
    answer.message.add_bytes(
        array && rights.MayRead(array->spec.name)
            ? WithoutGarbage(catalog, array->id(), room->second.archived).bytes +
                  room->second.unarchived_bytes
            : 0);
  }
  co_return answer;
}

Answered<UsageMethod> UsageService::OfNames(const pb::UsageRequest& request, const Call& call) {
  if (!request.name().empty()) UPWELL_CO_TRY(CheckNameOrReference(request.name()));
  UPWELL_CO_TRY(co_await barriers_.Pass());
  const Users users = log_.state().users;  // It keeps the caller's entry alive.
  const Quotas quotas = log_.state().quotas;
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  Tally tally{RoomViewers(log_.state().catalog)};
  const Catalog& catalog = tally.viewers.catalog();
  UPWELL_CO_LET(top, Resolve(catalog, Reference::Parse(request.name())));
  if (!top.empty()) UPWELL_CO_TRY(rights.CheckSeeFound(top));
  co_await AddOwnShards(tally);

  std::map<std::string, NamedRoom> rooms;
  for (std::size_t visits = 0; const auto& [id, room] : tally.arrays) {
    if (++visits % kArraysPerTurn == 0) co_await Yield();
    const std::string name = ChargedName(catalog, id);
    const RoomSplit archived = WithoutGarbage(catalog, id, room.archived);
    std::int64_t charged_bytes = archived.bytes + room.unarchived_bytes;
    if (name.empty() || charged_bytes == 0 || !rights.MayRead(name)) continue;
    for (const auto& [taker, bytes] : archived.held_bytes)
      charged_bytes -= MayFillQuota(users, taker, name) ? 0 : bytes;
    for (const std::string& row : RowsFor(name, quotas, request.of_quotas(), top)) {
      NamedRoom& sum = rooms[row];
      sum.archived.Add(archived);
      sum.unarchived_bytes += room.unarchived_bytes;
      sum.charged_bytes += charged_bytes;
    }
  }
  for (const auto& [name, bytes] : quotas) {
    if ((name == top || ParentOf(name) == top) && rights.MaySee(name)) rooms[name];
  }

  Answer<pb::UsageResponse> answer;
  answer.message.set_name(top);
  for (const auto& [name, room] : rooms) {
    pb::UsageResponse::Room& out = *answer.message.add_rooms();
    out.set_name(name);
    EncodeRoom(room, out);
    if (const std::int64_t* quota = quotas.Get(name)) out.set_quota_bytes(*quota);
  }
  answer.message.mutable_shards()->Assign(tally.shards.begin(), tally.shards.end());
  answer.message.set_shard_count(tally.shard_count);
  // An index's errors may name an array.
  if (!tally.obstacle.ok()) {
    answer.message.set_obstacle(rights.MayRead("") ? tally.obstacle.message()
                                                   : "a shard cannot be counted yet");
  }
  co_return answer;
}

}  // namespace upwell
