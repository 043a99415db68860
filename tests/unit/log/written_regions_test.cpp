// Random writes against a plain table of who wrote each cell.
#include "log/state/written_regions.h"

#include <random>

#include "grid/cuts.h"
#include "log/history/moments.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

constexpr std::int64_t kSteps = 4;
constexpr std::int64_t kWidth = 256;

class RandomWrites {
 public:
  RandomWrites(Level level, int seed) : log_(1, level), random_(seed) {
    for (const int node : {1, 2}) log_.Serve(0, log_.Register(node));
    pb::Record record = log_.NewChange();
    auto& create = *record.mutable_change()->add_edits()->mutable_create_array();
    Encode(*CompleteSpec({.name = "a", .shape = {kSteps, kWidth}, .dtype = "int8"}),
           create.mutable_spec());
    create.mutable_shard_strides()->Resize(2, 0);
    log_.Accept(record);
    id_ = log_.state().catalog->names.at("a");
    TakeMoment();
  }

  TestLog& log() { return log_; }

  void Play() {
    for (int round = 0; round < 8; ++round) {
      log_.time += 2min;
      if (Below(10) == 0) TakeMoment();
      std::vector<Box> boxes(Below(3) == 0 ? 1 + Below(3) : 1);
      std::ranges::generate(boxes, [this] { return AnyBox(); });
      Write(boxes);
      hides_overwrites |= HidesAnOverwrite();
      forgets_writes |= ForgetsAWrite();
    }
  }

  void Write(const std::vector<Box>& boxes) {
    pb::Record record = log_.NewChange();
    for (const Box& box : boxes) {
      pb::Part& part = *record.mutable_change()->add_parts();
      part.set_array(Raw(id_));
      Encode(box, part.mutable_box());
    }
    record.mutable_change()->set_acks_checked_at(Raw(log_.state().version));
    log_.Accept(record);
    for (const Box& box : boxes) {
      for (std::int64_t step = box[0].start; step < box[0].stop; ++step) {
        for (std::int64_t x = box[1].start; x < box[1].stop; ++x)
          written_at_[{step, x}] = log_.state().version;
      }
    }
  }

  void TakeMoment() {
    pb::Record record = log_.NewChange();
    auto& edit = *record.mutable_change()->add_edits()->mutable_set_attributes();
    edit.set_array(Raw(id_));
    Encode(Attributes{{"note", std::to_string(Raw(log_.state().version))}}, edit.mutable_set());
    log_.Accept(record);
  }

  std::vector<Box> ChangedSince(Version moment) const {
    return RegionsSince(log_.state().history, id_, moment).changed;
  }

  bool HidesAnOverwrite() const {
    const LogState& state = log_.state();
    return std::ranges::any_of(written_at_, [&](const auto& cell) {
      return !WouldOverwrite(state.history, *state.catalog->Find(id_), BoxOf(cell.first));
    });
  }

  bool hides_overwrites = false;
  bool forgets_writes = false;

 private:
  using Cell = std::pair<std::int64_t, std::int64_t>;

  static Box BoxOf(Cell cell) {
    return {{cell.first, cell.first + 1}, {cell.second, cell.second + 1}};
  }
  std::int64_t Below(std::int64_t count) { return static_cast<std::int64_t>(random_() % count); }

  // Thin ones, and halves and wholes of steps.
  Box AnyBox() {
    const std::int64_t step = Below(kSteps);
    const Range steps = Below(3) == 0 ? Range{0, kSteps} : Range{step, step + 1};
    const std::array<Range, 6> kinds{Range{0, 1},   Range{0, 1},        Range{1, 2},
                                     Range{2, 128}, Range{128, kWidth}, Range{0, kWidth}};
    return {steps, kinds.at(Below(kinds.size()))};
  }

  bool ForgetsAWrite() const {
    for (const MomentPtr& moment : MomentsOf(*log_.state().catalog, "")) {
      WrittenSince since = RegionsSince(log_.state().history, id_, moment->version);
      since.changed.insert(since.changed.end(), since.added.begin(), since.added.end());
      for (const auto& [cell, version] : written_at_) {
        const auto holds = [at = BoxOf(cell)](const Box& box) { return MayOverlap(box, at); };
        if (version > moment->version && std::ranges::none_of(since.changed, holds)) return true;
      }
    }
    return false;
  }

  TestLog log_;
  std::mt19937_64 random_;
  ArrayId id_{};
  std::map<Cell, Version> written_at_;
};

TEST(WrittenRegions, KnowEveryOverwriteAndAllThatARevertMustUndo) {
  for (int seed = 0; seed < 400; ++seed) {
    RandomWrites writes(kNewestLevel, seed);
    writes.Play();
    ASSERT_FALSE(writes.hides_overwrites) << "seed " << seed;
    ASSERT_FALSE(writes.forgets_writes) << "seed " << seed;
  }
}

TEST(WrittenRegions, LeaveARevertNoStepsToCopyThatHaveNotChanged) {
  RandomWrites writes(kNewestLevel, 0);
  writes.Write({{{0, kSteps}, {0, 1}}});
  writes.log().time += 2min;
  const Version moment = writes.log().state().version;
  writes.TakeMoment();
  writes.Write({{{1, 2}, {1, kWidth}}});
  EXPECT_EQ(writes.ChangedSince(moment), (std::vector<Box>{{{1, 2}, {0, kWidth}}}));
}

TEST(WrittenRegions, MissedBothAtLevel7) {
  bool hid = false;
  bool forgot = false;
  for (int seed = 0; seed < 400 && !(hid && forgot); ++seed) {
    RandomWrites writes(Level::kRelease07, seed);
    writes.Play();
    hid |= writes.hides_overwrites;
    forgot |= writes.forgets_writes;
  }
  EXPECT_TRUE(hid);
  EXPECT_TRUE(forgot);
}

TEST(WrittenRegions, ThatLevel7LeftIncompleteAreNotTrusted) {
  RandomWrites writes(Level::kRelease07, 0);
  writes.Write({{{0, 1}, {0, kWidth}}, {{0, 1}, {0, 2}}});
  ASSERT_TRUE(writes.HidesAnOverwrite());
  writes.log().level = Level::kRelease08;
  writes.log().Register(3);
  EXPECT_FALSE(writes.HidesAnOverwrite());
}

}  // namespace
}  // namespace upwell
