#include "log/prepared.h"

#include <blosc.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/limits.h"
#include "log/encoding.h"

namespace upwell {
namespace {

constexpr int kCompressionLevel = 2;
// Neighbouring tiles, which repeat each other most, may be a whole row of ranks apart.
constexpr std::size_t kBlockBytes = kMiB;

Status Malformed() { return {Code::kInvalidArgument, "the prepared parts are malformed"}; }

}  // namespace

void AddParts(std::vector<pb::Change> parts, pb::Change& change) {
  std::vector<pb::Edit> edits;
  std::set<std::string> seen;
  for (pb::Change& part : parts) {
    for (pb::Edit& edit : *part.mutable_edits()) {
      if (seen.insert(edit.SerializeAsString()).second) edits.push_back(std::move(edit));
    }
    part.clear_edits();
    if (IdOf(part) != WriteId{}) *change.add_prepared() = std::move(part);
  }
  edits.insert(edits.end(), change.edits().begin(), change.edits().end());
  // Conditions speak of the shapes before the commit, which a part may have grown.
  change.clear_edits();
  for (const bool conditions : {true, false}) {
    for (const pb::Edit& edit : edits) {
      if (edit.has_expect_shape() == conditions) *change.add_edits() = edit;
    }
  }
}

void PackPrepared(pb::Change& change) {
  change.clear_prepared_ids();
  change.clear_packed_prepared();
  if (change.prepared().empty()) return;
  pb::Prepared kept;
  for (pb::Change& part : *change.mutable_prepared()) {
    change.add_prepared_ids(part.id_high());
    change.add_prepared_ids(part.id_low());
    pb::Change& entry = *kept.add_entries();
    entry.mutable_parts()->Swap(part.mutable_parts());
    entry.mutable_ack_shards()->Swap(part.mutable_ack_shards());
    entry.mutable_ack_members()->Swap(part.mutable_ack_members());
  }
  change.clear_prepared();
  const std::string plain = kept.SerializeAsString();
  std::string& packed = *change.mutable_packed_prepared();
  packed.resize(plain.size() + BLOSC_MAX_OVERHEAD);
  const int size =
      blosc_compress_ctx(kCompressionLevel, BLOSC_NOSHUFFLE, 1, plain.size(), plain.data(),
                         packed.data(), packed.size(), BLOSC_ZSTD_COMPNAME, kBlockBytes, 1);
  UPWELL_CHECK(size > 0, "cannot compress {} bytes of prepared parts", plain.size());
  packed.resize(size);
}

std::vector<WriteId> PreparedIds(const pb::Change& change) {
  std::vector<WriteId> ids;
  for (int i = 0; i + 1 < change.prepared_ids_size(); i += 2) {
    ids.push_back({change.prepared_ids(i), change.prepared_ids(i + 1)});
  }
  return ids;
}

Result<pb::Prepared> UnpackPrepared(const pb::Change& change) {
  const std::string& packed = change.packed_prepared();
  std::size_t size = 0;
  if (blosc_cbuffer_validate(packed.data(), packed.size(), &size) != 0 ||
      size > kMaxMessageHeadBytes) {
    return Malformed();
  }
  std::string plain(size, '\0');
  pb::Prepared prepared;
  if (blosc_decompress_ctx(packed.data(), plain.data(), size, 1) != std::ssize(plain) ||
      !prepared.ParseFromString(plain) ||
      2 * prepared.entries_size() != change.prepared_ids_size()) {
    return Malformed();
  }
  std::vector<WriteId> ids = PreparedIds(change);
  for (int i = 0; i < prepared.entries_size(); ++i) SetId(ids[i], prepared.mutable_entries(i));
  ids.push_back(IdOf(change));
  std::ranges::sort(ids);
  if (std::ranges::adjacent_find(ids) != ids.end()) {
    return Status(Code::kInvalidArgument, "the commit has the same ticket twice");
  }
  return prepared;
}

Status TicketWasUsed() {
  return {Code::kAlreadyExists, "a ticket has been committed already, and each commits only once",
          Cause::kTicketUsed};
}

bool WritesCells(const pb::Change& change) {
  return !change.parts().empty() || !change.prepared().empty() || !change.prepared_ids().empty();
}

}  // namespace upwell
