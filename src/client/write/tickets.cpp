#include "client/write/tickets.h"

#include <algorithm>
#include <cstring>

#include "base/crypto.h"
#include "base/limits.h"
#include "base/sabotage.h"
#include "client/write/change.h"
#include "client/write/staging.h"
#include "client/write/ticket.pb.h"
#include "log/state/encoding.h"
#include "log/state/prepared.h"
#include "wire/methods.h"

namespace upwell {
namespace {

constexpr std::uint32_t kTicketFormat = 0x01545055;  // "UPT", and version 1.
constexpr std::size_t kOwnerBytes = 8;
constexpr std::size_t kPartsCopiedAtOnce = 32;
constexpr Duration kHoldTimeout = 500ms;

// Comes before each `pb::Ticket`.
struct Header {
  std::uint32_t format = kTicketFormat;
  std::uint32_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

Header HeaderOf(std::string_view ticket) {
  Header header{.format = 0};
  if (ticket.size() >= sizeof header) ticket.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

std::string OwnerMark(const Client& client, const pb::Change& change) {
  return Sha256(fmt::format("{} {} {}", change.id_high(), change.id_low(), client.options().token))
      .substr(0, kOwnerBytes);
}

bool ParseTicket(std::string_view bytes, pb::Ticket& ticket) {
  const Header header = HeaderOf(bytes);
  const std::string_view body = bytes.substr(std::min(bytes.size(), sizeof header));
  return header.format == kTicketFormat && header.size_bytes == body.size() &&
         header.checksum == Checksum(body) &&
         ticket.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

Result<pb::Change> Open(Client& client, std::string_view bytes, std::size_t index) {
  pb::Ticket ticket;
  if (!ParseTicket(bytes, ticket)) {
    return Error(Code::kInvalidArgument,
                 "ticket {} (counting from 0) is damaged, or is no ticket; pass it on unchanged",
                 index);
  }
  if (ticket.cluster_id() != client.view().map()->cluster_id()) {
    return Error(Code::kInvalidArgument, "ticket {} is for another cluster", index);
  }
  if (ticket.owner() != OwnerMark(client, ticket.change())) {
    return Error(Code::kPermissionDenied,
                 "ticket {} is another user's; prepare and commit with the same credentials",
                 index);
  }
  return std::move(*ticket.mutable_change());
}

// A part has acknowledgements, sorted by shard, for just the shards that it touches.
bool IsOnAllMembers(const ClusterMap& map, const pb::Change& part) {
  const auto& shards = part.ack_shards();
  for (auto first = shards.begin(), last = first; first != shards.end(); first = last) {
    last = std::upper_bound(first, shards.end(), *first);
    if (*first >= map.shard_count()) return false;
    const std::span acked(part.ack_members().data() + (first - shards.begin()), last - first);
    for (const ClusterMap::Member& member : map.WriteSet(ShardId{*first})) {
      if (std::ranges::find(acked, Raw(member.id)) == acked.end()) return false;
    }
  }
  return true;
}

Task<Status> CopyToNewMembers(Client& client, pb::Change& part, Retry& retry) {
  UPWELL_CO_LET(planned, co_await PlanStaged(client, part));
  Staging staging(client, planned, IdOf(part), retry);
  staging.Resume(part);
  const Status status = co_await staging.Complete(/*reservations=*/nullptr);
  if (status.ok()) staging.Attest(part);
  co_return status.code() == Code::kDataLoss ? StaleTicket() : status;
}

}  // namespace

std::string MakeTicket(Client& client, const pb::Change& staged) {
  pb::Ticket ticket;
  ticket.set_cluster_id(client.view().map()->cluster_id());
  ticket.set_owner(OwnerMark(client, staged));
  *ticket.mutable_change() = staged;
  const std::string body = ticket.SerializeAsString();
  const Header header{.size_bytes = static_cast<std::uint32_t>(body.size()),
                      .checksum = Checksum(body)};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + body;
}

std::vector<std::string> SplitTickets(std::string_view bytes) {
  std::vector<std::string> tickets;
  while (!bytes.empty()) {
    const Header header = HeaderOf(bytes);
    const std::size_t size =
        header.format == kTicketFormat ? sizeof header + header.size_bytes : bytes.size();
    bytes.remove_prefix(tickets.emplace_back(bytes.substr(0, size)).size());
  }
  return tickets;
}

TicketShapes ShapesIn(std::span<const std::string> tickets) {
  TicketShapes shapes;
  pb::Ticket ticket;
  for (const std::string& bytes : tickets) {
    if (!ParseTicket(bytes, ticket)) continue;
    for (const pb::Edit& edit : ticket.change().edits()) {
      if (!edit.has_resize()) continue;
      std::vector<std::int64_t>& shape = shapes[edit.resize().array()];
      shape.resize(edit.resize().shape_size(), -1);
      std::ranges::transform(shape, edit.resize().shape(), shape.begin(), std::ranges::max);
    }
  }
  return shapes;
}

std::vector<Box> BoxesIn(std::span<const std::string> tickets, std::uint64_t array) {
  std::vector<Box> boxes;
  pb::Ticket ticket;
  for (const std::string& bytes : tickets) {
    if (!ParseTicket(bytes, ticket)) continue;
    for (const pb::Part& part : ticket.change().parts()) {
      if (part.array() != array) continue;
      if (auto box = DecodeBox(part.box()); box.ok()) boxes.push_back(*box);
    }
  }
  return boxes;
}

std::vector<pb::Edit::ExpectShape> LabelListsIn(std::span<const std::string> tickets) {
  std::vector<pb::Edit::ExpectShape> lists;
  pb::Ticket ticket;
  for (const std::string& bytes : tickets) {
    if (!ParseTicket(bytes, ticket)) continue;
    for (const pb::Edit& edit : ticket.change().edits()) {
      if (!edit.expect_shape().label_digests().empty()) lists.push_back(edit.expect_shape());
    }
  }
  return lists;
}

Status AddTickets(Client& client, std::span<const std::string> tickets, pb::Change& change) {
  if (tickets.empty()) return {};
  if (std::ssize(tickets) > kMaxTickets) {
    return Error(Code::kLimitExceeded, "a commit takes at most {} tickets, not {}", kMaxTickets,
                 tickets.size());
  }
  std::vector<pb::Change> parts;
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    UPWELL_LET(part, Open(client, tickets[index], index));
    if (part.ack_shards_size() != part.ack_members_size()) {
      return Error(Code::kInvalidArgument, "ticket {} is malformed", index);
    }
    if (!Sabotaged("commit-first-ticket-only") || index == 0) parts.push_back(std::move(part));
  }
  UPWELL_TRY(AddParts(std::move(parts), change));
  ForgetListedLabels(change);
  if (change.ByteSizeLong() <= kMaxTicketBytes) return {};
  return Error(Code::kLimitExceeded, "the tickets of one commit may take {} MiB; split it",
               kMaxTicketBytes / kMiB);
}

Task<Status> CompletePrepared(Client& client, pb::Change& change, Retry& retry) {
  std::vector<pb::Change*> lacking;
  const auto map = client.view().map();
  for (pb::Change& part : *change.mutable_prepared()) {
    if (!IsOnAllMembers(*map, part)) lacking.push_back(&part);
  }
  UPWELL_CO_TRY(co_await ForEach(lacking.size(), kPartsCopiedAtOnce, [&](std::size_t i) {
    return CopyToNewMembers(client, *lacking[i], retry);
  }));
  for (const pb::Change& part : change.prepared())
    change.set_began(std::min(change.began(), part.began()));
  co_return Status();
}

Status StaleTicket() {
  return {Code::kTimedOut,
          "a ticket is stale: its part was prepared longer ago than the cluster's write_window, or "
          "the nodes no longer have it; prepare the parts again"};
}

// Every node is asked, since any may be the next committer. Silence costs at worst a stale ticket.
Task<Result<Duration>> HoldParts(Client& client, Duration age) {
  std::ignore = co_await client.RefreshMap();
  pb::HoldRequest request;
  request.set_age_ms(std::chrono::ceil<std::chrono::milliseconds>(age).count());
  const auto map = client.view().map();
  std::vector<const ClusterMap::Node*> nodes;
  std::vector<Task<Result<Reply<pb::HoldResponse>>>> calls;
  for (const ClusterMap::Node& node : map->nodes()) {
    if (!IsRunning(node)) continue;
    nodes.push_back(&node);
    calls.push_back(
        client.caller().Call<HoldMethod>(node.address(), request, Now() + kHoldTimeout));
  }
  Duration again = kHoldTimeout;
  std::vector<const ClusterMap::Node*> reached;
  for (auto node = nodes.begin(); const auto& reply : co_await WhenAll(std::move(calls))) {
    if (!reply.ok() && !MayPass(reply.code())) co_return reply.status();
    if (reply.ok()) again = reply->message.again_ms() * 1ms;
    if (reply.ok()) reached.push_back(*node);
    ++node;
  }
  if (!reached.empty() && std::ranges::count(reached, map->committer()) == 0) {
    request.set_pass_on(true);
    std::ignore = co_await client.caller().Call<HoldMethod>(reached.front()->address(), request,
                                                            Now() + kHoldTimeout);
  }
  co_return again;
}

}  // namespace upwell
