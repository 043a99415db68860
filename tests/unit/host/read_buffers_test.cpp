// Tests of the pool that direct reads take their buffers from.
#include "host/read_buffers.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <thread>

namespace upwell {
namespace {

// Each thread holds about the whole pool, so some of the buffers come from the heap.
TEST(ReadBuffers, LiveBuffersAreAlignedAndNeverOverlap) {
  const auto pool = std::make_shared<ReadBuffers>();
  const auto churn = [&](unsigned seed) {
    std::mt19937 random(seed);
    std::vector<Bytes> held(16);
    for (int i = 0; i < 500; ++i) {
      const std::size_t slot = random() % held.size();
      const auto mark = static_cast<std::byte>((seed * held.size()) + slot);
      ASSERT_EQ(std::ranges::count(held[slot].span(), mark), std::ssize(held[slot]));
      const std::size_t size = (1 + (random() % 140)) * Bytes::kDirectIoAlignment;
      held[slot] = pool->Take(size);
      ASSERT_EQ(held[slot].size(), size);
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(held[slot].data()) % Bytes::kDirectIoAlignment, 0);
      std::fill_n(held[slot].mutable_data(), size, mark);
    }
  };
  const std::jthread other(churn, 1);
  churn(2);
}

TEST(ReadBuffers, RoomIsUsedAgainOnceItsLastSliceIsGone) {
  constexpr std::size_t kSize = 132 << 10;
  const auto pool = std::make_shared<ReadBuffers>();
  Bytes slice = pool->Take(kSize).Slice(0, 1);
  const std::byte* first = slice.data();
  EXPECT_NE(pool->Take(kSize).data(), first);
  slice = {};
  EXPECT_EQ(pool->Take(kSize).data(), first);
}

}  // namespace
}  // namespace upwell
