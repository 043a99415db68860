#include "client/write/change.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/limits.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/edit_encoding.h"
#include "client/write/tickets.h"
#include "grid/copy.h"
#include "grid/spec.h"
#include "log/datasets/step_rules.h"
#include "log/state/encoding.h"
#include "log/state/rounding_rules.h"

namespace upwell {
namespace {

// Room for the id, and for four members' acknowledgements in each shard.
constexpr std::int64_t kFixedOverheadBytes = 64;
constexpr std::int64_t kAckBytesPerShard = 40;
constexpr std::size_t kArraysCheckedAtOnce = 32;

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
    if (resized && transaction.awaits_growth) {
      std::vector<std::int64_t>& shape = resized->spec.shape;
      for (int dim = 0; dim < std::min(write->box.rank(), entry.layout->rank); ++dim) {
        const std::int64_t most = entry.layout->chunk_shape[dim] * kMaxChunksPerDim;
        shape[dim] = std::max(shape[dim], std::min({write->box[dim].stop, most, kMaxExtent}));
      }
    }
    UPWELL_TRY(AdmitsWrite(resized ? *resized : entry, write->box));
    const std::int64_t bytes = BytesOf(*entry.layout, write->box);
    if (bytes != std::ssize(write->cells)) {
      return Error(Code::kInvalidArgument, "{} of array '{}' takes {} bytes, but {} were given",
                   ToString(write->box), entry.spec.name, bytes, write->cells.size());
    }
  }
  return {};
}

struct WrittenArray {
  std::shared_ptr<const KnownArray::Facts> facts;
  Rounding rounding = {};
  bool keeps_all_bits = false;  // Which spares all that the rounding would.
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
      co_return WrittenArray{known->facts()};
  }
  UPWELL_CO_LET(known, co_await RefreshArray(client, id));
  const auto facts = known->facts();
  const ArrayEntry& entry = facts->entry;
  UPWELL_CO_TRY(CheckWrites(transaction, grown, writes, entry, goal));
  co_return WrittenArray{
      facts, Rounds(entry) ? RoundingAfter(transaction, id, facts->info.spec) : Rounding(),
      transaction.keeps_all_bits};
}

void AddWrite(const BoxWrite& write, const WrittenArray& array, PlannedChange& change) {
  PlannedChange::Part part{.layout = array.facts->entry.layout,
                           .box = write.box,
                           .cells = write.cells.data(),
                           .rounding = array.keeps_all_bits ? Rounding() : array.rounding};
  pb::Part& encoded = *change.message.add_parts();
  encoded.set_array(write.array);
  if (change.parts.empty() || change.parts.back().layout->array != part.layout->array)
    NoteRounding(array.rounding, encoded);
  Encode(part.box, encoded.mutable_box());
  change.parts.push_back(std::move(part));
}

std::uint64_t CallerOf(Client& client) {
  std::atomic<std::uint64_t>& caller = client.view().caller();
  if (std::uint64_t none = 0; caller == none)
    caller.compare_exchange_strong(none, client.runtime().Random());
  return caller ^ client.options().process;
}

void TellOfReads(const Transaction& transaction, const std::map<ArrayId, WrittenArray>& arrays,
                 RecentReads& reads, pb::Change& change) {
  for (const Edit& edit : transaction.edits) {
    if (const auto* take = std::get_if<edit::Take>(&edit))
      reads.NoteModelsEdit(ArrayId{take->array});
    if (const auto* unpublish = std::get_if<edit::Unpublish>(&edit))
      reads.NoteModelsEdit(ArrayId{unpublish->array});
  }
  std::set<ArrayId> late;
  for (const auto& [id, array] : arrays) {
    if (array.facts->entry.steps.late) {
      late.insert(id);
    } else {
      reads.NoteModelsWrite(array.facts->entry);
    }
  }
  for (pb::Part& part : *change.mutable_parts()) {
    if (const ArrayId id{part.array()}; late.erase(id) > 0)
      reads.Describe(arrays.at(id).facts->entry, part);
  }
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
  for (const Edit& edit : transaction.edits) {
    pb::Edit& out = *change.message.add_edits();
    UPWELL_CO_TRY(EncodeEdit(edit, out));
    if (out.unpublish().supersedes()) out.mutable_unpublish()->set_caller(CallerOf(client));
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
  for (std::size_t at = 0; at < transaction.writes.size(); ++at) {
    const BoxWrite& write = transaction.writes[at];
    const int added = change.message.parts_size();
    if (!write.cells.empty()) AddWrite(write, arrays.at(ArrayId{write.array}), change);
    const auto compared = transaction.compared.find(at);
    if (compared == transaction.compared.end() || added == change.message.parts_size()) continue;
    pb::Part& part = *change.message.mutable_parts(added);
    part.set_compared_at(compared->second.generation);
    Encode(compared->second.differing, part.mutable_differing());
  }
  TellOfReads(transaction, arrays, client.view().recent_reads(), change.message);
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
