// Buffers for direct reads and for cells that are about to leave, from a few huge pages that are
// used over and over.
#pragma once

#include <bitset>
#include <cstddef>
#include <memory>
#include <mutex>

#include "base/bytes.h"

namespace upwell {

// A disk fills one contiguous, recently used buffer much faster than scattered, cold pages.
// Thread-safe. A buffer may outlive every other owner of the pool.
class ReadBuffers : public std::enable_shared_from_this<ReadBuffers> {
 public:
  // What has been used stays resident. So a buffer comes only from the pool's first part, which
  // has room for this many of its size, or else this many bytes.
  static constexpr std::size_t kBuffersOfOneSize = 8;
  static constexpr std::size_t kLeastPartBytes = 4 << 20;
  static constexpr std::size_t kPoolBytes = 40 << 20;

  ReadBuffers();
  static ReadBuffers& OfProcess();

  // Aligned for direct I/O. What does not suit the pool, or finds it full, comes from the heap.
  Bytes Take(std::size_t size);

 private:
  static constexpr std::size_t kUnitBytes = 16 << 10;

  void Mark(std::size_t first, std::size_t count, bool taken);

  const std::unique_ptr<std::byte, void (*)(void*)> pool_;
  std::mutex mutex_;
  std::bitset<kPoolBytes / kUnitBytes> taken_;
};

}  // namespace upwell
