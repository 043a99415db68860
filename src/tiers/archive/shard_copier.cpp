#include "tiers/archive/shard_copier.h"

#include "base/units.h"
#include "tiers/archive/moved_images.h"
#include "tiers/archive/pack_reader.h"
#include "tiers/archive/stored_sets.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kCopierCacheBytes = kMiB;  // So that a second walk finds the upper pages.
constexpr std::size_t kObjectsCopiedAtOnce = 4;   // Of each shard.
constexpr int kReadAttempts = 3;                  // A bad transfer must not be taken for damage.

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

ShardCopier::ShardCopier(Runtime& runtime, Archive& source, Archive& destination, Semaphore& memory,
                         Rules rules)
    : runtime_(runtime),
      source_(source),
      destination_(destination),
      quick_(rules.quick),
      keep_damaged_(rules.keep_damaged),
      source_pages_(runtime, source, rules.quick ? kCopierCacheBytes : 0, counters_),
      source_parity_(runtime, source),
      destination_index_(runtime, destination, /*cache_bytes=*/0, counters_),
      memory_(memory) {}

// No page names an object of a later revision than its own, unless a full archive has moved images.
Task<Result<Inventory>> ShardCopier::ListBlocks(const ShardRoot& root, const ObjectSizes& originals,
                                                const ObjectSizes& copies,
                                                std::set<ObjectId>& packs) {
  if (root.pointer.empty()) co_return Inventory();
  UPWELL_CO_LET(needs, co_await NeededObjects(source_pages_, root));
  std::vector<ObjectId> lacking;
  for (const auto& [object, need] : needs) {
    if (need.is_pack) packs.insert(packs.end(), object);
    const auto copy = copies.find(ObjectName(root.shard, object));
    const auto original = copy == copies.end() ? originals.end() : originals.find(copy->first);
    if (copy == copies.end() || copy->second < need.size_bytes ||
        (original != originals.end() && copy->second < original->second)) {
      lacking.push_back(object);
    }
  }
  Result<Inventory> inventory = Inventory();
  if (quick_ && !lacking.empty())
    inventory = co_await TakeInventory(source_pages_, root, lacking.front().revision);
  UPWELL_CO_TRY(inventory);
  const auto is_listed = [&](ObjectId object) { return inventory->contains(object); };
  if (!quick_ || !std::ranges::all_of(lacking, is_listed))
    co_return co_await TakeInventory(source_pages_, root);
  for (const auto& [object, need] : needs) inventory->try_emplace(object);
  co_return inventory;
}

Task<Status> ShardCopier::Copy(ShardRoot root, Copied& copied) {
  if (root.revision == Version{}) co_return Status();
  UPWELL_CO_LET(originals, co_await SizesIn(source_, ShardFolder(root.shard)));
  UPWELL_CO_LET(copies, co_await SizesIn(destination_, ShardFolder(root.shard)));
  std::set<ObjectId> packs;
  Result<Inventory> inventory = co_await ListBlocks(root, originals, copies, packs);
  // Held objects may have cells that no index names. Without an index, any object may.
  std::vector<Revisions> holds;
  if (inventory.code() == Code::kDataLoss) {
    copied.damage.push_back(fmt::format("Shard {} has lost its index: {}", Raw(root.shard),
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
        co_return co_await CopyObject(root.shard, object, blocks, originals, copies, copied);
      }));
  if (!quick_) {
    UPWELL_CO_TRY(co_await RemoveDamagedParity(root.shard, copies));
    UPWELL_CO_LET(left, co_await SizesIn(destination_, ShardFolder(root.shard)));
    copies = std::move(left);
  }
  co_return co_await GiveParity(root.shard, packs, originals, copies);
}

// Making a set reads its packs back from the destination, so the source's are taken where they fit.
Task<Status> ShardCopier::GiveParity(ShardId shard, const std::set<ObjectId>& packs,
                                     const ObjectSizes& originals, ObjectSizes& copies) {
  const auto plan = [&] {
    std::vector<ObjectEntry> listing;
    for (const auto& [name, size_bytes] : copies) listing.push_back({name, size_bytes});
    return PlanSets(shard, listing, packs, [](Version) { return false; }, {}).work;
  };
  std::set<std::uint64_t> bare;
  for (const ObjectId pack : plan().without_parity) {
    if (copies.contains(ObjectName(shard, pack))) bare.insert(pack.nonce);
  }
  if (bare.empty()) co_return Status();
  std::vector<SetName> fitting;
  const auto is_bare = [&](std::uint64_t nonce) { return bare.contains(nonce); };
  for (const auto& [name, size_bytes] : originals) {
    const std::optional<SetName> set = ParseParityName(shard, name);
    if (!set || copies.contains(name) || !std::ranges::all_of(set->nonces, is_bare)) continue;
    for (const std::uint64_t nonce : set->nonces) bare.erase(nonce);
    fitting.push_back(*set);
  }
  UPWELL_CO_TRY(
      co_await ForEach(fitting.size(), kObjectsCopiedAtOnce, [&](std::size_t i) -> Task<Status> {
        const std::string name = ParityName(shard, fitting[i]);
        UPWELL_CO_LET(stored, co_await CopyParity(shard, fitting[i], originals.at(name)));
        if (stored) copies[name] = originals.at(name);
        co_return Status();
      }));
  co_return co_await StoreSets(shard, plan(), /*replacing=*/false);
}

// Gives false if the source's cannot be read.
Task<Result<bool>> ShardCopier::CopyParity(ShardId shard, SetName set, std::int64_t size_bytes) {
  const std::int64_t header_bytes = ParityHeaderBytes(set.nonces.size());
  if (size_bytes < header_bytes) co_return false;
  const Semaphore::Permit permit = co_await memory_.Acquire(size_bytes);
  const Result<Bytes> object = co_await ReadRange(source_, ParityName(shard, set), 0, size_bytes);
  if (!object.ok()) co_return false;
  const auto header = DecodeParityHeader(set, object->Slice(0, header_bytes).span());
  const std::vector sum(1, object->Slice(header_bytes, size_bytes - header_bytes));
  if (!header.ok() || header->sum_checksum != co_await ChecksumOfParts(runtime_, sum))
    co_return false;
  UPWELL_CO_TRY(co_await destination_.Put(ParityName(shard, set), std::vector(1, *object)));
  co_return true;
}

// Its packs then get a new set.
Task<Status> ShardCopier::RemoveDamagedParity(ShardId shard, const ObjectSizes& copies) {
  for (const auto& [name, size_bytes] : copies) {
    const std::optional<SetName> set = ParseParityName(shard, name);
    if (!set || !checked_.insert(name).second) continue;
    const Status checked =
        (co_await CheckParity(destination_index_.pages(), shard, *set, nullptr)).status();
    if (checked.ok()) continue;
    if (IsLoss(checked.code())) {
      UPWELL_CO_TRY(co_await destination_.Remove(name));
      continue;
    }
    // It may only be out of reach or in cold storage, so it stays until a later generation has
    // replaced it. Packs that only earlier moments need may be just as cold.
    std::vector<StoredPack> packs;
    for (const auto& [other, bytes] : copies) {
      const std::optional<ObjectId> pack = ParseObjectName(shard, other);
      if (pack && set->Has(*pack)) packs.push_back({*pack, bytes});
    }
    const auto replaced =
        co_await StoreSet(destination_index_.pages(), shard, packs, set->generation + 1);
    if (replaced.code() != Code::kIoError) UPWELL_CO_TRY(replaced);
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
                                     const ObjectSizes& originals, ObjectSizes& copies,
                                     Copied& copied) {
  const std::string name = ObjectName(shard, object);
  const auto store = [&](Bytes bytes) -> Task<Status> {
    UPWELL_CO_TRY(co_await destination_.Put(name, std::vector(1, bytes)));
    copied.copied_bytes += copies[name] = std::ssize(bytes);
    co_return Status();
  };
  const ObjectSizes& known = originals.contains(name) ? originals : copies;
  const std::int64_t size_bytes = known.contains(name) ? known.at(name) : 0;
  ++copied.object_count;
  copied.size_bytes += size_bytes;
  const bool right_size = copies.contains(name) && copies.at(name) >= size_bytes &&
                          std::ranges::all_of(blocks, [&](const SealedBlock& block) {
                            return std::int64_t{block.offset} + block.size_bytes <= copies.at(name);
                          });
  if (right_size && (quick_ || blocks.empty() || checked_.contains(name))) co_return Status();

  const Semaphore::Permit permit =
      co_await memory_.Acquire((copies.contains(name) ? 3 : 2) * size_bytes);
  Result<Contents> read = co_await Read(destination_, name, copies, blocks);
  // A gateway reports a lost object just as it does an outage. An earlier moment may need any of
  // its bytes, so only a whole pack replaces it, or pages, which have a twin.
  if (read.code() == Code::kUnavailable && !blocks.empty()) {
    UPWELL_CO_LET(original, co_await ReadOriginal(shard, name, originals, blocks));
    if (original.sound &&
        (blocks.front().twin.size_bytes > 0 || IsWholePack(object, original.bytes))) {
      UPWELL_CO_TRY(co_await store(original.bytes));
      read = original;
    }
  }
  UPWELL_CO_LET(copy, std::move(read));
  bool sound = copy.sound;
  if (!sound || blocks.empty()) {
    UPWELL_CO_LET(original, co_await ReadOriginal(shard, name, originals, blocks));
    auto combine = [object, copy, original, blocks] {
      if (copy.bytes.empty()) return original;
      const Bytes best = BestOf(object, copy.bytes, original.bytes, blocks);
      return Contents{best, HoldsBlocks(best, blocks)};
    };
    const Contents best = co_await Compute(runtime_, size_bytes, std::move(combine));
    sound = best.sound;
    // The other blocks of a damaged object are still worth having.
    if ((sound || keep_damaged_) && best.bytes.text() != copy.bytes.text())
      UPWELL_CO_TRY(co_await store(best.bytes));
  }
  // Nothing is known of a held object's blocks, and a later round may have an index that names
  // some.
  if (blocks.empty()) co_return Status();
  if (sound) {
    checked_.insert(name);
  } else {
    copied.damage.push_back(originals.contains(name)
                                ? fmt::format("The archive's object {} is damaged", name)
                                : fmt::format("The archive lacks {}", name));
  }
  co_return Status();
}

// A bad object of pages is taken from its twin, and a bad pack from the rest of its set. So is one
// that cannot be read, since a gateway reports a lost object just as it does an outage.
Task<Result<ShardCopier::Contents>> ShardCopier::ReadOriginal(
    ShardId shard, const std::string& name, const ObjectSizes& originals,
    const std::vector<SealedBlock>& blocks) {
  const Result<Contents> original = co_await Read(source_, name, originals, blocks);
  if (blocks.empty()) co_return original;
  const bool sound = original.ok() && original->sound;
  if (std::ranges::all_of(blocks,
                          [](const SealedBlock& page) { return page.twin.size_bytes > 0; })) {
    if (sound) co_return original;
    UPWELL_CO_LET(twin, co_await Read(source_, ObjectName(shard, blocks.front().twin.object),
                                      originals, blocks));
    co_return twin.sound ? twin : original;
  }
  // Damage in bytes that are dead would keep the copy from getting parity.
  const auto is_whole = [&](const Bytes& bytes) {
    return Compute(runtime_, SizeOf(bytes),
                   [id = *ParseObjectName(shard, name), bytes] { return IsWholePack(id, bytes); });
  };
  if (sound && co_await is_whole(original->bytes)) co_return original;
  const Result<Bytes> rebuilt = co_await source_parity_.RebuildPack(name);
  // Only a second read can tell such damage from a bad transfer.
  if (sound && !rebuilt.ok()) {
    UPWELL_CO_LET(again, co_await Read(source_, name, originals, blocks));
    if (again.bytes.text() == original->bytes.text() || co_await is_whole(again.bytes))
      co_return again;
    co_return Error(Code::kUnavailable, "two reads of the archive's object {} differ", name);
  }
  if (!original.ok() && !rebuilt.ok()) co_return original;
  if (IsLoss(rebuilt.code())) co_return original;
  UPWELL_CO_TRY(rebuilt);
  co_return Contents{*rebuilt, HoldsBlocks(*rebuilt, blocks)};
}

Task<Result<ShardCopier::Contents>> ShardCopier::Read(Archive& archive, const std::string& name,
                                                      const ObjectSizes& sizes,
                                                      const std::vector<SealedBlock>& blocks) {
  Contents contents;
  if (!sizes.contains(name) || sizes.at(name) == 0) co_return contents;
  for (int attempt = 1; attempt <= kReadAttempts && !contents.sound; ++attempt) {
    Result<Bytes> object = co_await archive.Get(name, 0, sizes.at(name));
    if (object.code() == Code::kNotFound) co_return Contents();
    if (object.code() == Code::kDataLoss ||
        (object.code() == Code::kIoError && &archive == &destination_)) {
      if (attempt < kReadAttempts) continue;
      object = co_await ReadBlockByBlock(archive, name, sizes.at(name), blocks);
    }
    UPWELL_CO_TRY(object);
    auto check = [bytes = *object, blocks] { return !bytes.empty() && HoldsBlocks(bytes, blocks); };
    contents = {*object, co_await Compute(runtime_, std::ssize(*object), std::move(check))};
  }
  co_return contents;
}

Task<Status> ShardCopier::Prune(ShardRoot root, std::vector<ShardRoot> kept) {
  return Collect(std::move(root), std::move(kept), Freeing::kWorthwhile, {});
}

// A hold on one revision is a remnant's, which a site that has taken over may just have stored.
Task<Status> ShardCopier::RemoveReleasedHolds(ShardRoot root) {
  UPWELL_CO_LET(copies, co_await SizesIn(destination_, ShardFolder(root.shard)));
  std::erase_if(copies, [&](const auto& object) {
    const std::optional<Revisions> hold = ParseHoldName(root.shard, object.first);
    return !hold || hold->stop > root.revision || Raw(hold->stop) == Raw(hold->first) + 1;
  });
  for (const auto& [name, size_bytes] : copies) {
    const Status found = (co_await source_.Get(name, 0, 1)).status();
    if (found.code() != Code::kNotFound) UPWELL_CO_TRY(found);
    if (!found.ok()) UPWELL_CO_TRY(co_await destination_.Remove(name));
  }
  co_return Status();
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
