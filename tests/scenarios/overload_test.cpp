// Clients that ask for too much, fall silent or die must not hold up the others.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/read/fetch.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;

// Each step is 64 KiB, in 32 chunks.
ArraySpec Maps() {
  return {.name = "ocean",
          .shape = {2, 128, 64},
          .chunks = {1, 16, 16},
          .dims = {"time", "y", "x"},
          .partition = {"y", "x"}};
}

NodeOptions SmallDisks() {
  NodeOptions options = Scenario::Nodes(3);
  options.disk_bytes = 256 * kKiB;
  return options;
}

ClusterStatus StatusOfCrowd(Scenario& scenario) {
  return *scenario.world.Run(GetStatus(scenario.testbed.client));
}

std::int64_t Total(Scenario& scenario, const std::string& counter) {
  std::int64_t total = 0;
  for (NodeStatus& node : StatusOfCrowd(scenario).nodes) total += node.counters[counter];
  return total;
}

// Leaves only the index in memory, and has each read from the archive take twice `each_way`.
void GoCold(Scenario& scenario, User& user, Duration each_way) {
  scenario.world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, true)).ok());
  ASSERT_TRUE(scenario.Await(scenario.Read(user, scenario.array.Slab(0, 2))).ok());
  scenario.world.RunFor(1s);
  ASSERT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, true)).ok());
  scenario.cluster.archive.conditions.latency = {each_way, each_way};
}

Duration TimeOf(Scenario& scenario, const Future<Status>& outcome) {
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(outcome).message(), "");
  return scenario.world.now() - began;
}

Task<> FetchAsGuess(User& user, Box box) {
  const Reader& reader = *user.handle.reader;
  std::vector<std::byte> cells(box.cell_count() * reader.layout().cell_bytes());
  ReadBuffer buffer(reader.layout(), std::span(&box, 1), cells.data());
  buffer.is_guess = true;
  std::ignore = co_await Fetch(*user.client, reader, buffer, {}, {});
}

TEST(Overload, AGuessThatIsCalledOffLeavesItsChunkOnTheDisk) {
  NodeOptions options = Scenario::Nodes(3);
  options.prefetch = "off";
  Scenario scenario(options);
  User& guesser = scenario.AddUser("guesser");
  User& reader = scenario.AddUser("reader");
  GoCold(scenario, reader, 100ms);
  guesser.process.Spawn(FetchAsGuess(guesser, scenario.one_chunk));
  scenario.world.RunFor(80ms);
  guesser.process.Kill();
  scenario.world.RunFor(1s);
  EXPECT_EQ(Total(scenario, "cancelled_requests"), 1);
  EXPECT_LT(TimeOf(scenario, scenario.Read(reader, scenario.one_chunk)), 100ms);
  scenario.cluster.archive.conditions = {};
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Overload, ASharedLoadOutlivesTheReaderThatBeganIt) {
  NodeOptions options = Scenario::Nodes(3);
  options.prefetch = "off";
  Scenario scenario(options);
  User& first = scenario.AddUser("first", {.name = "first"});
  User& second = scenario.AddUser("second", {.name = "second"});
  GoCold(scenario, second, 500ms);
  std::ignore = scenario.Read(first, scenario.one_chunk);
  scenario.world.RunFor(600ms);
  const Future<Status> read = scenario.Read(second, scenario.one_chunk);
  scenario.world.RunFor(100ms);
  first.process.Kill();
  EXPECT_LT(TimeOf(scenario, read), 400ms);
  EXPECT_EQ(Total(scenario, "cancelled_requests"), 1);
  scenario.cluster.archive.conditions = {};
  EXPECT_EQ(scenario.Finish(), "");
}

// Both steps are on the disks alone. Then all disks stop, under a read of the first step.
class StuckDisks : public testing::Test {
 protected:
  static constexpr Duration kPause = 3s;

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(3);
    options.prefetch = "off";
    return options;
  }

  StuckDisks() {
    GoCold(scenario_, reader_, 1ms);
    TimeOf(scenario_, scenario_.Read(reader_, scenario_.array.Slab(0, 2)));
    scenario_.world.RunFor(2s);
    EXPECT_TRUE(scenario_.world.Run(Evict(scenario_.testbed.client, false)).ok());
    for (Machine& machine : scenario_.cluster.machines) machine.disk.PauseReads(kPause);
    std::ignore = scenario_.Read(scenario_.AddUser("first"), scenario_.array.Slab(0, 1));
    scenario_.world.RunFor(300ms);
  }

  Duration TimeOfSecondStep() {
    return TimeOf(scenario_, scenario_.Read(reader_, scenario_.array.Slab(1, 2)));
  }

  Scenario scenario_{Options(), 1, Maps()};
  User& reader_ = scenario_.AddUser("reader");
};

TEST_F(StuckDisks, ArePassedByWayOfTheArchiveUntilTheyRecover) {
  EXPECT_LT(TimeOfSecondStep(), kPause / 10);
  scenario_.world.RunFor(2 * kPause);
  const auto read_from_archive = [&] {
    const std::int64_t before = Total(scenario_, "archive_read_bytes");
    EXPECT_TRUE(scenario_.world.Run(Evict(scenario_.testbed.client, false)).ok());
    TimeOf(scenario_, scenario_.Read(reader_, scenario_.array.Slab(0, 2)));
    return Total(scenario_, "archive_read_bytes") - before;
  };
  read_from_archive();  // It may take a few loads to show that the disks are quick again.
  EXPECT_EQ(read_from_archive(), 0);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(StuckDisks, StillServeIfTheArchiveHangsToo) {
  scenario_.cluster.archive.conditions.latency = {20s, 20s};
  EXPECT_LT(TimeOfSecondStep(), 2 * kPause);
  scenario_.cluster.archive.conditions = {};
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST(Overload, AHungArchiveStopsOnlyColdReadsAndIsReported) {
  NodeOptions options = Scenario::Nodes(3);
  options.memory_bytes = 256 * kKiB;
  options.prefetch = "off";
  Scenario scenario(options, 1, Maps());
  User& warm = scenario.AddUser("warm", {.name = "warm"});
  GoCold(scenario, warm, 1ms);
  ASSERT_TRUE(scenario.Await(scenario.Read(warm, scenario.array.Slab(0, 1))).ok());
  scenario.cluster.archive.conditions.latency = {20s, 20s};
  User& cold = scenario.AddUser("cold", {.timeout = 60s, .name = "cold"});
  for (int i = 0; i < 50; ++i) std::ignore = scenario.Read(cold, scenario.array.Slab(1, 2));
  scenario.world.RunFor(5s);

  EXPECT_LT(TimeOf(scenario, scenario.Read(warm, scenario.array.Slab(0, 1))), 50ms);
  ASSERT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, false)).ok());
  EXPECT_LT(TimeOf(scenario, scenario.Read(warm, scenario.array.Slab(0, 1))), 500ms);
  const NodeStatus node = StatusOfCrowd(scenario).nodes.front();
  EXPECT_THAT(node.problems, testing::Contains(HasSubstr("the archive hangs")));
  EXPECT_EQ(std::ranges::find(node.loads, "cold", &ClientLoad::client)->running, 50);

  cold.process.Kill();
  scenario.world.RunFor(1s);
  EXPECT_EQ(Total(scenario, "cancelled_requests"), 3 * 50);
  scenario.cluster.archive.conditions = {};
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Overload, LargeWritesThatOverfillTheDisksAllFinish) {
  Scenario scenario(SmallDisks(), 1, Maps());
  scenario.cluster.archive.conditions.latency = {50ms, 50ms};
  User& small = scenario.AddUser("small", {.name = "small"});
  std::vector<Future<Status>> writes;
  std::vector<User*> writers(24);
  for (int i = 0; User * &writer : writers) {
    const std::string name = fmt::format("w{}", i++);
    writer = &scenario.AddUser(name, {.timeout = 5s, .message_bytes = 4 * kKiB, .name = name});
  }
  for (User* writer : writers) writes.push_back(scenario.Write(*writer, scenario.array.Slab(0, 1)));
  while (!std::ranges::all_of(writes, &Future<Status>::ready)) {
    EXPECT_LT(TimeOf(scenario, scenario.Write(small, scenario.one_chunk)), 1s);
    scenario.world.RunFor(1s);
  }
  for (const Future<Status>& write : writes) EXPECT_EQ(write.value().message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// The writers' commits are on their way when their members give them up.
TEST(Overload, SilentWritersGiveWayAndStartAgainWhenTheyReturn) {
  Scenario scenario(SmallDisks(), 1, Maps());
  scenario.world.Run(scenario.testbed.Flush());
  User& other = scenario.AddUser("other", {.message_bytes = 4 * kKiB, .name = "other"});
  std::vector<Future<Status>> writes;
  std::set<std::string> silent;
  scenario.Hold([&](const Message& message) {
    if (message.from != "other" && message.Calls<CommitMethod>()) silent.insert(message.from);
    return silent.contains(message.from);
  });
  for (int i = 0; i < 3; ++i) {
    User& writer = scenario.AddUser(fmt::format("w{}", i), {.message_bytes = 4 * kKiB});
    writes.push_back(scenario.Write(writer, scenario.array.Slab(0, 1)));
    scenario.world.RunFor(200ms);
  }
  EXPECT_LT(TimeOf(scenario, scenario.Write(other, scenario.array.Slab(0, 2))), 1s);
  EXPECT_GT(Total(scenario, "silent_writes"), 0);
  scenario.Release();
  for (const Future<Status>& write : writes) EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
