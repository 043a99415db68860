#include "forecast/read_regions.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr std::size_t kMaxRegions = 16;
// Guesses widen them only if several stray, and more than one to this many reads within.
constexpr int kStraysToWiden = 3;
constexpr int kReadsPerStray = 4;
// Each time that readers outgrow the limits, it starts again and is so much slower to settle.
constexpr int kDoubtPerStart = 8;
constexpr int kMostReadsToSettle = 4096;

}  // namespace

void ReadRegions::OnRead(const Layout& layout, const Box& region, bool guess) {
  if (regions_ && IsInOneOf(region, *regions_)) {
    calm_reads_ = std::min(calm_reads_ + 1, kMostReadsToSettle);
    strays_ = std::max(strays_ - 1, 0);
    return;
  }
  if (regions_ && guess && (strays_ += kReadsPerStray) < kStraysToWiden * kReadsPerStray) return;
  const std::int64_t most_cells = layout.chunk_bytes() / layout.cell_bytes() / 2;
  if (!regions_ && region.cell_count() > most_cells) return;
  serial_ += 2;
  calm_reads_ = strays_ = 0;
  Regions wider{region};
  std::int64_t cells = region.cell_count();
  for (const Box& old : regions_ ? std::span(*regions_) : std::span<const Box>()) {
    if (!IsInOneOf(old, wider)) cells += wider.emplace_back(old).cell_count();
  }
  if (wider.size() <= kMaxRegions && cells <= most_cells) {
    regions_ = std::make_shared<const Regions>(wider);
    return;
  }
  regions_ = nullptr;
  reads_to_settle_ = std::min(reads_to_settle_ * kDoubtPerStart, kMostReadsToSettle);
}

}  // namespace upwell
