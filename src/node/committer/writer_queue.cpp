#include "node/committer/writer_queue.h"

#include <algorithm>

namespace upwell {
namespace {

// Writers that came this close together go in any order, so room seldom waits for one to ask.
// Nobody waits for a writer that has been silent for as long.
constexpr Duration kQueueSlack = 1s;
constexpr Duration kPlaceLifetime = 30s;
constexpr Duration kQueueSweepPeriod = 20ms;

}  // namespace

bool WriterQueue::Admit(WriteId id, bool has_room, MonotonicTime now) {
  if (has_room && places_.empty()) return true;
  const auto place = places_.try_emplace(id, Place{now, now}).first;
  place->second.last_asked = now;
  if (now >= next_sweep_) Sweep(now);
  if (!has_room || now - place->second.first_asked + kQueueSlack < longest_wait_) return false;
  places_.erase(place);
  return true;
}

void WriterQueue::Sweep(MonotonicTime now) {
  next_sweep_ = now + kQueueSweepPeriod;
  std::erase_if(places_,
                [&](const auto& entry) { return now - entry.second.last_asked > kPlaceLifetime; });
  longest_wait_ = {};
  for (const auto& [id, place] : places_) {
    if (now - place.last_asked > kQueueSlack) continue;
    longest_wait_ = std::max<Duration>(longest_wait_, place.last_asked - place.first_asked);
  }
}

}  // namespace upwell
