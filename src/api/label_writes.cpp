#include "api/label_writes.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "api/step_labels.h"
#include "base/range_set.h"
#include "base/scope.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "grid/step_signs.h"
#include "log/datasets/relabelling.h"
#include "log/datasets/step_rules.h"
#include "log/records/region_lists.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

constexpr std::size_t kComparisonsAtOnce = 128;

// A variable may have withdrawn a step whose label is still published.
Task<Result<RangeSet>> WithdrawnUnder(Client& client, const ArrayInfo& coordinate) {
  RangeSet withdrawn = RangeSet::Of(coordinate.withdrawn);
  const auto listing = co_await List(client, ParentOf(coordinate.spec.name));
  if (listing.code() == Code::kPermissionDenied) co_return withdrawn;
  UPWELL_CO_TRY(listing);
  for (const GroupSteps& run : GroupSteps::Along(*listing, coordinate.spec.order).Runs()) {
    // A member with times of its own has no cells under these.
    if (std::ranges::count(run.arrays(), coordinate.id, &ArrayInfo::id) == 0) continue;
    for (const Range& steps : run.withdrawn()) withdrawn.Add(steps.start, steps.stop);
  }
  co_return withdrawn;
}

// Whether the write changes the label of a step, which cells may have been written under.
Task<Result<bool>> ChangesSteps(Client& client, const ArrayInfo& info, const BoxWrite& write,
                                std::span<const std::byte> cells) {
  const RangeSet unwritten = RangeSet::Of(info.unwritten);
  const Range& steps = write.box[0];
  std::optional<RangeSet> withdrawn;
  const std::vector<StepLabel> stored = ParseLabels(info, cells);
  const std::vector<StepLabel> given = ParseLabels(info, write.cells);
  for (std::int64_t i = 0; i < std::ssize(stored); ++i) {
    const Range step{steps.start + i * steps.step, steps.start + i * steps.step + 1};
    if (unwritten.Touches(step) || !IsPresent(stored[i]) || stored[i] == given[i]) continue;
    if (!withdrawn) {
      UPWELL_CO_LET(in_group, co_await WithdrawnUnder(client, info));
      withdrawn = std::move(in_group);
    }
    if (withdrawn->Touches(step)) co_return RelabelsWithdrawnStep(info.spec, stored[i]);
  }
  co_return withdrawn.has_value();
}

// A cell that holds fill has no label yet, unless the fill is zero and the cell was surely written.
bool OverwritesValues(const ArrayEntry& array, const BoxWrite& write,
                      std::span<const std::byte> stored) {
  const std::size_t width = array.layout->cell_bytes();
  std::string fill = array.spec.fill_value;
  fill.resize(width);
  bool has_whole_steps = true;
  for (int axis = 0; axis < write.box.rank(); ++axis) {
    if (axis != array.layout->order_dim && write.box[axis].count() != array.spec.shape[axis])
      has_whole_steps = false;
  }
  const bool fill_counts =
      fill == std::string(width, '\0') &&
      (has_whole_steps || array.published.Touches(write.box[array.layout->order_dim]));
  for (std::size_t at = 0; at < stored.size(); at += width) {
    if (std::memcmp(&stored[at], &write.cells[at], width) != 0 &&
        (fill_counts || std::memcmp(&stored[at], fill.data(), width) != 0)) {
      return true;
    }
  }
  return false;
}

// `stored` has the write's first cells. The others differ, and so do those of unwritten steps,
// since a first write raises no generation.
Box DifferingCells(const ArrayEntry& array, const BoxWrite& write,
                   std::span<const std::byte> stored) {
  const std::size_t width = array.layout->cell_bytes();
  const Range& steps = write.box[array.layout->order_dim];
  const bool has_unwritten = array.steps.unwritten.Touches(steps);
  Box hull;
  for (std::size_t at = 0; at < write.cells.size(); at += width) {
    const bool is_same =
        at < stored.size() && std::memcmp(&stored[at], &write.cells[at], width) == 0;
    if (is_same && !has_unwritten) continue;
    Box cell = write.box;
    auto left = static_cast<std::int64_t>(at / width);
    for (int dim = cell.rank() - 1; dim >= 0; left /= write.box[dim--].count()) {
      const std::int64_t index = cell[dim].start + left % cell[dim].count() * cell[dim].step;
      cell[dim] = {index, index + 1};
    }
    if (!is_same || array.steps.unwritten.Touches(cell[array.layout->order_dim]))
      hull = hull.rank() == 0 ? cell : HullOfBoth(hull, cell);
  }
  return hull;
}

struct LabelWrite {
  std::size_t place = 0;  // Among the transaction's writes.
  std::shared_ptr<Reader> reader;
  bool may_relabel = false;  // Otherwise its append says so, or the first rank does.
  std::optional<LabelComparison> compared = {};
  bool relabels = false;
};

Task<Status> CompareLabelWrite(Client& client, const BoxWrite& write, LabelWrite& found) {
  const auto facts = found.reader->array()->facts();
  const ArrayEntry& entry = facts->entry;
  const ArraySpec& spec = facts->info.spec;
  if (GoesToNewSteps(write, entry)) co_return Status();
  const bool is_coordinate = IsCoordinate(spec, spec.order);
  Box box = write.box;
  box[0].stop = std::min(box[0].stop, spec.shape[0]);
  // Its commit may grow the array, or else says what is wrong with the write.
  if (!entry.Admits(box).ok()) {
    found.relabels = found.may_relabel && !is_coordinate;
    co_return Status();
  }
  std::vector<std::byte> stored(box.cell_count() * facts->info.cell_bytes);
  const Status read = (co_await Read(client, *found.reader, {&box, 1}, stored)).status();
  const bool dates_steps = found.may_relabel && (is_coordinate || IsOtherTime(spec, spec.order));
  // Writing lost cells again is the way to mend them.
  if (read.code() == Code::kDataLoss &&
      !(dates_steps && RangeSet::Of(facts->info.withdrawn).Touches(box[0]))) {
    found.relabels = found.may_relabel;
    co_return Status();
  }
  UPWELL_CO_TRY(read);
  found.compared = {Raw(entry.generation()), DifferingCells(entry, write, stored)};
  found.relabels = found.may_relabel && !is_coordinate && OverwritesValues(entry, write, stored);
  const bool has_whole_words = box.rank() == 1 || box[1].count() == spec.shape[1];
  if (dates_steps && has_whole_words && (is_coordinate || found.relabels)) {
    UPWELL_CO_LET(changes, co_await ChangesSteps(client, facts->info, write, stored));
    found.relabels |= changes;
  }
  co_return Status();
}

// What a transaction's appends say of an array.
struct Appended {
  bool is_taken = false;
  bool grows = false;
  std::optional<Version> shape_version;
};

std::map<std::uint64_t, Appended> AppendedBy(const Transaction& transaction) {
  std::map<std::uint64_t, Appended> arrays;
  for (const Edit& edit : transaction.edits) {
    if (const auto* take = std::get_if<edit::Take>(&edit)) arrays[take->array].is_taken = true;
    if (const auto* resize = std::get_if<edit::Resize>(&edit)) arrays[resize->array].grows = true;
    if (const auto* expected = std::get_if<edit::ExpectShape>(&edit))
      arrays[expected->array].shape_version = Version{expected->shape_version};
  }
  return arrays;
}

bool IsWellFormed(const BoxWrite& write, const ArrayEntry& array) {
  const std::int64_t cell_bytes = array.layout->cell_bytes();
  return write.box.rank() == array.layout->rank && !write.cells.empty() &&
         std::ranges::all_of(
             write.box, [](const Range& range) { return range.step > 0 && range.start >= 0; }) &&
         std::ssize(write.cells) % cell_bytes == 0 &&
         std::ssize(write.cells) / cell_bytes == write.box.cell_count();
}

}  // namespace

Task<Result<std::optional<Transaction>>> CompareLabelWrites(Client& client, NamedLabels& named,
                                                            const Transaction& transaction) {
  std::map<std::uint64_t, Appended> appends = AppendedBy(transaction);
  const bool is_further_rank = transaction.share && transaction.share->rank > 0;
  std::map<std::uint64_t, std::shared_ptr<Reader>> readers;
  std::vector<std::uint64_t> opened;
  std::vector<LabelWrite> found;
  for (std::size_t place = 0; place < transaction.writes.size(); ++place) {
    const BoxWrite& write = transaction.writes[place];
    const auto appended = appends.find(write.array);
    const bool is_appended = appended != appends.end() && appended->second.is_taken;
    auto known = client.view().FindArray(ArrayId{write.array});
    if (!known && is_appended && appended->second.grows) continue;
    if (!known) {
      UPWELL_CO_LET(fetched, co_await RefreshArray(client, ArrayId{write.array}));
      known = fetched;
    }
    const auto facts = known->facts();
    const ArrayEntry& entry = facts->entry;
    if (entry.spec.name.find('/') == std::string::npos || !IsWellFormed(write, entry)) continue;
    // An append overwrites only withdrawn steps, and to withdraw them changes the shape's version.
    if (is_appended && GoesToNewSteps(write, entry) &&
        (appended->second.grows || appended->second.shape_version <= entry.shape_version)) {
      continue;
    }
    const bool is_coordinate = IsCoordinate(entry.spec, entry.spec.order);
    bool is_label = is_coordinate;
    if (!is_coordinate) {
      UPWELL_CO_LET(is_named, co_await named.IsLabel(client, write, entry, is_further_rank));
      is_label = is_named;
    }
    // The log guards a clock by itself. Comparing spares its readers the dates that stay the same.
    const bool may_redate =
        MayDateSteps(entry) &&
        (is_appended || WithdrawnSteps(entry).Touches(write.box[0]) ||
         (!GoesToNewSteps(write, entry) && SeemsToBeClock(facts->info.spec, entry.spec.order)));
    if (!is_label && !may_redate) continue;
    if (readers.emplace(write.array, nullptr).second) opened.push_back(write.array);
    const bool may_relabel = is_label && !is_appended && (is_coordinate || !is_further_rank);
    found.push_back({place, nullptr, may_relabel});
  }
  const auto open = [&](std::size_t i) -> Task<Status> {
    UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{opened[i]}));
    readers.at(opened[i]) = std::move(reader);
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ForEach(opened.size(), kComparisonsAtOnce, open));  // They share barriers.
  for (LabelWrite& write : found) write.reader = readers.at(transaction.writes[write.place].array);
  UPWELL_CO_TRY(co_await ForEach(found.size(), kComparisonsAtOnce, [&](std::size_t i) {
    return CompareLabelWrite(client, transaction.writes[found[i].place], found[i]);
  }));
  std::optional<Transaction> noted;
  std::set<std::uint64_t> relabelled;
  for (const LabelWrite& write : found) {
    if (!noted && (write.compared || write.relabels)) noted = transaction;
    if (write.compared) noted->compared.emplace(write.place, *write.compared);
    const std::uint64_t array = transaction.writes[write.place].array;
    if (write.relabels && relabelled.insert(array).second)
      noted->edits.emplace_back(edit::Take{.array = array, .relabels = true});
  }
  co_return noted;
}

}  // namespace upwell
