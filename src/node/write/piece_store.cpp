#include "node/write/piece_store.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/sabotage.h"
#include "grid/compression.h"
#include "log/state/encoding.h"
#include "tiers/common/compute.h"
#include "tiers/journal/journal_files.h"

namespace upwell {
namespace {

// What a piece costs in this node's tables, and besides its cells on the disk.
constexpr std::int64_t kBookkeepingBytes = 320;
// Of the memory. While the archive is away, taking the model's writes matters more than the cache.
constexpr std::int64_t kMaxBookkeepingEighths = 5;
constexpr std::int64_t kDiskTableDivisor = 8;  // This part of the memory may list the disk cache.
constexpr std::int64_t kFramingBytes = 128;
constexpr std::int64_t kMinCommittedPieces = 20'000;
constexpr std::int64_t kMinPieces = 65'536;
constexpr std::int64_t kRetainingBytes = 256;  // What a piece in memory costs besides its cells.
// Short, because a waiting message holds memory that smaller ones behind it could use.
constexpr Duration kRoomWait = 250ms;
constexpr Duration kRoomPoll = 5ms;
// Intents jam a full journal if this part of it has waited to commit for so many upkeep periods.
constexpr std::int64_t kJamDivisor = 4;
constexpr int kJamPeriods = 2;
// About half the time between two slices of write-back. What is withheld is at most the first part
// of the journal, so that the archive never lacks work, and nothing below the second of a segment.
constexpr Duration kLeastHalfLife = 1s;
constexpr double kMostWithheldDivisor = 8;
constexpr double kLeastWithheldDivisor = 4;
// Releasing this many takes about a millisecond.
constexpr int kVisitsPerTurn = 2048;
// Stragglers are moved out of a segment if they fill less than this part of it.
constexpr std::int64_t kSparseSegmentDivisor = 4;
constexpr std::int64_t kMaxMovedBytes = 4 * kMiB;

}  // namespace

PieceStore::PieceStore(const LogView& log, const NodeOptions& options, Runtime& runtime, Disk& disk,
                       DiskProbe& probe, Pacer& pacer, Counters& counters, TierManager& tiers)
    : log_(log),
      options_(options),
      runtime_(runtime),
      disk_(disk),
      probe_(probe),
      pacer_(pacer),
      counters_(counters),
      unfinished_chunks_(counters["unfinished_chunks"]),
      tiers_(tiers),
      max_committed_pieces_(
          std::max(kMinCommittedPieces,
                   options.memory_bytes / 8 * kMaxBookkeepingEighths / kBookkeepingBytes)),
      max_pieces_(std::max(kMinPieces, max_committed_pieces_)),
      journal_(runtime, disk, DiskShare::JournalPart(options.disk_bytes), counters),
      share_(options.disk_bytes, disk, journal_, tiers.disk()) {
  tiers.disk().LimitTable(options.memory_bytes / kDiskTableDivisor);
}

Task<Status> PieceStore::Recover(bool had_left) {
  co_await share_.Measure();
  UPWELL_CO_LET(found, co_await journal_.Recover());
  for (const Journal::Found& piece : found) {
    // With a damaged identity, the journal may be of another life, whose log was longer.
    const Version staged_at = std::min(piece.staged_at, log_.state().version);
    const auto held = AddIntent(piece.key, piece.slot, staged_at);
    held->second.staged_at = std::max(held->second.staged_at, staged_at);
  }
  UPWELL_CO_TRY(co_await TakeBackAwaitedPieces());
  for (const auto& [key, lost] : log_.state().lost) {
    const auto piece = held_.find({lost->write, lost->number, key.chunk});
    if (piece != held_.end() && lost->awaited()) MarkCommitted(piece, lost->shard, key.version);
  }
  log_.machine().unarchived().ForEach([this](const CommittedWrite& write) { Resolve(write); });
  for (auto piece = held_.begin(); piece != held_.end();) {
    const bool over =
        piece->second.committed == Version{} && log_.machine().Decided(piece->first.write);
    piece = over ? Release(piece) : std::next(piece);
  }
  ReleaseExpiredIntents();
  for (auto& [key, held] : held_) held.from_earlier_run = !had_left;
  co_return Status();
}

// A recovery point may have holes that wait for this disk, whose journal the recovery set aside.
Task<Status> PieceStore::TakeBackAwaitedPieces() {
  std::set<PieceKey> wanted;
  for (const auto& [key, lost] : log_.state().lost) {
    const PieceKey piece{lost->write, lost->number, key.chunk};
    if (lost->awaited() && !held_.contains(piece)) wanted.insert(piece);
  }
  if (wanted.empty()) co_return Status();
  const auto pieces = co_await ReadSetAside(runtime_, disk_, std::move(wanted));
  if (!pieces.ok() || pieces->empty()) co_return pieces.status();
  UPWELL_CO_LET(slots, co_await journal_.Append(*pieces));
  for (std::size_t i = 0; i < pieces->size(); ++i) {
    AddIntent((*pieces)[i].key, slots[i], (*pieces)[i].staged_at);
  }
  co_return Status();
}

void PieceStore::OnRecord(const AppliedRecord& applied) {
  const pb::Record& record = applied.record;
  if (record.has_change() && applied.outcome.status.code() != Code::kOutdated) {
    if (applied.write != nullptr) Resolve(*applied.write);
    Resolve(IdOf(record.change()), nullptr, {});
  } else if (record.has_horizon()) {
    ReleaseExpiredIntents();
  } else if (record.has_checkpoint()) {
    last_checkpoint_ = Now();
    if (Sabotaged("release-before-archived"))
      ReleaseIf([](const auto& piece) { return piece.second.committed != Version{}; });
  } else if (record.has_losses() && record.losses().action() != pb::Losses::NOTE) {
    ReleaseDone();
  } else if (record.has_archived() && applied.outcome.status.ok()) {
    const ShardId shard{record.archived().shard()};
    EraseMissingThrough(shard, Version{record.archived().through()});
    if (committed_in_shard_.contains(shard)) ReleaseDone();
  }
}

// Whether it is committed, and the archive has it or an operator has given it up.
bool PieceStore::IsDone(const HeldMap::value_type& piece) const {
  const auto& [key, held] = piece;
  const LogState& state = log_.state();
  if (held.committed == Version{} || held.committed > state.shard(held.shard).archived_through) {
    return false;
  }
  const LostPiece* lost = FindLost(state.lost, key.chunk, held.committed, key.write, key.part);
  return lost == nullptr || !lost->awaited();
}

void PieceStore::ReleaseDone() {
  if (releasing_.size() != 0) {
    release_again_ = true;
  } else if (const auto next = ReleaseSomeDone({})) {
    releasing_.Spawn(ReleaseDoneFrom(*next));
  }
}

Task<> PieceStore::ReleaseDoneFrom(PieceKey first) {
  for (std::optional<PieceKey> next = first; next;) {
    co_await Yield();
    next = ReleaseSomeDone(*next);
    if (!next && std::exchange(release_again_, false)) next = PieceKey{};
  }
}

std::optional<PieceKey> PieceStore::ReleaseSomeDone(const PieceKey& first) {
  auto piece = held_.lower_bound(first);
  for (int visits = 0; piece != held_.end() && visits < kVisitsPerTurn; ++visits) {
    piece = IsDone(*piece) ? Release(piece) : std::next(piece);
  }
  return piece == held_.end() ? std::nullopt : std::optional(piece->first);
}

void PieceStore::Resolve(const CommittedWrite& write) {
  for (auto first = write.parts.begin(), last = first; first != write.parts.end(); first = last) {
    while (last != write.parts.end() && last->id == first->id) ++last;
    Resolve(first->id, &write, {first, last});
  }
}

// Ends the intents of a decided id. `parts` are those of `write` that it committed, if any.
void PieceStore::Resolve(WriteId id, const CommittedWrite* write,
                         std::span<const CommittedWrite::Part> parts) {
  if (!intents_of_write_.contains(id)) return;
  for (auto piece = held_.lower_bound({.write = id});
       piece != held_.end() && piece->first.write == id;) {
    const PieceKey& key = piece->first;
    if (piece->second.committed != Version{}) {
      ++piece;
      continue;
    }
    if (key.part >= parts.size() || parts[key.part].array->id() != key.chunk.array) {
      piece = Release(piece);
      continue;
    }
    const ShardId shard = parts[key.part].array->layout->ShardOf(key.chunk);
    if (!std::ranges::binary_search(write->shards, shard) ||
        log_.state().shard(shard).archived_through >= write->version) {
      piece = Release(piece);
      continue;
    }
    MarkCommitted(piece++, shard, write->version);
  }
}

// It goes by the writes that have intents, since committed pieces may be millions.
void PieceStore::ReleaseExpiredIntents() {
  std::vector<WriteId> writes;
  for (const auto& [id, count] : intents_of_write_) writes.push_back(id);
  std::ranges::sort(writes);
  std::set<ChunkKey> unfinished;
  for (const WriteId id : writes) {
    for (auto piece = held_.lower_bound({.write = id});
         piece != held_.end() && piece->first.write == id;) {
      const Held& held = piece->second;
      const bool expired = held.committed == Version{} && held.staged_at < log_.state().horizon;
      if (expired && held.from_earlier_run) unfinished.insert(piece->first.chunk);
      piece = expired ? Release(piece) : std::next(piece);
    }
  }
  ReportUnfinished(unfinished);
}

// Their writer has most likely died with this node. But no disk can tell that from a commit that
// etcd lost just before a power cut.
void PieceStore::ReportUnfinished(const std::set<ChunkKey>& chunks) {
  std::map<ArrayId, std::vector<ChunkKey>> by_array;
  for (const ChunkKey& chunk : chunks) by_array[chunk.array].push_back(chunk);
  for (const auto& [id, keys] : by_array) {
    const auto array = log_.state().catalog->Find(id);
    if (array == nullptr) continue;
    Box hull = array->layout->BoxOf(keys.front());
    for (const ChunkKey& key : keys) {
      const Box box = array->layout->BoxOf(key);
      for (int dim = 0; dim < box.rank(); ++dim) {
        hull[dim] = {std::min(hull[dim].start, box[dim].start),
                     std::max(hull[dim].stop, box[dim].stop)};
      }
    }
    unfinished_chunks_ += std::ssize(keys);
    spdlog::warn(
        "writes to {} chunk(s) of {:?} within {} were under way when this node last stopped, and "
        "the log does not have them. If etcd was put back to an earlier copy, write them again",
        keys.size(), array->spec.name, ToString(hull));
  }
}

std::int64_t PieceStore::BookkeepingBytes() const {
  return std::ssize(held_) * kBookkeepingBytes + log_.machine().unarchived().memory_bytes() +
         tiers_.disk().table_bytes();
}

// Null for the pieces that are not wanted, or find no room.
Task<std::vector<std::unique_ptr<PieceStore::InMemory>>> PieceStore::Retain(
    std::span<const Piece> pieces, const std::function<bool(const ChunkKey&)>& wanted) {
  std::vector<std::unique_ptr<InMemory>> kept(pieces.size());
  std::vector<std::pair<Bytes, Bytes>> copies;
  std::int64_t copied_bytes = 0;
  for (std::size_t i = 0; wanted && i < pieces.size(); ++i) {
    const Bytes& cells = pieces[i].cells;
    if (!wanted(pieces[i].key.chunk)) continue;
    auto permit =
        tiers_.memory().TryReserve(MemoryUse::kPieces, std::ssize(cells) + kRetainingBytes);
    if (!permit) continue;
    kept[i] = std::make_unique<InMemory>(cells, *std::move(permit));
    // One piece of several would pin their whole message.
    if (pieces.size() == 1) continue;
    kept[i]->cells = copies.emplace_back(cells, Bytes::Allocate(cells.size())).second;
    copied_bytes += std::ssize(cells);
  }
  co_await Compute(runtime_, copied_bytes, [copies = std::move(copies)] {
    for (const auto& [from, to] : copies) std::copy_n(from.data(), from.size(), to.mutable_data());
    return true;
  });
  co_return kept;
}

Task<Result<Version>> PieceStore::Store(std::vector<Piece> pieces,
                                        const std::function<bool(const ChunkKey&)>& keep_in_memory,
                                        std::int64_t leave_bytes) {
  std::int64_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.size_bytes() + kFramingBytes;
  UPWELL_CO_TRY(co_await AwaitRoom(pieces.front().key.write, bytes, leave_bytes));
  Version least = log_.state().version;
  for (Piece& piece : pieces) {
    const auto needed = missing_.find(piece.key);
    piece.staged_at = needed == missing_.end() ? least : needed->second.version;
  }
  std::vector<std::unique_ptr<InMemory>> in_memory;
  Scope retaining;
  retaining.Spawn(Into(Retain(pieces, keep_in_memory), in_memory));
  const bool was_well = journal_.health().ok();
  const auto slots = co_await journal_.Append(pieces);
  if (!slots.ok()) {
    if (was_well) spdlog::warn("cannot write to the disk: {}", slots.status().message());
    co_return Error(Code::kUnavailable, "the disk of node {} has failed: {}", options_.address,
                    slots.status().message());
  }
  co_await retaining.Join();
  co_await pacer_.Turn();
  // The log forgets a verdict once the horizon has passed it. By then, a receipt that was given
  // after the verdict must be too old as well.
  const std::optional<Outcome> decided = log_.machine().Decided(pieces.front().key.write);
  if (decided) least = std::min(least, decided->version);
  bool repeats_differ = false;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    const Piece& piece = pieces[i];
    const auto held = AddIntent(piece.key, (*slots)[i], piece.staged_at);
    if (held->second.slot.size_bytes != (*slots)[i].size_bytes) repeats_differ = true;
    least = std::min(least, held->second.staged_at);
    if (held->second.committed != Version{}) continue;
    if (const auto needed = missing_.extract(piece.key)) {
      Uncount(piece.key, needed.mapped());
      MarkCommitted(held, needed.mapped().shard, needed.mapped().version);
    } else if (decided) {
      Release(held);  // A late repeat: the log did not count on this copy.
    } else if (in_memory[i] && !repeats_differ) {
      held->second.in_memory = std::move(in_memory[i]);
    }
  }
  tiers_.memory().SetBookkeeping(BookkeepingBytes());
  if (repeats_differ) co_return Error(Code::kInvalidArgument, "a piece came again in another size");
  co_return least;
}

Task<Status> PieceStore::AwaitRoom(WriteId id, std::int64_t bytes, std::int64_t leave_bytes) {
  const MonotonicTime deadline = Now() + kRoomWait;
  share_.Expect(bytes);
  while (share_.journal_bytes() - journal_.unwritten_bytes() + WithheldBytes() + bytes +
                 leave_bytes >
             capacity_bytes() ||
         committed_pieces_ > max_committed_pieces_ ||
         std::ssize(held_) - committed_pieces_ > options_.limits.intents ||
         !co_await share_.MakeRoom(bytes)) {
    std::ignore = NoteFull(CurrentRequester().rank);
    if (log_.machine().Decided(id)) co_return NoRoom();
    if (Now() >= deadline) {
      co_return IsRoomComing() || WithheldBytes() > 0 ? Status(Code::kTimedOut, NoRoom().message())
                                                      : NoRoom();
    }
    co_await Sleep(kRoomPoll);
  }
  co_return Status();
}

std::int64_t PieceStore::WithheldBytes() {
  auto& [at, used_bytes, withheld_bytes] = last_look_;
  const std::int64_t written_bytes = journal_.used_bytes() - journal_.unwritten_bytes();
  const std::int64_t freed = std::exchange(used_bytes, written_bytes) - written_bytes;
  if (freed > 0 && !Backpressure().ok()) {
    withheld_bytes = std::min(withheld_bytes + static_cast<double>(freed),
                              static_cast<double>(capacity_bytes()) / kMostWithheldDivisor);
  }
  const double half_life_s = Seconds(std::max(half_life_, kLeastHalfLife));
  withheld_bytes *= std::exp2(-Seconds(Now() - std::exchange(at, Now())) / half_life_s);
  // A distant archive is slow to free its first room, so the last that is free is spread too.
  if (Backpressure().ok()) {
    const double part = (1 - Seconds(kLeastHalfLife) / half_life_s) / kMostWithheldDivisor;
    withheld_bytes = std::max(withheld_bytes,
                              std::min(part * static_cast<double>(capacity_bytes()),
                                       static_cast<double>(capacity_bytes() - written_bytes) / 2));
  }
  if (withheld_bytes * kLeastWithheldDivisor < static_cast<double>(journal_.segment_bytes()))
    withheld_bytes = 0;
  return static_cast<std::int64_t>(withheld_bytes);
}

Status PieceStore::NoteFull(Rank rank) {
  last_full_ = Now();
  if (rank != Rank::kLow) last_full_above_low_ = Now();
  return NoRoom();
}

Status PieceStore::NoRoom() const {
  if (intent_bytes_ > committed_bytes_) {
    return Error(Code::kNoSpace, "the disk of node {} is full of writes that have yet to commit",
                 options_.address);
  }
  return Error(Code::kUnavailable,
               "the archive is behind: the disk of node {} is full of writes that wait for it{}",
               options_.address,
               share_.is_cramped() ? ", and its file system has less room than `disk`" : "");
}

Task<> PieceStore::Run() {
  for (;;) {
    co_await share_.Adjust();  // First, since a new cache knows nothing of an old journal.
    WidenIfJammed();
    co_await MoveStragglers();
    tiers_.memory().SetBookkeeping(BookkeepingBytes());
    co_await Sleep(options_.upkeep_period / 2);
  }
}

// Parts that wait for one commit are like one large write: no write-back makes room for the rest.
void PieceStore::WidenIfJammed() {
  if (!share_.is_cramped() || Backpressure().ok() || intent_bytes_ <= committed_bytes_)
    return full_since_.reset();
  if (!full_since_) full_since_.emplace(Now(), log_.state().version);
  const auto [since, version] = *full_since_;
  if (Now() - since < kJamPeriods * options_.upkeep_period) return;
  full_since_.reset();
  std::int64_t waiting_bytes = 0;
  for (const auto& [key, held] : held_) {
    if (held.committed == Version{} && held.staged_at <= version)
      waiting_bytes += held.slot.size_bytes + kFramingBytes;
  }
  // They also keep what is left of their segments, which may be from a larger journal.
  const std::int64_t kept_bytes = waiting_bytes + journal_.used_bytes() - held_bytes();
  if (waiting_bytes > 0 && kept_bytes > capacity_bytes() / kJamDivisor)
    share_.Expect(2 * std::max(capacity_bytes(), journal_.used_bytes()));
}

// A segment is freed only with its last piece. So a few pieces that stay would keep the whole
// journal, and stop all writers: those of a shard that cannot be archived, of prepared parts, or of
// writers that have died.
Task<> PieceStore::MoveStragglers() {
  if (journal_.used_bytes() < capacity_bytes() / 2 ||
      Now() - last_checkpoint_ < options_.upkeep_period)
    co_return;
  const Version checkpoint = log_.machine().checkpoint().version;
  struct Segment {
    std::vector<PieceKey> keys;
    std::int64_t bytes = 0;
    bool movable = true;
  };
  std::map<std::uint32_t, Segment> segments;
  int visits = 0;
  for (auto piece = held_.begin(); piece != held_.end();) {
    const PieceKey key = piece->first;
    const Held& held = piece->second;
    Segment& segment = segments[held.slot.segment];
    const Version since = held.committed == Version{} ? held.staged_at : held.committed;
    segment.bytes += held.slot.size_bytes + kFramingBytes;
    segment.movable &= since <= checkpoint && !held.damaged &&
                       segment.bytes <= journal_.segment_bytes() / kSparseSegmentDivisor;
    if (segment.movable) segment.keys.push_back(key);
    if (!segment.movable) segment.keys = std::vector<PieceKey>();
    if (++visits % kVisitsPerTurn != 0) {
      ++piece;
      continue;
    }
    co_await Yield();
    piece = held_.upper_bound(key);
  }
  std::erase_if(segments, [](const auto& segment) { return !segment.second.movable; });
  if (segments.size() < 2) co_return;  // They would only go from one to another.
  std::vector<Piece> pieces;
  std::int64_t bytes = 0;
  for (const auto& [number, segment] : segments) {
    for (const PieceKey& key : segment.keys) {
      const auto piece = held_.find(key);
      if (piece == held_.end()) continue;
      const Version staged_at = piece->second.staged_at;
      const Result<Bytes> cells = co_await Read(key);
      if (!cells.ok()) continue;
      pieces.push_back({key, staged_at, *cells});
      bytes += std::ssize(*cells) + kFramingBytes;
      if (bytes < std::min(kMaxMovedBytes, journal_.segment_bytes())) continue;
      if (!(co_await Move(std::exchange(pieces, {}), std::exchange(bytes, 0))).ok()) co_return;
    }
  }
  (void)co_await Move(std::move(pieces), bytes);
}

Task<Status> PieceStore::Move(std::vector<Piece> pieces, std::int64_t bytes) {
  if (!co_await share_.MakeRoom(bytes)) co_return NoRoom();
  UPWELL_CO_LET(slots, co_await journal_.Append(pieces));
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    const auto piece = held_.find(pieces[i].key);
    const JournalSlot slot = slots[i];
    // An intent may have expired meanwhile, and been staged again.
    const bool same = piece != held_.end() && piece->second.staged_at == pieces[i].staged_at;
    journal_.Release(same ? std::exchange(piece->second.slot, slot) : slot);
  }
  co_return Status();
}

Task<Result<Bytes>> PieceStore::Read(PieceKey key) {
  const auto piece = held_.find(key);
  if (piece == held_.end() || !piece->second.in_memory) co_return co_await ReadFromDisk(key);
  const Bytes stored = piece->second.in_memory->cells;
  const std::uint32_t size_bytes = piece->second.slot.size_bytes;
  if (stored.size() == size_bytes) co_return stored;
  co_return co_await Compute(runtime_, size_bytes,
                             [stored, size_bytes] { return Decompress(stored, size_bytes); });
}

Task<Result<Bytes>> PieceStore::ReadFromDisk(PieceKey key) {
  for (;;) {
    auto piece = held_.find(key);
    if (piece == held_.end()) co_return Error(Code::kNotFound, "this node lacks the piece");
    const JournalSlot slot = piece->second.slot;
    auto cells = co_await journal_.Read(key, slot);
    // A bad sector is damage. A disk that gives nothing may come back, and the probe reports it.
    if (cells.code() == Code::kIoError && (co_await probe_.Read()).ok())
      cells = Status(Code::kDataLoss, cells.status().message());
    piece = held_.find(key);
    if (piece == held_.end()) co_return cells;
    Held& held = piece->second;
    if (held.slot.segment != slot.segment || held.slot.offset != slot.offset) continue;
    if (cells.ok() && std::exchange(held.damaged, false)) EraseMissing(key);
    // An intent is never fetched from a peer.
    if (cells.code() == Code::kDataLoss && held.committed != Version{} &&
        !std::exchange(held.damaged, true)) {
      spdlog::warn("a piece of chunk {} is damaged on disk", ToString(key.chunk));
      ++counters_["damaged_blocks"];
      if (log_.SeatIn(held.shard) != nullptr &&
          held.committed > log_.state().shard(held.shard).archived_through) {
        AddMissing(key, {held.shard, held.committed, slot.size_bytes});
      }
    }
    co_return cells;
  }
}

Bytes PieceStore::AsItCame(const PieceKey& key, std::int64_t size_bytes) const {
  const auto piece = held_.find(key);
  const bool has_it = piece != held_.end() && piece->second.in_memory &&
                      piece->second.slot.size_bytes == size_bytes;
  return has_it ? piece->second.in_memory->cells : Bytes();
}

bool PieceStore::IsInMemory(const PieceKey& key) const {
  const auto piece = held_.find(key);
  return piece != held_.end() && piece->second.in_memory != nullptr;
}

void PieceStore::ForgetCells(const PieceKey& key) {
  if (const auto piece = held_.find(key); piece != held_.end()) piece->second.in_memory.reset();
}

std::int64_t PieceStore::SizeOf(const PieceKey& key) const {
  const auto piece = held_.find(key);
  return piece == held_.end() ? 0 : piece->second.slot.size_bytes;
}

std::optional<PieceKey> PieceStore::KeyAfter(const PieceKey& key) const {
  const auto next = held_.upper_bound(key);
  return next == held_.end() ? std::nullopt : std::optional(next->first);
}

void PieceStore::Require(const PieceKey& key, const Need& need) {
  const auto piece = held_.find(key);
  if (piece == held_.end() || piece->second.damaged) {
    AddMissing(key, need);
  } else if (piece->second.committed == Version{}) {
    MarkCommitted(piece, need.shard, need.version);
  }
}

void PieceStore::NoteSought(const PieceKey& key, bool found) {
  const auto piece = missing_.find(key);
  if (piece == missing_.end()) return;
  std::optional<MonotonicTime>& since = piece->second.sought_since;
  since = found ? std::nullopt : std::optional(since.value_or(Now()));
  if (found) {
    sought_.erase(key);
  } else {
    sought_.insert(key);
  }
}

void PieceStore::ForgetNeeds(ShardId shard) { EraseMissingThrough(shard, kLatest); }

void PieceStore::AddMissing(const PieceKey& key, const Need& need) {
  const auto [piece, added] = missing_.try_emplace(key, need);
  if (!added) Uncount(key, std::exchange(piece->second, need));
  ++missing_in_shard_[need.shard];
}

void PieceStore::EraseMissing(const PieceKey& key) {
  const auto piece = missing_.find(key);
  if (piece == missing_.end()) return;
  Uncount(key, piece->second);
  missing_.erase(piece);
}

void PieceStore::EraseMissingThrough(ShardId shard, Version through) {
  if (!missing_in_shard_.contains(shard)) return;
  absl::erase_if(missing_, [&](const auto& piece) {
    const bool goes = piece.second.shard == shard && piece.second.version <= through;
    if (goes) Uncount(piece.first, piece.second);
    return goes;
  });
}

void PieceStore::Uncount(const PieceKey& key, const Need& need) {
  sought_.erase(key);
  if (--missing_in_shard_[need.shard] == 0) missing_in_shard_.erase(need.shard);
}

std::int64_t PieceStore::CountMissingInServed() const {
  std::int64_t count = 0;
  for (const auto& [shard, pieces] : missing_in_shard_) count += log_.Serves(shard) ? pieces : 0;
  return count;
}

std::int64_t PieceStore::CountUncopied() const {
  std::int64_t count = CountMissingInServed();
  for (const auto& [shard, pieces] : committed_in_shard_) {
    if (!probe_.trouble().ok() && log_.Serves(shard)) count += pieces;
  }
  return count;
}

Status PieceStore::DiskHealth() const {
  return probe_.trouble().ok() ? journal_.health() : probe_.trouble();
}

bool PieceStore::WantsCheckpoint() const {
  return committed_bytes_ > capacity_bytes() / 4 ||
         committed_pieces_ >
             std::max(kMinCommittedPieces, max_committed_pieces_ / kMaxBookkeepingEighths) / 2 ||
         !Backpressure().ok();
}

Status PieceStore::Backpressure() const {
  return last_full_ && Now() - *last_full_ < options_.upkeep_period ? NoRoom() : Status();
}

bool PieceStore::HoldsBackAboveLow() const {
  return last_full_above_low_ && Now() - *last_full_above_low_ < options_.upkeep_period;
}

// Keeps the piece that is there, if there is a sound one.
PieceStore::HeldMap::iterator PieceStore::AddIntent(const PieceKey& key, JournalSlot slot,
                                                    Version staged_at) {
  const auto [piece, added] = held_.try_emplace(key, Held{slot, staged_at});
  if (added) {
    ++intents_of_write_[key.write];
    intent_bytes_ += slot.size_bytes;
  } else if (piece->second.damaged && piece->second.slot.size_bytes == slot.size_bytes) {
    journal_.Release(std::exchange(piece->second.slot, slot));
    piece->second.damaged = false;
    EraseMissing(key);
  } else {
    journal_.Release(slot);
  }
  return piece;
}

void PieceStore::EndIntent(HeldMap::const_iterator piece) {
  intent_bytes_ -= piece->second.slot.size_bytes;
  const auto of_write = intents_of_write_.find(piece->first.write);
  if (--of_write->second == 0) intents_of_write_.erase(of_write);
}

void PieceStore::MarkCommitted(HeldMap::iterator piece, ShardId shard, Version version) {
  Held& held = piece->second;
  if (held.committed != Version{}) return;
  EndIntent(piece);
  held.committed = version;
  held.shard = shard;
  if (!log_.Owns(shard)) held.in_memory.reset();
  ++committed_in_shard_[shard];
  ++committed_pieces_;
  committed_bytes_ += held.slot.size_bytes;
}

PieceStore::HeldMap::iterator PieceStore::Release(HeldMap::iterator piece) {
  const Held& held = piece->second;
  if (held.committed == Version{}) {
    EndIntent(piece);
  } else {
    UPWELL_CHECK(IsDone(*piece) || Sabotaged("release-before-archived"),
                 "a piece of commit {} is released, and shard {} is archived through {}",
                 Raw(held.committed), Raw(held.shard),
                 Raw(log_.state().shard(held.shard).archived_through));
    if (--committed_in_shard_[held.shard] == 0) committed_in_shard_.erase(held.shard);
    --committed_pieces_;
    committed_bytes_ -= held.slot.size_bytes;
  }
  journal_.Release(held.slot);
  return held_.erase(piece);
}

void PieceStore::ReleaseIf(const std::function<bool(const HeldMap::value_type&)>& unneeded) {
  for (auto piece = held_.begin(); piece != held_.end();) {
    piece = unneeded(*piece) ? Release(piece) : std::next(piece);
  }
}

}  // namespace upwell
