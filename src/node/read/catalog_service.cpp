#include "node/read/catalog_service.h"

#include "grid/spec.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/node_units.h"
#include "log/state/references.h"
#include "node/access/access_control.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxAwaitMs = 30'000;
// About a millisecond's work. A larger listing is made on another thread.
constexpr std::int64_t kMaxInlineListingBytes = 128 * kKiB;
// With the entry that fills it, a page stays well within a message.
constexpr std::int64_t kListingPageBytes = 8 * kMiB;

pb::ClusterMap::NodeState StateOf(const LogState& state, const NodeEntry& node) {
  if (node.drained) return pb::ClusterMap::NODE_DRAINED;
  if (!state.InGoodStanding(node.member)) return pb::ClusterMap::NODE_DOWN;
  return node.draining ? pb::ClusterMap::NODE_DRAINING : pb::ClusterMap::NODE_UP;
}

void EncodeMap(const LogState& state, pb::ClusterMap& map) {
  map.set_version(Raw(state.map_version));
  map.set_cluster_id(state.found.cluster_id());
  map.set_life(state.found.life());
  map.set_level(Raw(state.level));
  map.set_copies(state.copies());
  map.set_era(state.found.era());
  if (state.committer != MemberId{})
    map.set_committer_node(Raw(state.members.at(state.committer).node));
  const bool kernels_count = SpansKernels(state);
  for (const auto& [id, node] : state.nodes) {
    pb::ClusterMap::Node* out = map.add_nodes();
    out->set_id(Raw(id));
    out->set_member(Raw(node.member));
    out->set_address(node.registration.address());
    out->set_state(StateOf(state, node));
    out->set_machine(node.registration.machine());
    out->set_quarantine(node.quarantine);
    if (kernels_count || !node.kernel_has_ended || state.InGoodStanding(node.member))
      out->set_boot_id(node.registration.boot_id());
    out->set_rack(node.registration.rack());
    out->set_pid(node.registration.pid());
    out->set_dir(node.registration.dir());
  }
  for (const ShardEntry& shard : state.shards) {
    pb::ClusterMap::Shard* out = map.add_shards();
    out->set_lacks_second_machine(state.LacksSecondMachine(shard));
    for (const Seat& seat : shard.write_set) {
      // Writers need not try it. The log holds back overwrites until it is gone.
      if (state.IsLeftBehind(seat.member)) continue;
      out->add_members(Raw(seat.member));
      out->add_nodes(Raw(seat.node));
      out->add_roles(seat.role);
    }
  }
}

}  // namespace

CatalogService::CatalogService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                               Barriers& barriers, Freshness& freshness, const LoadScheduler& disk)
    : log_(log),
      options_(options),
      runtime_(runtime),
      barriers_(barriers),
      freshness_(freshness),
      disk_(disk) {}

void CatalogService::OnRecord() {
  listed_.Expire(Now());
  if (std::exchange(seen_map_, log_.state().map_version) != log_.state().map_version)
    map_changed_.NotifyAll();
  if (seen_ == log_.state().catalog) return;
  seen_ = log_.state().catalog;
  catalog_changed_.NotifyAll();
}

Answered<MapMethod> CatalogService::Map(const pb::MapRequest& request) {
  const MonotonicTime until = Now() + 1ms * std::min<std::int64_t>(request.wait_ms(), kMaxAwaitMs);
  while (log_.state().map_version <= Version{request.known_version()} && Now() < until)
    co_await map_changed_.Wait(until);
  const LogState& state = log_.state();
  Answer<pb::MapResponse> answer;
  answer.message.set_position(Raw(state.version));
  answer.message.set_barrier_wait_ns(barriers_.LatestWait().count());
  const LoadScheduler::Progress disk = disk_.progress();
  answer.message.set_loading_for_ns(disk.loading_for.count());
  answer.message.set_load_time_ns(disk.load_time.count());
  answer.message.set_disk_stalls(disk_.stalls());
  if (state.map_version > Version{request.known_version()}) {
    EncodeMap(state, *answer.message.mutable_map());
    answer.message.mutable_map()->set_write_window_ms(options_.write_window / 1ms);
  } else if (!barriers_.ReachesLog()) {
    co_return Error(Code::kUnavailable, "node {} cannot reach the log in etcd", options_.address);
  }
  co_return answer;
}

Answered<DescribeMethod> CatalogService::Describe(const pb::DescribeRequest& request,
                                                  const Call& call) {
  UPWELL_CO_TRY(co_await barriers_.Pass());
  UPWELL_CO_LET(rights, RightsOf(log_.state(), call.from->account));
  ListingJob job{.catalog = log_.state().catalog,
                 .name = request.name(),
                 .users = log_.state().users,
                 .rights = rights};
  Answer<pb::DescribeResponse> answer;
  answer.message.set_position(Raw(log_.state().version));
  if (log_.state().level >= Level::kRelease05) answer.message.set_life(log_.state().found.life());
  if (request.has_page()) job.page_bytes = kListingPageBytes;
  if (const pb::ListingPlace& page = request.page(); page.entries_before() > 0) {
    if (auto kept = listed_.Find(page.catalog_digest())) job.catalog = std::move(kept);
    answer.message.set_continues(job.catalog->digest() == page.catalog_digest());
    if (answer.message.continues()) job.entries_before = page.entries_before();
  }
  if (!request.snapshot().empty()) {
    const auto* snapshot = job.catalog->snapshots.Get(request.snapshot());
    if (snapshot == nullptr) {
      co_return Error(Code::kNotFound, "there is no snapshot '{}'", request.snapshot());
    }
    job.snapshot = *snapshot;
    if (job.snapshot->lasting)
      job.snapshot_reused_at =
          job.catalog->ended_names.LastEnded(EndedNames::Of::kSnapshot, request.snapshot());
    answer.message.set_position(Raw(job.snapshot->version));
    answer.message.set_snapshot_id(SnapshotIdOf(job.snapshot->release_key));
  }
  if (request.reference_id() != 0) {
    const std::size_t cut =
        job.name.size() - std::min<std::size_t>(request.below_bytes(), job.name.size());
    const Reference reference{job.name.substr(0, cut), request.reference_id(),
                              job.name.substr(cut)};
    UPWELL_CO_LET(present, Resolve(*job.catalog, reference, job.snapshot.get()));
    if (present != job.name) UPWELL_CO_TRY(rights.CheckSeeFound(present));
    UPWELL_CO_TRY(CheckName(present));
    job.name = present;
    answer.message.set_name(present);
  }
  const std::string name = job.name;
  if (!name.empty() && !rights.MaySee(name)) co_return rights.CheckRead(name);
  pb::Catalog& listing = *answer.message.mutable_catalog();
  if (const ArrayId id{request.array()}; id != ArrayId{}) {
    const auto array = job.snapshot ? job.catalog->Find(id, *job.snapshot) : job.catalog->Find(id);
    if (!array) co_return NoSuchArray(id);
    Encode(*array, listing.add_arrays());
  } else if (const std::string& called = request.only_snapshot(); !called.empty()) {
    if (const auto* found = job.catalog->snapshots.Get(called)) {
      EncodeWithoutCopy(called, {(*found)->version, (*found)->lasting}, listing.add_snapshots());
      answer.message.set_snapshot_id(SnapshotIdOf((*found)->release_key));
    }
  } else {
    if (request.has_levels()) job.levels = std::min<std::uint32_t>(request.levels(), kMaxNameBytes);
    job.of_snapshots = request.list_snapshots();
    if (!job.snapshot && log_.state().level >= Level::kRelease05)
      job.write_marks = log_.state().write_marks;
    const std::shared_ptr<const Catalog> catalog = job.catalog;
    ListingPage page = co_await List(std::move(job));
    listing = std::move(page.entries);
    *answer.message.mutable_write_marks() = std::move(page.write_marks);
    answer.message.set_lacks_moved(page.lacks_moved);
    if (page.next) {
      listed_.Keep(catalog, Now());
      answer.message.mutable_next_page()->set_catalog_digest(catalog->digest());
      answer.message.mutable_next_page()->set_entries_before(*page.next);
    }
    if (!name.empty() && listing.ByteSizeLong() == 0) {
      co_return Error(Code::kNotFound, "there is no array or group '{}'", name);
    }
  }
  co_return answer;
}

Task<ListingPage> CatalogService::List(ListingJob job) {
  if (auto listing = job.Run(kMaxInlineListingBytes)) co_return *std::move(listing);
  const Semaphore::Permit turn = co_await large_listings_.Acquire();
  co_return co_await runtime_.Offload([job = std::move(job)] { return job.Run().value(); });
}

Answered<UsersMethod> CatalogService::ListUsers(const pb::UsersRequest& request) {
  UPWELL_CO_TRY(co_await barriers_.Pass());
  Answer<pb::UsersResponse> answer;
  const auto& users = log_.state().users.by_name();
  auto next = users.lower_bound(request.after() + '\0');
  for (std::int64_t bytes = 0; next != users.end() && bytes < kListingPageBytes; ++next) {
    pb::User& user = *answer.message.add_users();
    Encode(next->second->user, &user);
    if (request.has_after()) bytes += static_cast<std::int64_t>(user.ByteSizeLong());
  }
  answer.message.set_has_more(next != users.end());
  co_return answer;
}

Answered<AwaitStepMethod> CatalogService::AwaitStep(const pb::AwaitStepRequest& request) {
  if (request.step() < 0 || request.step() == INT64_MAX) {
    co_return Error(Code::kOutOfRange, "there can be no step {}", request.step());
  }
  UPWELL_CO_TRY(co_await freshness_.Await(ArrayId{request.array()},
                                          Sketch::Of({request.step(), request.step() + 1})));
  co_return co_await Await(request.wait_ms(), [&](const Catalog& catalog) -> Result<bool> {
    const auto array = catalog.Find(ArrayId{request.array()});
    if (!array) return NoSuchArray(ArrayId{request.array()});
    return array->published.Covers(request.step(), request.step() + 1);
  });
}

Answered<AwaitNameMethod> CatalogService::AwaitName(const pb::AwaitNameRequest& request,
                                                    const Call& call) {
  const std::string& name = request.name();
  UPWELL_CO_TRY(co_await barriers_.Pass());
  co_return co_await Await(request.wait_ms(), [&](const Catalog& catalog) -> Result<bool> {
    UPWELL_LET(rights, RightsOf(log_.state(), call.from->account));
    if (!rights.MaySee(name)) return rights.CheckRead(name);
    return catalog.names.contains(name) || catalog.groups.contains(name);
  });
}

Answered<AwaitStepMethod> CatalogService::Await(std::int64_t wait_ms,
                                                std::function<Result<bool>(const Catalog&)> holds) {
  const MonotonicTime deadline = Now() + 1ms * std::clamp<std::int64_t>(wait_ms, 0, kMaxAwaitMs);
  Answer<pb::AwaitStepResponse> answer;
  MonotonicTime check_at = std::min(deadline, Now() + options_.upkeep_period);
  for (bool is_last = false;;) {
    UPWELL_CO_LET(held, holds(*log_.state().catalog));
    answer.message.set_published(held);
    if (held || is_last) co_return answer;
    if (Now() < check_at && co_await catalog_changed_.Wait(check_at)) continue;
    // Also ends the wait on a node that is cut off, so that the client asks another.
    is_last = Now() >= deadline;
    UPWELL_CO_TRY(co_await barriers_.Pass());
    check_at = std::min(deadline, Now() + options_.upkeep_period);
  }
}

}  // namespace upwell
