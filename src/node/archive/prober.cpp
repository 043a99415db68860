#include "node/archive/prober.h"

#include "base/sabotage.h"
#include "base/scope.h"
#include "node/archive/markers.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxRememberedNames = 16'384;
constexpr std::size_t kMostLeftoversPerListing = 16;

}  // namespace

Task<Result<Prober::Listing>> Prober::Probe(std::string start) {
  const std::string probe = fmt::format("{}{}{:016x}", start, kProbeMark, runtime_.Random());
  const Status copied =
      co_await store_.Copy(AnchorName(log_.state().found, trail_.Logged()), probe);
  refused_ = copied.code() == Code::kNoSpace || copied.code() == Code::kIoError;
  if (!copied.ok() && copied.code() != Code::kOutdated)
    co_return Status(Code::kUnavailable, copied.message());
  auto entries = co_await store_.List(std::move(start));
  const bool may_remove = (co_await store_.Remove(probe)).ok();
  if (!entries.ok()) co_return Status(Code::kUnavailable, entries.status().message());
  const auto seen = std::ranges::find(*entries, probe, &ObjectEntry::name);
  if (seen == entries->end())
    co_return Error(Code::kUnavailable, "the archive was away for a moment");
  Listing listing{.vouched_page = seen->page};
  std::vector<std::string> leftovers;
  for (const ObjectEntry& entry : *entries) {
    if (entry.name.find(kProbeMark) == std::string::npos) {
      listing.entries.push_back(entry);
    } else if (entry.name != probe && may_remove && leftovers.size() < kMostLeftoversPerListing) {
      // A crash or a refused delete has left it, or else its listing is tried again.
      leftovers.push_back(entry.name);
    }
  }
  std::ignore = co_await ForEach(leftovers.size(), kMostLeftoversPerListing,
                                 [&](std::size_t i) { return store_.Remove(leftovers[i]); });
  co_return listing;
}

Task<Result<std::vector<ObjectEntry>>> Prober::List(std::string start) {
  UPWELL_CO_LET(listing, co_await Probe(std::move(start)));
  if (ours_.size() > kMaxRememberedNames) ours_.clear();
  for (const ObjectEntry& entry : listing.entries) {
    if (entry.page == listing.vouched_page) ours_.insert(Checksum(entry.name));
  }
  co_return std::move(listing.entries);
}

// The objects of one update differ only after their last dash, and twins only after their dot.
Task<Result<bool>> Prober::Holds(std::vector<std::string> names) {
  std::map<std::string, std::vector<std::string>> groups;
  for (const std::string& name : names)
    groups[name.substr(0, std::min(name.rfind('-'), name.find('.')))].push_back(name);
  for (auto& [start, group] : groups) {
    const Result<bool> held = co_await HoldsGroup(std::move(group));
    if (!held.ok() || !*held) co_return held;
  }
  co_return true;
}

// NOLINTNEXTLINE(misc-no-recursion): it goes one deep, for the names on other pages.
Task<Result<bool>> Prober::HoldsGroup(std::vector<std::string> names) {
  const auto [first, last] = std::ranges::minmax(names);
  UPWELL_CO_LET(listing, co_await Probe({first.begin(), std::ranges::mismatch(first, last).in1}));
  for (const std::string& name : names) {
    const auto entry = std::ranges::find(listing.entries, name, &ObjectEntry::name);
    const bool found = entry != listing.entries.end();
    if (found && (entry->page == listing.vouched_page || Sabotaged("trust-every-page"))) continue;
    if (listing.vouched_page == 0) co_return false;
    if (first == last) co_return Error(Code::kUnavailable, "the archive was away for a moment");
    const Result<bool> held = co_await HoldsGroup(std::vector(1, name));
    if (!held.ok() || !*held) co_return held;
  }
  co_return true;
}

Task<Result<bool>> Prober::IsOurs(std::string name) {
  if (ours_.erase(Checksum(name)) > 0) co_return true;
  co_return co_await HoldsGroup(std::vector(1, name));
}

}  // namespace upwell
