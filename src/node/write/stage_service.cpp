#include "node/write/stage_service.h"

#include <map>

#include "base/limits.h"
#include "grid/spec.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "log/prepared.h"
#include "node/access/access_control.h"
#include "node/common/selections.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsCopiedAtOnce = 8;

}  // namespace

Result<StageService::Named> StageService::PiecesNamedBy(const pb::StageRequest& request,
                                                        const Account& account) const {
  const auto rights = RightsOf(log_.state(), account);
  UPWELL_TRY(rights);
  Named named;
  Selected selected;
  for (const pb::StageRequest::Pieces& part : request.pieces()) {
    const auto array = log_.state().catalog->Find(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_TRY(rights->CheckWrite(array->spec.name));
    const Layout& layout = *array->layout;
    const auto box = DecodeBox(part.selection().box());
    UPWELL_TRY(box);
    // An append stages its pieces beyond the present shape, so only the commit checks that.
    UPWELL_TRY(CheckWithinLargestShape(layout, *box));
    UPWELL_TRY(selected.Add(layout, *box, part.selection()));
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
  if (log_.machine().Decided(named.pieces.front().key.write)) co_return TicketWasUsed();
  co_return began < log_.state().horizon ? Status(Code::kDataLoss, "the part has expired")
                                         : fetched;
}

Answered<StageMethod> StageService::Stage(const pb::StageRequest& request, const Call& call,
                                          Bytes cells) {
  if (MemberId{request.member()} != log_.self())
    co_return Error(Code::kWrongNode, "this node has rejoined");
  const std::int64_t most_bytes = pieces_.most_bytes_per_write();
  if (std::max<std::int64_t>(request.total_bytes(), std::ssize(cells)) > most_bytes) {
    co_return Error(Code::kLimitExceeded,
                    "the write puts {} bytes on node {}, whose disk takes {} at once; split it",
                    request.total_bytes(), options_.address, most_bytes);
  }
  auto named = PiecesNamedBy(request, call.from->account);
  if (named.code() == Code::kNotFound || named.code() == Code::kPermissionDenied) {
    UPWELL_CO_TRY(co_await barriers_.Pass());
    named = PiecesNamedBy(request, call.from->account);
  }
  UPWELL_CO_TRY(named);
  const bool copies = request.copy_began() != 0;
  if (std::ssize(cells) != (copies ? 0 : named->bytes)) {
    co_return Error(Code::kInvalidArgument,
                    "the pieces do not match the {} bytes of cells that came", cells.size());
  }
  const auto entered = room_.Enter(request, named->bytes);
  UPWELL_CO_TRY(entered);
  std::optional<Semaphore::Permit> room;
  if (copies) {
    room = co_await memory_.Reserve(MemoryUse::kInbound, 2 * named->bytes);
    UPWELL_CO_TRY(co_await Copy(*named, Version{request.copy_began()}));
  }
  std::vector<Piece> pieces;
  for (std::size_t offset = 0; PeerPieces::Wanted & piece : named->pieces) {
    pieces.push_back(
        {.key = piece.key,
         .cells = copies ? std::move(piece.cells) : cells.Slice(offset, piece.size_bytes)});
    offset += piece.size_bytes;
  }
  const auto staged_at = co_await pieces_.Store(
      std::move(pieces),
      [this](const ChunkKey& chunk) {
        const auto array = log_.state().catalog->Find(chunk.array);
        return array && log_.Owns(array->layout->ShardOf(chunk));
      },
      *entered ? room_.untouchable_bytes() : 0);
  UPWELL_CO_TRY(staged_at);
  // Before the receipt, and so before the commit: no reader may see the old cells after another has
  // seen the new.
  co_await leases_.EndOn(named->cuts);
  staged_bytes_ += named->bytes;
  Answer<pb::StageResponse> answer;
  answer.message.set_watched(*entered != nullptr);
  answer.message.set_staged_at(Raw(*staged_at));
  answer.message.set_receipt(receipts_.Issue(request, *staged_at, call.from->account));
  answer.message.set_map_version(Raw(log_.state().map_version));
  co_return answer;
}

}  // namespace upwell
