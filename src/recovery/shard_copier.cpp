#include "recovery/shard_copier.h"

#include "base/units.h"
#include "tiers/archive/moved_images.h"
#include "tiers/archive/pack_reader.h"
#include "tiers/archive/stored_sets.h"
#include "tiers/common/block.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxHeldBytes = 256 * kMiB;
constexpr std::size_t kObjectsCopiedAtOnce = 4;  // Of each shard.
constexpr int kReadAttempts = 3;                 // A bad transfer must not be taken for damage.

// What the destination should have. An earlier moment may need any byte of `copy`, so one is
// replaced only by a byte that has been checked.
Bytes BestOf(ObjectId object, const Bytes& copy, const Bytes& original,
             std::span<const SealedBlock> blocks) {
  if (IsWholePack(object, original)) return original;
  const Bytes best = Bytes::Copy((original.size() > copy.size() ? original : copy).span());
  std::ranges::copy(copy.span(), best.mutable_data());
  for (const SealedBlock& block : blocks) {
    if (HoldsBlocks(original, {&block, 1}))
      std::copy_n(original.data() + block.offset, block.size_bytes,
                  best.mutable_data() + block.offset);
  }
  return best;
}

// An object of pages has nothing else. Only the index has their seals.
bool IsAllBlocks(std::span<const std::byte> bytes) {
  while (const std::optional<std::size_t> length = LengthOfBlock(bytes))
    bytes = bytes.subspan(*length);
  return bytes.empty();
}

// For an object with a bad sector, which need not lie under a block that is still needed. The rest
// reads as zeros.
Task<Result<Bytes>> ReadBlockByBlock(Archive& archive, const std::string& name,
                                     std::int64_t size_bytes, std::span<const SealedBlock> blocks) {
  const Bytes bytes = Bytes::Allocate(size_bytes);
  std::ranges::fill(Writable(bytes), std::byte{});
  bool any = false;
  for (const SealedBlock& block : blocks) {
    if (std::int64_t{block.offset} + block.size_bytes > size_bytes) continue;
    const Result<Bytes> read = co_await archive.Get(name, block.offset, block.size_bytes);
    if (!IsLoss(read.code()) && read.code() != Code::kIoError) UPWELL_CO_TRY(read);
    if (read.ok()) std::ranges::copy(read->span(), bytes.mutable_data() + block.offset);
    any |= read.ok();
  }
  co_return any ? bytes : Bytes();
}

}  // namespace

Task<Result<ObjectSizes>> SizesIn(Archive& archive, std::string_view folder) {
  UPWELL_CO_LET(entries, co_await archive.List(std::string(folder)));
  ObjectSizes sizes;
  for (const ObjectEntry& entry : entries) sizes[entry.name] = entry.size_bytes;
  co_return sizes;
}

ShardCopier::ShardCopier(Runtime& runtime, Archive& source, Archive& destination,
                         const BackupOptions& options)
    : runtime_(runtime),
      source_(source),
      destination_(destination),
      quick_(options.quick),
      keep_damaged_(options.if_damaged == IfDamaged::kGoOn),
      source_pages_(runtime, source, /*cache_bytes=*/0, counters_),
      source_parity_(runtime, source),
      destination_index_(runtime, destination, /*cache_bytes=*/0, counters_),
      memory_(kMaxHeldBytes) {}

Task<Status> ShardCopier::Copy(ShardRoot root, Backup& backup) {
  if (root.pointer.empty()) co_return Status();
  UPWELL_CO_LET(originals, co_await SizesIn(source_, ShardFolder(root.shard)));
  UPWELL_CO_LET(copies, co_await SizesIn(destination_, ShardFolder(root.shard)));
  Result<Inventory> inventory = co_await TakeInventory(source_pages_, root);
  // Held objects may have cells that no index names. Without an index, any object may.
  std::vector<Revisions> holds = root.holds;
  if (inventory.code() == Code::kDataLoss) {
    backup.damage.push_back(fmt::format("Shard {} has lost its index: {}", Raw(root.shard),
                                        inventory.status().message()));
    if (!keep_damaged_) co_return Status();
    holds.push_back({Version{}, root.revision});
    // A full archive gives its recovery point newer pages and packs.
    holds.push_back(HoldOn({LightenedRevision(root.revision)}));
    UPWELL_CO_LET(moved, co_await PacksToFollow(source_pages_, root, kLatest));
    inventory = Inventory();
    for (const auto& [pack, is_pack] : moved) inventory->try_emplace(pack);
  }
  UPWELL_CO_TRY(inventory);
  for (const auto& [name, size_bytes] : originals) {
    const std::optional<Revisions> hold = ParseHoldName(root.shard, name);
    if (hold) holds.push_back(*hold);
    if (hold && !copies.contains(name)) UPWELL_CO_TRY(co_await destination_.Put(name, {}));
  }
  for (const auto& [name, size_bytes] : originals) {
    const std::optional<ObjectId> object = ParseObjectName(root.shard, name);
    if (object &&
        std::ranges::any_of(holds, [&](Revisions hold) { return hold.Covers(*object); })) {
      inventory->try_emplace(*object);
    }
  }
  auto next = inventory->begin();
  UPWELL_CO_TRY(
      co_await ForEach(inventory->size(), kObjectsCopiedAtOnce, [&](std::size_t) -> Task<Status> {
        const auto& [object, blocks] = *next++;
        co_return co_await CopyObject(root.shard, object, blocks, originals, copies, backup);
      }));
  moment_needs_.Forget(root.shard);
  if (!quick_) UPWELL_CO_TRY(co_await ReplaceDamagedParity(root.shard, copies));
  const Result<ParityWork> work = co_await destination_index_.PlanParity(root);
  if (!work.ok()) co_return work.code() == Code::kDataLoss ? Status() : work.status();
  co_return co_await StoreSets(root.shard, *work, /*replacing=*/false);
}

// It may only be out of sight or in cold storage, so it stays until a later generation has all of
// its packs. Those that only earlier moments need may be just as cold.
Task<Status> ShardCopier::ReplaceDamagedParity(ShardId shard, const ObjectSizes& copies) {
  for (const auto& [name, size_bytes] : copies) {
    const std::optional<SetName> set = ParseParityName(shard, name);
    if (!set || !checked_.insert(name).second) continue;
    const Status checked =
        (co_await CheckParity(destination_index_.pages(), shard, *set, nullptr)).status();
    if (checked.ok()) continue;
    UPWELL_CO_LET(present, co_await SizesIn(destination_, ShardFolder(shard)));
    std::vector<StoredPack> packs;
    for (const auto& [other, bytes] : present) {
      const std::optional<ObjectId> pack = ParseObjectName(shard, other);
      if (pack && set->Has(*pack)) packs.push_back({*pack, bytes});
    }
    const auto unsound =
        co_await StoreSet(destination_index_.pages(), shard, packs, set->generation + 1);
    if (unsound.code() == Code::kIoError) continue;
    UPWELL_CO_TRY(unsound);
    if (unsound->empty() && packs.size() == set->nonces.size())
      UPWELL_CO_TRY(co_await destination_.Remove(name));
  }
  co_return Status();
}

Task<Status> ShardCopier::StoreSets(ShardId shard, const ParityWork& work, bool replacing) {
  co_return co_await ForEach(
      work.sets.size(), kObjectsCopiedAtOnce, [&](std::size_t i) -> Task<Status> {
        const std::vector<StoredPack>& packs = work.sets[i].packs;
        if (work.sets[i].replaces() && !replacing) co_return Status();
        const Semaphore::Permit permit = co_await memory_.Acquire(
            3 * std::ranges::max(packs, {}, &StoredPack::size_bytes).size_bytes);
        PageStore& pages = destination_index_.pages();
        const Status stored = (co_await StoreSet(pages, shard, packs, work.generation)).status();
        // The sets that it would replace stay, with their dead packs, until there is room.
        co_return stored.code() == Code::kNoSpace&& replacing ? Status() : stored;
      });
}

Task<Status> ShardCopier::CopyObject(ShardId shard, ObjectId object,
                                     const std::vector<SealedBlock>& blocks,
                                     const ObjectSizes& originals, const ObjectSizes& copies,
                                     Backup& backup) {
  const std::string name = ObjectName(shard, object);
  const ObjectSizes& known = originals.contains(name) ? originals : copies;
  const std::int64_t size_bytes = known.contains(name) ? known.at(name) : 0;
  ++backup.object_count;
  backup.size_bytes += size_bytes;
  const bool right_size = copies.contains(name) && copies.at(name) >= size_bytes &&
                          std::ranges::all_of(blocks, [&](const SealedBlock& block) {
                            return std::int64_t{block.offset} + block.size_bytes <= copies.at(name);
                          });
  if (right_size && (quick_ || blocks.empty() || checked_.contains(name))) co_return Status();

  const Semaphore::Permit permit =
      co_await memory_.Acquire((copies.contains(name) ? 3 : 2) * size_bytes);
  Result<Contents> read = co_await Read(destination_, name, copies, blocks);
  // A gateway reports a lost object just as it does an outage.
  if (read.code() == Code::kUnavailable && !blocks.empty()) {
    UPWELL_CO_LET(original, co_await ReadOriginal(shard, name, originals, blocks));
    UPWELL_CO_LET(may_replace, co_await MayReplaceUnseen(shard, object, blocks, original));
    if (original.sound && may_replace) {
      UPWELL_CO_TRY(co_await Store(name, original.bytes));
      read = original;
    }
  }
  UPWELL_CO_LET(copy, std::move(read));
  bool sound = copy.sound;
  bool is_withheld = false;
  if (!sound || blocks.empty()) {
    UPWELL_CO_LET(original, co_await ReadOriginal(shard, name, originals, blocks));
    auto combine = [object, copy, original, blocks] {
      if (copy.bytes.empty() || original.is_whole_pack) return original;
      const Bytes best = BestOf(object, copy.bytes, original.bytes, blocks);
      return Contents{best, HoldsBlocks(best, blocks)};
    };
    const Contents best = co_await Compute(runtime_, size_bytes, std::move(combine));
    sound = best.sound;
    // The other blocks of a damaged object are still worth having.
    if ((sound || keep_damaged_) && best.bytes.text() != copy.bytes.text()) {
      Result<bool> may_replace = copy.is_complete;
      if (!*may_replace) may_replace = co_await MayReplaceUnseen(shard, object, blocks, best);
      UPWELL_CO_TRY(may_replace);
      is_withheld = !*may_replace;
      if (*may_replace) UPWELL_CO_TRY(co_await Store(name, best.bytes));
    }
  }
  // Nothing is known of a held object's blocks, and a later round may have an index that names
  // some.
  if (blocks.empty()) co_return Status();
  if (is_withheld) {
    backup.damage.push_back(fmt::format(
        "The archive's object {} is damaged, and the destination's copy cannot be read", name));
  } else if (sound) {
    checked_.insert(name);
  } else {
    backup.damage.push_back(originals.contains(name)
                                ? fmt::format("The archive's object {} is damaged", name)
                                : fmt::format("The archive lacks {}", name));
  }
  co_return Status();
}

// A copy that is not listed, or that could not be read to its end, may yet be sound.
Task<Result<bool>> ShardCopier::MayReplaceUnseen(ShardId shard, ObjectId object,
                                                 std::span<const SealedBlock> blocks,
                                                 Contents contents) {
  if (contents.is_whole_pack) co_return true;
  // The moments' own index may be what the destination has lost.
  const bool has_pages = !blocks.empty() && blocks.front().twin.size_bytes > 0;
  if (has_pages && contents.sound && IsAllBlocks(contents.bytes.span())) co_return true;
  auto check = [object, bytes = contents.bytes] { return IsWholePack(object, bytes); };
  if (co_await Compute(runtime_, SizeOf(contents.bytes), std::move(check))) co_return true;
  co_return co_await moment_needs_.AreMetBy(shard, object, contents.bytes);
}

// A bad object of pages is taken from its twin, and a bad pack from the rest of its set. So is one
// that cannot be read, since a gateway reports a lost object just as it does an outage.
Task<Result<ShardCopier::Contents>> ShardCopier::ReadOriginal(
    ShardId shard, const std::string& name, const ObjectSizes& originals,
    const std::vector<SealedBlock>& blocks) {
  const Result<Contents> original = co_await Read(source_, name, originals, blocks);
  if (blocks.empty()) {
    if (original.ok() && original->is_complete) co_return original;
    const Result<Bytes> rebuilt = co_await source_parity_.RebuildPack(name);
    co_return rebuilt.ok() ? Contents{*rebuilt, true} : original;
  }
  const bool sound = original.ok() && original->sound;
  if (std::ranges::all_of(blocks,
                          [](const SealedBlock& page) { return page.twin.size_bytes > 0; })) {
    if (sound) co_return original;
    UPWELL_CO_LET(twin, co_await Read(source_, ObjectName(shard, blocks.front().twin.object),
                                      originals, blocks));
    co_return twin.sound ? twin : original;
  }
  // Damage in bytes that are dead would keep the copy from getting parity.
  if (sound) {
    auto check = [id = *ParseObjectName(shard, name), bytes = original->bytes] {
      return IsWholePack(id, bytes);
    };
    if (co_await Compute(runtime_, SizeOf(original->bytes), std::move(check)))
      co_return Contents{.bytes = original->bytes, .sound = true, .is_whole_pack = true};
  }
  const Result<Bytes> rebuilt = co_await source_parity_.RebuildPack(name);
  if ((sound || !original.ok()) && !rebuilt.ok()) co_return original;
  if (IsLoss(rebuilt.code())) co_return original;
  UPWELL_CO_TRY(rebuilt);
  co_return Contents{*rebuilt, HoldsBlocks(*rebuilt, blocks)};
}

Task<Status> ShardCopier::Store(const std::string& name, Bytes object) {
  copied_bytes_ += std::ssize(object);
  std::vector<Bytes> parts{std::move(object)};
  co_return co_await destination_.Put(name, std::move(parts));
}

Task<Result<ShardCopier::Contents>> ShardCopier::Read(Archive& archive, const std::string& name,
                                                      const ObjectSizes& sizes,
                                                      const std::vector<SealedBlock>& blocks) {
  Contents contents;
  if (!sizes.contains(name) || sizes.at(name) == 0) co_return contents;
  for (int attempt = 1; attempt <= kReadAttempts && !contents.sound; ++attempt) {
    Result<Bytes> object = co_await archive.Get(name, 0, sizes.at(name));
    if (object.code() == Code::kNotFound) co_return Contents();
    const bool is_complete = object.ok() && SizeOf(*object) == sizes.at(name);
    if (object.code() == Code::kDataLoss ||
        (object.code() == Code::kIoError && &archive == &destination_)) {
      if (attempt < kReadAttempts) continue;
      object = co_await ReadBlockByBlock(archive, name, sizes.at(name), blocks);
    }
    UPWELL_CO_TRY(object);
    auto check = [bytes = *object, blocks] { return !bytes.empty() && HoldsBlocks(bytes, blocks); };
    contents = {*object, co_await Compute(runtime_, std::ssize(*object), std::move(check)),
                is_complete};
  }
  co_return contents;
}

Task<Status> ShardCopier::Prune(ShardRoot root, std::vector<ShardRoot> kept) {
  return Collect(std::move(root), std::move(kept), Freeing::kWorthwhile, {});
}

Task<Status> ShardCopier::MakeRoomFor(ShardRoot root, std::vector<ShardRoot> kept) {
  const Result<Inventory> inventory = co_await TakeInventory(source_pages_, root);
  if (!inventory.ok())
    co_return inventory.code() == Code::kDataLoss ? Status() : inventory.status();
  WantedObjects wanted;
  for (const auto& [object, blocks] : *inventory)
    wanted[object] = blocks.front().twin.size_bytes == 0;
  root.pointer.clear();  // The destination may lack its pages.
  co_return co_await Collect(std::move(root), std::move(kept), Freeing::kAll, std::move(wanted));
}

// Each smaller set frees room for the next.
Task<Status> ShardCopier::Collect(ShardRoot root, std::vector<ShardRoot> kept, Freeing freeing,
                                  WantedObjects wanted) {
  for (std::int64_t left_bytes = INT64_MAX;;) {
    const Result<Collection> done =
        co_await destination_index_.CollectGarbage(root, {}, kept, freeing, wanted);
    // A lost index may need any object. They stay until its moment has expired.
    if (!done.ok()) co_return done.code() == Code::kDataLoss ? Status() : done.status();
    if (done->parity.sets.empty() ||
        std::exchange(left_bytes, done->left_bytes) <= done->left_bytes)
      co_return Status();
    UPWELL_CO_TRY(co_await StoreSets(root.shard, done->parity, /*replacing=*/true));
  }
}

}  // namespace upwell
