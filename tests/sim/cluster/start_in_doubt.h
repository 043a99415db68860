// Recognizes the one wait for which docs/recovery.md has an operator vouch for the log.
#pragma once

#include <optional>

#include "node/member/canvass.h"
#include "sim/cluster/cluster.h"

namespace upwell::sim {

// Gives the batch to vouch for, if every node that runs has read the whole log and waits for
// witnesses, and some machine's disk is in doubt. A start that hangs otherwise is a bug.
inline Task<std::optional<std::uint64_t>> BatchInDoubt(Cluster& cluster, Runtime& runtime) {
  Caller caller(runtime, {.token = cluster.node_options().peer_token});
  const std::uint64_t end = cluster.log.last_batch();
  bool is_in_doubt = false;
  for (const Machine& machine : cluster.machines) {
    if (machine.drained) continue;
    if (machine.dead) {
      is_in_doubt = true;
      continue;
    }
    const auto word = co_await caller.Call<WitnessMethod>(machine.address, {}, Now() + 5s);
    if (!word.ok() || word->message.has_started() || word->message.last_batch() != end)
      co_return std::nullopt;
    is_in_doubt |= !word->message.is_sure();
  }
  co_return is_in_doubt ? std::optional(end) : std::nullopt;
}

}  // namespace upwell::sim
