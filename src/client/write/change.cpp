#include "client/write/change.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/limits.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/tickets.h"
#include "grid/copy.h"
#include "grid/defaults.h"
#include "grid/reference.h"
#include "grid/spec.h"
#include "log/encoding.h"
#include "log/rounding_rules.h"
#include "log/step_rules.h"

namespace upwell {
namespace {

// Room for the id, and for four members' acknowledgements in each shard.
constexpr std::int64_t kFixedOverheadBytes = 64;
constexpr std::int64_t kAckBytesPerShard = 40;
constexpr std::size_t kArraysCheckedAtOnce = 32;

Status EncodeEdit(const edit::CreateArray& edit, pb::Edit& out) {
  UPWELL_LET(spec, CompleteSpec(edit.spec));
  Encode(spec, out.mutable_create_array()->mutable_spec());
  out.mutable_create_array()->set_attached(spec.attached);
  if (edit.late) out.mutable_create_array()->set_late(*edit.late);
  // Each slice of an attached chunk would load all of it.
  if (spec.attached) return {};
  out.mutable_create_array()->set_slice_steps(SliceSteps(spec, std::ssize(spec.fill_value)));
  return {};
}

Status EncodeEdit(const edit::CreateGroup& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.name));
  UPWELL_TRY(CheckAttributes(edit.attributes));
  out.mutable_create_group()->set_name(edit.name);
  Encode(edit.attributes, out.mutable_create_group()->mutable_attributes());
  return {};
}

Status EncodeEdit(const edit::Remove& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.name));
  out.set_remove(edit.name);
  return {};
}

Status EncodeEdit(const edit::Rename& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.from));
  UPWELL_TRY(CheckNameOrReference(edit.to));
  out.mutable_rename()->set_from(edit.from);
  out.mutable_rename()->set_to(edit.to);
  return {};
}

Status EncodeEdit(const edit::SetAttributes& edit, pb::Edit& out) {
  if (!edit.group.empty()) UPWELL_TRY(CheckNameOrReference(edit.group));
  UPWELL_TRY(CheckAttributes(edit.set));
  Attributes erased;
  for (const std::string& key : edit.erase) erased[key];
  UPWELL_TRY(CheckAttributes(erased));
  pb::Edit::SetAttributes& message = *out.mutable_set_attributes();
  message.set_array(edit.array);
  message.set_group(edit.group);
  Encode(edit.set, message.mutable_set());
  message.mutable_erase()->Add(edit.erase.begin(), edit.erase.end());
  return {};
}

Status EncodeEdit(const edit::Resize& edit, pb::Edit& out) {
  out.mutable_resize()->set_array(edit.array);
  out.mutable_resize()->mutable_shape()->Add(edit.shape.begin(), edit.shape.end());
  return {};
}

void EncodeSteps(std::uint64_t array, std::int64_t start, std::int64_t stop, pb::Edit::Steps& out) {
  out.set_array(array);
  out.set_start(start);
  out.set_stop(stop);
}

Status EncodeEdit(const edit::Drop& edit, pb::Edit& out) {
  EncodeSteps(edit.array, edit.start, edit.stop, *out.mutable_drop());
  return {};
}

Status EncodeEdit(const edit::Publish& edit, pb::Edit& out) {
  std::int64_t stop = 0;
  if (__builtin_add_overflow(edit.step, edit.count, &stop)) {
    return Error(Code::kOutOfRange, "no array has {} steps from step {}", edit.count, edit.step);
  }
  EncodeSteps(edit.array, edit.step, stop, *out.mutable_publish());
  out.mutable_publish()->set_if_written(edit.if_written);
  out.mutable_publish()->set_if_grown(edit.if_grown);
  return {};
}

bool AwaitsGrowth(const Edit& edit) {
  const auto* publish = std::get_if<edit::Publish>(&edit);
  return publish != nullptr && publish->if_grown;
}

bool MayGrow(const Transaction& transaction, Goal goal, std::uint64_t array) {
  const auto resizes = [array](const Edit& edit) {
    const auto* resize = std::get_if<edit::Resize>(&edit);
    return resize != nullptr && resize->array == array;
  };
  return goal == Goal::kPrepare || !transaction.tickets.empty() ||
         std::ranges::any_of(transaction.edits, resizes);
}

Status EncodeEdit(const edit::Take& edit, pb::Edit& out) {
  pb::Edit::Take& take = *out.mutable_take();
  take.set_array(edit.array);
  take.set_start(edit.start);
  take.set_stop(edit.stop);
  take.set_emptied(edit.emptied);
  take.set_relabels(edit.relabels);
  return {};
}

Status EncodeEdit(const edit::Unpublish& edit, pb::Edit& out) {
  EncodeSteps(edit.array, edit.step, 0, *out.mutable_unpublish());
  return {};
}

Status EncodeEdit(const edit::Retain& edit, pb::Edit& out) {
  out.mutable_retain()->set_array(edit.array);
  out.mutable_retain()->set_steps(edit.steps);
  return {};
}

Status EncodeEdit(const edit::Watch& edit, pb::Edit& out) {
  out.mutable_watch()->set_array(edit.array);
  out.mutable_watch()->set_key(edit.key);
  return {};
}

Status EncodeEdit(const edit::ExpectUnwritten& edit, pb::Edit& out) {
  out.mutable_expect_unwritten()->set_array(edit.array);
  out.mutable_expect_unwritten()->set_key(edit.key);
  return {};
}

Status EncodeEdit(const edit::ExpectShape& edit, pb::Edit& out) {
  out.mutable_expect_shape()->set_array(edit.array);
  out.mutable_expect_shape()->set_shape_version(edit.shape_version);
  if (edit.restarts) out.mutable_expect_shape()->set_restarts(*edit.restarts);
  if (edit.first_step) out.mutable_expect_shape()->set_first_step(*edit.first_step);
  out.mutable_expect_shape()->set_cells_digest(edit.cells_digest);
  out.mutable_expect_shape()->set_judged_start(edit.judged_steps.start);
  out.mutable_expect_shape()->set_judged_stop(edit.judged_steps.stop);
  out.mutable_expect_shape()->set_untouched(edit.untouched);
  return {};
}

Status EncodeEdit(const edit::Attach& edit, pb::Edit& out) {
  if (out.mutable_attach()->ParseFromString(edit.encoded)) return {};
  return {Code::kInvalidArgument, "an edit that attaches files must come from PrepareSource"};
}

// What the log will say about the writes to one array, as far as `entry` can tell. It has the last
// word, but by then the cells have travelled.
Status CheckWrites(const Transaction& transaction, const TicketShapes& grown,
                   std::span<const BoxWrite* const> writes, const ArrayEntry& entry, Goal goal) {
  std::optional<ArrayEntry> resized;
  const auto grow = [&](const std::vector<std::int64_t>& extents) {
    std::vector<std::int64_t>& shape = (resized ? *resized : resized.emplace(entry)).spec.shape;
    std::ranges::transform(shape, extents, shape.begin(), std::ranges::max);
    return CheckSpec(resized->spec);
  };
  if (grown.contains(Raw(entry.id()))) UPWELL_TRY(grow(grown.at(Raw(entry.id()))));
  for (const Edit& edit : transaction.edits) {
    const auto* expect = std::get_if<edit::ExpectShape>(&edit);
    if (expect != nullptr && ArrayId{expect->array} == entry.id() && !expect->restarts &&
        Version{expect->shape_version} != entry.shape_version) {
      return ShapeChanged(entry);
    }
    const auto* resize = std::get_if<edit::Resize>(&edit);
    if (resize != nullptr && ArrayId{resize->array} == entry.id()) UPWELL_TRY(grow(resize->shape));
  }
  if (goal == Goal::kPrepare && !entry.spec.scalar) {
    const Layout& layout = *entry.layout;
    (resized ? *resized : resized.emplace(entry)).spec.shape[layout.order_dim] =
        std::min(kMaxExtent, layout.chunk_shape[layout.order_dim] * kMaxChunksPerDim);
  }
  for (const BoxWrite* write : writes) {
    UPWELL_TRY((resized ? *resized : entry).Admits(write->box));
    const std::int64_t bytes = BytesOf(*entry.layout, write->box);
    if (bytes != std::ssize(write->cells)) {
      return Error(Code::kInvalidArgument, "{} of array '{}' takes {} bytes, but {} were given",
                   ToString(write->box), entry.spec.name, bytes, write->cells.size());
    }
  }
  return {};
}

struct WrittenArray {
  std::shared_ptr<const Layout> layout;
  std::int64_t first_kept_step = 0;
  Rounding rounding = {};
};

// A second layout gets cells that were rounded for its original.
bool Rounds(const ArrayEntry& entry) { return entry.spec.keep_bits && entry.original == ArrayId{}; }

// The transaction's own edits may declare a marker of missing cells.
Rounding RoundingAfter(const Transaction& transaction, ArrayId id, ArraySpec spec) {
  for (const Edit& edit : transaction.edits) {
    const auto* change = std::get_if<edit::SetAttributes>(&edit);
    if (change == nullptr || change->array != Raw(id)) continue;
    for (const std::string& key : change->erase) spec.attributes.erase(key);
    for (const auto& [key, value] : change->set) spec.attributes[key] = value;
  }
  return Rounding(spec);
}

Task<Result<WrittenArray>> CheckArray(Client& client, const Transaction& transaction,
                                      const TicketShapes& grown, ArrayId id,
                                      std::span<const BoxWrite* const> writes, Goal goal) {
  // Rounding must spare a marker of missing cells, however lately an attribute has declared it.
  if (const auto known = client.view().FindArray(id); known && !Rounds(known->facts()->entry)) {
    if (CheckWrites(transaction, grown, writes, known->facts()->entry, goal).ok())
      co_return WrittenArray{known->layout()};
  }
  UPWELL_CO_LET(known, co_await RefreshArray(client, id));
  // A model that restarts from before its window writes steps that have expired already.
  ArrayEntry entry = known->facts()->entry;
  const std::int64_t expired = ExpiredSteps(entry);
  for (const Range& run : WithdrawnSteps(entry).Ranges())
    entry.dropped.Remove(run.start, std::min(run.stop, expired));
  UPWELL_CO_TRY(CheckWrites(transaction, grown, writes, entry, goal));
  co_return WrittenArray{known->layout(), expired,
                         Rounds(entry) && !transaction.keeps_all_bits
                             ? RoundingAfter(transaction, id, known->facts()->info.spec)
                             : Rounding()};
}

// Leaves out the cells of expired steps.
void AddWrite(const BoxWrite& write, const WrittenArray& array, PlannedChange& change) {
  PlannedChange::Part part{.layout = array.layout,
                           .box = write.box,
                           .cells = write.cells.data(),
                           .rounding = array.rounding};
  if (Range& steps = part.box[array.layout->order_dim]; steps.start < array.first_kept_step) {
    steps = Clip(steps, array.first_kept_step, steps.stop);
    if (steps.count() == 0) return;
    const Bytes& kept =
        change.copies.emplace_back(Bytes::Allocate(BytesOf(*array.layout, part.box)));
    CopyCells(part.box, write.box, part.cells, part.box, kept.mutable_data(),
              array.layout->cell_bytes());
    part.cells = kept.mutable_data();
  }
  pb::Part& encoded = *change.message.add_parts();
  encoded.set_array(write.array);
  if (change.parts.empty() || change.parts.back().layout != array.layout)
    NoteRounding(array.rounding, encoded);
  Encode(part.box, encoded.mutable_box());
  change.parts.push_back(std::move(part));
}

bool CreatesRounded(const Edit& edit) {
  const auto* create = std::get_if<edit::CreateArray>(&edit);
  return create != nullptr && create->spec.keep_bits;
}

Status CheckSize(const PlannedChange& change) {
  std::int64_t chunks = 0;
  std::int64_t bytes = 0;
  std::int64_t shards = 0;
  for (const PlannedChange::Part& part : change.parts) {
    chunks += Cuts(*part.layout, part.box).size();
    bytes += BytesOf(*part.layout, part.box);
    shards = std::min(chunks, part.layout->shard_count);
  }
  if (chunks > kMaxChunksPerWrite || bytes > kMaxBytesPerWrite) {
    return Error(Code::kLimitExceeded,
                 "this write has {} bytes in {} chunks, but one write may have {} GiB in {} "
                 "chunks; split it",
                 bytes, chunks, kMaxBytesPerWrite / kGiB, kMaxChunksPerWrite);
  }
  const std::int64_t encoded = static_cast<std::int64_t>(change.message.ByteSizeLong()) +
                               kFixedOverheadBytes + shards * kAckBytesPerShard;
  if (encoded > kMaxChangeBytes) {
    return Error(Code::kLimitExceeded,
                 "this commit's edits and boxes take {} bytes to describe, but the limit is {}; "
                 "split it",
                 encoded, kMaxChangeBytes);
  }
  return {};
}

}  // namespace

std::int64_t PlannedChange::bytes() const {
  std::int64_t sum = 0;
  for (const PieceRef& piece : pieces) sum += piece.bytes;
  return sum;
}

void CutParts(PlannedChange& change) {
  for (std::uint32_t i = 0; i < change.parts.size(); ++i) {
    CutIntoPieces(*change.parts[i].layout, change.parts[i].box, i, change.pieces);
  }
}

Status ShapeChanged(const ArrayEntry& entry) {
  return Error(Code::kShapeChanged, "the shape of array '{}' is now ({}); work from that",
               entry.spec.name, fmt::join(entry.spec.shape, ", "));
}

Task<Result<PlannedChange>> PlanChange(Client& client, const Transaction& transaction, Goal goal) {
  PlannedChange change;
  const auto is_take = [](const Edit& edit) { return std::holds_alternative<edit::Take>(edit); };
  const auto lacks_takes = [&] { return client.view().map()->level() < Level::kRelease04; };
  const auto is_new = [&](const Edit& edit) { return is_take(edit) || AwaitsGrowth(edit); };
  if (lacks_takes() && std::ranges::any_of(transaction.edits, is_new))
    std::ignore = co_await client.RefreshMap();
  if (std::ranges::any_of(transaction.edits, CreatesRounded)) {
    // An older level would create the array, and forget its setting.
    UPWELL_CO_LET(rounds, co_await HasLevel(client, Level::kRelease04));
    if (!rounds)
      co_return Status(Code::kInvalidArgument, "keep_bits needs 0.4.0 on every node; upgrade them");
  }
  for (const Edit& edit : transaction.edits) {
    if (is_take(edit) && lacks_takes()) continue;  // Until then, publishing does its work.
    const bool is_early = AwaitsGrowth(edit) && lacks_takes();
    if (is_early && !MayGrow(transaction, goal, std::get<edit::Publish>(edit).array)) continue;
    pb::Edit& out = *change.message.add_edits();
    UPWELL_CO_TRY(std::visit([&](const auto& kind) { return EncodeEdit(kind, out); }, edit));
    if (is_early) out.mutable_publish()->clear_if_grown();
  }
  std::map<ArrayId, std::vector<const BoxWrite*>> writes;
  for (const BoxWrite& write : transaction.writes) writes[ArrayId{write.array}].push_back(&write);
  std::map<ArrayId, WrittenArray> arrays;
  std::vector<ArrayId> ids;
  for (const auto& [id, of_array] : writes) ids.push_back(id);
  const TicketShapes grown = ids.empty() ? TicketShapes() : ShapesIn(transaction.tickets);
  // After an append each array's shape is asked for, and the questions share their barriers.
  UPWELL_CO_TRY(
      co_await ForEach(ids.size(), kArraysCheckedAtOnce, [&](std::size_t i) -> Task<Status> {
        UPWELL_CO_LET(array, co_await CheckArray(client, transaction, grown, ids[i],
                                                 writes.at(ids[i]), goal));
        arrays[ids[i]] = std::move(array);
        co_return Status();
      }));
  for (const BoxWrite& write : transaction.writes) {
    if (!write.cells.empty()) AddWrite(write, arrays.at(ArrayId{write.array}), change);
  }
  UPWELL_CO_TRY(CheckSize(change));
  CutParts(change);
  co_return change;
}

Task<Result<PlannedChange>> PlanStaged(Client& client, const pb::Change& staged) {
  PlannedChange change;
  for (const pb::Part& part : staged.parts()) {
    auto known = client.view().FindArray(ArrayId{part.array()});
    if (!known) {
      UPWELL_CO_LET(found, co_await RefreshArray(client, ArrayId{part.array()}));
      known = found;
    }
    UPWELL_CO_LET(box, DecodeBox(part.box()));
    UPWELL_CO_TRY(CheckWithinLargestShape(*known->layout(), box));
    change.parts.push_back({known->layout(), box});
  }
  UPWELL_CO_TRY(CheckSize(change));
  CutParts(change);
  co_return change;
}

}  // namespace upwell
