#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "log/datasets/step_rules.h"
#include "test_log.h"

namespace upwell {
namespace {

// The run "g" has published four steps of "u" and "v", and of "late", which came after them.
class InterruptedRun {
 public:
  explicit InterruptedRun(Level level) : log(1, level) {
    for (const int node : {1, 2}) log.Serve(0, log.Register(node));
    u = log.Create("g/u", 4);
    v = log.Create("g/v", 4);
    for (const ArrayId array : {u, v}) Fill(array);
    Fill(late = log.Create("g/late", 4));
  }

  void Unpublish(std::int64_t step, const std::vector<ArrayId>& arrays, bool keeps = false) {
    pb::Record record = log.NewChange();
    for (const ArrayId array : arrays) {
      pb::Edit::Steps& steps = *record.mutable_change()->add_edits()->mutable_unpublish();
      steps.set_array(Raw(array));
      steps.set_start(step);
      steps.set_supersedes(!keeps);
    }
    log.Accept(record);
  }

  void Write(ArrayId array, const Range& steps) { log.Accept(WriteOf(array, steps)); }

  pb::Record WriteOf(ArrayId array, const Range& steps) {
    pb::Record record = log.NewChange();
    pb::Change& change = *record.mutable_change();
    change.add_parts()->set_array(Raw(array));
    Encode(Box{steps}, change.mutable_parts(0)->mutable_box());
    for (const Seat& seat : log.state().shards[0].write_set) {
      change.add_ack_shards(0);
      change.add_ack_members(Raw(seat.member));
    }
    return record;
  }

  Status Publish(const Range& range, const std::vector<ArrayId>& arrays) {
    pb::Record record = log.NewChange();
    for (const ArrayId array : arrays) {
      pb::Edit::Steps& steps = *record.mutable_change()->add_edits()->mutable_publish();
      steps.set_array(Raw(array));
      steps.set_start(range.start);
      steps.set_stop(range.stop);
      steps.set_if_written(array == late && arrays.size() > 1);
    }
    return log.Append(record);
  }
  Status Publish(std::int64_t step) { return Publish({step, step + 1}, {u, v, late}); }

  RangeSet Hidden() const { return OutdatedSteps(*log.state().catalog->Find(late))["time"]; }

  TestLog log;
  ArrayId u{}, v{}, late{};

 private:
  void Fill(ArrayId array) {
    Write(array, {0, 4});
    EXPECT_TRUE(Publish({0, 4}, {array}).ok());
  }
};

class RestartBeforeTheUpgrade : public testing::TestWithParam<Level>, protected InterruptedRun {
 protected:
  RestartBeforeTheUpgrade() : InterruptedRun(GetParam()) { Unpublish(1, {u, v, late}); }
  void Upgrade() { log.level = Level::kRelease08; }
};

TEST_P(RestartBeforeTheUpgrade, MixesNoStepThatIsBegunAfterIt) {
  Upgrade();
  Write(late, {1, 2});
  Write(u, {1, 2});
  EXPECT_EQ(Publish(1).code(), Code::kInvalidArgument);
  Write(v, {1, 2});
  EXPECT_TRUE(Publish(1).ok());
  EXPECT_EQ(Hidden(), RangeSet(1, 4));
}

TEST_P(RestartBeforeTheUpgrade, GoesOnInAStepThatWasBegunBeforeIt) {
  Write(u, {1, 2});
  Write(late, {1, 2});
  Upgrade();
  EXPECT_EQ(Publish(1).code(), Code::kInvalidArgument);
  Write(v, {1, 2});
  EXPECT_TRUE(Publish(1).ok());
  EXPECT_EQ(Hidden(), RangeSet(2, 4));
}

TEST_P(RestartBeforeTheUpgrade, BringsBackNoLateStepThatItHadReplaced) {
  for (const ArrayId array : {u, v}) Write(array, {1, 3});
  EXPECT_TRUE(Publish(1).ok());
  Upgrade();
  for (const std::int64_t step : {2, 3}) EXPECT_TRUE(Publish(step).ok());
  EXPECT_EQ(Hidden(), RangeSet(1, GetParam() == Level::kRelease07 ? 4 : 3));
}

INSTANTIATE_TEST_SUITE_P(Levels, RestartBeforeTheUpgrade,
                         testing::Values(Level::kRelease06, Level::kRelease07, Level::kRelease08));

// Random moves, amid which the level rises. A cell holds the number of the attempt that wrote it,
// and a late one that of the model's cells from which it was derived.
class UpgradeStory : InterruptedRun {
 public:
  explicit UpgradeStory(int seed) : InterruptedRun(Level::kRelease07), random_(seed) {}

  void Play() {
    const int rise = Draw(12);
    for (int move = 0; move < 24 && !testing::Test::HasFailure(); ++move) {
      if (move == rise) Rise();
      const int step = 1 + Draw(3);
      const int kind = Draw(8);
      story_ += fmt::format("{}{}@{} ", move == rise ? "rise " : "", kind, step);
      if (kind < 2) Restart(step);
      if (kind == 2 || kind == 3 || kind == 4) Rewrite(std::array{u, v, late}.at(kind - 2), step);
      for (const ArrayId array : {u, v}) {
        if (kind == 5) Rewrite(array, step);
      }
      if (kind > 5) Judge(step, move >= rise);
    }
  }

 private:
  struct Step {
    int asked = 0;
    int begun = 0;
    std::map<ArrayId, int> cells;
    bool is_late_new = false;  // Written since the attempt began.
  };

  int Draw(int count) { return static_cast<int>(random_() % count); }

  // What level 7 has hidden stays so.
  void Rise() {
    for (int at = 0; at < 4; ++at) steps_.at(at).is_late_new &= !Hidden().Covers(at, at + 1);
    log.level = Level::kRelease08;
  }

  void Restart(int first) {
    Unpublish(first, {u, v, late});
    ++restarts_;
    for (int step = first; step < 4; ++step) {
      steps_.at(step).asked = restarts_;
      steps_.at(step).is_late_new = false;
    }
  }

  void Rewrite(ArrayId array, int at) {
    Step& step = steps_.at(at);
    Write(array, {at, at + 1});
    if (array != late) step.begun = step.asked;
    step.cells[array] = step.begun;
    if (array == late) step.is_late_new = step.begun == step.asked;
  }

  void Judge(int at, bool is_judged) {
    Step& step = steps_.at(at);
    const bool was_published = log.state().catalog->Find(u)->published.Covers(at, at + 1);
    const bool is_one_attempt = step.cells[u] == step.cells[v];
    const bool is_rerun = is_one_attempt && step.cells[u] == step.asked;
    if (!Publish(at).ok()) {
      EXPECT_FALSE(is_judged && is_rerun) << "refused: " << story_;
      return;
    }
    step.asked = step.begun;
    if (!is_judged || was_published) return;
    EXPECT_TRUE(is_one_attempt) << "mixed: " << story_;
    const bool is_hidden = Hidden().Covers(at, at + 1);
    EXPECT_TRUE(is_hidden || step.cells[late] == step.begun) << "old late cells: " << story_;
    EXPECT_FALSE(is_hidden && step.is_late_new) << "hidden: " << story_;
  }

  std::mt19937 random_;
  std::array<Step, 4> steps_;
  int restarts_ = 0;
  std::string story_;
};

TEST(Attempts, RandomRestartsKeepTheRulesAcrossTheRiseFromLevel7) {
  for (int seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    UpgradeStory(seed).Play();
  }
}

TEST(Attempts, ForcingThatWasKeptAtLevel7StaysKept) {
  InterruptedRun run(Level::kRelease07);
  run.Unpublish(1, {run.u, run.v, run.late});
  run.Unpublish(1, {run.v}, /*keeps=*/true);
  run.log.level = Level::kRelease08;
  run.Write(run.u, {1, 2});
  EXPECT_TRUE(run.Publish(1).ok());
}

TEST(Attempts, TheRestartOfAClientThatNeverSupersedesShowsNoOldLateCells) {
  InterruptedRun run(Level::kRelease08);
  run.Unpublish(3, {run.u, run.v, run.late}, /*keeps=*/true);
  for (const ArrayId array : {run.u, run.v}) run.Write(array, {3, 4});
  EXPECT_TRUE(run.Publish(3).ok());
  EXPECT_EQ(run.Hidden(), RangeSet(3, 4));
}

// Every node would spend a clear, a piece and a deed of the history on each step.
TEST(Attempts, AStrideThatFillsItsStepsNeedsNoClears) {
  InterruptedRun run(Level::kRelease08);
  run.Unpublish(0, {run.u});
  std::size_t parts = 0;
  const auto count = [&](const AppliedRecord& applied) {
    if (applied.write != nullptr) parts += applied.write->parts.size();
  };
  ASSERT_TRUE(run.log.machine.Apply(run.log.BatchOf(run.WriteOf(run.u, {0, 4, 2})), count).ok());
  EXPECT_EQ(parts, 1);
}

TEST(Attempts, ARestartThatHasBeenUndoneLeavesNoMarks) {
  InterruptedRun run(Level::kRelease08);
  run.Unpublish(1, {run.u, run.v, run.late});
  for (const std::int64_t step : {1, 2, 3}) EXPECT_TRUE(run.Publish(step).ok());
  for (const auto& [id, array] : run.log.state().catalog->arrays)
    EXPECT_TRUE(array->steps.reruns.empty()) << array->spec.name;
}

}  // namespace
}  // namespace upwell
