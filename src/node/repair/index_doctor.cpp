#include "node/repair/index_doctor.h"

#include <spdlog/spdlog.h>

#include "grid/cuts.h"
#include "node/writeback/undone_versions.h"
#include "node/writeback/views.h"
#include "tiers/archive/index_rebuild.h"
#include "tiers/common/block.h"
#include "tiers/common/loss.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr Duration kRoundPause = 250ms;
// Between looks at a damaged shard: this long, and so many times as long as the look took.
constexpr Duration kLeastRest = 3s;
constexpr int kRestFactor = 10;
// Between rebuilds for which no listing gives a reason. They pause write-back, so the rests double.
constexpr Duration kLeastRebuildRest = 30s;
constexpr int kRestsPerRebuildOfDoubts = 50;
constexpr std::size_t kMaxChunksListed = 4096;
constexpr std::int64_t kChunksBetweenYields = 4096;
// Each adds 500 bytes to the shard's root in the log, so an archive that keeps losing pages must
// not add them without end. Past this, a rebuild takes `Repair`.
constexpr std::size_t kMaxDoubtsUnasked = 4;

std::vector<Doubt> DoubtsOf(const std::string& pointer) {
  const Result<RootPointer> root = DecodePointer(pointer);
  return root.ok() ? root->doubts : std::vector<Doubt>();
}

}  // namespace

IndexDoctor::IndexDoctor(const LogView& log, Counters& counters, Archive& archive,
                         ArchiveIndex& index, RootWriter& roots, Rescuer& rescuer)
    : log_(log),
      archive_(archive),
      index_(index),
      roots_(roots),
      rescuer_(rescuer),
      rebuilt_indexes_(counters["rebuilt_indexes"]) {}

Task<> IndexDoctor::Run() {
  for (;; co_await Sleep(kRoundPause)) {
    std::erase_if(patients_, [this](const auto& patient) { return !log_.Owns(patient.first); });
    for (const ShardId shard : log_.SeatedShards()) {
      if (!log_.Owns(shard)) continue;
      const MonotonicTime began = Now();
      const bool suspect = index_.pages().shards_with_lost_pages().erase(shard) > 0;
      if (!IsDue(shard, suspect)) continue;
      const auto in_doubt = [&] { return !DoubtsOf(log_.state().shard(shard).root).empty(); };
      const Status attended =
          co_await Attend(shard, suspect || DamageIn(shard) != nullptr || in_doubt());
      Patient& patient = patients_[shard];
      const bool well = attended.ok() && patient.damage.empty() && !in_doubt();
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
  UPWELL_CO_LET(damage, co_await Look(shard, whole_index));
  const ShardRoot root = log_.RootOf(shard);
  if (!damage.index.ok()) {
    if (!log_.machine().BehindCheckpoint(shard) ||
        DoubtsOf(root.pointer).size() >= kMaxDoubtsUnasked)
      co_return Status();
    UPWELL_CO_TRY(co_await Rebuild(shard));
    co_return (co_await Look(shard, true)).status();
  }
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  if (!pointer.doubts.empty()) co_return co_await ReviewDoubts(shard);
  if (!pointer.census) co_return co_await TakeCensus(shard);
  co_return Status();
}

Task<Status> IndexDoctor::TakeCensus(ShardId shard) {
  ShardRoot root = log_.RootOf(shard);
  UPWELL_CO_TRY(co_await roots_.Repair(
      root, [&](ShardUpdate& update) { return AddTombstones(index_, root, update); }));
  root = log_.RootOf(shard);
  UPWELL_CO_LET(counted, co_await WithCensus(index_, root));
  co_return co_await roots_.Replace(root, std::move(counted));
}

Task<Result<IndexDoctor::Damage>> IndexDoctor::Examine(ShardId shard) {
  const auto giving_up = index_.pages().GiveUpOnFailing(shard);
  co_return co_await Look(shard, true);
}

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
  UPWELL_CO_LET(missing, co_await index_.MissingWithoutTwins(root));
  std::set<std::string> objects;
  for (const std::string& object : missing) {
    const Status mended = co_await rescuer_.parity().Mend(object);
    if (mended.code() == Code::kUnavailable) co_return mended;
    if (!mended.ok()) objects.insert(object);
  }
  const std::string nowhere = ObjectName(root.shard, kNowhere.object);
  if (whole_index) objects.insert(nowhere);
  for (ChunkKey after; !objects.empty();) {
    UPWELL_CO_LET(images, co_await index_.ImagesAfter(root, after));
    if (images.empty()) break;
    after = images.back().chunk;
    for (const ArchivedImage& image : images) {
      if (!objects.contains(image.object) || !log_.state().catalog->FindReadable(image.chunk))
        continue;
      const bool listed = damage.chunks.size() < kMaxChunksListed;
      if (listed) damage.chunks[image.chunk] = image.object == nowhere ? "" : image.object;
      // Other nodes are asked for a copy only once.
      const bool news = listed && !patients_[root.shard].damage.chunks.contains(image.chunk);
      if (news || rescuer_.HasCopy(image)) rescuer_.Note(root.shard, image);
    }
    co_await Yield();
  }
  co_return Status();
}

Task<Status> IndexDoctor::FindDoubted(const ShardRoot& root, Catalog catalog, Damage& damage) {
  for (const Doubt& doubt : DoubtsOf(root.pointer)) {
    if (doubt.buckets == 0) continue;
    for (const auto& [id, array] : catalog.arrays)
      UPWELL_CO_TRY(co_await FindDoubtedIn(root, doubt, *array, kLatest, damage));
    for (const auto& [name, snapshot] : catalog.snapshots) {
      std::vector<std::shared_ptr<const ArrayEntry>> arrays;
      catalog.ForEachBelow("", snapshot.get(), std::nullopt, [&arrays](const NamedEntry& entry) {
        if (entry.array) arrays.push_back(entry.array);
        return true;
      });
      for (const auto& array : arrays)
        UPWELL_CO_TRY(co_await FindDoubtedIn(root, doubt, *array, snapshot->version, damage));
    }
  }
  co_return Status();
}

// The array's chunks that the doubt covers, and that have had no image by `version` since.
Task<Status> IndexDoctor::FindDoubtedIn(const ShardRoot& root, const Doubt& doubt,
                                        const ArrayEntry& array, Version version, Damage& damage) {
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
      UPWELL_CO_LET(images, co_await index_.Find(root, chunk));
      const auto is_known = [version](const ArchivedImage& image) {
        return image.version != kUnknownVersion && image.version <= version;
      };
      if (std::ranges::none_of(images, is_known)) damage.chunks.try_emplace(chunk);
    }
  }
  co_return Status();
}

// Ends the doubts once nothing is amiss, and tries to settle them now and then.
// Call it after a look at the whole index.
Task<Status> IndexDoctor::ReviewDoubts(ShardId shard) {
  const ShardRoot root = log_.RootOf(shard);
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  // The root must serve what was readable at its checkpoint, as well as the present.
  const bool current = !log_.machine().BehindCheckpoint(shard);
  Damage doubted = patients_[shard].damage;
  if (doubted.empty())
    UPWELL_CO_TRY(co_await FindDoubted(root, *log_.machine().checkpoint().catalog, doubted));
  Patient& patient = patients_[shard];
  if (!doubted.empty() || !Baseless(shard).empty() || !current) patient.doubt_mattered = Now();
  if (Now() - patient.doubt_mattered > 2 * kLeastRest && patient.revision == root.revision) {
    pointer.doubts.clear();
    co_return co_await roots_.Replace(root, EncodePointer(pointer));
  }

  UPWELL_CO_LET(objects, co_await archive_.List(ShardFolder(shard)));
  const Version revision = pointer.doubts.back().revision;
  std::uint64_t held = Raw(revision);
  for (const ObjectEntry& entry : objects) {
    const std::optional<ObjectId> object = ParseObjectName(shard, entry.name);
    if (object && object->revision < revision) held += Checksum(BytesOf(*object), entry.size_bytes);
  }
  // No listing shows that an object has been put over a damaged one, or answers again.
  if (held == patients_[shard].held && Now() < patients_[shard].rebuilds_at) co_return Status();
  const MonotonicTime began = Now();
  UPWELL_CO_TRY(co_await CheckIndex(index_, root));
  UPWELL_CO_TRY(co_await Rebuild(shard));
  Patient& rebuilt = patients_[shard];
  if (std::exchange(rebuilt.held, held) != held) rebuilt.held_since = Now();
  rebuilt.rebuilds_at = Now() + std::max({kLeastRebuildRest, Now() - rebuilt.held_since,
                                          kRestsPerRebuildOfDoubts * (Now() - began)});
  co_return (co_await Look(shard, true)).status();
}

Task<Status> IndexDoctor::Repair(ShardId shard) {
  const auto giving_up = index_.pages().GiveUpOnFailing(shard);
  const ShardRoot root = log_.RootOf(shard);
  bool sound = DoubtsOf(root.pointer).empty();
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
  const auto giving_up = index_.pages().GiveUpOnFailing(shard);
  const RootWriter::Pause pause = roots_.PauseWriteBack(shard);
  const ShardRoot root = log_.RootOf(shard);
  spdlog::warn("rebuilding the archive's index of shard {} from its packs", Raw(shard));
  const Version through = log_.state().shard(shard).archived_through;
  UPWELL_CO_LET(earlier, co_await earlier_views_.Find(root));
  UPWELL_CO_LET(undone, co_await FindUndoneVersions(index_.pages(), shard, log_.state().found));
  UPWELL_CO_LET(pointer, co_await RebuildIndex(
                             index_, root, through, ViewsOf(log_.state()),
                             {.baseless = Baseless(shard),
                              .rebase = std::bind_front(&IndexDoctor::RebaseRemnant, this, shard),
                              .is_outdated = std::bind_front(&IndexDoctor::IsMendedRemnant, this)},
                             earlier.views, undone));
  if (std::ranges::count(DoubtsOf(pointer), root.revision, &Doubt::revision) > 0)
    UPWELL_CO_TRY(co_await earlier_views_.KeepForDoubt(root, earlier.own));
  UPWELL_CO_TRY(co_await roots_.Replace(root, std::move(pointer), pause.get()));
  ++rebuilt_indexes_;
  co_return Status();
}

std::set<ChunkKey> IndexDoctor::Baseless(ShardId shard) const {
  std::set<ChunkKey> chunks;
  for (const auto& [key, piece] : log_.state().lost) {
    if (piece->shard == shard && piece->is_image() && piece->object.empty())
      chunks.insert(key.chunk);
  }
  return chunks;
}

// The log lists what a remnant lacks until it is mended.
bool IndexDoctor::IsMendedRemnant(const ImageName& name, std::int64_t decoded_bytes) const {
  const auto array = log_.state().catalog->FindReadable(name.chunk);
  if (array == nullptr || decoded_bytes <= array->layout->chunk_bytes()) return false;
  const std::vector<LostPiece> lost = LostIn(log_.state().lost, name.chunk);
  return lost.empty() || lost.front().key.version > name.version;
}

// Gives nothing unless the image is a remnant that does not know where its base is.
Task<Result<std::optional<Remnant>>> IndexDoctor::ReadIfBaseless(ShardId shard, ImageRow image) {
  const auto array = log_.state().catalog->FindReadable(image.key);
  if (array == nullptr || image.place.size_bytes == 0) co_return std::optional<Remnant>();
  UPWELL_CO_LET(block, co_await ReadTwiceIfDamaged([&]() -> Task<Result<Bytes>> {
                  Result<Bytes> read =
                      co_await archive_.Get(ObjectName(shard, image.place.object),
                                            image.place.offset, image.place.size_bytes);
                  if (read.ok())
                    UPWELL_CO_TRY(VerifyBlock(*read, ImageSeal(image.key, image.version)));
                  co_return read;
                }));
  if (DecodedSizeOf(block) <= array->layout->chunk_bytes()) co_return std::optional<Remnant>();
  UPWELL_CO_LET(remnant, Remnant::Decode(array->layout, image.key, image.version, block));
  const bool baseless = remnant.Has(Remnant::Cell::kInBase) && remnant.base().place == kNowhere;
  co_return baseless ? std::optional(remnant) : std::nullopt;
}

// Only names the base. The mender then fills the remnant from it, as from any restored object.
Task<Result<Bytes>> IndexDoctor::RebaseRemnant(ShardId shard, ImageRow later,
                                               std::span<const ImageRow> older) {
  UPWELL_CO_LET(read, co_await ReadIfBaseless(shard, later));
  if (!read) co_return Bytes();
  Remnant remnant = read.value();
  ImageRow base = older.empty() ? ImageRow() : older.back();
  if (remnant.base().version != kUnknownVersion) {
    const auto named = std::ranges::find(older, remnant.base().version, &ImageRow::version);
    if (named == older.end() || named->place == kNowhere) co_return Bytes();
    base = *named;
  }
  // A base that waits for an earlier doubt will be replaced when that is settled, so it cannot be
  // referred to.
  const auto below = co_await ReadIfBaseless(shard, base);
  if (!IsLoss(below.code())) UPWELL_CO_TRY(below);
  if (below.ok() && *below) {
    remnant.Take(Remnant::Cell::kInBase, below->value());
    co_return remnant.Encode(later.version);
  }
  if (base.place.size_bytes > 0 && base.place != kNowhere)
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
