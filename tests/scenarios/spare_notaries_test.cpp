// Panels of five, of which a reader needs any three. CMakeLists.txt names the deliberate bugs that
// the stories must catch.
#include <gmock/gmock.h>

#include "scenarios/court.h"

namespace upwell::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Each story runs with every choice of a bench.
class SpareNotaries : public testing::TestWithParam<int>, protected Court {
 protected:
  SpareNotaries() : Court(Scenario::Nodes(11), "", 1, /*sits=*/false, NodeLimits().spare_notaries) {
    others = WithSpares(others);
    spares.clear();
    std::array on_bench{false, false, true, true, true};
    for (int i = 0; i < GetParam(); ++i) std::ranges::next_permutation(on_bench);
    for (std::size_t i = 0; i < on_bench.size(); ++i)
      (on_bench.at(i) ? bench : spares).push_back(others.at(i));
    box = ChunkAwayFrom(bench);
  }

  // The reader holds cells. Its clock and those of the bench stop, and it hears no other notary.
  void FreezeWithBench() {
    Fetch(box);
    reader->process.Freeze();
    for (Machine* notary : bench) notary->process->Freeze();
    Maroon(bench);
    DeafenTo(spares);
  }
  void Thaw() {
    reader->process.Resume();
    for (Machine* notary : bench) notary->process->Resume();
  }

  std::vector<Machine*> bench;
  Box box;
};
INSTANTIATE_TEST_SUITE_P(AnyBench, SpareNotaries, testing::Range(0, 10));

TEST_P(SpareNotaries, TwoThatAReaderDoesNotHearCostItNothing) {
  DeafenTo(spares);
  Fetch(box);
  const Duration began = world.now();
  EXPECT_TRUE(IsThere());
  EXPECT_LT(world.now() - began, 2ms);
  Fetch(box);
  Write(box);
  EXPECT_FALSE(IsThere());
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(SpareNotaries, TwoThatDieTogetherCostNoBarrierAndNeedNoOperator) {
  box = ChunkAwayFrom(spares);
  world.Run(scenario.testbed.Flush());
  Fetch(box);
  for (Machine* notary : spares) scenario.cluster.PowerOff(*notary, 1h);
  EXPECT_TRUE(IsThere());
  EXPECT_LT(LongestRead(box, 500ms), 2ms);
  EXPECT_LT(Write(box), 3s);
  world.RunFor(4s);
  EXPECT_EQ(scenario.Notaries().size(), 5);
  EXPECT_EQ(Finish(), "");
}

TEST_P(SpareNotaries, AnOverwriteWaitsForABenchThatMayOnlyBePaused) {
  FreezeWithBench();
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(15s);
  Thaw();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_P(SpareNotaries, WordsAboutMostOfABenchAreNotEnough) {
  FreezeWithBench();
  world.RunFor(6s);
  for (const Machine* notary : {bench[0], bench[1]}) EXPECT_EQ(DeclareDead(notary).message(), "");
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(10s);
  Thaw();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_P(SpareNotaries, ABenchThatIsGoneNeedsTheOperatorsWord) {
  world.Run(scenario.testbed.Flush());
  for (Machine* notary : bench) scenario.cluster.PowerOff(*notary, 1h);
  const Future<Status> overwrite = scenario.Write(writer, box);
  world.RunFor(6s);
  ASSERT_TRUE(world.Run(admin.RefreshMap()).ok());
  EXPECT_FALSE(overwrite.ready());
  const std::string remedy = fmt::format("upwell drain --dead {} {} {}", bench[0]->index + 1,
                                         bench[1]->index + 1, bench[2]->index + 1);
  EXPECT_THAT(InStatus(&NodeStatus::problems), Contains(HasSubstr(remedy)));
  for (const Machine* notary : bench) EXPECT_EQ(DeclareDead(notary).message(), "");
  EXPECT_EQ(scenario.Await(overwrite).message(), "");
  EXPECT_EQ(Finish(), "");
}

TEST_P(SpareNotaries, APowerCutFromWhichOneDoesNotReturnNeedsNoOperator) {
  for (Machine& machine : scenario.cluster.machines)
    scenario.cluster.Reboot(machine, &machine == others[GetParam() % 5] ? 1h : Duration(1s));
  EXPECT_LT(Write(box), 15s);
  EXPECT_EQ(Finish(), "");
}

// Counts those of readers, and delays them.
struct Questions {
  explicit Questions(Scenario& scenario, Duration delay = {}) {
    scenario.world.datagrams().detain = [this, delay](const Process& from, const Process& to) {
      const bool asks = from.host().starts_with("reader");
      if (asks) ++by_seat[to.host()];
      return asks ? delay : Duration{};
    };
  }
  std::map<std::string, int> by_seat;
};

TEST(LargePanel, SharesTheReadersAndMissesNoOverwrite) {
  constexpr int kReaders = 40;
  Stage stage(Scenario::Nodes(40));
  stage.world.RunFor(2s);
  ASSERT_EQ(stage.scenario.Notaries().size(), 10);
  const Questions questions(stage.scenario);
  for (int i = 0; i < kReaders; ++i) {
    stage.reader = &stage.scenario.AddUser(fmt::format("reader{}", i));
    stage.process = std::make_shared<ProcessCommons>();
    stage.process->client = stage.reader->client;
    stage.Open(ReadAhead::Kind::kDeclared);
    stage.Fetch(stage.chunk);
    if (i % 2 == 0) stage.Write(stage.chunk);
    EXPECT_EQ(stage.IsThere(), i % 2 != 0);
    stage.process->client = nullptr;
  }
  EXPECT_EQ(questions.by_seat.size(), 10);
  // Each reader has asked twice, the first time to measure the round trip.
  for (const auto& [seat, count] : questions.by_seat) EXPECT_LT(count, 2 * kReaders * 3 / 4);
  stage.world.datagrams().detain = nullptr;
  EXPECT_EQ(stage.Finish(), "");
}

TEST(LateNotaries, GetHardlyMoreQuestionsAndSendNoReaderToTheNodes) {
  constexpr int kReads = 50;
  Court court(Scenario::Nodes(7), "", 1, /*sits=*/true, /*spares=*/2);
  court.world.network().host_links["reader"].latency = 1ms;
  court.LongestRead(court.chunk, 100ms);
  const Questions questions(court.scenario, 40ms);
  for (int i = 0; i < kReads; ++i) {
    court.Fetch(court.chunk);
    ASSERT_TRUE(court.IsThere()) << i;
  }
  for (const auto& [seat, count] : questions.by_seat) EXPECT_LE(count, kReads * 11 / 10);
  court.world.datagrams().detain = nullptr;
}

TEST(LossyNetwork, HeldCellsTakeOneRoundTripWithSparesAndFewWithout) {
  constexpr int kReads = 1000;
  constexpr Duration kRoundTrip = 2ms;
  for (const int spares : {0, 2}) {
    Court court(Scenario::Nodes(7), "", 1, /*sits=*/true, spares);
    court.world.network().host_links["reader"].latency = kRoundTrip / 2;
    court.LongestRead(court.chunk, 100ms);
    court.world.datagrams().loss_chance = 0.005;
    int late = 0;
    for (int i = 0; i < kReads; ++i) {
      court.Fetch(court.chunk);
      const Duration began = court.world.now();
      ASSERT_TRUE(court.IsThere()) << "read " << i << " with " << spares << " spares";
      late += court.world.now() - began > 2 * kRoundTrip ? 1 : 0;
    }
    EXPECT_LE(late, spares == 0 ? kReads / 20 : 0);
  }
}

}  // namespace
}  // namespace upwell::sim
