// The bytes of one simulated file, and which of them a power loss can take.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/bytes.h"
#include "sim/runtime/dice.h"

namespace upwell::sim {

// Sparse, and cheap to copy. Offsets and sizes of reads and writes are whole pages.
class FileImage {
 public:
  static constexpr std::int64_t kPageBytes = Bytes::kDirectIoAlignment;
  static constexpr std::int64_t kSectorBytes = 512;

  using Watcher = std::function<void(std::span<const std::byte>)>;

  std::int64_t size_bytes() const { return size_bytes_; }
  Bytes Read(std::int64_t offset, std::int64_t size) const;
  void Write(std::int64_t offset, const Bytes& data);
  // Cutting is durable at once; growing needs a sync.
  void Resize(std::int64_t size);

  // `Sync(mark)` makes durable what was done before `Mark()`, and shows `watcher` those writes.
  std::uint64_t Mark() const { return changes_; }
  void Sync(std::uint64_t mark, const Watcher& watcher);

  void LoseUnsynced();
  // Each unsynced write survives, vanishes, or is torn: some sectors land, and some turn to noise.
  void TearUnsynced(Dice& dice, const Watcher& watcher);

  void FlipBit(std::int64_t offset, int bit);
  // Flips one bit in a page that was written. Gives false if there is none.
  bool Rot(Dice& dice);
  // Reads of that page fail from now on, even if it is written again.
  void BreakPage(std::int64_t offset) { bad_pages_.insert(offset / kPageBytes * kPageBytes); }
  // The same for a page that was written. Gives false if there is none.
  bool BreakSomePage(Dice& dice);
  bool HasBadPage(std::int64_t offset, std::int64_t size) const {
    return bad_pages_.lower_bound(offset) != bad_pages_.lower_bound(offset + size);
  }

 private:
  using Pages = std::map<std::int64_t, Bytes>;  // By offset. Missing ones are zeros.

  struct Unsynced {
    std::uint64_t change;
    std::int64_t offset;
    Bytes data;  // Empty if the file only grew, to `offset`.
  };

  static void Store(Pages& pages, std::int64_t offset, const Bytes& data);
  Bytes DurableAround(const Unsynced& write);

  Pages pages_;
  Pages durable_pages_;
  std::set<std::int64_t> bad_pages_;
  std::int64_t size_bytes_ = 0;
  std::int64_t durable_size_bytes_ = 0;
  bool has_strips_ = false;
  std::deque<Unsynced> unsynced_;
  std::uint64_t changes_ = 0;
};

}  // namespace upwell::sim
