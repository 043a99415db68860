#include "node/writeback/held_room.h"

#include <algorithm>
#include <span>

namespace upwell {
namespace {

// A subject is spared while another holds this many times as much.
constexpr std::int64_t kSparedBelowPart = 8;

}  // namespace

void HeldRoom::TurnTo(ArrayId array) {
  if (std::exchange(array_, array) == array) return;
  present_ = catalog_->Find(array);
  moments_.clear();
  snapshots_.clear();
  for (const auto& [name, snapshot] : catalog_->snapshots) {
    if (auto seen = catalog_->Find(array, *snapshot))
      (snapshot->moment ? moments_ : snapshots_).push_back({snapshot.get(), std::move(seen)});
  }
  for (auto* viewers : {&moments_, &snapshots_})
    std::ranges::sort(*viewers, {}, [](const Viewer& one) { return one.snapshot->version; });
}

const SnapshotEntry* HeldRoom::HolderOf(const ChunkKey& chunk, Version version, Version next) {
  if (next == kLatest) {
    const auto present = chunk.array == array_ ? present_ : catalog_->Find(chunk.array);
    if (present && !present->IsFreed(chunk)) return nullptr;
  }
  TurnTo(chunk.array);
  const auto meanwhile = [&](const std::vector<Viewer>& viewers) {
    const auto version_of = [](const Viewer& one) { return one.snapshot->version; };
    return std::span(std::ranges::lower_bound(viewers, version, {}, version_of),
                     std::ranges::lower_bound(viewers, next, {}, version_of));
  };
  const auto sees = [&chunk](const Viewer& one) { return !one.array->IsFreed(chunk); };
  if (std::ranges::any_of(meanwhile(snapshots_), sees)) return nullptr;
  // Only a revert brings a chunk back, and then this may find an older holder than the last.
  const auto moments = meanwhile(moments_);
  const auto end = !moments.empty() && sees(moments.back())
                       ? moments.end()
                       : std::ranges::partition_point(moments, sees);
  return end == moments.begin() ? nullptr : std::prev(end)->snapshot;
}

void HeldRoom::Add(const SnapshotEntry& holder, std::int64_t bytes) {
  if (bytes > 0) bytes_[{holder.version, holder.subject}] += bytes;
  total_bytes_ += bytes;
}

std::map<std::string, Version> HeldRoom::Choose(std::int64_t bytes) const {
  std::map<std::string, std::int64_t> by_subject;
  std::int64_t most_bytes = 0;
  for (const auto& [moment, held] : bytes_)
    most_bytes = std::max(most_bytes, by_subject[moment.second] += held);
  std::map<std::string, Version> through;
  for (const auto& [moment, held] : bytes_) {
    if (bytes <= 0) break;
    if (by_subject.at(moment.second) < most_bytes / kSparedBelowPart) continue;
    through[moment.second] = moment.first;
    bytes -= held;
  }
  return through;
}

}  // namespace upwell
