// How far a reader guesses, and how that yields to full cores and busy disks.
#include "client/ahead/slice_queue.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

// It has read slices of 2 MiB three times a second, and all were foreseen.
SliceQueue SweepOf(int reads) {
  SliceQueue queue;
  MonotonicTime now{1h};
  for (int i = 0; i < reads; ++i, now += 333ms) {
    queue.schedule.BeginRead(now);
    queue.schedule.EndRead(now);
  }
  queue.guessing = true;
  queue.hits_in_a_row = reads - 1;
  queue.last_bytes = 2 * kMiB;
  return queue;
}

TEST(SliceQueue, AnOpeningMakesOneGuessWhileGuessesAreLate) {
  SliceQueue queue = SweepOf(1);
  queue.opening = Box{{0, 1}};
  EXPECT_EQ(queue.Depth(), SliceQueue::kOpeningSlices);
  queue.guesses_are_late = true;
  EXPECT_EQ(queue.Depth(), 1);
}

TEST(SliceQueue, LargeSlicesTravelTogetherUnlessGuessesWaitForLoads) {
  SliceQueue queue = SweepOf(10);
  EXPECT_EQ(queue.schedule.Batch(queue.last_bytes), 3);
  EXPECT_GT(queue.Depth(), 3);
  EXPECT_EQ(queue.schedule.Batch(kFullGuessBatchBytes), 1);
  queue.schedule.NoteWaitsForLoads(true);
  EXPECT_EQ(queue.schedule.Batch(queue.last_bytes), 1);
}

TEST(SliceQueue, SmallSlicesAreGuessedLessFarWhileDisksQueue) {
  SliceQueue queue = SweepOf(10);
  queue.last_bytes = kKiB;
  EXPECT_GT(queue.Depth(), 3);
  queue.disks_queue = true;
  EXPECT_EQ(queue.Depth(), 2);
}

}  // namespace
}  // namespace upwell
