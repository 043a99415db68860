// Decides what one node loads ahead and what it evicts, from one forecast.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/requester.h"
#include "base/time.h"
#include "forecast/tier.h"
#include "grid/excerpt.h"
#include "grid/layout.h"
#include "upwell/array_spec.h"

namespace upwell {

struct Prefetch {
  std::shared_ptr<const Layout> layout;
  ChunkKey chunk;
  Tier to = Tier::kMemory;  // Memory or disk.
  MonotonicTime due = MonotonicTime::min();
  Requester requester = {};  // Whose work it is.
  ReaderId reader{};         // Zero unless it is for one reader alone.
};

// Reads no clock and does no I/O, so that a simulator can run it. Its memory is bounded, whatever
// readers send. Not thread-safe.
class Policy {
 public:
  struct Options {
    std::int64_t memory_bytes = 0;
    std::int64_t disk_bytes = 0;
    std::string prefetch = "on";  // "on", "off", or "eager" (readahead over LRU, for comparison).
    std::uint64_t seed = 0;
    // Whether this node owns the chunk, and the chunk lies inside its array.
    std::function<bool(const Layout&, const ChunkKey&)> owns;
    // For that array's loads from the disk or the archive.
    std::function<Outlook(Tier, ArrayId, Rank)> outlook;
  };

  explicit Policy(Options options);
  ~Policy();

  // A reader, and the user and client that it reads for.
  struct Asker {
    ReaderId reader{};
    Requester requester = {};
  };

  // Comes before the reads that carried it. One that is empty or malformed ends the forecast. See
  // forecast.h and announcement.h for the two kinds.
  void OnHint(const std::shared_ptr<const Layout>& layout, Asker asker, std::string_view hint,
              MonotonicTime now);
  // The chunks of one request come with the same `now`.
  void OnRead(const std::shared_ptr<const Layout>& layout, const ChunkKey& chunk, Asker asker,
              MonotonicTime now);
  // Which cells a read wanted of its chunk.
  void OnCut(const Layout& layout, const Cut& cut, bool guess = false);
  // A commit touched a chunk that this node owns.
  void OnWritten(const std::shared_ptr<const Layout>& layout, const ChunkKey& chunk,
                 MonotonicTime now);
  // Whether the chunk's tile was last written at an earlier step.
  bool IsAheadOfWriter(const ChunkKey& chunk) const;
  // The node whose shard this one is about to own has the chunk in use.
  void OnInherited(const ChunkKey& chunk, MonotonicTime now);

  // How much of the memory images can have at present. Prefetches keep to their part of that.
  void SetRoomForImages(std::int64_t bytes);

  // A cached copy came or went, in memory or on disk. Storing it again replaces it.
  void OnStored(const ChunkKey& chunk, Tier tier, MonotonicTime now);
  void OnDropped(const ChunkKey& chunk, Tier tier);

  // The regions to keep of the chunk while memory is short. Null if it should stay whole.
  std::shared_ptr<const Regions> RegionsToKeep(const ChunkKey& chunk) const;
  // Memory now has only those, in that share of the whole image's room.
  void OnExcerpted(const ChunkKey& chunk, const std::shared_ptr<const Regions>& regions,
                   float share);
  void OnKeptWhole(const ChunkKey& chunk);  // Its excerpt would save too little.

  // The cached copy to drop next, if the tier has any.
  std::optional<ChunkKey> Victim(Tier tier, MonotonicTime now);

  // The loads to queue now. Only a bounded number are ever unfinished.
  std::vector<Prefetch> Plan(MonotonicTime now);
  // When to call `Plan` again. Any event may bring it forward.
  MonotonicTime NextPlan() const;

  // Whether a planned prefetch is still of use. Ask when its turn has come.
  bool Wants(const ChunkKey& chunk) const;
  // Follows each planned prefetch. `from` is empty if it failed, or there was nothing to load.
  void OnPrefetched(const ChunkKey& chunk, std::optional<Tier> from);

  // Whether to load a chunk that a client asks for ahead of its reader, who may never come.
  bool MayLoadForGuess(const ChunkKey& chunk, Rank rank) const;

  // The patterns of the readers that are still at work, in plain words. A few dozen at most.
  using SpecOf = std::function<const ArraySpec*(ArrayId)>;  // Null if the array is gone.
  std::vector<std::string> Sweeps(const SpecOf& spec_of, MonotonicTime now) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
