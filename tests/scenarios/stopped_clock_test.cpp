// A node wakes from a pause that stopped its clock, and hears of readers before it hears of the
// log. Each story also runs with its rule sabotaged, to show that it bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/users.h"
#include "client/read/fetch.h"
#include "client/write/write.h"
#include "scenarios/court.h"
#include "sim/cluster/fetcher.h"
#include "wire/holder_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

struct Pause {
  explicit Pause(bool of_committer, int spares = NodeLimits().spare_notaries)
      : scenario(Scenario::WithSpareNotaries(Nodes(), spares)) {
    std::int64_t column = 0;
    while ((scenario.Keepers(0, column).front() == &scenario.Committer()) != of_committer) ++column;
    owner = scenario.Keepers(0, column).front();
    chunk = {{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
    EXPECT_TRUE(scenario.Await(scenario.Read(regular, chunk)).ok());
  }

  void WakeSlowly() {
    scenario.Hold([this](const Message& m) {
      if (m.from == owner->host) return m.Calls<FollowMethod>();
      // A piece that comes late would leave an intent, and so force a barrier.
      if (m.to == owner->host && !m.Answers())
        return !m.from.starts_with("reader") && m.from != owner->host;
      // Other answers parse as one too, but begin with a flag or a time instead of a batch's size.
      pb::FollowResponse news;
      return m.to == owner->host && m.Answers() && news.ParseFromString(m.envelope.body) &&
             !news.batch_bytes().empty() && news.batch_bytes(0) > 1 && news.batch_bytes(0) < kMiB;
    });
    // Or else a barrier straight from etcd may overtake the peer's answer.
    scenario.cluster.log.conditions.latency = {20ms, 20ms};
    owner->process->Resume();
  }

  // Whether the cells that `reader` gets are those of the last write.
  bool ReadsFresh(User& reader) {
    const bool is_local = reader.process.host() == owner->host;
    owner->process->Freeze();
    if (is_local) reader.process.Freeze();
    EXPECT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("writer"), chunk)).ok());
    WakeSlowly();
    if (is_local) reader.process.Resume();
    const Future<Status> read = scenario.Read(reader, chunk);
    if (is_local) {  // Other nodes' answers to it are held up with those to the node.
      scenario.world.RunFor(200ms);
      scenario.Release();
    }
    EXPECT_EQ(scenario.Await(read).message(), "");
    scenario.Release();
    scenario.cluster.log.conditions = {};
    return scenario.Finish().empty();
  }

  User& RegularOnTheOwnersMachine() {
    User& local = scenario.AddUser(owner->host);
    EXPECT_TRUE(scenario.Await(scenario.Read(local, chunk)).ok());
    return local;
  }

  static NodeOptions Nodes() {
    NodeOptions options = Scenario::Nodes(4);
    options.tokens = {{"", Access::kNode}};  // So that any other token is looked up as a user's.
    return options;
  }

  Scenario scenario;
  User& regular = scenario.AddUser("reader1");
  User& newcomer = scenario.AddUser("reader2");
  Machine* owner = nullptr;
  Box chunk;
};

class StoppedClock : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OfTheCommitter, StoppedClock, testing::Bool());

TEST_P(StoppedClock, NeitherANewReaderNorARegularOneGetsOldCells) {
  for (const auto reader :
       {+[](Pause& p) { return &p.newcomer; }, +[](Pause& p) { return &p.regular; }}) {
    Pause pause(GetParam());
    EXPECT_TRUE(pause.ReadsFresh(*reader(pause)));
  }
}

TEST_P(StoppedClock, NorDoesOneThatWasPausedWithTheNode) {
  Pause pause(GetParam());
  EXPECT_TRUE(pause.ReadsFresh(pause.RegularOnTheOwnersMachine()));
}

TEST_P(StoppedClock, AUserWhoWasRevokedMeanwhileIsNotServed) {
  Pause pause(GetParam());
  World& world = pause.scenario.world;
  Client& admin = pause.scenario.testbed.client;
  ASSERT_TRUE(world.Run(AddUser(admin, {.name = "ann", .read = {""}}, "ann")).ok());
  User& ann = pause.scenario.AddUser("reader3", {.token = "ann"});
  const auto call = [&]() -> Task<Status> {
    const MonotonicTime deadline = Now() + 300ms;
    co_return (co_await ann.client->caller().Call<HintMethod>(pause.owner->address, {}, deadline))
        .status();
  };
  EXPECT_TRUE(pause.scenario.Await(Scenario::Start(ann, call())).ok());
  pause.owner->process->Freeze();
  ASSERT_TRUE(world.Run(RevokeUser(admin, "ann")).ok());
  pause.WakeSlowly();
  EXPECT_FALSE(pause.scenario.Await(Scenario::Start(ann, call())).ok());
  pause.scenario.Release();
}

TEST(Freshness, ACalmReadCostsNoBarrierHoweverSeldomItComes) {
  Pause pause(false);
  Scenario& scenario = pause.scenario;
  User& local = pause.RegularOnTheOwnersMachine();
  const std::int64_t before = scenario.Total("barrier_reads");
  for (User* reader : {&pause.regular, &pause.newcomer, &local}) {
    for (int i = 0; i < 5; ++i) {
      scenario.world.RunFor(5s);
      EXPECT_TRUE(scenario.Await(scenario.Read(*reader, pause.chunk)).ok());
    }
  }
  EXPECT_EQ(scenario.Total("barrier_reads"), before);
}

class FreshnessByPanel : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, FreshnessByPanel, EachPanel());

TEST_P(FreshnessByPanel, ASilentOrLateNotaryCostsNoWaitAndBarriersOnlyMeanwhile) {
  Pause pause(false, GetParam());
  Scenario& scenario = pause.scenario;
  const std::int64_t at_first = scenario.Total("barrier_reads");
  const std::vector<Machine*> notaries = scenario.Notaries();
  const bool has_spare = GetParam() > 0;
  ASSERT_EQ(notaries.size(), has_spare ? 4 : 3);
  for (const Duration delay : {Duration::max(), Duration(1s)}) {
    for (const Machine* notary : notaries) {
      const bool is_its_own = notary == pause.owner;
      scenario.world.datagrams().detain = [=](const Process& from, const Process& to) {
        return from.host() == notary->host && (&from == &to) == is_its_own ? delay : Duration{};
      };
      for (int i = 0; i < 3; ++i) {
        const Duration began = scenario.world.now();
        EXPECT_TRUE(scenario.Await(scenario.Read(pause.regular, pause.chunk)).ok());
        EXPECT_LT(scenario.world.now() - began, 5ms);
      }
    }
  }
  EXPECT_LE(scenario.Total("barrier_reads") - at_first, has_spare ? 0 : 2 * 3 * 3);  // One a read.
  scenario.world.datagrams().detain = nullptr;
  scenario.KeepReading(pause.regular, pause.chunk, 10ms);
  scenario.world.RunFor(100ms);
  const std::int64_t before = scenario.Total("barrier_reads");
  scenario.world.RunFor(1s);
  EXPECT_EQ(scenario.Total("barrier_reads"), before);
}

// A reader on one node's machine holds one of that node's chunks.
struct Holder {
  // Each letter is one node's machine, and its kernel.
  explicit Holder(std::string_view machines, std::string_view kernels = "",
                  const NodeOptions& options = {}, int index = 0)
      : scenario([&] {
          NodeOptions nodes = Scenario::Nodes(static_cast<int>(machines.size()));
          nodes.failure_timeout = options.failure_timeout;
          return nodes;
        }()),
        node(*std::next(scenario.cluster.machines.begin(), index)) {
    for (Machine& each : scenario.cluster.machines) {
      each.shared_name = machines.substr(each.index, 1);
      if (!kernels.empty()) each.boot_id = kernels.substr(each.index, 1);
      scenario.cluster.Kill(each, 0s);
      scenario.AwaitWhole();
    }
    scenario.world.RunFor(3s);
    scenario.AwaitWhole();
    for (std::int64_t tile = 0; scenario.Keepers(row, column).front() != &node; ++tile)
      std::tie(row, column) = std::pair(tile / 8, tile % 8);
    chunk = {{1, 2}, {2 * row, 2 * row + 2}, {2 * column, 2 * column + 2}};
    reader = &scenario.AddUser(node.host);
    writer = &scenario.AddUser("writer");
    process->client = reader->client;
    reader->handle.ahead = std::make_shared<ReadAhead>(
        reader->handle.reader, ReadAhead::Kind::kGuessed, std::make_unique<SimFetcher>(process));
    EXPECT_GT(Poll(), 20);
  }

  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() { process->client = nullptr; }

  // Gives how many of 30 reads were already there.
  std::int64_t Poll() {
    std::int64_t& hits = scenario.testbed.witness.outcomes["read: already there"];
    const std::int64_t before = hits;
    for (int i = 0; i < 30; ++i) {
      EXPECT_TRUE(scenario.Await(scenario.Read(*reader, chunk)).ok());
      scenario.world.RunFor(20ms);
    }
    return hits - before;
  }

  // Whether a read that begins as the machine wakes is fresh.
  bool SurvivesPause(const std::function<void()>& meanwhile) {
    const std::vector<Process*> paused = scenario.cluster.ProcessesBeside(node);
    for (Process* process : paused) process->Freeze();
    meanwhile();
    scenario.world.RunFor(1ms);
    const Future<Status> read = scenario.Read(*reader, chunk);
    reader->process.Resume();
    scenario.world.RunFor(1ms);
    for (Process* process : paused) process->Resume();
    std::ignore = scenario.Await(read);
    process->client = nullptr;
    return scenario.Finish().empty();
  }
  bool SurvivesOverwrite() {
    return SurvivesPause([&] { EXPECT_TRUE(scenario.Await(scenario.Write(*writer, chunk)).ok()); });
  }
  bool SurvivesDrop() {
    return SurvivesPause([&] {
      Task<Status> drop = scenario.testbed.witness.Drop(*writer->client, scenario.array, 1);
      EXPECT_TRUE(scenario.Await(Scenario::Start(*writer, std::move(drop))).ok());
    });
  }
  void AddTwoMachines() {
    for (int i = 0; i < 2; ++i) scenario.cluster.AddMachine();
  }

  Scenario scenario;
  Machine& node;
  std::int64_t row = 0;
  std::int64_t column = 0;
  Box chunk;
  std::shared_ptr<ProcessCommons> process = std::make_shared<ProcessCommons>();
  User* reader = nullptr;
  User* writer = nullptr;
};

// Nothing asks where the reader is, so this stands for a container or a second address too.
bool HeldCellsSurvivePause() { return Holder("abcd").SurvivesOverwrite(); }

// The node is not expelled.
bool HeldCellsSurviveDrop() {
  for (int index = 3;; --index) {
    Holder holder("abcd", "", {.failure_timeout = 5s}, index);
    // The successor of a committer would expel it.
    if (&holder.scenario.Committer() != &holder.node) return holder.SurvivesDrop();
  }
}

// The first machine still owns the chunk when it is paused, since the newcomers cannot mirror it.
bool CellsHeldBeforeAJoinSurvivePause() {
  Holder holder("aaa");
  Scenario& scenario = holder.scenario;
  scenario.world.Run(scenario.testbed.Flush());
  scenario.KeepReading(*holder.reader, holder.chunk, 20ms);
  scenario.Hold([](const Message& m) { return m.Calls<ListBlocksMethod>(); });
  holder.AddTwoMachines();
  scenario.world.RunFor(5s);
  EXPECT_EQ(scenario.Keepers(holder.row, holder.column).front(), &holder.node);
  User& writer = scenario.AddUser("writer2");  // It knows the newcomers.
  return holder.SurvivesPause([&] {
    scenario.Release();
    EXPECT_EQ(scenario.Await(scenario.Write(writer, holder.chunk)).message(), "");
  });
}

TEST(StoppedMachine, ItsReadersHoldCellsAndGetNoOldOnes) { EXPECT_TRUE(HeldCellsSurvivePause()); }

TEST(StoppedMachine, ItsReadersGetNoDroppedCells) { EXPECT_TRUE(HeldCellsSurviveDrop()); }

TEST(StoppedMachine, ContainersWithNamesOfTheirOwnDoNotMakeAQuorum) {
  EXPECT_TRUE(Holder("abcde", "xxxyz").SurvivesOverwrite());
}

TEST(StoppedMachine, ClonesOfOneKernelAreToldApartByName) {
  EXPECT_TRUE(Holder("abcd", "xxxx").Poll() > 20);
}

TEST(StoppedMachine, CellsHeldBeforeOthersJoinedAreNotOld) {
  EXPECT_TRUE(CellsHeldBeforeAJoinSurvivePause());
}

TEST(StoppedMachine, ThatIsAloneIsNotReplacedByNewcomers) {
  Holder holder("aa");
  holder.scenario.world.Run(holder.scenario.testbed.Flush());
  EXPECT_TRUE(holder.SurvivesPause([&] {
    holder.AddTwoMachines();
    EXPECT_FALSE(holder.scenario.LogsWithin(20s, &pb::Record::has_lead));
  }));
}

// Newcomers that come later do not even start, for want of a member that has seen the log's end.
bool HeldCellsSurviveATakeover() {
  Holder holder("aa");
  holder.scenario.world.Run(holder.scenario.testbed.Flush());
  holder.AddTwoMachines();
  for (int i = 0; i < 2; ++i) holder.scenario.AwaitRecord(&pb::Record::has_register_member);
  holder.scenario.world.RunFor(100ms);
  return holder.SurvivesPause([&] {
    Scenario& scenario = holder.scenario;
    EXPECT_TRUE(scenario.LogsWithin(20s, &pb::Record::has_lead));
    User& writer = scenario.AddUser("writer2");  // It knows the newcomers.
    Task<Status> drop = scenario.testbed.witness.Drop(*writer.client, scenario.array, 1);
    EXPECT_EQ(scenario.Await(Scenario::Start(writer, std::move(drop))).message(), "");
    scenario.world.RunFor(20s);
  });
}

TEST(StoppedMachine, ThatIsAloneGivesNoOldCellsOnceNewcomersHaveTakenOver) {
  EXPECT_TRUE(HeldCellsSurviveATakeover());
}

// As when one container is checkpointed.
TEST(OneMachine, ANodeThatIsPausedAloneGivesNoOldCells) {
  Holder holder("aaaa", "xxxx");
  holder.node.shared_name = holder.node.boot_id = "";  // The node has registered the others.
  EXPECT_TRUE(holder.SurvivesOverwrite());
}

TEST(OneMachine, ItsReadersHoldCellsWithNoBarrier) {
  Holder holder("aaa", "xxx");
  const std::int64_t before = holder.scenario.Total("barrier_reads");
  EXPECT_EQ(holder.Poll(), 30);
  EXPECT_EQ(holder.scenario.Total("barrier_reads"), before);
}

// Two nodes of one machine wake together, and hear only each other and a reader elsewhere.
bool NodesOfOneMachineGiveFreshCells() {
  Holder holder("aaabc");
  Scenario& scenario = holder.scenario;
  User& remote = scenario.AddUser("remote");
  const std::vector<Process*> paused = scenario.cluster.ProcessesBeside(holder.node);
  const auto is_paused = [&](const std::string& host) {
    return std::ranges::count(paused, host, &Process::host) > 0;
  };
  for (Process* process : paused) process->Freeze();
  scenario.Hold([&](const Message& m) {
    if (m.from == "remote") return !is_paused(m.to);  // So that it asks only them.
    return is_paused(m.from) != is_paused(m.to) && m.to != "remote";
  });
  scenario.world.datagrams().detain = [&](const Process& from, const Process& to) {
    return is_paused(from.host()) != is_paused(to.host()) ? Duration::max() : Duration{};
  };
  EXPECT_TRUE(scenario.Await(scenario.Write(*holder.writer, holder.chunk)).ok());
  for (const Process* process : paused)
    scenario.world.network().Cut(process->host(), SimLogStore::kHost);
  for (Process* process : paused) process->Resume();
  const Future<Status> read = scenario.Read(remote, holder.chunk);
  scenario.world.RunFor(400ms);
  scenario.Release();
  scenario.world.datagrams().detain = nullptr;
  scenario.world.network().HealAll();
  std::ignore = scenario.Await(read);
  return scenario.Finish().empty();
}

TEST(StoppedMachine, ItsNodesDoNotConfirmEachOther) {
  EXPECT_TRUE(NodesOfOneMachineGiveFreshCells());
}

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, StoppedClock) {
  const absl::Cleanup mend = [] { active_sabotage.clear(); };
  active_sabotage = "ignore-marks";
  {
    Pause pause(false);
    EXPECT_FALSE(pause.ReadsFresh(pause.regular));
  }
  EXPECT_FALSE(HeldCellsSurvivePause());
  EXPECT_FALSE(CellsHeldBeforeAJoinSurvivePause());
  active_sabotage = "drop-without-note";
  EXPECT_FALSE(HeldCellsSurviveDrop());
  active_sabotage = "ignore-marks";
  EXPECT_FALSE(HeldCellsSurviveATakeover());
  active_sabotage = "hear-one-notary";
  EXPECT_FALSE(NodesOfOneMachineGiveFreshCells());
}
#endif

}  // namespace
}  // namespace upwell::sim
