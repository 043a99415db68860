// When an owner merges fresh pieces into images.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class Merging : public testing::Test {
 protected:
  Merging() {
    scenario_.world.Run(scenario_.testbed.Flush());
    scenario_.world.RunFor(1s);
    EXPECT_TRUE(scenario_.world.Run(Evict(scenario_.testbed.client, false)).ok());
  }

  // The chunk reaches past the array, which has ten rows.
  static ArraySpec OneTile() {
    ArraySpec spec = Scenario::Tiles();
    spec.chunks = {1, 16, 16};
    return spec;
  }

  void WriteRow(std::int64_t row) {
    ASSERT_TRUE(scenario_.Await(scenario_.Write(writer_, {{0, 1}, {row, row + 1}, {0, 16}})).ok());
    scenario_.world.RunFor(100ms);
  }

  bool Merged() {
    const auto status = scenario_.world.Run(GetStatus(scenario_.testbed.client));
    return std::ranges::any_of(status->nodes, [](const NodeStatus& node) {
      return node.counters.at("memory_image_bytes_now") > 0;
    });
  }

  Scenario scenario_{Scenario::Nodes(2), 1, OneTile()};
  User& writer_ = scenario_.AddUser("writer");
};

TEST_F(Merging, WaitsWhileAChunkIsBeingWrittenUntilAllCellsWithinTheArrayHaveCome) {
  for (std::int64_t row = 0; row < 10; ++row) {
    EXPECT_FALSE(Merged()) << row;
    WriteRow(row);
  }
  EXPECT_TRUE(Merged());
}

TEST_F(Merging, TakesPartOfAChunkAtAPause) {
  WriteRow(0);
  scenario_.world.RunFor(200ms);
  EXPECT_TRUE(Merged());
}

}  // namespace
}  // namespace upwell::sim
