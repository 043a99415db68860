#include "client/write/member_calls.h"

#include "base/sabotage.h"
#include "log/state/encoding.h"
#include "wire/room_methods.h"

namespace upwell {
namespace {

constexpr Duration kReportPeriod = 400ms;
// The first answer comes soon, to show that the node is within reach.
constexpr Duration kFirstGrantWait = 250ms;
constexpr int kGrantAnswersPerTimeout = 4;
constexpr int kNoticesPerTimeout = 6;

}  // namespace

Task<> ReportSilence(Client& client, const ClusterMap::Node& node, Duration hold) {
  for (co_await Sleep(hold + kReportPeriod);; co_await Sleep(kReportPeriod))
    client.ReportSilent(node);
}

// By a connection that it has, or thousands of late ranks would greet the committer at once.
Task<> ReportUnderWay(Client& client, WriteId collective) {
  const Duration period = client.options().timeout / kNoticesPerTimeout;
  pb::RankUnderWayRequest request;
  SetId(collective, &request);
  for (std::size_t failures = 0;;) {
    co_await Sleep(period);
    const std::vector<NodeId> contacts = client.Contacts();
    const auto map = client.view().map();
    const auto* node = contacts.empty() ? nullptr : map->Find(contacts[failures % contacts.size()]);
    if (node == nullptr) continue;
    const Channel channel = client.caller().StandingWith(node->address()).nearest;
    const auto reply = co_await client.caller().Call<RankUnderWayMethod>(
        node->address(), request, Now() + period, {}, nullptr, 0, channel);
    failures += reply.ok() ? 0 : 1;
  }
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
  for (Duration wait = kFirstGrantWait;; wait = kLongestGrantWait) {
    wait = std::min(wait, client.options().timeout / kGrantAnswersPerTimeout);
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
