// Which reads of the archive say nothing of its latency.
#include "tiers/archive/sequels.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

TEST(Sequels, AreReadsThatBeginWhereAndWhenAnotherEnded) {
  Sequels sequels;
  const auto note = [&](const char* object, std::int64_t offset, Duration began, Duration ended) {
    return sequels.Note(object, offset, 100, MonotonicTime(began), MonotonicTime(ended));
  };
  EXPECT_FALSE(note("a", 0, 0ms, 20ms));
  EXPECT_FALSE(note("a", 100, 1ms, 21ms)) << "it ran beside the first";
  EXPECT_TRUE(note("a", 200, 22ms, 30ms));
  EXPECT_FALSE(note("b", 300, 31ms, 51ms));
  EXPECT_FALSE(note("a", 400, 31ms, 51ms));
  EXPECT_FALSE(note("a", 500, 200ms, 220ms)) << "it came too late";
}

}  // namespace
}  // namespace upwell
