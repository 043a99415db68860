#include "api/cycles.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <regex>

#include "base/status.h"
#include "client/cluster/metadata.h"
#include "grid/labels.h"
#include "grid/reference.h"
#include "log/catalog_rules.h"
#include "log/windows.h"

namespace upwell {
namespace {

// Another client may delete the same cycles meanwhile.
constexpr int kExpiryTries = 3;
// Each cycle takes a few round trips, and the model waits for them all.
constexpr std::size_t kCyclesReadAtOnce = 16;

// Year, month, day, hour, minute and second, in any calendar.
using CycleDate = std::array<int, 6>;

struct Cycle {
  std::string name;
  std::string reference;
  std::vector<edit::SetAttributes> kept;  // They erase the marks of restores anywhere in it.
  Listing contents;
  std::string dim;
  bool published = false;
  bool may_begin_later = false;     // Some series of it has no date yet.
  std::optional<CycleDate> begins;  // At its first published step.
  std::optional<CycleDate> origin;  // At step 0.
  std::optional<CycleDate> named;
  std::set<std::string> variables;  // Those that have begun, as `VariablesIn` names them.
  std::set<std::string> dating;     // Those of them that gave `begins`.
  std::map<std::string, std::set<std::string>> unbegun;  // The variables of each other series.
  // Its variables, but no labels, by their order and by whether they have published.
  std::map<std::pair<std::string, bool>, std::set<std::string>> kinds;
};

// Takes what `Calendar::Format` gives.
std::optional<CycleDate> ParseCycleDate(const std::string& text) {
  if (text.empty()) return std::nullopt;
  CycleDate date{};
  std::size_t field = 0;
  for (const auto& digits :
       std::vector<std::string>(absl::StrSplit(text, absl::ByAnyChar("-T:"), absl::SkipEmpty()))) {
    std::ignore = absl::SimpleAtoi(digits, &date.at(field++));
  }
  if (text.starts_with('-')) date[0] = -date[0];
  return date;
}

// Only a date with the year first. Two digits that stand apart after it may number a member, so
// they count as the hour only if they are marked as one, or if nothing else dates the cycle.
std::optional<CycleDate> DateInName(const std::string& name, bool has_dates) {
  static const auto& kDay =
      *new std::regex(R"((?:\D*\d+\D+|\D*)(\d{4})[-_.]?(\d\d)[-_.]?(\d\d))"
                      R"((?:([-_. ]?[Tt]?)(\d\d)(?::?(\d\d))?(?::?(\d\d))?([ZzHh]?))?(?:\D.*)?)");
  static const auto& kMonth = *new std::regex(R"(\D*(\d{4})[-_.](\d\d)\D*)");
  std::smatch match;
  if (!std::regex_match(name, match, kDay) && !std::regex_match(name, match, kMonth)) return {};
  const auto number = [&match](int i) { return match[i].matched ? std::stoi(match[i]) : 0; };
  CycleDate date{number(1), number(2), number(3)};
  if (date[1] < 1 || date[1] > 12 || date[2] > 31) return {};
  const std::string mark = match[4];
  const bool is_hour = !has_dates || mark.empty() || mark.find_first_of("Tt") != mark.npos ||
                       match[6].matched || match[8].length() > 0;
  if (is_hour && number(5) < 24)
    date = {date[0], date[1], date[2], number(5), number(6), number(7)};
  return date;
}

// The group's children that are not hidden and have a number in their names.
std::vector<Cycle> NumberedChildren(const Listing& listing) {
  std::map<std::string, Cycle> children;
  const std::size_t start = listing.name.size() + 1;
  const auto child_of = [&](const std::string& name) -> Cycle& {
    return children[name.substr(start, name.find('/', start) - start)];
  };
  const auto is_child = [start](const std::string& name) {
    return name.find('/', start) == std::string::npos;
  };
  for (const auto& [name, attributes] : listing.groups) {
    if (name == listing.name) continue;
    Cycle& child = child_of(name);
    child.contents.groups[name] = attributes;
    const std::string reference = Reference{name, listing.group_ids.at(name)}.Text();
    if (attributes.contains(kKeptKey))
      child.kept.push_back({.group = reference, .erase = {kKeptKey}});
    if (is_child(name)) child.reference = reference;
  }
  for (const ArrayInfo& array : listing.arrays) {
    Cycle& child = child_of(array.spec.name);
    child.contents.arrays.push_back(array);
    if (array.spec.attributes.contains(kKeptKey))
      child.kept.push_back({.array = array.id, .erase = {kKeptKey}});
    if (!is_child(array.spec.name)) continue;
    const bool takes_references = listing.reference != listing.name;
    child.reference = Reference{array.spec.name, takes_references ? array.id : 0}.Text();
  }
  std::vector<Cycle> numbered;
  for (auto& [name, child] : children) {
    if (name.starts_with('.') || name.find_first_of("0123456789") == std::string::npos) continue;
    numbered.emplace_back(std::move(child)).name = name;
  }
  return numbered;
}

// By their paths within the cycle, with a zero for each number in the name of their group.
std::set<std::string> VariablesIn(const Cycle& cycle, const std::vector<ArrayInfo>& arrays,
                                  bool for_unpublished) {
  std::set<std::string> paths;
  for (const ArrayInfo& array : arrays) {
    if (array.published.empty() && !for_unpublished) continue;
    const std::string path = array.spec.name.substr(PlainName(cycle.reference).size());
    paths.insert(CyclePattern(ParentOf(path)) + path.substr(ParentOf(path).size()));
  }
  return paths;
}

// Also those of the inner groups whose steps are their own.
std::map<std::string, std::vector<ArrayInfo>> EverySeries(Listing rest, const std::string& dim) {
  std::map<std::string, std::vector<ArrayInfo>> all;
  for (;;) {
    const GroupSteps steps = GroupSteps::Along(rest, dim);
    for (const auto& [group, arrays] : steps.Series()) {
      for (const ArrayInfo* array : arrays) all[group].push_back(*array);
    }
    // Variables that are all ordered otherwise have begun once they have published any row.
    const bool has_series = !steps.Series().empty();
    const std::set<std::uint64_t> labels =
        has_series ? std::set<std::uint64_t>() : LabelsOf(rest, dim);
    for (ArrayInfo array : steps.arrays()) {
      if (has_series || labels.contains(array.id)) continue;
      const std::vector<std::string>& dims = array.spec.dims;
      array.order_dim = static_cast<int>(std::ranges::find(dims, dim) - dims.begin());
      if (!array.published.empty()) array.published = {{0, array.spec.shape[array.order_dim]}};
      all[ParentOf(array.spec.name)].push_back(std::move(array));
    }
    std::set<std::uint64_t> taken;
    for (const ArrayInfo& array : steps.arrays()) taken.insert(array.id);
    if (taken.empty()) return all;
    std::erase_if(rest.arrays, [&](const ArrayInfo& array) { return taken.contains(array.id); });
  }
}

// Where inner groups differ, the latest date counts, so that a climatology beside the forecast
// never makes a cycle look old. The times of a step that is not published may be unwritten, so they
// are read only `for_unpublished`.
Status ReadDates(const Cluster& cluster, Cycle& cycle, bool for_unpublished) {
  const auto steps = GroupSteps::Of(cycle.contents);
  if (steps.ok()) cycle.dim = steps->dim();
  std::set<std::string> dated;  // One member stands for all that are named like it.
  std::set<std::string> awaited;
  DatasetSpec dataset{.groups = cycle.contents.groups};
  for (const ArrayInfo& array : cycle.contents.arrays) dataset.arrays.push_back(array.spec);
  const auto labels = LabelledArrays(dataset);
  for (const ArrayInfo& array : cycle.contents.arrays) {
    if (labels.contains(array.spec.name)) continue;
    cycle.kinds[{array.spec.order, !array.published.empty()}].merge(
        VariablesIn(cycle, {array}, /*for_unpublished=*/true));
  }
  for (auto& [group, arrays] : EverySeries(cycle.contents, cycle.dim)) {
    std::optional<std::int64_t> first;
    for (ArrayInfo& array : arrays) {
      if (labels.contains(array.spec.name)) array.published.clear();  // No coordinate begins one.
      if (!array.published.empty())
        first = std::min(first.value_or(INT64_MAX), array.published.front().start);
    }
    cycle.published |= first.has_value();
    const std::set<std::string> variables = VariablesIn(cycle, arrays, for_unpublished);
    cycle.variables.insert(variables.begin(), variables.end());
    if (!first) awaited.insert(CyclePattern(group));
    for (const ArrayInfo& array : arrays) {
      if (!first && !labels.contains(array.spec.name))
        cycle.unbegun[group].merge(VariablesIn(cycle, {array}, /*for_unpublished=*/true));
    }
    if ((!first && !for_unpublished) || dated.contains(CyclePattern(group))) continue;
    const std::int64_t length = arrays.front().spec.shape[arrays.front().order_dim];
    const bool is_later = first.value_or(0) > 0;
    const std::int64_t last = is_later ? *first : std::clamp(length - 1, 0L, 1L);
    const auto dates = cluster.DatesOf(group, steps->dim(), {0, last + 1, std::max(last, 1L)});
    if (dates.code() == Code::kInvalidArgument || dates.code() == Code::kOutOfRange ||
        dates.code() == Code::kDropped) {
      continue;
    }
    UPWELL_TRY(dates);
    if (last > 0 && dates->front() == dates->back()) {  // Both are fill.
      awaited.insert(CyclePattern(group));
      continue;
    }
    dated.insert(CyclePattern(group));
    cycle.origin = std::max(cycle.origin, ParseCycleDate(dates->front()));
    const auto begins = ParseCycleDate(is_later ? dates->back() : dates->front());
    if (begins > cycle.begins) cycle.dating.clear();
    if (begins && begins >= cycle.begins) cycle.dating.insert(variables.begin(), variables.end());
    cycle.begins = std::max(cycle.begins, begins);
  }
  cycle.may_begin_later = !std::ranges::includes(dated, awaited);
  cycle.named = DateInName(cycle.name, cycle.begins.has_value());
  return {};
}

// Passes over those whose names have dated them already.
Status ReadAllDates(const Cluster& cluster, std::vector<Cycle>& cycles, bool for_unpublished) {
  std::vector<std::future<Status>> readers;
  for (std::size_t first = 0; first < std::min(kCyclesReadAtOnce, cycles.size()); ++first) {
    readers.push_back(std::async(std::launch::async, [&, first]() -> Status {
      for (std::size_t i = first; i < cycles.size(); i += kCyclesReadAtOnce) {
        if (!cycles[i].named) UPWELL_TRY(ReadDates(cluster, cycles[i], for_unpublished));
      }
      return {};
    }));
  }
  for (auto& reader : readers) UPWELL_TRY(reader.get());
  return {};
}

// As an ensemble's members have, or a dataset's variables.
bool HaveSameDates(const Cycle& a, const Cycle& b) {
  if (a.named && b.named && a.named != b.named) return false;
  if (!a.begins || !b.begins || a.may_begin_later || b.may_begin_later) return a.named && b.named;
  return a.begins == b.begins || (a.origin && a.origin == b.origin);
}

bool HasRestarted(const Cycle& cycle) {
  return std::ranges::any_of(cycle.contents.arrays,
                             [](const ArrayInfo& array) { return array.restarts > 0; });
}

// Whether it has begun a variable that dates the other. If not, it may have only a climatology.
bool HasWhatDates(const Cycle& cycle, const Cycle& other) {
  return std::ranges::any_of(
      other.dating, [&](const std::string& name) { return cycle.variables.contains(name); });
}

// Whether they include a variable of each series that the cycle holds but has not published.
bool CoverUnbegun(const std::set<std::string>& variables, const Cycle& cycle) {
  return std::ranges::all_of(cycle.unbegun, [&](const auto& series) {
    return std::ranges::find_first_of(series.second, variables) != series.second.end();
  });
}

// Where no cycle publishes: whether `next` holds more than a grid, as far as `cycle` shows.
bool HoldsSeriesOf(const Cycle& next, const Cycle& cycle) {
  std::set<std::string> held;
  for (const auto& [group, variables] : next.unbegun)
    held.insert(variables.begin(), variables.end());
  return CoverUnbegun(held, cycle);
}

// Whether they include one of the cycle's variables that have the most dimensions, for each way in
// which those are ordered. A climatology's `time` hides a forecast that runs along `step`.
bool CoverFields(const std::set<std::string>& begun, const Cycle& cycle) {
  std::map<std::size_t, std::map<std::string, std::vector<ArrayInfo>>> by_rank;
  for (const ArrayInfo& array : cycle.contents.arrays)
    by_rank[array.spec.dims.size()][array.spec.order].push_back(array);
  return by_rank.empty() || std::ranges::all_of(by_rank.rbegin()->second, [&](const auto& alike) {
           const auto fields = VariablesIn(cycle, alike.second, /*for_unpublished=*/true);
           return std::ranges::find_first_of(fields, begun) != fields.end();
         });
}

// Whether `next` holds a variable of each kind in the cycle, and has published it if the cycle has.
bool CoversKinds(const Cycle& next, const Cycle& cycle) {
  return std::ranges::all_of(cycle.kinds, [&](const auto& kind) {
    const auto held =
        VariablesIn(next, next.contents.arrays, /*for_unpublished=*/!kind.first.second);
    return std::ranges::find_first_of(kind.second, held) != kind.second.end();
  });
}

// Whether `next` has begun more than what is static, as far as `cycle` shows what there is to
// begin.
bool MayReplace(const Cycle& next, const Cycle& cycle) {
  if (cycle.begins && next.begins > cycle.begins) return true;
  if (cycle.begins && !HasWhatDates(next, cycle)) return false;
  const auto begun = VariablesIn(next, next.contents.arrays, /*for_unpublished=*/false);
  // Dates from before the day in the cycle's name may be those of a climatology.
  if (next.begins && next.begins < cycle.named && !CoverFields(begun, cycle)) return false;
  // So may dates that both have.
  if (next.begins && next.begins == cycle.begins && !CoversKinds(next, cycle)) return false;
  // Its forecast may be whole though it is not published, or be about to be written again.
  const bool may_lack_forecast = cycle.begins || !cycle.published || HasRestarted(cycle);
  if (may_lack_forecast && next.begins <= cycle.named && !CoverUnbegun(begun, cycle)) return false;
  return next.variables == cycle.variables ||
         !std::ranges::includes(cycle.variables, next.variables);
}

// False also where nothing shows which is older.
bool IsOlder(const Cycle& a, const Cycle& b) {
  const Cycle& earlier = a.begins < b.begins ? a : b;
  if (a.begins && b.begins && a.begins != b.begins && !earlier.may_begin_later &&
      HasWhatDates(earlier, &earlier == &a ? b : a)) {
    // A restart may have given either another first time. Then their names must not disagree.
    const bool is_doubtful = (HasRestarted(a) || HasRestarted(b)) && a.named && b.named;
    return a.begins < b.begins && !(is_doubtful && b.named < a.named);
  }
  return a.named && b.named && a.named < b.named;
}

const Cycle* TwinOf(const Cycle& cycle, const std::vector<Cycle>& all) {
  const auto twin = std::ranges::find_if(
      all, [&](const Cycle& other) { return &other != &cycle && HaveSameDates(cycle, other); });
  return twin == all.end() ? nullptr : &*twin;
}

// Removes each cycle that has `keep` newer ones. Unless `all_count`, those must have published a
// step, so that a run which fails at its start pushes nothing out.
void RemoveOld(const std::vector<Cycle>& all, std::int64_t keep, bool all_count,
               const std::set<std::string>& spared, Transaction& transaction) {
  std::vector<const Cycle*> cycles;
  for (const Cycle& cycle : all) {
    if (TwinOf(cycle, all) == nullptr) cycles.push_back(&cycle);
  }
  for (const Cycle* cycle : cycles) {
    const auto is_newer = [&](const Cycle* other) {
      // The rows of a mask are published too.
      const bool has_steps = other->begins || other->dim == cycle->dim || !cycle->published;
      const bool counts = all_count ? HoldsSeriesOf(*other, *cycle)
                                    : other->published && has_steps && MayReplace(*other, *cycle);
      return counts && IsOlder(*cycle, *other);
    };
    if (!spared.contains(cycle->name) && std::ranges::count_if(cycles, is_newer) >= keep)
      transaction.edits.emplace_back(edit::Remove{cycle->reference});
  }
}

Status CheckAreCycles(const std::string& group, const std::vector<Cycle>& all, bool all_count) {
  for (const Cycle& cycle : all) {
    if (const Cycle* twin = TwinOf(cycle, all)) {
      return Error(Code::kInvalidArgument,
                   "'{}' and '{}' in '{}' have the same dates, so they are not cycles, and nothing "
                   "was freed; name the group that holds one child for each date",
                   cycle.name, twin->name, group);
    }
    const bool counts = cycle.published || (all_count && !cycle.contents.arrays.empty());
    if (counts && !cycle.begins && !cycle.named) {
      return Error(Code::kInvalidArgument,
                   "nothing shows the date of '{}' in '{}', so nothing was freed; give each cycle "
                   "a time coordinate, or name it by a date with the year first",
                   cycle.name, group);
    }
    if (CyclePattern(cycle.name) != CyclePattern(all.front().name)) {
      return Error(Code::kInvalidArgument,
                   "'{}' and '{}' in '{}' may not be cycles of one series, so nothing was freed; "
                   "give cycles names that differ only in their numbers",
                   all.front().name, cycle.name, group);
    }
  }
  return {};
}

// Even a cycle that is filled in late is not lost as it is made, so those that began are spared.
Status ExpireCyclesOf(const Cluster& cluster, const std::string& group) {
  UPWELL_LET(listing, cluster.List(group));
  Attributes notes = listing.groups[group];
  if (!notes.contains(kDueCyclesKey)) return {};
  const std::set<std::string> begun = absl::StrSplit(notes[kDueCyclesKey], '/');
  std::map<std::string, std::vector<Cycle>> series;
  for (const std::string& name : begun) series[CyclePattern(name)];
  for (Cycle& cycle : NumberedChildren(listing)) {
    const auto alike = series.find(CyclePattern(cycle.name));
    if (cycle.kept.empty() && alike != series.end()) alike->second.push_back(std::move(cycle));
  }
  Transaction transaction{
      .edits = {edit::SetAttributes{.group = listing.reference, .erase = {kDueCyclesKey}}}};
  const std::int64_t keep = RetainedCycles(notes);
  for (auto& [pattern, cycles] : series) {
    if (keep == 0 || std::ssize(cycles) <= keep) continue;
    UPWELL_TRY(ReadAllDates(cluster, cycles, /*for_unpublished=*/false));
    RemoveOld(cycles, keep, /*all_count=*/false, begun, transaction);
  }
  return cluster.Commit(transaction);
}

// Arrays that this process has published before. One that is pushed out only costs a question.
std::atomic<std::uint64_t>& PublishedSlot(std::uint64_t array) {
  static std::array<std::atomic<std::uint64_t>, 4096> slots;
  return slots.at(array % slots.size());
}

}  // namespace

Result<Transaction> Cluster::PlanRetainCycles(const std::string& group, std::int64_t cycles) const {
  UPWELL_LET(listing, List(group));
  if (group.empty() || !listing.groups.contains(listing.name) || cycles < 0) {
    return Error(Code::kInvalidArgument, "'{}' is no group that could keep {} cycles", listing.name,
                 cycles);
  }
  edit::SetAttributes note{.group = listing.reference,
                           .erase = {kRetainedCyclesKey, kDueCyclesKey}};
  if (cycles == 0) return Transaction{.edits = {note}};
  note.set[kRetainedCyclesKey] = std::to_string(cycles);
  UPWELL_LET(goes_by_dates,
             state_->Run([](Client& client) { return HasLevel(client, Level::kRelease04); }));
  if (!goes_by_dates && cycles != RetainedCycles(listing.groups[listing.name])) {
    return Error(Code::kInvalidArgument,
                 "until every node has 0.4.0, cycles expire by their numbers and not by their "
                 "dates, so nothing was changed; finish the upgrade first");
  }

  std::vector<Cycle> all = NumberedChildren(listing);
  if (all.empty() && !listing.arrays.empty()) {
    return Error(Code::kInvalidArgument, "'{}' has no cycles, which are named by dates or numbers",
                 listing.name);
  }
  UPWELL_TRY(ReadAllDates(*this, all, /*for_unpublished=*/false));
  const bool none_publishes = std::ranges::none_of(all, &Cycle::published);
  if (none_publishes) UPWELL_TRY(ReadAllDates(*this, all, /*for_unpublished=*/true));
  UPWELL_TRY(CheckAreCycles(listing.name, all, none_publishes));
  Transaction transaction{.edits = {note}};
  for (const Cycle& cycle : all)
    transaction.edits.insert(transaction.edits.end(), cycle.kept.begin(), cycle.kept.end());
  RemoveOld(all, cycles, none_publishes, {}, transaction);
  return transaction;
}

bool MayBeginCycle(const Transaction& transaction) {
  if (transaction.share && transaction.share->rank != 0) return false;
  bool publishes = false;
  for (const Edit& edit : transaction.edits) {
    if (std::holds_alternative<edit::Rename>(edit)) return true;
    const auto* publish = std::get_if<edit::Publish>(&edit);
    if (publish == nullptr) continue;
    if (publish->step == 0 || PublishedSlot(publish->array) != publish->array) return true;
    publishes = true;
  }
  // Tickets and other ranks may publish too.
  return !publishes && (transaction.share || !transaction.tickets.empty());
}

void ExpireDueCycles(const std::shared_ptr<Cluster::State>& state, const Transaction& committed) {
  for (int tries = 0; tries < kExpiryTries; ++tries) {
    const auto groups = state->Run(ListDueCycles);
    Status status = groups.status();
    for (std::size_t i = 0; status.ok() && i < groups->size(); ++i)
      status = ExpireCyclesOf(Cluster(state), (*groups)[i]);
    if (status.code() == Code::kNotFound) continue;
    for (const Edit& edit : committed.edits) {
      const auto* publish = std::get_if<edit::Publish>(&edit);
      if (publish != nullptr && status.ok()) PublishedSlot(publish->array) = publish->array;
    }
    return;
  }
}

}  // namespace upwell
