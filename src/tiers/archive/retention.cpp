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

ReadableViews::ReadableViews(std::vector<ReadableView> views) {
  if (!std::ranges::is_sorted(views, {}, &ReadableView::version))
    std::ranges::stable_sort(views, {}, &ReadableView::version);
  owner_ = std::make_shared<const std::vector<ReadableView>>(std::move(views));
  span::operator=(*owner_);
}

bool Retention::Needs(std::span<const ImageRow> rows, std::size_t index) const {
  const ImageRow& row = rows[index];
  const bool superseded = index + 1 < rows.size() && rows[index + 1].key == row.key;
  const auto from = [this](Version version) {
    return std::ranges::lower_bound(views_, version, {}, &ReadableView::version);
  };
  const auto end = superseded ? from(rows[index + 1].version) : views_.end();
  auto view = from(row.version);
  if (view < end && end[-1].Sees(row.key)) return true;
  while (view < end && !view->Sees(row.key))
    view = std::max(view + 1, view->next_to_see ? from(view->next_to_see(row.key)) : view);
  return view < end;
}

std::uint64_t Retention::Fingerprint(const ChunkKey& first, const ChunkKey& last, Version oldest,
                                     Version newest) const {
  // A new snapshot makes the same claims on older images as the present, and so changes nothing.
  std::vector<std::array<std::uint64_t, 3>> claims;
  const auto note = [&](ArrayId array, Version version, const RangeSet& freed_steps) {
    if (version < oldest) return;
    const std::int64_t start = array == first.array ? first.step : 0;
    const std::int64_t final_step = array == last.array ? last.step : UINT32_MAX;
    if (const auto digest = DigestOfDropped(freed_steps, start, final_step + 1)) {
      claims.push_back({Raw(array), Raw(std::min(version, newest)), *digest});
    }
  };
  for (const ReadableView& view : views_) {
    if (view.list) view.list(first.array, last.array, note);
    // It may need images that the newer views, which are listed in its place, do not.
    if (oldest <= view.version && view.version < newest)
      claims.push_back({0, Raw(view.version), view.identity});
  }
  std::ranges::sort(claims);
  claims.erase(std::ranges::unique(claims).begin(), claims.end());
  return Checksum(std::as_bytes(std::span(claims))) | 1U;
}

}  // namespace upwell
