#include "recovery/archive_view.h"

#include <set>

#include "base/scope.h"
#include "log/apply/level.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "node/node.h"
#include "recovery/memory_stores.h"
#include "recovery/recovery.h"

namespace upwell {
namespace {

// Shows the archive with markers of its own, which is all that nodes with no writes need to store.
// It takes nothing else, so no index can be rebuilt, and the moment stays what it was.
class ShieldedArchive final : public Archive {
 public:
  explicit ShieldedArchive(Archive& archive) : archive_(archive) {}

  Task<Result<Pinned>> Pin() override {
    co_return Pinned{std::shared_ptr<Archive>(std::shared_ptr<void>(), this), /*place=*/1};
  }
  Task<Status> Put(std::string name, std::vector<Bytes> /*parts*/) override {
    if (!IsMarker(name)) co_return Status(Code::kIoError, "the archive is open only for reading");
    markers_.insert(std::move(name));
    co_return Status();
  }
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    if (!IsMarker(name)) co_return co_await archive_.Get(std::move(name), offset, size);
    if (!markers_.contains(name)) co_return Error(Code::kNotFound, "there is no {}", name);
    co_return Bytes();
  }
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    if (!IsMarker(folder)) co_return co_await archive_.List(std::move(folder));
    std::vector<ObjectEntry> entries;
    for (const std::string& name : markers_) entries.push_back({name});
    co_return entries;
  }
  Task<Status> Remove(std::string name) override {
    markers_.erase(name);
    co_return Status();
  }

 private:
  static bool IsMarker(std::string_view name) { return name.starts_with(kMarkerFolder); }

  Archive& archive_;
  std::set<std::string> markers_;
};

NodeOptions OptionsOfViewer(const std::string& address, const std::string& token,
                            const std::string& peer_token) {
  NodeOptions options;
  options.listen = options.address = address;
  options.tokens = {{token, Access::kRead}, {peer_token, Access::kNode}};
  options.peer_token = peer_token;
  options.disk_bytes = 16 * kMiB;
  options.helper_nodes = false;
  options.hurry_until = Now() + 250ms;  // The first read waits until the shards have owners.
  // Neither these nor a second layout's builder could store what they found.
  options.limits.parity.enabled = false;
  options.limits.counts_ahead = false;
  options.scrub_rate_bytes_per_s = 1;
  options.limits.layout_quiet = 24h * 365;
  options.limits.records_since_checkpoint = UINT64_MAX;
  return options;
}

}  // namespace

Task<Status> ServeArchive(Runtime& runtime, Archive& archive, SourceStore& sources, LogState point,
                          ViewOptions options) {
  const std::uint32_t era = EraOf(point.version) + 1;
  // The nodes would raise the level themselves, but give the groups other ids in each process.
  RaiseLevel(point, kNewestLevel);
  const LogState seed =
      BeginEra(std::move(point), era, runtime.Random() | 1U, RecoveredNodes::kNew);
  ShieldedArchive shielded(archive);
  UPWELL_CO_TRY(co_await shielded.Put(AnchorName(seed.found, {}), {}));
  UPWELL_CO_TRY(co_await shielded.Put(AnchorName(seed.found, {seed.pulse, seed.found.life()}), {}));
  const std::unique_ptr<LogStore> log = MakeMemoryLogStore();
  UPWELL_CO_TRY(co_await log->Trim({seed.last_batch, Encode(seed).SerializeAsString()}));

  const std::string peer_token = fmt::format("{:016x}{:016x}", runtime.Random(), runtime.Random());
  const Future<Status> ended;
  const auto run = [&](std::string address) -> Task<> {
    const std::unique_ptr<Disk> disk = MakeMemoryDisk();
    const NodeOptions node = OptionsOfViewer(address, options.token, peer_token);
    const auto exit = co_await RunNode({runtime, *disk, shielded, sources, *log}, node, {});
    ended.Set(exit.ok() ? Status(Code::kUnavailable, "a node has stopped") : exit.status());
  };
  Scope nodes;
  nodes.Spawn(run(options.addresses[0]));
  // The first registers and takes the lead. A second that raced it for the log would pause.
  while (*co_await log->Barrier() < seed.last_batch + 2 && !co_await ended.Wait(Now() + 1ms)) {
  }
  nodes.Spawn(run(options.addresses[1]));
  co_await ended.Wait();
  co_return ended.value();
}

}  // namespace upwell
