// Pieces with land, which travel and are kept compressed.
#include <gtest/gtest.h>

#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

enum class Way : std::uint8_t { kDirect, kGranted, kCombined };

// A step has eight chunks. Some are all sea, and the others half land.
class Land : public testing::TestWithParam<Way> {
 protected:
  static constexpr std::int64_t kChunk = 4 * kKiB;
  static constexpr std::int64_t kStep = 8 * kChunk;

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(4);
    options.memory_bytes = options.disk_bytes = 64 * kMiB;
    options.shards = 8;
    options.checkpoint_interval = 1h;
    return options;
  }

  Land() {
    const ArraySpec spec{
        .name = "land", .shape = {9, kStep}, .dtype = "uint8", .chunks = {1, kChunk}};
    EXPECT_TRUE(world_.Run(Commit(client_, {.edits = {edit::CreateArray{spec}}})).ok());
    reader_ = *world_.Run(OpenArray(client_, "land"));
    scenario_.cluster.on_durable = {};
    for (std::int64_t i = 0; i < kStep; ++i) {
      const bool land = i / kChunk % 4 != 0 && i / kKiB % 2 == 0;
      cells_.push_back(land ? '#' : static_cast<char>(world_.dice().Bits()));
    }
  }

  Future<Status> Write(std::int64_t step) {
    rank_.client->SetCombines(GetParam() == Way::kCombined);
    const auto write = [](Client& client, BoxWrite box) -> Task<Status> {
      co_return (co_await Commit(client, {.writes = {box}})).status();
    };
    return Scenario::Start(rank_, write(*rank_.client, {Raw(reader_->array_id()), BoxOf(step),
                                                        std::as_bytes(std::span(cells_))}));
  }

  void ExpectWritten(std::int64_t step) {
    std::string got(kStep, '?');
    const Box box = BoxOf(step);
    const auto out = std::as_writable_bytes(std::span(got));
    EXPECT_EQ(world_.Run(Read(client_, *reader_, {&box, 1}, out)).status().message(), "");
    EXPECT_TRUE(got == cells_) << step;
  }

  static Box BoxOf(std::int64_t step) { return {{step, step + 1}, {0, kStep}}; }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  User& rank_ = scenario_.AddUser(
      "rank", {.message_bytes = GetParam() == Way::kGranted ? 4 * kChunk : 2 * kMiB});
  std::shared_ptr<Reader> reader_;
  std::string cells_;
};

INSTANTIATE_TEST_SUITE_P(, Land, testing::Values(Way::kDirect, Way::kGranted, Way::kCombined));

TEST_P(Land, IsReadFromMemoryFromTheJournalAndFromEitherCopy) {
  for (std::int64_t step = 0; Machine & machine : scenario_.cluster.machines) {
    ASSERT_EQ(scenario_.Await(Write(step)).message(), "");
    ExpectWritten(step);
    for (Machine& each : scenario_.cluster.machines) scenario_.cluster.PowerOff(each, 1s);
    world_.RunFor(2s);
    scenario_.AwaitWhole();
    scenario_.cluster.PowerOff(machine, 10s);
    for (std::int64_t earlier = 0; earlier <= step; ++earlier) ExpectWritten(earlier);
    world_.RunFor(10s);
    scenario_.AwaitWhole();
    ++step;
  }
}

// Whoever took it would acknowledge cells that nobody can read.
TEST_P(Land, IsRefusedIfItDoesNotDecompress) {
  std::optional<pb::StageRequest> request;
  std::string node;
  scenario_.Hold([&](const Message& m) {
    pb::StageRequest sent;
    if (!m.Calls<StageMethod>() || m.from != "rank") return false;
    if (sent.ParseFromString(m.envelope.body) && sent.plain_bytes() > 0) {
      request = sent;
      node = m.to;
    }
    return true;
  });
  Write(0);
  world_.RunFor(100ms);
  std::size_t size = 0;
  for (const std::uint32_t stored : request.value().stored_bytes()) size += stored;
  const Machine& machine = *std::ranges::find(scenario_.cluster.machines, node, &Machine::host);
  const auto reply = world_.Run(client_.caller().Call<StageMethod>(
      machine.address, *request, kNever, {Bytes::Copy(std::string(size, 'x'))}));
  if (GetParam() == Way::kCombined) {
    EXPECT_EQ((*reply).message.committed(), 0);
  } else {
    EXPECT_EQ(reply.status().message(), "the pieces do not match the cells that came");
  }
}

using CombinedLand = Land;
INSTANTIATE_TEST_SUITE_P(, CombinedLand, testing::Values(Way::kCombined));

TEST_P(CombinedLand, WaitsForTheCommitsBeforeItOnlyUntilItsBatchIsFull) {
  ASSERT_EQ(scenario_.Await(Write(0)).message(), "");
  int stages = 0;
  scenario_.Hold([&](const Message& m) {
    stages += m.Calls<ForwardedStageMethod>() ? 1 : 0;
    return m.Calls<ForwardedCommitMethod>();
  });
  for (int batches = 0; batches < 3; ++batches) {
    Write(0);
    world_.RunFor(20ms);
  }
  stages = 0;
  for (const bool fills : {false, true}) {
    for (int i = 0; i < kMiB / kStep; ++i) Write(0);
    world_.RunFor(50ms);
    EXPECT_EQ(stages > 0, fills);
  }
}

TEST_P(CombinedLand, IsChosenBySizeWhateverTheProcessDidBefore) {
  const ArraySpec spec{.name = "wide", .shape = {9, kStep}, .dtype = "uint8", .chunks = {1, kStep}};
  ASSERT_TRUE(world_.Run(Commit(client_, {.edits = {edit::CreateArray{spec}}})).ok());
  reader_ = *world_.Run(OpenArray(client_, "wide"));
  int combined = 0;
  scenario_.Hold([&](const Message& m) {
    pb::StageRequest sent;
    combined += m.Calls<StageMethod>() && sent.ParseFromString(m.envelope.body) && sent.has_whole();
    return false;
  });
  ASSERT_EQ(scenario_.Await(Write(0)).message(), "");
  EXPECT_EQ(combined, 1);
  for (int i = 0; i < 8; ++i) Write(i);
  world_.RunFor(1s);
  combined = 0;
  ASSERT_EQ(scenario_.Await(Write(0)).message(), "");
  EXPECT_EQ(combined, 1);
}

}  // namespace
}  // namespace upwell::sim
