// The figures of a run small enough to work out by hand.
#include "bench/figures.h"

#include <gmock/gmock.h>

#include "bench/counters.h"
#include "bench/report.h"
#include "unit/bench/fixtures.h"

namespace upwell::bench {
namespace {

using testing::HasSubstr;

Sample SampleAt(Duration time, std::int64_t first_sent, std::int64_t second_sent,
                std::int64_t loaded = 0) {
  return {time,
          time,
          {.nodes = {{.id = 1, .counters = {{"sent_bytes", first_sent}, {"loaded_bytes", loaded}}},
                     {.id = 2, .counters = {{"sent_bytes", second_sent}}}}}};
}

class SmallRun : public testing::Test {
 protected:
  SmallRun() {
    Add(0, 0, 0ms, 90ms);  // In the warm-up.
    Add(0, 1, 120ms, 130ms).ready = true;
    Add(0, 2, 160ms, 190ms);
    Add(1, 0, 205ms, 240ms);
    Add(2, 1, 241ms, 250ms).awaited = 4;
    trace_.samples = {SampleAt(-1ms, 0, 0), SampleAt(99ms, 0, 0, 32), SampleAt(199ms, 0, 90, 96),
                      SampleAt(251ms, 30, 100, 128)};
  }

  Call& Add(int client, int op, Duration begin, Duration end) {
    const Client& who = workload_.clients[client];
    return trace_.calls.emplace_back(Call{&who, &who.ops[op], begin, begin, end});
  }

  Workload workload_ =
      *Parse(kHeader +
             ClientLine("sweep", R"({"read": [[0, 1], [0, 8]], "think_ms": 30},)"
                                 R"({"read": [[0, 1], [0, 16]], "think_ms": 30},)"
                                 R"({"read": [[1, 2], [0, 8]], "think_ms": 130})") +
             ClientLine("rank", R"({"write": [[4, 5], [0, 16]], "at_ms": 200})") +
             ClientLine("<b>", R"({"await_step": 4}, {"read": [[4, 5], [0, 1]]})"));
  Trace trace_;
};

TEST_F(SmallRun, FollowsTheDefinitions) {
  const Figures figures = FiguresOf(workload_, trace_);
  EXPECT_NEAR(figures["stall_share"], 49.0 / (49 + 160), 1e-6);
  EXPECT_EQ(figures["kinds"]["sweep"]["stall_share"], 0.2);
  EXPECT_EQ(figures["slowdown_p99"], 1.25);
  EXPECT_NEAR(figures["ready_rate"], 1.0 / 3, 1e-6);
  EXPECT_EQ(figures["wait_ms"]["p50"], 10);
  EXPECT_EQ(figures["step_ms"]["p50"], 40);
  EXPECT_EQ(figures["freshness_ms"]["p50"], 50);
  EXPECT_EQ(figures["skew"], 1.5);
  EXPECT_EQ(figures["belady_bytes"], 64);
  EXPECT_EQ(figures["loaded_over_belady"], 1.5);
  EXPECT_TRUE(IsClean(figures));
}

TEST_F(SmallRun, CountsAFailoverOnceThoughEveryNodeSawIt) {
  EXPECT_EQ(FiguresOf(workload_, trace_)["failovers"], 0);
  for (Sample& sample : std::span(trace_.samples).subspan(1)) {
    for (NodeStatus& node : sample.status.nodes) node.counters["expulsions"] = 1;
  }
  const Figures figures = FiguresOf(workload_, trace_);
  EXPECT_EQ(figures["failovers"], 1);
  EXPECT_EQ(figures["earlier_failovers"], 0);
  EXPECT_THAT(ReportText(figures), HasSubstr("1 nodes expelled, 0 changes"));
}

TEST_F(SmallRun, FailsForAWrongReadInTheWarmUp) {
  trace_.calls[0].wrong = true;
  EXPECT_FALSE(IsClean(FiguresOf(workload_, trace_)));
}

TEST_F(SmallRun, GivesNoStepTimeForAFailedWrite) {
  trace_.calls[3].error = "unavailable";
  const Figures figures = FiguresOf(workload_, trace_);
  EXPECT_EQ(figures["failed_ops"], 1);
  EXPECT_TRUE(figures["step_ms"].is_null());
  EXPECT_THAT(ReportText(figures), HasSubstr("FAILED"));
}

TEST_F(SmallRun, KeepsNamesAsTextInThePage) {
  const std::string page = ReportPage(FiguresOf(workload_, trace_));
  EXPECT_THAT(page, HasSubstr("<h1>&lt;tiny&gt;</h1>"));
  EXPECT_THAT(page, HasSubstr("\n&lt;b&gt; "));
}

TEST(Counters, GrowAcrossARestart) {
  const std::vector<Sample> samples = {SampleAt(0s, 10, 0), SampleAt(1s, 50, 0),
                                       SampleAt(2s, 5, 0)};
  EXPECT_EQ(Growth(samples, "sent_bytes"), 45);
}

}  // namespace
}  // namespace upwell::bench
