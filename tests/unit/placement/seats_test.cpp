#include "placement/seats.h"

#include <gmock/gmock.h>

#include <random>

#include "log/state/panel.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PanelSeats : public testing::Test {
 protected:
  void Start(int node, const std::function<void(pb::Register&)>& describe = nullptr) {
    pb::Record record;
    pb::Register& request = *record.mutable_register_member();
    request.set_node(node);
    request.set_nonce(Raw(log_.state().version));
    request.mutable_notary()->set_token(request.nonce());
    if (describe) describe(request);
    log_.Accept(record);
  }
  // One node for each letter, which `name` gives to it.
  void StartAll(std::string_view letters, std::string* (pb::Register::*name)()) {
    for (int i = 0; i < std::ssize(letters); ++i)
      Start(i + 1, [&](pb::Register& node) { *(node.*name)() = letters[i]; });
  }
  void Expel(int node) {
    pb::Record record;
    record.set_expel(Raw(log_.state().nodes.at(NodeId(node)).member));
    log_.Accept(record);
  }
  pb::Record Proposal() {
    pb::Record record;
    *record.mutable_panel() = ChoosePanel(log_.state(), most_spares_);
    record.mutable_panel()->set_id(Raw(log_.state().version));
    return record;
  }
  // Gives the nodes of the new panel.
  std::vector<std::uint32_t> Reseat() {
    log_.Accept(Proposal());
    std::vector<std::uint32_t> nodes;
    for (const pb::Notary& seat : log_.state().panel.seats()) nodes.push_back(seat.node());
    return nodes;
  }

  TestLog log_{1};
  int most_spares_ = 0;
};

TEST_F(PanelSeats, AreNoneTwoOrThree) {
  Start(1);
  EXPECT_THAT(Reseat(), IsEmpty());
  Start(2);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2));
  Start(3);
  Start(4);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3));
}

TEST_F(PanelSeats, StayWithThoseThatHaveThem) {
  StartAll("abcd", &pb::Register::mutable_machine);
  Expel(1);
  EXPECT_THAT(Reseat(), ElementsAre(2, 3, 4));
  Start(1);
  EXPECT_THAT(Reseat(), ElementsAre(2, 3, 4));
}

TEST_F(PanelSeats, GoToNoNodeThatDrainsOrOffersNoNotary) {
  StartAll("abcd", &pb::Register::mutable_machine);
  Reseat();
  Start(1, &pb::Register::clear_notary);
  pb::Record drain;
  drain.mutable_drain()->set_node(2);
  log_.Accept(drain);
  EXPECT_THAT(Reseat(), ElementsAre(3, 4));
}

TEST_F(PanelSeats, ShareAMachineOnlyIfTheClusterHasNoOther) {
  StartAll("aaaa", &pb::Register::mutable_machine);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3));
  Start(5, [](pb::Register& node) { node.set_machine("b"); });
  EXPECT_THAT(Reseat(), ElementsAre(1, 5));
  Expel(5);
  EXPECT_THAT(Reseat(), IsEmpty());
}

TEST_F(PanelSeats, SpreadOverRacksAndKernels) {
  for (const auto name : {&pb::Register::mutable_rack, &pb::Register::mutable_boot_id}) {
    StartAll("xxxyyz", name);
    EXPECT_THAT(Reseat(), ElementsAre(1, 4, 6));
  }
}

TEST_F(PanelSeats, MoveToTheMachinesOfEtcd) {
  StartAll("abc", &pb::Register::mutable_machine);
  Reseat();
  Start(4, [](pb::Register& node) { node.mutable_notary()->set_beside_etcd(true); });
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 4));
}

TEST_F(PanelSeats, HaveSparesOnFurtherMachines) {
  most_spares_ = 2;
  StartAll("aaaaaa", &pb::Register::mutable_machine);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3));
  StartAll("abcdda", &pb::Register::mutable_machine);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(BenchSize(log_.state().panel), 3);
  StartAll("abcdef", &pb::Register::mutable_machine);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(BenchSize(log_.state().panel), 3);
}

TEST_F(PanelSeats, HaveNoSpareThatLeavesABenchToOneRackOrKernel) {
  most_spares_ = 2;
  StartAll("xxxyyy", &pb::Register::mutable_rack);
  EXPECT_THAT(Reseat(), ElementsAre(1, 2, 4, 5));
  StartAll("xxxyyz", &pb::Register::mutable_boot_id);
  EXPECT_THAT(Reseat(), ElementsAre(1, 4, 6));
  for (const auto name : {&pb::Register::mutable_rack, &pb::Register::mutable_boot_id}) {
    StartAll("xxxxxx", name);
    EXPECT_THAT(Reseat(), ElementsAre(1, 2, 3, 4, 5));
  }
}

TEST_F(PanelSeats, WithSparesKeepClearOfEtcd) {
  most_spares_ = 2;
  for (int id = 1; id <= 7; ++id)
    Start(id, [&](pb::Register& node) { node.mutable_notary()->set_beside_etcd(id <= 3); });
  EXPECT_THAT(Reseat(), ElementsAre(1, 4, 5, 6, 7));
}

TEST_F(PanelSeats, CannotAllBeSpare) {
  StartAll("abc", &pb::Register::mutable_machine);
  pb::Record proposal = Proposal();
  proposal.mutable_panel()->set_spares(3);
  EXPECT_EQ(log_.Append(proposal).code(), Code::kInvalidArgument);
}

// Or else the committer would change the panel for ever.
TEST_F(PanelSeats, ComeToRestInAnyCluster) {
  std::mt19937 random(1);
  const auto any = [&](int choices) { return std::string(random() % choices, 'a'); };
  for (int i = 0; i < 6000; ++i) {
    most_spares_ = i < 3000 ? 0 : 2;
    Start(1 + static_cast<int>(random() % 7), [&](pb::Register& node) {
      node.set_machine(any(5));
      node.set_boot_id(any(4));
      node.set_rack(any(4));
      node.mutable_notary()->set_beside_etcd(random() % 3 == 0);
    });
    int changes = 0;
    for (auto last = Reseat(), next = Reseat(); last != next; last = std::exchange(next, Reseat()))
      ASSERT_LT(++changes, 4) << i;
  }
}

TEST_F(PanelSeats, AreRefusedToANotaryThatHasSinceRestartedOrBeenExpelled) {
  StartAll("abc", &pb::Register::mutable_machine);
  pb::Record proposal = Proposal();
  Start(2);
  EXPECT_EQ(log_.Append(proposal).code(), Code::kOutdated);
  proposal = Proposal();
  Expel(3);
  EXPECT_EQ(log_.Append(proposal).code(), Code::kOutdated);
  proposal = Proposal();
  *proposal.mutable_panel()->add_seats() = proposal.panel().seats(0);
  EXPECT_EQ(log_.Append(proposal).code(), Code::kOutdated) << "one notary has two seats";
}

TEST(Quorums, OfReadsAndNotesAlwaysMeet) {
  pb::Panel panel;
  for (int seats = 1; seats < 10; ++seats) {
    panel.add_seats();
    for (const bool unanimous : {false, true}) {
      panel.set_unanimous(unanimous);
      EXPECT_GT((unanimous ? seats : seats / 2 + 1) + NoteQuorum(panel), seats);
    }
    pb::Panel spared = panel;
    for (int spares = 1; spares < seats; ++spares) {
      spared.set_spares(spares);
      EXPECT_GT(BenchSize(spared) + NoteQuorum(spared), seats);
    }
  }
}

}  // namespace
}  // namespace upwell
