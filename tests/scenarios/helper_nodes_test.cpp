// What helper nodes ask of the members that serve a hot step, when those are busy or silent.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

class HelperNodes : public testing::Test {
 protected:
  explicit HelperNodes(int shards = 5) : scenario_(EveryReaderIsACrowd(shards)) {}

  static NodeOptions EveryReaderIsACrowd(int shards) {
    NodeOptions options = Scenario::Nodes(5);
    options.least_crowd = 1;
    options.prefetch = "off";
    options.shards = shards;
    return options;
  }

  // Holds what matches, and notes whether helpers were used and whether one gave up.
  void Watch(const std::function<bool(const Message&)>& hold) {
    scenario_.Hold([this, hold](const Message& m) {
      fetched_ |= m.Calls<FetchImagesMethod>();
      checked_ |= m.Calls<CheckImagesMethod>();
      gave_up_ |= m.Answers() && m.to == "reader" && m.envelope.code != Code::kOk;
      return hold(m);
    });
  }

  Duration TimeARead() {
    const Duration began = scenario_.world.now();
    EXPECT_TRUE(scenario_.Await(scenario_.Read(reader_, scenario_.whole_step)).ok());
    return scenario_.world.now() - began;
  }

  void LeaveOnlyInTheArchive() {
    scenario_.world.Run(scenario_.testbed.Flush());
    EXPECT_TRUE(scenario_.world.Run(Evict(scenario_.testbed.client, true)).ok());
  }

  bool fetched_ = false;
  bool checked_ = false;
  bool gave_up_ = false;
  Scenario scenario_;
  User& reader_ = scenario_.AddUser("reader");
};

TEST_F(HelperNodes, WaitForAnOwnerThatIsSlowButAlive) {
  LeaveOnlyInTheArchive();
  scenario_.cluster.archive.conditions.latency = {600ms, 600ms};
  Watch([](const Message&) { return false; });
  EXPECT_GT(TimeARead(), 1s);
  EXPECT_TRUE(fetched_);
  EXPECT_FALSE(gave_up_);
  scenario_.cluster.archive.conditions = {};
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(HelperNodes, SoonSendTheReaderBackIfTheyCannotReachTheOwner) {
  LeaveOnlyInTheArchive();
  Watch([](const Message& m) { return m.Calls<FetchImagesMethod>() || m.Calls<PollMethod>(); });
  EXPECT_LT(TimeARead(), 1s);
  EXPECT_TRUE(gave_up_);
  scenario_.Release();
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(HelperNodes, GiveUpTheirCopiesToAnEviction) {
  TimeARead();
  LeaveOnlyInTheArchive();
  Watch([](const Message&) { return false; });
  TimeARead();
  EXPECT_TRUE(fetched_);
  EXPECT_FALSE(checked_);
}

class HelpersOfOneOwner : public HelperNodes {
 protected:
  HelpersOfOneOwner() : HelperNodes(/*shards=*/1) {}
};

TEST_F(HelpersOfOneOwner, HaveTheirCopiesCheckedWithoutTheOwnerLoadingThem) {
  TimeARead();
  scenario_.world.Run(scenario_.testbed.Flush());
  const Machine& owner = *scenario_.Keepers().front();
  pb::EvictRequest evict;
  evict.set_disk(true);
  Caller& caller = scenario_.testbed.client.caller();
  ASSERT_TRUE(scenario_.world.Run(caller.Call<EvictMethod>(owner.address, evict, kNever)).ok());
  Watch([](const Message&) { return false; });
  const auto loaded_bytes = [this] {
    const auto status = scenario_.world.Run(GetStatus(scenario_.testbed.client));
    std::int64_t bytes = 0;
    for (const NodeStatus& node : status->nodes) bytes += node.counters.at("loaded_bytes");
    return bytes;
  };
  const std::int64_t before = loaded_bytes();
  TimeARead();
  EXPECT_TRUE(checked_);
  // A fifth of the tiles have their owner for a helper, which must load them to answer.
  EXPECT_LT(loaded_bytes() - before, scenario_.whole_step.cell_count() * kValueBytes / 2);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST(HotStep, AnOwnerThatKeepsUpAnswersAFirstCrowdAndSpreadsItsNextReads) {
  Scenario scenario(Scenario::Nodes(5));
  std::vector<User*> crowd(40);
  for (std::size_t i = 0; i < crowd.size(); ++i)
    crowd[i] = &scenario.AddUser(fmt::format("r{}", i));
  bool helped = false;
  scenario.Hold([&](const Message& m) {
    helped |= m.Calls<FetchImagesMethod>();
    return false;
  });
  const auto read_in_turn = [&] {
    for (User* user : crowd)
      EXPECT_TRUE(scenario.Await(scenario.Read(*user, scenario.one_chunk)).ok());
  };
  read_in_turn();
  EXPECT_FALSE(helped);
  read_in_turn();
  EXPECT_TRUE(helped);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(HotStep, ASweepOverStepsOnDifferentNodesNeedsNoHelpers) {
  Scenario scenario(Scenario::Nodes(3), 1,
                    {.name = "ocean",
                     .shape = {2, 10, 16},
                     .chunks = {1, 5, 8},
                     .dims = {"time", "y", "x"},
                     .partition = {"time"}});
  for (const Duration stay : {80ms, 3000ms}) {
    const auto reader = scenario.AddUser(fmt::format("r{}", stay.count())).handle.reader->Sibling();
    const std::vector<std::int64_t> shape{9, 10, 16};
    reader->BeforeRead(scenario.array.Slab(0, 1), shape, MonotonicTime(1min));
    reader->NoteAdvice(scenario.array.Slab(0, 1), 2);
    reader->BeforeRead(scenario.array.Slab(1, 2), shape, MonotonicTime(1min + stay));
    EXPECT_EQ(reader->SpreadFor(scenario.array.Slab(1, 2)), stay < 1s ? 0 : 2);
  }
}

}  // namespace
}  // namespace upwell::sim
