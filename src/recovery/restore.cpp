#include "recovery/restore.h"

#include <map>

#include "client/catalog/layouts.h"
#include "client/catalog/sources.h"
#include "client/cluster/metadata.h"
#include "client/labels/shared_labels.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "grid/copy.h"
#include "grid/reference.h"
#include "grid/spec.h"
#include "log/apply/level.h"
#include "log/datasets/attempt_book.h"
#include "log/datasets/cover.h"
#include "log/datasets/kept.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/windows.h"
#include "log/records/declarations.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/rounding_rules.h"
#include "recovery/backup.h"
#include "recovery/whole_images.h"
#include "tiers/archive/archive_index.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"
#include "tiers/source/source_reader.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsRestoredAtOnce = 16;
constexpr std::size_t kImagesReadAtOnce = 8;
constexpr std::int64_t kRestoreCacheBytes = 64 * kMiB;
// A shard's chunks may all go to one node, and the smallest disk must take them.
constexpr std::int64_t kBytesPerCommit = 4 * kMiB;

using Entries = std::vector<std::shared_ptr<const ArrayEntry>>;

// The rename at the end would say the same, but only after all the copying.
Task<Status> CheckRoomFor(Client& client, const ArrayEntry* array, const std::string& new_name) {
  pb::DescribeRequest request;
  request.set_name(ParentOf(new_name));
  request.set_levels(1);
  auto siblings = co_await Describe(client, request);
  if (!siblings.ok()) co_return siblings.code() == Code::kNotFound ? Status() : siblings.status();
  Catalog& catalog = siblings->catalog;
  if (catalog.names.contains(new_name) || catalog.groups.contains(new_name)) {
    co_return Error(Code::kAlreadyExists,
                    "'{}' already exists; restore under another name with --as, or delete it first",
                    new_name);
  }
  if (array == nullptr) co_return Status();
  auto moved = std::make_shared<ArrayEntry>(*array);
  moved->spec.name = new_name;
  catalog.Put(moved);
  co_return CheckSharedDims(catalog, moved->spec);
}

// The edits that give the steps of `copy` the states that they have in `array`.
Transaction StepStatesOf(const ArrayEntry& array, const ArrayEntry& copy) {
  const std::uint64_t id = Raw(copy.id());
  const std::int64_t length = array.spec.shape[array.layout->order_dim];
  Transaction marks;
  // A step that was written with nothing but fill had no cells to copy. These count all as written.
  if (!copy.steps.unwritten.empty() ||
      (SettledSteps(copy) < length && SettledSteps(array) >= length)) {
    marks.edits = {edit::Publish{id, 0, length}, edit::Unpublish{id, 0, /*keep_cells=*/true},
                   edit::Take{id, 0, length}};
  }
  for (const Range& run : array.steps.unwritten.Ranges())
    marks.edits.emplace_back(edit::Take{id, run.start, run.stop, /*emptied=*/true});
  if (const RangeSet withdrawn = WithdrawnSteps(array); !withdrawn.runs().empty()) {
    marks.edits.emplace_back(edit::Unpublish{id, 0, /*keep_cells=*/true});
    RangeSet redated = array.steps.redated;
    redated.Intersect(withdrawn);
    // Only a change of the units marks steps as redated.
    if (const Attributes own = array.attributes.Unpack();
        !redated.runs().empty() && own.contains("units")) {
      marks.edits.emplace_back(edit::SetAttributes{.array = id, .erase = {"units"}});
      marks.edits.emplace_back(edit::SetAttributes{.array = id, .set = {*own.find("units")}});
    }
    RangeSet others = RangeSet::Of({Range{0, length}});
    for (const auto& [start, stop] : withdrawn.runs()) others.Remove(start, stop);
    for (const auto& [start, stop] : others.runs())
      marks.edits.emplace_back(edit::Take{id, start, stop});
  }
  for (const Range& run : array.published.Ranges())
    marks.edits.emplace_back(edit::Publish{id, run.start, run.count()});
  // A window of level 4 may have dropped steps past the array's end.
  for (const Range& run : array.dropped.Ranges()) {
    if (run.start < length)
      marks.edits.emplace_back(edit::Drop{id, run.start, std::min(run.stop, length)});
  }
  return marks;
}

// They come once all arrays have their cells and steps, or the log would judge those by them.
Transaction AttemptsOf(const std::shared_ptr<const ArrayEntry>& array, std::uint64_t copy,
                       AttemptBook& book) {
  Transaction marks;
  for (const auto& [axis, stored] : array->steps.reruns) {
    const RerunMarks& rerun = book.SheetOf({array, axis}).marks;  // It converts older ones.
    edit::Unpublish own{
        copy, 0, /*keep_cells=*/true, rerun.superseded.Ranges(), rerun.mixed.Ranges(), axis};
    own.asked = rerun.asked.value_or(RangeSet()).Ranges();
    own.restarted_from = rerun.from;
    marks.edits.emplace_back(std::move(own));
  }
  return marks;
}

// Takes a group's retention out of its attributes, so that it frees nothing while the copy grows.
// Copying would also undo a cycle's finish.
Attributes TakeRetention(Attributes& attributes) {
  Attributes retention;
  for (const std::string& key : {kSharedWindowKey, kRetainedCyclesKey, kFinishedKey})
    retention.insert(attributes.extract(key));
  return retention;
}

class Restorer {
 public:
  Restorer(Client& client, Archive& backup, const LogState& point,
           std::function<void(const Restored&)> on_progress)
      : client_(client), backup_(backup), point_(point), on_progress_(std::move(on_progress)) {}

  // Gives the copy's id. The copy has no window yet.
  Task<Result<std::uint64_t>> CopyArray(const ArrayEntry& array, std::string name) {
    ArraySpec spec = array.spec;
    spec.name = name;
    spec.attributes = array.attributes.Unpack();
    spec.attached = array.source != nullptr;
    // Below level 5, times and bounds could be rounded.
    if (spec.keep_bits && MustStayExact(*point_.catalog, array)) spec.keep_bits.reset();
    edit::CreateArray create{spec, array.steps.late};
    create.stored_steps = array.layout->chunk_shape[array.layout->order_dim];
    UPWELL_CO_TRY(co_await Commit(client_, {.edits = {create}}));
    if (array.source) UPWELL_CO_TRY(co_await AttachFiles(array, create));
    UPWELL_CO_LET(reader, co_await OpenArray(client_, name));
    const std::uint64_t id = Raw(reader->array_id());
    copy_ = reader;
    UPWELL_CO_TRY(co_await ForEach(point_.shards.size(), kShardsRestoredAtOnce, [&](std::size_t i) {
      const ShardEntry& shard = point_.shards[i];
      return CopyShard({static_cast<ShardId>(i), shard.revision, shard.root}, array, id);
    }));
    UPWELL_CO_LET(copy, co_await RefreshArray(client_, ArrayId{id}));
    UPWELL_CO_TRY(co_await Commit(client_, StepStatesOf(array, copy->facts()->entry)));
    UPWELL_CO_TRY(co_await MarkRewritten(array, *reader));
    for (const SecondLayout& second : array.layouts) {
      const Coords& chunks = second.layout->chunk_shape;
      UPWELL_CO_TRY(co_await AddLayout(client_, ArrayId{id},
                                       {chunks.begin(), chunks.begin() + second.layout->rank}));
    }
    ++restored.array_count;
    co_return id;
  }

  // Fails unless `name`, as `new_name`, would have the labels that it had. Gives the conditions on
  // which that stays so. Copies of the backup's labels go to `staging`.
  Task<Result<std::vector<Edit>>> CheckLabels(std::string name, std::string new_name,
                                              std::string staging) {
    UPWELL_CO_LET(labels, co_await FindSharedLabels(client_, *point_.catalog, name, new_name));
    std::vector<Edit> conditions;
    for (const SharedLabel& label : labels) {
      const ArrayId old = label.then->id();
      if (!label_copies_.contains(old)) {
        Restorer uncounted(client_, backup_, point_, {});
        const std::string place = fmt::format("{}/{}/label", staging, Raw(old));
        UPWELL_CO_LET(copy, co_await uncounted.CopyArray(*label.then, place));
        label_copies_[old] = ArrayId{copy};
      }
      UPWELL_CO_TRY(co_await CheckSameLabel(client_, label, label_copies_[old]));
      conditions.emplace_back(
          edit::ExpectShape{Raw(label.now->id()), Raw(label.now->shape_version)});
    }
    co_return conditions;
  }

  Restored restored;

 private:
  // An array awaits files up to its end. So one that has grown past them is attached apart from its
  // group, at their length, and then takes the place of the one that `create` has made.
  Task<Status> AttachFiles(const ArrayEntry& array, edit::CreateArray create) {
    const std::string name = create.spec.name;
    ArrayEntry attached = array;
    attached.spec.shape[array.source->axis()] = array.source->stop();
    const bool has_grown = attached.spec.shape != array.spec.shape;
    if (has_grown) {
      Reference apart = Reference::Parse(name);
      apart.below = "/attached";
      create.spec.name = apart.Text();
      create.spec.shape = attached.spec.shape;
      UPWELL_CO_TRY(co_await Commit(client_, {.edits = {create}}));
    }
    UPWELL_CO_LET(reader, co_await OpenArray(client_, create.spec.name));
    UPWELL_CO_LET(
        parts, co_await SourceReader::PartsWithChecksums(manifests_, {array.layout, array.source}));
    UPWELL_CO_LET(attach,
                  co_await PrepareCopyOfSource(client_, reader->array_id(), attached, parts));
    Transaction transaction{.edits = {attach}};
    if (has_grown) {
      transaction.edits.emplace_back(edit::Resize{Raw(reader->array_id()), array.spec.shape});
      transaction.edits.emplace_back(edit::Remove{name});
      transaction.edits.emplace_back(edit::Rename{create.spec.name, name});
    }
    co_return (co_await Commit(client_, transaction)).status();
  }

  // Only a write marks a withdrawn step as written again, so one cell of each is written back.
  Task<Status> MarkRewritten(const ArrayEntry& array, Reader& copy) {
    RangeSet rewritten = array.steps.rewritten;
    for (const auto& [start, stop] : array.dropped.runs()) rewritten.Remove(start, stop);
    const std::int64_t steps_at_once =
        std::max<std::int64_t>(kBytesPerCommit / array.layout->chunk_bytes(), 1) *
        array.layout->chunk_shape[array.layout->order_dim];
    Box box;
    for (int dim = 0; dim < array.layout->rank; ++dim) box.push_back({0, 1});
    for (const auto& [start, stop] : rewritten.runs()) {
      for (std::int64_t step = start; step < stop; step += steps_at_once) {
        box[array.layout->order_dim] = {step, std::min(stop, step + steps_at_once)};
        std::vector<std::byte> cells(box.cell_count() * array.layout->cell_bytes());
        UPWELL_CO_TRY(co_await upwell::Read(client_, copy, {&box, 1}, cells));
        Transaction transaction{.writes = {{Raw(copy.array_id()), box, cells}}};
        transaction.keeps_all_bits = true;
        UPWELL_CO_TRY(co_await Commit(client_, transaction));
      }
    }
    co_return Status();
  }

  Task<Status> CopyShard(ShardRoot root, const ArrayEntry& array, std::uint64_t to) {
    UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
    if (DoubtsArray(pointer, array.id()))
      co_return Lacks(array, "part of the index was lost before the backup was made");
    ChunkKey after{.array = ArrayId{Raw(array.id()) - 1}, .step = UINT32_MAX};
    after.tile.fill(UINT32_MAX);
    while (after.array <= array.id()) {
      const auto images = co_await index_.ImagesAfter(root, after);
      if (!images.ok() || images->empty()) co_return images.status();
      after = images->back().chunk;
      std::vector<ArchivedImage> batch;
      for (auto image = images->begin(); image != images->end(); ++image) {
        const bool newest = image + 1 == images->end() || image[1].chunk != image->chunk;
        if (newest && (image->size_bytes > 0 || array.source) && image->chunk.array == array.id() &&
            array.HasCellsIn(image->chunk)) {
          batch.push_back(*image);
        }
        if (std::ssize(batch) * array.layout->chunk_bytes() >= kBytesPerCommit)
          UPWELL_CO_TRY(co_await Write(std::exchange(batch, {}), array, to));
      }
      UPWELL_CO_TRY(co_await Write(batch, array, to));
    }
    co_return Status();
  }

  Task<Status> Write(std::vector<ArchivedImage> images, const ArrayEntry& array, std::uint64_t to) {
    std::vector<Bytes> cells(images.size());
    Transaction transaction{.writes = std::vector<BoxWrite>(images.size())};
    UPWELL_CO_TRY(
        co_await ForEach(images.size(), kImagesReadAtOnce, [&](std::size_t i) -> Task<Status> {
          const auto read = co_await Read(images[i], array);
          if (IsLoss(read.code())) {
            co_return Lacks(
                array, fmt::format("{} was lost, or object {} is missing or damaged",
                                   ToString(array.InsideOf(images[i].chunk)), images[i].object));
          }
          UPWELL_CO_TRY(read);
          cells[i] = *read;
          transaction.writes[i] = {to, array.InsideOf(images[i].chunk), cells[i].span()};
          co_return Status();
        }));
    transaction.keeps_all_bits = true;
    UPWELL_CO_TRY(co_await Commit(client_, transaction));
    restored.cell_bytes += static_cast<std::int64_t>(TotalSize(cells));
    if (on_progress_) on_progress_(restored);
    co_return Status();
  }

  // The chunk's cells that lie within the array.
  Task<Result<Bytes>> Read(ArchivedImage image, const ArrayEntry& array) {
    const auto unwritten = [&] { return ReadCopy(array, image.chunk); };
    UPWELL_CO_LET(
        whole, co_await ReadWholeImage(client_.runtime(), backup_, array.layout, image, unwritten));
    const auto cut = [image, whole, layout = array.layout, inside = array.InsideOf(image.chunk)] {
      const std::int64_t size_bytes = inside.cell_count() * layout->cell_bytes();
      if (size_bytes == layout->chunk_bytes()) return whole;
      const Bytes cells = Bytes::Allocate(size_bytes);
      CopyCells(inside, layout->BoxOf(image.chunk), whole.data(), inside, cells.mutable_data(),
                layout->cell_bytes());
      return cells;
    };
    co_return co_await Compute(client_.runtime(), array.layout->chunk_bytes(), cut);
  }

  // The whole chunk, as the copy has it so far.
  Task<Result<Bytes>> ReadCopy(const ArrayEntry& array, ChunkKey chunk) {
    const Layout& layout = *array.layout;
    const Box inside = array.InsideOf(chunk);
    const Bytes cells = Bytes::Allocate(inside.cell_count() * layout.cell_bytes());
    const auto read = co_await upwell::Read(client_, *copy_, {&inside, 1}, Writable(cells));
    // The attached files are at fault, and not the backup.
    if (!read.ok()) co_return Status(Code::kUnavailable, read.status().message());
    const Bytes whole = Bytes::Allocate(layout.chunk_bytes());
    FillCells(Writable(whole), layout.fill_value);
    CopyCells(inside, inside, cells.data(), layout.BoxOf(chunk), whole.mutable_data(),
              layout.cell_bytes());
    co_return whole;
  }

  static Status Lacks(const ArrayEntry& array, std::string_view why) {
    return Error(Code::kDataLoss, "the backup lacks cells of '{}': {}", array.spec.name, why);
  }

  Client& client_;
  Archive& backup_;
  const LogState& point_;
  std::function<void(const Restored&)> on_progress_;
  std::map<ArrayId, ArrayId> label_copies_;
  std::shared_ptr<Reader> copy_;  // Of the array that is being copied.
  Counters counters_;
  ArchiveIndex index_{client_.runtime(), backup_, kRestoreCacheBytes, counters_};
  Manifests manifests_{client_.runtime(), backup_, {}};
};

}  // namespace

Task<Result<Restored>> Restore(Client& client, Archive& backup, std::string name,
                               std::string new_name,
                               std::function<void(const Restored&)> on_progress) {
  UPWELL_CO_TRY(CheckName(name));
  UPWELL_CO_TRY(CheckName(new_name));
  UPWELL_CO_LET(point, co_await ReadBackup(backup));
  UPWELL_CO_LET(is_declared, co_await HasLevel(client, Level::kRelease05));
  if (is_declared) RaiseLevel(point, kNewestLevel);
  // Once it is made, this is a reference, so that all fails if somebody deletes it.
  std::string staging =
      StagingGroupFor(fmt::format("restoring-{:08x}", client.runtime().Random() >> 32), new_name);
  const auto staged = [&](const std::string& old) {
    return staging + "/copy" + old.substr(name.size());
  };
  std::vector<edit::CreateGroup> groups;
  Entries arrays;
  point.catalog->ForEachBelow(name, nullptr, std::nullopt, [&](const NamedEntry& entry) {
    if (entry.group) groups.push_back({entry.name, *entry.group});
    if (entry.array && entry.array->original == ArrayId{}) arrays.push_back(entry.array);
    return true;
  });
  // A variable that came before its coordinate would join a run above it.
  std::ranges::stable_partition(arrays, [](const auto& array) { return HoldsItsDim(array->spec); });
  if (groups.empty() && arrays.empty()) {
    co_return Error(Code::kNotFound,
                    "the backup has no array or group '{}'; `upwell backup --list` names them",
                    name);
  }
  // The rise to level 5 infers the members of every group, whatever it has declared.
  if (!is_declared && point.level >= Level::kRelease05 && groups.size() > 1) {
    co_return Error(Code::kInvalidArgument,
                    "'{}' has inner groups, and a node of this cluster is too old to keep what it "
                    "has declared about them; upgrade all nodes first, or restore each by itself",
                    name);
  }
  UPWELL_CO_TRY(
      co_await CheckRoomFor(client, groups.empty() ? arrays[0].get() : nullptr, new_name));

  UPWELL_CO_TRY(co_await Commit(client, {.edits = {edit::CreateGroup{staging}}}));
  UPWELL_CO_LET(made, co_await List(client, staging, {}, 0));
  staging = made.reference;
  for (edit::CreateGroup& group : groups) group.name = staged(group.name);

  Restorer restorer(client, backup, point, std::move(on_progress));
  restorer.restored.version = point.version;
  // The commit that names the copy also gives it its own retention, and expires nothing.
  std::vector<Edit> last;
  edit::SetAttributes kept{.group = groups.empty() ? "" : staged(name),
                           .set = {{kKeptKey, name == new_name ? kKeptInPlace : "true"}}};
  const auto copy_all = [&]() -> Task<Status> {
    UPWELL_CO_TRY(co_await restorer.CheckLabels(name, new_name, staging));
    for (edit::CreateGroup& group : groups) {
      if (const Attributes retention = TakeRetention(group.attributes); !retention.empty())
        last.emplace_back(edit::SetAttributes{.group = group.name, .set = retention});
      UPWELL_CO_TRY(co_await Commit(client, {.edits = {group}}));
    }
    AttemptBook book(*point.catalog, *point.catalog);
    std::vector<Transaction> attempts;
    for (const auto& array : arrays) {
      UPWELL_CO_LET(id, co_await restorer.CopyArray(*array, staged(array->spec.name)));
      if (!array->steps.reruns.empty()) attempts.push_back(AttemptsOf(array, id, book));
      if (groups.empty()) kept.array = id;
      last.emplace_back(edit::Publish{id, 0, 0});  // It fails if the array is gone.
      // A window that it shared with others, as in an ensemble, would move sooner for it alone.
      const std::string window = WindowGroupOf(*point.catalog, array->spec.name);
      const bool is_alone = is_declared ? array->window_group == 0 : window.empty();
      if ((is_alone || window.size() >= name.size()) &&
          (array->retained_steps > 0 || array->own_window)) {
        last.emplace_back(edit::Retain{id, array->retained_steps, !is_alone});
      }
    }
    for (const Transaction& marks : attempts) UPWELL_CO_TRY(co_await Commit(client, marks));
    co_return Status();
  };
  const auto put_in_place = [&]() -> Task<Status> {
    UPWELL_CO_LET(edits, co_await restorer.CheckLabels(name, new_name, staging));
    // A recovery may have undone part of the copy. It changes the version of every array's shape.
    UPWELL_CO_LET(
        sample,
        co_await List(client, arrays.empty() ? staging : staged(arrays[0]->spec.name), {}, 0));
    if (sample.life != made.life) co_return Status(Code::kShapeChanged, "the copy has changed");
    for (const ArrayInfo& array : sample.arrays)
      edits.emplace_back(edit::ExpectShape{array.id, array.shape_version});
    edits.insert(edits.end(), last.begin(), last.end());
    edits.insert(edits.end(), {kept, edit::Rename{staged(name), new_name}, edit::Remove{staging}});
    co_return (co_await Commit(client, {.edits = edits})).status();
  };
  Status status = co_await copy_all();
  if (!status.ok()) {
    std::ignore = co_await Commit(client, {.edits = {edit::Remove{staging}}});
    co_return status;
  }
  status = co_await put_in_place();
  if (status.ok()) co_return restorer.restored;
  const Result<Listing> left = co_await List(client, staging, {}, 0);
  if (left.code() == Code::kNotFound) co_return status;
  if (left.ok() && left->life != made.life) {
    std::ignore = co_await Commit(client, {.edits = {edit::Remove{staging}}});
    co_return Error(Code::kUnavailable, "the cluster was recovered amid the restore; run it again");
  }
  co_return Error(status.code(), "{}. The whole copy is in '{}'", status.message(),
                  PlainName(staged(name)));
}

}  // namespace upwell
