// A model of high priority beside a flood of lower ones, over a slow archive.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/users.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "node/standby/standby_methods.h"
#include "recovery/backup.h"
#include "scenarios/stage.h"

namespace upwell::sim {
namespace {

struct Flood {
  Priority priority;
  int writers;
  std::int64_t write_bytes;
  std::int64_t step_bytes;  // The model's.
  std::int64_t most_commits = NodeLimits().unarchived_commits;
};

class FloodedJournals : public testing::TestWithParam<Flood> {
 protected:
  static constexpr std::int64_t kChunkBytes = 64 * kKiB;
  static constexpr std::int64_t kRateBytesPerS = 2 * kMiB;

  static NodeOptions Options() {
    NodeOptions options = Stage::WithUsers(3);
    options.shards = 12;
    options.memory_bytes = 64 * kMiB;
    options.disk_bytes = 32 * kMiB;
    options.limits.unarchived_commits = GetParam().most_commits;
    return options;
  }

  FloodedJournals() {
    scenario_.cluster.on_durable = {};
    scenario_.cluster.archive.put_rate_bytes_per_s = kRateBytesPerS;
    world_.network().conditions.window_bytes = 4 * kMiB;
    for (char& cell : cells_) cell = static_cast<char>(world_.dice().Bits());
    const upwell::User model{.name = "model", .write = {""}, .priority = Priority::kHigh};
    EXPECT_TRUE(world_.Run(AddUser(scenario_.testbed.client, model, "model")).ok());
  }

  ArrayId Create(const std::string& name, std::int64_t step_bytes) {
    const ArraySpec spec{.name = name,
                         .shape = {100'000, step_bytes},
                         .dtype = "uint8",
                         .chunks = {1, kChunkBytes},
                         .codec = "none"};
    Client& client = scenario_.testbed.client;
    EXPECT_TRUE(world_.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
    return (*world_.Run(OpenArray(client, name)))->array_id();
  }

  Task<Status> WriteStep(Client& client, ArrayId array, std::int64_t bytes) {
    const std::int64_t step = next_step_++;
    const Transaction change{.writes = {{Raw(array),
                                         {{step, step + 1}, {0, bytes}},
                                         std::as_bytes(std::span(cells_)).first(bytes)}}};
    co_return (co_await Commit(client, change)).status();
  }

  Task<Status> KeepWriting(Client& client, ArrayId array) {
    for (; floods_; flooded_bytes_ += GetParam().write_bytes)
      UPWELL_CO_TRY(co_await WriteStep(client, array, GetParam().write_bytes));
    co_return Status();
  }

  // The model takes half of the archive's rate at most.
  Duration LongestStep(User& model, ArrayId array) {
    Duration longest{};
    for (int i = 0; i < 8; ++i, world_.RunFor(4s)) {
      const Duration began = world_.now();
      const auto step =
          Scenario::Start(model, WriteStep(*model.client, array, GetParam().step_bytes));
      EXPECT_EQ(scenario_.Await(step).message(), "");
      longest = std::max(longest, world_.now() - began);
    }
    return longest;
  }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  std::string cells_ = std::string(16 * kMiB, '?');
  std::int64_t next_step_ = 0;
  bool floods_ = true;
  std::int64_t flooded_bytes_ = 0;
};

TEST_P(FloodedJournals, DoNotDelayAHighStepAndKeepTheArchiveBusy) {
  const ArrayId forecast = Create("forecast", GetParam().step_bytes);
  const ArrayId research = Create("research", GetParam().write_bytes);
  std::vector<Future<Status>> floods;
  for (int i = 0; i < GetParam().writers; ++i) {
    User& user = scenario_.AddUser(fmt::format("low{}", i), {.priority = GetParam().priority});
    floods.push_back(Scenario::Start(user, KeepWriting(*user.client, research)));
  }
  User& model = scenario_.AddUser("model", {.token = "model", .priority = Priority::kHigh});
  world_.RunFor(15s);
  const std::int64_t archived_before = scenario_.cluster.archive.bytes_written;
  const Duration began = world_.now();
  flooded_bytes_ = 0;
  const Duration beside = LongestStep(model, forecast);
  EXPECT_GT(flooded_bytes_, 0);
  EXPECT_GT(scenario_.cluster.archive.bytes_written - archived_before,
            0.7 * kRateBytesPerS * Seconds(world_.now() - began));

  floods_ = false;
  for (const Future<Status>& flood : floods) EXPECT_EQ(scenario_.Await(flood).message(), "");
  world_.Run(scenario_.testbed.Flush());
  EXPECT_LE(Seconds(beside), 1.5 * Seconds(LongestStep(model, forecast)));
}

INSTANTIATE_TEST_SUITE_P(Writers, FloodedJournals,
                         testing::Values(Flood{Priority::kLow, 6, 2 * kMiB, 4 * kMiB},
                                         Flood{Priority::kLow, 60, 256 * kKiB, 4 * kMiB},
                                         Flood{Priority::kLow, 60, 256 * kKiB, 256 * kKiB},
                                         Flood{Priority::kLow, 20, 64 * kKiB, 4 * kMiB, 300},
                                         Flood{Priority::kNormal, 6, 2 * kMiB, 4 * kMiB}));

class CopiesBesideAFlood : public FloodedJournals {
 protected:
  CopiesBesideAFlood() {
    scenario_.cluster.archive.data_latency = 100ms;
    scenario_.cluster.places["/copy"] = &copy_;
    const ArrayId research = Create("research", GetParam().write_bytes);
    for (int i = 0; i < GetParam().writers; ++i) {
      User& user = scenario_.AddUser(fmt::format("low{}", i), {.priority = GetParam().priority});
      Scenario::Start(user, KeepWriting(*user.client, research));
    }
    world_.RunFor(15s);
  }

  SimArchive copy_{world_};
};

TEST_P(CopiesBesideAFlood, ABackupIsQuickerThanTheArchiveWasFilled) {
  copy_.is_backup = true;
  world_.Run(scenario_.testbed.Flush());
  const Duration began = world_.now();
  const auto made = world_.Run(BackUp(scenario_.testbed.client, copy_, {.place = "/copy"}));
  ASSERT_EQ(made.status().message(), "");
  EXPECT_GT(scenario_.Total("backup_copied_bytes"), kRateBytesPerS * Seconds(world_.now() - began));
}

TEST_P(CopiesBesideAFlood, TheStandbyGivesWayOnlyToWritersAboveLow) {
  pb::StandbyRequest request;
  request.set_place("/copy");
  ASSERT_TRUE(world_.Run(AskCommitter<StandbyMethod>(scenario_.testbed.client, request, "")).ok());
  world_.RunFor(40s);
  const double part = static_cast<double>(scenario_.Total("standby_copied_bytes")) /
                      static_cast<double>(scenario_.cluster.archive.bytes_written);
  EXPECT_EQ(part > 0.5, GetParam().priority == Priority::kLow) << part;
}

INSTANTIATE_TEST_SUITE_P(Writers, CopiesBesideAFlood,
                         testing::Values(Flood{Priority::kLow, 6, 2 * kMiB, 0},
                                         Flood{Priority::kLow, 20, 128 * kKiB, 0},
                                         Flood{Priority::kNormal, 6, 2 * kMiB, 0}));

class LowWriter : public FloodedJournals {};

TEST_P(LowWriter, CannotTakeTheReserveWithOneWrite) {
  const std::int64_t bytes = GetParam().write_bytes;
  const ArrayId array = Create("research", bytes);
  world_.RunFor(2s);
  User& low = scenario_.AddUser("low", {.priority = Priority::kLow});
  EXPECT_THAT(scenario_.Await(Scenario::Start(low, WriteStep(*low.client, array, bytes))).message(),
              testing::HasSubstr("at once at low priority; split it"));
  EXPECT_EQ(world_.Run(WriteStep(scenario_.testbed.client, array, bytes)).message(), "");
}

TEST_P(LowWriter, CommitsATicketThatAFailureLeavesToFewerNodes) {
  constexpr std::int64_t kBytes = 7 * kMiB;
  const BoxWrite write{Raw(Create("research", kBytes)),
                       {{0, 1}, {0, kBytes}},
                       std::as_bytes(std::span(cells_)).first(kBytes)};
  world_.RunFor(2s);
  User& low = scenario_.AddUser("low", {.priority = Priority::kLow});
  const auto commit_after_failure = [&]() -> Task<Status> {
    const Transaction part{.writes = {write}};
    UPWELL_CO_LET(ticket, co_await Prepare(*low.client, part));
    world_.After(0s, [this] { scenario_.cluster.Kill(scenario_.cluster.machines[2], 1h); });
    co_await Sleep(2s);
    const Transaction whole{.tickets = {ticket}};
    co_return (co_await Commit(*low.client, whole)).status();
  };
  EXPECT_EQ(scenario_.Await(Scenario::Start(low, commit_after_failure())).message(), "");
}

INSTANTIATE_TEST_SUITE_P(One, LowWriter, testing::Values(Flood{Priority::kLow, 1, 16 * kMiB, 0}));

}  // namespace
}  // namespace upwell::sim
