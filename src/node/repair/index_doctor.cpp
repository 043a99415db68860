#include "node/repair/index_doctor.h"

#include <spdlog/spdlog.h>

#include "grid/cuts.h"
#include "node/image/remnant.h"
#include "node/writeback/views.h"
#include "tiers/archive/index_rebuild.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr Duration kRoundPause = 250ms;
// Between looks at a damaged shard: this long, and so many times as long as the look took.
constexpr Duration kLeastRest = 3s;
constexpr int kRestFactor = 10;
constexpr std::size_t kMaxChunksListed = 4096;
constexpr std::int64_t kChunksBetweenYields = 4096;

std::optional<Doubt> DoubtOf(const std::string& pointer) {
  const Result<RootPointer> root = DecodePointer(pointer);
  return root.ok() ? root->doubt : std::nullopt;
}

}  // namespace

IndexDoctor::IndexDoctor(const LogView& log, Counters& counters, Archive& archive,
                         ArchiveIndex& index, RootWriter& roots)
    : log_(log),
      archive_(archive),
      index_(index),
      roots_(roots),
      rebuilt_indexes_(counters["rebuilt_indexes"]) {}

Task<> IndexDoctor::Run() {
  for (;; co_await Sleep(kRoundPause)) {
    for (const ShardId shard : log_.AllShards()) {
      if (!log_.Owns(shard)) {
        patients_.erase(shard);
        continue;
      }
      const MonotonicTime began = Now();
      const bool suspect = index_.pages().shards_with_lost_pages().erase(shard) > 0;
      if (!IsDue(shard, suspect)) continue;
      const Status attended = co_await Attend(shard, suspect || DamageIn(shard) != nullptr);
      Patient& patient = patients_[shard];
      const bool well =
          attended.ok() && patient.damage.empty() && !DoubtOf(log_.state().shard(shard).root);
      patient.again = well ? kNever : Now() + kLeastRest + kRestFactor * (Now() - began);
    }
  }
}

// `suspect` says that something has met a lost page since the last round.
bool IndexDoctor::IsDue(ShardId shard, bool suspect) {
  const Patient& patient = patients_[shard];
  const bool news = suspect && patient.damage.index.ok();
  const bool stuck = suspect && log_.machine().BehindCheckpoint(shard);
  const bool changed = !patient.damage.empty() && patient.revision != log_.RootOf(shard).revision;
  return news || stuck || changed || Now() >= patient.again;
}

Task<Status> IndexDoctor::Attend(ShardId shard, bool whole_index) {
  const Result<Damage> damage = co_await Look(shard, whole_index);
  UPWELL_CO_TRY(damage);
  const ShardRoot root = log_.RootOf(shard);
  if (!damage->index.ok()) {
    if (!log_.machine().BehindCheckpoint(shard) || DoubtOf(root.pointer)) co_return Status();
    UPWELL_CO_TRY(co_await Rebuild(shard));
    co_return (co_await Look(shard, true)).status();
  }
  const Result<RootPointer> pointer = DecodePointer(root.pointer);
  UPWELL_CO_TRY(pointer);
  if (pointer->doubt) co_return co_await ReviewDoubt(shard);
  if (pointer->census) co_return Status();
  Result<std::string> counted = co_await WithCensus(index_, root);
  UPWELL_CO_TRY(counted);
  co_return co_await roots_.Replace(root, *std::move(counted));
}

Task<Result<IndexDoctor::Damage>> IndexDoctor::Examine(ShardId shard) { return Look(shard, true); }

Task<Result<IndexDoctor::Damage>> IndexDoctor::Look(ShardId shard, bool whole_index) {
  const ShardRoot root = log_.RootOf(shard);
  Damage damage;
  Status status;
  if (whole_index) status = co_await CheckIndex(index_, root);
  if (status.ok() && !root.pointer.empty())
    status = co_await FindMissing(root, whole_index, damage);
  if (status.ok()) status = co_await FindDoubted(root, *log_.state().catalog, damage);
  if (status.code() != Code::kDataLoss) UPWELL_CO_TRY(status);
  damage.index = status;
  // A new root lets the old one's objects be collected.
  if (!damage.empty() && log_.RootOf(shard).revision != root.revision)
    co_return Error(Code::kOutdated, "shard {} is being archived", Raw(shard));
  Patient& patient = patients_[shard];
  patient.damage = damage;
  patient.revision = root.revision;
  if (!damage.empty()) patient.again = std::min(patient.again, Now() + kLeastRest);
  co_return damage;
}

Task<Status> IndexDoctor::FindMissing(const ShardRoot& root, bool whole_index, Damage& damage) {
  const auto missing = co_await index_.MissingObjects(root);
  UPWELL_CO_TRY(missing);
  std::set<std::string> objects(missing->begin(), missing->end());
  const std::string nowhere = ObjectName(root.shard, kNowhere.object);
  if (whole_index) objects.insert(nowhere);
  for (ChunkKey after; !objects.empty() && damage.chunks.size() < kMaxChunksListed;) {
    const auto images = co_await index_.ImagesAfter(root, after);
    UPWELL_CO_TRY(images);
    if (images->empty()) break;
    after = images->back().chunk;
    for (const ArchivedImage& image : *images) {
      if (objects.contains(image.object) && log_.state().catalog->FindReadable(image.chunk))
        damage.chunks[image.chunk] = image.object == nowhere ? "" : image.object;
    }
  }
  co_return Status();
}

Task<Status> IndexDoctor::FindDoubted(const ShardRoot& root, Catalog catalog, Damage& damage) {
  if (!DoubtOf(root.pointer)) co_return Status();
  for (const auto& [id, array] : catalog.arrays)
    UPWELL_CO_TRY(co_await FindDoubtedIn(root, *array, kLatest, damage));
  for (const auto& [name, snapshot] : catalog.snapshots) {
    std::vector<std::shared_ptr<const ArrayEntry>> arrays;
    catalog.ForEachBelow("", snapshot.get(), std::nullopt, [&arrays](const NamedEntry& entry) {
      if (entry.array) arrays.push_back(entry.array);
      return true;
    });
    for (const auto& array : arrays)
      UPWELL_CO_TRY(co_await FindDoubtedIn(root, *array, snapshot->version, damage));
  }
  co_return Status();
}

// The array's chunks that the root's doubt covers, and that have had no image by `version` since.
Task<Status> IndexDoctor::FindDoubtedIn(const ShardRoot& root, const ArrayEntry& array,
                                        Version version, Damage& damage) {
  const Doubt doubt = DoubtOf(root.pointer).value();
  if (array.id() < doubt.first.array ||
      array.id() > std::min(doubt.last.array, doubt.census.last_array)) {
    co_return Status();
  }
  const Layout& layout = *array.layout;
  Box box;
  for (int dim = 0; dim < layout.rank; ++dim) box.push_back({0, array.geometry().shape[dim]});
  const std::int64_t length = layout.chunk_shape[layout.order_dim];
  const std::int64_t stop = std::min(
      box[layout.order_dim].stop, static_cast<std::int64_t>(doubt.census.last_step + 1) * length);
  std::int64_t visited = 0;
  for (std::int64_t start = 0; start < stop && box.cell_count() > 0; start += length) {
    box[layout.order_dim] = {start, start + 1};
    const Cuts cuts(layout, box);
    const ChunkKey first = cuts.ChunkAt(0);
    const bool skip = array.IsFreed(first) || (doubt.buckets >> Census::BucketOf(first) & 1U) == 0;
    for (std::int64_t i = 0; i < (skip ? 1 : cuts.size()); ++i) {
      if (damage.chunks.size() >= kMaxChunksListed) co_return Status();
      if (++visited % kChunksBetweenYields == 0) co_await Yield();
      const ChunkKey chunk = cuts.ChunkAt(i);
      if (skip || layout.ShardOf(chunk) != root.shard || !doubt.Covers(chunk)) continue;
      const auto images = co_await index_.Find(root, chunk);
      UPWELL_CO_TRY(images);
      const auto is_known = [version](const ArchivedImage& image) {
        return image.version != kUnknownVersion && image.version <= version;
      };
      if (std::ranges::none_of(*images, is_known)) damage.chunks.try_emplace(chunk);
    }
  }
  co_return Status();
}

// Ends a doubt that no longer covers anything, and tries to settle one whose objects have changed.
Task<Status> IndexDoctor::ReviewDoubt(ShardId shard) {
  const ShardRoot root = log_.RootOf(shard);
  Result<RootPointer> pointer = DecodePointer(root.pointer);
  UPWELL_CO_TRY(pointer);
  if (!pointer->doubt) co_return Status();
  // The root must serve what was readable at its checkpoint, as well as the present.
  const bool current = !log_.machine().BehindCheckpoint(shard);
  const Catalog at_checkpoint = *log_.machine().checkpoint().catalog;
  Damage doubted;
  UPWELL_CO_TRY(co_await FindDoubted(root, *log_.state().catalog, doubted));
  if (doubted.empty()) UPWELL_CO_TRY(co_await FindDoubted(root, at_checkpoint, doubted));
  // A remnant may wait for what is in doubt.
  const bool awaited = std::ranges::any_of(log_.state().lost, [shard](const auto& lost) {
    return lost.second->shard == shard && lost.first.version == kUnknownVersion;
  });
  MonotonicTime& mattered = patients_[shard].doubt_mattered;
  if (!doubted.empty() || awaited || !current) mattered = Now();
  if (Now() - mattered > 2 * kLeastRest) {
    pointer->doubt.reset();
    co_return co_await roots_.Replace(root, EncodePointer(*pointer));
  }

  const auto objects = co_await archive_.List(ShardFolder(shard));
  UPWELL_CO_TRY(objects);
  const Version revision = pointer->doubt->revision;
  const std::size_t count = std::ranges::count_if(*objects, [&](const ObjectEntry& entry) {
    const std::optional<ObjectId> object = ParseObjectName(shard, entry.name);
    return object && object->revision < revision;
  });
  const std::pair held(revision, count);
  if (held <= patients_[shard].held) co_return Status();
  UPWELL_CO_TRY(co_await CheckIndex(index_, root));
  UPWELL_CO_TRY(co_await Rebuild(shard));
  patients_[shard].held = held;
  co_return (co_await Look(shard, true)).status();
}

Task<Status> IndexDoctor::Repair(ShardId shard) {
  const ShardRoot root = log_.RootOf(shard);
  bool sound = !DoubtOf(root.pointer);
  for (IndexScrub scrub; sound && !scrub.done();) {
    const Status checked = (co_await index_.ScrubNext(root, scrub)).status();
    if (checked.code() != Code::kDataLoss) UPWELL_CO_TRY(checked);
    sound = checked.ok() && scrub.damaged_count() == 0;
  }
  if (sound) co_return Status();
  co_return co_await Rebuild(shard);
}

Task<Status> IndexDoctor::Rebuild(ShardId shard) {
  const auto turn = co_await rebuilding_.Acquire();
  const RootWriter::Pause pause = roots_.PauseWriteBack(shard);
  const ShardRoot root = log_.RootOf(shard);
  spdlog::warn("rebuilding the archive's index of shard {} from its packs", Raw(shard));
  Result<std::string> pointer = co_await RebuildIndex(
      index_, root, log_.state().shard(shard).archived_through, ViewsOf(log_.state()),
      std::bind_front(&IndexDoctor::RebaseRemnant, this, shard));
  UPWELL_CO_TRY(pointer);
  UPWELL_CO_TRY(co_await roots_.Replace(root, *std::move(pointer)));
  ++rebuilt_indexes_;
  co_return Status();
}

// Only names the base. The mender then fills the remnant from it, as from any restored object.
Task<Result<Bytes>> IndexDoctor::RebaseRemnant(ShardId shard, ImageRow later, ImageRow base) {
  const auto array = log_.state().catalog->FindReadable(later.key);
  if (array == nullptr) co_return Bytes();
  const Result<Remnant> read = co_await ReadTwiceIfDamaged([&]() -> Task<Result<Remnant>> {
    const Result<Bytes> block = co_await archive_.Get(ObjectName(shard, later.place.object),
                                                      later.place.offset, later.place.size_bytes);
    UPWELL_CO_TRY(block);
    co_return Remnant::Decode(array->layout, later.key, later.version, *block);
  });
  if (IsLoss(read.code())) co_return Bytes();  // Mostly an ordinary image.
  UPWELL_CO_TRY(read);
  Remnant remnant = *read;
  if (!remnant.Has(Remnant::Cell::kInBase) || remnant.base().version != kUnknownVersion)
    co_return Bytes();
  if (base.place.size_bytes > 0)
    UPWELL_CO_TRY(co_await archive_.Put(HoldName(shard, HoldOn(base.place.object)), {}));
  remnant.set_base({base.version, base.place});
  co_return remnant.Encode(later.version);
}

const IndexDoctor::Damage* IndexDoctor::DamageIn(ShardId shard) const {
  const auto patient = patients_.find(shard);
  return patient == patients_.end() || patient->second.damage.empty() ? nullptr
                                                                      : &patient->second.damage;
}

}  // namespace upwell
