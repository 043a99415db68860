#include "sim/cluster/cluster.h"

#include "log/records/records.pb.h"
#include "sim/cluster/trace.h"

namespace upwell::sim {
namespace {

constexpr DurationRange kRestartDelay{10ms, 2s};

}  // namespace

Machine::Machine(World& world, std::size_t place, std::string_view site)
    : index(place),
      host(fmt::format("{}{}", site, place + 1)),
      address(host + ":7000"),
      dir("/" + host),
      disk(world) {}

Cluster::Cluster(World& world, SimSources& files, ClusterSettings settings)
    : log(world), archive(world), sources(files), world_(world), settings_(std::move(settings)) {
  settings_.node.release = {};  // The one that ships. See next_release.cpp.
  log.on_append = [this](const std::string& batch) {
    TraceBatch(log.last_batch(), batch);
    pb::Batch parsed;
    parsed.ParseFromString(batch);
    for (const pb::Record& record : parsed.records()) {
      has_pulsed |= record.pulse().position() != 0;
      if (record.has_move() || record.has_expel() || record.has_register_member())
        ++changes_of_roles;
    }
    log_grew.NotifyAll();
  };
  for (int i = 0; i < settings_.node.founders; ++i) AddMachine();
}

Cluster::~Cluster() {
  for (const Machine& machine : machines) machine.process->Kill();
}

Machine& Cluster::AddMachine() {
  Machine& machine = machines.emplace_back(world_, machines.size(), settings_.site);
  machine.shared_name = settings_.node.machine;
  const std::size_t place = settings_.nodes_in_pairs ? (machine.index + 1) / 2 : machine.index;
  if (settings_.nodes_in_pairs) machine.shared_name = fmt::format("m{}", place);
  if (settings_.racks > 0) machine.rack = fmt::format("r{}", place % settings_.racks);
  machine.disk.on_durable = [this, &machine](std::span<const std::byte> written) {
    if (on_durable) on_durable(machine, written);
  };
  Start(machine);
  return machine;
}

void Cluster::Kill(Machine& machine, Duration downtime) {
  if (!machine.running()) return;
  machine.process->Kill();
  machine.disk.AfterKill();
  StartAfter(downtime, machine);
}

void Cluster::PowerOff(Machine& machine, Duration downtime) {
  if (!machine.running()) return;
  machine.process->PowerOff();
  machine.disk.AfterPowerLoss();
  StartAfter(downtime, machine);
}

void Cluster::Reboot(Machine& machine, Duration downtime) {
  ++machine.reboots;
  PowerOff(machine, downtime);
}

std::vector<Process*> Cluster::ProcessesBeside(const Machine& machine) {
  std::vector<Process*> processes;
  for (const Machine& other : machines) {
    const bool named = !machine.shared_name.empty() && other.shared_name == machine.shared_name;
    const bool booted = !machine.boot_id.empty() && other.boot_id == machine.boot_id;
    if (&other != &machine && !named && !booted) continue;
    std::ranges::copy_if(world_.processes(), std::back_inserter(processes),
                         [&](const Process* process) { return process->host() == other.host; });
  }
  return processes;
}

void Cluster::StartAll() {
  for (Machine& machine : machines) Start(machine);
}

Process& Cluster::StartProcess(std::string host) {
  const double lean = world_.dice().OneOf({-1.0, -0.3, 0.0, 0.3, 1.0});
  return world_.Start(std::move(host), 1 + lean * settings_.clock_drift);
}

std::vector<std::string> Cluster::seeds() const {
  std::vector<std::string> addresses;
  for (const Machine& machine : machines) addresses.push_back(machine.address);
  return addresses;
}

void Cluster::StartAfter(Duration downtime, Machine& machine) {
  world_.After(downtime, [this, &machine, run = machine.runs] {
    if (machine.runs == run) Start(machine);
  });
}

void Cluster::Start(Machine& machine) {
  if (machine.drained || machine.dead || machine.running()) return;
  NodeOptions options = settings_.node;
  // Founders are numbered by their operator, and later nodes by the log.
  if (std::cmp_less(machine.index, options.founders)) {
    options.id = NodeId{static_cast<std::uint32_t>(machine.index + 1)};
  }
  options.listen = options.address = machine.address;
  options.machine = machine.shared_name;
  options.boot_id = machine.boot_id;
  options.network_stack = fmt::format("{} {}", machine.host, machine.reboots);
  options.rack = machine.rack;
  options.limits.probe_padding_bytes = 2 * kKiB;  // To suit the size of its chunks.
  options.dir = machine.dir;
  options.pid = ++machine.runs;
  options.upkeep_period =
      options.failure_timeout;  // A run with short timeouts is quick throughout.
  machine.stop = {};
  machine.process = &StartProcess(machine.host);
  machine.process->Spawn(Supervise(machine, std::move(options)));
}

Task<> Cluster::Supervise(Machine& machine, NodeOptions options) {
  Process& process = *machine.process;
  Trace("starts");
  NodeWorld world{process, machine.disk, archive, sources, log};
  world.open_place = [this](const std::string& place) -> Result<std::shared_ptr<Archive>> {
    if (!places.contains(place)) return Error(Code::kNotFound, "there is no {}", place);
    return std::shared_ptr<Archive>(std::shared_ptr<void>(), places.at(place));
  };
  const Result<NodeExit> exit = co_await RunNode(world, std::move(options), machine.stop);
  machine.last_exit = exit.status();
  machine.drained = exit.ok() && *exit == NodeExit::kDrained;
  Trace("exits{} {}", machine.drained ? ", drained" : "", exit.status().message());
  world_.After(0s, [this, &machine, &process] {
    if (machine.process == &process) Kill(machine, world_.dice().Between(kRestartDelay));
  });
}

}  // namespace upwell::sim
