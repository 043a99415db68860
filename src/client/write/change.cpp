#include "client/write/change.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/limits.h"
#include "client/cluster/metadata.h"
#include "client/write/message_buffers.h"
#include "grid/compression.h"
#include "grid/copy.h"
#include "grid/defaults.h"
#include "grid/spec.h"
#include "log/encoding.h"

namespace upwell {
namespace {

// Room for the id, and for four members' acknowledgements in each shard.
constexpr std::int64_t kFixedOverheadBytes = 64;
constexpr std::int64_t kAckBytesPerShard = 40;

Status EncodeEdit(const edit::CreateArray& edit, pb::Edit& out) {
  UPWELL_LET(spec, CompleteSpec(edit.spec));
  Encode(spec, out.mutable_create_array()->mutable_spec());
  out.mutable_create_array()->set_attached(spec.attached);
  // Each slice of an attached chunk would load all of it.
  if (spec.attached) return {};
  out.mutable_create_array()->set_slice_steps(SliceSteps(spec, std::ssize(spec.fill_value)));
  return {};
}

Status EncodeEdit(const edit::CreateGroup& edit, pb::Edit& out) {
  UPWELL_TRY(CheckName(edit.name));
  UPWELL_TRY(CheckAttributes(edit.attributes));
  out.mutable_create_group()->set_name(edit.name);
  Encode(edit.attributes, out.mutable_create_group()->mutable_attributes());
  return {};
}

Status EncodeEdit(const edit::Remove& edit, pb::Edit& out) {
  UPWELL_TRY(CheckName(edit.name));
  out.set_remove(edit.name);
  return {};
}

Status EncodeEdit(const edit::Rename& edit, pb::Edit& out) {
  UPWELL_TRY(CheckName(edit.from));
  UPWELL_TRY(CheckName(edit.to));
  out.mutable_rename()->set_from(edit.from);
  out.mutable_rename()->set_to(edit.to);
  return {};
}

Status EncodeEdit(const edit::SetAttributes& edit, pb::Edit& out) {
  if (!edit.group.empty()) UPWELL_TRY(CheckName(edit.group));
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
  return {};
}

Status EncodeEdit(const edit::Attach& edit, pb::Edit& out) {
  if (out.mutable_attach()->ParseFromString(edit.encoded)) return {};
  return {Code::kInvalidArgument, "an edit that attaches files must come from PrepareSource"};
}

// What the log will say about the writes to one array, as far as `entry` can tell. It has the last
// word, but by then the cells have travelled.
Status CheckWrites(const Transaction& transaction, std::span<const BoxWrite* const> writes,
                   const ArrayEntry& entry, Goal goal) {
  std::optional<ArrayEntry> resized;
  for (const Edit& edit : transaction.edits) {
    const auto* expect = std::get_if<edit::ExpectShape>(&edit);
    if (expect != nullptr && ArrayId{expect->array} == entry.id() &&
        Version{expect->shape_version} != entry.shape_version) {
      return ShapeChanged(entry);
    }
    const auto* resize = std::get_if<edit::Resize>(&edit);
    if (resize == nullptr || ArrayId{resize->array} != entry.id()) continue;
    std::vector<std::int64_t>& shape = (resized ? *resized : resized.emplace(entry)).spec.shape;
    for (std::size_t dim = 0; dim < std::min(shape.size(), resize->shape.size()); ++dim) {
      shape[dim] = std::max(shape[dim], resize->shape[dim]);
    }
    UPWELL_TRY(CheckSpec(resized->spec));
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

Task<Result<std::shared_ptr<const Layout>>> CheckArray(Client& client,
                                                       const Transaction& transaction, ArrayId id,
                                                       std::span<const BoxWrite* const> writes,
                                                       Goal goal) {
  if (const auto known = client.view().FindArray(id)) {
    if (CheckWrites(transaction, writes, known->facts()->entry, goal).ok())
      co_return known->layout();
  }
  UPWELL_CO_LET(known, co_await RefreshArray(client, id));
  UPWELL_CO_TRY(CheckWrites(transaction, writes, known->facts()->entry, goal));
  co_return known->layout();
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

void CutParts(PlannedChange& change) {
  for (std::uint32_t i = 0; i < change.parts.size(); ++i) {
    CutIntoPieces(*change.parts[i].layout, change.parts[i].box, i, change.pieces);
  }
}

Bytes PackPieces(const PlannedChange& change, std::span<const PieceRef> pieces, bool compresses,
                 pb::StageRequest& request) {
  std::int64_t bytes = 0;
  for (const PieceRef& piece : pieces) bytes += piece.bytes;
  const Bytes cells = AllocateMessageBuffer(bytes);
  const Bytes scratch =
      AllocateMessageBuffer(compresses ? std::ranges::max(pieces, {}, &PieceRef::bytes).bytes : 0);
  request.clear_stored_bytes();
  request.clear_plain_bytes();
  std::size_t used = 0;
  for (const PieceRef& piece : pieces) {
    const PlannedChange::Part& part = change.parts[piece.box];
    const Box cut = Cuts(*part.layout, part.box)[piece.ordinal].box;
    const std::span out(cells.mutable_data() + used, piece.bytes);
    CopyCells(cut, part.box, part.cells, cut, out.data(), part.layout->cell_bytes());
    const std::size_t stored = compresses ? CompressInPlace(out, scratch) : out.size();
    request.add_stored_bytes(stored);
    if (stored < out.size()) request.set_plain_bytes(request.plain_bytes() + piece.bytes);
    used += stored;
  }
  if (request.plain_bytes() == 0) request.clear_stored_bytes();
  return cells.Slice(0, used);
}

Status ShapeChanged(const ArrayEntry& entry) {
  return Error(Code::kShapeChanged, "the shape of array '{}' is now ({}); work from that",
               entry.spec.name, fmt::join(entry.spec.shape, ", "));
}

Task<Result<PlannedChange>> PlanChange(Client& client, const Transaction& transaction, Goal goal) {
  PlannedChange change;
  for (const Edit& edit : transaction.edits) {
    pb::Edit& out = *change.message.add_edits();
    UPWELL_CO_TRY(std::visit([&](const auto& kind) { return EncodeEdit(kind, out); }, edit));
  }
  std::map<ArrayId, std::vector<const BoxWrite*>> writes;
  for (const BoxWrite& write : transaction.writes) writes[ArrayId{write.array}].push_back(&write);
  std::map<ArrayId, std::shared_ptr<const Layout>> layouts;
  for (const auto& [id, of_array] : writes) {
    UPWELL_CO_LET(layout, co_await CheckArray(client, transaction, id, of_array, goal));
    layouts[id] = std::move(layout);
  }
  for (const BoxWrite& write : transaction.writes) {
    if (write.cells.empty()) continue;
    change.parts.push_back({layouts.at(ArrayId{write.array}), write.box, write.cells.data()});
    pb::Part& part = *change.message.add_parts();
    part.set_array(write.array);
    Encode(write.box, part.mutable_box());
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
