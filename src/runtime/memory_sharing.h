// Lets a process read the memory of another on the same machine.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "upwell/result.h"

namespace upwell {

// Both start as zeros, on page boundaries.
struct SharedPages {
  std::span<std::byte> board;  // Only the process that offers them may write here.
  std::span<std::byte> inbox;  // All may.
};

// The side that offers. The pages outlive it for those who have opened them.
struct MemoryOffer {
  virtual ~MemoryOffer() = default;

  SharedPages pages;
  std::string ticket;
};

// The other side. Thread-safe, and works on in a forked child.
class ForeignMemory {
 public:
  static constexpr std::size_t kMaxSpans = 1000;
  struct Span {
    std::uint64_t address = 0;
    std::uint64_t size_bytes = 0;
  };

  virtual ~ForeignMemory() = default;

  // By the other process's clock.
  virtual MonotonicTime Now() const = 0;
  // Copies spans of its memory to `out`, one after another, while it runs on. Gives false if the
  // offer has ended, or a span is not mapped.
  virtual bool Copy(std::span<const Span> spans, std::byte* out) const = 0;

  SharedPages pages;
};

class MemorySharing {
 public:
  virtual ~MemorySharing() = default;

  // A ticket means something only to a process with the same place. Empty if that is unknown.
  virtual const std::string& place() const = 0;
  virtual Result<std::unique_ptr<MemoryOffer>> Offer(std::size_t board_bytes,
                                                     std::size_t inbox_bytes) = 0;
  // Fails if the system does not let this process read the other.
  virtual Result<std::unique_ptr<ForeignMemory>> Open(const std::string& ticket) = 0;
};

}  // namespace upwell
