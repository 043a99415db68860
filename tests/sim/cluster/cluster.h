// The shipped node, run on simulated machines around one log and one archive.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "node/node.h"
#include "sim/runtime/archive.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/log_store.h"
#include "sim/runtime/sources.h"
#include "sim/runtime/world.h"

namespace upwell::sim {

struct ClusterSettings {
  NodeOptions node;        // Of every node. The cluster starts with `founders` of them.
  double clock_drift = 0;  // Each clock's rate is within this of the world's.
  // After the first, which is never drained, each two nodes say that they share a machine.
  bool nodes_in_pairs = false;
  int racks = 0;           // The machines are dealt out to this many.
  std::string site = "n";  // How the machines' names begin.
};

struct Machine {
  Machine(World& world, std::size_t place, std::string_view site = "n");

  bool running() const { return process != nullptr && process->alive(); }

  std::size_t index;
  std::string host;
  std::string address;
  std::string dir;
  std::string shared_name;  // Its node's setting `machine`.
  std::string boot_id;
  std::string rack;
  SimDisk disk;
  Process* process = nullptr;
  std::int64_t runs = 0;  // The present run reports this as its pid.
  std::int64_t reboots = 0;
  Future<bool> stop;
  bool drained = false;
  bool dead = false;  // It is not started again.
  Status last_exit;   // Of the last run that ended by itself.
};

// Like a service manager, it starts a node again whenever it ends, unless it is drained or dead.
class Cluster {
 public:
  Cluster(World& world, SimSources& files, ClusterSettings settings);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  Machine& AddMachine();
  // Both do nothing unless the node is running. It starts again after `downtime`.
  void Kill(Machine& machine, Duration downtime);
  void PowerOff(Machine& machine, Duration downtime);
  // As `PowerOff`, and the node's port then no longer proves that its earlier run has ended.
  void Reboot(Machine& machine, Duration downtime);

  // All that one pause would stop with this node: the nodes and clients of its real machine.
  std::vector<Process*> ProcessesBeside(const Machine& machine);

  void StartAll();  // Ends every downtime.

  // A process on any host, with a clock that drifts as the settings allow.
  Process& StartProcess(std::string host);
  std::vector<std::string> seeds() const;
  const ClusterSettings& settings() const { return settings_; }
  NodeOptions& node_options() { return settings_.node; }  // For the nodes that start from now on.

  SimLogStore log;
  SimArchive archive;
  std::map<std::string, Archive*> places;  // What else the nodes can reach.
  SimSources& sources;
  std::deque<Machine> machines;
  Signal log_grew;
  bool has_pulsed = false;
  std::int64_t changes_of_roles = 0;
  std::function<void(const Machine&, std::span<const std::byte>)> on_durable;

 private:
  void StartAfter(Duration downtime, Machine& machine);
  void Start(Machine& machine);
  Task<> Supervise(Machine& machine, NodeOptions options);

  World& world_;
  ClusterSettings settings_;
};

}  // namespace upwell::sim
