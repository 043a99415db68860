// What status, top and the page say.
#include "report/dashboard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/time.h"

namespace upwell {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;
using ::testing::StartsWith;

ClusterStatus TwoNodes() {
  return {.nodes = {{.id = 1, .pid = 11, .state = "up", .counters = {{"reads", 100}}},
                    {.id = 2, .pid = 12, .state = "up", .counters = {{"reads", 100}}}},
          .shards = 8,
          .shortage = Shortage::kMachines};
}

TEST(Health, SaysWhenAllIsWell) {
  const Health health = Judge(TwoNodes());
  EXPECT_TRUE(health.healthy);
  EXPECT_THAT(health.sentences, ElementsAre(StartsWith("The data is safe"),
                                            "It cannot take the failure of another machine, since "
                                            "writes need two, or three without the archive.",
                                            HasSubstr("every acknowledged write")));
}

TEST(Health, AMissingThirdCopyIsSafeButNotHealthy) {
  ClusterStatus status = TwoNodes();
  status.copies = 3;
  status.shards_short_of_copies = 8;
  const Health health = Judge(status);
  EXPECT_TRUE(health.safe);
  EXPECT_FALSE(health.healthy);
  EXPECT_THAT(health.sentences.front(), HasSubstr("8 of 8 shards lack their third copy"));
}

TEST(Health, NamesNodesForWhichNoShardIsLeft) {
  ClusterStatus status = TwoNodes();
  status.shards = status.nodes[0].shards_owned = 1;
  EXPECT_THAT(Judge(status).sentences, Contains(StartsWith("Node 2 owns no shard")));
  EXPECT_THAT(StatusJson(status), HasSubstr(R"("nodes_without_work":[2])"));
}

TEST(Health, SaysWhatIsMissingAndWhatIsBehind) {
  ClusterStatus status = TwoNodes();
  status.shards_with_one_copy = 8;
  status.nodes[0].counters["backlog_bytes_now"] = 3 << 20;
  status.nodes[1] = {.id = 2, .state = "down"};
  const Health health = Judge(status);
  EXPECT_FALSE(health.safe);
  EXPECT_THAT(health.sentences, ElementsAre(StartsWith("AT RISK: 8 of 8 shards"), "Node 2 is down.",
                                            HasSubstr("behind by 3.0 MiB")));
}

TEST(Health, CopiesOnOneMachineAreNeverSafeButHoldNoUpgradeUp) {
  ClusterStatus status = TwoNodes();
  status.shards_on_one_machine = 2;
  EXPECT_FALSE(Judge(status).healthy);
  EXPECT_FALSE(Judge(status).settled);
  status.before_05 = true;
  EXPECT_TRUE(Judge(status).settled);
  EXPECT_FALSE(Judge(status).healthy);
  EXPECT_FALSE(Judge(status).safe);
  EXPECT_THAT(Judge(status).sentences, Contains(HasSubstr("once every node is upgraded")));
}

TEST(Health, AHiddenHostIsNotSafeAmongSeveralMachinesButHoldsNoUpgradeUp) {
  ClusterStatus status = TwoNodes();
  status.nodes[1].counters["host_hidden_now"] = 1;
  EXPECT_FALSE(Judge(status).safe);
  EXPECT_FALSE(Judge(status).healthy);
  EXPECT_TRUE(Judge(status).settled);
  EXPECT_THAT(Judge(status).sentences.front(), StartsWith("AT RISK: Node 2 may share a host"));
  status.on_one_machine = true;
  EXPECT_TRUE(Judge(status).healthy);
}

TEST(Health, ARackWithMostOfEtcdIsNotHealthyButHoldsNoUpgradeUp) {
  ClusterStatus status = TwoNodes();
  status.nodes[0].counters["etcd_needs_one_rack_now"] = 1;
  EXPECT_TRUE(Judge(status).safe);
  EXPECT_TRUE(Judge(status).settled);
  EXPECT_FALSE(Judge(status).healthy);
}

TEST(Health, SaysWhatItTakesForGrantedAboutHosts) {
  ClusterStatus status = TwoNodes();
  status.nodes[1].counters["unnamed_guest_now"] = 1;
  EXPECT_THAT(Judge(status).sentences, Contains(StartsWith("Node 2 may be in a virtual machine")));
  status.on_one_host = true;
  EXPECT_THAT(Judge(status).sentences, Contains(HasSubstr("containers of one host")));
}

TEST(Health, IsSafeButNotHealthyWhileNodesReportAProblem) {
  ClusterStatus status = TwoNodes();
  for (NodeStatus& node : status.nodes) node.problems = {"the archive is full"};
  const Health health = Judge(status);
  EXPECT_TRUE(health.safe);
  EXPECT_FALSE(health.healthy);
  EXPECT_THAT(health.sentences, Contains("Nodes 1, 2: the archive is full"));
}

TEST(Health, IsNotSafeWhileANodeKnowsOfALoss) {
  ClusterStatus status = TwoNodes();
  status.nodes[1].counters["losses_now"] = 1;
  const Health health = Judge(status);
  EXPECT_FALSE(health.safe);
  EXPECT_THAT(health.sentences.front(), StartsWith("DAMAGED"));
}

TEST(Health, IsNotSafeWhileANodeKeepsItsJournalInMemory) {
  ClusterStatus status = TwoNodes();
  status.nodes[1].counters["dir_in_memory_now"] = 1;
  const Health health = Judge(status);
  EXPECT_FALSE(health.safe);
  EXPECT_THAT(health.sentences.front(), StartsWith("AT RISK: Node 2 "));
}

TEST(Dashboard, GivesRatesAndCountsARestartedNodeFromZero) {
  DashboardMaker maker;
  const std::chrono::steady_clock::time_point start;
  ClusterStatus status = TwoNodes();
  EXPECT_THAT(maker.Next(status, start).figures, Contains(Pair("Reads", "200")));
  status.nodes[0].counters = {{"reads", 160}, {"reads_ready", 40}};
  status.nodes[1].counters = {{"reads", 20}};
  status.nodes[1].pid = 13;
  const auto figures = maker.Next(status, start + 2s).figures;
  EXPECT_THAT(figures, Contains(Pair("Reads", "40/s")));
  EXPECT_THAT(figures, Contains(Pair("Ready in memory", "50.0%")));
  EXPECT_THAT(figures, Contains(Pair("Skew", "1.50")));
}

TEST(Table, KeepsNamesFromSteeringTheTerminal) {
  EXPECT_EQ(FormatTable({{"é", "a\"b\\"}, {"\x1b[2J\n", "\xff"}}),
            "é          a\"b\\\n"
            "\\x1b[2J\\n  \\xff\n");
}

}  // namespace
}  // namespace upwell
