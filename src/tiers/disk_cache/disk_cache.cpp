#include "tiers/disk_cache/disk_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"
#include "tiers/common/stored.h"
#include "tiers/disk_cache/cache_files.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxWritingBytes = 16 * kMiB;
constexpr std::int64_t kTableBytesPerBlock = 384;
constexpr std::int64_t kUncountedBlocks = 4096;  // The process's allowance covers these.

// Each extent costs a request, so more victims go before a block is cut finer than this. But no
// more than this share of the cache is emptied for it.
constexpr std::size_t kFewExtents = 3;
constexpr std::int64_t kLongExtentBytes = 256 * kKiB;
constexpr std::int64_t kMaxSlackDivisor = 16;
// Spare blocks leave this share free, for the writes that are under way.
constexpr std::int64_t kSpareSlackDivisor = 64;

// The journal may be waiting for the space, so a shrink drops the blocks that it cannot move soon.
constexpr std::int64_t kMaxMovedBytes = 64 * kMiB;
constexpr std::size_t kMovesInFlight = 8;

// A turn of a walk over all blocks takes under a millisecond.
constexpr std::size_t kVisitsPerTurn = 8192;
constexpr std::size_t kVisitsPerDrop = 32;

// A victim's check takes a request, and memory for the block.
constexpr std::int64_t kChecksInFlight = 128;
// This share is checked beyond the need, or blocks that come in turn would each wait for the
// archive. It is less than what spare blocks leave free.
constexpr std::int64_t kCheckedAheadDivisor = 2 * kSpareSlackDivisor;
constexpr Duration kLongestCheck = 30s;
constexpr Duration kPauseAfterVainCheck = 1s;
// An offered block waits only this long. A check that takes longer shows a busy archive, which
// offers then leave alone for several times as long. They begin with few checks at once.
constexpr Duration kSlowCheck = 2s;
constexpr int kRestsPerSlowCheck = 8;
constexpr std::int64_t kLeastOfferWindowBytes = 256 * kKiB;

constexpr Duration kReopenInterval = 1s;
constexpr Duration kSaveInterval = 2s;
constexpr Duration kSaveIntervalPerBlock = 50us;
constexpr std::size_t kBlocksPerSaveStep = 4096;

bool LiesWithin(const CachedBlock& block, std::int64_t limit_bytes) {
  return std::ranges::all_of(block.extents, [&](Extent e) { return e.end() <= limit_bytes; });
}

Task<> Deliver(Task<bool> task, Future<bool> result) { result.Set(co_await task); }

}  // namespace

struct DiskCache::State {
  struct Entry {
    CachedBlock block;
    std::uint64_t serial = 0;  // Changes whenever the chunk's place does.
  };

  State(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes, Hooks given, Counters& counters)
      : hooks(std::move(given)),
        files(runtime, disk),
        capacity(capacity_bytes),
        limits(CacheFiles::LimitsFor(capacity_bytes)),
        evictions(counters["disk_cache_evictions"]),
        written_bytes(counters["disk_cache_written_bytes"]),
        failures(counters["disk_cache_failures"]) {}

  // Cancelling the caller leaves the task running. A write that was abandoned could otherwise land
  // on space that is in use again.
  Task<bool> RunToEnd(Task<bool> task) {
    const Future<bool> result;
    scope.Spawn(Deliver(std::move(task), result));
    co_await result.Wait();
    co_return result.value();
  }

  const Entry* Find(const ChunkKey& chunk) const {
    const auto found = entries.find(chunk);
    return found == entries.end() ? nullptr : &found->second;
  }
  bool Has(const ChunkKey& chunk, std::uint64_t serial) const {
    const Entry* entry = Find(chunk);
    return entry != nullptr && entry->serial == serial;
  }
  void Free(const Extents& extents) {
    for (const Extent& extent : extents) space.Free(extent);
  }

  bool HasFreeRow() const { return std::ssize(entries) < std::min(limits.block_count, most_rows); }

  // `visit` gives whether it dropped the block. Other tasks run between the calls.
  Task<> Visit(std::function<bool(ChunkKey, const CachedBlock&)> visit);
  Task<Status> Open();
  void Adopt(ListedBlock listed);
  void Publish(const ChunkKey& chunk, CachedBlock block);
  bool Drop(ChunkKey chunk);
  Task<> CheckAndEvict(ChunkKey chunk, Entry entry);
  // It starts checks while fewer than `window_bytes` are under way. Without that it needs none.
  std::optional<Extents> MakeRoom(std::int64_t size_bytes,
                                  std::optional<std::int64_t> window_bytes);
  Task<std::optional<CachedBlock>> Write(Version version, Bytes block, Extents extents);
  Task<bool> Put(ChunkKey chunk, Version version, Bytes block, bool is_offer);
  Task<bool> Store(ChunkKey chunk, Version version, Bytes block, Extents extents,
                   Semaphore::Permit permit);
  Task<Status> Move(ChunkKey chunk);
  Task<std::vector<ChunkKey>> Vacate();
  bool SetLimits(std::int64_t bytes, std::span<const ChunkKey> outside);
  Task<bool> Resize(std::int64_t capacity_bytes);
  Task<> KeepFiles();

  Hooks hooks;
  std::function<bool(const ChunkKey&)> is_last_copy = [](const ChunkKey&) { return false; };
  Check check;
  CacheFiles files;
  std::int64_t capacity;
  CacheFiles::Limits limits;
  const std::int64_t full_bytes = limits.blocks_bytes;  // Before the journal takes any.
  std::int64_t& evictions;
  std::int64_t& written_bytes;
  std::int64_t& failures;

  std::int64_t most_rows = INT64_MAX;
  bool open = false;
  ExtentAllocator space;
  absl::btree_map<ChunkKey, Entry> entries;
  absl::btree_set<ChunkKey> spares;
  absl::btree_set<ChunkKey> withheld;  // Last copies, which the hooks take to be gone.
  std::uint64_t changes = 0;
  // Victims that are being checked, and the puts that wait for them.
  std::int64_t checks = 0;
  std::int64_t checked_bytes = 0;
  std::int64_t wanted_bytes = 0;
  MonotonicTime next_check = MonotonicTime::min();
  MonotonicTime next_offer_check = MonotonicTime::min();
  std::int64_t offer_window_bytes = kLeastOfferWindowBytes;
  Signal check_ended;
  Semaphore waiting{kChecksInFlight};
  Semaphore writing{kMaxWritingBytes};
  Semaphore resizing{1};
  Scope scope;
  Scope checking;
};

Task<> DiskCache::State::Visit(std::function<bool(ChunkKey, const CachedBlock&)> visit) {
  std::size_t work = 0;
  for (auto entry = entries.begin(); entry != entries.end();) {
    const ChunkKey chunk = entry->first;
    const bool dropped = visit(chunk, entry->second.block);
    work += dropped ? kVisitsPerDrop : 1;
    const bool pauses = work >= kVisitsPerTurn;
    if (pauses) {
      work = 0;
      co_await Yield();
    }
    entry = dropped || pauses ? entries.upper_bound(chunk) : std::next(entry);
  }
}

Task<Status> DiskCache::State::Open() {
  const Semaphore::Permit turn = co_await resizing.Acquire();
  space.SetLimit(limits.blocks_bytes);
  const Status status = co_await files.Open([&](ListedBlock listed) { Adopt(std::move(listed)); });
  if (!status.ok()) {
    ++failures;
    co_return status;
  }
  co_await files.SetLimits(limits);
  open = true;
  co_return Status();
}

void DiskCache::State::Adopt(ListedBlock listed) {
  if (std::ssize(entries) >= most_rows || Find(listed.chunk) != nullptr ||
      !LiesWithin(listed.block, files.blocks_bytes()))
    return;
  Extents claimed;
  for (const Extent& extent : listed.block.extents) {
    if (!space.Claim(extent)) {
      Free(claimed);
      return;
    }
    claimed.push_back(extent);
  }
  Publish(listed.chunk, std::move(listed.block));
}

void DiskCache::State::Publish(const ChunkKey& chunk, CachedBlock block) {
  const std::int64_t size_bytes = block.size_bytes;
  entries[chunk] = {std::move(block), ++changes};
  hooks.stored(chunk, size_bytes);
}

bool DiskCache::State::Drop(ChunkKey chunk) {
  const auto found = entries.find(chunk);
  if (found == entries.end()) return false;
  Free(found->second.block.extents);
  entries.erase(found);
  spares.erase(chunk);
  ++changes;
  if (withheld.erase(chunk) == 0) hooks.dropped(chunk);
  return true;
}

// One that stays is handed back to the hooks by `KeepFiles`.
Task<> DiskCache::State::CheckAndEvict(ChunkKey chunk, Entry entry) {
  const MonotonicTime began = Now();
  const auto last = co_await Within(began + kLongestCheck, check.has_last_copy(chunk));
  offer_window_bytes = std::min(offer_window_bytes + entry.block.size_bytes, kMaxWritingBytes);
  if (const Duration took = Now() - began; took > kSlowCheck) {
    offer_window_bytes = kLeastOfferWindowBytes;
    next_offer_check = Now() + kRestsPerSlowCheck * took;
  }
  if (!last || !last->ok() || **last) {
    next_check = Now() + kPauseAfterVainCheck;
  } else if (Has(chunk, entry.serial) && !is_last_copy(chunk) && Drop(chunk)) {
    ++evictions;
  }
  --checks;
  checked_bytes -= CeilToSector(entry.block.size_bytes);
  check_ended.NotifyAll();
}

std::optional<Extents> DiskCache::State::MakeRoom(std::int64_t size_bytes,
                                                  std::optional<std::int64_t> window_bytes) {
  const bool with_checks = window_bytes.has_value();
  if (size_bytes > space.limit_bytes()) return std::nullopt;
  const std::int64_t most_free = size_bytes + (space.limit_bytes() / kMaxSlackDivisor);
  const std::int64_t most_checked_bytes = std::min(
      wanted_bytes + (space.limit_bytes() / kCheckedAheadDivisor), window_bytes.value_or(0));
  while (true) {
    if (HasFreeRow()) {
      const std::size_t max_extents =
          space.free_bytes() < most_free ? kFewExtents + (size_bytes / kLongExtentBytes) : SIZE_MAX;
      if (auto extents = space.Allocate(size_bytes, max_extents)) return extents;
    }
    if (with_checks && (checks == kChecksInFlight || checked_bytes >= most_checked_bytes))
      return std::nullopt;
    const std::optional<ChunkKey> victim = spares.empty() ? hooks.victim() : *spares.begin();
    if (victim && Find(*victim) != nullptr && is_last_copy(*victim)) {
      spares.erase(*victim);
      if (withheld.insert(*victim).second) hooks.dropped(*victim);
      continue;
    }
    if (with_checks && victim && Find(*victim) != nullptr && check.needs && check.needs(*victim)) {
      if (Now() < next_check) return std::nullopt;
      spares.erase(*victim);
      ++checks;
      checked_bytes += CeilToSector(Find(*victim)->block.size_bytes);
      if (withheld.insert(*victim).second) hooks.dropped(*victim);
      checking.Spawn(CheckAndEvict(*victim, *Find(*victim)));
      continue;
    }
    if (!victim || !Drop(*victim)) return std::nullopt;
    ++evictions;
  }
}

// The caller holds a permit of `writing`.
Task<std::optional<CachedBlock>> DiskCache::State::Write(Version version, Bytes block,
                                                         Extents extents) {
  CachedBlock written{version, SizeOf(block), std::move(extents)};
  const Status status = co_await files.Write(written.extents, std::move(block));
  if (status.ok() && LiesWithin(written, space.limit_bytes())) {
    written_bytes += written.size_bytes;
    co_return written;
  }
  if (!status.ok()) ++failures;
  Free(written.extents);
  co_return std::nullopt;
}

// It waits for checks without a permit of `writing`, so that a shrink never waits for the archive.
Task<bool> DiskCache::State::Put(ChunkKey chunk, Version version, Bytes block, bool is_offer) {
  std::optional<MonotonicTime> deadline;
  const std::int64_t size_bytes = CeilToSector(SizeOf(block));
  wanted_bytes += size_bytes;
  absl::Cleanup satisfied = [&] { wanted_bytes -= size_bytes; };
  for (std::optional<Semaphore::Permit> turn;;) {
    Semaphore::Permit permit = co_await writing.Acquire(size_bytes);
    // An older version is worthless, so it gives up its space before any victim does.
    if (const Entry* old = Find(chunk)) {
      if (old->block.version >= version) co_return old->block.version == version;
      Drop(chunk);
    }
    const bool rests = is_offer && Now() < next_offer_check;
    const std::int64_t window_bytes = is_offer ? offer_window_bytes : kMaxWritingBytes;
    if (std::optional<Extents> extents = MakeRoom(size_bytes, rests ? 0 : window_bytes)) {
      std::move(satisfied).Invoke();
      turn.reset();
      co_return co_await RunToEnd(
          Store(chunk, version, std::move(block), *std::move(extents), std::move(permit)));
    }
    if (checks == 0 || rests || size_bytes > space.limit_bytes() || Now() < next_check)
      co_return false;
    permit = {};
    if (!deadline) deadline = Now() + (is_offer ? kSlowCheck : 2 * kLongestCheck);
    if (Now() >= *deadline) co_return false;
    if (turn) {
      co_await check_ended.Wait(*deadline);
    } else {
      turn = co_await Within(*deadline, waiting.Acquire());
    }
  }
}

Task<bool> DiskCache::State::Store(ChunkKey chunk, Version version, Bytes block, Extents extents,
                                   Semaphore::Permit permit) {
  const Semaphore::Permit held = std::move(permit);
  std::optional<CachedBlock> written =
      co_await Write(version, std::move(block), std::move(extents));
  if (!written) co_return false;
  if (const Entry* rival = Find(chunk); rival != nullptr && rival->block.version >= version) {
    Free(written->extents);
    co_return rival->block.version == version;
  }
  Drop(chunk);
  Publish(chunk, *std::move(written));
  co_return true;
}

// The policy hears nothing of it, so the block keeps its rank.
Task<Status> DiskCache::State::Move(ChunkKey chunk) {
  if (Find(chunk) == nullptr) co_return Status();
  const Entry old = *Find(chunk);
  const Semaphore::Permit permit = co_await writing.Acquire(old.block.size_bytes);
  const Result<Bytes> block = co_await files.Read(old.block);
  if (!block.ok() || !Has(chunk, old.serial)) co_return Status();
  // The journal is waiting, and must get its room even while the archive is slow or away.
  std::optional<Extents> extents = MakeRoom(CeilToSector(SizeOf(*block)), std::nullopt);
  if (!extents) co_return Status();
  std::optional<CachedBlock> written =
      co_await Write(old.block.version, *block, *std::move(extents));
  if (!written) co_return Status();
  if (Has(chunk, old.serial)) {
    entries[chunk] = {*std::move(written), ++changes};
    Free(old.block.extents);
  } else {
    Free(written->extents);
  }
  co_return Status();
}

// Moves or drops the blocks beyond the limit. Gives the last copies that are still there.
Task<std::vector<ChunkKey>> DiskCache::State::Vacate() {
  std::vector<ChunkKey> outside;
  if (files.blocks_bytes() > space.limit_bytes()) {
    std::int64_t outside_bytes = 0;
    co_await Visit([&](ChunkKey chunk, const CachedBlock& block) {
      if (LiesWithin(block, space.limit_bytes())) return false;
      outside_bytes += block.size_bytes;
      if (outside_bytes > kMaxMovedBytes && !is_last_copy(chunk)) return Drop(chunk);
      outside.push_back(chunk);
      return false;
    });
    std::ignore = co_await ForEach(outside.size(), kMovesInFlight,
                                   [&](std::size_t i) { return Move(outside[i]); });
    std::erase_if(outside, [this](const ChunkKey& chunk) {
      const Entry* entry = Find(chunk);
      return entry == nullptr || LiesWithin(entry->block, space.limit_bytes()) ||
             (!is_last_copy(chunk) && Drop(chunk));
    });
  }
  // Waits out the writes that got their space under the old limit.
  co_await writing.Acquire(kMaxWritingBytes);
  co_return outside;
}

// Gives whether the limit fell. `outside` has all blocks that lie beyond the old one.
bool DiskCache::State::SetLimits(std::int64_t bytes, std::span<const ChunkKey> outside) {
  const std::int64_t old_limit = space.limit_bytes();
  capacity = bytes;
  limits = CacheFiles::LimitsFor(bytes);
  space.SetLimit(limits.blocks_bytes);
  for (const ChunkKey& chunk : outside) {
    if (Find(chunk) == nullptr) continue;
    for (const Extent& extent : Find(chunk)->block.extents) {
      const std::int64_t start = std::max(extent.offset, old_limit);
      const std::int64_t end = std::min(extent.end(), space.limit_bytes());
      if (start < end) space.Claim({start, end - start});
    }
  }
  return space.limit_bytes() < old_limit;
}

// It takes back more and more of the room, until all last copies lie within it.
Task<bool> DiskCache::State::Resize(std::int64_t capacity_bytes) {
  const Semaphore::Permit turn = co_await resizing.Acquire();
  const std::int64_t old_capacity = capacity;
  std::vector<ChunkKey> outside;
  if (SetLimits(capacity_bytes, {})) outside = co_await Vacate();
  while (!outside.empty()) {
    std::int64_t outside_bytes = kSectorBytes;
    for (const ChunkKey& chunk : outside) {
      if (const Entry* entry = Find(chunk)) outside_bytes += CeilToSector(entry->block.size_bytes);
    }
    const std::int64_t more_bytes = std::max(outside_bytes, (capacity - capacity_bytes) / 4);
    SetLimits(std::min(capacity + more_bytes, old_capacity), outside);
    outside = co_await Vacate();
  }
  co_await files.SetLimits(limits);
  co_return true;
}

Task<> DiskCache::State::KeepFiles() {
  while (!open) {
    co_await Sleep(kReopenInterval);
    if ((co_await Open()).ok()) spdlog::info("the disk cache is open now");
  }
  for (std::uint64_t saved = changes;;) {
    co_await Sleep(kSaveInterval + (std::ssize(entries) * kSaveIntervalPerBlock));
    absl::erase_if(withheld, [this](const ChunkKey& chunk) {
      if (is_last_copy(chunk)) return false;
      hooks.stored(chunk, Find(chunk)->block.size_bytes);
      return true;
    });
    if (std::exchange(saved, changes) == changes) continue;
    std::optional<ChunkKey> last;
    auto next = [&] {
      std::vector<ListedBlock> blocks;
      for (auto it = last ? entries.upper_bound(*last) : entries.begin();
           it != entries.end() && blocks.size() < kBlocksPerSaveStep; ++it) {
        blocks.push_back({it->first, it->second.block});
        last = it->first;
      }
      return blocks;
    };
    if (!(co_await files.SaveListing(next)).ok()) ++failures;
  }
}

DiskCache::DiskCache(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes, Hooks hooks,
                     Counters& counters)
    : state_(std::make_unique<State>(runtime, disk, capacity_bytes, std::move(hooks), counters)) {}

DiskCache::~DiskCache() = default;

Task<> DiskCache::Recover() {
  if (const Status status = co_await state_->Open(); !status.ok()) {
    spdlog::warn("running without a disk cache until it can be opened: {}", status.message());
  }
  state_->scope.Spawn(state_->KeepFiles());
}

std::int64_t DiskCache::table_bytes() const {
  return std::max<std::int64_t>(std::ssize(state_->entries) - kUncountedBlocks, 0) *
         kTableBytesPerBlock;
}

void DiskCache::LimitTable(std::int64_t bytes) {
  state_->most_rows = kUncountedBlocks + bytes / kTableBytesPerBlock;
}

std::uint64_t DiskCache::serial() const { return state_->changes; }

std::optional<Version> DiskCache::VersionOf(const ChunkKey& chunk, std::uint64_t since) const {
  const State::Entry* entry = state_->Find(chunk);
  return entry == nullptr || entry->serial <= since ? std::nullopt
                                                    : std::optional(entry->block.version);
}

Task<Result<Bytes>> DiskCache::Get(ChunkKey chunk, Version version) {
  while (VersionOf(chunk) == version) {
    Promote(chunk);
    const State::Entry entry = *state_->Find(chunk);
    Result<Bytes> block = co_await state_->files.Read(entry.block);
    // If it was evicted or moved meanwhile, those may be another block's bytes.
    if (!state_->Has(chunk, entry.serial)) continue;
    if (!block.ok()) {
      ++state_->failures;
      if (!state_->is_last_copy(chunk)) state_->Drop(chunk);  // The disk may yet recover.
    }
    co_return block;
  }
  co_return Error(Code::kNotFound, "chunk {} is not in the disk cache", ToString(chunk));
}

Task<bool> DiskCache::Put(ChunkKey chunk, Version version, Bytes block, bool spare) {
  if (block.empty() || !state_->open) co_return false;
  const bool stored = co_await state_->Put(chunk, version, std::move(block), /*is_offer=*/false);
  if (spare && VersionOf(chunk) == version) state_->spares.insert(chunk);
  co_return stored;
}

Task<> DiskCache::Offer(ChunkKey chunk, Version version, Bytes block) {
  if (block.empty() || !state_->open) co_return;
  co_await state_->Put(chunk, version, std::move(block), /*is_offer=*/true);
}

void DiskCache::Promote(const ChunkKey& chunk) { state_->spares.erase(chunk); }

bool DiskCache::HasRoomForSpare(std::int64_t size_bytes) const {
  const State& s = *state_;
  // Space that a growing journal is about to want back would only make writers wait.
  return s.open && s.limits.blocks_bytes >= s.full_bytes / 4 * 3 && s.HasFreeRow() &&
         s.space.free_bytes() >= size_bytes + s.space.limit_bytes() / kSpareSlackDivisor;
}

void DiskCache::Protect(std::function<bool(const ChunkKey&)> is_last_copy) {
  state_->is_last_copy = std::move(is_last_copy);
}

bool DiskCache::IsProtected(const ChunkKey& chunk) const {
  return state_->Find(chunk) != nullptr && state_->is_last_copy(chunk);
}

void DiskCache::CheckBeforeEviction(Check check) {
  state_->checking.Cancel();
  state_->checks = state_->checked_bytes = 0;
  state_->check = std::move(check);
  state_->check_ended.NotifyAll();
}

void DiskCache::Drop(const ChunkKey& chunk) { state_->Drop(chunk); }

Task<> DiskCache::DropIf(std::function<bool(const ChunkKey&)> unwanted) {
  co_return co_await state_->Visit([&](ChunkKey chunk, const CachedBlock& /*block*/) {
    if (!unwanted(chunk) || state_->is_last_copy(chunk)) return false;
    return state_->Drop(chunk);
  });
}

std::vector<ChunkKey> DiskCache::KeysAfter(const ChunkKey& after, std::size_t limit) const {
  std::vector<ChunkKey> chunks;
  for (auto it = state_->entries.upper_bound(after);
       it != state_->entries.end() && chunks.size() < limit; ++it) {
    chunks.push_back(it->first);
  }
  return chunks;
}

Task<> DiskCache::SetCapacity(std::int64_t capacity_bytes) {
  co_await state_->RunToEnd(state_->Resize(capacity_bytes));
}

std::int64_t DiskCache::capacity_bytes() const { return state_->capacity; }

std::int64_t DiskCache::used_bytes() const { return state_->files.used_bytes(); }

}  // namespace upwell
