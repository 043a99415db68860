// State that threads share.
#include "client/cluster/guarded.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

TEST(GuardedDeathTest, NestingFailsACheck) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Guarded<int> outer(1);
  const Guarded<int> inner(2);
  const auto value = [](int held) { return held; };
  EXPECT_EQ(outer.With(value) + inner.With(value), 3);
  EXPECT_DEATH(outer.With([&](int) { return inner.With(value); }), "within another");
}

}  // namespace
}  // namespace upwell
