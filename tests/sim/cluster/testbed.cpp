#include "sim/cluster/testbed.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <string_view>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "log/records/records.pb.h"
#include "recovery/backup.h"
#include "recovery/recovery.h"

namespace upwell::sim {
namespace {

// A node leaves a sixteenth of its cap free for the journal's next segments. Below this, two of the
// smallest do not fit there.
constexpr std::int64_t kLeastKeptCapBytes = 640 * kKiB;
constexpr std::int64_t kTwoSegmentsBytes = 32 * kKiB;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kTimeToRecover = 120s;
// Each waits for a pulse, and where requests are billed those come this far apart.
constexpr Duration kTimePerCappedSlice = 500ms;
// Longer than any message or log call stays on its way once the faults are over.
constexpr Duration kStragglerTime = 3s;

// A machine that is drained and wiped comes back as another node.
template <typename Nodes, typename AddressOf>
const auto* NewestAt(const Nodes& nodes, const std::string& address, AddressOf address_of) {
  const auto found = std::ranges::find(nodes.rbegin(), nodes.rend(), address, address_of);
  return found == nodes.rend() ? nullptr : &*found;
}

// Whether a demand of this name waits for write-back.
bool Flushes(std::string_view demand) {
  return demand.starts_with("flush") || demand == "drain" || demand == "free the archive";
}

}  // namespace

Testbed::Testbed(World& simulated, ClusterSettings settings)
    : world(simulated),
      tracing(world),
      sources(world),
      witness(world, sources),
      cluster(world, sources, std::move(settings)),
      client(world.runtime(), std::make_shared<ClusterView>(cluster.seeds())) {
  backup_.is_backup = true;
  cluster.on_durable = [this](const Machine& machine, std::span<const std::byte> synced) {
    const bool in_pairs = cluster.settings().nodes_in_pairs;
    witness.copies.Scan(in_pairs ? (machine.index + 1) / 2 : machine.index, synced);
    CheckCap(machine);
  };
  if (cluster.settings().node.limits.most_slice_bytes == NodeLimits().most_slice_bytes) return;
  cluster.log.on_append = [this, usual = cluster.log.on_append](const std::string& bytes) {
    usual(bytes);
    CountCappedSlices(bytes);
  };
}

void Testbed::CountCappedSlices(const std::string& batch) {
  pb::Batch parsed;
  parsed.ParseFromString(batch);
  for (const pb::Record& record : parsed.records()) {
    std::uint64_t& through = archived_through_[record.archived().shard()];
    if (record.archived().through() <= through) continue;
    through = record.archived().through();
    ++capped_slices_;
  }
}

void Testbed::CheckCap(const Machine& machine) {
  const std::int64_t cap = cluster.settings().node.disk_bytes;
  // A disk that failed a change may have refused to give room back.
  if (lost_log_ || machine.disk.failed_changes > 0) return;
  const std::int64_t slack = cap < kLeastKeptCapBytes ? kTwoSegmentsBytes : 0;
  if (const std::int64_t used = machine.disk.used_bytes(); used > cap + slack) {
    witness.Report("disk over its cap", fmt::format("{}, by {} bytes", machine.host, used - cap));
  }
}

Task<> Testbed::Administer(pb::AdminRequest request) {
  for (;; co_await Sleep(kPollInterval)) {
    const Result<AdminProgress> progress = co_await upwell::Administer(client, request);
    if (progress.ok() && progress->done) co_return;
    last_news_ = progress.ok() ? fmt::format("{} shards are left", progress->shards_left)
                               : progress.status().message();
    if (last_news_.find("rebalance --copies 2") != std::string::npos) (void)co_await SetCopies(2);
  }
}

Task<Status> Testbed::SetCopies(int copies) {
  pb::AdminRequest request;
  request.set_copies(copies);
  for (;;) {
    UPWELL_CO_LET(progress, co_await upwell::Administer(client, request));
    if (progress.done) co_return Status();
  }
}

Task<> Testbed::Flush() {
  pb::AdminRequest request;
  request.set_flush(true);
  const std::int64_t began = witness.Tick();
  co_await Administer(request);
  flushed_through_ = std::max(flushed_through_, began);
}

Task<> Testbed::Rebalance() {
  pb::AdminRequest request;
  request.set_rebalance(true);
  return Administer(request);
}

bool Testbed::IsListed(const Machine& machine) {
  const std::shared_ptr<const ClusterMap> map = client.view().map();
  return NewestAt(map->nodes(), machine.address, &ClusterMap::Node::address) != nullptr;
}

void Testbed::WillDrain(Machine& machine) {
  if (std::ranges::count(draining, &machine) == 0) draining.push_back(&machine);
}

Task<> Testbed::Drain(Machine& machine) {
  WillDrain(machine);
  for (; !machine.drained; co_await Sleep(kPollInterval)) {
    if (!(co_await client.RefreshMap()).ok()) continue;
    const std::shared_ptr<const ClusterMap> map = client.view().map();
    const auto* node = NewestAt(map->nodes(), machine.address, &ClusterMap::Node::address);
    // A recovered log does not know the nodes that came after its recovery point.
    if (node != nullptr) {
      pb::AdminRequest request;
      if (machine.dead) {
        request.set_dead(node->id());
        co_await Administer(request);
        request.Clear();
      }
      request.set_drain(node->id());
      co_await Administer(request);
    }
    if (machine.dead) machine.drained = true;
  }
}

Task<> Testbed::VouchForWipedNotaries() {
  for (;; co_await Sleep(1s)) {
    const Result<ClusterStatus> status = co_await GetStatus(client);
    const auto asks = [](const NodeStatus& node) {
      return fmt::format("{}", node.problems).find("drain --dead") != std::string::npos;
    };
    if (!status.ok() || std::ranges::none_of(status->nodes, asks)) continue;
    for (const NodeStatus& node : status->nodes) {
      const Machine& machine =
          *std::ranges::find(cluster.machines, node.address, &Machine::address);
      if (node.counters.empty() || machine.reboots == 0 || !machine.disk.was_restored()) continue;
      pb::AdminRequest request;
      request.set_dead(node.id);
      (void)co_await upwell::Administer(client, request);
    }
  }
}

bool Testbed::IsWhole(const ClusterStatus& status) {
  last_news_ =
      fmt::format("of {} shards, {} have one copy, {} none, and {} are moving", status.shards,
                  status.shards_with_one_copy, status.shards_with_no_copy, status.shards_moving);
  bool whole = status.shards > 0 && status.shards_with_one_copy == 0 &&
               status.shards_on_one_machine == 0 && status.shards_with_no_copy == 0 &&
               status.shards_moving == 0;
  std::set<std::string> names;
  int nodes = 0;
  for (const Machine& machine : cluster.machines) {
    if (machine.drained) continue;
    names.insert(machine.shared_name.empty() ? machine.host : machine.shared_name);
    ++nodes;
    const NodeStatus* node = NewestAt(status.nodes, machine.address, &NodeStatus::address);
    if (node == nullptr) {
      last_news_ += fmt::format("; {} is not listed", machine.host);
    } else if (!machine.running() || machine.stop.ready() || node->pid != machine.runs ||
               node->state != "up" || !node->problems.empty()) {
      last_news_ += fmt::format("; run {} of {} is {} {}{}", node->pid, machine.host, node->state,
                                node->problems, machine.stop.ready() ? " and stopping" : "");
    } else {
      continue;
    }
    whole = false;
  }
  if (status.shards_short_of_copies == 0) return whole;
  last_news_ += fmt::format("; {} are short of copies", status.shards_short_of_copies);
  return whole && (names.size() > 1 ? std::ssize(names) : nodes) < status.copies;
}

Task<> Testbed::AwaitWhole() {
  for (;; co_await Sleep(kPollInterval)) {
    const Result<ClusterStatus> status = co_await GetStatus(client);
    if (!status.ok()) last_news_ = status.status().message();
    if (!status.ok() || !IsWhole(*status)) continue;
    node_counters.clear();
    for (const NodeStatus& node : status->nodes) {
      for (const auto& [name, count] : node.counters) node_counters[name] += count;
    }
    co_return;
  }
}

Task<> Testbed::OpenArrays() {
  for (ArrayModel& array : witness.arrays) {
    for (;; co_await Sleep(kPollInterval)) {
      const Result<Handle> handle = co_await witness.Open(client, array);
      if (handle.ok()) break;
      last_news_ = handle.status().message();
    }
  }
}

Task<bool> Testbed::Demand(const char* what, Task<> work) {
  Trace("demands: {}", what);
  Scope scope;
  scope.Spawn(std::move(work));
  // Real nodes make their slices larger until those keep the archive busy. A run that forbids this
  // pays for each slice that brings a shard further, if it flushes to a billed archive.
  for (MonotonicTime deadline = Now() + kTimeToRecover; Now() < deadline;) {
    const std::int64_t before = capped_slices_;
    if (co_await scope.Join(deadline)) co_return true;
    if (!cluster.archive.billed || !Flushes(what)) break;
    deadline += (capped_slices_ - before) * kTimePerCappedSlice;
  }
  witness.Report(fmt::format("cannot {}", what), last_news_);
  co_return false;
}

Task<Status> Testbed::ReadSteps(Handle handle) {
  const ArrayModel& array = *handle.array;
  Status failure;
  for (std::int64_t step = 0; step < std::ssize(array.steps); ++step) {
    Status status = co_await witness.Read(client, handle, {array.Slab(step, step + 1)});
    if (status.code() == Code::kOutOfRange) break;
    if (!status.ok() && status.code() != Code::kDropped) failure = std::move(status);
    if (failure.code() == Code::kUnavailable) break;
  }
  co_return failure;
}

std::vector<std::optional<TakenSnapshot>> Testbed::Views() const {
  std::vector<std::optional<TakenSnapshot>> views(lasting_snapshots.begin(),
                                                  lasting_snapshots.end());
  views.emplace_back();
  return views;
}

Task<Status> Testbed::ReadEverything() {
  Status failure;
  for (const std::optional<TakenSnapshot>& view : Views()) {
    for (ArrayModel& array : witness.arrays) {
      const Result<Handle> handle = co_await witness.Open(client, array, view);
      UPWELL_CO_TRY(handle);
      if (Status status = co_await ReadSteps(*handle); !status.ok()) failure = std::move(status);
    }
  }
  co_return failure;
}

Task<bool> Testbed::DemandEverything(const char* when) {
  Trace("reads everything {}", when);
  const Status status = co_await ReadEverything();
  if (!status.ok()) witness.Report(fmt::format("cannot read {}", when), status.message());
  co_return status.ok();
}

Task<> Testbed::RemoveEverything() {
  const auto snapshots = co_await ListSnapshots(client);
  const auto listing = co_await List(client, "");
  if (!snapshots.ok() || !listing.ok()) co_return witness.Report("cannot list", "once whole");
  for (const SnapshotInfo& snapshot : *snapshots) (void)co_await ReleaseSnapshot(client, snapshot);
  Transaction removal;
  for (const ArrayInfo& array : listing->arrays)
    removal.edits.emplace_back(edit::Remove{array.spec.name});
  (void)co_await Commit(client, removal);
  (void)co_await PurgeHistory(client, "");
  co_await Flush();
  const auto holds_cells = [](const auto& object) {
    return object.first.starts_with("shards/") || object.first.starts_with("manifests/");
  };
  for (;; co_await Sleep(kPollInterval)) {
    const auto left = std::ranges::find_if(cluster.archive.objects, holds_cells);
    if (left == cluster.archive.objects.end() || lost_log_) co_return;
    last_news_ = fmt::format("{} is still there, {} bytes", left->first, left->second.size());
  }
}

Task<bool> Testbed::DemandWhole() {
  cluster.StartAll();
  for (Machine* machine : std::vector(draining)) {
    if (!co_await Demand("drain", Drain(*machine))) co_return false;
  }
  co_return co_await Demand("become whole", AwaitWhole());
}

Task<> Testbed::Settle() {
  if (!co_await DemandWhole()) co_return;
  // A node may finish a dead client's write, once its shards have their members again.
  const MonotonicTime calm = Now() + kStragglerTime;
  if (!co_await Demand("open the arrays", OpenArrays())) co_return;
  if (!co_await DemandEverything("once whole")) co_return;

  // One cell, so that it hides little. The first step is never dropped.
  ArrayModel& array = witness.arrays.front();
  Box corner;
  for (std::size_t dim = 0; dim < array.spec.shape.size(); ++dim) corner.push_back({0, 1});
  const Status wrote = co_await witness.Write(client, {{&array, corner}});
  if (!wrote.ok()) co_return witness.Report("cannot write once whole", wrote.message());

  co_await SleepUntil(calm);
  if (!co_await Demand("flush", Flush())) co_return;
  if (!co_await Demand("stay whole", AwaitWhole())) co_return;
  if (world.dice().Chance(0.5)) {
    const Status evicted = co_await Evict(client, true);
    if (!evicted.ok()) co_return witness.Report("cannot evict", evicted.message());
    if (co_await DemandEverything("after eviction"))
      co_await Demand("free the archive", RemoveEverything());
    co_return;
  }
  for (Machine& machine : cluster.machines) {
    cluster.PowerOff(machine, 1ms);
    machine.disk.Restore({});
  }
  const Counters before = node_counters;
  if (!co_await Demand("restart on empty disks", AwaitWhole())) co_return;
  node_counters = before;
  co_await DemandEverything("from the archive alone");
}

Task<Status> Testbed::BackUp() {
  if (restored_point_) co_return Status();  // The backup belongs to the earlier life.
  const std::int64_t flushed = flushed_through_;
  const std::int64_t began = witness.Tick();
  const Result<Backup> made = co_await upwell::BackUp(client, backup_);
  ++witness.outcomes[fmt::format("backup: {}", CodeName(made.code()))];
  if (made.code() == Code::kDataLoss && !witness.ExcusesLoss(made.status(), began)) {
    witness.Report("cannot back up", made.status().message());
  }
  UPWELL_CO_TRY(made);
  backed_up_through_ = flushed;
  co_return Status();
}

Task<bool> Testbed::RecoverFromLossOfLog() {
  return Recover(witness.ImplySnapshot(flushed_through_));
}

Task<bool> Testbed::RestoreBackup() {
  // The last uploads of a backup that was cut short may still make it a newer one.
  co_await Sleep(backup_.conditions.latency.most);
  Trace("restores the backup");
  ++witness.outcomes["restores of a backup"];
  for (Machine& machine : cluster.machines) {
    cluster.PowerOff(machine, kStragglerTime);
    if (world.dice().Chance(0.3)) machine.disk.Restore({});
  }
  cluster.archive.RestoreFrom(backup_.objects);
  // The operator connects again, since a client never follows a cluster back in time.
  std::destroy_at(&client);
  std::construct_at(&client, world.runtime(), std::make_shared<ClusterView>(cluster.seeds()));
  const OperationId point =
      restored_point_ ? *restored_point_ : witness.ImplySnapshot(backed_up_through_);
  if (!co_await Recover(point)) co_return false;
  restored_point_ = witness.ImplySnapshot(witness.Tick());
  co_return true;
}

Task<bool> Testbed::Recover(OperationId point) {
  cluster.StartAll();
  for (Machine& machine : cluster.machines) cluster.PowerOff(machine, kStragglerTime);
  cluster.log.Restore({});
  cluster.has_pulsed = false;
  lost_log_ = true;
  Trace("the log is lost");
  const Result<Recovery> recovery =
      co_await RecoverLog(world.runtime(), cluster.log, cluster.archive);
  if (!recovery.ok() || !recovery->damage.empty()) {
    witness.Report("cannot recover",
                   recovery.ok() ? ToString(*recovery) : recovery.status().message());
    co_return false;
  }
  if (!co_await DemandWhole()) co_return false;
  for (ArrayModel& array : witness.arrays) {
    Result<Handle> handle = co_await witness.Open(client, array);
    if (handle.ok()) handle->snapshot = point;
    const Status status = handle.ok() ? co_await ReadSteps(*handle) : handle.status();
    if (!status.ok()) {
      witness.Report("cannot read after recovery", status.message());
      co_return false;
    }
    array.RollBackTo(handle->reader->array()->facts()->info);
  }
  witness.RollBackTo(point);
  lasting_snapshots.clear();
  co_return true;
}

}  // namespace upwell::sim
