#include "client/write/staging.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "client/cluster/borrowing.h"
#include "client/cluster/calls.h"
#include "log/encoding.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// Enough for a member to receive some messages while it syncs others.
constexpr std::size_t kMessagesPerMember = 16;
constexpr std::int64_t kLonePieceDivisor = 2;
// A write with this many messages under way has other threads copy its cells.
constexpr std::int64_t kLeastOffloadedMessages = 2;
// In a crowd, a large write keeps this part of its bytes under way. The links are full anyway, and
// more would only lengthen the queues, in which reads and probes wait too. See
// journal/write-path.md.
constexpr std::int64_t kCrowdedWindowDivisor = 8;

bool HasTwoCopies(std::span<const ClusterMap::Member> write_set) {
  std::optional<NodeId> first;
  for (const ClusterMap::Member& member : write_set) {
    if (member.role == pb::ROLE_LEAVING) continue;
    if (first && *first != member.node) return true;
    first = member.node;
  }
  return false;
}

}  // namespace

Staging::Staging(Client& client, const PlannedChange& change, WriteId id, Retry& retry)
    : client_(client), change_(change), id_(id), retry_(retry) {
  std::int64_t bytes = 0;
  for (const PieceRef& piece : change.pieces) {
    shards_.insert(piece.shard);
    bytes += piece.bytes;
  }
  if (change.for_others || bytes <= client.options().large_call_bytes()) return;
  crowded_window_bytes_ = bytes / kCrowdedWindowDivisor;
  // One writer is limited by its link, but a crowd by the nodes, to whose work forwarding adds.
  sends_once_ = !client.crowded();
}

void Staging::Resume(const pb::Change& staged) {
  resumed_ = true;
  sends_once_ = false;
  began_ = Version{staged.began()};
  receipts_ = staged.receipts();
  for (int i = 0; i < staged.ack_shards_size(); ++i) {
    acks_.insert({ShardId{staged.ack_shards(i)}, MemberId{staged.ack_members(i)}});
  }
}

Task<Status> Staging::Complete(Reservations* reservations) {
  reservations_ = reservations;
  Scope following;
  following.Spawn(Watch());
  if (client_.view().map()->shard_count() == 0) {
    UPWELL_CO_TRY(co_await RefreshWithin(client_, retry_));
  }
  while (refusal_.ok()) {
    const Status waiting = Plan(*client_.view().routes());
    if (waiting.ok()) co_return waiting;
    if (retry_.expired()) {
      retry_.NoteSilence(waiting.message());
      co_return retry_.GiveUp("write");
    }
    co_await changed_.Wait(retry_.deadline());
  }
  co_return refusal_;
}

void Staging::Attest(pb::Change& message) const {
  message.set_began(Raw(began_));
  message.set_receipts(receipts_);
  message.clear_ack_shards();
  message.clear_ack_members();
  for (const auto& [shard, member] : acks_) {
    message.add_ack_shards(Raw(shard));
    message.add_ack_members(Raw(member));
  }
}

Status Staging::Plan(const ClusterView::Routes& routes) {
  const ClusterMap& map = *routes.map;
  const bool may_forward = map.level() >= Level::kRelease03;
  const auto out_of_reach = [&](NodeId node) {
    return may_forward && routes.suspects.contains(node);
  };
  std::map<Copy, NodeId> owed;
  std::optional<ShardId> short_of_copies;
  for (const ShardId shard : shards_) {
    const auto write_set = map.WriteSet(shard);
    if (!HasTwoCopies(write_set) || map.LacksSecondMachine(shard)) short_of_copies = shard;
    for (const ClusterMap::Member& member : write_set) {
      if (Sabotaged("acknowledge-one-copy") && &member != write_set.data()) continue;
      if (!acks_.contains({shard, member.id})) owed[{shard, member.id}] = member.node;
    }
  }
  const Status waiting = owed.empty() ? Status() : Silence(*map.Find(owed.begin()->second));
  // The shard's first member that is in reach, or else any node.
  const auto detour = [&](ShardId shard, NodeId node) {
    for (const ClusterMap::Member& member : map.WriteSet(shard)) {
      if (!out_of_reach(member.node) && IsRunning(*map.Find(member.node))) return member.node;
    }
    const std::vector<NodeId> contacts = client_.Contacts();
    return contacts.empty() || out_of_reach(contacts.front()) ? node : contacts.front();
  };
  const auto is_owed = [&](const Copy& copy) { return owed.contains(copy); };
  // A forwarded job is answered only once all its members have synced, even one that has left.
  jobs_.remove_if([&](const Job& job) {
    return job.running.size() == 0 ||
           (job.forwards() && !std::ranges::all_of(job.copies, is_owed)) ||
           (out_of_reach(job.node) && detour(job.copies.begin()->first, job.node) != job.node) ||
           std::ranges::none_of(job.copies, is_owed);
  });
  for (const Job& job : jobs_) {
    for (const Copy& copy : job.copies) owed.erase(copy);
  }
  // By the node that gets the messages, and the members that keep the pieces.
  std::map<std::pair<NodeId, std::vector<MemberId>>, Job*> new_jobs;
  for (const auto& [copy, node] : owed) {
    std::pair route(node, std::vector{copy.second});
    if (out_of_reach(node) || (may_forward && sends_once_)) route.first = detour(copy.first, node);
    if (may_forward && sends_once_) {
      route.second.clear();
      for (const ClusterMap::Member& member : map.WriteSet(copy.first))
        route.second.push_back(member.id);
    }
    Job*& job = new_jobs[route];
    if (job == nullptr) {
      job = &jobs_.emplace_back(route.first);
      job->running.Spawn(Run(*job, routes.map));
      began_sending_ = true;
    }
    job->copies.insert(copy);
    job->members[copy.second] = node;
  }
  if (!short_of_copies) return waiting;
  return Error(Code::kUnavailable, "shard {} does not have two working nodes",
               Raw(*short_of_copies));
}

Task<> Staging::Run(Job& job, std::shared_ptr<const ClusterMap> map) {
  std::map<MemberId, std::int64_t> total_bytes;
  std::vector<PieceList> parcels(1);
  bool after_lone = false;
  for (const PieceRef& piece : change_.pieces) {
    bool carried = false;
    for (const ClusterMap::Member& member : map->WriteSet(piece.shard)) {
      total_bytes[member.id] += piece.bytes;
      carried = carried || job.copies.contains({piece.shard, member.id});
    }
    if (!carried) continue;
    // A large piece travels alone, so that its message's buffer can become the chunk's image.
    const std::int64_t most_bytes = client_.options().message_bytes;
    const bool alone = piece.bytes >= most_bytes / kLonePieceDivisor;
    if (!parcels.back().HasRoom(piece, std::exchange(after_lone, alone) || alone ? 0 : most_bytes,
                                kMaxChunksPerMessage)) {
      parcels.emplace_back();
    }
    parcels.back().Add(piece);
  }
  pb::StageRequest request;
  SetId(id_, &request);
  if (resumed_) request.set_copy_began(Raw(began_));
  for (const auto& [member, node] : job.members) {
    if (!job.forwards()) {
      request.set_member(Raw(member));
      request.set_total_bytes(total_bytes[member]);
      break;
    }
    pb::StageRequest::Copy& out = *request.add_copies();
    out.set_member(Raw(member));
    out.set_total_bytes(total_bytes[member]);
    for (const Copy& copy : job.copies) {
      if (copy.second == member) out.add_shards(Raw(copy.first));
    }
  }
  std::string receipts;
  const auto send = [&](std::size_t i) -> Task<Status> {
    window_.SetCapacity(client_.crowded() ? crowded_window_bytes_ : kMaxBytesPerWrite);
    const Semaphore::Permit turn = co_await window_.Acquire(parcels[i].bytes);
    job.began = true;
    bool watched = false;
    UPWELL_CO_TRY(
        co_await Send(request, map->Find(job.node)->address(), parcels[i], receipts, watched));
    for (const auto& [member, node] : job.members) {
      if (watched && reservations_ != nullptr) reservations_->KeepAt(map->Find(node)->address());
    }
    co_return Status();
  };
  Status status = co_await ForEach(parcels.size(), kMessagesPerMember, send);
  if (status.ok()) {
    acks_.insert(job.copies.begin(), job.copies.end());
    receipts_ += receipts;
  } else if (IsFinal(status)) {
    refusal_ = std::move(status);
  } else {
    sends_once_ = false;
    co_await retry_.Pause();
  }
  changed_.NotifyAll();
}

bool Staging::IsFinal(const Status& failure) const {
  return failure.code() == Code::kNoSpace ? reservations_ != nullptr : !MayPass(failure.code());
}

// Unless it is forwarded, it keeps trying until it is cancelled: the member has left or is out of
// reach, or the write's time is up.
Task<Status> Staging::Send(pb::StageRequest request, const std::string& address,
                           const PieceList& parcel, std::string& receipts, bool& watched) {
  parcel.ForEachBox([&](std::uint32_t index, std::span<const PieceRef> pieces) {
    pb::StageRequest::Pieces& out = *request.add_pieces();
    out.set_part(index);
    out.set_array(Raw(change_.parts[index].layout->array));
    Encode(change_.parts[index].box, pieces, out.mutable_selection());
  });
  for (Backoff backoff(client_.runtime());; co_await backoff.Pause()) {
    const Semaphore::Permit room = co_await client_.staging_room().Acquire(parcel.bytes);
    request.set_may_give_way(reservations_ != nullptr);
    request.set_prepared(reservations_ != nullptr && reservations_->prepared());
    std::vector<Bytes> cells;
    if (!resumed_) cells = co_await Gather(parcel, request);
    pb::ForwardedStage forwarded;
    if (change_.for_others) {
      *forwarded.mutable_request() = request;
      forwarded.mutable_sender()->set_access(Raw(Access::kNode));
    }
    auto call = change_.for_others ? client_.caller().Call<ForwardedStageMethod>(
                                         address, forwarded, kNever, std::move(cells))
                                   : client_.caller().Call<StageMethod>(address, request, kNever,
                                                                        std::move(cells));
    const auto reply = co_await call;
    if (reply.ok()) {
      began_ = std::min(began_, Version{reply->message.staged_at()});
      client_.NotePosition(Version{reply->message.staged_at()});
      if (reply->message.map_version() > client_.view().map()->version()) hurry_.NotifyAll();
      client_.NoteMapVersion(reply->message.map_version());
      client_.NoteCrowded(reply->message.crowded());
      if (!client_.crowded()) window_.SetCapacity(kMaxBytesPerWrite);
      receipts += reply->message.receipt();
      watched = reply->message.watched();
      retry_.NoteProgress();
      answered_at_ = Now();
      co_return Status();
    }
    if (IsFinal(reply.status())) co_return reply.status();
    if (reply.code() == Code::kTimedOut) retry_.NoteProgress();  // Room keeps coming free.
    retry_.NoteObstacle(reply.status());
    hurry_.NotifyAll();
    if (!request.copies().empty()) co_return reply.status();
  }
}

Task<std::vector<Bytes>> Staging::Gather(const PieceList& parcel, pb::StageRequest& request) const {
  std::vector<Bytes> cells;
  if (change_.for_others) {
    request.clear_stored_bytes();
    for (const PieceRef& piece : parcel.pieces)
      request.add_stored_bytes(
          cells.emplace_back(change_.parts[piece.box].packed[piece.ordinal]).size());
    co_return cells;
  }
  const bool compresses = client_.view().map()->level() >= Level::kRelease03;
  const auto copy = [&] { cells = {PackPieces(change_, parcel.pieces, compresses, request)}; };
  const ClientOptions& options = client_.options();
  if (options.max_streams > 1 && parcel.bytes >= options.large_call_bytes() &&
      client_.staging_room().held() > kLeastOffloadedMessages * options.message_bytes) {
    co_await OffloadBorrowing(client_.runtime(), copy);
  } else {
    copy();
  }
  co_return cells;
}

// Thousands of ranks wait at once, so their questions would slow a step that is merely long. While
// the awaited nodes answer probes, which bring the map too, those become rarer.
Task<> Staging::Watch() {
  const MonotonicTime began = Now();
  MonotonicTime looked_at = began;
  bool troubled = false;
  for (std::ptrdiff_t round = 0;; ++round) {
    const Duration pause = std::max(kWriterPatience, (Now() - began) / 4);
    looked_at = std::max(looked_at, answered_at_);
    const bool polls = troubled || jobs_.empty();
    troubled =
        co_await hurry_.Wait(polls ? Now() + kMapPollPeriod : looked_at + pause) || jobs_.empty();
    const auto routes = client_.view().routes();
    client_.RecheckSuspects(*routes);
    for (const Job& job : jobs_) {
      for (const auto& [member, node] : job.members) troubled |= routes->suspects.contains(node);
    }
    if (troubled) {
      const Status refreshed = co_await client_.RefreshMap();
      if (!refreshed.ok() && !MayPass(refreshed.code())) refusal_ = refreshed;
      changed_.NotifyAll();
    }
    std::vector<NodeId> awaited;
    for (const Job& job : jobs_) {
      if (job.began) awaited.push_back(job.node);
    }
    if (Now() - std::max(began, answered_at_) < kWriterPatience) continue;
    looked_at = Now();
    if (awaited.empty()) continue;
    const NodeId node = awaited[round % awaited.size()];
    if (routes->suspects.contains(node)) continue;
    troubled = !co_await client_.Probe(node, kWriterPatience);
    changed_.NotifyAll();
  }
}

}  // namespace upwell
