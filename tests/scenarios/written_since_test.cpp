// What the nodes say was written since some version, wherever those cells now are.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/catalog/changes.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/change_methods.h"

namespace upwell::sim {
namespace {

// An array with a chunk for each cell, whose index has several levels.
class WrittenSince : public testing::Test {
 protected:
  static constexpr std::int64_t kCells = 600;

  static NodeOptions WithSmallPages() {
    NodeOptions options = Scenario::Nodes(4);
    options.limits.index_page_rows = 4;
    return options;
  }

  WrittenSince() {
    const ArraySpec spec{.name = "line", .shape = {kCells}, .dtype = "S1", .chunks = {1}};
    UPWELL_CHECK(world_.Run(Commit(client_, {.edits = {edit::CreateArray{spec}}})).ok());
    id_ = Raw((*world_.Run(OpenArray(client_, "line")))->array_id());
    Write({0, kCells});
    world_.Run(scenario_.testbed.Flush());
  }

  void Write(Range cells) {
    const std::string bytes(cells.count(), 'x');
    const Transaction write{.writes = {{id_, {cells}, std::as_bytes(std::span(bytes))}}};
    EXPECT_TRUE(world_.Run(Commit(client_, write)).ok());
  }

  LogPlace Place() { return *world_.Run(FindLogPlace(client_)); }

  std::set<std::int64_t> CellsSince(const LogPlace& place) {
    auto boxes = world_.Run(FindWritten(client_, Version{place.version}, {id_}, ""));
    UPWELL_CHECK(boxes.ok(), "{}", boxes.status().message());
    std::set<std::int64_t> cells;
    for (const Box& box : (*boxes)[id_]) {
      for (std::int64_t cell = box[0].start; cell < box[0].stop; ++cell) cells.insert(cell);
    }
    return cells;
  }

  Scenario scenario_{WithSmallPages()};
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  std::uint64_t id_ = 0;
};

TEST_F(WrittenSince, IsExactThroughWriteBackFailoverAndRestarts) {
  std::mt19937 random(1);
  std::vector<std::pair<LogPlace, std::set<std::int64_t>>> marks;
  for (std::size_t round = 0; round < 12; ++round) {
    marks.push_back({Place(), {}});
    const auto cell = static_cast<std::int64_t>(random() % (kCells - 1));
    Write({cell, cell + 1});
    const Transaction clear{.edits = {edit::Clear{id_, {{cell + 1, cell + 2}}}}};
    ASSERT_TRUE(world_.Run(Commit(client_, clear)).ok());
    if (round % 3 == 2) world_.Run(scenario_.testbed.Flush());
    if (round % 2 == 1) scenario_.cluster.PowerOff(scenario_.cluster.machines[round / 2 % 4], 3s);
    for (auto& [place, cells] : marks) {
      cells.insert({cell, cell + 1});
      EXPECT_EQ(CellsSince(place), cells) << "round " << round;
      EXPECT_TRUE(Place().Follows(place));
    }
    scenario_.AwaitWhole();
  }
  EXPECT_TRUE(CellsSince(Place()).empty());
}

TEST_F(WrittenSince, RefusesAShardOrAnArrayThatDoesNotExist) {
  pb::WrittenRequest request;
  request.set_shard(UINT32_MAX);
  EXPECT_EQ(world_.Run(AskAnyNode<WrittenMethod>(client_, request, "ask")).code(),
            Code::kInvalidArgument);
  EXPECT_EQ(world_.Run(FindWritten(client_, {}, {id_ + 9}, "")).code(), Code::kNotFound);
}

}  // namespace
}  // namespace upwell::sim
