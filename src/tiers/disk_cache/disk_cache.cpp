#include "tiers/disk_cache/disk_cache.h"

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
constexpr Duration kLongestWalkTurn = 10ms;  // For a visitor that is slow.
constexpr std::size_t kVisitsPerDrop = 32;
// After passing over this many victims that await parity, a put gives up.
constexpr int kMaxPassedOver = 64;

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

  bool AwaitsParity(const ChunkKey& chunk) const {
    return has_parity && without_parity.contains(chunk);
  }
  bool IsProtected(const ChunkKey& chunk) const {
    return AwaitsParity(chunk) || is_last_copy(chunk);
  }

  bool HasFreeRow() const { return std::ssize(entries) < std::min(limits.block_count, most_rows); }

  // `visit` gives whether it dropped the block. Other tasks run between the calls.
  Task<> Visit(std::function<bool(ChunkKey, const CachedBlock&)> visit);
  Task<Status> Open();
  void Adopt(ListedBlock listed);
  void Publish(const ChunkKey& chunk, CachedBlock block);
  bool Drop(ChunkKey chunk);
  std::optional<Extents> MakeRoom(std::int64_t size_bytes);
  Task<std::optional<CachedBlock>> Write(Version version, Bytes block, Extents extents);
  Task<bool> Put(ChunkKey chunk, Version version, Bytes block);
  Task<bool> Store(ChunkKey chunk, Version version, Bytes block, Extents extents,
                   Semaphore::Permit permit);
  Task<Status> Move(ChunkKey chunk);
  Task<std::vector<ChunkKey>> Vacate();
  bool SetLimits(std::int64_t bytes, std::span<const ChunkKey> outside);
  Task<bool> Resize(std::int64_t capacity_bytes);
  Task<> KeepFiles();

  Hooks hooks;
  std::function<bool(const ChunkKey&)> is_last_copy = [](const ChunkKey&) { return false; };
  std::function<bool(const ChunkKey&, Version)> has_parity;  // Null if none is required.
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
  absl::btree_set<ChunkKey> without_parity;  // As far as it knows.
  absl::btree_set<ChunkKey> withheld;        // Victims that stay, which the hooks take to be gone.
  std::uint64_t changes = 0;
  Semaphore writing{kMaxWritingBytes};
  Semaphore resizing{1};
  Scope scope;
};

Task<> DiskCache::State::Visit(std::function<bool(ChunkKey, const CachedBlock&)> visit) {
  std::size_t work = 0;
  MonotonicTime began = Now();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const ChunkKey chunk = entry->first;
    const bool dropped = visit(chunk, entry->second.block);
    work += dropped ? kVisitsPerDrop : 1;
    const bool pauses = work >= kVisitsPerTurn || Now() - began > kLongestWalkTurn;
    if (pauses) {
      work = 0;
      co_await Yield();
      began = Now();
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
  if (!listed.has_parity) without_parity.insert(listed.chunk);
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
  without_parity.erase(chunk);
  ++changes;
  if (withheld.erase(chunk) == 0) hooks.dropped(chunk);
  return true;
}

// A victim that stays is handed back to the hooks by `KeepFiles`.
std::optional<Extents> DiskCache::State::MakeRoom(std::int64_t size_bytes) {
  if (size_bytes > space.limit_bytes()) return std::nullopt;
  const std::int64_t most_free = size_bytes + (space.limit_bytes() / kMaxSlackDivisor);
  for (int passed_over = 0;;) {
    if (HasFreeRow()) {
      const std::size_t max_extents =
          space.free_bytes() < most_free ? kFewExtents + (size_bytes / kLongExtentBytes) : SIZE_MAX;
      if (auto extents = space.Allocate(size_bytes, max_extents)) return extents;
    }
    const std::optional<ChunkKey> victim = spares.empty() ? hooks.victim() : *spares.begin();
    if (victim && Find(*victim) != nullptr && IsProtected(*victim)) {
      if (!is_last_copy(*victim) && ++passed_over > kMaxPassedOver) return std::nullopt;
      spares.erase(*victim);
      if (withheld.insert(*victim).second) hooks.dropped(*victim);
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

Task<bool> DiskCache::State::Put(ChunkKey chunk, Version version, Bytes block) {
  const std::int64_t size_bytes = CeilToSector(SizeOf(block));
  Semaphore::Permit permit = co_await writing.Acquire(size_bytes);
  // An older version is worthless, so it gives up its space before any victim does.
  if (const Entry* old = Find(chunk)) {
    if (old->block.version >= version || AwaitsParity(chunk))
      co_return old->block.version == version;
    Drop(chunk);
  }
  std::optional<Extents> extents = MakeRoom(size_bytes);
  if (!extents) co_return false;
  co_return co_await RunToEnd(
      Store(chunk, version, std::move(block), *std::move(extents), std::move(permit)));
}

Task<bool> DiskCache::State::Store(ChunkKey chunk, Version version, Bytes block, Extents extents,
                                   Semaphore::Permit permit) {
  const Semaphore::Permit held = std::move(permit);
  std::optional<CachedBlock> written =
      co_await Write(version, std::move(block), std::move(extents));
  if (!written) co_return false;
  if (const Entry* rival = Find(chunk);
      rival != nullptr && (rival->block.version >= version || AwaitsParity(chunk))) {
    Free(written->extents);
    co_return rival->block.version == version;
  }
  Drop(chunk);
  Publish(chunk, *std::move(written));
  if (!has_parity || !has_parity(chunk, version)) without_parity.insert(chunk);
  co_return true;
}

// The policy hears nothing of it, so the block keeps its rank.
Task<Status> DiskCache::State::Move(ChunkKey chunk) {
  if (Find(chunk) == nullptr) co_return Status();
  const Entry old = *Find(chunk);
  const Semaphore::Permit permit = co_await writing.Acquire(old.block.size_bytes);
  if (!Has(chunk, old.serial)) co_return Status();
  std::optional<Extents> extents = MakeRoom(CeilToSector(old.block.size_bytes));
  if (!extents) co_return Status();
  const Result<Bytes> block = co_await files.Read(old.block);
  if (!block.ok() || !Has(chunk, old.serial)) {
    Free(*extents);
    co_return Status();
  }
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
      if (outside_bytes > kMaxMovedBytes && !IsProtected(chunk)) return Drop(chunk);
      outside.push_back(chunk);
      return false;
    });
    std::ignore = co_await ForEach(outside.size(), kMovesInFlight,
                                   [&](std::size_t i) { return Move(outside[i]); });
    std::erase_if(outside, [this](const ChunkKey& chunk) {
      const Entry* entry = Find(chunk);
      return entry == nullptr || LiesWithin(entry->block, space.limit_bytes()) ||
             (!IsProtected(chunk) && Drop(chunk));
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
    // The file would grow into any more, which may be the journal's. A new cache starts with all.
    const std::int64_t held_bytes =
        CeilToSector(files.blocks_bytes()) + CacheFiles::LimitsFor(old_capacity).listing_bytes;
    SetLimits(std::min({capacity + more_bytes, old_capacity, held_bytes}), outside);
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
      if (IsProtected(chunk)) return false;
      hooks.stored(chunk, Find(chunk)->block.size_bytes);
      return true;
    });
    if (std::exchange(saved, changes) == changes) continue;
    std::optional<ChunkKey> last;
    auto next = [&] {
      std::vector<ListedBlock> blocks;
      for (auto it = last ? entries.upper_bound(*last) : entries.begin();
           it != entries.end() && blocks.size() < kBlocksPerSaveStep; ++it) {
        blocks.push_back({it->first, it->second.block, !without_parity.contains(it->first)});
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
      if (!state_->IsProtected(chunk)) state_->Drop(chunk);  // The disk may yet recover.
    }
    co_return block;
  }
  co_return Error(Code::kNotFound, "chunk {} is not in the disk cache", ToString(chunk));
}

Task<bool> DiskCache::Put(ChunkKey chunk, Version version, Bytes block, bool spare) {
  if (block.empty() || !state_->open) co_return false;
  const bool stored = co_await state_->Put(chunk, version, std::move(block));
  if (spare && VersionOf(chunk) == version) state_->spares.insert(chunk);
  co_return stored;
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
  return state_->Find(chunk) != nullptr && state_->IsProtected(chunk);
}

void DiskCache::RequireParity(std::function<bool(const ChunkKey&, Version)> has_parity) {
  state_->has_parity = std::move(has_parity);
}

void DiskCache::NoteParity(const ChunkKey& chunk, Version version) {
  if (VersionOf(chunk) != version) return;
  state_->changes += state_->without_parity.erase(chunk);
  if (state_->withheld.erase(chunk) > 0)
    state_->hooks.stored(chunk, state_->Find(chunk)->block.size_bytes);
}

std::vector<ChunkKey> DiskCache::KeysAwaitingParity(const ChunkKey& after,
                                                    std::size_t limit) const {
  std::vector<ChunkKey> chunks;
  if (!state_->has_parity) return chunks;
  for (auto it = state_->without_parity.upper_bound(after);
       it != state_->without_parity.end() && chunks.size() < limit; ++it) {
    chunks.push_back(*it);
  }
  return chunks;
}

void DiskCache::Drop(const ChunkKey& chunk) { state_->Drop(chunk); }

Task<> DiskCache::DropIf(std::function<bool(const ChunkKey&)> unwanted) {
  co_return co_await state_->Visit([&](ChunkKey chunk, const CachedBlock& /*block*/) {
    if (!unwanted(chunk) || state_->IsProtected(chunk)) return false;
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
