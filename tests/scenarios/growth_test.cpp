// A cluster that gets more shards as it grows, and arrays whose later steps move to them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/layouts.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "client/read/read.h"
#include "client/write/packer.h"
#include "client/write/staging.h"
#include "client/write/write.h"
#include "grid/cuts.h"
#include "log/state/encoding.h"
#include "recovery/recovery_losses.h"
#include "scenarios/scenario.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

// An array of steps of `rows` x `columns` chunks, each of one cell that tells its place.
class Growth : public testing::Test {
 protected:
  using Cells = std::vector<std::int32_t>;

  explicit Growth(const NodeOptions& options = Scenario::Nodes(3), std::int64_t rows = 3,
                  std::int64_t columns = 5)
      : scenario_(options), rows_(rows), columns_(columns), array_(Create("field")) {}

  std::shared_ptr<Reader> Create(const std::string& name, std::int64_t steps = 40) {
    const ArraySpec spec{.name = name,
                         .shape = {steps, rows_, columns_},
                         .dtype = "int32",
                         .chunks = {1, 1, 1},
                         .dims = {"time", "y", "x"},
                         .partition = {"y", "x"}};
    EXPECT_EQ(Change(client_, {.edits = {edit::CreateArray{spec}}}), "");
    return Open(client_, name);
  }

  std::shared_ptr<Reader> Open(Client& client, const std::string& name = "field",
                               std::optional<SnapshotInfo> snapshot = {}) {
    return *world_.Run(OpenArray(client, name, std::move(snapshot)));
  }

  // It has opened the array, and hears of no epoch but by its own calls.
  struct Bystander {
    Client client;
    std::shared_ptr<Reader> array;
  };
  Bystander& AddBystander(bool combines = false) {
    Bystander& one = *bystanders_.emplace_back(new Bystander{
        {world_.runtime(), std::make_shared<ClusterView>(cluster_.seeds())}, nullptr});
    one.client.SetCombines(combines);
    one.array = Open(one.client);
    return one;
  }

  std::string Change(Client& client, const Transaction& change) {
    return world_.Run(Commit(client, change)).status().message();
  }

  Box Steps(std::int64_t start, std::int64_t stop) const {
    return {{start, stop}, {0, rows_}, {0, columns_}};
  }

  Cells CellsOf(std::int64_t start, std::int64_t stop) const {
    Cells cells((stop - start) * rows_ * columns_);
    std::iota(cells.begin(), cells.end(), 1 + start * rows_ * columns_);
    return cells;
  }

  Transaction Writing(const Reader& array, std::int64_t start, std::int64_t stop) {
    const auto cells = std::as_bytes(std::span(written_.emplace_back(CellsOf(start, stop))));
    return {.writes = {{Raw(array.array_id()), Steps(start, stop), cells}}};
  }

  void Write(std::int64_t start, std::int64_t stop) {
    ASSERT_EQ(Change(client_, Writing(*array_, start, stop)), "");
  }

  Task<Cells> Reading(Client& client, Reader& array, std::int64_t start, std::int64_t stop) {
    Cells cells((stop - start) * rows_ * columns_, -1);
    const Box box = Steps(start, stop);
    const auto read =
        co_await upwell::Read(client, array, {&box, 1}, std::as_writable_bytes(std::span(cells)));
    EXPECT_EQ(read.status().message(), "");
    co_return cells;
  }

  Cells Read(Client& client, Reader& array, std::int64_t start, std::int64_t stop) {
    return world_.Run(Reading(client, array, start, stop));
  }

  // By a new client, from the archive.
  Cells ReadCold(std::int64_t start, std::int64_t stop) {
    world_.Run(testbed_.Flush());
    EXPECT_TRUE(world_.Run(Evict(client_, /*disk=*/true)).ok());
    Bystander& fresh = AddBystander();
    return Read(fresh.client, *fresh.array, start, stop);
  }

  Cells Fill(std::int64_t steps) const { return Cells(steps * rows_ * columns_); }

  void GrowTo(std::size_t nodes) {
    while (cluster_.machines.size() - testbed_.draining.size() < nodes) cluster_.AddMachine();
    world_.RunFor(1s);
    scenario_.AwaitWhole();
    world_.RunFor(1s);
  }

  // Gives the first step of the epoch that a write of this step brings about.
  std::int64_t GainEpoch(std::int64_t step) {
    GrowTo(2 * cluster_.machines.size());
    Write(step, step + 1);
    world_.RunFor(100ms);
    const std::vector<Epoch>& epochs = Open(client_)->layout().epochs;
    return epochs.empty() ? -1 : epochs.back().first_step;
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Cluster& cluster_ = scenario_.cluster;
  Testbed& testbed_ = scenario_.testbed;
  Client& client_ = testbed_.client;
  const std::int64_t rows_;
  const std::int64_t columns_;
  std::deque<Cells> written_;
  std::shared_ptr<Reader> array_;
  std::vector<std::unique_ptr<Bystander>> bystanders_;
};

TEST_F(Growth, NewArraysLieOnAllShardsAndOldOnesFromTheirNextSteps) {
  Write(0, 3);
  ASSERT_EQ(GainEpoch(3), 6);
  EXPECT_EQ(array_->layout().newest_shard_count(), 6);
  EXPECT_EQ(Create("later")->layout().shard_count, 6);
  Write(4, 10);
  Write(0, 2);
  EXPECT_EQ(ReadCold(0, 10), CellsOf(0, 10));
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(Growth, AWriterThatHasMissedAnEpochSendsItsCellsAgain) {
  Bystander& direct = AddBystander();
  Bystander& combined = AddBystander(/*combines=*/true);
  const std::int64_t first = GainEpoch(0);
  EXPECT_EQ(Change(direct.client, Writing(*direct.array, 1, first + 1)), "");
  EXPECT_EQ(Change(combined.client, Writing(*combined.array, first + 1, first + 2)), "");
  EXPECT_EQ(ReadCold(0, first + 2), CellsOf(0, first + 2));
}

TEST_F(Growth, AWriteThatAnEpochOvertakesIsStagedAgain) {
  for (const bool combines : {false, true}) {
    const std::string name = combines ? "combined" : "direct";
    array_ = Create(name);
    GrowTo(2 * cluster_.machines.size());
    User& late = scenario_.AddUser(name);
    late.client->SetCombines(combines);
    const Transaction far = Writing(*array_, 1, 9);
    const auto write = [&]() -> Task<Status> {
      co_return (co_await Commit(*late.client, far)).status();
    };
    scenario_.Hold([](const Message& message) {
      return message.Calls<CommitMethod>() || message.Calls<ForwardedCommitMethod>();
    });
    const Future<Status> outcome = Scenario::Start(late, write());
    scenario_.AwaitHeld();
    pb::ProposeRequest request;
    pb::NewEpochs& epochs = *request.add_records()->mutable_new_epochs();
    epochs.set_shard_count(cluster_.machines.size());
    epochs.add_arrays()->set_array(Raw(array_->array_id()));
    for (const int stride : {0, 5, 1}) epochs.mutable_arrays(0)->add_shard_strides(stride);
    const std::string committer = scenario_.Committer().address;
    ASSERT_TRUE(world_.Run(client_.caller().Call<ProposeMethod>(committer, request, kNever)).ok());
    scenario_.Release();
    EXPECT_EQ(scenario_.Await(outcome).message(), "");
    const auto again = Open(client_, name);
    ASSERT_EQ(again->layout().epochs.size(), 1);
    EXPECT_EQ(again->layout().epochs.front().first_step, 2);
    EXPECT_EQ(Read(client_, *again, 1, 9), CellsOf(1, 9));
  }
  EXPECT_EQ(scenario_.Total("restaged_batches"), 1);
}

TEST_F(Growth, ATicketFromBeforeAnEpochCommitsInIt) {
  Bystander& preparer = AddBystander();
  Bystander& committer = AddBystander();
  const auto ticket = world_.Run(Prepare(preparer.client, Writing(*preparer.array, 1, 8)));
  EXPECT_EQ(GainEpoch(0), 3);
  EXPECT_EQ(Change(committer.client, {.tickets = {*ticket}}), "");
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
}

TEST_F(Growth, AProcessThatHasMissedAnEpochCompletesATicketOfIt) {
  Bystander& committer = AddBystander();
  GainEpoch(0);
  const auto ticket = world_.Run(Prepare(client_, Writing(*array_, 1, 8)));
  GrowTo(7);
  ASSERT_TRUE(world_.Run(committer.client.RefreshMap()).ok());
  EXPECT_EQ(Change(committer.client, {.tickets = {*ticket}}), "");
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
}

TEST_F(Growth, AReaderThatHasMissedAnEpochIsAnsweredAndToldOfIt) {
  Bystander& reader = AddBystander();
  GrowTo(6);
  GainEpoch(0);
  Write(1, 8);
  world_.Run(testbed_.Flush());
  ASSERT_TRUE(world_.Run(Evict(client_, /*disk=*/true)).ok());
  EXPECT_EQ(Read(reader.client, *reader.array, 3, 4), CellsOf(3, 4));
  EXPECT_EQ(reader.array->layout().last_epoch(), array_->layout().last_epoch());
  const std::int64_t copied = scenario_.Total("copied_bytes");
  EXPECT_GT(copied, 0);
  EXPECT_EQ(Read(reader.client, *reader.array, 0, 8), CellsOf(0, 8));
  EXPECT_EQ(scenario_.Total("copied_bytes"), copied);
}

// The points lie beyond the shape that it knows, so it hears of the epoch after it has cut them.
TEST_F(Growth, AReadOfPointsThatHearsOfAnEpochOnItsWayIsAnswered) {
  Bystander& reader = AddBystander();
  GainEpoch(0);
  Transaction append = Writing(*array_, 40, 41);
  append.edits.emplace_back(edit::Resize{Raw(array_->array_id()), {41, -1, -1}});
  ASSERT_EQ(Change(client_, append), "");
  std::vector<Box> points;
  for (std::int64_t i = 0; i < rows_ * columns_; ++i) {
    const auto [y, x] = std::div(i, columns_);
    points.push_back({{40, 41}, {y, y + 1}, {x, x + 1}});
  }
  Cells cells = Fill(1);
  const auto read = world_.Run(
      upwell::Read(reader.client, *reader.array, points, std::as_writable_bytes(std::span(cells))));
  EXPECT_EQ(read.status().message(), "");
  EXPECT_EQ(cells, CellsOf(40, 41));
}

TEST_F(Growth, ASnapshotFromBeforeAnEpochShowsFillThere) {
  Write(0, 1);
  const SnapshotInfo snapshot = *world_.Run(TakeSnapshot(client_, array_->array_id(), "", "s"));
  Bystander& reader = AddBystander();
  const auto then = Open(reader.client, "field", snapshot);
  GainEpoch(1);
  Write(2, 8);
  ASSERT_EQ(Change(client_, {.edits = {edit::Remove{"field"}}}), "");
  world_.Run(testbed_.Flush());
  EXPECT_EQ(Read(reader.client, *then, 1, 8), Fill(7));
  EXPECT_EQ(Read(reader.client, *then, 0, 1), CellsOf(0, 1));
}

TEST_F(Growth, FillThatWasCachedBeforeAnEpochIsNotServedOnceItsNodeJoinsTheNewShard) {
  GrowTo(6);
  EXPECT_EQ(Read(client_, *array_, 3, 8), Fill(5));
  Write(0, 1);
  world_.RunFor(100ms);
  Write(1, 8);
  world_.Run(testbed_.Flush());
  for (Machine& machine : cluster_.machines) {
    if (machine.index < 2) continue;
    world_.Run(testbed_.Drain(machine));
    EXPECT_EQ(Read(client_, *array_, 0, 8), CellsOf(0, 8));
  }
}

TEST_F(Growth, AnEpochBeginsAboveStepsThatWereOnlyCleared) {
  ASSERT_EQ(Change(client_, {.edits = {edit::Clear{Raw(array_->array_id()), Steps(0, 12)}}}), "");
  EXPECT_EQ(GainEpoch(0), 13);
}

TEST_F(Growth, ARevertUndoesNoEpochEvenOfADeletedArray) {
  Write(0, 1);
  Write(0, 1);
  const SnapshotInfo moment = world_.Run(ListHistory(client_, "field"))->back().snapshot;
  ASSERT_EQ(Change(client_, {.edits = {edit::SetAttributes{.array = Raw(array_->array_id()),
                                                           .set = {{"title", "\"t\""}}}}}),
            "");
  EXPECT_EQ(GainEpoch(1), 4);
  Write(2, 8);
  const SnapshotInfo full = *world_.Run(TakeSnapshot(client_, array_->array_id(), "", "full"));
  ASSERT_EQ(Change(client_, {.edits = {edit::Remove{"field"}}}), "");
  ASSERT_EQ(world_.Run(Revert(client_, "field", moment)).status().message(), "");
  EXPECT_EQ(AddBystander().array->layout().epochs.size(), 1);
  EXPECT_EQ(ReadCold(1, 8), Fill(7));
  EXPECT_GT(GainEpoch(1), 8);
  Write(2, 14);
  EXPECT_EQ(ReadCold(0, 14), CellsOf(0, 14));
  EXPECT_EQ(Read(client_, *Open(client_, "field", full), 0, 8), CellsOf(0, 8));
}

// Expected to fail: a second layout has no number of shards of its own, and no epochs.
TEST_F(Growth, ASecondLayoutOfAnOldArrayLiesOnAllShards) {
  Write(0, 2);
  GainEpoch(2);
  Write(3, 8);
  ASSERT_TRUE(world_.Run(AddLayout(client_, array_->array_id(), {8, 1, 1})).ok());
  ASSERT_TRUE(world_.Run(AwaitLayout(client_, array_->array_id(), {8, 1, 1})).ok());
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
  const auto facts = Open(client_)->array()->facts();
  const std::int64_t shards = facts->entry.layouts.at(0).layout->newest_shard_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shards, 6), "shards");
}

TEST_F(Growth, BackupsAndRecoveryPointsOfFewerShardsStayWhole) {
  Write(0, 2);
  world_.Run(testbed_.Flush());
  ASSERT_EQ(world_.Run(testbed_.BackUp()).message(), "");
  GainEpoch(2);
  Write(3, 9);
  world_.Run(testbed_.Flush());
  ASSERT_EQ(world_.Run(testbed_.BackUp()).message(), "");
  ASSERT_TRUE(world_.Run(testbed_.RecoverFromLossOfLog()));
  EXPECT_EQ(ReadCold(0, 9), CellsOf(0, 9));
  ASSERT_TRUE(world_.Run(testbed_.RestoreBackup()));
  EXPECT_EQ(ReadCold(0, 9), CellsOf(0, 9));
}

// A client of 0.6.0 sends what this release does, but knows no epochs and says nothing of them.
class GrowthWithOldWriters : public Growth {
 protected:
  Task<PlannedChange> Plan(Client& client, const Transaction& write) {
    PlannedChange change = *co_await PlanChange(client, write, Goal::kCommit);
    SetId({world_.runtime().Random(), world_.runtime().Random()}, &change.message);
    change.message.set_began(Raw(co_await client.RecentPosition()));
    co_return change;
  }

  Task<> WriteSmall(const Reader& array, std::int64_t step, bool is_old) {
    const Transaction write = Writing(array, step, step + 1);
    const PlannedChange change = co_await Plan(client_, write);
    pb::StageRequest request;
    *request.mutable_whole() = change.message;
    request.mutable_whole()->set_follows_epochs(!is_old);
    std::vector<Bytes> cells = co_await Packer(client_, change).Pack(change.pieces, request);
    const auto reply = co_await client_.caller().Call<StageMethod>(cluster_.machines[0].address,
                                                                   request, kNever, cells);
    EXPECT_NE(reply->message.committed(), 0);
  }

  // Gives the refusal, if any.
  Task<std::string> WriteLarge(Bystander& old, std::int64_t step, std::string committer) {
    const Transaction write = Writing(*old.array, step, step + 1);
    PlannedChange change = co_await Plan(old.client, write);
    EXPECT_TRUE((co_await old.client.RefreshMap()).ok());
    Retry retry(old.client);
    Staging staging(old.client, change, IdOf(change.message), retry);
    EXPECT_EQ((co_await staging.Complete(/*reservations=*/nullptr)).message(), "");
    staging.Attest(change.message);
    const auto reply =
        co_await old.client.caller().Call<CommitMethod>(committer, change.message, kNever);
    const bool committed = reply->message.verdict() == pb::CommitResponse::VERDICT_COMMITTED;
    co_return committed ? "" : "refused: " + reply->message.message();
  }
};

TEST_F(GrowthWithOldWriters, TheirArraysGetNoEpochThoughOneNodeCombinesThemWithOthers) {
  Bystander& old = AddBystander();
  const auto other = Create("other");
  GrowTo(6);
  const auto write = [&](std::size_t i) -> Task<Status> {
    const bool is_old = i % 2 == 0;
    co_await WriteSmall(is_old ? *array_ : *other, static_cast<std::int64_t>(i / 2), is_old);
    co_return Status();
  };
  ASSERT_TRUE(world_.Run(ForEach(16, 16, write)).ok());
  world_.RunFor(100ms);
  EXPECT_EQ(Open(client_, "other")->layout().epochs.size(), 1);
  EXPECT_EQ(Open(client_)->layout().epochs.size(), 0);
  EXPECT_EQ(world_.Run(WriteLarge(old, 20, scenario_.Committer().address)), "");
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
  EXPECT_EQ(ReadCold(20, 21), CellsOf(20, 21));
}

// Expected to fail: its large write is staged on the wrong shards, and it cannot be told of others.
TEST_F(GrowthWithOldWriters, TheyGoOnWritingAnArrayToWhichANewerClientHasGivenAnEpoch) {
  Bystander& old = AddBystander();
  const std::int64_t first = GainEpoch(0);
  world_.Run(WriteSmall(*array_, first, /*is_old=*/true));
  const std::string refusal = world_.Run(WriteLarge(old, first + 1, scenario_.Committer().address));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, ""), "only a client of 0.7.0 or later");
  EXPECT_EQ(ReadCold(first, first + 1), CellsOf(first, first + 1));
  EXPECT_EQ(ReadCold(first + 1, first + 2), Fill(1));
}

// The cluster grows from 3 shards to 12, and is lost before it stores another recovery point.
class GrowthUndone : public Growth {
 protected:
  using Objects = std::map<std::string, std::string>;

  GrowthUndone() {
    Write(0, 1);
    world_.Run(testbed_.Flush());
    points_ = Under("recovery/");
    GrowTo(12);
  }

  Objects Under(const std::string& start) const {
    Objects objects = cluster_.archive.objects;
    std::erase_if(objects, [&](const auto& object) { return !object.first.starts_with(start); });
    return objects;
  }

  // An array whose first chunk lies there.
  std::shared_ptr<Reader> CreateFrom(ShardId shard) {
    for (;;) {
      auto array = Create(std::to_string(world_.runtime().Random()));
      if (array->layout().ShardOf({}) == shard) return array;
    }
  }

  // Only the first `machines` come back.
  void Recover(std::size_t machines) {
    for (Machine& machine : cluster_.machines) {
      machine.dead = machine.drained = machine.index >= machines;
      cluster_.PowerOff(machine, 1s);
    }
    std::erase_if(cluster_.archive.objects,
                  [](const auto& object) { return object.first.starts_with("recovery/"); });
    cluster_.archive.objects.insert(points_.begin(), points_.end());
    ASSERT_TRUE(world_.Run(testbed_.RecoverFromLossOfLog()));
  }

  std::set<ArrayId> ArraysWithLosses() {
    std::set<ArrayId> arrays;
    const auto losses = world_.Run(FindLostWrites(world_.runtime(), cluster_.archive, {}));
    for (const LostWrites& lost : *losses) arrays.insert(lost.array);
    return arrays;
  }

  Objects points_;
};

// Shards 3 to 5 stay empty.
TEST_F(GrowthUndone, WhatOnlyTheLastShardsHaveIsReportedAndOutlastsTheNextGrowth) {
  const auto late = CreateFrom(ShardId{9});
  const std::int32_t cell = 7;
  const Box first{{0, 1}, {0, 1}, {0, 1}};
  ASSERT_EQ(
      Change(client_,
             {.writes = {{Raw(late->array_id()), first, std::as_bytes(std::span(&cell, 1))}}}),
      "");
  world_.Run(testbed_.Flush());
  const std::string folder = "shards/9/";
  const Objects later = Under(folder);
  ASSERT_FALSE(later.empty());

  Recover(12);
  EXPECT_EQ(ArraysWithLosses(), std::set{late->array_id()});
  GrowTo(12);
  array_ = CreateFrom(ShardId{9});
  for (int round = 0; round < 3; ++round) {
    Write(0, 1);
    world_.Run(testbed_.Flush());
    world_.RunFor(1min);
  }
  EXPECT_GT(Under(folder).size(), later.size() + 1);
  EXPECT_TRUE(std::ranges::includes(cluster_.archive.objects, later));
  EXPECT_EQ(ReadCold(0, 1), CellsOf(0, 1));
}

TEST_F(GrowthUndone, WhatTheNextGrowthArchivesIsNotTakenForLostLater) {
  Recover(12);
  GrowTo(12);
  Write(1, 2);
  world_.RunFor(100ms);
  Write(2, 8);
  world_.Run(testbed_.Flush());
  ASSERT_TRUE(world_.Run(testbed_.RecoverFromLossOfLog()));
  EXPECT_EQ(ArraysWithLosses(), std::set<ArrayId>());
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
}

TEST_F(GrowthUndone, HandlesThatKnewOfTheUndoneShardsGoOn) {
  Write(1, 2);
  world_.RunFor(100ms);
  Bystander& reader = AddBystander();
  Bystander& writer = AddBystander();
  Bystander& combined = AddBystander(/*combines=*/true);
  Bystander& preparer = AddBystander();
  Bystander& orphan = AddBystander();
  Create("undone");
  orphan.array = Open(orphan.client, "undone");
  ASSERT_EQ(reader.array->layout().newest_shard_count(), 12);
  Recover(3);
  Box box{{7, 8}, {0, 1}, {0, 1}};
  const Layout& layout = reader.array->layout();
  while (Raw(layout.ShardOf(Cuts(layout, box).ChunkAt(0))) < 3)
    box[2] = {box[2].stop, box[2].stop + 1};
  std::int32_t cell = -1;
  const auto read = world_.Run(upwell::Read(reader.client, *reader.array, {&box, 1},
                                            std::as_writable_bytes(std::span(&cell, 1))));
  EXPECT_EQ(read.status().message(), "");
  EXPECT_EQ(cell, 0);
  EXPECT_EQ(Change(writer.client, Writing(*writer.array, 1, 6)), "");
  EXPECT_EQ(Change(combined.client, Writing(*combined.array, 6, 7)), "");
  const auto ticket = world_.Run(Prepare(preparer.client, Writing(*preparer.array, 7, 8)));
  ASSERT_EQ(ticket.status().message(), "");
  EXPECT_EQ(Change(client_, {.tickets = {*ticket}}), "");
  EXPECT_EQ(ReadCold(0, 8), CellsOf(0, 8));
  EXPECT_EQ(world_.Run(Commit(orphan.client, Writing(*orphan.array, 0, 1))).code(),
            Code::kNotFound);
}

// With the shards that a cluster gets by default, a writer that appends and a reader that follows.
class GrowthUnderLoad : public Growth {
 protected:
  GrowthUnderLoad(std::int64_t rows, std::int64_t columns)
      : Growth({.memory_bytes = 64 * kMiB, .disk_bytes = 256 * kMiB, .founders = 3}, rows,
               columns) {
    array_ = Create("run", /*steps=*/0);
    follower_ = Open(reader_.client, "run");
  }

  Task<> Step() {
    Transaction append = Writing(*array_, steps_, steps_ + 1);
    append.edits.emplace_back(edit::Resize{Raw(array_->array_id()), {steps_ + 1, -1, -1}});
    EXPECT_EQ((co_await Commit(client_, append)).status().message(), "");
    ++steps_;
    EXPECT_TRUE(co_await Reading(reader_.client, *follower_, steps_ - 1, steps_) ==
                CellsOf(steps_ - 1, steps_));
    written_.clear();
  }

  std::map<std::string, std::int64_t> StagedBytes() {
    std::map<std::string, std::int64_t> bytes;
    auto status = world_.Run(GetStatus(client_));
    for (NodeStatus& node : status->nodes) {
      if (node.shards_held > 0) bytes[node.address] = node.counters["staged_bytes"];
    }
    return bytes;
  }

  // Of one step: what the busiest node takes, over the mean.
  double Skew() {
    auto before = StagedBytes();
    world_.Run(Step());
    double most = 0;
    double sum = 0;
    for (const auto& [address, after] : StagedBytes()) {
      most = std::max(most, static_cast<double>(after - before[address]));
      sum += static_cast<double>(after - before[address]);
    }
    return most * static_cast<double>(cluster_.machines.size() - testbed_.draining.size()) / sum;
  }

  // A cluster is whole already before the committer has heard its new nodes and given them shards.
  Task<> AwaitDealt() {
    const auto is_idle = [](const NodeStatus& node) {
      return node.state == "up" && node.shards_owned == 0;
    };
    for (;; co_await Sleep(100ms)) {
      co_await testbed_.AwaitWhole();
      const auto status = co_await GetStatus(client_);
      if (status.ok() && status->shards_moving == 0 && std::ranges::none_of(status->nodes, is_idle))
        co_return;
    }
  }

  void ResizeTo(std::size_t nodes) {
    while (cluster_.machines.size() < nodes) cluster_.AddMachine();
    Scope changing;
    for (Machine& machine : cluster_.machines) {
      if (machine.index >= nodes && !machine.drained) changing.Spawn(testbed_.Drain(machine));
    }
    changing.Spawn(AwaitDealt());
    do {
      world_.Run(Step());
      world_.RunFor(1s);
    } while (changing.size() > 0);
    for (int step = 0; step < 3; ++step) world_.Run(Step());
    const double skew = Skew();
    fmt::print("{} nodes: {} shards, skew {:.3f}, after {} steps and {} s\n", nodes,
               array_->layout().newest_shard_count(), skew, steps_, world_.now() / 1s);
    EXPECT_LE(skew, 1.15) << nodes << " nodes";
  }

  void ExpectAllSteps() {
    for (std::int64_t step = 0; step < steps_; ++step)
      ASSERT_TRUE(Read(reader_.client, *follower_, step, step + 1) == CellsOf(step, step + 1));
  }

  Bystander& reader_ = AddBystander();
  std::shared_ptr<Reader> follower_;
  std::int64_t steps_ = 0;
};

struct GrowthTo40 : GrowthUnderLoad {
  GrowthTo40() : GrowthUnderLoad(30, 43) {}
};

TEST_F(GrowthTo40, AndBackFailsNoCallAndKeepsStepsEven) {
  for (const std::size_t nodes : {16, 40, 3}) ResizeTo(nodes);
  EXPECT_EQ(array_->layout().newest_shard_count(), 128);
  ExpectAllSteps();
}

struct GrowthTo256 : GrowthUnderLoad {
  GrowthTo256() : GrowthUnderLoad(75, 110) {}
};

// One thread simulates all nodes, so it takes minutes. See docs/internals/growth.md.
TEST_F(GrowthTo256, DISABLED_AndBackFailsNoCallAndKeepsStepsEven) {
  for (const std::size_t nodes : {3, 16, 64, 80, 140, 256, 16, 3}) ResizeTo(nodes);
  ExpectAllSteps();
}

}  // namespace
}  // namespace upwell::sim
