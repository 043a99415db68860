#include "node/writeback/rescuer.h"

#include <spdlog/spdlog.h>

#include "log/state/encoding.h"
#include "tiers/common/block.h"
#include "wire/holder_methods.h"
#include "wire/peer_names.h"

namespace upwell {
namespace {

// Those beyond it are found again once these are mended.
constexpr std::size_t kMaxCases = 65'536;

}  // namespace

Rescuer::Rescuer(const LogView& log, const NodeOptions& options, Runtime& /*runtime*/,
                 Caller& caller, Counters& counters, TierManager& tiers, RootWriter& roots)
    : log_(log),
      options_(options),
      caller_(caller),
      repaired_images_(counters["repaired_images"]),
      tiers_(tiers),
      roots_(roots),
      parity_(log, options, roots, counters, tiers) {
  roots.AddToEachWriteBack(std::bind_front(&Rescuer::AddCopies, this));
  // A copy of attached cells has no version. It is never archived, so to keep it would mend
  // nothing.
  tiers.disk().Protect([this](const ChunkKey& chunk) {
    return HasCase(chunk) ||
           (log_.state().damaged.contains({chunk, Version{}, LostPiece::kImage}) &&
            tiers_.disk().VersionOf(chunk) != Version{});
  });
}

Task<> Rescuer::Run() {
  Scope scope;
  scope.Spawn(parity_.Run());
  for (;; co_await Sleep(options_.upkeep_period)) {
    while (cases_.empty()) co_await news_.Wait();
    std::set<ShardId> shards;
    for (const auto& [name, known] : cases_) shards.insert(known.shard);
    for (const ShardId shard : shards) std::ignore = co_await Rescue(shard);
  }
}

bool Rescuer::HasCase(const ChunkKey& chunk) const {
  const auto first = cases_.lower_bound({chunk});
  return first != cases_.end() && first->first.chunk == chunk;
}

bool Rescuer::HasCopy(const ArchivedImage& image) const {
  const Image* in_memory = tiers_.memory().Find(image.chunk);
  return tiers_.disk().VersionOf(image.chunk) == image.version ||
         (in_memory != nullptr && in_memory->version == image.version);
}

void Rescuer::Note(ShardId shard, const ArchivedImage& image) {
  if (cases_.size() >= kMaxCases) return;
  Case& known = cases_[{image.chunk, image.version}];
  known.shard = shard;
  known.image = image;
  news_.NotifyAll();
}

Task<bool> Rescuer::Secure(ShardId shard, ArchivedImage image) {
  Note(shard, image);
  const auto permit = co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, 2 * image.size_bytes);
  bool secured = !(co_await FromDisk(image)).empty();
  if (!secured) {
    const Bytes block = co_await FromElsewhere(shard, image);
    // The disk keeps a last copy that it cannot read.
    if (!block.empty() && tiers_.disk().VersionOf(image.chunk) == image.version)
      tiers_.disk().Drop(image.chunk);
    secured = co_await tiers_.disk().Put(image.chunk, image.version, block);
  }
  const auto known = cases_.find({image.chunk, image.version});
  if (known == cases_.end()) co_return false;
  known->second.secured = secured;
  if (!secured) cases_.erase(known);
  co_return secured;
}

// Empty if there is no sound copy.
Task<Bytes> Rescuer::FromDisk(const ArchivedImage& image) {
  const Result<Bytes> block = co_await tiers_.disk().Get(image.chunk, image.version);
  if (block.ok() && IsCopyOf(image, *block)) co_return *block;
  if (block.ok()) tiers_.disk().Drop(image.chunk);
  if (const auto known = cases_.find({image.chunk, image.version}); known != cases_.end())
    known->second.secured = false;
  co_return Bytes();
}

// From memory, from the disk of another node, or from the rest of its pack's set. The shard's
// nodes are asked first, but any may have kept it once.
Task<Bytes> Rescuer::FromElsewhere(ShardId shard, const ArchivedImage& image) {
  const auto array = log_.state().catalog->FindReadable(image.chunk);
  if (array == nullptr) co_return Bytes();
  const Bytes encoded = co_await tiers_.EncodeFromMemory(array->layout, image.chunk, image.version);
  if (!encoded.empty()) co_return encoded;
  pb::BlockName name;
  Encode(image.chunk, name.mutable_chunk());
  name.set_version(Raw(image.version));
  std::vector<MemberId> members;
  for (const auto& [member, entry] : log_.state().members) members.push_back(member);
  std::ranges::stable_partition(members, [&](MemberId member) {
    return std::ranges::count(log_.state().shard(shard).write_set, member, &Seat::member) > 0;
  });
  for (const MemberId member : members) {
    if (member == log_.self() || !log_.state().InGoodStanding(member)) continue;
    const auto reply = co_await caller_.Call<CopyBlockMethod>(log_.AddressOf(member), name,
                                                              Now() + options_.failure_timeout);
    if (reply.ok() && IsCopyOf(image, reply->cells)) co_return reply->cells;
  }
  const Result<Bytes> rebuilt = co_await tiers_.parity().RebuildBlock(image);
  co_return rebuilt.ok() ? *rebuilt : Bytes();
}

// A remnant keeps its version when it is mended, so a cache may have an earlier state of it.
bool Rescuer::IsCopyOf(const ArchivedImage& image, const Bytes& block) const {
  const auto array = log_.state().catalog->FindReadable(image.chunk);
  return array != nullptr && VerifyBlock(block, ImageSeal(image.chunk, image.version)).ok() &&
         (std::ssize(block) == image.size_bytes ||
          DecodedSizeOf(block) <= array->layout->chunk_bytes());
}

std::vector<Rescuer::Case> Rescuer::CasesOf(ShardId shard) const {
  std::vector<Case> cases;
  for (const auto& [name, known] : cases_) {
    if (known.shard == shard) cases.push_back(known);
  }
  return cases;
}

Task<Result<bool>> Rescuer::IsIn(const ShardRoot& root, const ArchivedImage& image) {
  UPWELL_CO_LET(images, co_await tiers_.index().Find(root, image.chunk));
  co_return std::ranges::any_of(images, [&](const ArchivedImage& other) {
    return other.version == image.version && other.object == image.object;
  });
}

// Ends the cases that `root` does not need, and those of which no copy is left.
Task<Status> Rescuer::Review(const ShardRoot& root) {
  Status unsure;
  for (const auto& [shard, image, secured] : CasesOf(root.shard)) {
    Result<bool> needed = log_.Owns(shard) && log_.state().catalog->FindReadable(image.chunk);
    if (*needed) needed = co_await IsIn(root, image);
    if (!needed.ok()) unsure = needed.status();
    if (needed.ok() && !*needed && log_.RootOf(shard).revision == root.revision) {
      cases_.erase({image.chunk, image.version});
      if (secured && log_.Owns(shard)) ++repaired_images_;
    } else if (!secured || tiers_.disk().VersionOf(image.chunk) != image.version) {
      std::ignore = co_await Secure(shard, image);
    }
    co_await Yield();
  }
  co_return unsure;
}

Task<Status> Rescuer::Rescue(ShardId shard) {
  const auto turn = co_await turn_.Acquire();
  for (Version tried = kLatest;;) {
    const ShardRoot root = log_.RootOf(shard);
    UPWELL_CO_TRY(co_await Review(root));
    if (CasesOf(shard).empty() || std::exchange(tried, root.revision) == root.revision)
      co_return Status();
    Semaphore::Permit memory;
    bool added = false;
    UPWELL_CO_TRY(co_await roots_.Repair(root, [&](ShardUpdate& update) -> Task<Status> {
      UPWELL_CO_LET(permit, co_await AddCopies(root, update));
      memory = std::move(permit);
      added = update.gathered_bytes() > 0;
      co_return Status();
    }));
    if (!added) co_return Status();
    spdlog::warn(
        "the archive cannot give some chunks of shard {}; archived them again from a cache",
        Raw(shard));
  }
}

// At most a pack of them. Gives the memory that they hold until the update is finished.
Task<Result<Semaphore::Permit>> Rescuer::AddCopies(const ShardRoot& root, ShardUpdate& update) {
  std::vector<ArchivedImage> images;
  std::int64_t bytes = 0;
  for (const Case& known : CasesOf(root.shard)) {
    if (bytes >= roots_.pack_bytes()) break;
    if (!known.secured) continue;
    const Result<bool> needed = co_await IsIn(root, known.image);
    if (!needed.ok() || !*needed) continue;
    images.push_back(known.image);
    bytes += known.image.size_bytes;
  }
  if (images.empty()) co_return Semaphore::Permit();
  Semaphore::Permit memory = co_await tiers_.memory().Reserve(MemoryUse::kPrefetch, bytes);
  for (const ArchivedImage& image : images) {
    const Bytes block = co_await FromDisk(image);
    if (!block.empty()) UPWELL_CO_TRY(co_await update.Add(image.chunk, image.version, block));
  }
  co_return std::move(memory);
}

}  // namespace upwell
