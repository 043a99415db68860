// Reads of many arrays at once, while one writer overwrites them all and a node fails.
#include "client/read/joint_read.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// Each commit puts its own number into every cell of every member.
struct Ensemble {
  static constexpr std::size_t kMembers = 5;
  static constexpr std::size_t kCells = 2;

  Task<Status> Make(Client& client) {
    while (ids.size() < kMembers) {
      const edit::CreateArray made{{.name = fmt::format("m{}", ids.size()),
                                    .shape = {1, kCells},
                                    .dtype = "int64",
                                    .dims = {"time", "x"}}};
      UPWELL_CO_LET(id, co_await Create(client, made, nullptr));
      ids.push_back(id);
    }
    co_return co_await Overwrite(client);
  }

  Task<Status> Overwrite(Client& client) {
    const std::vector<std::int64_t> cells(kCells, ++begun);
    Transaction all;
    for (const std::uint64_t id : ids) {
      all.writes.push_back({id, box, std::as_bytes(std::span(cells))});
      if (begun == 1) all.edits.emplace_back(edit::Publish{id, 0, 1});
    }
    UPWELL_CO_TRY(co_await Commit(client, all));
    acknowledged = cells.front();
    co_return Status();
  }

  // In bursts, so that some guesses are outdated and some are not.
  Task<Status> KeepOverwriting(Client& client) {
    while (true) {
      std::ignore = co_await Overwrite(client);
      if (begun % 16 == 0) co_await Sleep(100ms);
    }
  }

  Task<Status> ReadOften(Client& client) {
    std::vector<std::shared_ptr<Reader>> readers;
    for (const std::uint64_t id : ids) {
      UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{id}));
      readers.push_back(std::move(reader));
    }
    for (; reads < 400; ++reads) {
      std::vector<std::int64_t> cells(kMembers * kCells);
      JointRead read;
      for (std::size_t i = 0; i < kMembers; ++i)
        read.Add(readers[i], {box}, std::as_writable_bytes(std::span(&cells[i * kCells], kCells)));
      if (reads % 2 == 0) co_await read.Guess(client);
      co_await Sleep(1ms * (reads % 11));
      const std::int64_t least = acknowledged;
      UPWELL_CO_LET(info, co_await read.Finish(client));
      already_there += info.already_there ? 1 : 0;
      EXPECT_THAT(cells, testing::Each(cells.front())) << "torn";
      EXPECT_GE(cells.front(), least) << "stale";
    }
    co_return Status();
  }

  const Box box{{0, 1}, {0, kCells}};
  std::vector<std::uint64_t> ids;
  std::int64_t begun = 0;
  std::int64_t acknowledged = 0;
  int reads = 0;
  int already_there = 0;
};

TEST(JointReads, AreNeverTornOrStale) {
  int already_there = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Ensemble ensemble;
    Scenario scenario(Scenario::Nodes(4), seed);
    User& writer = scenario.AddUser("writer");
    User& reader = scenario.AddUser("reader");
    ASSERT_EQ(scenario.Await(Scenario::Start(writer, ensemble.Make(*writer.client))).message(), "");
    const auto writing = Scenario::Start(writer, ensemble.KeepOverwriting(*writer.client));
    const auto reading = Scenario::Start(reader, ensemble.ReadOften(*reader.client));
    ASSERT_TRUE(scenario.world.RunUntil([&] { return ensemble.reads > 200; }, 600s));
    scenario.cluster.machines[seed % 4].process->Kill();
    EXPECT_EQ(scenario.Await(reading).message(), "");
    EXPECT_GT(ensemble.acknowledged, 10);
    EXPECT_EQ(scenario.Finish(), "");
    already_there += ensemble.already_there;
  }
  EXPECT_GT(already_there, 0);
}

}  // namespace
}  // namespace upwell::sim
