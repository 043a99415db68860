#include "report/health.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/copies.h"
#include "config/quantity.h"
#include "report/json.h"
#include "report/loads.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxNodesNamed = 8;

std::string NameNodes(const std::vector<std::uint32_t>& ids) {
  const std::size_t named = std::min(ids.size(), kMaxNodesNamed);
  return fmt::format("{} {}{}", ids.size() == 1 ? "Node" : "Nodes",
                     fmt::join(ids.begin(), ids.begin() + named, ", "),
                     named < ids.size() ? fmt::format(" and {} more", ids.size() - named) : "");
}

bool HasLosses(const ClusterStatus& status) { return CounterOf(Totals(status), "losses_now") > 0; }

std::int64_t PiecesWithOneCopy(const ClusterStatus& status) {
  return CounterOf(Totals(status), "uncopied_pieces_now");
}

std::vector<std::uint32_t> NodesWith(const ClusterStatus& status, const std::string& gauge) {
  std::vector<std::uint32_t> ids;
  for (const NodeStatus& node : status.nodes) {
    if (CounterOf(node.counters, gauge) > 0) ids.push_back(node.id);
  }
  return ids;
}

std::vector<std::uint32_t> NodesInMemory(const ClusterStatus& status) {
  return NodesWith(status, "dir_in_memory_now");
}

std::vector<std::uint32_t> NodesOnHiddenHosts(const ClusterStatus& status) {
  if (status.on_one_machine) return {};
  return NodesWith(status, "host_hidden_now");
}

// What the count of machines rests on, where that is not known. Empty otherwise.
std::string DoubtAboutHosts(const ClusterStatus& status) {
  if (status.on_one_host)
    return "All of these machines are containers of one host, whose loss would take every copy.";
  const std::vector<std::uint32_t> guests = NodesWith(status, "unnamed_guest_now");
  if (status.on_one_machine || guests.empty()) return "";
  return fmt::format(
      "{} may be in a virtual machine, and nothing shows on which host. Each such machine is taken "
      "to have a host of its own, unless `machine` names the host.",
      NameNodes(guests));
}

const char* Unit(const ClusterStatus& status) { return status.on_one_machine ? "node" : "machine"; }

std::string Verdict(const ClusterStatus& status) {
  if (status.shards == 0 || status.shards_with_no_copy > 0) {
    return fmt::format(
        "UNAVAILABLE: no node serves {} of {}. Start the nodes that are missing; requests wait.",
        status.shards_with_no_copy, Count(status.shards, "shard"));
  }
  if (HasLosses(status))
    return "DAMAGED: some data cannot be read. `upwell lost` lists it, with the remedies.";
  if (status.shards_with_one_copy > 0) {
    return fmt::format(
        "AT RISK: {} of {} have one serving copy. They take no writes until a second node has "
        "joined them.",
        status.shards_with_one_copy, Count(status.shards, "shard"));
  }
  const char* all = status.copies == 2 ? "both" : "all";
  if (status.shards_on_one_machine > 0) {
    return fmt::format("AT RISK: {} of {} have {} copies on one machine. {}",
                       status.shards_on_one_machine, Count(status.shards, "shard"), all,
                       status.before_05
                           ? "They move apart once every node is upgraded."
                           : "They take no writes until a node of another has joined them. If the "
                             "others are gone for good, drain their nodes.");
  }
  if (status.shards_in_one_rack > 0) {
    return fmt::format(
        "AT RISK: {} of {} have {} copies in one rack, or in containers of one host. They move "
        "apart {}.",
        status.shards_in_one_rack, Count(status.shards, "shard"), all,
        status.before_05 ? "once every node is upgraded" : "as soon as a node elsewhere is up");
  }
  if (PiecesWithOneCopy(status) > 0) {
    return status.copies == 2
               ? "AT RISK: some recent writes have one sound copy. A second is being fetched."
               : "AT RISK: some recent writes lack a sound copy, or two. Those are being fetched.";
  }
  if (const std::vector<std::uint32_t> ids = NodesInMemory(status); !ids.empty()) {
    return fmt::format(
        "AT RISK: {} would lose writes in a reboot, since `dir`, `etcd_dir` or `archive` is in "
        "memory. Put it on a disk.",
        NameNodes(ids));
  }
  if (const std::vector<std::uint32_t> ids = NodesOnHiddenHosts(status); !ids.empty()) {
    return fmt::format(
        "AT RISK: {} may share a host with any other, since a container hides which it is. Set "
        "`machine` there to the host's name.",
        NameNodes(ids));
  }
  if (status.shards_short_of_copies > 0) {
    return fmt::format(
        "The data is safe from one failure only: {} of {} lack their third copy. It is made as "
        "soon "
        "as a third {} is up.",
        status.shards_short_of_copies, Count(status.shards, "shard"), Unit(status));
  }
  return fmt::format("The data is safe: each of the {} is served by {} nodes.",
                     Count(status.shards, "shard"), status.copies == 2 ? "two" : "three");
}

std::string SpareFailures(const ClusterStatus& status) {
  if (status.shortage == Shortage::kUnknown) {
    return fmt::format("How many more failures it can take is unknown until {}.",
                       status.before_05 ? "every node runs this release" : "the committer answers");
  }
  const std::string spare =
      status.spare_failures == 0
          ? fmt::format("It cannot take the failure of another {}", Unit(status))
          : fmt::format("It can take the failure of any {}",
                        Count(status.spare_failures, Unit(status)));
  if (status.spare_failures == status.copies - 1) return spare + ".";
  switch (status.shortage) {
    case Shortage::kMachines:
      return fmt::format("{}, since writes need two, or three without the archive.", spare);
    case Shortage::kEtcdMembers:
      return fmt::format("{}. For more, etcd needs {} members that answer{}.", spare,
                         VotersFor(status.copies),
                         status.on_one_machine ? "" : ", on different machines");
    case Shortage::kNotaries:
      return fmt::format("{}, until more notaries are seated.", spare);
    default:
      return fmt::format("{}, until every shard has all of its copies.", spare);
  }
}

// A node that has only just joined has no shards either, but gets some if there are enough.
std::vector<std::uint32_t> NodesWithoutWork(const ClusterStatus& status) {
  std::vector<std::uint32_t> ids;
  if (std::ranges::count(status.nodes, "up", &NodeStatus::state) <= status.shards) return ids;
  for (const NodeStatus& node : status.nodes) {
    if (node.state == "up" && node.shards_owned == 0) ids.push_back(node.id);
  }
  return ids;
}

}  // namespace

Health Judge(const ClusterStatus& status) {
  std::map<std::string, std::vector<std::uint32_t>> by_state;
  std::map<std::string, std::vector<std::uint32_t>> by_problem;
  for (const NodeStatus& node : status.nodes) {
    if (node.state != "up" && node.state != "drained") by_state[node.state].push_back(node.id);
    if (node.state == "unreachable") continue;  // Its one problem says just that.
    for (const std::string& problem : node.problems) by_problem[problem].push_back(node.id);
  }
  Health health;
  const bool two_copies = status.shards > 0 && status.shards_with_no_copy == 0 &&
                          status.shards_with_one_copy == 0 && !HasLosses(status) &&
                          PiecesWithOneCopy(status) == 0 && NodesInMemory(status).empty();
  const bool apart = status.shards_on_one_machine == 0 && status.shards_in_one_rack == 0;
  health.safe = two_copies && apart && NodesOnHiddenHosts(status).empty();
  // Only the end of an upgrade from 0.4.0 moves copies apart.
  health.settled = two_copies && (apart || status.before_05) &&
                   status.shards_short_of_copies == 0 && by_problem.empty() &&
                   !by_state.contains("down") && !by_state.contains("unreachable");
  health.healthy =
      health.safe && health.settled && NodesWith(status, "etcd_needs_one_rack_now").empty();
  std::vector<std::string>& says = health.sentences;
  says.push_back(Verdict(status));
  if (health.safe || status.spare_failures > 0) says.push_back(SpareFailures(status));
  if (const std::string doubt = DoubtAboutHosts(status); health.safe && !doubt.empty())
    says.push_back(doubt);
  for (const auto& [state, ids] : by_state) {
    says.push_back(fmt::format("{} {} {}.", NameNodes(ids), ids.size() == 1 ? "is" : "are", state));
  }
  for (const auto& [problem, ids] : by_problem) says.push_back(NameNodes(ids) + ": " + problem);
  if (const std::vector<std::uint32_t> ids = NodesWithoutWork(status); !ids.empty()) {
    says.push_back(
        fmt::format("{} {} no shard, and so {} little or no work, since the cluster has only {}.",
                    NameNodes(ids), ids.size() == 1 ? "owns" : "own",
                    ids.size() == 1 ? "has" : "have", Count(status.shards, "shard")));
  }
  if (status.shards_moving > 0) {
    says.push_back(fmt::format("Moving {} between nodes.", Count(status.shards_moving, "shard")));
  }
  if (const std::int64_t bare = CounterOf(Totals(status), "packs_without_parity_now"); bare > 0) {
    says.push_back(
        fmt::format("The archive lacks parity for {}, so damage there could lose cells. Nodes add "
                    "it as they can.",
                    Count(bare, "pack")));
  }
  if (const std::int64_t backlog = CounterOf(Totals(status), "backlog_bytes_now"); backlog > 0) {
    says.push_back(fmt::format("The archive is behind by {}, which waits on the nodes' disks.",
                               FormatSize(backlog)));
  } else if (CounterOf(Totals(status), "unflushed_now") > 0) {
    says.emplace_back("The archive is behind: its recovery point lacks the newest changes.");
  } else if (health.settled) {
    says.emplace_back("The archive has every acknowledged write.");
  }
  return health;
}

Counters Totals(const ClusterStatus& status) {
  Counters totals;
  for (const NodeStatus& node : status.nodes) {
    for (const auto& [name, value] : node.counters) totals[name] += value;
  }
  totals.erase("http_port_now");
  return totals;
}

std::int64_t CounterOf(const Counters& counters, const std::string& name) {
  const auto found = counters.find(name);
  return found == counters.end() ? 0 : found->second;
}

std::string StatusJson(const ClusterStatus& status) {
  const Counters totals = Totals(status);
  Json nodes = Json::array();
  for (const NodeStatus& node : status.nodes) {
    Json entry = {{"id", node.id},
                  {"pid", node.pid},
                  {"address", node.address},
                  {"http_port", CounterOf(node.counters, "http_port_now")},
                  {"dir", node.dir},
                  {"machine", node.machine},
                  {"rack", node.rack},
                  {"state", node.state},
                  {"committer", node.committer},
                  {"shards_owned", node.shards_owned},
                  {"shards_held", node.shards_held},
                  {"problems", node.problems},
                  {"sweeps", node.sweeps},
                  {"advice", node.advice}};
    // A node that is down shows zeros, so that every entry has the same keys.
    for (const auto& [name, total] : totals) entry.emplace(name, CounterOf(node.counters, name));
    nodes.push_back(std::move(entry));
  }
  Json loads = Json::array();
  for (const ClientLoad& load : SumLoads(status)) {
    loads.push_back({{"user", load.user},
                     {"client", load.client},
                     {"priority", PriorityName(load.priority)},
                     {"running", load.running},
                     {"requests_per_s", load.requests_per_s},
                     {"read_bytes_per_s", load.read_bytes_per_s},
                     {"written_bytes_per_s", load.written_bytes_per_s},
                     {"archive_bytes_per_s", load.archive_bytes_per_s},
                     {"waited_s_per_s", load.waited_s_per_s}});
  }
  const Health health = Judge(status);
  return Dump({{"safe", health.safe},
               {"healthy", health.healthy},
               {"summary", health.sentences},
               {"copies", status.copies},
               {"spare_failures", status.spare_failures},
               {"nodes_without_work", NodesWithoutWork(status)},
               {"shards", status.shards},
               {"shards_short_of_copies", status.shards_short_of_copies},
               {"shards_with_one_copy", status.shards_with_one_copy},
               {"shards_on_one_machine", status.shards_on_one_machine},
               {"shards_in_one_rack", status.shards_in_one_rack},
               {"shards_with_no_copy", status.shards_with_no_copy},
               {"shards_moving", status.shards_moving},
               {"totals", totals},
               {"loads", std::move(loads)},
               {"nodes", std::move(nodes)}});
}

}  // namespace upwell
