#include "node/write/stage_service.h"

#include <map>

#include "base/limits.h"
#include "grid/spec.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/prepared.h"
#include "node/access/access_control.h"
#include "node/common/selections.h"
#include "node/write/arrival_order.h"
#include "node/write/message_cells.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsCopiedAtOnce = 8;
// What a piece takes besides its cells until it is stored. Those of a few go uncounted.
constexpr std::int64_t kStagingBytesPerPiece = kKiB;
constexpr std::int64_t kFewPieces = 256;

}  // namespace

Result<StageService::Named> StageService::PiecesNamedBy(const pb::StageRequest& request,
                                                        const Account& account) const {
  UPWELL_LET(rights, RightsOf(log_.state(), account));
  Named named;
  Selected selected;
  for (const pb::StageRequest::Pieces& part : request.pieces()) {
    // A revert writes to arrays that it brings back.
    const Catalog& catalog = *log_.state().catalog;
    const auto array = catalog.FindLatest(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_TRY(rights.CheckWriteFound(catalog.LatestName(part.array(), array->spec.name)));
    const Layout& layout = *array->layout;
    UPWELL_LET(box, DecodeBox(part.selection().box()));
    // An append stages its pieces beyond the present shape, so only the commit checks that.
    UPWELL_TRY(CheckWithinLargestShape(layout, box));
    UPWELL_TRY(selected.Add(layout, box, part.selection()));
    for (const Cut& cut : std::span(selected.cuts).subspan(named.pieces.size())) {
      named.pieces.push_back(
          {{IdOf(request), part.part(), cut.chunk}, cut.box.cell_count() * layout.cell_bytes()});
      named.shards.push_back(layout.ShardOf(cut.chunk));
    }
  }
  named.cuts.assign(selected.cuts.begin(), selected.cuts.end());
  named.bytes = selected.bytes;
  if (named.pieces.empty() || named.bytes > kMaxMessageCellBytes) {
    return Error(Code::kInvalidArgument, "a message cannot hold {} bytes of pieces", named.bytes);
  }
  return named;
}

// The process that had the cells may have ended long ago. A node that restarted has them on its
// disk.
Task<Status> StageService::Copy(Named& named, Version began) {
  std::map<ShardId, std::vector<PeerPieces::Wanted>> by_shard;
  for (std::size_t i = 0; i < named.pieces.size(); ++i) {
    PeerPieces::Wanted& piece = named.pieces[i];
    if (const auto own = co_await pieces_.Read(piece.key);
        own.ok() && std::ssize(*own) == piece.size_bytes) {
      piece.cells = *own;
    }
    by_shard[named.shards[i]].push_back(std::move(piece));
  }
  std::vector work(by_shard.begin(), by_shard.end());
  const Status fetched = co_await ForEach(work.size(), kShardsCopiedAtOnce, [&](std::size_t i) {
    return peers_.Fetch(work[i].first, work[i].second);
  });
  named.pieces.clear();
  for (const auto& [shard, pieces] : work) {
    named.pieces.insert(named.pieces.end(), pieces.begin(), pieces.end());
  }
  if (fetched.ok()) co_return fetched;
  const auto decided = log_.machine().Decided(named.pieces.front().key.write);
  // Until a pulse has followed, only the committer can say that the commit will last.
  if (decided && decided->status.ok() && log_.state().pulse < decided->version)
    co_return Status(Code::kUnavailable, fetched.message());
  if (decided && decided->status.code() != Code::kCancelled) co_return TicketWasUsed();
  // Not kTimedOut, which tells a writer that room is coming free.
  co_return decided || began < log_.state().horizon
      ? Status(Code::kDataLoss, "the part has expired or was given up")
      : fetched;
}

// A writer's message may wait for those that this node sends on. So they have a share of their own,
// and no waits form a circle.
Task<Semaphore::Permit> StageService::Admit(std::uint16_t method, const std::string& head,
                                            std::int64_t bytes) {
  if (method == ForwardedStageMethod::kId)
    return InArrivalOrder(memory_.Reserve(MemoryUse::kPeers, bytes));
  pb::StageRequest request;
  std::ignore = request.ParseFromString(head);
  bytes += std::clamp<std::int64_t>(request.plain_bytes(), 0, kMaxMessageCellBytes);
  std::int64_t count = 0;
  for (const auto& part : request.pieces()) count += part.selection().ordinals_size();
  if (count > kFewPieces) bytes += std::min(count, kMaxChunksPerMessage) * kStagingBytesPerPiece;
  return grants_.Admit(NameOfMessage(request),
                       InArrivalOrder(memory_.Reserve(MemoryUse::kInbound, bytes)));
}

Answered<StageMethod> StageService::Stage(const pb::StageRequest& request, const Call& call,
                                          Bytes cells) {
  grants_.NoteArrived(NameOfMessage(request));
  auto staging = request.has_whole()
                     ? combiner_.Combine(request, call, std::move(cells))
                     : Take(request, *call.from, std::move(cells), /*trusted=*/false);
  UPWELL_CO_LET(response, co_await staging);
  co_return Answer<pb::StageResponse>{std::move(response)};
}

Answered<StageMethod> StageService::StageForwarded(const pb::ForwardedStage& forwarded,
                                                   const Call& /*call*/, Bytes cells) {
  const Origin from = Decode(forwarded.sender());
  UPWELL_CO_LET(response,
                co_await OnBehalfOf(from.requester, Take(forwarded.request(), from,
                                                         std::move(cells), /*trusted=*/true)));
  co_return Answer<pb::StageResponse>{std::move(response)};
}

Task<Result<pb::StageResponse>> StageService::Take(const pb::StageRequest& request,
                                                   const Origin& from, Bytes cells, bool trusted) {
  auto named = PiecesNamedBy(request, from.account);
  if (named.code() == Code::kNotFound || named.code() == Code::kPermissionDenied) {
    UPWELL_CO_TRY(co_await barriers_.Pass());
    named = PiecesNamedBy(request, from.account);
  }
  UPWELL_CO_TRY(named);
  // A combiner that waited would hold memory, so its writers are to queue for themselves.
  if (trusted && request.copy_began() == 0) {
    if (const Status left = room_.CheckReserves(named->bytes, std::ssize(named->pieces));
        !left.ok())
      co_return Status(Code::kLimitExceeded, left.message());
  }
  std::vector<std::int64_t> sizes;
  if (request.copy_began() == 0) {
    for (const PeerPieces::Wanted& piece : named->pieces) sizes.push_back(piece.size_bytes);
  }
  UPWELL_CO_LET(split, co_await SplitCells(runtime_, request, std::move(cells), sizes, trusted));
  for (std::size_t i = 0; i < split.size(); ++i) named->pieces[i].cells = std::move(split[i]);
  UPWELL_CO_LET(response, co_await Keep(request, from, *std::move(named)));
  response.set_map_version(Raw(log_.state().map_version));
  co_return response;
}

Task<Result<pb::StageResponse>> StageService::Keep(const pb::StageRequest& request,
                                                   const Origin& from, Named named) {
  if (MemberId{request.member()} != log_.self())
    co_return Error(Code::kWrongNode, "this node has rejoined");
  const bool copies = request.copy_began() != 0;
  // What a stand-in copies was let in before, when more nodes shared it.
  const std::int64_t most_bytes =
      copies ? pieces_.most_bytes_per_write() : room_.most_bytes_per_write();
  if (std::max(request.total_bytes(), named.bytes) > most_bytes) {
    co_return Error(Code::kLimitExceeded,
                    "the write puts {} bytes on node {}, whose disk takes {} at once{}; split it",
                    request.total_bytes(), options_.address, most_bytes,
                    most_bytes < pieces_.most_bytes_per_write() ? " at low priority" : "");
  }
  if (request.total_pieces() > room_.most_pieces_per_write()) {
    co_return Error(
        Code::kLimitExceeded,
        "the write puts {} chunks on node {}, whose `memory` takes {} at once; split it",
        request.total_pieces(), options_.address, room_.most_pieces_per_write());
  }
  HeldParts& held = room_.held_parts();
  const auto entered = room_.Enter(request, named.bytes, std::ssize(named.pieces));
  if (!entered.ok()) held.NoteRefused(from, request.prepared());
  UPWELL_CO_TRY(entered);
  std::optional<Semaphore::Permit> room;
  if (copies) {
    room = co_await memory_.Reserve(MemoryUse::kInbound, 2 * named.bytes);
    UPWELL_CO_TRY(co_await Copy(named, Version{request.copy_began()}));
  }
  std::vector<Piece> pieces;
  std::int64_t stored_bytes = 0;
  for (auto& [key, size_bytes, cells] : named.pieces) {
    stored_bytes += std::ssize(cells);
    const std::int64_t plain_bytes = std::ssize(cells) < size_bytes ? size_bytes : 0;
    pieces.push_back({.key = key, .cells = std::move(cells), .plain_bytes = plain_bytes});
  }
  const auto staged_at = co_await pieces_.Store(
      std::move(pieces),
      [this](const ChunkKey& chunk) {
        const auto array = log_.state().catalog->Find(chunk.array);
        return array && log_.Owns(array->layout->ShardOf(chunk));
      },
      *entered || (request.prepared() && held.HasMany(from)) ? room_.untouchable_bytes() : 0);
  if (!staged_at.ok()) held.NoteRefused(from, request.prepared());
  UPWELL_CO_TRY(staged_at);
  if (request.prepared())
    held.NotePrepared(IdOf(request), from, stored_bytes, std::ssize(named.pieces), *staged_at);
  staged_bytes_ += named.bytes;
  pb::StageResponse response;
  response.set_watched(*entered != nullptr);
  response.set_staged_at(Raw(*staged_at));
  response.set_receipt(receipts_.Issue(request, *staged_at, from.account) +
                       receipts_.IssueStart(log_.state(), MemberId{request.member()}));
  co_return response;
}

}  // namespace upwell
