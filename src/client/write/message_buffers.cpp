#include "client/write/message_buffers.h"

#include <bit>
#include <map>
#include <vector>

#include "base/units.h"
#include "client/cluster/guarded.h"

namespace upwell {
namespace {

// Sizes in this range are rounded up to a power of two, and recycled.
constexpr std::size_t kSmallestBytes = 128 * kKiB;
constexpr std::size_t kLargestBytes = 8 * kMiB;
// For the whole process. Past it, buffers are freed.
constexpr std::size_t kMaxSpareBytes = 64 * kMiB;

struct Spares {
  std::map<std::size_t, std::vector<Bytes>> by_size;
  std::size_t bytes = 0;
};

// Never destroyed, since I/O threads run on while the process exits.
const Guarded<Spares>& spare_buffers = *new Guarded<Spares>();

void Keep(const Bytes& buffer) {
  spare_buffers.With([&](Spares& spares) {
    if (spares.bytes + buffer.size() > kMaxSpareBytes) return;
    spares.bytes += buffer.size();
    spares.by_size[buffer.size()].push_back(buffer);
  });
}

}  // namespace

Bytes AllocateMessageBuffer(std::size_t size) {
  if (size < kSmallestBytes || size > kLargestBytes) return Bytes::Allocate(size);
  const std::size_t capacity = std::bit_ceil(size);
  Bytes buffer = spare_buffers.With([&](Spares& spares) {
    std::vector<Bytes>& fitting = spares.by_size[capacity];
    if (fitting.empty()) return Bytes();
    Bytes newest = std::move(fitting.back());
    fitting.pop_back();
    spares.bytes -= capacity;
    return newest;
  });
  if (buffer.empty()) buffer = Bytes::Allocate(capacity);
  return Bytes::Adopt({buffer.mutable_data(), [buffer](std::byte*) { Keep(buffer); }}, size);
}

}  // namespace upwell
