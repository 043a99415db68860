// A node that is short of memory keeps only the regions that are read, and no answer shows it.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// One owner has fields that take twice its memory.
class Excerpts : public testing::TestWithParam<std::string> {
 protected:
  static constexpr std::int64_t kMembers = 24;
  static constexpr std::int64_t kSide = 32;

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(2);
    options.shards = 1;
    options.memory_bytes = kMembers * kSide * kSide * kValueBytes;
    if (GetParam() == "packed") options.memory_bytes /= 3;
    options.disk_bytes = 32 * kMiB;
    return options;
  }

  Excerpts() {
    Flush();
    for (int i = 0; i < 12; ++i) ReadProducts();
  }

  void Flush() { world_.Run(scenario_.testbed.Flush()); }
  void Read(const Box& box) {
    ASSERT_EQ(scenario_.Await(scenario_.Read(user_, box)).message(), "");
  }
  void Write(const Box& box) {
    ASSERT_EQ(scenario_.Await(scenario_.Write(user_, box)).message(), "");
  }
  void ReadProducts() {
    for (std::int64_t step = 0; step < 2; ++step) {
      Read({{step, step + 1}, {0, kMembers}, {2, 8}, {4, 12}});
      Read({{step, step + 1}, {0, kMembers}, {5, 14, 2}, {10, 16}});
    }
  }
  std::int64_t LoadedBytes() {
    std::int64_t total = 0;
    const ClusterStatus status = *world_.Run(GetStatus(scenario_.testbed.client));
    for (const NodeStatus& node : status.nodes) total += node.counters.at("loaded_bytes");
    return total;
  }
  Range AnyRange(std::int64_t extent) {
    const std::int64_t start = world_.dice().Between(0, extent - 1);
    return {start, world_.dice().Between(start + 1, extent)};
  }

  Scenario scenario_{Options(),
                     1,
                     {.name = "ocean",
                      .shape = {2, kMembers, kSide, kSide},
                      .chunks = {1, 1, kSide, kSide},
                      .dims = {"time", "member", "y", "x"},
                      .codec = GetParam()}};
  World& world_ = scenario_.world;
  User& user_ = scenario_.AddUser("user");
};

// An excerpt is not packed, so it saves less of a packed image.
using ExcerptsOfPlainImages = Excerpts;

TEST_P(ExcerptsOfPlainImages, LetProductsOfAllMembersComeFromMemory) {
  const std::int64_t before = LoadedBytes();
  ReadProducts();
  EXPECT_EQ(LoadedBytes(), before);
  Read({{0, 2}, {0, kMembers}, {2, 9}, {4, 12}});
  EXPECT_GT(LoadedBytes(), before);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(Excerpts, AreNoBaseForAWriteOrAWriteBack) {
  Write({{0, 1}, {0, kMembers}, {3, 4}, {0, kSide}});
  Write(scenario_.array.Slab(1, 2));
  ReadProducts();
  Flush();
  ReadProducts();
  ASSERT_TRUE(world_.Run(Evict(scenario_.testbed.client, true)).ok());
  Read(scenario_.array.Slab(0, 2));
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(Excerpts, ChangeNoAnswerAmongOtherReadsAndWrites) {
  scenario_.testbed.witness.projects_reads = true;
  for (std::int64_t member = 0; member < kMembers; ++member) {
    const Box box{AnyRange(2), {member, member + 1}, AnyRange(kSide), AnyRange(kSide)};
    member % 2 == 0 ? Write(box) : Read(box);
    if (member % 3 == 0) Flush();
    Read({{0, 2}, {member, member + 1}, {2, 8}, {4, 12}});
  }
  Read(scenario_.array.Slab(0, 2));
  EXPECT_EQ(scenario_.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(Codecs, ExcerptsOfPlainImages, testing::Values("zstd"));
INSTANTIATE_TEST_SUITE_P(Codecs, Excerpts, testing::Values("zstd", "packed"));

}  // namespace
}  // namespace upwell::sim
