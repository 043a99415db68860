#include "tiers/archive/parity_plan.h"

#include <algorithm>
#include <bit>
#include <map>
#include <tuple>

namespace upwell {
namespace {

// Sets of so few packs are joined later, which costs one read of those.
constexpr std::size_t kMostPacksOfThinSet = 2;

using StoredPacks = std::vector<StoredPack>;

struct ListedSet {
  const ObjectEntry* entry = nullptr;
  SetName name;
  StoredPacks present = {};
  bool whole = false;  // As far as a listing shows.
};

std::int64_t BytesIn(const StoredPacks& packs) {
  std::int64_t bytes = 0;
  for (const StoredPack& pack : packs) bytes += pack.size_bytes;
  return bytes;
}

std::int64_t LargestIn(const StoredPacks& packs) {
  return std::ranges::max(packs, {}, &StoredPack::size_bytes).size_bytes;
}

// Joins groups until each has enough packs, but for the last. Parity is as long as the longest
// pack, so like sizes go together, and then like ages, since those tend to be freed together.
std::vector<StoredPacks> JoinGroups(std::vector<StoredPacks> groups, std::size_t enough) {
  std::ranges::sort(groups, std::greater(), [](const StoredPacks& packs) {
    return std::pair(std::bit_width(static_cast<std::uint64_t>(LargestIn(packs))), packs[0].id);
  });
  std::vector<StoredPacks> joined;
  for (const StoredPacks& group : groups) {
    if (joined.empty() || joined.back().size() >= enough) joined.emplace_back();
    joined.back().insert(joined.back().end(), group.begin(), group.end());
  }
  return joined;
}

// The best come first.
std::vector<ListedSet> SetsIn(ShardId shard, std::span<const ObjectEntry> listing,
                              const std::map<std::uint64_t, StoredPack>& objects) {
  std::vector<ListedSet> sets;
  for (const ObjectEntry& entry : listing) {
    const std::optional<SetName> name = ParseParityName(shard, entry.name);
    if (!name) continue;
    ListedSet& set = sets.emplace_back(ListedSet{&entry, *name});
    for (const std::uint64_t nonce : name->nonces) {
      if (const auto pack = objects.find(nonce); pack != objects.end())
        set.present.push_back(pack->second);
    }
    set.whole = set.present.size() == name->nonces.size() &&
                entry.size_bytes >= ParityHeaderBytes(set.present.size()) + LargestIn(set.present);
  }
  std::ranges::sort(sets, std::greater(), [](const ListedSet& set) {
    return std::tie(set.whole, set.name.generation, set.entry->name);
  });
  return sets;
}

}  // namespace

SetPlan PlanSets(ShardId shard, std::span<const ObjectEntry> listing,
                 const std::set<ObjectId>& needed_packs,
                 const std::function<bool(Version revision)>& is_held, const ParityOptions& options,
                 Freeing freeing) {
  std::map<std::uint64_t, StoredPack> objects;
  std::set<std::uint64_t> wanted;
  for (const ObjectEntry& entry : listing) {
    const std::optional<ObjectId> id = ParseObjectName(shard, entry.name);
    if (id) objects[id->nonce] = {*id, entry.size_bytes};
    if (id && is_held(id->revision)) wanted.insert(id->nonce);
  }
  for (const ObjectId& pack : needed_packs) wanted.insert(pack.nonce);

  SetPlan plan;
  std::set<std::uint64_t> uncovered = wanted;
  const auto is_uncovered = [&](std::uint64_t nonce) { return uncovered.contains(nonce); };
  std::vector<NewSet> smaller;
  std::vector<StoredPacks> thin;
  for (const ListedSet& set : SetsIn(shard, listing, objects)) {
    plan.work.generation = std::max(plan.work.generation, set.name.generation + 1);
    const bool held = is_held(set.name.revision);
    if (!held && std::ranges::none_of(set.name.nonces, is_uncovered)) continue;
    plan.parity.insert(set.entry->name);
    plan.members.insert(set.name.nonces.begin(), set.name.nonces.end());
    if (!set.whole) continue;
    if (set.present.size() > 1)
      plan.successor_bytes = std::max(plan.successor_bytes, set.entry->size_bytes);
    StoredPacks live;
    std::int64_t dead_bytes = 0;
    for (const StoredPack& pack : set.present) {
      if (uncovered.erase(pack.id.nonce) > 0) live.push_back(pack);
      if (!wanted.contains(pack.id.nonce)) dead_bytes += pack.size_bytes;
    }
    if (held) continue;
    // It is worth reading two bytes for each that is freed.
    if (dead_bytes > 0 && (freeing == Freeing::kAll || 2 * dead_bytes >= BytesIn(live))) {
      smaller.push_back({std::move(live), NewSet::Reason::kFrees});
    } else if (live.size() <= kMostPacksOfThinSet && LargestIn(live) >= options.least_pack_bytes) {
      thin.push_back(std::move(live));
    }
  }

  std::vector<StoredPacks> lacking;
  for (const ObjectId& pack : needed_packs) {
    if (!is_uncovered(pack.nonce)) continue;
    plan.work.without_parity.push_back(pack);
    if (objects.contains(pack.nonce)) {
      lacking.push_back({objects.at(pack.nonce)});
    } else if (plan.members.contains(pack.nonce)) {
      plan.work.missing.push_back(pack);
    } else {
      plan.out_of_sight.push_back(pack);
    }
  }
  std::vector<NewSet>& sets = plan.work.sets;
  for (StoredPacks& packs : JoinGroups(std::move(lacking), kMaxSetPacks))
    sets.push_back({std::move(packs)});
  std::ranges::move(smaller, std::back_inserter(sets));
  for (StoredPacks& packs : JoinGroups(std::move(thin), kUsualSetPacks)) {
    if (std::ssize(packs) >= kUsualSetPacks)
      sets.push_back({std::move(packs), NewSet::Reason::kJoins});
  }
  return plan;
}

}  // namespace upwell
