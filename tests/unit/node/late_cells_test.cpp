// An answer that is cut as it leaves has the bytes of one that is cut at once.
#include <gtest/gtest.h>

#include <random>

#include "node/read/read_plan.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

// Fill, or cells that are plain, masked or packed.
ChunkCells RandomImage(std::mt19937_64& random, const Layout& layout) {
  const std::uint64_t form = random() % 7;
  if (form == 0) return {};
  const Bytes plain = Bytes::Allocate(layout.chunk_bytes());
  const std::uint64_t longest_run = 1 + random() % (form % 2 == 0 ? 500 : 100'000);
  bool is_land = false;
  for (std::size_t at = 0, run = 0; at < plain.size(); at += layout.cell_bytes(), --run) {
    if (run == 0) {
      run = 1 + random() % longest_run;
      is_land = !is_land;
    }
    const std::uint64_t cell = is_land ? 7 : form < 5 ? random() : at / 64;
    std::memcpy(plain.mutable_data() + at, &cell, layout.cell_bytes());
  }
  const auto packed = PackedCells::Pack(plain.span(), layout.cell_bytes());
  if (form >= 5 && packed) return *packed;
  return form == 1 ? plain : ChunkCells(plain).WithoutLand(layout.cell_bytes());
}

ReadPlan RandomPlan(std::mt19937_64& random) {
  const auto up_to = [&](std::int64_t most) {
    return static_cast<std::int64_t>(1 + random() % most);
  };
  Layout layout{.rank = 3, .chunk_shape = {up_to(6), up_to(150), up_to(200)}};
  layout.fill_value.assign(1U << random() % 4, 'f');
  Box box;
  for (int dim = 0; dim < layout.rank; ++dim) {
    const std::int64_t start = up_to(layout.chunk_shape[dim]) - 1;
    box.push_back({start, start + up_to(2 * layout.chunk_shape[dim]), up_to(5) == 1 ? 2 : 1});
  }
  ReadPlan plan{.layout = std::make_shared<Layout>(layout), .masks = random() % 8 != 0};
  plan.packed = plan.masks && random() % 2 == 0;
  const Cuts cuts(layout, box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) plan.selected.cuts.push_back(cuts[i]);
  plan.selected.bytes = box.cell_count() * layout.cell_bytes();
  return plan;
}

TEST(LateCells, AreTheSameInTurnsOfAnyRoom) {
  sim::World world(1);
  int in_turns = 0;
  for (int seed = 0; seed < 800; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const ReadPlan plan = RandomPlan(random);
    CellCutter at_once(world.runtime(), plan);
    CellCutter later(world.runtime(), plan);
    for (std::size_t cut = 0; cut < plan.selected.cuts.size(); ++cut) {
      const Image image{RandomImage(random, *plan.layout)};
      at_once.Take(cut, image);
      later.Take(cut, image);
    }
    LateCells late = later.CopyLate();
    if (late.size == 0) continue;
    std::vector<Bytes> turns;
    while (late.make) {
      const std::size_t room = late.least_room + (seed % 2 == 0 ? 0 : random() % 100'000);
      turns.push_back(late.NextInto(Bytes::Allocate(std::min(room, late.size))));
    }
    in_turns += turns.size() > 1 ? 1 : 0;
    world.Run(at_once.Copy());
    ASSERT_TRUE(Bytes::Join(turns).text() == Bytes::Join(at_once.Finish()).text());
  }
  EXPECT_GT(in_turns, 50);
}

}  // namespace
}  // namespace upwell
