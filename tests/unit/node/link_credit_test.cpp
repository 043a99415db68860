// How much credit a node gives, on a model of a link whose senders always have more.
#include "node/write/link_credit.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace upwell {
namespace {

struct ModelLink {
  double bytes_per_s = 1e9;
  double stream_bytes_per_s = 1e9;
  std::int64_t message_bytes = kMiB;
  bool has_buffers = true;  // Or else it drops what it cannot carry, and shows no queue.
  int slow_senders_in_four = 0;

  // Gives the least and the most messages under way, once the credit has settled.
  std::pair<std::int64_t, std::int64_t> Run() {
    std::pair<std::int64_t, std::int64_t> range(INT64_MAX, 0);
    for (int i = 0; i < 2000; ++i) {
      const std::int64_t streams = credit.bytes() / LinkCredit::ChargeFor(message_bytes);
      const double share = bytes_per_s / static_cast<double>(streams);
      const auto time_at = [&](double rate) {
        return Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(message_bytes) / rate));
      };
      const Duration alone = time_at(stream_bytes_per_s);
      const Duration sending = std::max(alone, time_at(share));
      const Duration start = i % 4 >= 4 - slow_senders_in_four ? 50ms : 1ms;
      credit.Note({.message_bytes = message_bytes,
                   .head_took = start + (has_buffers && i > 0 ? sending - alone : Duration()),
                   .took = start + sending,
                   .others_wait = true});
      if (i >= 1000) range = {std::min(range.first, streams), std::max(range.second, streams)};
    }
    return range;
  }

  LinkCredit credit{kGiB};
};

TEST(LinkCredit, LetsInEnoughSlowStreamsOfLargeMessagesToFillTheLink) {
  const auto [least, most] =
      ModelLink{.stream_bytes_per_s = 60e6, .message_bytes = 17 * kMiB}.Run();
  EXPECT_GE(least, 16);
  EXPECT_LE(most, 22);
}

TEST(LinkCredit, KeepsTheQueueOfAFullLinkShort) {
  EXPECT_LE((ModelLink{.bytes_per_s = 500e6}.Run().second), 12);  // 25 ms.
  EXPECT_EQ((ModelLink{.bytes_per_s = 100e6}.Run().second), 4);
}

TEST(LinkCredit, StopsGrowingOnAFullLinkThatShowsNoQueue) {
  EXPECT_LE((ModelLink{.bytes_per_s = 100e6, .has_buffers = false}.Run().second), 16);
}

TEST(LinkCredit, IsNotHeldDownBySendersThatAreSlowToStart) {
  EXPECT_GE((ModelLink{.stream_bytes_per_s = 50e6, .slow_senders_in_four = 3}.Run().first), 20);
}

// Hardly a head comes promptly, but they come too unevenly for a queue to be the cause.
TEST(LinkCredit, GrowsOnAMachineThatKeepsStalling) {
  LinkCredit credit(kGiB);
  credit.Note({.message_bytes = kMiB, .head_took = 1ms, .took = 200ms});
  for (int i = 0; i < 100; ++i) {
    const Duration head = 25ms + (i % 5) * 40ms;
    credit.Note({.message_bytes = kMiB,
                 .head_took = head,
                 .took = head + 100ms,
                 .others_wait = true,
                 .node_stalls = true});
  }
  EXPECT_GE(credit.bytes(), 32 * kMiB);
}

// Each stall of the node holds up a score of heads alike.
TEST(LinkCredit, DoesNotShrinkForAStallThatPasses) {
  LinkCredit credit(kGiB);
  for (int i = 0; i < 500; ++i) {
    const Duration head = i % 25 == 0 ? 1ms : 60ms;
    credit.Note({.message_bytes = kMiB,
                 .head_took = head,
                 .took = 130ms,
                 .others_wait = true,
                 .node_stalls = true});
  }
  EXPECT_GE(credit.bytes(), 32 * kMiB);
}

// Senders whose own links are full make the heads uneven too.
TEST(LinkCredit, TakesUnevenHeadsForAQueueUnlessItStallsItself) {
  LinkCredit credit(kGiB);
  credit.Note({.message_bytes = kMiB, .head_took = 1ms, .took = 200ms});
  for (int i = 0; i < 100; ++i) {
    const Duration head = 25ms + (i % 5) * 40ms;
    credit.Note({.message_bytes = kMiB, .head_took = head, .took = 200ms, .others_wait = true});
  }
  EXPECT_EQ(credit.bytes(), LinkCredit::kLeastBytes);
}

TEST(LinkCredit, StaysWithinItsMemory) {
  EXPECT_EQ((ModelLink{.stream_bytes_per_s = 10e6, .credit = LinkCredit(8 * kMiB)}.Run().second),
            8);
}

TEST(LinkCredit, BeginsABurstWithHalfOfWhatTheLastHadWhileWritersWaited) {
  ModelLink link{.stream_bytes_per_s = 10e6};
  link.Run();
  const std::int64_t reached = link.credit.bytes();
  for (int i = 0; i < 200; ++i)
    link.credit.Note({.message_bytes = kMiB, .head_took = 300ms, .took = 900ms});
  EXPECT_EQ(link.credit.bytes(), LinkCredit::kLeastBytes);
  link.credit.BeginBurst();
  EXPECT_EQ(link.credit.bytes(), reached / 2);
  for (int i = 0; i < 4; ++i) link.credit.BeginBurst();
  EXPECT_EQ(link.credit.bytes(), LinkCredit::kLeastBytes);
}

TEST(LinkCredit, FollowsALinkThatSlowsAndRecovers) {
  ModelLink link{.stream_bytes_per_s = 50e6};
  EXPECT_GE(link.Run().first, 20);
  link.bytes_per_s = 50e6;
  EXPECT_EQ(link.Run().second, 4);
  link.bytes_per_s = 1e9;
  EXPECT_GE(link.Run().first, 20);
}

}  // namespace
}  // namespace upwell
