// What all of a process's read-ahead shares: one budget of bytes, and its record of guesses.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>

#include "base/time.h"
#include "client/cluster/guarded.h"

namespace upwell {

// Thread-safe.
class AheadBudget {
 public:
  // Takes the bytes if they fit under `limit_bytes`, beside those that others wait for and need
  // sooner. Otherwise `asker` waits from now on, and should ask again soon.
  bool Take(const void* asker, std::int64_t bytes, MonotonicTime needed, std::int64_t limit_bytes);
  void StopWaiting(const void* asker);
  void GiveBack(std::int64_t bytes);

 private:
  using Wishes = std::multimap<MonotonicTime, std::int64_t>;  // Bytes, by when they are needed.
  struct State {
    void Forget(const void* asker);

    std::int64_t held_bytes = 0;
    Wishes wishes;
    std::map<const void*, Wishes::iterator> wish_of;
  };
  Guarded<State> state_;
};

// How often this process's readers went on as their models said, while those were still unsure.
// Each guess is scored whether or not it was fetched. Thread-safe.
class GuessRecord {
 public:
  // How much a reader has shown. A miss is a read that its model did not foresee.
  enum class Footing : std::uint8_t { kOneRead, kTwoReads, kMiss, kOneHit, kTwoHits, kSure };
  static Footing FootingOf(std::int64_t reads, std::int64_t hits_in_a_row);

  bool WorthFetching(Footing footing) const;
  void Score(Footing footing, bool right);

 private:
  struct Tally {
    float right = 1;
    float all = 1;
  };
  Guarded<std::array<Tally, static_cast<std::size_t>(Footing::kSure)>> tallies_;
};

struct AheadCommons {
  AheadBudget budget;
  GuessRecord record;
  std::atomic<int> waiting_readers = 0;  // Those inside a read that was not already there.
};

}  // namespace upwell
