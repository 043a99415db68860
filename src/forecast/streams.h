// All the forecasts that an owner follows, and how far it believes each.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "forecast/stream.h"
#include "forecast/survival.h"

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

class Streams {
 public:
  // If `eager`, every stream loads a fixed number of reads ahead, whatever its pace and record.
  Streams(ChunkTable& chunks, ReaderStream::Owns owns, std::int64_t memory_bytes, bool eager);

  // Does the least that it can, since a reader is waiting. `Advance` does the rest.
  void Follow(StreamId id, const std::shared_ptr<const Layout>& layout, Forecast forecast,
              ReaderId from, MonotonicTime now);
  void Forget(StreamId id);
  const ReaderStream* Find(StreamId id) const;

  // Makes new claims, asks for the loads that are due, and forgets readers that went silent.
  void Advance(LoadQueue& queue, MonotonicTime now);
  MonotonicTime NextAdvance() const;

  std::vector<std::string> Describe(const Policy::SpecOf& spec_of) const;

 private:
  struct Followed {
    Followed(ChunkTable& chunks, const std::shared_ptr<const Layout>& layout)
        : stream(chunks, layout) {}
    ReaderStream stream;
    MonotonicTime alarm{};
    bool heard = false;    // Since it was last advanced.
    bool betting = false;  // That its reader comes for what it claimed.
  };

  void Advance(StreamId id, Followed& followed, LoadQueue& queue, MonotonicTime now);
  Survival& RecordOf(const Forecast& forecast);
  std::int64_t ReadsWithChance(const Forecast& forecast, double chance);
  Reach ReachOf(const Forecast& forecast, const LoadQueue& queue);
  void Bet(Followed& followed);
  void Score(Followed& followed, std::int64_t evidence_now);
  void SetAlarm(StreamId id, Followed& followed, MonotonicTime alarm);

  ChunkTable& chunks_;
  ReaderStream::Owns owns_;
  bool eager_;
  std::int64_t stream_bytes_;
  std::int64_t max_streams_;
  std::int64_t spare_claims_;
  absl::node_hash_map<StreamId, Followed> streams_;
  absl::btree_set<std::pair<MonotonicTime, StreamId>> alarms_;  // One for each stream.
  std::vector<StreamId> heard_;                                 // Since the last `Advance`.
  std::array<Survival, 4> records_;                             // By basis.
};

}  // namespace upwell
