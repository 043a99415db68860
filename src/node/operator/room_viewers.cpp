#include "node/operator/room_viewers.h"

#include "tiers/common/stored.h"

namespace upwell {
namespace {

enum class Seen : std::uint8_t { kNone, kSome, kAll };

Seen SeenOf(const RangeSet& freed_steps, const Lot& lot) {
  const std::int64_t stop = std::int64_t{lot.last_step} + 1;
  const std::int64_t freed = freed_steps.CountIn(lot.first_step, stop);
  return freed == 0 ? Seen::kAll : freed == stop - lot.first_step ? Seen::kNone : Seen::kSome;
}

RangeSet FreedWithin(const RangeSet& freed_steps, const Lot& lot) {
  return RangeSet(lot.first_step, std::int64_t{lot.last_step} + 1) & freed_steps;
}

}  // namespace

void RoomSplit::Add(const RoomSplit& other) {
  bytes += other.bytes;
  live_bytes += other.live_bytes;
  for (const auto& [user, held] : other.held_bytes) held_bytes[user] += held;
}

std::int64_t RoomSplit::history_bytes() const {
  std::int64_t left = bytes - live_bytes;
  for (const auto& [user, held] : held_bytes) left -= held;
  return left;
}

RoomViewers::RoomViewers(std::shared_ptr<const Catalog> catalog) : catalog_(std::move(catalog)) {
  for (const auto& [name, snapshot] : catalog_->snapshots) {
    if (!snapshot->moment) snapshots_.push_back(snapshot.get());
  }
  std::ranges::sort(snapshots_, {},
                    [](const SnapshotEntry* one) { return std::tie(one->version, one->owner); });
}

RoomViewers::Viewers& RoomViewers::ViewersOf(ArrayId array) {
  const auto [entry, is_new] = arrays_.try_emplace(array);
  if (is_new) {
    const auto present = catalog_->Find(array);
    entry->second.present.freed_steps =
        present ? present->FreedChunkSteps() : RangeSet(0, INT64_MAX);
  }
  return entry->second;
}

std::vector<const RoomViewers::Viewer*> RoomViewers::HoldersOf(const Lot& lot) {
  Viewers& viewers = ViewersOf(lot.array);
  if (!viewers.snapshots) {
    viewers.snapshots.emplace();
    for (const SnapshotEntry* snapshot : snapshots_) {
      if (const auto seen = catalog_->Find(lot.array, *snapshot))
        viewers.snapshots->push_back({snapshot, seen->FreedChunkSteps()});
    }
  }
  const RangeSet freed_now = FreedWithin(viewers.present.freed_steps, lot);
  std::vector<const Viewer*> holders;
  for (const Viewer& viewer : *viewers.snapshots) {
    const Version version = viewer.snapshot->version;
    if (version >= lot.oldest && SeenOf(viewer.freed_steps, lot) != Seen::kNone &&
        (version < lot.newest || !(freed_now - viewer.freed_steps).empty()))
      holders.push_back(&viewer);
  }
  return holders;
}

std::uint64_t RoomViewers::DigestFor(const Lot& lot, std::span<const Viewer* const> holders) {
  std::uint64_t digest = 0;
  const auto add_steps = [&](const Viewer& viewer) {
    const RangeSet freed = FreedWithin(viewer.freed_steps, lot);
    for (const auto& [start, stop] : freed.runs())
      digest = Checksum(BytesOf(std::array{start, stop}), digest);
  };
  add_steps(ViewersOf(lot.array).present);
  for (const Viewer* holder : holders) {
    digest = Checksum(holder->snapshot->owner, digest + Raw(holder->snapshot->version));
    add_steps(*holder);
  }
  return digest;
}

Lot RoomViewers::Count(std::span<const ImageRow> rows) {
  const auto [oldest, newest] = std::ranges::minmax(rows, {}, &ImageRow::version);
  Lot lot{rows.front().key.array, rows.front().key.step, rows.back().key.step, oldest.version,
          newest.version};
  const std::vector<const Viewer*> holders = HoldersOf(lot);
  const Viewer& present = ViewersOf(lot.array).present;
  lot.split_for = DigestFor(lot, holders);
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    const std::int64_t bytes = row->cells().size_bytes;
    const auto next = std::next(row);
    const bool is_last = next == rows.end() || next->key != row->key;
    const auto sees = [step = std::int64_t{row->key.step}](const Viewer& viewer) {
      return !viewer.freed_steps.Covers(step, step + 1);
    };
    lot.split.bytes += bytes;
    lot.newest_bytes += is_last ? bytes : 0;
    if (is_last && sees(present)) {
      lot.split.live_bytes += bytes;
      continue;
    }
    const auto holder = std::ranges::find_if(holders, [&](const Viewer* one) {
      const Version version = one->snapshot->version;
      return row->version <= version && (is_last || version < next->version) && sees(*one);
    });
    if (holder != holders.end() && bytes > 0)
      lot.split.held_bytes[(*holder)->snapshot->owner] += bytes;
  }
  return lot;
}

std::optional<RoomSplit> RoomViewers::SplitOf(const Lot& lot) {
  const std::int64_t bytes = lot.split.bytes;
  const Seen present = SeenOf(ViewersOf(lot.array).present.freed_steps, lot);
  const bool has_only_newest = lot.newest_bytes == bytes;
  if (present == Seen::kAll && has_only_newest) return RoomSplit{bytes, bytes};
  const std::vector<const Viewer*> holders = HoldersOf(lot);
  if (holders.empty() && present != Seen::kSome)
    return RoomSplit{bytes, present == Seen::kAll ? lot.newest_bytes : 0};
  if (present == Seen::kNone && has_only_newest && holders[0]->snapshot->version >= lot.newest &&
      SeenOf(holders[0]->freed_steps, lot) == Seen::kAll)
    return RoomSplit{bytes, 0, {{holders[0]->snapshot->owner, bytes}}};
  return DigestFor(lot, holders) == lot.split_for ? std::optional(lot.split) : std::nullopt;
}

}  // namespace upwell
