// The prefetches that have yet to end, and the budgets that bound them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "forecast/chunk_table.h"
#include "forecast/policy.h"

namespace upwell {

struct StreamId {
  ArrayId array{};
  std::uint64_t number = 0;  // A reader's id, or a crowd's.
  bool crowd = false;

  auto operator<=>(const StreamId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const StreamId& id) {
    return Hash::combine(std::move(hash), id.array, id.number, id.crowd);
  }
};

// It neither orders loads nor paces them: they wait in the archive's scheduler, beside the reads.
class Loads {
 public:
  // The stream that a load is for.
  struct Wanter {
    StreamId stream;
    Requester requester;
    bool guesses = false;  // It has promised nothing.
    bool holds =
        false;  // It is known to be at work, so what is loaded takes room until it is read.
  };

  // At most `held_share` of a cache is filled with chunks that wait for their reader.
  Loads(ChunkTable& chunks, PerCache<std::int64_t> capacity_bytes, double held_share);

  void SetMemory(std::int64_t capacity_bytes) {
    max_held_bytes_.memory = static_cast<std::int64_t>(capacity_bytes * held_share_);
  }

  // Sees to it that the chunk comes into that cache. Gives false if there is no room for it.
  bool Want(const Ref<Chunk>& chunk, Tier to, MonotonicTime due, const Wanter& wanter);
  // Copies it to the disk for no reader. Requires `MaySpeculate`, and a chunk that is not loading.
  void Speculate(const Ref<Chunk>& chunk);
  bool MaySpeculate() const { return CountOf({}) == 0 && disk_has_room_ && credit_bytes_ > 0; }

  bool has_plan() const { return !plan_.empty(); }
  std::vector<Prefetch> TakePlan() { return std::exchange(plan_, {}); }
  bool Wants(const ChunkKey& key) const;
  // Gives the stream that it was for.
  StreamId OnEnded(const ChunkKey& key, std::optional<Tier> from);
  int CountOf(StreamId stream) const;
  std::int64_t max_held_bytes(Tier cache) const { return max_held_bytes_[cache]; }

  // What guesses may yet waste of the archive. Each chunk that a reader really needs from there
  // earns a part of its size while there is bandwidth to spare, so the waste is bounded whatever
  // readers do.
  std::int64_t credit_bytes() const { return credit_bytes_; }
  // It does not count the guesses whose readers are still on their way.
  bool overdrawn() const;
  void OnVisit(Chunk& chunk, const Outlook& archive);
  void OnDiskStored() { disk_has_room_ = true; }

 private:
  struct Load {
    Ref<Chunk> chunk;
    Tier to = Tier::kMemory;
    Wanter wanter;
    bool wanted_in_memory = false;  // Since it set out for the disk.
  };

  void Start(const Ref<Chunk>& chunk, Tier to, MonotonicTime due, const Wanter& wanter);
  void Earn(const Chunk& chunk, double sizes);

  ChunkTable& chunks_;
  double held_share_;
  PerCache<std::int64_t> max_held_bytes_;
  std::int64_t credit_bytes_ = 0;
  absl::flat_hash_map<ChunkKey, Load> loads_;
  absl::flat_hash_map<StreamId, int> counts_;
  std::vector<Prefetch> plan_;
  bool disk_has_room_ = true;  // If it refuses copies, more would only be fetched twice.
};

}  // namespace upwell
