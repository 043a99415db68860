#include "tiers/archive/merged_reads.h"

#include <gtest/gtest.h>

#include "sim/runtime/archive.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

class MergedReadsTest : public testing::Test {
 protected:
  // Two bytes from each offset, all at once.
  Task<std::vector<std::string>> Read(std::vector<std::int64_t> offsets) {
    MergedReads reads(std::bind_front(&Archive::Get, &archive_), 1s);
    std::vector<Task<Result<Bytes>>> gets;
    gets.reserve(offsets.size());
    for (const std::int64_t offset : offsets) gets.push_back(reads.Get("pack", offset, 2));
    std::vector<std::string> texts;
    for (const Result<Bytes>& got : co_await WhenAll(std::move(gets))) {
      texts.push_back(got.ok()
                          ? std::string(reinterpret_cast<const char*>(got->data()), got->size())
                          : "failed");
    }
    co_return texts;
  }

  sim::World world_{1};
  sim::SimArchive archive_{world_};
};

TEST_F(MergedReadsTest, NeighboursShareARequest) {
  archive_.objects["pack"] = "abcdefghij";
  EXPECT_EQ(world_.Run(Read({4, 0, 8, 2})), (std::vector<std::string>{"ef", "ab", "ij", "cd"}));
  EXPECT_EQ(archive_.gets, 2);
}

TEST_F(MergedReadsTest, ACutObjectFailsOnlyTheRangesThatItLacks) {
  archive_.objects["pack"] = "abc";
  EXPECT_EQ(world_.Run(Read({0, 2})), (std::vector<std::string>{"ab", "c"}));
  archive_.objects.clear();
  EXPECT_EQ(world_.Run(Read({0, 2})), (std::vector<std::string>{"failed", "failed"}));
}

}  // namespace
}  // namespace upwell
