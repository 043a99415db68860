#include "sim/runtime/memory_sharing.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/status.h"
#include "sim/runtime/process.h"

namespace upwell::sim {

struct SimMemorySharing::Pages {
  SharedPages spans() const {
    return {{board.mutable_data(), board.size()}, {inbox.mutable_data(), inbox.size()}};
  }

  const Process& owner;
  Bytes board;
  Bytes inbox;
  bool offered = true;
};

namespace {

using Pages = SimMemorySharing::Pages;

Bytes Zeros(std::size_t size) {
  Bytes zeros = Bytes::AllocateAligned(size);
  std::fill_n(zeros.mutable_data(), size, std::byte{});
  return zeros;
}

struct SimOffer final : MemoryOffer {
  ~SimOffer() override { shared->offered = false; }

  std::shared_ptr<Pages> shared;
};

struct SimForeignMemory final : ForeignMemory {
  MonotonicTime Now() const override { return shared->owner.Now(); }

  bool Copy(std::span<const Span> spans, std::byte* out) const override {
    if (!shared->offered) return false;
    for (const Span& span : spans) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      out = std::copy_n(reinterpret_cast<const std::byte*>(span.address), span.size_bytes, out);
    }
    return true;
  }

  std::shared_ptr<Pages> shared;
};

}  // namespace

Result<std::unique_ptr<MemoryOffer>> SimMemorySharing::Offer(std::size_t board_bytes,
                                                             std::size_t inbox_bytes) {
  auto offer = std::make_unique<SimOffer>();
  offer->shared =
      std::make_shared<Pages>(Process::Current(), Zeros(board_bytes), Zeros(inbox_bytes));
  offer->pages = offer->shared->spans();
  offer->ticket = std::to_string(offered_.size());
  offered_[offer->ticket] = offer->shared;
  return {std::move(offer)};
}

Result<std::unique_ptr<ForeignMemory>> SimMemorySharing::Open(const std::string& ticket) {
  auto memory = std::make_unique<SimForeignMemory>();
  memory->shared = offered_.at(ticket).lock();
  if (memory->shared == nullptr) return Error(Code::kUnavailable, "the offer has ended");
  memory->pages = memory->shared->spans();
  return {std::move(memory)};
}

}  // namespace upwell::sim
