#include "recovery/shard_copier.h"

#include "base/units.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxHeldBytes = 256 * kMiB;
constexpr std::size_t kObjectsCopiedAtOnce = 4;  // Of each shard.
constexpr int kReadAttempts = 3;                 // A bad transfer must not be taken for damage.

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
      destination_index_(runtime, destination, /*cache_bytes=*/0, counters_),
      memory_(kMaxHeldBytes) {}

Task<Status> ShardCopier::Copy(ShardRoot root, Backup& backup) {
  if (root.pointer.empty()) co_return Status();
  UPWELL_CO_LET(originals, co_await SizesIn(source_, ShardFolder(root.shard)));
  UPWELL_CO_LET(copies, co_await SizesIn(destination_, ShardFolder(root.shard)));
  Result<Inventory> inventory = co_await TakeInventory(source_pages_, root);
  // Held objects may have cells that no index names. Without an index, any object may.
  std::vector<Revisions> holds;
  if (inventory.code() == Code::kDataLoss) {
    backup.damage.push_back(fmt::format("Shard {} has lost its index: {}", Raw(root.shard),
                                        inventory.status().message()));
    holds.push_back({Version{}, root.revision});
    inventory = Inventory();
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
  co_return co_await ForEach(
      inventory->size(), kObjectsCopiedAtOnce, [&](std::size_t) -> Task<Status> {
        const auto& [object, blocks] = *next++;
        const std::string name = ObjectName(root.shard, object);
        co_return co_await CopyObject(name, blocks, originals, copies, backup);
      });
}

Task<Status> ShardCopier::CopyObject(const std::string& name,
                                     const std::vector<SealedBlock>& blocks,
                                     const ObjectSizes& originals, const ObjectSizes& copies,
                                     Backup& backup) {
  const ObjectSizes& known = originals.contains(name) ? originals : copies;
  const std::int64_t size_bytes = known.contains(name) ? known.at(name) : 0;
  ++backup.object_count;
  backup.size_bytes += size_bytes;
  const bool same_size = copies.contains(name) && copies.at(name) == size_bytes;
  if (same_size && (quick_ || checked_.contains(name))) co_return Status();

  const Semaphore::Permit permit = co_await memory_.Acquire(2 * size_bytes);
  if (const Status copy = (co_await ReadSound(destination_, name, copies, blocks)).status();
      copy.code() != Code::kDataLoss) {
    UPWELL_CO_TRY(copy);
    if (!blocks.empty()) checked_.insert(name);
    if (same_size || !blocks.empty()) co_return Status();
  }
  const Result<Bytes> object = co_await ReadSound(source_, name, originals, blocks);
  if (object.code() == Code::kDataLoss) {
    backup.damage.push_back(object.status().message());
    if (!keep_damaged_ || copies.contains(name)) co_return Status();
    // Its other blocks are still worth having.
    const Result<Bytes> damaged = co_await ReadSound(source_, name, originals, {});
    co_return damaged.ok() ? co_await Store(name, *damaged) : Status();
  }
  UPWELL_CO_TRY(object);
  UPWELL_CO_TRY(co_await Store(name, *object));
  // Without an index nothing was checked, and a later round may have one.
  if (!blocks.empty()) checked_.insert(name);
  co_return Status();
}

Task<Status> ShardCopier::Store(const std::string& name, Bytes object) {
  copied_bytes_ += std::ssize(object);
  std::vector<Bytes> parts{std::move(object)};
  co_return co_await destination_.Put(name, std::move(parts));
}

// Fails with kDataLoss if the object is missing or damaged.
Task<Result<Bytes>> ShardCopier::ReadSound(Archive& archive, const std::string& name,
                                           const ObjectSizes& sizes,
                                           const std::vector<SealedBlock>& blocks) {
  const Status missing = Error(Code::kDataLoss, "The archive lacks {}", name);
  if (!sizes.contains(name)) co_return missing;
  for (int attempt = 0; attempt < kReadAttempts && sizes.at(name) > 0; ++attempt) {
    const Result<Bytes> object = co_await archive.Get(name, 0, sizes.at(name));
    if (object.code() == Code::kNotFound) co_return missing;
    UPWELL_CO_TRY(object);
    auto check = [bytes = *object, blocks] { return HoldsBlocks(bytes, blocks); };
    if (co_await Compute(runtime_, std::ssize(*object), std::move(check))) co_return object;
  }
  co_return Error(Code::kDataLoss, "The archive's object {} is damaged", name);
}

Task<Status> ShardCopier::Prune(ShardRoot root, std::vector<ShardRoot> kept) {
  const Status status =
      (co_await destination_index_.CollectGarbage(root, {}, std::move(kept))).status();
  // A lost index may need any object. They stay until its moment has expired.
  co_return status.code() == Code::kDataLoss ? Status() : status;
}

}  // namespace upwell
