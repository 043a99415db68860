#include "node/member/objections.h"

#include "base/scope.h"
#include "base/status.h"

namespace upwell {

Task<> Objections::Raise(Status failure) {
  // A log that is damaged is read only in part.
  if (bookmark_.Check().message() != failure.message()) co_return;
  const LogBookmark::Place& place = bookmark_.found().place;
  pb::Objection objection;
  objection.set_cluster_id(place.cluster_id);
  objection.set_life(place.life);
  objection.set_node(place.node);
  objection.set_batch(place.batch);
  const MonotonicTime deadline = Now() + options_.failure_timeout;
  const auto tell = [&](std::string address) -> Task<> {
    std::ignore = co_await caller_.Call<ObjectionMethod>(address, objection, deadline);
  };
  Scope telling;
  for (const auto& [id, member] : log_.state().members) {
    if (member.node != NodeId{place.node}) telling.Spawn(tell(log_.AddressOf(id)));
  }
  co_await telling.Join();
}

Answered<ObjectionMethod> Objections::Hear(const pb::Objection& objection) {
  const LogState& state = log_.state();
  const NodeId node{objection.node()};
  if (objection.cluster_id() != state.found.cluster_id() || objection.life() != state.found.life())
    co_return Error(Code::kInvalidArgument, "that is another cluster's log");
  if (state.nodes.contains(node)) objectors_[node] = state.nodes.at(node).member;
  UPWELL_CO_TRY(co_await follower_.UncheckedBarrier());
  if (state.last_batch < objection.batch()) {
    exit_.Set(LogWentBackwards(fmt::format("it ends at batch {}, but node {} has read batch {}",
                                           state.last_batch, Raw(node), objection.batch())));
  }
  co_return Answer<pb::Empty>{};
}

std::vector<std::string> Objections::Problems() const {
  std::vector<std::string> problems;
  for (const auto& [id, member] : objectors_) {
    const NodeEntry& node = log_.state().nodes.at(id);
    if (node.member != member || node.drained) continue;
    problems.push_back(fmt::format(
        "node {} has read a later log than this one, so acknowledged writes may be lost; see \"A "
        "log that has gone backwards\" in recovery.md",
        Raw(id)));
  }
  return problems;
}

}  // namespace upwell
