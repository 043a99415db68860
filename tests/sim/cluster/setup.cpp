#include "sim/cluster/setup.h"

#include <algorithm>

namespace upwell::sim {
namespace {

constexpr LongestWaits kFailoverTimes{.read = 2s, .change = 3s};
constexpr double kAttachChance = 0.2;
// The fastest clock gains 9.9% on the slowest.
constexpr double kMaxClockDrift = 0.047;

// Small enough that eviction, write-back, garbage collection and trimming all happen in seconds.
NodeOptions ChooseNodeOptions(Dice& dice) {
  return {.memory_bytes = dice.OneOf({16, 64, 1024, 1024}) * kKiB,
          .disk_bytes = dice.OneOf({256, 640, 4096}) * kKiB,
          .prefetch = dice.OneOf({"on", "on", "off"}),
          .least_crowd = dice.OneOf({1U, 1U, 2U, 24U}),
          .helper_nodes = dice.Chance(0.8),
          .tokens = {{"", Access::kNode}},  // So that any other token is looked up as a user's.
          .founders = dice.OneOf({2, 3, 3, 4, 5}),
          .shards = dice.OneOf({1, 2, 4, 7}),
          .failure_timeout = dice.OneOf<Duration>({400ms, 1s}),
          .write_window = dice.OneOf<Duration>({2s, 6s}),
          .checkpoint_interval = dice.OneOf<Duration>({300ms, 1s, 4s}),
          .scrub_period = dice.OneOf<Duration>({1s, 1h})};
}

// Each is shrunk by itself, so that a run meets some limits and is not held back by all.
void ShrinkLimits(NodeLimits& limits, Dice& dice) {
  const auto shrink = [&dice]<typename T>(T& limit, std::initializer_list<std::int64_t> choices) {
    if (dice.Chance(0.3)) limit = static_cast<T>(dice.OneOf(choices));
  };
  shrink(limits.log_bytes, {2 * kKiB, 16 * kKiB});
  shrink(limits.least_catalog_base_bytes, {0});
  shrink(limits.most_slice_bytes, {1, 300});
  shrink(limits.records_since_checkpoint, {10, 100});
  shrink(limits.records_since_horizon, {20, 200});
  shrink(limits.unarchived_commits, {1, 4, 30});
  shrink(limits.looks_per_round_of_joins, {1, 20});
  shrink(limits.intents, {8, 100});
  shrink(limits.relayed_batches, {0, 2});
  if (dice.Chance(0.7)) {
    limits.direct_followers = 0;
    limits.relay_group_nodes = dice.OneOf({2, 3, 8});
  }
  shrink(limits.pieces_per_fetch, {1, 3});
  shrink(limits.helped_shards, {1, 3});
  shrink(limits.index_page_rows, {2, 8});
  shrink(limits.manifest_page_bytes, {1});
  shrink(limits.manifest_page_links, {2});
  shrink(limits.least_index_cache_bytes, {0});
  shrink(limits.spare_notaries, {0, 0, 1});
  shrink(limits.nodes_per_notary, {1});
}

void AddArrays(Witness& witness, Dice& dice, Scale scale) {
  const std::int64_t steps = dice.Between(1, 5);
  ArraySpec ocean{
      .name = "ocean",
      .shape = {steps, dice.Between(3, 7), dice.Between(3, 7)},
      .chunks = {dice.Between(1, 3), dice.Between(2, 4), dice.Between(2, 4)},
      .dims = {"time", "y", "x"},
      .partition = dice.OneOf<std::vector<std::string>>({{"y", "x"}, {"time"}, {"time", "x"}}),
      .codec = dice.OneOf({"none", "lz4", "zstd"})};
  std::size_t cell_bytes = dice.OneOf({8, 64, 256});
  if (scale == Scale::kManyChunks) {
    ocean.shape = {steps + 3, 12, 12};
    ocean.chunks = {1, 1, 1};
    cell_bytes = kValueBytes;
  } else if (scale == Scale::kLargeChunks) {
    ocean.shape = {steps, 3, 4};
    ocean.chunks = {dice.OneOf({1, 8}), 3, 3};  // Long ones are stored in slices.
    cell_bytes = 32 * kKiB;
  }
  witness.AddArray(ocean, cell_bytes, ocean.shape[0] + 5);

  if (dice.Chance(0.3)) return;
  const std::int64_t casts = dice.Between(2, 6);
  ArraySpec casts_spec{.name = "survey/casts",
                       .shape = {casts, dice.Between(1, 9)},
                       .chunks = {dice.Between(1, 2), dice.Between(1, 4)},
                       .dims = {"cast", "depth"},
                       .partition = {"cast", "depth"},
                       .codec = dice.OneOf({"none", "lz4"})};
  witness.AddArray(std::move(casts_spec), dice.OneOf({8, 512}), casts + 3);
}

// The order of events depends on which of the devices is the slow one. The slowest choices can
// make a write take seconds with no fault at all.
void ChooseSpeeds(Testbed& testbed, Dice& dice) {
  SimNetwork::Conditions& network = testbed.world.network().conditions;
  network.latency.most = dice.OneOf<Duration>({200us, 2ms, 10ms});
  network.window_bytes = dice.OneOf({1, 256}) * kKiB;
  Cluster& cluster = testbed.cluster;
  cluster.log.conditions.latency.most = dice.OneOf<Duration>({200us, 2ms, 10ms});
  cluster.log.max_batches_per_read = dice.OneOf({3, 64});
  cluster.archive.conditions.latency.most = dice.OneOf<Duration>({1ms, 30ms});
  for (Machine& machine : cluster.machines) {
    machine.disk.conditions.latency.most = dice.OneOf<Duration>({100us, 1ms, 10ms});
  }
}

}  // namespace

Setup ChooseSetup(Dice& dice) {
  Setup setup{.fault_time = dice.Between({4s, 20s}),
              .cluster = {ChooseNodeOptions(dice), dice.OneOf({0.0, kMaxClockDrift})}};
  NodeOptions& node = setup.cluster.node;
  node.limits.layout_quiet = dice.OneOf<Duration>({0s, 100ms});
  node.limits.parity.least_pack_bytes = dice.OneOf<std::int64_t>({1, 1, 512, kMiB});
  if (dice.Chance(0.25)) {
    node.copies = 3;
    node.founders = dice.OneOf({3, 5, 5, 6, 7});
    setup.cluster.racks = dice.OneOf({0, 0, 5});
  }
  if (dice.Chance(node.copies == 3 ? 0.6 : 0.375)) {
    setup.severity = dice.OneOf({Severity::kMild, Severity::kReckless, Severity::kReckless});
  }
  if (setup.severity == Severity::kMild) {
    const NodeOptions shipped;
    node.founders = std::max(node.founders, 3);
    node.memory_bytes = kMiB;
    node.disk_bytes = 16 * kMiB;
    node.failure_timeout = shipped.failure_timeout;
    node.write_window = 6s;
    setup.fault_time *= 2;
    return setup;
  }
  setup.cluster.nodes_in_pairs = dice.Chance(0.2);
  if (!setup.cluster.nodes_in_pairs && dice.Chance(0.15)) node.machine = "one";
  if (dice.Chance(0.5)) ShrinkLimits(node.limits, dice);
  if (setup.severity == Severity::kHarsh && dice.Chance(0.25)) {
    setup.disaster = dice.OneOf(
        {Disaster::kLostLog, Disaster::kOldLog, Disaster::kRestore, Disaster::kTakeOver});
    if (setup.disaster == Disaster::kTakeOver)
      node.limits.standby_readable_intervals = dice.OneOf({0, 0, 3});
    setup.fault_time /= 2;
  }
  // These runs cost many times as much.
  if (dice.Chance(0.04)) {
    setup.scale = dice.OneOf({Scale::kManyChunks, Scale::kLargeChunks});
    setup.fault_time /= 2;
    node.shards = std::min(node.shards, 2);
    node.memory_bytes = dice.OneOf({2, 16}) * kMiB;
    node.disk_bytes = dice.OneOf({16, 64}) * kMiB;
  } else if (dice.Chance(0.01)) {
    // Long enough for the snapshots of absent clients to end.
    setup.fault_time = 100s;
    setup.longest_fault = 80s;
  }
  return setup;
}

void Furnish(Testbed& testbed, const Setup& setup) {
  testbed.cluster.archive.billed = testbed.world.dice().Chance(0.3);
  AddArrays(testbed.witness, testbed.world.dice(), setup.scale);
  for (ArrayModel& array : testbed.witness.arrays) {
    array.takes_files = testbed.world.dice().Chance(kAttachChance);
    if (array.takes_files && testbed.world.dice().Chance(0.8)) testbed.witness.MakeFiles(array);
  }
  if (setup.severity == Severity::kMild) {
    testbed.witness.longest_waits = kFailoverTimes;
  } else if (setup.scale == Scale::kSmall) {
    ChooseSpeeds(testbed, testbed.world.dice());
  }
}

}  // namespace upwell::sim
