// Compares cuts and copies with cell-by-cell versions, on seeded random boxes.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "base/limits.h"
#include "grid/copy.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr int kSeeds = 1500;

std::vector<Coords> CellsOf(const Box& box) {
  std::vector<Coords> cells(1);
  for (int dim = 0; dim < box.rank(); ++dim) {
    std::vector<Coords> longer;
    for (Coords cell : cells) {
      for (cell[dim] = box[dim].start; cell[dim] < box[dim].stop; cell[dim] += box[dim].step) {
        longer.push_back(cell);
      }
    }
    cells = std::move(longer);
  }
  return cells;
}

std::int64_t IndexOf(const Coords& cell, const std::vector<Coords>& cells) {
  return std::ranges::lower_bound(cells, cell) - cells.begin();
}

class Draw {
 public:
  explicit Draw(int seed) : random_(seed), rank_(static_cast<int>(Between(1, 4))) {}

  std::int64_t Between(std::int64_t low, std::int64_t high) {
    return std::uniform_int_distribution(low, high)(random_);
  }

  Box AnyBox() {
    Box box;
    for (int dim = 0; dim < rank_; ++dim) {
      const std::int64_t start = Between(0, 9);
      box.push_back({start, start + Between(0, 40 / rank_), Between(0, 1) * Between(0, 6) + 1});
    }
    return box;
  }

  // Often equal to `part` along a dimension, so that runs merge.
  Box BoxAround(Box part) {
    for (int dim = 0; dim < rank_; ++dim) {
      Range& range = part[dim];
      if (Between(0, 1) == 0) continue;
      range.step = range.step % 2 == 0 ? range.step / 2 : 1;
      range.start -= Between(0, 2) * range.step;
      range.stop += Between(0, 3);
    }
    return part;
  }

  Layout AnyLayout() {
    Layout layout{.rank = rank_, .order_dim = static_cast<int>(Between(0, rank_ - 1))};
    for (int dim = 0; dim < rank_; ++dim) layout.chunk_shape[dim] = Between(1, 7);
    return layout;
  }

  std::vector<std::byte> Noise(std::int64_t size) {
    std::vector<std::byte> bytes(size);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random_()); });
    return bytes;
  }

 private:
  std::mt19937_64 random_;
  int rank_;
};

TEST(Cuts, GiveEachCellToItsChunkInCOrder) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Draw draw(seed);
    const Layout layout = draw.AnyLayout();
    const Box box = draw.AnyBox();
    std::map<Coords, std::vector<Coords>> expected;
    for (const Coords& cell : CellsOf(box)) {
      Coords chunk{};
      for (int dim = 0; dim < box.rank(); ++dim) chunk[dim] = cell[dim] / layout.chunk_shape[dim];
      expected[chunk].push_back(cell);
    }
    const Cuts cuts(layout, box);
    ASSERT_EQ(cuts.size(), std::ssize(expected));
    for (std::int64_t ordinal = 0; const auto& [chunk, cells] : expected) {
      const Cut cut = cuts[ordinal++];
      ASSERT_EQ(layout.CoordsOf(cut.chunk), chunk);
      ASSERT_EQ(CellsOf(cut.box), cells);
    }
  }
}

TEST(Cuts, ListTheShardsOfTheirChunks) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Draw draw(seed);
    Layout layout = draw.AnyLayout();
    layout.shard_count = draw.Between(1, 40);
    layout.shard_offset = draw.Between(0, layout.shard_count - 1);
    for (int dim = 0; dim < layout.rank; ++dim)
      layout.shard_strides[dim] = draw.Between(0, 1) * draw.Between(0, layout.shard_count - 1);
    const Cuts cuts(layout, draw.AnyBox());
    std::set<ShardId> expected{ShardId{99}};
    for (std::int64_t i = 0; i < cuts.size(); ++i) expected.insert(layout.ShardOf(cuts.ChunkAt(i)));
    std::vector<ShardId> shards{ShardId{99}};
    cuts.AppendShards(shards);
    ASSERT_EQ(std::set(shards.begin(), shards.end()), expected);
  }
}

TEST(Cuts, VisitEachChunkOfAShardOnce) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Draw draw(seed);
    Layout layout = draw.AnyLayout();
    layout.shard_count = draw.Between(1, 7);
    layout.shard_offset = draw.Between(0, layout.shard_count - 1);
    layout.slices = draw.Between(1, 3);
    for (int dim = 0; dim < layout.rank; ++dim)
      layout.shard_strides[dim] = draw.Between(0, layout.shard_count - 1);
    const Cuts cuts(layout, draw.AnyBox());
    std::multiset<std::pair<ShardId, ChunkKey>> expected;
    for (std::int64_t i = 0; i < cuts.size(); ++i)
      expected.emplace(layout.ShardOf(cuts.ChunkAt(i)), cuts.ChunkAt(i));
    std::multiset<std::pair<ShardId, ChunkKey>> visited;
    for (int number = 0; number <= layout.shard_count; ++number) {
      const auto shard = static_cast<ShardId>(number);
      cuts.ForEachIn(shard, [&](const ChunkKey& chunk) { visited.emplace(shard, chunk); });
    }
    ASSERT_EQ(visited, expected);
  }
}

TEST(Cuts, FindTheShardsOfEveryEpoch) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Draw draw(seed);
    Layout layout = draw.AnyLayout();
    layout.shard_strides.fill(1);
    layout.shard_count = 3;
    const Layout first = layout;
    for (std::int64_t step = 0; layout.epochs.size() < 3;) {
      Epoch& epoch = layout.epochs.emplace_back(step += draw.Between(0, 3));
      epoch.since = Version{layout.epochs.size()};
      epoch.shard_count = draw.Between(1, 7);
      epoch.shard_offset = draw.Between(0, epoch.shard_count - 1);
      for (auto& stride : epoch.shard_strides) stride = draw.Between(0, epoch.shard_count - 1);
    }
    const Box box = draw.AnyBox();
    const Cuts cuts(layout, box);
    std::multiset<std::pair<ShardId, ChunkKey>> expected;
    std::set<ShardId> touched;
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      const ChunkKey chunk = cuts.ChunkAt(i);
      touched.insert(expected.emplace(layout.ShardOf(chunk), chunk)->first);
      if (layout.EpochOf(box) == Version{}) ASSERT_EQ(layout.ShardOf(chunk), first.ShardOf(chunk));
    }
    std::multiset<std::pair<ShardId, ChunkKey>> visited;
    for (std::uint32_t shard = 0; shard < 8; ++shard) {
      cuts.ForEachIn(ShardId{shard},
                     [&](const ChunkKey& chunk) { visited.emplace(ShardId{shard}, chunk); });
    }
    ASSERT_EQ(visited, expected);
    std::vector<ShardId> shards;
    cuts.AppendShards(shards);
    ASSERT_EQ(std::set(shards.begin(), shards.end()), touched);
  }
}

TEST(Cuts, LeapOverTheChunksOfOtherShards) {
  constexpr std::int64_t kShards = 65'536;
  const Layout layout{.rank = 1, .chunk_shape = {1}, .shard_strides = {1}, .shard_count = kShards};
  const Cuts cuts(layout, {{0, std::int64_t{1} << 30}});  // A walk over them would take a minute.
  std::int64_t visits = 0;
  cuts.ForEachIn(ShardId{5}, [&](const ChunkKey& chunk) { visits += chunk.step % kShards == 5; });
  EXPECT_EQ(visits, cuts.size() / kShards);
}

TEST(Cuts, SurviveTheLargestIndicesAndSteps) {
  const Layout layout{.rank = 3, .chunk_shape = {1 << 20, 1 << 20, 1 << 20}};
  const Range all{0, kMaxExtent};
  EXPECT_EQ(Cuts(layout, {all, all, all}).size(), INT64_MAX);
  EXPECT_EQ(Cuts(layout, {all, all, {5, 5}}).size(), 0);

  const Range last{kMaxExtent - 1, kMaxExtent, INT64_MAX};
  const Box corner{last, last, {3, kMaxExtent, INT64_MAX}};
  const Cuts cuts(layout, corner);
  ASSERT_EQ(cuts.size(), 1);
  EXPECT_EQ(cuts[0].box.cell_count(), 1);
  EXPECT_EQ(CutOf(layout, corner, layout.KeyOf({1, 1, 1})).cell_count(), 0);
}

TEST(MayOverlap, IsTrueWheneverACellIsShared) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Draw draw(seed);
    const Box a = draw.AnyBox();
    const Box b = draw.AnyBox();
    std::vector<Coords> shared;
    std::ranges::set_intersection(CellsOf(a), CellsOf(b), std::back_inserter(shared));
    ASSERT_TRUE(shared.empty() || MayOverlap(a, b)) << "seed " << seed;
  }
  EXPECT_FALSE(MayOverlap({{0, 4}}, {{4, 8}}));
  EXPECT_FALSE(MayOverlap({{0, 9, 2}}, {{1, 9, 2}}));
}

TEST(CopyCells, ChangesExactlyThePart) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Draw draw(seed);
    const Box part = draw.AnyBox();
    const Box from_box = draw.BoxAround(part);
    const Box to_box = draw.BoxAround(part);
    const std::int64_t size = draw.Between(1, 17);
    const std::vector<std::byte> from = draw.Noise(from_box.cell_count() * size);
    std::vector<std::byte> to = draw.Noise(to_box.cell_count() * size);

    std::vector<std::byte> expected = to;
    const std::vector<Coords> from_cells = CellsOf(from_box);
    const std::vector<Coords> to_cells = CellsOf(to_box);
    for (const Coords& cell : CellsOf(part)) {
      std::copy_n(from.begin() + IndexOf(cell, from_cells) * size, size,
                  expected.begin() + IndexOf(cell, to_cells) * size);
    }
    CopyCells(part, from_box, from.data(), to_box, to.data(), size);
    ASSERT_TRUE(to == expected) << "seed " << seed;
  }
}

TEST(FillCells, RepeatsTheValueThatAllCellsAreFinds) {
  for (const std::size_t count : {1, 2, 7, 20'000}) {
    std::vector<std::byte> cells(count * 3);
    FillCells(cells, "abc");
    for (std::size_t i = 0; i < cells.size(); ++i) ASSERT_EQ(char(cells[i]), "abc"[i % 3]);
    EXPECT_TRUE(AllCellsAre(cells, "abc"));
    EXPECT_FALSE(AllCellsAre(cells, "abd"));
    cells.back() = std::byte{};
    EXPECT_FALSE(AllCellsAre(cells, "abc"));
  }
}

}  // namespace
}  // namespace upwell
