#include "node/read/group_waits.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/limits.h"
#include "base/scope.h"
#include "client/cluster/known_array.h"
#include "client/cluster/metadata.h"
#include "log/datasets/publication.h"
#include "log/state/references.h"
#include "node/access/access_control.h"
#include "node/read/listings.h"

namespace upwell {
namespace {

struct GroupProgress {
  std::string name;  // Empty unless it is a group that has steps along the dimension.
  RangeSet published;

  bool operator==(const GroupProgress&) const = default;
};

// By the listing that a reader would get, so that the groups above it have no say here either.
GroupProgress ProgressOf(const Catalog& catalog, const std::string& group, std::string dim) {
  const Result<std::string> name = Resolve(catalog, Reference::Parse(group));
  if (!name.ok() || !catalog.groups.contains(*name)) return {};
  Listing listing;
  catalog.ForEachBelow(*name, nullptr, std::nullopt, [&](const NamedEntry& entry) {
    if (entry.group) listing.groups[entry.name] = *entry.group;
    if (entry.array && entry.array->original == ArrayId{})
      listing.arrays.push_back(InfoOf(*entry.array));
    return true;
  });
  if (const ListingTree tree(listing); dim.empty()) dim = Cover(tree).DefaultDimOf(*name);
  const Publication publication = Publication::Of(listing, *name, dim);
  const auto decides = [&](const ArrayInfo& array) {
    return publication.Covers(array.id) && publication.Decides(array.id);
  };
  if (std::ranges::none_of(listing.arrays, decides)) return {};
  return {*name, publication.steps()};
}

}  // namespace

struct GroupWaits::Watch {
  Key key;
  std::shared_ptr<const Catalog> seen;
  Version position{};  // Where the log had that catalog.
  GroupProgress progress;
  MonotonicTime rests_until = MonotonicTime::min();
  Semaphore turn{1};
  Signal changed;
  Scope following;
};

Answered<AwaitGroupMethod> GroupWaits::Await(const pb::AwaitGroupRequest& request,
                                             const Call& call) {
  const std::int64_t step = request.step();
  if (step < 0 || step >= kMaxExtent || request.dim().size() > kMaxNameBytes)
    co_return Error(Code::kInvalidArgument, "no group has such a step");
  UPWELL_CO_TRY(CheckNameOrReference(request.group()));
  const MonotonicTime came = Now();
  const MonotonicTime deadline =
      came + 1ms * std::clamp<std::int64_t>(request.wait_ms(), 0, kLongestPoll / 1ms);
  const Key key(request.group(), request.dim());
  std::shared_ptr<Watch> watch = WatchOf(key);
  const absl::Cleanup leave = [&] {
    if (watch.use_count() == 1) watches_.erase(key);
  };
  const GroupProgress& progress = watch->progress;
  // The node's steady barriers serve all who wait longer than a moment.
  for (bool is_fresh = false;;) {
    is_fresh = is_fresh || barriers_.fresh_at() > came;
    co_await CatchUp(*watch);
    const Result<Rights> rights = RightsOf(log_.state(), call.from->account);
    const bool judges = rights.ok() && !progress.name.empty() && rights->MayRead(progress.name);
    const bool is_published = judges && progress.published.Covers(step, step + 1);
    if (judges && !is_published && Now() < deadline) {
      co_await watch->changed.Wait(deadline);
    } else if (!is_fresh) {
      // Also ends the wait on a node that is cut off, so that the reader asks another.
      UPWELL_CO_TRY(co_await barriers_.Pass());
      is_fresh = true;
    } else {
      Answer<pb::AwaitGroupResponse> answer;
      if (judges) answer.message.set_verdict(pb::AwaitGroupResponse::VERDICT_NOT_YET);
      if (!is_published) co_return answer;
      answer.message.set_verdict(pb::AwaitGroupResponse::VERDICT_PUBLISHED);
      answer.message.set_name(progress.name);
      answer.message.set_position(Raw(watch->position));
      co_return answer;
    }
  }
}

std::shared_ptr<GroupWaits::Watch> GroupWaits::WatchOf(const Key& key) {
  std::shared_ptr<Watch> watch = watches_[key].lock();
  if (watch) return watch;
  watches_[key] = watch = std::make_shared<Watch>(key);
  watch->following.Spawn(Follow(*watch));
  return watch;
}

Task<> GroupWaits::Follow(Watch& watch) {
  for (;; co_await CatchUp(watch)) {
    while (watch.seen == log_.state().catalog) co_await log_.NextBatch();
  }
}

Task<> GroupWaits::CatchUp(Watch& watch) {
  const auto has_seen = [&, wanted = log_.state().catalog, from = log_.state().version] {
    if (watch.seen == log_.state().catalog) watch.position = log_.state().version;
    return watch.seen == wanted || watch.position > from;
  };
  if (has_seen()) co_return;
  const Semaphore::Permit turn = co_await watch.turn.Acquire();
  if (has_seen()) co_return;
  const std::string& name = watch.progress.name;
  if (!name.empty() && !ListingsDiffer(*watch.seen, *log_.state().catalog, name, std::nullopt)) {
    watch.seen = log_.state().catalog;
    watch.position = log_.state().version;
    co_return;
  }
  // While members publish one after another, it takes half of a core at most.
  if (Now() < watch.rests_until) co_await SleepUntil(watch.rests_until);
  const Semaphore::Permit look = co_await looks_.Acquire();
  const MonotonicTime began = Now();
  const Version position = log_.state().version;
  const std::shared_ptr<const Catalog> catalog = log_.state().catalog;
  GroupProgress progress = co_await runtime_.Offload(
      [catalog, key = watch.key] { return ProgressOf(*catalog, key.first, key.second); });
  watch.rests_until = Now() + (Now() - began);
  watch.seen = catalog;
  watch.position = position;
  if (std::exchange(watch.progress, std::move(progress)) != watch.progress)
    watch.changed.NotifyAll();
}

}  // namespace upwell
