// Recycled buffers are large enough, and never in two hands at once.
#include "client/cluster/buffers.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <random>
#include <thread>

namespace upwell {
namespace {

TEST(Buffers, OneThatWasLetGoServesTheNextOfAboutItsSize) {
  const std::byte* const first = AllocateCells(3'000'000).get();
  const auto second = AllocateCells(3'000'001);
  EXPECT_EQ(second.get(), first);
  EXPECT_NE(AllocateCells(3'000'000).get(), first);
}

TEST(Buffers, KeepTheirCellsWhileThreadsTakeAndReturnOthers) {
  std::atomic<int> spoiled = 0;
  const auto churn = [&](int seed) {
    std::mt19937 random(seed);
    std::deque<std::pair<Bytes, std::byte>> held;
    for (int i = 0; i < 200; ++i) {
      const std::size_t size = (std::size_t{32} << 10 << random() % 6) + random() % 3 - 1;
      const auto& [bytes, mark] =
          held.emplace_back(AllocateMessageBuffer(size), static_cast<std::byte>(random()));
      std::fill_n(bytes.mutable_data(), size, mark);
      if (held.size() < 8) continue;
      const auto& [oldest, its_mark] = held.front();
      spoiled += std::ranges::count(oldest.span(), its_mark) == std::ssize(oldest) ? 0 : 1;
      held.pop_front();
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int seed = 0; seed < 4; ++seed) threads.emplace_back(churn, seed);
  }
  EXPECT_EQ(spoiled, 0);
}

}  // namespace
}  // namespace upwell
