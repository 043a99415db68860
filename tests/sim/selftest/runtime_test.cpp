// The simulated world does what its faults say, so that the tests built on it can fail.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "sim/runtime/disk.h"
#include "sim/runtime/log_store.h"
#include "sim/runtime/world.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kPage = FileImage::kPageBytes;

Bytes Page(char fill) {
  const Bytes page = Bytes::AllocateAligned(kPage);
  std::fill_n(page.mutable_data(), kPage, static_cast<std::byte>(fill));
  return page;
}

Task<> Tick(int& ticks) {
  for (;; ++ticks) co_await Sleep(1s);
}

TEST(World, ClocksDriftAndPausedOrKilledProcessesDoNotRun) {
  World world;
  int ticks = 0;
  Process& fast = world.Start("a", 1.05);
  fast.Spawn(Tick(ticks));
  world.RunFor(100s + 1ms);
  EXPECT_EQ(ticks, 105);
  fast.Pause();
  world.RunFor(100s);
  EXPECT_EQ(ticks, 105);
  fast.Resume();
  world.RunFor(1ms);
  EXPECT_EQ(ticks, 106);
  fast.Kill();
  world.RunFor(100s);
  EXPECT_EQ(ticks, 106);
}

TEST(World, AFrozenProcessLosesTheTimeAndFindsItsMessagesWaiting) {
  World world;
  world.network().conditions.latency = {1s, 1s};
  Process& guest = world.Start("guest");
  const auto listener = *guest.network().Listen("guest:1");
  const auto near = *world.Run(world.runtime().network().Connect("guest:1"));
  const auto far = *world.Run(listener->Accept());
  MonotonicTime heard = kNever;
  const auto hear = [&]() -> Task<> {
    EXPECT_TRUE((co_await far->ReceiveHead()).ok());
    heard = Now();
  };
  guest.Spawn(hear());
  near->Send("news", {}, nullptr);
  world.RunFor(1ms);

  const MonotonicTime before = guest.Now();
  guest.Freeze();
  world.RunFor(100s);
  guest.Resume();
  world.RunFor(1ms);
  EXPECT_EQ(heard, before);
  EXPECT_EQ(guest.Now(), before + 1ms);
}

TEST(SimNetwork, AThinLinkIsSharedAndSmallMessagesPassLargeOnes) {
  World world;
  Process& server = world.Start("server");
  const auto listener = *server.network().Listen("server:1");
  world.network().host_links["server"].bytes_per_s = kMiB;
  std::vector<std::unique_ptr<Connection>> near;
  std::vector<std::unique_ptr<Connection>> far;
  for (const std::int64_t bytes : {kMiB, kMiB, std::int64_t{1}}) {
    near.push_back(*world.Run(world.runtime().network().Connect("server:1")));
    far.push_back(*world.Run(listener->Accept()));
    far.back()->Send("", {Bytes::Copy(std::string(bytes, 'x'))}, nullptr);
  }
  ASSERT_TRUE(world.Run(near[2]->ReceiveHead()).ok());
  EXPECT_LT(world.now(), 100ms);
  ASSERT_TRUE(world.Run(near[1]->ReceiveHead()).ok());
  EXPECT_NEAR(Seconds(world.now()), 2, 0.01);
}

TEST(SimDisk, PowerLossKeepsSyncedBytesAndLosesOrTearsTheRest) {
  std::set<std::string> fates;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    World world(seed);
    SimDisk disk(world);
    const std::shared_ptr<File> file = *world.Run(disk.Open("f"));
    ASSERT_TRUE(world.Run(file->Write(0, Page('a'))).ok());
    ASSERT_TRUE(world.Run(file->Sync()).ok());
    ASSERT_TRUE(world.Run(file->Write(kPage, Page('b'))).ok());
    disk.AfterPowerLoss();
    EXPECT_EQ(world.Run(file->Read(0, kPage))->text(), Page('a').text());
    const Bytes rest = *world.Run(file->Read(kPage, kPage));
    if (rest.empty()) {
      fates.insert("lost");
    } else {
      fates.insert(rest.text() == Page('b').text() ? "kept" : "torn");
    }
  }
  EXPECT_EQ(fates, (std::set<std::string>{"kept", "lost", "torn"}));
}

TEST(SimNetwork, ACutHoldsMessagesOneWayAndAKillEndsTheConnection) {
  World world;
  Process& server = world.Start("server");
  const auto listener = *server.network().Listen("server:1");
  auto near = *world.Run(world.runtime().network().Connect("server:1"));
  const auto far = *world.Run(listener->Accept());

  world.network().Cut("server", "test");
  near->Send("there", {}, nullptr);
  far->Send("back", {Bytes::Copy("ce"), Bytes::Copy("lls")}, nullptr);
  std::string heard;
  const auto hear = [&]() -> Task<> {
    heard = (co_await far->ReceiveHead())->head;
    heard += (co_await far->ReceiveHead()).ok() ? " more" : " end";
  };
  server.Spawn(hear());
  world.After(5s, [&] { world.network().HealAll(); });
  EXPECT_EQ(world.Run(near->ReceiveHead())->head, "back");
  EXPECT_EQ(world.Run(near->ReceiveCells())->text(), "cells");
  EXPECT_GE(world.now(), 5s);

  near.reset();
  world.RunFor(1s);
  EXPECT_EQ(heard, "there end");
}

TEST(SimLogStore, AFailedAppendCanTakeEffectLater) {
  World world;
  SimLogStore log(world);
  log.conditions = {.lost_request_chance = 1, .late_chance = 1, .lateness = {5s, 5s}};
  EXPECT_EQ(world.Run(log.Append(1, "late")).code(), Code::kUnavailable);
  log.conditions = {};
  EXPECT_EQ(*world.Run(log.Barrier()), 0);
  world.RunFor(5s);
  EXPECT_FALSE(*world.Run(log.Append(1, "other")));
  EXPECT_EQ(*world.Run(log.Read(1)), std::vector<std::string>{"late"});
}

}  // namespace
}  // namespace upwell::sim
