// The cells that a process keeps after their read, and its record of what else it has lately read.
#pragma once

#include <memory>

#include "client/ahead/recent.h"
#include "client/cluster/guarded.h"
#include "client/read/read_buffer.h"

namespace upwell {

// They were read after `attested` was heard, so they are at least as new as its version.
struct KeptBox {
  Box box;
  std::shared_ptr<const std::byte> cells = {};
  std::int64_t bytes = 0;
  std::shared_ptr<const Attestation> attested = {};
};

// Each handle is an `owner`, and sees only its own. Thread-safe.
class CellShelf {
 public:
  // Null if that very box is not kept.
  std::shared_ptr<const KeptBox> Find(std::uint64_t owner, const Box& box);
  // Makes room under `limit_bytes`. A box is `on_trial` if it has yet to be read a second time.
  void Keep(std::uint64_t owner, KeptBox kept, bool on_trial, std::int64_t limit_bytes);
  void EndTrial(std::uint64_t owner, const Box& box);
  std::int64_t bytes_on_trial() const;
  void Discard(std::uint64_t owner, const Box& box);
  void DiscardAllOf(std::uint64_t owner);

  // Counts a read that the box's cells would have served, and gives how many came before it. It
  // forgets a box when a shelf of `limit_bytes` that kept all such boxes would.
  std::int64_t CountUse(std::uint64_t owner, const Box& box, std::int64_t bytes,
                        std::int64_t limit_bytes);

 private:
  struct Place {
    std::shared_ptr<const KeptBox> kept;
    std::int64_t bytes_on_trial = 0;
  };
  struct State {
    Recent<Place>::Items Forget(Recent<Place>::Items gone);

    Recent<Place> places;
    Recent<std::int64_t> uses;
    std::int64_t bytes_on_trial = 0;
  };
  Guarded<State> state_;
};

}  // namespace upwell
