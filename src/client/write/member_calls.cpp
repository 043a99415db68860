#include "client/write/member_calls.h"

#include "base/sabotage.h"
#include "wire/room_methods.h"

namespace upwell {
namespace {

constexpr Duration kReportPeriod = 400ms;
// The first answer comes soon, to show that the node is within reach.
constexpr Duration kFirstGrantWait = 250ms;
// A long queue is one of thousands of ranks, whose questions would cost as much as their cells.
constexpr int kGrantWaitGrowth = 8;
constexpr int kGrantAnswersPerTimeout = 4;

}  // namespace

Task<> ReportSilence(Client& client, const ClusterMap::Node& node, Duration hold) {
  for (co_await Sleep(hold + kReportPeriod);; co_await Sleep(kReportPeriod))
    client.ReportSilent(node);
}

bool StillRuns(const ClusterMap& map, const ClusterMap::Node& node) {
  const ClusterMap::Node* now = map.Find(NodeId{node.id()});
  return now != nullptr && now->member() == node.member() &&
         (IsRunning(*now) || Sabotaged("wait-for-expelled"));
}

Task<Status> AwaitGrant(Client& client, const ClusterMap::Node& node,
                        const pb::StageRequest& message, std::int64_t bytes, Retry& retry) {
  pb::GrantRequest request;
  request.set_message(NameOfMessage(message));
  request.set_bytes(bytes);
  for (Duration wait = kFirstGrantWait;; wait *= kGrantWaitGrowth) {
    wait = std::min({wait, kLongestGrantWait, client.options().timeout / kGrantAnswersPerTimeout});
    request.set_wait_ms(std::chrono::ceil<std::chrono::milliseconds>(wait).count());
    Scope reporting;
    reporting.Spawn(ReportSilence(client, node, wait));
    UPWELL_CO_LET(reply,
                  co_await client.caller().Call<GrantMethod>(node.address(), request, kNever));
    if (!reply.message.queued()) co_return Status();
    retry.NoteProgress();
  }
}

}  // namespace upwell
