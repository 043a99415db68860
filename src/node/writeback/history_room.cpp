#include "node/writeback/history_room.h"

#include "log/history/moments.h"
#include "log/state/encoding.h"
#include "node/writeback/ballast.h"
#include "tiers/archive/moved_images.h"

namespace upwell {
namespace {

// History gives way to nobody in particular once the archive has stored this many times what is
// free, and only if it holds more than is free.
constexpr std::int64_t kMostStoredPerFree = 3;
// Less than this is not worth anyone's undo, since it takes as much to free it.
constexpr std::int64_t kLeastWorthwhileBytes = 256 * kKiB;
// Other nodes collect too, and smaller sets of parity come one after another.
constexpr int kCalmPeriods = 2;
constexpr int kCalmPeriodsWhenFull = 4;
constexpr int kRestsPerCount = 20;
constexpr int kRestsPerCountWhenFull = 2;
// A round that takes longer may lack even the room that it takes to free more.
constexpr int kMostPeriodsPerRound = 30;

// Room comes free a pack at a time.
struct HeldPack {
  std::int64_t live_bytes() const { return bytes - held_bytes; }

  std::int64_t bytes = 0;
  std::int64_t held_bytes = 0;
  std::map<const SnapshotEntry*, std::int64_t> by_holder;
  bool is_present_in_point = false;  // Then the point would keep the pack for one of those images.
};

}  // namespace

void HistoryRoom::OnRecord(const AppliedRecord& applied) {
  if (applied.outcome.version == log_.state().map_version) ForgetCount();
  const auto& edits = applied.record.change().edits();
  if (applied.outcome.status.ok() && !edits.empty() && edits[0].history().has_forget_through()) {
    gave_way_at_ = applied.outcome.version;
    ForgetCount();
    hopeful_until_ = Now() + kMostPeriodsPerRound * options_.upkeep_period;
  }
}

// What has been freed already may be enough, so it waits until that has been deleted.
Task<> HistoryRoom::Run() {
  const Duration longest_round = kMostPeriodsPerRound * options_.upkeep_period;
  std::optional<Version> freed_before_full;
  for (MonotonicTime busy_at = Now();;) {
    co_await Sleep(options_.upkeep_period / 2);
    const bool full = roots_.room().IsFull();
    if (!full) freed_before_full.reset();
    if (full && !freed_before_full) {
      freed_before_full = log_.state().last_freed;
      busy_at = Now();
      if (!log_.state().catalog->moments().empty()) hopeful_until_ = Now() + longest_round;
    }
    const Collector::Progress collected = collector_.progress();
    if (collected.freed_through < std::max(gave_way_at_, freed_before_full.value_or(Version{})))
      busy_at = Now();
    if (full) busy_at = std::max(busy_at, collected.last_deletion);
    const Duration calm = (full ? kCalmPeriodsWhenFull : kCalmPeriods) * options_.upkeep_period;
    if (full) hopeful_until_ = std::max(hopeful_until_, collected.last_deletion + 2 * calm);
    if (log_.state().catalog->moments().empty()) ForgetCount();
    if (Now() < busy_at + calm || log_.state().catalog->moments().empty()) continue;
    // The next turn tries again.
    std::ignore = co_await (full ? GiveWayToWaitingWrites() : LeaveRoomFree());
  }
}

// Each makes write-back upload the same chunks once more.
Task<> HistoryRoom::JoinRepeatsWhileWritersWait(const PieceStore& pieces) {
  for (;;) {
    co_await Sleep(options_.upkeep_period);
    const Catalog& catalog = *log_.state().catalog;
    const Version checkpoint = log_.machine().checkpoint().version;
    const auto is_a_burden = [&](const auto& entry) {
      return entry.first.first > checkpoint && RepeatsMomentBefore(catalog, *entry.second);
    };
    if (log_.state().closed || pieces.Backpressure().ok() ||
        std::ranges::none_of(catalog.moments(), is_a_burden))
      continue;
    std::vector<pb::Record> records;
    AddEdit(records).set_thin_after(Raw(checkpoint));
    std::ignore = co_await appender_.Propose(std::move(records));
  }
}

// The writes may compress to anything, so no more than half of the history goes at a time.
Task<Status> HistoryRoom::GiveWayToWaitingWrites() {
  if (Now() < rests_until_) co_return Status();
  HeldRoom held(log_.state().catalog);
  std::int64_t waiting_bytes = 0;
  const MonotonicTime began = Now();
  const Status counted = co_await Count(held, /*at_once=*/true, waiting_bytes);
  rests_until_ =
      Now() + kRestsPerCountWhenFull * (Now() - began) + kCalmPeriods * options_.upkeep_period;
  UPWELL_CO_TRY(counted);
  if (!roots_.room().IsFull() ||
      held.total_bytes() * std::ssize(log_.state().members) < kLeastWorthwhileBytes)
    co_return Status();
  rests_until_ = Now();
  co_return co_await Forget(held.Choose(std::min(waiting_bytes, held.total_bytes() / 2) + 1));
}

// A node with less than its share would choose by too small a sample, so it leaves that to others.
bool HistoryRoom::HoldsTooMuch(std::int64_t free_bytes) const {
  const std::int64_t held_bytes = counted_bytes_ + roots_.room().others().history_bytes;
  return held_bytes > std::max(free_bytes, kLeastWorthwhileBytes) &&
         counted_bytes_ * std::ssize(log_.state().members) >= held_bytes;
}

void HistoryRoom::ForgetCount() {
  counted_point_.reset();
  counted_bytes_ = 0;
}

Task<Status> HistoryRoom::LeaveRoomFree() {
  const std::optional<std::int64_t> free_bytes = co_await roots_.room().UsableBytes();
  const std::int64_t stored_bytes =
      collector_.progress().stored_bytes + roots_.room().others().stored_bytes;
  if (!free_bytes || stored_bytes <= kMostStoredPerFree * *free_bytes) {
    ForgetCount();
    co_return Status();
  }
  const Version point = log_.state().recoverable;
  if (Now() < counts_again_at_ || (point == counted_point_ && !HoldsTooMuch(*free_bytes)))
    co_return Status();
  HeldRoom held(log_.state().catalog);
  std::int64_t waiting_bytes = 0;
  const MonotonicTime began = Now();
  const Status counted = co_await Count(held, /*at_once=*/false, waiting_bytes);
  counts_again_at_ = Now() + kRestsPerCount * (Now() - began);
  UPWELL_CO_TRY(counted);
  counted_point_ = point;
  counted_bytes_ = held.total_bytes();
  const std::optional<std::int64_t> still_free = co_await roots_.room().UsableBytes();
  if (!still_free || !HoldsTooMuch(*still_free)) co_return Status();
  co_return co_await Forget(held.Choose(held.total_bytes() / (kMostStoredPerFree + 1)));
}

Task<Status> HistoryRoom::Count(HeldRoom& held, bool at_once, std::int64_t& waiting_bytes) {
  const Version gave_way_at = gave_way_at_;
  const Version point = log_.state().recoverable;
  const auto add_waiting = [&](const ChunkKey& chunk, std::span<const DirtyPiece> pieces) {
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      if (pieces[i].clears()) continue;
      const Version next = i + 1 < pieces.size() ? pieces[i + 1].version() : kLatest;
      const std::int64_t bytes = pieces[i].array().layout->chunk_bytes();
      const SnapshotEntry* holder = held.HolderOf(chunk, pieces[i].version(), next);
      if (holder != nullptr) held.Add(*holder, bytes);
      if (holder != nullptr || next == kLatest) waiting_bytes += bytes;
    }
  };
  for (const ShardId shard : log_.SeatedShards()) {
    if (!log_.Owns(shard)) continue;
    if (at_once) UPWELL_CO_TRY(co_await dirty_.ForEachIn(shard, add_waiting));
    std::map<std::string, HeldPack> packs;
    for (ChunkKey after;; co_await Yield()) {
      const auto images = co_await index_.ImagesAfter(log_.RootOf(shard), after);
      if (images.code() != Code::kDataLoss) UPWELL_CO_TRY(images);
      if (!images.ok() || images->empty()) break;
      after = images->back().chunk;
      for (auto image = images->begin(); image != images->end(); ++image) {
        const auto next = std::next(image);
        const bool is_last = next == images->end() || next->chunk != image->chunk;
        HeldPack& pack = packs[image->object];
        pack.bytes += image->size_bytes;
        const SnapshotEntry* holder =
            held.HolderOf(image->chunk, image->version, is_last ? kLatest : next->version);
        if (holder == nullptr) continue;
        pack.held_bytes += image->size_bytes;
        pack.by_holder[holder] += image->size_bytes;
        pack.is_present_in_point |= image->version <= point && point <= holder->version;
      }
    }
    std::erase_if(packs, [at_once](const auto& entry) {
      const HeldPack& pack = entry.second;
      return (at_once && pack.is_present_in_point) || !IsWorthMoving(pack.live_bytes(), pack.bytes);
    });
    std::int64_t least_move_bytes = INT64_MAX;
    for (const auto& [name, pack] : packs) {
      if (pack.live_bytes() > 0) least_move_bytes = std::min(least_move_bytes, pack.live_bytes());
    }
    Result<bool> may_move = true;
    if (least_move_bytes != INT64_MAX && (at_once || !(co_await roots_.room().CheckReserve()).ok()))
      may_move = co_await HasRoomToMove(shard, least_move_bytes);
    UPWELL_CO_TRY(may_move);
    for (const auto& [name, pack] : packs) {
      if (pack.live_bytes() > 0 && !*may_move) continue;
      for (const auto& [holder, bytes] : pack.by_holder) held.Add(*holder, bytes);
    }
  }
  if (gave_way_at == gave_way_at_) co_return Status();
  co_return Error(Code::kOutdated, "history has given way meanwhile");
}

// The ballast goes once history has given way.
Task<Result<bool>> HistoryRoom::HasRoomToMove(ShardId shard, std::int64_t live_bytes) {
  UPWELL_CO_LET(ballast, co_await roots_.archive().ListToRead(std::string(Ballast::kFolder)));
  std::int64_t bytes = live_bytes + roots_.room().BytesAfterMove();
  for (const ObjectEntry& piece : ballast) bytes -= piece.size_bytes;
  if (bytes <= 0) co_return true;
  const Status proved = co_await roots_.ProveRoom(log_.RootOf(shard), bytes);
  if (proved.code() != Code::kNoSpace) UPWELL_CO_TRY(proved);
  co_return proved.ok();
}

pb::HistoryEdit& HistoryRoom::AddEdit(std::vector<pb::Record>& records) {
  pb::Change& change = *records.emplace_back().mutable_change();
  SetId({runtime_.Random(), runtime_.Random()}, &change);
  change.set_began(Raw(log_.state().version));
  return *change.add_edits()->mutable_history();
}

Task<Status> HistoryRoom::Forget(std::map<std::string, Version> through) {
  std::vector<pb::Record> records;
  for (const auto& [subject, version] : through) {
    pb::HistoryEdit& edit = AddEdit(records);
    edit.set_name(subject);
    edit.set_forget_through(Raw(version));
  }
  if (records.empty()) co_return Status();
  co_return co_await appender_.Propose(std::move(records));
}

}  // namespace upwell
