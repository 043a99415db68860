#include "log/state/prepared.h"

#include <blosc.h>

#include <algorithm>
#include <list>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "log/records/label_digests.h"
#include "log/records/part_ends.h"
#include "log/records/ticket_basis.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

constexpr int kCompressionLevel = 2;
// Neighbouring tiles, which repeat each other most, may be a whole row of ranks apart.
constexpr std::size_t kBlockBytes = kMiB;

Status Malformed() { return {Code::kInvalidArgument, "the prepared parts are malformed"}; }

// Whether it only sets what a later edit may set otherwise.
bool Overwrites(const pb::Edit& edit) {
  return edit.has_set_attributes() || edit.has_publish() || edit.has_unpublish() ||
         edit.has_take() || edit.has_retain() || edit.has_watch() || edit.has_declare();
}

// The names that it takes or frees.
std::vector<std::string> NamesMovedBy(const pb::Edit& edit) {
  if (edit.has_create_array()) return {edit.create_array().spec().name()};
  if (edit.has_create_group()) return {edit.create_group().name()};
  if (edit.has_remove()) return {edit.remove()};
  if (edit.has_rename()) return {edit.rename().from(), edit.rename().to()};
  return {};
}

// Of equal edits that overwrite, the first stays because others may need it, and the last because
// it wins. Of the other kinds, a later part's goes, unless a part between has moved its name.
std::vector<pb::Edit> MergeEdits(const std::vector<pb::Change>& parts) {
  std::list<pb::Edit> edits;
  std::map<std::string, std::size_t> made_by;  // Serialized edits, and the parts' places.
  std::map<std::string, std::size_t> moved_by;
  std::map<std::string, std::list<pb::Edit>::iterator> repeats;
  const auto moved_since = [&](const pb::Edit& edit, std::size_t place) {
    for (std::string name : NamesMovedBy(edit)) {
      for (; !name.empty(); name = ParentOf(name)) {
        if (moved_by.contains(name) && moved_by.at(name) > place) return true;
      }
    }
    return false;
  };
  std::vector<std::string> last_keys;
  for (std::size_t place = 0; place < parts.size(); ++place) {
    std::vector<std::string> keys;
    for (const pb::Edit& edit : parts[place].edits()) keys.push_back(edit.SerializeAsString());
    if (keys.empty() || keys == std::exchange(last_keys, keys)) continue;
    for (auto key = keys.begin(); const pb::Edit& edit : parts[place].edits()) {
      const auto [made, is_first] = made_by.try_emplace(*key++, place);
      if (!Overwrites(edit) && made->second < place && !moved_since(edit, made->second)) continue;
      made->second = place;
      for (const std::string& name : NamesMovedBy(edit)) moved_by[name] = place;
      const auto added = edits.insert(edits.end(), edit);
      if (is_first || !Overwrites(edit)) continue;
      if (const auto [repeat, is_new] = repeats.try_emplace(made->first, added); !is_new)
        edits.erase(std::exchange(repeat->second, added));
    }
  }
  return {edits.begin(), edits.end()};
}

// Each has chosen its steps without knowing of the others.
Status CheckAppendsAgree(const std::vector<pb::Edit>& edits) {
  std::map<std::pair<std::uint64_t, std::int64_t>, std::uint64_t> digests;
  for (const pb::Edit& edit : edits) {
    const pb::Edit::ExpectShape& append = edit.expect_shape();
    if (append.cells_digest() == 0) continue;
    const std::pair place(append.array(), append.first_step());
    if (digests.try_emplace(place, append.cells_digest()).first->second == append.cells_digest())
      continue;
    return Error(Code::kInvalidArgument,
                 "the parts of this commit give step {} different labels or cells, as each adds it "
                 "at the end; add all the steps in one place",
                 append.first_step());
  }
  return {};
}

// False also if some part has not listed its labels.
bool ListsAgree(const std::vector<const pb::Edit::ExpectShape*>& tiles) {
  std::map<std::int64_t, std::uint64_t> digests;
  for (const pb::Edit::ExpectShape* tile : tiles) {
    const int count = tile->label_indices_size();
    if (count == 0 || count != tile->label_digests_size()) return false;
    for (int i = 0; i < count; ++i) {
      const std::uint64_t digest = tile->label_digests(i);
      if (digests.try_emplace(tile->label_indices(i), digest).first->second != digest) return false;
    }
  }
  return true;
}

// Each has compared its values' labels with those that were stored, or that it writes itself.
Status CheckLabelsAgree(const std::vector<pb::Change>& parts, const pb::Change& change) {
  struct Uses {
    std::set<const pb::Change*> relying;
    std::set<const pb::Change*> relabelling;
    std::set<std::tuple<std::int64_t, std::int64_t, std::uint64_t>> written;
    std::vector<const pb::Edit::ExpectShape*> tiles;
    bool is_appended = false;
  };
  std::map<std::uint64_t, Uses> coordinates;
  const auto note = [&coordinates](const pb::Change& part) {
    for (const pb::Edit& edit : part.edits()) {
      const pb::Edit::ExpectShape& expected = edit.expect_shape();
      if (edit.take().relabels()) coordinates[edit.take().array()].relabelling.insert(&part);
      if (expected.cells_digest() != 0) coordinates[expected.array()].is_appended = true;
      if (expected.has_restarts()) coordinates[expected.array()].relying.insert(&part);
      if (expected.labels_start() < expected.labels_stop() && !IsOnlyForAssumptions(expected)) {
        coordinates[expected.array()].written.emplace(
            expected.labels_start(), expected.labels_stop(), expected.labels_digest());
        coordinates[expected.array()].tiles.push_back(&expected);
      }
    }
  };
  std::ranges::for_each(parts, note);
  note(change);
  const auto overlap = [](const auto& a, const auto& b) { return std::get<1>(a) > std::get<0>(b); };
  for (const auto& [array, uses] : coordinates) {
    const bool is_alone = uses.relying.size() == 1 && uses.relying == uses.relabelling;
    if (uses.relabelling.empty() && !uses.is_appended) continue;
    if ((uses.relabelling.empty() || uses.relying.empty() || is_alone) &&
        (std::ranges::adjacent_find(uses.written, overlap) == uses.written.end() ||
         ListsAgree(uses.tiles))) {
      continue;
    }
    return {Code::kInvalidArgument,
            "one part of this commit rewrites labels that another relies on or writes otherwise, "
            "so nothing was committed; commit the new labels first"};
  }
  return {};
}

// One part's values may have labels that only another part of the commit stores.
Status CheckAssumedLabels(const std::vector<pb::Edit>& edits) {
  struct Written {
    std::map<std::int64_t, std::set<std::uint64_t>> listed;
    RangeSet unlisted;
  };
  std::map<std::uint64_t, Written> coordinates;
  std::vector<const pb::Edit::ExpectShape*> assumptions;
  for (const pb::Edit& edit : edits) {
    const pb::Edit::ExpectShape& list = edit.expect_shape();
    if (list.labels_stop() != 0 || list.label_indices().empty()) continue;
    assumptions.push_back(&list);
    coordinates.try_emplace(list.array());
  }
  for (const pb::Edit& edit : edits) {
    const pb::Edit::ExpectShape& tile = edit.expect_shape();
    if (tile.labels_start() >= tile.labels_stop() || !coordinates.contains(tile.array())) continue;
    Written& written = coordinates.at(tile.array());
    if (tile.label_digests().empty()) written.unlisted.Add(tile.labels_start(), tile.labels_stop());
    for (int i = 0; i < std::min(tile.label_indices_size(), tile.label_digests_size()); ++i)
      written.listed[tile.label_indices(i)].insert(tile.label_digests(i));
  }
  const auto holds = [&](const pb::Edit::ExpectShape* assumed) {
    const auto& [listed, unlisted] = coordinates.at(assumed->array());
    const auto [first, last] = std::ranges::minmax(assumed->label_indices());
    if (last >= kMaxExtent) return false;
    if (assumed->label_digests_size() != assumed->label_indices_size()) {
      return listed.lower_bound(first) == listed.upper_bound(last) &&
             !unlisted.Touches({first, last + 1});
    }
    for (int i = 0; const std::int64_t index : assumed->label_indices()) {
      const std::uint64_t digest = assumed->label_digests(i++);
      const auto found = listed.find(index);
      if (unlisted.Touches({index, index + 1}) ||
          (found != listed.end() &&
           (found->second.size() > 1 || !IsLabelAsAssumed(digest, *found->second.begin()))))
        return false;
    }
    return true;
  };
  if (std::ranges::all_of(assumptions, holds)) return {};
  return {Code::kInvalidArgument,
          "one part of this commit writes labels that another's values may not have, so nothing "
          "was committed; commit the new labels first"};
}

// Thousands of tickets need one condition on each array's withdrawals.
void MergeWithdrawalConditions(std::vector<pb::Edit>& edits) {
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::string>, pb::Edit::ExpectShape> merged;
  for (pb::Edit& edit : edits) {
    const pb::Edit::ExpectShape& expected = edit.expect_shape();
    if (expected.steps_stop() == 0) continue;
    pb::Edit::ExpectShape& all =
        merged[{expected.array(), expected.last_withdrawal(), KeyOfBasis(expected.basis())}];
    all.set_array(expected.array());
    all.set_last_withdrawal(expected.last_withdrawal());
    all.set_steps_stop(std::max(all.steps_stop(), expected.steps_stop()));
    if (!expected.has_basis()) continue;
    if (!all.has_basis()) *all.mutable_basis() = expected.basis();
    JoinBases(expected.basis(), *all.mutable_basis());
    edit.mutable_expect_shape()->clear_basis();
  }
  // The labels and ends stay, since ranks that one node has combined meet the others later.
  std::erase_if(edits, [](const pb::Edit& edit) {
    return edit.expect_shape().has_last_withdrawal() && edit.expect_shape().labels_stop() == 0 &&
           edit.expect_shape().ends_size() == 0 && !edit.expect_shape().has_grown_from() &&
           edit.expect_shape().label_indices_size() == 0;
  });
  for (const auto& [key, expected] : merged)
    *edits.emplace_back().mutable_expect_shape() = expected;
}

// Ranks often all write the same times.
void MergeTimes(std::vector<pb::Change>& parts, pb::Change& change) {
  google::protobuf::RepeatedPtrField<pb::StepTimes> all;
  std::map<std::uint64_t, std::string> last_told;
  const auto take = [&](pb::Change& from) {
    for (const pb::StepTimes& told : from.times()) {
      const std::string bytes = told.SerializeAsString();
      if (std::exchange(last_told[told.array()], bytes) != bytes) *all.Add() = told;
    }
    from.clear_times();
  };
  std::ranges::for_each(parts, take);
  take(change);
  change.mutable_times()->Swap(&all);
}

}  // namespace

Status AddParts(std::vector<pb::Change> parts, pb::Change& change) {
  UPWELL_TRY(CheckEndsAgree(parts, change));
  UPWELL_TRY(CheckNewStepsAgree(parts, change));
  std::vector<pb::Edit> edits = MergeEdits(parts);
  KeepLargestExtents(edits);
  edits.insert(edits.end(), change.edits().begin(), change.edits().end());
  UPWELL_TRY(CheckAppendsAgree(edits));
  UPWELL_TRY(CheckLabelsAgree(parts, change));
  UPWELL_TRY(CheckAssumedLabels(edits));
  MergeWithdrawalConditions(edits);
  MergeTimes(parts, change);
  for (pb::Change& part : parts) {
    part.clear_edits();
    if (IdOf(part) != WriteId{}) *change.add_prepared() = std::move(part);
  }
  // Conditions speak of the arrays before the commit, which a part may have grown or described.
  const auto is_condition = [](const pb::Edit& edit) {
    const pb::Edit::SetAttributes& described = edit.set_attributes();
    return edit.has_expect_shape() ||
           (described.array() != 0 && described.set().empty() && described.erase().empty());
  };
  change.clear_edits();
  for (const bool conditions : {true, false}) {
    for (const pb::Edit& edit : edits) {
      if (is_condition(edit) == conditions) *change.add_edits() = edit;
    }
  }
  return {};
}

std::int64_t CountStoredLabels(const RangeSet& unwritten, std::int64_t length, const Range& span) {
  const std::int64_t start = std::max<std::int64_t>(span.start, 0);
  const std::int64_t stop = std::min(span.stop, length);
  return start < stop ? stop - start - unwritten.CountIn(start, stop) : 0;
}

bool HasGotLabels(const ArrayEntry& coordinate, const pb::Edit::ExpectShape& assumed) {
  return assumed.has_stored_labels() &&
         assumed.stored_labels() !=
             CountStoredLabels(coordinate.steps.unwritten, coordinate.spec.shape[0],
                               {assumed.judged_start(), assumed.judged_stop()});
}

Status CheckNoLabelsCame(const Catalog& catalog, const pb::Change& change) {
  for (const pb::Edit& edit : change.edits()) {
    if (!edit.expect_shape().has_stored_labels()) continue;
    const auto array = catalog.Find(ArrayId{edit.expect_shape().array()});
    if (!array || !HasGotLabels(*array, edit.expect_shape())) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' has got labels since a part that assumes some was made, so nothing was "
                 "committed; make the parts again",
                 array->spec.name);
  }
  return {};
}

void ForgetListedLabels(pb::Change& change) {
  const auto is_assumption = [](const pb::Edit& edit) {
    const pb::Edit::ExpectShape& list = edit.expect_shape();
    return (list.labels_stop() == 0 && list.label_indices_size() > 0) || IsOnlyForAssumptions(list);
  };
  auto& edits = *change.mutable_edits();
  edits.erase(std::remove_if(edits.begin(), edits.end(), is_assumption), edits.end());
  for (pb::Edit& edit : *change.mutable_edits()) {
    if (!edit.has_expect_shape()) continue;
    edit.mutable_expect_shape()->clear_label_indices();
    edit.mutable_expect_shape()->clear_label_digests();
    edit.mutable_expect_shape()->clear_label_runs();
    edit.mutable_expect_shape()->clear_cut_by();
    edit.mutable_expect_shape()->clear_ends();
    edit.mutable_expect_shape()->clear_counts_steps();
    edit.mutable_expect_shape()->clear_grown_from();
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

Status TicketWasGivenUp() {
  return {Code::kTimedOut,
          "a ticket was given up, as held parts filled a node's disk while other writers waited; "
          "prepare the parts again, and commit fewer at once",
          Cause::kTicketUsed};
}

bool WritesCells(const pb::Change& change) {
  return !change.parts().empty() || !change.prepared().empty() || !change.prepared_ids().empty();
}

}  // namespace upwell
