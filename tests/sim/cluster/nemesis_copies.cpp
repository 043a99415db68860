// As many failures at once as `status` says that the cluster can take.
#include <fmt/ranges.h>

#include "client/catalog/admin.h"
#include "sim/cluster/nemesis.h"

namespace upwell::sim {

Task<> Nemesis::ChangeCopies(Machine& /*victim*/) {
  (void)co_await testbed_.SetCopies(dice_.OneOf({2, 3, 3}));
}

Task<> Nemesis::FailTogether(Machine& victim) {
  const std::int64_t changes = cluster_.changes_of_roles;
  if (damaged_ != nullptr && !reckless()) co_return;
  const Result<ClusterStatus> status = co_await GetStatus(testbed_.client);
  // Its word holds only until something else happens.
  if (!status.ok() || changes != cluster_.changes_of_roles ||
      (damaged_ != nullptr && !reckless())) {
    co_return;
  }
  // A mild run has waited until the cluster is whole, so there it may not say less either.
  const bool owes_two = mild() && status->copies == 3 && Staying() >= 5;
  const int count = owes_two ? 2 : status->spare_failures;
  if (count == 0) co_return;
  std::set<std::string> racks;
  for (const NodeStatus& node : status->nodes) {
    if (node.state == "up") racks.insert(node.rack);
  }
  // Amid other faults, two copies may share a rack.
  bool takes_rack = mild() && racks.size() >= 5;
  std::vector<Machine*> left;
  for (Machine& machine : cluster_.machines) left.push_back(&machine);
  ++testbed_.witness
        .outcomes[fmt::format("failures together: {}{}", count, takes_rack ? ", with a rack" : "")];
  damaged_ = &victim;
  Scope failures;
  for (int i = 0; i < count; ++i, takes_rack = false) {
    const Machine& first = i == 0 ? victim : *dice_.Pick(left);
    const auto fails = [&](const Machine* other) {
      return other == &first || (takes_rack && other->rack == first.rack) ||
             (cluster_.settings().nodes_in_pairs && !status->on_one_machine &&
              other->shared_name == first.shared_name);
    };
    std::vector<Machine*> nodes;
    std::ranges::copy_if(left, std::back_inserter(nodes), fails);
    std::erase_if(left, fails);
    failures.Spawn(Fail(std::move(nodes)));
  }
  co_await failures.Join();
  co_await testbed_.AwaitWhole();
  damaged_ = nullptr;
}

Task<> Nemesis::Fail(std::vector<Machine*> nodes) {
  const std::size_t kind = dice_.Below(5);
  std::vector<std::string> hosts;
  Scope failing;
  for (Machine* node : nodes) {
    hosts.push_back(node->host);
    if (kind == 1) failing.Spawn(Crash(*node));
    if (kind == 2) failing.Spawn(Pause(*node));
    if (kind < 3 || !node->running()) continue;
    cluster_.PowerOff(*node, FaultLength());
    node->disk.Restore({});
  }
  Trace("{} are {}", hosts, std::array{"cut off", "killed", "paused", "wiped", "wiped"}.at(kind));
  if (kind == 0) co_await CutOff(hosts);
  co_await failing.Join();
}

}  // namespace upwell::sim
