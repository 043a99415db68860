#include "log/state/node_units.h"

#include <algorithm>
#include <set>

#include "base/failure_units.h"
#include "base/sabotage.h"

namespace upwell {

namespace {

// Otherwise the node has moved, or the cluster has several hosts whether or not one has rebooted.
bool MayBeNextBootOfOnlyHost(const LogState& state, const std::string& boot_id) {
  return !boot_id.empty() && !SpansKernels(state) &&
         std::ranges::none_of(state.nodes, [&](const auto& node) {
           return node.second.registration.boot_id() == boot_id;
         });
}

}  // namespace

// A container that stays down would otherwise pass for a second host, and writes would wait for it.
void NoteReboot(LogState& state, NodeId node, const pb::Register& request) {
  if (state.level < Level::kRelease07) return;
  const std::string& former = state.nodes.at(node).registration.boot_id();
  const bool checks_hosts = state.level >= Level::kRelease08 && !Sabotaged("take-move-for-reboot");
  if (checks_hosts && !MayBeNextBootOfOnlyHost(state, request.boot_id())) {
    NoteKernelRuns(state, request.boot_id());
  } else if (checks_hosts && state.shards.front().home_owner != NodeId{}) {
    // The first to start after a reboot may be new, or have slept through the boot before.
    for (auto& [id, other] : state.nodes)
      other.kernel_has_ended = !other.registration.boot_id().empty();
  } else if (!former.empty() && former != request.boot_id()) {
    for (auto& [id, other] : state.nodes)
      other.kernel_has_ended |= other.registration.boot_id() == former;
  }
  state.nodes.at(node).kernel_has_ended = false;
}

void NoteKernelRuns(LogState& state, const std::string& boot_id) {
  for (auto& [id, node] : state.nodes)
    node.kernel_has_ended &= node.registration.boot_id() != boot_id;
}

bool SpansKernels(const LogState& state) {
  std::set<std::string_view> kernels{""};
  for (const auto& [id, node] : state.nodes) {
    // A recovery leaves the nodes with no member.
    const bool counts = node.member != MemberId{} || state.level >= Level::kRelease08;
    if (!node.drained && !node.kernel_has_ended && counts)
      kernels.insert(node.registration.boot_id());
  }
  return kernels.size() > 2;
}

void FindUnits(LogState& state) {
  if (state.level < Level::kRelease07) return;
  const bool kernels_count = SpansKernels(state) && !Sabotaged("overlook-kernels");
  FailureUnits units;
  for (const auto& [id, node] : state.nodes) {
    const pb::Register& told = node.registration;
    if (!node.drained)
      units.Add(std::to_string(Raw(id)), told.machine(), kernels_count ? told.boot_id() : "");
  }
  std::map<std::string, NodeId> firsts;
  for (auto& [id, node] : state.nodes)
    node.unit = firsts.emplace(units.Of(std::to_string(Raw(id))), id).first->second;
}

}  // namespace upwell
