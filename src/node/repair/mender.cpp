#include "node/repair/mender.h"

#include <spdlog/spdlog.h>

namespace upwell {
namespace {

// Time enough for a holder that is only restarting, so that most failures leave no remnant.
constexpr int kTimeoutsBeforeListing = 5;
constexpr Duration kMendPause = 500ms;
// A chunk is tried again at doubling intervals, up to the longer of these two.
constexpr Duration kLongestPause = 4s;
constexpr Duration kLongestPausePerPiece = 100ms;

// That of the oldest image which is newer, or zero.
Version VersionAfter(std::span<const ArchivedImage> images, Version version) {
  Version next{};
  for (const ArchivedImage& image : images) {
    if (image.version > version && (next == Version{} || image.version < next))
      next = image.version;
  }
  return next;
}

}  // namespace

Mender::Mender(const LogView& log, const NodeOptions& options, Counters& counters,
               Appender& appender, TierManager& tiers, const PieceStore& pieces,
               const DirtyChunks& dirty, Salvager& salvager, RootWriter& roots)
    : log_(log),
      options_(options),
      appender_(appender),
      tiers_(tiers),
      pieces_(pieces),
      dirty_(dirty),
      salvager_(salvager),
      roots_(roots),
      mended_images_(counters["mended_images"]) {}

void Mender::OnRecord(const AppliedRecord& applied) {
  seats_.OnRecord(applied);
  if (log_.state().lost.empty()) return;
  node_arrived_ |= applied.record.has_register_member();
  if (node_arrived_ || applied.record.has_archived()) news_.NotifyAll();
}

Task<> Mender::Run() {
  for (;;) {
    co_await news_.Wait(Now() + std::min(kMendPause, options_.upkeep_period));
    const auto turn = co_await turn_.Acquire();
    (void)co_await NoteMissing(std::nullopt);
    if (std::exchange(node_arrived_, false) || log_.state().lost.empty()) visits_.clear();
    std::set<ShardId> shards;
    for (const auto& [key, piece] : log_.state().lost) shards.insert(piece->shard);
    for (const ShardId shard : shards) {
      for (Result<bool> more = true; more.ok() && *more;) more = co_await Mend(shard);
    }
  }
}

Task<Status> Mender::Refresh(ShardId shard) {
  const auto turn = co_await turn_.Acquire();
  UPWELL_CO_TRY(co_await NoteMissing(shard));
  for (const auto& [key, piece] : log_.state().lost) {
    if (piece->shard == shard) visits_.erase(key.chunk);
  }
  // A shard that cannot be mended just now can still be reported on.
  for (Result<bool> more = true; more.ok() && *more;) more = co_await Mend(shard);
  co_return Status();
}

Task<Status> Mender::GiveUp(ShardId shard) {
  const auto turn = co_await turn_.Acquire();
  std::vector<LostPiece> pieces;
  for (LostPiece& piece : Outstanding(shard)) {
    if (!piece.awaited()) continue;
    // One that is there is of no use if the remnant that it belongs in is lost too.
    const bool useless = visits_[piece.key.chunk].hopeless &&
                         piece.key.version <= log_.state().shard(shard).archived_through;
    if (!useless && co_await salvager_.CanFetch(piece)) continue;
    pieces.push_back(std::move(piece));
  }
  if (!pieces.empty())
    spdlog::warn("giving up {} pieces of shard {}, as an operator asks", pieces.size(), Raw(shard));
  co_return co_await Log(pb::Losses::GIVE_UP, std::move(pieces));
}

std::vector<LostPiece> Mender::Outstanding(ShardId shard) const {
  const LogState& state = log_.state();
  std::vector<LostPiece> pieces;
  for (const auto& [key, piece] : state.lost) {
    if (piece->shard != shard || state.catalog->FindReadable(key.chunk) == nullptr) continue;
    const bool turned_up = key.version > state.shard(shard).archived_through &&
                           !pieces_.missing().contains({piece->write, piece->number, key.chunk});
    if (!turned_up) pieces.push_back(*piece);
  }
  return pieces;
}

Task<Status> Mender::NoteMissing(std::optional<ShardId> at_once) {
  const MonotonicTime overdue = Now() - kTimeoutsBeforeListing * options_.failure_timeout;
  std::vector<LostPiece> pieces;
  for (const PieceKey& key : pieces_.sought()) {
    const PieceStore::Need& need = pieces_.missing().at(key);
    if (!need.sought_since || !log_.Owns(need.shard)) continue;
    if (*need.sought_since > overdue && need.shard != at_once) continue;
    if (FindLost(log_.state().lost, key.chunk, need.version, key.write, key.part)) continue;
    for (const DirtyPiece& piece :
         dirty_.Between(need.shard, key.chunk, Version{Raw(need.version) - 1}, need.version)) {
      if (piece.KeyIn(key.chunk) != key) continue;
      pieces.push_back({.key = {key.chunk, need.version, piece.place()},
                        .shard = need.shard,
                        .write = key.write,
                        .box = piece.BoxIn(key.chunk),
                        .holders = seats_.HoldersOf(need.shard, need.version),
                        .number = key.part});
    }
  }
  co_return co_await Log(pb::Losses::NOTE, std::move(pieces));
}

Task<Result<bool>> Mender::Mend(ShardId shard) {
  if (!log_.Owns(shard)) co_return false;
  // The list must be of the same instant as the root, whose holes it explains.
  const ShardRoot root = log_.RootOf(shard);
  std::map<ChunkKey, std::vector<LostPiece>> by_chunk;
  for (const auto& [key, piece] : log_.state().lost) {
    if (piece->shard == shard && key.version <= log_.state().shard(shard).archived_through)
      by_chunk[key.chunk].push_back(*piece);
  }
  Findings findings;
  for (auto& [chunk, lost] : by_chunk) {
    if (findings.mended_bytes >= roots_.pack_bytes()) break;
    // One chunk's trouble must not hold back the others.
    (void)co_await Examine(root, std::move(lost), findings);
    co_await Yield();
  }
  UPWELL_CO_TRY(co_await Log(pb::Losses::FORGET, std::move(findings.unneeded)));
  UPWELL_CO_TRY(co_await Log(pb::Losses::GIVE_UP, std::move(findings.spent)));
  UPWELL_CO_TRY(co_await Log(pb::Losses::COVER, std::move(findings.covered)));
  if (findings.mended.empty()) co_return false;
  for (const Mended& image : findings.mended) visits_.erase(image.chunk);
  UPWELL_CO_TRY(co_await roots_.Repair(root, [&](ShardUpdate& update) -> Task<Status> {
    for (const Mended& image : findings.mended)
      UPWELL_CO_TRY(co_await update.Add(image.chunk, image.version, image.block));
    co_return Status();
  }));
  for (const Mended& image : findings.mended) tiers_.disk().Drop(image.chunk);
  mended_images_ += std::ssize(findings.mended);
  co_return log_.RootOf(shard).revision != root.revision;
}

Task<Status> Mender::Examine(const ShardRoot& root, std::vector<LostPiece> lost,
                             Findings& findings) {
  const ChunkKey chunk = lost.front().key.chunk;
  std::vector<ArchivedImage> images;
  const auto array = log_.state().catalog->FindReadable(chunk);
  // The next recovery point may still have the remnant, and only the list holds its base.
  if (array == nullptr && log_.machine().checkpoint().catalog->FindReadable(chunk) != nullptr &&
      log_.state().recoverable < log_.machine().checkpoint().version) {
    std::erase_if(lost, std::mem_fn(&LostPiece::is_image));
    if (lost.empty()) co_return Status();
  }
  if (array != nullptr) {
    UPWELL_CO_LET(found, co_await tiers_.index().Find(root, chunk));
    images = std::move(found);
  }
  // The remnant that needs the entries may return with the index's pages.
  const bool in_doubt = images.size() == 1 && images.front().version == kUnknownVersion;
  std::erase_if(images, [&](const auto& image) { return image.version < lost[0].key.version; });
  // A doubt's stand-in stays for as long as the doubt, which in turn waits for this entry.
  if (images.size() > 1 && images.front().version == kUnknownVersion) images.erase(images.begin());

  Visit visit = visits_[chunk];
  const auto before = std::exchange(visit.images, {});
  for (const ArchivedImage& image : images) visit.images.emplace_back(image.object, image.version);
  if (visit.images == before && Now() < visit.again) co_return Status();
  const auto listed = static_cast<std::int64_t>(log_.state().lost.size());
  visit.pause = std::min(std::max(kMendPause, 2 * visit.pause),
                         std::max(kLongestPause, listed * kLongestPausePerPiece));
  visit.again = Now() + visit.pause;
  visit.hopeless = false;
  visits_[chunk] = std::move(visit);

  const Readers readers(log_.machine());
  std::map<LostPiece::Key, Version> needed;  // Each with the newest image that lacks it.
  bool gained = false;
  for (const ArchivedImage& image : images) {
    const auto permit =
        co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, 3 * array->layout->chunk_bytes());
    UPWELL_CO_LET(salvage, co_await salvager_.Reopen({array->layout, array->source}, image,
                                                     array->layout->BoxOf(chunk), lost));
    Remnant& remnant = salvage.remnant;
    // An image that cannot be read may yet be restored, and must not be replaced by nothing.
    const bool unreadable = remnant.Has(Remnant::Cell::kInBase);
    for (const Box& part : readers.DroppedParts(chunk, image.version))
      salvage.gained |= remnant.Forget(part) && (!unreadable || remnant.whole());
    for (const LostPiece& piece : lost) {
      // A piece that is there and fills no hole is hidden by newer ones. A gain is not archived
      // yet.
      const bool hidden = !unreadable && std::ranges::count(salvage.found, piece.key) > 0;
      if (piece.key.version <= image.version &&
          (salvage.gained || (!hidden && remnant.Lacks(piece.box)))) {
        needed[piece.key] = std::max(needed[piece.key], image.version);
      }
    }
    gained |= salvage.gained;
    if (!salvage.gained) continue;
    const Bytes block = co_await salvager_.Encode(salvage);
    findings.mended_bytes += array->layout->chunk_bytes();
    findings.mended.push_back({chunk, image.version, block});
  }
  visits_[chunk].hopeless = !gained;
  if (in_doubt) co_return Status();
  // A rebuild may bring back the remnant as it was before a piece mended it. So that piece stays
  // listed for as long as an older one is, which would otherwise fill its hole with stale cells.
  bool older_stays = false;
  for (LostPiece& piece : lost) {
    if (needed.contains(piece.key)) {
      if (piece.is_image()) continue;
      older_stays = true;
      const Version covered_at = VersionAfter(images, needed.at(piece.key));
      if (std::exchange(piece.covered_at, covered_at) != covered_at &&
          log_.state().level >= Level::kRelease07) {
        findings.covered.push_back(std::move(piece));
      }
    } else if (!older_stays || piece.is_image()) {
      findings.unneeded.push_back(std::move(piece));
    } else if (piece.awaited()) {
      findings.spent.push_back(std::move(piece));
    }
  }
  co_return Status();
}

// In the order given. A chunk's oldest entry must be forgotten first, or it would seem to explain
// the holes of newer ones.
Task<Status> Mender::Log(pb::Losses::Action action, std::vector<LostPiece> pieces) {
  for (const pb::Record& record : LossRecords(action, pieces))
    UPWELL_CO_TRY(co_await appender_.Propose({record}));
  co_return Status();
}

}  // namespace upwell
