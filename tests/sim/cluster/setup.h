// The cluster, the arrays and the kind of run that a seed chooses.
#pragma once

#include <cstdint>

#include "sim/cluster/testbed.h"

namespace upwell::sim {

// How hard a run is on the cluster, and so what it may demand.
enum class Severity : std::uint8_t {
  // One node at a time fails, under the shipped timeouts. No operation may fail or wait long.
  kMild,
  // Any faults at once, but the last copy of data is never destroyed. All data must come back.
  kHarsh,
  // Machines, disks and archive objects are destroyed at will. Reads may fail, but not lie, and the
  // manual's remedies must bring the cluster back.
  kReckless,
};

enum class Scale : std::uint8_t {
  kSmall,
  kManyChunks,   // So that a shard's index has several pages.
  kLargeChunks,  // So that copying and compressing move to other threads.
};

// What befalls the whole cluster halfway through a run.
enum class Disaster : std::uint8_t {
  kNone,
  kLostLog,  // It is recovered from the archive.
  kOldLog,   // An earlier copy takes its place. Then the newer one returns, or it is recovered.
  kRestore,  // The log and the archive are lost, and a backup is restored, once or twice.
};

struct Setup {
  Severity severity = Severity::kHarsh;
  Scale scale = Scale::kSmall;
  Disaster disaster = Disaster::kNone;
  Duration fault_time{};
  Duration longest_fault = 8s;
  ClusterSettings cluster;
  std::uint64_t seed = 0;  // For faults that have dice of their own.
};

Setup ChooseSetup(Dice& dice);
// Adds the arrays, and sets the devices' speeds.
void Furnish(Testbed& testbed, const Setup& setup);

}  // namespace upwell::sim
