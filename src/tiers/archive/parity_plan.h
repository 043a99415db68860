// Works out from a shard's listing which of its sets must stay, and which new ones it needs.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "runtime/archive.h"
#include "tiers/archive/parity_format.h"

namespace upwell {

struct StoredPack {
  ObjectId id;
  std::int64_t size_bytes = 0;
};

struct NewSet {
  enum class Reason : std::uint8_t {
    kProtects,  // Its packs have no parity.
    kFrees,     // They are what is still needed of a set.
    kJoins,     // They are in several sets that are too small.
  };
  bool replaces() const { return reason != Reason::kProtects; }

  std::vector<StoredPack> packs;
  Reason reason = Reason::kProtects;
};

struct ParityWork {
  bool empty() const { return sets.empty() && missing.empty(); }

  std::vector<NewSet> sets;                   // In the order of their reasons.
  std::uint32_t generation = 0;               // For all of those.
  std::vector<ObjectId> missing;              // Needed packs that some set may give back.
  std::vector<ObjectId> without_parity = {};  // All needed packs that are in no whole set.
};

// Whether to free each dead pack, or only those that are worth reading the rest of their set for.
enum class Freeing : std::uint8_t { kWorthwhile, kAll };

struct SetPlan {
  std::set<std::string> parity;     // What must stay.
  std::set<std::uint64_t> members;  // The nonces of those sets' packs, which must stay with it.
  std::vector<ObjectId> out_of_sight;  // Needed packs that are neither listed nor in a listed set.
  ParityWork work;
  std::int64_t successor_bytes = 0;  // The most that it could take to replace one by a smaller set.
};

// A set stays whole while it is the best that some needed or held pack has. The order of sets does
// not depend on what is needed, so nodes that collect by different roots cannot each delete the one
// that the other counts on.
SetPlan PlanSets(ShardId shard, std::span<const ObjectEntry> listing,
                 const std::set<ObjectId>& needed_packs,
                 const std::function<bool(Version revision)>& is_held, const ParityOptions& options,
                 Freeing freeing = Freeing::kWorthwhile);

}  // namespace upwell
