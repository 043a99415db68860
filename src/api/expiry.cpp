// Works out what dropping and retaining would free, and refuses whatever is ambiguous.
#include <algorithm>
#include <regex>

#include "api/dropping.h"
#include "base/status.h"
#include "log/catalog_rules.h"
#include "upwell/upwell.h"

namespace upwell {
namespace {

// For a dimension that nobody has named. The first one is the ordering one by default, though it
// may be a map's rows or an ensemble's members, and a group may have several kinds of time.
Status CheckIsTheTime(const Cluster& cluster, const Listing& listing, const std::string& chosen) {
  static const auto& kTimes = *new std::regex(R"(t|.*(time|step|date).*)", std::regex::icase);
  static const auto& kCounters = *new std::regex(
      R"(dim_\d|.*(hour|day|month|year|lead|frame|record|iter).*)", std::regex::icase);
  if (chosen == "time") return {};
  std::map<std::string, std::string> groups;  // One for each dimension that orders variables.
  for (const ArrayInfo& array : listing.arrays) {
    const ArraySpec& spec = array.spec;
    if (spec.scalar) continue;
    if (std::ranges::count(spec.dims, "time") > 0) groups.emplace("time", ParentOf(spec.name));
    if (spec.order == chosen || !("/" + spec.name).ends_with("/" + spec.order))
      groups.emplace(spec.order, ParentOf(spec.name));
  }
  const auto is_time = [&](const std::string& dim) {
    return std::regex_match(dim, kTimes) || cluster.DatesOf(groups.at(dim), dim, {0, 0}).ok();
  };
  const bool is_plain = is_time(chosen);
  if (!is_plain && !std::regex_match(chosen, kCounters)) {
    return Error(Code::kInvalidArgument,
                 "the steps of '{0}' run along '{1}', which does not look like time, so nothing "
                 "was freed; if you mean '{1}', name it as the dimension",
                 listing.name, chosen);
  }
  for (const auto& [dim, group] : groups) {
    if (dim == chosen || (is_plain && !is_time(dim))) continue;
    return Error(Code::kInvalidArgument,
                 "the steps of '{}' may run along '{}' or along '{}', so nothing was freed; name "
                 "the dimension",
                 listing.name, chosen, dim);
  }
  return {};
}

// An ensemble's members have the same date at each index, and daily cycles do not.
Status CheckSameDates(const Cluster& cluster, const std::string& name, const GroupSteps& steps) {
  static const auto& kDated = *new std::regex(R"(.*(\d{6}|\d{4}\D\d\d).*)");
  const auto all = steps.Series();
  std::optional<std::vector<std::string>> first;
  const std::int64_t length = steps.latest().value_or(steps.length() - 1) + 1;
  for (const auto& [group, arrays] : all) {
    bool differs = std::regex_match(group.substr(std::min(name.size(), group.size())), kDated);
    if (!differs && all.size() > 1 && length > 0) {
      // The first step and the last that all have.
      const auto dates = cluster.DatesOf(group, steps.dim(), {0, length, std::max(length - 1, 1L)});
      if (!dates.ok() && dates.code() != Code::kInvalidArgument) return dates.status();
      if (dates.ok() && !first) first = *dates;
      differs = !dates.ok() || *dates != *first;
    }
    if (!differs) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' holds groups, such as '{}', whose steps may have dates of their own, so "
                 "nothing was freed; name one of them, drop by date, or retain a number of cycles",
                 name, group);
  }
  return {};
}

}  // namespace

void AddDrops(const std::vector<const ArrayInfo*>& arrays, std::int64_t start, std::int64_t stop,
              Transaction& transaction) {
  std::map<std::string, std::int64_t> written;  // By group.
  for (const ArrayInfo* array : arrays) {
    const std::int64_t length = array->spec.shape[array->order_dim];
    const bool ends_unwritten = !array->unwritten.empty() && array->unwritten.back().stop == length;
    std::int64_t& steps = written[ParentOf(array->spec.name)];
    steps = std::max(steps, ends_unwritten ? array->unwritten.back().start : length);
  }
  for (const ArrayInfo* array : arrays) {
    edit::Drop drop{array->id, start, stop};
    if (start <= stop && stop <= array->spec.shape[array->order_dim])  // Or the log refuses it.
      drop.stop = std::clamp(written[ParentOf(array->spec.name)], start, stop);
    transaction.edits.emplace_back(drop);
  }
}

Result<GroupSteps> Cluster::StepsOf(const std::string& group, const std::string& dim,
                                    const Snapshot* snapshot) const {
  UPWELL_LET(listing, List(group, snapshot));
  auto steps = GroupSteps::Of(listing, dim);
  if (!steps.ok())
    return Error(Code::kInvalidArgument, "'{}': {}", listing.name, steps.status().message());
  steps->check_ = [cluster = *this, named = !dim.empty(),
                   all = std::make_shared<Listing>(std::move(listing))](const GroupSteps& found) {
    if (!named) UPWELL_TRY(CheckIsTheTime(cluster, *all, found.dim()));
    return CheckSameDates(cluster, all->name, found);
  };
  return steps;
}

Result<Transaction> Cluster::PlanDropDates(const std::string& name, const std::string& dim,
                                           const std::string& first,
                                           const std::string& last) const {
  UPWELL_LET(steps, StepsOf(name, dim));
  if (dim.empty()) {
    UPWELL_LET(listing, List(name));
    UPWELL_TRY(CheckIsTheTime(*this, listing, steps.dim()));
  }
  steps.check_ = nullptr;  // Dates say which steps are meant in each inner group.
  Transaction transaction;
  UPWELL_TRY(steps.Drop(0, 0, transaction));
  for (const auto& [group, arrays] : steps.Series()) {
    UPWELL_LET(found, FindDates(group, steps.dim(), first, last));
    // A coordinate further up may be another series' altogether.
    const std::int64_t length = arrays.front()->spec.shape[arrays.front()->order_dim];
    if (DatesOf(group, steps.dim(), {length - 1, length}).code() == Code::kOutOfRange &&
        length > 0) {
      return Error(Code::kInvalidArgument, "'{}' has more steps than dates; use indices", group);
    }
    if (found.count() > 0) AddDrops(arrays, found.start, found.stop, transaction);
  }
  if (transaction.edits.empty()) return transaction;
  // A model that restarts meanwhile may give those steps other dates.
  std::vector<Edit> conditions;
  for (const ArrayInfo& array : steps.arrays())
    conditions.emplace_back(edit::ExpectShape{array.id, array.shape_version, array.restarts});
  transaction.edits.insert(transaction.edits.begin(), conditions.begin(), conditions.end());
  return transaction;
}

}  // namespace upwell
