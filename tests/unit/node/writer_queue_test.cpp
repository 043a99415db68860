#include "node/committer/writer_queue.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

constexpr WriteId kEarlyWrite{1, 1};
constexpr WriteId kLateWrite{2, 2};

TEST(WriterQueue, RoomGoesToTheWriterThatHasWaitedLongest) {
  WriterQueue queue;
  const MonotonicTime start;
  EXPECT_FALSE(queue.Admit(kEarlyWrite, /*has_room=*/false, start));
  EXPECT_FALSE(queue.Admit(kEarlyWrite, /*has_room=*/false, start + 5s));
  EXPECT_FALSE(queue.Admit(kLateWrite, /*has_room=*/true, start + 5100ms));
  EXPECT_TRUE(queue.Admit(kEarlyWrite, /*has_room=*/true, start + 5200ms));
  EXPECT_TRUE(queue.Admit(kLateWrite, /*has_room=*/true, start + 5300ms));
}

TEST(WriterQueue, ASilentWriterHoldsNobodyUpButKeepsItsPlace) {
  WriterQueue queue;
  const MonotonicTime start;
  EXPECT_FALSE(queue.Admit(kEarlyWrite, /*has_room=*/false, start));
  EXPECT_FALSE(queue.Admit(kEarlyWrite, /*has_room=*/false, start + 5s));
  EXPECT_TRUE(queue.Admit(kLateWrite, /*has_room=*/true, start + 7s));
  EXPECT_FALSE(queue.Admit(kEarlyWrite, /*has_room=*/false, start + 8s));
  EXPECT_FALSE(queue.Admit({3, 3}, /*has_room=*/true, start + 8100ms));
}

}  // namespace
}  // namespace upwell
