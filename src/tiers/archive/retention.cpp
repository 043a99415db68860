#include "tiers/archive/retention.h"

#include <algorithm>
#include <array>

#include "tiers/common/stored.h"

namespace upwell {
namespace {

// Digests the dropped runs within start..stop-1. Gives nothing if those are all of it.
std::optional<std::uint64_t> DigestOfDropped(const RangeSet& dropped, std::int64_t start,
                                             std::int64_t stop) {
  if (dropped.Covers(start, stop)) return std::nullopt;
  std::uint64_t digest = 0;
  auto run = dropped.runs().upper_bound(start);
  if (run != dropped.runs().begin() && std::prev(run)->second > start) --run;
  for (; run != dropped.runs().end() && run->first < stop; ++run) {
    const std::array clipped{std::max(run->first, start), std::min(run->second, stop)};
    digest = Checksum(BytesOf(clipped), digest);
  }
  return digest;
}

}  // namespace

bool ReadableView::Sees(const ChunkKey& chunk) const {
  const auto dropped = dropped_steps.find(chunk.array);
  return dropped != dropped_steps.end() &&
         !dropped->second.Covers(chunk.step, std::int64_t{chunk.step} + 1);
}

bool Retention::Needs(std::span<const ImageRow> rows, std::size_t index) const {
  const ImageRow& row = rows[index];
  const bool superseded = index + 1 < rows.size() && rows[index + 1].key == row.key;
  return std::ranges::any_of(views_, [&](const ReadableView& view) {
    if (view.version < row.version) return false;
    if (superseded && rows[index + 1].version <= view.version) return false;
    return view.Sees(row.key);
  });
}

std::uint64_t Retention::Fingerprint(const ChunkKey& first, const ChunkKey& last, Version oldest,
                                     Version newest) const {
  // A new snapshot makes the same claims on older images as the present, and so changes nothing.
  std::vector<std::array<std::uint64_t, 3>> claims;
  for (const ReadableView& view : views_) {
    if (view.version < oldest) continue;
    for (auto it = view.dropped_steps.lower_bound(first.array);
         it != view.dropped_steps.end() && it->first <= last.array; ++it) {
      const std::int64_t start = it->first == first.array ? first.step : 0;
      const std::int64_t final_step = it->first == last.array ? last.step : UINT32_MAX;
      if (const auto digest = DigestOfDropped(it->second, start, final_step + 1)) {
        claims.push_back({Raw(it->first), Raw(std::min(view.version, newest)), *digest});
      }
    }
  }
  std::ranges::sort(claims);
  claims.erase(std::ranges::unique(claims).begin(), claims.end());
  return Checksum(std::as_bytes(std::span(claims))) | 1U;
}

}  // namespace upwell
