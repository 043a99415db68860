// What read-ahead gains and costs for a job that sweeps, at any pace, on the simulator's clock.
#include <gtest/gtest.h>

#include <cmath>

#include "client/ahead/load_ahead.h"
#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kSteps = 100;
constexpr std::int64_t kSide = 8;  // Of a step, which has four chunks on as many nodes.
constexpr std::int64_t kStepBytes = kSide * kSide * sizeof(float);

Box Steps(std::int64_t start, std::int64_t stop) { return {{start, stop}, {0, kSide}, {0, kSide}}; }

// An archived array that nobody has published, and whose western half is land.
class Sweep : public testing::Test {
 protected:
  explicit Sweep(std::int64_t chunk_steps = 1, const NodeOptions& options = Scenario::Nodes(4))
      : scenario_(options) {
    const ArraySpec spec{.name = "sea",
                         .shape = {kSteps + 20, kSide, kSide},
                         .dtype = "float32",
                         .chunks = {chunk_steps, kSide / 2, kSide / 2},
                         .dims = {"t", "lat", "lon"},
                         .order = "t",
                         .partition = {"lat", "lon"}};
    Client& client = scenario_.testbed.client;
    UPWELL_CHECK(world_.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
    id_ = Raw((*world_.Run(OpenArray(client, "sea")))->array_id());
    Write(Steps(0, kSteps));
    world_.Run(scenario_.testbed.Flush());
    process_->client = user_.client;
  }
  ~Sweep() override { process_->client = nullptr; }

  Duration Write(const Box& box) {
    std::vector<float> cells(box.cell_count());
    for (std::size_t i = 0; i < cells.size(); ++i) cells[i] = i % kSide < kSide / 2 ? NAN : 1;
    const Transaction write{.writes = {{id_, box, std::as_bytes(std::span(cells))}}};
    const Duration began = world_.now();
    EXPECT_TRUE(world_.Run(Commit(scenario_.testbed.client, write)).ok());
    return world_.now() - began;
  }

  struct Job {
    std::shared_ptr<Reader> reader;
    std::unique_ptr<ReadAhead> ahead;
  };
  Job Open(ReadAhead::Kind kind = ReadAhead::Kind::kGuessed, const std::string& name = "sea") {
    Job job;
    Do([&]() -> Task<Status> {
      job.reader = *co_await OpenArray(*user_.client, name);
      co_return Status();
    });
    job.ahead =
        std::make_unique<ReadAhead>(job.reader, kind, std::make_unique<SimFetcher>(process_));
    return job;
  }
  void Do(const std::function<Task<Status>()>& work) {
    ASSERT_TRUE(scenario_.Await(Scenario::Start(user_, work())).ok());
  }
  void Read(Job& job, const std::vector<Box>& boxes) {
    std::vector<std::byte> cells(BytesOf(job.reader->layout(), boxes));
    Do([&]() -> Task<Status> {
      const Testimony said =
          co_await AskIfAny(*user_.client, job.ahead->QuestionFor(boxes, FreshShape::kNone));
      if (job.ahead->TakeNow(boxes, std::ssize(cells), {}, said, Now())) co_return Status();
      const auto ticket = job.ahead->Claim(boxes, Now());
      co_return (co_await job.ahead->Read(*user_.client, ticket, boxes, cells, {})).status();
    });
  }
  // Each pause is within `jitter` of `think`, as a part of it.
  ReaderStats ReadAll(Duration think, double jitter, std::int64_t steps = kSteps) {
    Job job = Open();
    const auto spread = std::chrono::duration_cast<Duration>(think * jitter);
    for (std::int64_t step = 0; step < steps; ++step) {
      Read(job, {Steps(step, step + 1)});
      world_.RunFor(pace_.Between({think - spread, think + spread}));
    }
    return job.reader->stats();
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  User& user_ = scenario_.AddUser("reader");
  std::shared_ptr<ProcessCommons> process_ = std::make_shared<ProcessCommons>();
  std::uint64_t id_ = 0;
  Dice pace_{1};  // Its own, so that a job is the same whatever else the cluster does.
};

TEST_F(Sweep, WhatWasAnnouncedAndNotPassedIsToldToNewOwners) {
  const Job job = Open();
  std::optional<LoadAhead> loads;
  Do([&]() -> Task<Status> {
    loads.emplace(*user_.client, job.reader->array()->facts()->entry.layout);
    loads->Add(std::array{Steps(0, 10), Steps(10, 20)});
    co_await Sleep(1s);
    loads->Pass(1);
    co_return Status();
  });
  for (Machine& machine : scenario_.cluster.machines) {
    scenario_.cluster.Kill(machine, 100ms);
    world_.RunFor(1s);
    scenario_.AwaitWhole();
  }
  world_.RunFor(5s);
  const auto reads_from_memory = [&](std::int64_t start) {
    Job other = Open();
    Read(other, {Steps(start, start + 10)});
    return other.reader->stats().reads[Raw(Tier::kMemory)];
  };
  EXPECT_EQ(reads_from_memory(10), 1);
  EXPECT_EQ(reads_from_memory(0), 0);
  Do([&]() -> Task<Status> {
    loads.reset();
    co_return Status();
  });
}

class SeriesAtAPoint : public Sweep {
 protected:
  SeriesAtAPoint()
      : Sweep(1, {.memory_bytes = 256 * kMiB, .disk_bytes = kGiB, .founders = 3, .shards = 12}) {}
};

// A chunk that a guess has begun to load does not count as prefetched.
TEST_F(SeriesAtAPoint, IsPrefetchedByTheNodesThoughTheClientGuessesToo) {
  Client& client = scenario_.testbed.client;
  const ArraySpec spec{.name = "maps",
                       .shape = {48, 512, 512},
                       .dtype = "uint32",
                       .chunks = {1, 512, 512},
                       .dims = {"time", "lat", "lon"}};
  ASSERT_TRUE(world_.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  Job job = Open(ReadAhead::Kind::kGuessed, "maps");
  std::vector<std::uint32_t> cells(kMiB / 4);
  for (std::uint32_t& cell : cells) cell = world_.dice().Between(0, UINT32_MAX);
  scenario_.cluster.on_durable = {};
  for (std::int64_t step = 0; step < 48; ++step) {
    const BoxWrite write{Raw(job.reader->array_id()),
                         {{step, step + 1}, {0, 512}, {0, 512}},
                         std::as_bytes(std::span(cells))};
    ASSERT_TRUE(world_.Run(Commit(client, {.writes = {write}})).ok());
  }
  world_.Run(scenario_.testbed.Flush());
  ASSERT_TRUE(world_.Run(Evict(client, true)).ok());
  scenario_.cluster.archive.conditions.latency = {5ms, 5ms};
  for (std::int64_t step = 0; step < 48; ++step) Read(job, {{{step, step + 1}, {7, 8}, {9, 10}}});
  EXPECT_GE(scenario_.Total("prefetch_bytes"), 12 * kMiB);
  EXPECT_GE(job.reader->stats().ahead_bytes, 12 * 4);
}

// Each step is one chunk of 640 KiB, which is in its owner's memory.
class LargeSlices : public SeriesAtAPoint {
 protected:
  static constexpr std::int64_t kMaps = 40;
  static Box Map(std::int64_t step) { return {{step, step + 1}, {0, 320}, {0, 512}}; }

  LargeSlices() {
    process_->budget_bytes = 64 * kMiB;
    Client& client = scenario_.testbed.client;
    const ArraySpec spec{.name = "maps",
                         .shape = {kMaps, 320, 512},
                         .dtype = "uint32",
                         .chunks = {1, 320, 512},
                         .dims = {"time", "lat", "lon"},
                         .order = "time",
                         .partition = {"lat"}};
    UPWELL_CHECK(world_.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
    const Job job = Open(ReadAhead::Kind::kGuessed, "maps");
    const std::vector<std::uint32_t> cells(Map(0).cell_count(), 7);
    scenario_.cluster.on_durable = {};
    for (std::int64_t step = 0; step < kMaps; ++step) {
      const BoxWrite write{Raw(job.reader->array_id()), Map(step), std::as_bytes(std::span(cells))};
      UPWELL_CHECK(world_.Run(Commit(client, {.writes = {write}})).ok());
    }
    RequestsOfASweep(1ms);
  }

  // Each read follows a guess of another reader, which waited that long for a disk.
  std::int64_t RequestsOfASweep(Duration think, Duration disk_wait = {}) {
    Job job = Open(ReadAhead::Kind::kGuessed, "maps");
    const std::int64_t before = scenario_.Total("read_requests");
    for (std::int64_t step = 0; step < kMaps; ++step, world_.RunFor(think)) {
      user_.client->guesses().NoteFetch(20ms, Tier::kDisk, disk_wait, user_.process.Now());
      Read(job, {Map(step)});
    }
    already_there_ = job.reader->stats().already_there;
    return scenario_.Total("read_requests") - before;
  }

  std::int64_t already_there_ = 0;
};

TEST_F(LargeSlices, ShareTheirRequestsAtAnyPace) {
  for (const Duration think : {100ms, 2000ms}) {
    EXPECT_LE(RequestsOfASweep(think), kMaps * 2 / 3);
    EXPECT_GE(already_there_, kMaps - 2);
  }
}

TEST_F(LargeSlices, TravelAloneWhileGuessesWaitForLoads) {
  RequestsOfASweep(100ms, 15ms);  // The earlier guesses take some time to be outweighed.
  EXPECT_GE(RequestsOfASweep(100ms, 15ms), kMaps);
  EXPECT_GE(already_there_, kMaps - 2);
}

// A job sweeps through the middle steps, and every call to the log takes 100 ms.
class SlowLog : public Sweep {
 protected:
  SlowLog() { scenario_.cluster.log.conditions.latency = {50ms, 50ms}; }

  // Meanwhile `change(0)`, `change(1)` and so on are committed, one after another.
  void ExpectNoWait(const std::function<Transaction(std::int64_t)>& change) {
    Job job = Open();
    Read(job, {Steps(0, kSteps)});  // From the archive.
    job = Open();
    std::int64_t commits = 0;
    const auto commit = [&]() -> Task<> {
      for (;; ++commits) {
        const Transaction next = change(commits);
        EXPECT_EQ((co_await Commit(scenario_.testbed.client, next)).status().message(), "");
      }
    };
    Scope committing;
    committing.Spawn(commit());
    for (std::int64_t step = 40; step < 90; ++step, world_.RunFor(40ms)) {
      const Duration began = world_.now();
      Read(job, {Steps(step, step + 1)});
      EXPECT_LT(world_.now() - began, 2ms) << step;
    }
    EXPECT_GE(commits, 5);
    EXPECT_GE(job.reader->stats().already_there, 45);
    EXPECT_EQ(scenario_.Total("barrier_reads"), 0);
  }
  Transaction WriteOf(std::int64_t step) {
    return {.writes = {{id_, Steps(step, step + 1), cells_}}};
  }

  const std::vector<std::byte> cells_ = std::vector(kStepBytes, std::byte{1});
};

TEST_F(SlowLog, ASweepDoesNotNoticeNewSteps) {
  ExpectNoWait([&](std::int64_t i) {
    Transaction append = WriteOf(kSteps + i);
    append.edits = {edit::Resize{id_, {kSteps + 21 + i, -1, -1}}, edit::Publish{id_, kSteps + i}};
    return append;
  });
}

TEST_F(SlowLog, ASweepDoesNotNoticeOverwritesOfEarlierSteps) {
  ExpectNoWait([&](std::int64_t i) { return WriteOf(i % 40); });
}

TEST_F(SlowLog, ASweepDoesNotNoticeOverwritesOnBothSidesOfIt) {
  ExpectNoWait([&](std::int64_t i) { return WriteOf(i % 2 == 0 ? i % 40 : 90 + i / 2 % 10); });
}

TEST_F(SlowLog, ASweepDoesNotNoticeAWindowThatMovesBehindIt) {
  ExpectNoWait([&](std::int64_t i) -> Transaction {
    return {.edits = {edit::Retain{id_, 70}, edit::Publish{id_, 70 + i}}};
  });
}

struct Job {
  Duration think;
  double jitter;
  std::int64_t least_already_there;
};

class Paces : public Sweep, public testing::WithParamInterface<std::tuple<Job, int>> {};

TEST_P(Paces, AReadTakesAtMostFiveMessages) {
  const auto [think, jitter, least_already_there] = std::get<0>(GetParam());
  pace_ = Dice(std::get<1>(GetParam()));
  const std::int64_t steps = think > 10s ? kSteps / 4 : kSteps;
  const std::int64_t before = scenario_.Total("requests");
  std::int64_t datagrams = 0;
  world_.datagrams().detain = [&](const Process& /*from*/, const Process& /*to*/) {
    ++datagrams;
    return 0ms;
  };
  const ReaderStats stats = ReadAll(think, jitter, steps);
  world_.datagrams().detain = nullptr;
  const std::int64_t requests = scenario_.Total("requests") - before;
  // A question, be it the reader's or a node's, goes to each notary and back.
  const std::int64_t questions = datagrams / (2 * std::ssize(scenario_.Notaries()));
  EXPECT_LE(requests, 4 * steps + 5);  // Five open the array and ask for the counters.
  EXPECT_LE(questions, steps + 15);
  EXPECT_GE(stats.already_there * kSteps / steps, least_already_there);
}

// A slow job with an uneven pace fetches most of its reads itself, and does not notice.
INSTANTIATE_TEST_SUITE_P(
    Sweep, Paces,
    testing::Combine(testing::Values(Job{10ms, 0.3, 95}, Job{100ms, 0.3, 95}, Job{300ms, 0.3, 95},
                                     Job{600ms, 0.3, 90}, Job{1s, 0.3, 50}, Job{2s, 0.3, 20},
                                     Job{8s, 0.3, 0}, Job{60s, 0.3, 0}, Job{1s, 0.01, 95},
                                     Job{8s, 0.001, 95}, Job{60s, 0.001, 85}),
                     testing::Range(1, 5)));

TEST_F(Sweep, ASlowJobFetchesAheadWhereItWouldNoticeTheWait) {
  world_.network().conditions.latency = {5ms, 5ms};
  EXPECT_GE(ReadAll(2s, 0.3).already_there, 85);
}

TEST_F(Sweep, AListOfBoxesIsFetchedAheadAsOne) {
  Job job = Open();
  for (std::int64_t step = 0; step < 40; ++step, world_.RunFor(50ms)) {
    std::vector<Box> rows(3, Steps(step, step + 1));
    rows[0][1] = {0, 2};
    rows[1][1] = {3, 4};
    rows[2][1] = {5, 8};
    Read(job, rows);
  }
  EXPECT_GE(job.reader->stats().already_there, 34);
}

TEST_F(Sweep, APausedStreamGivesUpItsMemory) {
  process_->budget_bytes = 8 * kStepBytes;
  std::vector<Box> boxes;
  for (std::int64_t step = 0; step < 40; ++step) boxes.push_back(Steps(step, step + 1));
  Job stream = Open(ReadAhead::Kind::kDeclared);
  ASSERT_TRUE(stream.ahead->Declare(boxes, user_.process.Now()).ok());
  world_.RunFor(5s);
  EXPECT_EQ(stream.reader->stats().ahead_bytes, process_->budget_bytes);
  EXPECT_GE(ReadAll(50ms, 0.3).already_there, 95);

  for (std::size_t i = 0; i < boxes.size(); ++i, world_.RunFor(50ms))
    Do([&]() -> Task<Status> {
      co_return (co_await ReadNext(*user_.client, *stream.ahead)).status();
    });
  EXPECT_GE(stream.reader->stats().already_there, 35);
}

TEST_F(Sweep, ManyReadersOfOneProcessTakeTurnsToGuessButNoneIsHeldUpForLong) {
  std::vector<Job> streams(80);
  for (Job& stream : streams) stream = Open(ReadAhead::Kind::kDeclared);
  ReadAll(1ms, 0, 1);  // Opens the connections.
  world_.RunFor(1s);
  world_.network().conditions.latency = {150ms, 150ms};
  int guesses = 0;
  scenario_.Hold([&](const Message& message) {
    guesses += message.Calls<ReadMethod>() ? 1 : 0;
    return false;
  });
  const Box one_chunk{{0, 1}, {0, 1}, {0, 1}};
  for (Job& stream : streams)
    ASSERT_TRUE(stream.ahead->Declare({&one_chunk, 1}, user_.process.Now()).ok());
  world_.RunFor(200ms);
  EXPECT_GT(guesses, 0);
  EXPECT_LE(guesses, 32);
  world_.RunFor(450ms);  // Less than two more round trips.
  EXPECT_GE(guesses, 80);
  scenario_.Release();
}

TEST_F(Sweep, AStreamMayBeReadOutOfOrder) {
  std::vector<Box> boxes;
  for (std::int64_t step = 0; step < kSteps; ++step) boxes.push_back(Steps(step, step + 1));
  Job stream = Open(ReadAhead::Kind::kDeclared);
  ASSERT_TRUE(stream.ahead->Declare(boxes, user_.process.Now()).ok());
  std::int64_t there = 0;
  for (std::int64_t step = 0; step < kSteps; ++step) {
    world_.RunFor(20ms);
    const std::span box(&boxes[step ^ 3], 1);
    Do([&]() -> Task<Status> {
      const Testimony said =
          co_await AskIfAny(*user_.client, stream.ahead->QuestionFor(box, FreshShape::kNone));
      there += stream.ahead->TakeNextNow(FreshShape::kNone, said, Now(), box) ? 1 : 0;
      co_return Status();
    });
  }
  EXPECT_EQ(there, kSteps);
}

class LongChunks : public Sweep {
 protected:
  LongChunks() : Sweep(8) {}
};

TEST_F(LongChunks, TheirNextStepNeverWaitsForAReader) {
  EXPECT_GE(ReadAll(50ms, 0.3).already_there, 90);
  Job stream = Open(ReadAhead::Kind::kDeclared);
  const Box next = Steps(kSteps, kSteps + 1);
  ASSERT_TRUE(stream.ahead->Declare({&next, 1}, user_.process.Now()).ok());
  world_.RunFor(50ms);
  user_.process.Pause();
  const std::int64_t before = scenario_.Total("notes");
  EXPECT_LT(Write(next), 50ms);
  EXPECT_EQ(scenario_.Total("notes"), before);
}

}  // namespace
}  // namespace upwell::sim
