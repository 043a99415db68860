#include "client/write/staging.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "client/cluster/borrowing.h"
#include "client/cluster/calls.h"
#include "client/write/message_buffers.h"
#include "grid/copy.h"
#include "log/encoding.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// Enough for a member to receive some messages while it syncs others.
constexpr std::size_t kMessagesPerMember = 16;
constexpr std::int64_t kLonePieceDivisor = 2;
// A write with this many messages under way has other threads copy its cells.
constexpr std::int64_t kLeastOffloadedMessages = 2;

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
  for (const PieceRef& piece : change.pieces) shards_.insert(piece.shard);
}

void Staging::Resume(const pb::Change& staged) {
  resumed_ = true;
  began_ = Version{staged.began()};
  receipts_ = staged.receipts();
  for (int i = 0; i < staged.ack_shards_size(); ++i) {
    acks_.insert({ShardId{staged.ack_shards(i)}, MemberId{staged.ack_members(i)}});
  }
}

Task<Status> Staging::Complete(Reservations* reservations) {
  reservations_ = reservations;
  Scope following;
  following.Spawn(FollowMap());
  if (client_.view().map()->shard_count() == 0) {
    UPWELL_CO_TRY(co_await RefreshWithin(client_, retry_));
  }
  while (refusal_.ok()) {
    const Status waiting = Plan(*client_.view().map());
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

Status Staging::Plan(const ClusterMap& map) {
  struct Debt {
    NodeId node{};
    std::set<ShardId> shards;
  };
  std::map<MemberId, Debt> debts;
  std::optional<ShardId> short_of_copies;
  for (const ShardId shard : shards_) {
    const auto write_set = map.WriteSet(shard);
    if (!HasTwoCopies(write_set)) short_of_copies = shard;
    for (const ClusterMap::Member& member : write_set) {
      if (acks_.contains({shard, member.id})) continue;
      if (Sabotaged("acknowledge-one-copy") && &member != write_set.data()) continue;
      Debt& debt = debts[member.id];
      debt.node = member.node;
      debt.shards.insert(shard);
    }
  }
  std::erase_if(jobs_, [&](const auto& entry) {
    const auto& [member, job] = entry;
    const auto debt = debts.find(member);
    return debt == debts.end() || std::ranges::none_of(job.shards, [&](ShardId shard) {
             return debt->second.shards.contains(shard);
           });
  });
  for (auto& [member, debt] : debts) {
    Job& job = jobs_[member];
    if (job.running.size() > 0) continue;
    job.address = map.Find(debt.node)->address();
    began_sending_ = true;
    job.shards = std::move(debt.shards);
    job.running.Spawn(Run(member, job));
  }
  if (short_of_copies) {
    return Error(Code::kUnavailable, "shard {} does not have two working nodes",
                 Raw(*short_of_copies));
  }
  return debts.empty() ? Status() : Silence(*map.Find(debts.begin()->second.node));
}

Task<> Staging::Run(MemberId member, Job& job) {
  std::vector<PieceList> parcels(1);
  std::int64_t total_bytes = 0;
  bool after_lone = false;
  for (const PieceRef& piece : change_.pieces) {
    if (acks_.contains({piece.shard, member})) total_bytes += piece.bytes;
    if (!job.shards.contains(piece.shard)) continue;
    total_bytes += piece.bytes;
    // A large piece travels alone, so that its message's buffer can become the chunk's image.
    const std::int64_t most_bytes = client_.options().message_bytes;
    const bool alone = piece.bytes >= most_bytes / kLonePieceDivisor;
    if (!parcels.back().HasRoom(piece, std::exchange(after_lone, alone) || alone ? 0 : most_bytes,
                                kMaxChunksPerMessage)) {
      parcels.emplace_back();
    }
    parcels.back().Add(piece);
  }
  std::string receipts;
  Status status = co_await ForEach(parcels.size(), kMessagesPerMember, [&](std::size_t i) {
    return Send(member, job, parcels[i], total_bytes, receipts);
  });
  if (status.ok()) {
    for (const ShardId shard : job.shards) acks_.insert({shard, member});
    receipts_ += receipts;
  } else {
    refusal_ = std::move(status);
  }
  changed_.NotifyAll();
}

// Keeps trying until it is cancelled: the member has left, or the write's time is up.
Task<Status> Staging::Send(MemberId member, const Job& job, const PieceList& parcel,
                           std::int64_t total_bytes, std::string& receipts) {
  pb::StageRequest request;
  SetId(id_, &request);
  request.set_member(Raw(member));
  request.set_total_bytes(total_bytes);
  if (resumed_) request.set_copy_began(Raw(began_));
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
    if (!resumed_) cells.push_back(co_await Gather(parcel));
    const auto reply =
        co_await client_.caller().Call<StageMethod>(job.address, request, kNever, std::move(cells));
    if (reply.ok()) {
      began_ = std::min(began_, Version{reply->message.staged_at()});
      client_.NotePosition(Version{reply->message.staged_at()});
      client_.NoteMapVersion(reply->message.map_version());
      receipts += reply->message.receipt();
      if (reply->message.watched() && reservations_ != nullptr) reservations_->KeepAt(job.address);
      retry_.NoteProgress();
      co_return Status();
    }
    if (reply.code() == Code::kNoSpace ? reservations_ != nullptr : !MayPass(reply.code()))
      co_return reply.status();
    retry_.NoteObstacle(reply.status());
    hurry_.NotifyAll();
  }
}

Task<Bytes> Staging::Gather(const PieceList& parcel) const {
  const Bytes cells = AllocateMessageBuffer(parcel.bytes);
  const auto copy = [&] {
    std::byte* next = cells.mutable_data();
    parcel.ForEachBox([&](std::uint32_t index, std::span<const PieceRef> pieces) {
      const PlannedChange::Part& part = change_.parts[index];
      const Cuts cuts(*part.layout, part.box);
      for (const PieceRef& piece : pieces) {
        const Box cut = cuts[piece.ordinal].box;
        CopyCells(cut, part.box, part.cells, cut, next, part.layout->cell_bytes());
        next += piece.bytes;
      }
    });
  };
  const ClientOptions& options = client_.options();
  if (options.max_streams > 1 && parcel.bytes >= options.large_call_bytes() &&
      client_.staging_room().held() > kLeastOffloadedMessages * options.message_bytes) {
    co_await OffloadBorrowing(client_.runtime(), copy);
  } else {
    copy();
  }
  co_return cells;
}

Task<> Staging::FollowMap() {
  while (true) {
    co_await hurry_.Wait(Now() + kMapPollPeriod);
    const Status refreshed = co_await client_.RefreshMap();
    if (!refreshed.ok() && !MayPass(refreshed.code())) refusal_ = refreshed;
    changed_.NotifyAll();
  }
}

}  // namespace upwell
