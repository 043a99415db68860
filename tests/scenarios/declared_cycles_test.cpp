// Cycles that expire while nodes crash: the commit that finishes one is the one that deletes.
#include <gtest/gtest.h>

#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kCycleSteps = 3;

Task<Status> CommitUntilKnown(Client& client, const Transaction& transaction) {
  for (;;) {
    const Status status = (co_await Commit(client, transaction)).status();
    if (status.code() == Code::kAlreadyExists) co_return Status();
    if (status.code() != Code::kOutcomeUnknown && status.code() != Code::kUnavailable)
      co_return status;
  }
}

// Every third run dies before its last step.
Task<Status> RunCycles(Client& client, int count) {
  const Transaction declare{.edits = {edit::CreateGroup{"fc"},
                                      edit::SetCycles{"fc", {"run%n", kCycleSteps}},
                                      edit::RetainCycles{"fc", 2}}};
  UPWELL_CO_TRY(co_await CommitUntilKnown(client, declare));
  for (int cycle = 1; cycle <= count; ++cycle) {
    const ArraySpec spec{.name = fmt::format("fc/run{}/sst", cycle),
                         .shape = {kCycleSteps},
                         .dtype = "int8",
                         .dims = {"time"}};
    const Transaction create{.edits = {edit::CreateArray{spec}}};
    UPWELL_CO_TRY(co_await CommitUntilKnown(client, create));
    UPWELL_CO_LET(reader, co_await OpenArray(client, spec.name));
    for (std::int64_t step = 0; step < kCycleSteps - (cycle % 3 == 0 ? 1 : 0); ++step) {
      const std::array cell{static_cast<std::byte>(cycle)};
      const Transaction write{.edits = {edit::Publish{Raw(reader->array_id()), step}},
                              .writes = {{Raw(reader->array_id()), {{step, step + 1}}, cell}}};
      UPWELL_CO_TRY(co_await CommitUntilKnown(client, write));
      co_await Sleep(200ms);
    }
  }
  co_return Status();
}

TEST(DeclaredCycles, NoVersionShowsMoreOrFewerFinishedOnesThanAreKept) {
  Scenario scenario(Scenario::Nodes(4));
  User& model = scenario.AddUser("model");
  User& watcher = scenario.AddUser("watcher");
  std::vector<std::string> names;
  std::ptrdiff_t most_finished = 0;
  const auto watch = [&]() -> Task<Status> {
    for (;; co_await Sleep(20ms)) {
      const auto listing = co_await List(*watcher.client, "fc");
      if (!listing.ok()) continue;
      const std::vector<CycleInfo> cycles = CyclesOf(*listing);
      const auto finished = std::ranges::count_if(cycles, &CycleInfo::finished);
      EXPECT_LE(finished, 2);
      EXPECT_GE(finished, std::exchange(most_finished, finished));
      names.clear();
      for (const CycleInfo& cycle : cycles) names.push_back(cycle.name);
    }
  };
  Scenario::Start(watcher, watch());
  const Future<Status> done = Scenario::Start(model, RunCycles(*model.client, 30));
  // Each time just as the log gets a last step, and before any node knows.
  for (int crash = 0; crash < 3; ++crash) {
    Machine& committer = scenario.Committer();
    scenario.AwaitRecord([](const pb::Record& record) {
      return std::ranges::any_of(record.change().edits(), [](const pb::Edit& edit) {
        return edit.publish().stop() == kCycleSteps;
      });
    });
    scenario.cluster.PowerOff(committer, 1s);
    scenario.AwaitWhole();
  }
  ASSERT_TRUE(scenario.Await(done).ok());
  scenario.world.RunFor(1s);
  EXPECT_EQ(names, (std::vector<std::string>{"run28", "run29", "run30"}));
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
