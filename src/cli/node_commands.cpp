// node.
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "base/counters.h"
#include "base/status.h"
#include "cli/allocator.h"
#include "cli/commands.h"
#include "config/node_setup.h"
#include "host/address.h"
#include "host/services/directory_disk.h"
#include "node/node.h"
#include "os/signals.h"
#include "web/site.h"

namespace upwell {
namespace {

void AddResidentMemory(Counters& counters) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    std::int64_t kib = 0;
    if (word == "VmRSS:" && status >> kib) counters["resident_bytes_now"] = kib * kKiB;
    if (word == "VmHWM:" && status >> kib) counters["peak_resident_bytes_now"] = kib * kKiB;
  }
}

// A cluster on one machine is for trials, and may live in memory.
bool RisksWrites(const NodeOptions& options) {
  if (!IsInMemory(options.dir)) return false;
  spdlog::warn("{} is in memory, so a reboot loses the writes that are not yet archived",
               options.dir);
  const Result<Address> address = ParseAddress(options.address);
  return !address.ok() || !address->IsLoopback();
}

Task<Status> Serve(HostRuntime& runtime, const NodeSetup& setup, Future<bool> stop) {
  NodeOptions options = setup.settings.node;
  options.process_memory = OwnProcessMemory();
  const auto disk = OpenDisk(runtime, options.dir);
  UPWELL_CO_TRY(Blame("dir", disk.status()));
  options.annotate = [&setup, at_risk = RisksWrites(options)](Counters& counters) {
    counters["dir_in_memory_now"] = at_risk ? 1 : 0;
    AddResidentMemory(counters);
    counters["memory_cap_bytes_now"] = setup.settings.node.memory_bytes;
    counters["disk_cap_bytes_now"] = setup.settings.node.disk_bytes;
    if (const auto http = ParseAddress(setup.settings.http); http.ok())
      counters["http_port_now"] = http->port;
  };
  const auto stores = OpenSharedStores(runtime, setup);
  UPWELL_CO_TRY(stores);
  std::unique_ptr<Site> site;
  if (!setup.settings.http.empty()) {
    auto started = Site::Start(setup);
    UPWELL_CO_TRY(Blame("http", started.status()));
    site = *std::move(started);
  }
  const auto exit = co_await RunNode(
      {runtime, **disk, *stores->archive, *stores->sources, *stores->log, stores->log_members},
      options, stop);
  UPWELL_CO_TRY(exit);
  spdlog::info(*exit == NodeExit::kDrained ? "this node has been drained" : "stopped");
  co_return Status();
}

Status Node(const Arguments& arguments) {
  const auto setup = ReadNodeSetup(arguments);
  UPWELL_TRY(setup);
  if (arguments.contains("check")) return {};
  umask(077);
  std::signal(SIGPIPE, SIG_IGN);
  BlockStopSignals();
  spdlog::set_default_logger(spdlog::stderr_color_mt("node"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %^%l%$ %v");
  spdlog::set_level(setup->settings.log_level);
  const auto runtime =
      HostRuntime::Create({.tls = setup->credentials.tls,
                           .send_rate_bytes_per_s = setup->settings.link_rate_bytes_per_s,
                           .same_user = setup->credentials.same_user});
  UPWELL_TRY(runtime);
  const Future<bool> stop;
  const StopSignals signals([&] {
    spdlog::info("handing shards over before stopping; a second signal stops at once");
    (*runtime)->Post([&] { stop.Set(true); });
  });
  return (*runtime)->Run(Serve(**runtime, *setup, stop));
}

}  // namespace

std::vector<Command> NodeCommands() {
  std::vector<Option> node_options = NodeSetupOptions();
  node_options.push_back({"--check", "Only check the settings", Option::kFlag});
  return {
      {"node", "Run one node, in the foreground. SIGTERM hands its shards over, then stops it",
       "upwell node --config /etc/upwell/upwell.toml", node_options, Node},
  };
}

}  // namespace upwell
