// What an owner's policy knows about each chunk, and which chunks each cache holds.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "forecast/read_regions.h"
#include "forecast/registry.h"
#include "forecast/tier.h"

namespace upwell {

// A count of visits that fades at a rate to suit each cache. See popularity.h.
struct Heat {
  PerCache<float> visits;
  std::int64_t as_of = 0;  // On the popularity clock.
};

// An array, one of its steps, or one of its tiles.
struct ChunkGroup : Registry<ChunkGroup>::Entry {
  Heat heat;
  Ref<ChunkGroup> array;                 // Null in an array's own entry.
  std::shared_ptr<const Layout> layout;  // Only there, and only once an event has named it.
  // For a tile: how many steps were written since a reader came for a fresh one, and the latest.
  std::uint32_t unread_steps = 0;
  std::uint32_t written_step = UINT32_MAX;
  Duration readers_lag{};  // How long the last fresh one waited, if later steps came meanwhile.
  ReadRegions regions;
};

// One stream's expected use of a chunk. See streams.h.
struct ClaimLink
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
};

struct Chunk : Registry<Chunk>::Entry {
  bool In(Tier cache) const { return slot[cache] >= 0; }
  // Whether the cache has all that the tile's readers want of it.
  bool IsReadyIn(Tier cache) const {
    return In(cache) && (cache == Tier::kDisk || excerpt_serial == 0 ||
                         excerpt_serial == tile->regions.serial());
  }
  bool cached() const { return In(Tier::kMemory) || In(Tier::kDisk); }
  bool visited() const { return heat.as_of > 0; }
  bool claimed() const { return !claims.empty(); }
  const std::shared_ptr<const Layout>& layout() const { return tile->array->layout; }

  float odds = 0;  // That it is read again before the time since `touched` has doubled.
  MonotonicTime touched{};
  Heat heat;
  Ref<ChunkGroup> tile;
  Ref<ChunkGroup> step;
  boost::intrusive::list<ClaimLink, boost::intrusive::constant_time_size<false>> claims;
  PerCache<std::int32_t> slot{-1, -1};    // Its place among each cache's residents.
  PerCache<std::int8_t> visits_to_prove;  // Until one comes after the visit that it was loaded for.
  PerCache<bool> held;                    // Loaded there for a read that has yet to come.
  std::uint16_t excerpt_serial = 0;       // Of the regions that memory has, unless it has all.
  float excerpt_share = 1;                // Of the whole image's room.
  bool stays_whole = false;
  bool fresh = false;  // Written, and not read since.
  bool loading = false;
  bool guessed = false;      // Asked of the archive on a guess, and not read since.
  bool speculative = false;  // The same, for no reader.
};

ChunkKey TileOf(ChunkKey chunk);

// A chunk is known while it is cached, claimed, loading or among the last few thousand remembered.
class ChunkTable {
 public:
  Ref<Chunk> Get(const ChunkKey& key);
  Ref<Chunk> Get(const ChunkKey& key, const std::shared_ptr<const Layout>& layout);
  Chunk* Find(const ChunkKey& key) { return chunks_.Find(key); }
  ChunkGroup* FindTile(const ChunkKey& key) { return tiles_.Find(TileOf(key)); }
  void Remember(const Ref<Chunk>& chunk);

  // Both may be repeated.
  void Insert(Tier cache, const Ref<Chunk>& chunk);
  void Remove(Tier cache, const Ref<Chunk>& chunk);
  // In an order that depends only on the calls made.
  std::span<const Ref<Chunk>> residents(Tier cache) const { return residents_[cache]; }

  // Requires a chunk whose layout is known, to hold it.
  void SetHeld(Tier cache, Chunk& chunk, bool held);
  std::int64_t held_bytes(Tier cache) const { return held_bytes_[cache]; }

 private:
  static constexpr std::size_t kRemembered = 8192;

  // Whatever refers to entries comes after their registry.
  Registry<ChunkGroup> arrays_;
  Registry<ChunkGroup> steps_;
  Registry<ChunkGroup> tiles_;
  Registry<Chunk> chunks_;
  PerCache<std::vector<Ref<Chunk>>> residents_;
  boost::circular_buffer_space_optimized<Ref<Chunk>> remembered_{kRemembered};
  PerCache<std::int64_t> held_bytes_;
};

}  // namespace upwell
