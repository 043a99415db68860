// What the manual tells an operator to do after a loss, and the check that it costs nothing more.
#include <fmt/ranges.h>

#include <regex>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/layouts.h"
#include "client/catalog/losses.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "node/archive/markers.h"
#include "sim/cluster/testbed.h"

namespace upwell::sim {
namespace {

constexpr Duration kRetryPause = 1s;
constexpr Duration kAcceptPeriod = 10s;

// One step, cut at the edges of its chunks.
std::vector<Box> TilesOf(const ArrayModel& array, std::int64_t step) {
  std::vector tiles{array.Slab(step, step + 1)};
  for (int dim = 1; dim < tiles.front().rank(); ++dim) {
    const std::int64_t length = array.spec.chunks[dim];
    for (Box tile : std::exchange(tiles, {})) {
      for (std::int64_t start = 0; start < array.spec.shape[dim]; start += length) {
        tile[dim] = {start, std::min(start + length, array.spec.shape[dim])};
        tiles.push_back(tile);
      }
    }
  }
  return tiles;
}

bool IsAmong(const std::vector<Loss>& losses, const ArrayModel& array, const Box& tile) {
  const auto holds = [](Range whole, Range part) {
    return whole.start <= part.start && part.stop <= whole.stop;
  };
  return std::ranges::any_of(losses, [&](const Loss& loss) {
    return loss.array_id == array.id && std::ranges::equal(loss.cells, tile, holds);
  });
}

bool NamesObjectIn(const SimArchive& archive, const Status& status) {
  return std::ranges::any_of(archive.objects, [&](const auto& object) {
    return status.message().find(object.first) != std::string::npos;
  });
}

}  // namespace

Task<> Testbed::ActOnLosses(LossAction action) {
  for (;; co_await Sleep(kRetryPause)) {
    Result<std::vector<Loss>> found = co_await FindLosses(client, action);
    if (found.ok()) {
      losses_ = *std::move(found);
      // They excuse no failed read of the present or of a snapshot.
      std::erase_if(losses_, [](const Loss& loss) { return loss.cause == Loss::Cause::kInHistory; });
      co_return;
    }
    last_news_ = found.status().message();
  }
}

// Write-back may come upon losses that nobody knew of, and the flush then fails for those.
Task<> Testbed::GiveUpAndFlush() {
  const auto keep_accepting = [this]() -> Task<> {
    for (;; co_await Sleep(kAcceptPeriod)) co_await ActOnLosses(LossAction::kAccept);
  };
  Scope accepting;
  accepting.Spawn(keep_accepting());
  for (Machine* machine : std::vector(draining)) co_await Drain(*machine);
  co_await Flush();
  co_await Rebalance();
}

Task<bool> Testbed::DemandAllButLosses(Handle handle) {
  const ArrayModel& array = *handle.array;
  for (std::int64_t step = 0; step < std::ssize(array.steps); ++step) {
    for (const Box& tile : TilesOf(array, step)) {
      const Status status = co_await witness.Read(client, handle, {tile});
      if (status.code() == Code::kOutOfRange) co_return true;
      if (status.ok() || status.code() == Code::kDropped) continue;
      // Only a read or the scrub can tell that an object which is there is damaged.
      if (status.code() == Code::kDataLoss && !IsAmong(losses_, array, tile) &&
          NamesObjectIn(cluster.archive, status)) {
        if (!co_await Demand("list the losses", ActOnLosses(LossAction::kList))) co_return false;
      }
      if (status.code() == Code::kDataLoss && IsAmong(losses_, array, tile)) continue;
      witness.Report("lost, but not reported", status.message());
      co_return false;
    }
  }
  co_return true;
}

// A snapshot cannot be mended, and only the witness's own arrays are worth it.
Task<bool> Testbed::RewriteLosses() {
  const auto snapshots = co_await ListSnapshots(client);
  const auto listing = co_await List(client, "");
  Status status = snapshots.ok() ? listing.status() : snapshots.status();
  if (status.ok()) {
    lasting_snapshots.clear();
    for (const SnapshotInfo& taken : *snapshots) (void)co_await ReleaseSnapshot(client, taken);
  }
  for (std::size_t i = 0; status.ok() && i < listing->arrays.size(); ++i) {
    const ArrayInfo& info = listing->arrays[i];
    const auto array = std::ranges::find(witness.arrays, info.id, &ArrayModel::id);
    if (array == witness.arrays.end()) {
      status = (co_await Commit(client, {.edits = {edit::Remove{info.spec.name}}})).status();
      continue;
    }
    for (const LayoutInfo& layout : info.layouts) {
      const std::string name =
          fmt::format("{}/.layout-{}", info.spec.name, fmt::join(layout.chunks, "x"));
      if (status.ok() && std::ranges::count(losses_, name, &Loss::array) > 0)
        status = co_await RemoveLayout(client, ArrayId{info.id}, layout.chunks);
    }
    for (std::int64_t step = 0; step < info.spec.shape[0]; ++step) {
      for (const Box& tile : TilesOf(*array, step)) {
        if (!status.ok() || !IsAmong(losses_, *array, tile)) continue;
        status = co_await witness.Write(client, {{&*array, tile}});
        if (status.code() == Code::kDropped) status = {};
      }
    }
  }
  (void)co_await PurgeHistory(client, "");
  if (!status.ok()) witness.Report("cannot write after a loss", status.message());
  co_return status.ok();
}

Task<> Testbed::CreateMarkersThatStatusNames() {
  const std::regex marker(fmt::format("(?:lacks|should hold) ({}[0-9a-f-]+)", kMarkerFolder));
  for (;; co_await Sleep(kRetryPause)) {
    const Result<ClusterStatus> status = co_await GetStatus(client);
    if (!status.ok()) continue;
    for (const NodeStatus& node : status->nodes) {
      for (const std::string& problem : node.problems) {
        if (std::smatch name; std::regex_search(problem, name, marker)) {
          cluster.archive.objects.try_emplace(name.str(1));
        }
      }
    }
  }
}

// An archive that has lost both its pulse and other objects cannot be told from an older copy. So
// after a full stop with disks in doubt, the nodes wait for this word, as docs/recovery.md says.
Task<> Testbed::VouchForLogIfNoNodeStarts() {
  if (!lost_marker || !lost_other_object) co_return;
  Scope opening;
  opening.Spawn(OpenArrays());
  if (co_await opening.Join(Now() + 1min)) co_return;
  if (last_news_.find("this node is waiting to start") == std::string::npos) co_return;
  Trace("starts the nodes with trust_log_through");
  cluster.node_options().trust_log_through = UINT64_MAX;
  for (Machine& machine : cluster.machines) cluster.Kill(machine, 0s);
}

Task<bool> Testbed::MendLosses() {
  cluster.StartAll();
  Scope watching;
  watching.Spawn(CreateMarkersThatStatusNames());
  // A cluster that has yet to form waits for a dead founder until that is drained.
  for (Machine* machine : std::vector(draining)) watching.Spawn(Drain(*machine));
  // Where listings cost money, only every third pulse looks for the marker.
  co_await Sleep(4 * kPulsePeriod);
  watching.Spawn(VouchForLogIfNoNodeStarts());
  if (!co_await Demand("open the arrays", OpenArrays())) co_return false;
  if (!co_await Demand("repair", ActOnLosses(LossAction::kRepair))) co_return false;
  if (!co_await Demand("flush after a loss", GiveUpAndFlush())) co_return false;
  if (!co_await Demand("list the losses", ActOnLosses(LossAction::kList))) co_return false;
  for (const Loss& loss : losses_) {
    Trace("lost: {}{}, cause {}, {}", loss.array, Describe(loss.cells), Raw(loss.cause),
          loss.detail);
    ++witness.outcomes[fmt::format("lost chunks, by cause {}", Raw(loss.cause))];
  }
  (void)co_await Evict(client, true);
  for (const std::optional<TakenSnapshot>& view : Views()) {
    for (ArrayModel& array : witness.arrays) {
      const Result<Handle> handle = co_await witness.Open(client, array, view);
      if (!handle.ok()) witness.Report("cannot open after a loss", handle.status().message());
      if (!handle.ok() || !co_await DemandAllButLosses(*handle)) co_return false;
    }
  }
  if (!co_await RewriteLosses()) co_return false;
  witness.data_may_seem_lost = false;
  co_return co_await Demand("flush what was rewritten", Flush());
}

}  // namespace upwell::sim
