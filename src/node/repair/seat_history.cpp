#include "node/repair/seat_history.h"

namespace upwell {

void SeatHistory::OnRecord(const AppliedRecord& applied) {
  const pb::Record& record = applied.record;
  const bool first = shards_.empty();
  shards_.resize(log_.state().shards.size());
  if (first) known_from_ = log_.state().version;
  if (first) {
    for (const ShardId shard : log_.AllShards()) Update(shard);
  } else if (record.has_gone() && applied.outcome.status.ok()) {
    if (const auto seats = ever_seated_.extract(MemberId{record.gone()})) {
      for (const ShardId shard : seats.mapped()) Update(shard);
    }
  } else if (record.has_move() && applied.outcome.status.ok()) {
    Update(ShardId{record.move().shard()});
  }
}

void SeatHistory::Update(ShardId shard) {
  const ShardEntry& entry = log_.state().shard(shard);
  const Version now = log_.state().version;
  std::map<MemberId, Tenure>& tenures = shards_[Raw(shard)];
  for (const Seat& seat : entry.write_set) {
    tenures.try_emplace(seat.member, Tenure{seat.node, now}).first->second.left = kLatest;
    ever_seated_[seat.member].insert(shard);
  }
  for (auto& [member, tenure] : tenures) {
    if (entry.SeatOf(member) == nullptr) tenure.left = std::min(tenure.left, now);
  }
  std::erase_if(tenures, [&](const auto& tenure) {
    return tenure.second.left != kLatest && (tenure.second.left <= entry.archived_through ||
                                             entry.last_commit <= entry.archived_through);
  });
}

std::vector<NodeId> SeatHistory::HoldersOf(ShardId shard, Version commit) const {
  const LogState& state = log_.state();
  std::set<NodeId> nodes;
  if (commit < known_from_) {
    for (const auto& [id, node] : state.nodes) {
      if (!node.drained && node.member != log_.self()) nodes.insert(id);
    }
  }
  for (const auto& [member, tenure] : shards_.at(Raw(shard))) {
    if (member == log_.self() || tenure.left < commit || state.nodes.at(tenure.node).drained)
      continue;
    if (tenure.joined <= commit || !state.InGoodStanding(member)) nodes.insert(tenure.node);
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace upwell
