#include "grid/copy.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "grid/rows.h"

namespace upwell {
namespace {

// Requires a part that is not empty.
Placement Place(const Box& part, const Box& whole) {
  UPWELL_CHECK(part.rank() == whole.rank(), "{} in {}", ToString(part), ToString(whole));
  Placement placement;
  std::int64_t pitch = 1;
  for (int dim = part.rank() - 1; dim >= 0; --dim) {
    const Range& inner = part[dim];
    const Range& outer = whole[dim];
    const std::int64_t count = inner.count();
    const std::int64_t first = (inner.start - outer.start) / outer.step;
    const std::int64_t step = count > 1 ? inner.step : 0;
    UPWELL_CHECK(first >= 0 && outer.start + first * outer.step == inner.start &&
                     step % outer.step == 0 && inner.start + (count - 1) * step < outer.stop,
                 "{} is not part of {}", ToString(part), ToString(whole));
    placement.first += first * pitch;
    placement.strides[dim] = step / outer.step * pitch;
    pitch *= outer.count();
  }
  return placement;
}

// Repeats what the loops inside it do. Strides are in bytes.
struct Loop {
  std::int64_t count = 1;
  std::int64_t from_stride = 0;
  std::int64_t to_stride = 0;
};

// A copy as nested loops, innermost first, around one unbroken run.
struct Plan {
  std::int64_t run_bytes = 0;
  std::array<Loop, kMaxRank> loops{};
  int depth = 0;

  // Puts `loop` around the others, as a longer run or a longer loop if it continues one.
  void Wrap(const Loop& loop) {
    if (loop.count == 1) return;
    if (depth == 0 && loop.from_stride == run_bytes && loop.to_stride == run_bytes) {
      run_bytes *= loop.count;
    } else if (depth > 0 && Continues(loop, loops[depth - 1])) {
      loops[depth - 1].count *= loop.count;
    } else {
      loops[depth++] = loop;
    }
  }

  static bool Continues(const Loop& outer, const Loop& inner) {
    return outer.from_stride == inner.count * inner.from_stride &&
           outer.to_stride == inner.count * inner.to_stride;
  }
};

// Walks a plan's runs ahead of the copy, and has the processor fetch them. Left to itself, that
// does not foresee short rows with gaps between them, and waits for memory at each.
class Scout {
 public:
  static bool Pays(const Plan& plan) {
    const Loop& rows = plan.loops[0];
    return plan.run_bytes <= kLongestRunBytes &&
           std::max(rows.from_stride, rows.to_stride) >= kLineBytes;
  }

  Scout(const Plan& plan, const std::byte* from, const std::byte* to)
      : plan_(plan), from_(from), to_(to) {
    for (std::int64_t ahead = 0; ahead < kAheadBytes; ahead += plan.run_bytes + kLineBytes) Step();
  }

  void Step() {
    if (from_ == nullptr) return;
    for (std::int64_t at = 0; at < plan_.run_bytes; at += kLineBytes) Fetch(at);
    Fetch(plan_.run_bytes - 1);
    for (int level = 0; level < plan_.depth; ++level) {
      const Loop& loop = plan_.loops[level];
      const bool wraps = ++turns_[level] == loop.count;
      const std::int64_t moves = wraps ? 1 - std::exchange(turns_[level], 0) : 1;
      from_ += moves * loop.from_stride;
      to_ += moves * loop.to_stride;
      if (!wraps) return;
    }
    from_ = nullptr;
  }

 private:
  static constexpr std::int64_t kLineBytes = 64;
  static constexpr std::int64_t kLongestRunBytes = 4096;
  static constexpr std::int64_t kAheadBytes = 2048;  // Twice or half as far is no faster.

  void Fetch(std::int64_t at) const {
    __builtin_prefetch(from_ + at, 0);
    __builtin_prefetch(to_ + at, 1);
  }

  const Plan& plan_;
  const std::byte* from_;  // Null after the last run.
  const std::byte* to_;
  Coords turns_{};
};

template <typename CopyRun>
void RunLoop(const Plan& plan, int level, const std::byte* from, std::byte* to, CopyRun copy_run) {
  const Loop loop = plan.loops[level];
  if (level == 0) {
    for (std::int64_t i = 0; i < loop.count; ++i) {
      copy_run(from + i * loop.from_stride, to + i * loop.to_stride);
    }
    return;
  }
  for (std::int64_t i = 0; i < loop.count; ++i) {
    RunLoop(plan, level - 1, from + i * loop.from_stride, to + i * loop.to_stride, copy_run);
  }
}

template <typename CopyRun>
void Execute(const Plan& plan, const std::byte* from, std::byte* to, CopyRun copy_run) {
  const int top = std::max(plan.depth - 1, 0);
  if (!Scout::Pays(plan)) return RunLoop(plan, top, from, to, copy_run);
  Scout scout(plan, from, to);
  RunLoop(plan, top, from, to, [&scout, copy_run](const std::byte* in, std::byte* out) {
    scout.Step();
    copy_run(in, out);
  });
}

// A call of memcpy costs more than moving a cell or a short row. These move pieces whose size the
// compiler knows.
template <std::size_t kBytes>
void CopyExact(const std::byte* from, std::byte* to) {
  std::memcpy(to, from, kBytes);
}

// For runs of kBytes to 2 * kBytes: a head and a tail, which may overlap.
template <std::size_t kBytes>
struct CopyEnds {
  std::int64_t run_bytes;
  void operator()(const std::byte* from, std::byte* to) const {
    CopyExact<kBytes>(from, to);
    CopyExact<kBytes>(from + run_bytes - kBytes, to + run_bytes - kBytes);
  }
};

template <std::size_t kBytes = 1>
void ExecuteForRunSize(const Plan& plan, const std::byte* from, std::byte* to) {
  constexpr std::size_t kLargestInlinedPiece = 64;
  const auto run_bytes = static_cast<std::size_t>(plan.run_bytes);
  if constexpr (kBytes > kLargestInlinedPiece) {
    Execute(plan, from, to, [=](auto* in, auto* out) { std::memcpy(out, in, run_bytes); });
  } else if (run_bytes == kBytes) {
    Execute(plan, from, to, [](auto* in, auto* out) { CopyExact<kBytes>(in, out); });
  } else if (run_bytes < 2 * kBytes) {
    Execute(plan, from, to, CopyEnds<kBytes>{plan.run_bytes});
  } else {
    ExecuteForRunSize<2 * kBytes>(plan, from, to);
  }
}

}  // namespace

bool IsPartOf(const Box& part, const Box& whole) {
  return std::ranges::equal(part, whole, [](const Range& inner, const Range& outer) {
    if (inner.start < outer.start || inner.step <= 0 || inner.count() == 0) return false;
    const std::int64_t step = inner.count() > 1 ? inner.step : 0;
    return inner.start + (inner.count() - 1) * step < outer.stop &&
           (inner.start - outer.start) % outer.step == 0 && step % outer.step == 0;
  });
}

void CopyCells(const Box& part, const Box& from_box, const std::byte* from, const Box& to_box,
               std::byte* to, std::int64_t cell_bytes) {
  if (part.cell_count() == 0) return;
  const Placement source = Place(part, from_box);
  const Placement target = Place(part, to_box);
  Plan plan{.run_bytes = cell_bytes};
  for (int dim = part.rank() - 1; dim >= 0; --dim) {
    plan.Wrap(
        {part[dim].count(), source.strides[dim] * cell_bytes, target.strides[dim] * cell_bytes});
  }
  ExecuteForRunSize(plan, from + source.first * cell_bytes, to + target.first * cell_bytes);
}

void GatherCells(const Box& box, const std::byte* first, std::span<const std::int64_t> stride_bytes,
                 std::byte* to, std::int64_t cell_bytes) {
  const Placement target = Place(box, box);
  Plan plan{.run_bytes = cell_bytes};
  for (int dim = box.rank() - 1; dim >= 0; --dim)
    plan.Wrap({box[dim].count(), stride_bytes[dim], target.strides[dim] * cell_bytes});
  ExecuteForRunSize(plan, first, to);
}

void FillCells(std::span<std::byte> cells, std::string_view value) {
  if (cells.empty()) return;
  // Doubles the filled part until it would leave the processor's first cache.
  constexpr std::size_t kPatternBytes = 16384;
  std::memcpy(cells.data(), value.data(), value.size());
  std::size_t pattern = value.size();
  for (std::size_t filled = pattern; filled < cells.size();) {
    const std::size_t size = std::min(pattern, cells.size() - filled);
    std::memcpy(cells.data() + filled, cells.data(), size);
    filled += size;
    if (filled <= kPatternBytes) pattern = filled;
  }
}

bool AllCellsAre(std::span<const std::byte> cells, std::string_view value) {
  // The first cell is the value, and each cell equals the next.
  return cells.empty() ||
         (std::memcmp(cells.data(), value.data(), value.size()) == 0 &&
          std::memcmp(cells.data(), cells.data() + value.size(), cells.size() - value.size()) == 0);
}

}  // namespace upwell
