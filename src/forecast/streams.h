// All the forecasts that an owner follows, and how far it believes each.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "forecast/stream.h"
#include "forecast/survival.h"

namespace upwell {

class Streams {
 public:
  Streams(ChunkTable& chunks, Loads& loads, const Policy::Options& options);

  // These do the least that they can, since a reader is waiting. `Advance` does the rest.
  void Follow(StreamId id, const std::shared_ptr<const Layout>& layout, Forecast forecast,
              Requester requester, MonotonicTime now);
  void Announce(StreamId id, const std::shared_ptr<const Layout>& layout,
                std::span<const ChunkKey> chunks, Requester requester, MonotonicTime now);
  // Call for each read. Gives whether it had been announced.
  bool TakeAnnounced(Chunk& chunk, MonotonicTime now);
  void OnLoadEnded(StreamId id);
  void Forget(StreamId id);
  const ReaderStream* Find(StreamId id) const;

  // Makes new claims, asks for the loads that are due, and forgets readers that went silent.
  void Advance(MonotonicTime now);
  MonotonicTime NextAdvance() const;

  std::vector<std::string> Describe(const Policy::SpecOf& spec_of, MonotonicTime now) const;

 private:
  struct Followed : boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Followed(ChunkTable& chunks, const std::shared_ptr<const Layout>& layout, StreamId id)
        : stream(chunks, layout, id) {}
    ReaderStream stream;
    MonotonicTime alarm{};
    std::int64_t counted = 0;  // Its part of `claims_`.
    bool stirred = false;      // Since it was last advanced.
    bool betting = false;      // That its reader comes for what it claimed.
  };

  Followed& Admit(StreamId id, const std::shared_ptr<const Layout>& layout);
  void Stir(Followed& followed);
  void Advance(Followed& followed, MonotonicTime now);
  Survival& RecordOf(const Forecast& forecast) { return records_[Raw(forecast.basis)]; }
  std::int64_t ReadsWithChance(const Forecast& forecast, double chance);
  Reach ReachOf(const ReaderStream& stream);
  void Bet(Followed& followed);
  void Score(Followed& followed, std::int64_t evidence_now);

  ChunkTable& chunks_;
  Loads& loads_;
  const Policy::Options options_;
  const bool eager_;
  const std::int64_t max_streams_;
  std::int64_t claims_ = 0;  // With the chunks that lists have yet to claim.
  int lists_ = 0;
  absl::node_hash_map<StreamId, Followed> streams_;
  boost::intrusive::list<Followed, boost::intrusive::constant_time_size<false>> by_silence_;
  absl::btree_set<std::pair<MonotonicTime, StreamId>> alarms_;  // At most one for each stream.
  std::vector<StreamId> stirred_;
  std::array<Survival, 4> records_;  // By basis.
};

}  // namespace upwell
