#include "client/write/part_conditions.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "base/bytes.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/write/change.h"
#include "grid/labels.h"
#include "log/datasets/ticket_rules.h"
#include "log/records/label_digests.h"
#include "log/state/catalog_rules.h"
#include "log/state/prepared.h"

namespace upwell {
namespace {

using Tile = pb::Edit::ExpectShape;
using Writes = std::vector<const BoxWrite*>;

constexpr std::size_t kConditionsMadeAtOnce = 32;
// So many cost less to list unasked than it costs to ask for them, or whether they are labels.
constexpr std::int64_t kFewLabels = 1 << 10;

bool IsNamedAfterFirstDim(const ArraySpec& spec) {
  return !spec.scalar && spec.name.ends_with("/" + spec.dims[0]);
}

// To the log, it always holds.
Tile& AddNote(std::uint64_t array, pb::Change& change) {
  Tile& out = *change.add_edits()->mutable_expect_shape();
  out.set_array(array);
  out.set_last_withdrawal(UINT64_MAX);
  return out;
}

std::int64_t CountOf(const Writes& writes) {
  std::int64_t count = 0;
  for (const BoxWrite* write : writes) count += write->box[0].count();
  return count;
}

// Whether all its writes to the array were compared with the stored labels, and change none.
bool KeepsStoredLabels(const Transaction& transaction, std::uint64_t array) {
  for (std::size_t at = 0; at < transaction.writes.size(); ++at) {
    if (transaction.writes[at].array != array) continue;
    const auto compared = transaction.compared.find(at);
    if (compared == transaction.compared.end() || compared->second.differing.rank() > 0)
      return false;
  }
  return true;
}

bool BringsNewLabels(const Transaction& transaction, const ArrayInfo& coordinate) {
  return !coordinate.unwritten.empty() ||
         std::ranges::any_of(transaction.edits, [&](const Edit& edit) {
           const auto* take = std::get_if<edit::Take>(&edit);
           return take != nullptr && take->array == coordinate.id;
         });
}

// Empty if they write parts of words, as classic netCDF spells each label in a row.
LabelList LabelsWritten(const Writes& writes, const ArrayInfo& coordinate) {
  std::int64_t width = coordinate.cell_bytes;
  for (const std::int64_t length : std::span(coordinate.spec.shape).subspan(1)) width *= length;
  LabelList labels;
  for (const BoxWrite* write : std::views::reverse(writes)) {  // A later write wins.
    const Range& range = write->box[0];
    if (std::ssize(write->cells) != range.count() * width) return {};
    for (std::int64_t i = 0; i < range.count(); ++i) {
      const auto label = write->cells.subspan(i * width, width);
      labels.emplace_back(range.start + i * range.step, LabelDigest(coordinate.spec.dtype, label));
    }
  }
  std::ranges::stable_sort(labels, {}, &LabelList::value_type::first);
  labels.erase(std::ranges::unique(labels, {}, &LabelList::value_type::first).begin(),
               labels.end());
  return labels;
}

LabelList LabelsAssumed(const AssumedLabels& assumed, std::string_view dtype) {
  const auto cells = std::as_bytes(std::span(assumed.cells));
  const std::size_t width = cells.size() / assumed.indices.size();
  LabelList labels;
  for (const std::int64_t index : assumed.indices)
    labels.emplace_back(index, LabelDigest(dtype, cells.subspan(width * labels.size(), width)));
  std::ranges::sort(labels);
  labels.erase(std::ranges::unique(labels).begin(), labels.end());
  return labels;
}

// Tells of one part's labels, as log/records/label_digests.h describes.
class LabelNotes {
 public:
  // `asked` is null until the committer has asked.
  LabelNotes(Client& client, const Transaction& transaction, const AskedCuts* asked)
      : client_(client), transaction_(transaction), asked_(asked) {}

  void AddIndex(const Writes& writes, const ArrayInfo& coordinate, Tile& out) const {
    for (const BoxWrite* write : writes) {
      out.set_labels_digest(Checksum(fmt::format("{} {} {}", out.labels_digest(),
                                                 ToString(write->box), Checksum(write->cells))));
    }
    const auto is_whole = [&](const BoxWrite* write) {
      return write->box[0] == Range{0, coordinate.spec.shape[0]};
    };
    // Every rank may write the whole coordinate again at every step, and those need no lists.
    const bool matters =
        !KeepsStoredLabels(transaction_, coordinate.id) || std::ranges::none_of(writes, is_whole);
    AddWritten(writes, coordinate, matters && MayList(CountOf(writes)), out);
  }

  // Another part's values may go by any array with one entry for each index, such as the numbers of
  // stations. Most such arrays hold data.
  Task<Status> AddOthers(pb::Change& change) const {
    std::map<ArrayId, Writes> arrays;
    for (const BoxWrite& write : transaction_.writes) {
      if (!write.cells.empty() && write.box.rank() <= 2)
        arrays[ArrayId{write.array}].push_back(&write);
    }
    std::map<std::string, std::set<std::string>> labels;  // By group.
    for (const auto& [id, writes] : arrays) {
      const auto known = client_.view().FindArray(id);
      if (!known) continue;
      const auto facts = known->facts();
      const ArraySpec& spec = facts->entry.spec;
      const auto is_new = [&](const BoxWrite* write) {
        return write->box[0].stop > spec.shape[0] || BringsNewLabels(transaction_, facts->info);
      };
      const std::string group = ParentOf(spec.name);
      if (spec.scalar || (spec.shape.size() > 1 && spec.dtype != "S1") || group.empty() ||
          IsNamedAfterFirstDim(spec) || std::ranges::none_of(writes, is_new)) {
        continue;
      }
      const auto& share = transaction_.share;
      const bool is_assumed =
          std::ranges::count(transaction_.assumed_labels, Raw(id), &AssumedLabels::coordinate) > 0;
      bool lists = is_assumed ? MayList(CountOf(writes))
                              : CountOf(writes) <= kFewLabels && !(share && share->rank > 0);
      if (!lists && !share) {  // Nobody can ask a ticket later.
        if (!labels.contains(group)) labels[group] = co_await LabelsIn(group);
        lists = labels.at(group).contains(spec.name);
      }
      AddWritten(writes, facts->info, lists, AddNote(Raw(id), change));
    }
    co_return Status();
  }

  // As lists without a span. One that is not listed gives only its two ends.
  Task<Status> AddAssumed(pb::Change& change) const {
    const auto& all = transaction_.assumed_labels;
    for (auto assumed = all.begin(); assumed != all.end(); ++assumed) {
      if (assumed->indices.empty() || std::find(all.begin(), assumed, *assumed) != assumed)
        continue;
      auto known = client_.view().FindArray(ArrayId{assumed->coordinate});
      if (!known || asked_ != nullptr) {
        UPWELL_CO_LET(fetched, co_await RefreshArray(client_, ArrayId{assumed->coordinate}));
        known = std::move(fetched);
      }
      const auto facts = known->facts();
      // Labels that it writes as they are stored need no comparison: any others would relabel.
      if (!assumed->stored_count && IsNamedAfterFirstDim(facts->entry.spec) &&
          KeepsStoredLabels(transaction_, assumed->coordinate)) {
        continue;
      }
      const LabelList labels = LabelsAssumed(*assumed, facts->entry.spec.dtype);
      Tile& out = AddNote(assumed->coordinate, change);
      if (transaction_.share) AddRuns(labels, out);
      if (MayList(std::ssize(labels)) || CutsOf(out) != nullptr) {
        AddList(labels, out);
      } else {
        out.add_label_indices(labels.front().first);
        out.add_label_indices(labels.back().first);
      }
      if (!transaction_.share || !assumed->stored_count) continue;
      out.set_judged_start(labels.front().first);
      out.set_judged_stop(labels.back().first + 1);
      out.set_stored_labels(*assumed->stored_count);
      if (asked_ != nullptr && HasGotLabels(facts->entry, out))
        co_return ShapeChanged(facts->entry);
    }
    co_return Status();
  }

 private:
  // The lists of tickets reach no node.
  bool MayList(std::int64_t count) const { return !transaction_.share || count <= kFewLabels; }

  const pb::LabelCuts* CutsOf(const Tile& tile) const {
    if (asked_ == nullptr) return nullptr;
    const auto cuts = std::ranges::find(*asked_, tile.array(), &pb::LabelCuts::array);
    return cuts == asked_->end() ? nullptr : &*cuts;
  }

  // Where it cannot tell, the commit refuses whatever would need the lists.
  Task<std::set<std::string>> LabelsIn(std::string group) const {
    const auto listing = co_await List(client_, std::move(group), {}, 1);
    if (!listing.ok()) co_return std::set<std::string>();
    DatasetSpec dataset{.groups = listing->groups};
    for (const ArrayInfo& array : listing->arrays) dataset.arrays.push_back(array.spec);
    co_return AllLabels(dataset);
  }

  // One span for all the writes, which may overlap each other.
  void AddWritten(const Writes& writes, const ArrayInfo& coordinate, bool lists, Tile& out) const {
    out.set_labels_start(INT64_MAX);
    for (const BoxWrite* write : writes) {
      const Range& run = write->box[0];
      out.set_labels_start(std::min(out.labels_start(), run.start));
      out.set_labels_stop(std::max(out.labels_stop(), run.stop));
      if (transaction_.share) AddRun(run, out);
    }
    if (lists || CutsOf(out) != nullptr) AddList(LabelsWritten(writes, coordinate), out);
  }

  static void AddRun(const Range& run, Tile& out) {
    for (const std::int64_t number : {run.start, run.stop, run.count() > 1 ? run.step : 1})
      out.add_label_runs(number);
  }

  // Gaps that do not repeat make runs of their own, or they would lengthen the period of the cuts.
  static void AddRuns(const LabelList& labels, Tile& out) {
    const std::int64_t first = labels.front().first;
    std::int64_t step = 0;
    for (const auto& [index, digest] : labels) step = std::gcd(step, index - first);
    Range run{first, first + 1, std::max<std::int64_t>(step, 1)};
    for (const auto& [index, digest] : labels) {
      if (index >= run.stop + run.step) AddRun(std::exchange(run, {index, 0, run.step}), out);
      run.stop = index + 1;
    }
    AddRun(run, out);
  }

  void AddList(LabelList labels, Tile& out) const {
    if (const pb::LabelCuts* cuts = CutsOf(out)) {
      labels = ByStretch(labels, *cuts);
      out.set_cut_by(cuts->digest());
    }
    for (const auto& [index, digest] : labels) {
      out.add_label_indices(index);
      out.add_label_digests(digest);
    }
  }

  Client& client_;
  const Transaction& transaction_;
  const AskedCuts* asked_;
};

void NoteEnds(const Transaction& transaction, pb::Change& change) {
  for (const Edit& edit : transaction.edits) {
    const auto* expected = std::get_if<edit::ExpectShape>(&edit);
    if (expected == nullptr || (expected->ends.empty() && !expected->grown_from)) continue;
    Tile& out = AddNote(expected->array, change);
    out.mutable_ends()->Assign(expected->ends.begin(), expected->ends.end());
    out.set_counts_steps(expected->counts_steps);
    if (expected->grown_from) out.set_grown_from(*expected->grown_from);
  }
}

Task<Status> AddConditionsOfPart(Client& client, const Transaction& transaction, bool is_ticket,
                                 const AskedCuts* asked, pb::Change& change) {
  const LabelNotes notes(client, transaction, asked);
  struct Uses {
    Writes writes;
    std::int64_t published_stop = 0;
  };
  std::map<ArrayId, Uses> arrays;
  for (const BoxWrite& write : transaction.writes) {
    const auto known = client.view().FindArray(ArrayId{write.array});
    const bool may_label = !known || IsNamedAfterFirstDim(known->facts()->entry.spec);
    if (!write.cells.empty() && (is_ticket || may_label))
      arrays[ArrayId{write.array}].writes.push_back(&write);
  }
  for (const Edit& edit : transaction.edits) {
    const auto* publish = std::get_if<edit::Publish>(&edit);
    // What is published only if written claims nothing, and may be a late variable that has gone.
    if (publish == nullptr || !is_ticket || publish->if_written) continue;
    std::int64_t& stop = arrays[ArrayId{publish->array}].published_stop;
    stop = std::max(stop, publish->step + publish->count);
  }
  NoteEnds(transaction, change);
  std::vector<std::pair<ArrayId, pb::Edit::ExpectShape*>> conditions;
  conditions.reserve(arrays.size());
  for (const auto& [id, uses] : arrays)
    conditions.emplace_back(id, change.add_edits()->mutable_expect_shape());
  const Status made = co_await ForEach(
      conditions.size(), kConditionsMadeAtOnce, [&](std::size_t i) -> Task<Status> {
        const ArrayId id = conditions[i].first;
        pb::Edit::ExpectShape& out = *conditions[i].second;
        UPWELL_CO_LET(known, co_await RefreshArray(client, id));
        const auto facts = known->facts();
        const Uses& uses = arrays.at(id);
        out.set_array(Raw(id));
        out.set_last_withdrawal(Raw(facts->entry.steps.LastWithdrawal(INT64_MAX)));
        if (is_ticket) {
          std::int64_t stop = uses.published_stop;
          std::vector<Box> boxes;
          for (const BoxWrite* write : uses.writes)
            stop = std::max(stop, boxes.emplace_back(write->box)[facts->info.order_dim].stop);
          out.set_steps_stop(stop);
          if (!boxes.empty()) DescribeTicket(facts->entry, boxes, *out.mutable_basis());
        }
        if (IsNamedAfterFirstDim(facts->entry.spec) && !uses.writes.empty())
          notes.AddIndex(uses.writes, facts->info, out);
        co_return Status();
      });
  UPWELL_CO_TRY(made);
  UPWELL_CO_TRY(co_await notes.AddOthers(change));
  co_return co_await notes.AddAssumed(change);
}

}  // namespace

Task<Status> AddPartConditions(Client& client, const Transaction& transaction, bool is_ticket,
                               pb::Change& change) {
  return AddConditionsOfPart(client, transaction, is_ticket, nullptr, change);
}

Task<Status> RevisePartConditions(Client& client, const Transaction& transaction,
                                  const AskedCuts& cuts, pb::Change& change) {
  auto& edits = *change.mutable_edits();
  const auto is_note = [](const pb::Edit& edit) {
    return edit.expect_shape().has_last_withdrawal();
  };
  edits.erase(std::remove_if(edits.begin(), edits.end(), is_note), edits.end());
  return AddConditionsOfPart(client, transaction, /*is_ticket=*/false, &cuts, change);
}

}  // namespace upwell
