// What all of a process's read-ahead shares: a budget of bytes, its record of guesses, and a shelf.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>

#include "base/time.h"
#include "client/ahead/cell_shelf.h"
#include "client/cluster/guarded.h"

namespace upwell {

// Thread-safe.
class AheadBudget {
 public:
  // Takes the bytes if they fit under `limit_bytes`, beside those that others wait for and need
  // sooner. Otherwise `asker` waits from now on, and should ask again soon.
  bool Take(const void* asker, std::int64_t bytes, MonotonicTime needed, std::int64_t limit_bytes);
  // For bytes that are not due yet. They may fill only half of the budget.
  bool TakeSpare(std::int64_t bytes, std::int64_t limit_bytes);
  void GiveBack(std::int64_t bytes);
  // For a reader that has paused. `give_up` is called once, on any thread, if another must wait.
  void Offer(const void* asker, std::function<void()> give_up);
  // Ends its wait and its offer.
  void Withdraw(const void* asker);

 private:
  using Wishes = std::multimap<MonotonicTime, std::int64_t>;  // Bytes, by when they are needed.
  struct State {
    void Withdraw(const void* asker);

    std::int64_t held_bytes = 0;
    Wishes wishes;
    std::map<const void*, Wishes::iterator> wish_of;
    std::map<const void*, std::function<void()>> offers;
  };
  Guarded<State> state_;
};

// How often this process's readers went on as their models said, while those were still unsure.
// Each guess is scored whether or not it was fetched. Thread-safe.
class GuessRecord {
 public:
  // What a guess rests on. A miss is a read that the reader's model did not foresee.
  enum class Evidence : std::uint8_t { kOneRead, kTwoReads, kMiss, kOneHit, kTwoHits, kSure };
  static Evidence EvidenceOf(std::int64_t reads, std::int64_t hits_in_a_row);

  bool WorthFetching(Evidence evidence) const;
  void Score(Evidence evidence, bool right);

 private:
  struct Tally {
    float right = 1;
    float all = 1;
  };
  Guarded<std::array<Tally, static_cast<std::size_t>(Evidence::kSure)>> tallies_;
};

struct AheadCommons {
  AheadBudget budget;
  GuessRecord record;
  CellShelf shelf;
  std::atomic<int> waiting_readers = 0;  // Those inside a read that was not already there.
};

}  // namespace upwell
