#include "tiers/archive/index_editors.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace upwell {
namespace {

// Deleting a huge array must not hold up the write-back of the others.
constexpr std::size_t kMaxLeavesSwept = 256;

}  // namespace

std::vector<PackEdit> PackEdits::InOrder() const {
  std::vector<PackEdit> edits;
  edits.reserve(edits_.size());
  for (const auto& [pack, edit] : edits_) edits.push_back(edit);
  return edits;
}

std::vector<ImageRow> ImageEditor::Merge(std::span<const Row> rows, std::span<const Edit> edits) {
  // The merge is stable, so of two rows with one version the edit comes last, and supersedes.
  std::vector<Row> merged(rows.size() + edits.size());
  std::ranges::merge(rows, edits, merged.begin(), [](const Row& a, const Row& b) {
    return std::tie(a.key, a.version) < std::tie(b.key, b.version);
  });
  std::vector<Row> kept;
  kept.reserve(merged.size());
  for (std::size_t i = 0; i < merged.size(); ++i) {
    if (retention_.Needs(merged, i)) {
      kept.push_back(merged[i]);
    } else {
      Free(merged[i]);
    }
  }
  if (census_) {
    census_->Remove(rows);
    census_->Add(kept);
  }
  return kept;
}

bool ImageEditor::ShouldSweep(const PageLink<Row>& link) {
  if (IsSwept(link)) return false;
  if (leaves_swept_ == kMaxLeavesSwept) {
    cut_short_ = true;
    return false;
  }
  if (link.page.height == 0) ++leaves_swept_;
  return true;
}

ImageRow::Summary ImageEditor::Summarize(std::span<const Row> rows) const {
  const auto [oldest, newest] = std::ranges::minmax(rows, {}, &Row::version);
  return {
      oldest.version, newest.version,
      retention_.Fingerprint(rows.front().key, rows.back().key, oldest.version, newest.version)};
}

ImageRow::Summary ImageEditor::Summarize(std::span<const PageLink<Row>> links) const {
  Row::Summary summary{.oldest = kLatest};
  for (const PageLink<Row>& link : links) {
    summary.oldest = std::min(summary.oldest, link.summary.oldest);
    summary.newest = std::max(summary.newest, link.summary.newest);
  }
  if (std::ranges::all_of(links, [&](const PageLink<Row>& link) { return IsSwept(link); })) {
    summary.swept_for = retention_.Fingerprint(links.front().first, links.back().last,
                                               summary.oldest, summary.newest);
  }
  return summary;
}

bool ImageEditor::IsSwept(const PageLink<Row>& link) const {
  return link.summary.swept_for ==
         retention_.Fingerprint(link.first, link.last, link.summary.oldest, link.summary.newest);
}

void ImageEditor::Free(const Row& row) {
  if (row.place.size_bytes == 0 || row.place == kNowhere) return;
  packs_.For(row.place.object).freed_bytes += row.place.size_bytes;
}

std::vector<PackRow> PackEditor::Merge(std::span<const Row> rows, std::span<const Edit> edits) {
  std::vector<Row> merged;
  auto old = rows.begin();
  for (const Edit& edit : edits) {
    while (old != rows.end() && old->key < edit.key) merged.push_back(*old++);
    const bool known = old != rows.end() && old->key == edit.key;
    UPWELL_CHECK(known != edit.created.has_value(), "pack {:x}", edit.key.nonce);
    Row row = known ? *old++ : edit.created.value();
    UPWELL_CHECK(edit.freed_bytes <= row.live_bytes, "{} of {}", edit.freed_bytes, row.live_bytes);
    row.live_bytes -= static_cast<std::uint32_t>(edit.freed_bytes);
    if (row.live_bytes == 0) continue;
    // What could not be moved is damaged. Trying it at every update would starve the other packs.
    if (edit.compacted) row.full_bytes = row.live_bytes;
    left_sparse_pack_ |= row.sparse();
    merged.push_back(row);
  }
  merged.insert(merged.end(), old, rows.end());
  return merged;
}

PackRow::Summary PackEditor::Summarize(std::span<const Row> rows) {
  return {static_cast<std::uint64_t>(std::ranges::count_if(rows, &Row::sparse))};
}

PackRow::Summary PackEditor::Summarize(std::span<const PageLink<Row>> links) {
  Row::Summary summary;
  for (const PageLink<Row>& link : links) summary.sparse_count += link.summary.sparse_count;
  return summary;
}

}  // namespace upwell
