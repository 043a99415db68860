#include "placement/complaints.h"

#include <algorithm>
#include <vector>

#include "placement/evidence.h"

namespace upwell {
namespace {

// In timeouts. A client that waits for a node complains more than twice in each.
constexpr int kLongestBreak = 2;
constexpr int kMemoryTimeouts = 8;

}  // namespace

void ComplaintRecord::Note(const pb::HeartbeatRequest& heartbeat, MonotonicTime now) {
  for (const pb::Sighting& sighting : heartbeat.sightings()) {
    if (sighting.client_machine() == 0) continue;
    auto& spells = spells_[sighting.client_machine()];
    Spell& spell = spells.try_emplace(MemberId{sighting.member()}, now, now).first->second;
    if (now - std::exchange(spell.last, now) > kLongestBreak * timeout_) spell.first = now;
  }
}

void ComplaintRecord::ForgetOld(MonotonicTime now) {
  for (auto& [machine, spells] : spells_) {
    std::erase_if(spells, [&](const auto& spell) {
      return now - spell.second.last > kMemoryTimeouts * timeout_;
    });
  }
  std::erase_if(spells_, [](const auto& machine) { return machine.second.empty(); });
}

ComplaintRecord::Weights ComplaintRecord::Weigh(const LogState& state, MonotonicTime now) const {
  Weights weights;
  for (const auto& [machine, spells] : spells_) {
    std::vector<NodeId> blamed;  // One for each machine.
    std::vector<MemberId> long_blamed;
    for (const auto& [member, spell] : spells) {
      // Complaints of a member that has been put out were fair.
      if (!state.InGoodStanding(member) || std::ssize(blamed) > kMostInQuarantine) continue;
      const NodeId node = state.members.at(member).node;
      if (std::ranges::none_of(blamed,
                               [&](NodeId other) { return state.ShareMachine(node, other); }))
        blamed.push_back(node);
      if (now - spell.last <= kLongestBreak * timeout_ &&
          spell.last - spell.first >= kMemoryTimeouts * timeout_)
        long_blamed.push_back(member);
    }
    if (std::ssize(blamed) > kMostInQuarantine) {
      weights.erratic.insert(machine);
    } else {
      weights.long_blamed.insert(long_blamed.begin(), long_blamed.end());
    }
  }
  return weights;
}

}  // namespace upwell
