#include "node/write/stage_service.h"

#include "base/limits.h"
#include "grid/spec.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "node/access/access_control.h"
#include "node/common/selections.h"

namespace upwell {
namespace {

Result<std::vector<Piece>> CutPieces(const LogState& state, const Account& account,
                                     const pb::StageRequest& request, const Bytes& cells) {
  const auto rights = RightsOf(state, account);
  UPWELL_TRY(rights);
  std::vector<Piece> pieces;
  Selected selected;
  std::size_t offset = 0;
  for (const pb::StageRequest::Pieces& part : request.pieces()) {
    const auto array = state.catalog->Find(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_TRY(rights->CheckWrite(array->spec.name));
    const Layout& layout = *array->layout;
    const auto box = DecodeBox(part.selection().box());
    UPWELL_TRY(box);
    // An append stages its pieces beyond the present shape, so only the commit checks that.
    UPWELL_TRY(CheckWithinLargestShape(layout, *box));
    UPWELL_TRY(selected.Add(layout, *box, part.selection()));
    if (selected.bytes > std::ssize(cells)) break;
    for (const Cut& cut : std::span(selected.cuts).subspan(pieces.size())) {
      const auto size = static_cast<std::size_t>(cut.box.cell_count() * layout.cell_bytes());
      pieces.push_back(
          {.key = {IdOf(request), part.part(), cut.chunk}, .cells = cells.Slice(offset, size)});
      offset += size;
    }
  }
  if (selected.bytes != std::ssize(cells) || pieces.empty()) {
    return Error(Code::kInvalidArgument, "the pieces do not match the {} bytes of cells that came",
                 cells.size());
  }
  return pieces;
}

}  // namespace

Answered<StageMethod> StageService::Stage(const pb::StageRequest& request, const Call& call,
                                          Bytes cells) {
  if (MemberId{request.member()} != log_.self())
    co_return Error(Code::kWrongNode, "this node has rejoined");
  // The journal never empties to its last byte.
  const std::int64_t most_bytes = pieces_.capacity_bytes() / 4 * 3;
  if (std::max<std::int64_t>(request.total_bytes(), std::ssize(cells)) > most_bytes) {
    co_return Error(Code::kLimitExceeded,
                    "the write puts {} bytes on node {}, whose disk takes {} at once; split it",
                    request.total_bytes(), options_.address, most_bytes);
  }
  auto pieces = CutPieces(log_.state(), call.from->account, request, cells);
  if (pieces.code() == Code::kNotFound || pieces.code() == Code::kPermissionDenied) {
    UPWELL_CO_TRY(co_await barriers_.Pass());
    pieces = CutPieces(log_.state(), call.from->account, request, cells);
  }
  UPWELL_CO_TRY(pieces);
  const auto staged_at = co_await pieces_.Store(*std::move(pieces), [this](const ChunkKey& chunk) {
    const auto array = log_.state().catalog->Find(chunk.array);
    return array && log_.Owns(array->layout->ShardOf(chunk));
  });
  UPWELL_CO_TRY(staged_at);
  counters_["staged_bytes"] += std::ssize(cells);
  Answer<pb::StageResponse> answer;
  answer.message.set_staged_at(Raw(*staged_at));
  answer.message.set_receipt(receipts_.Issue(request, *staged_at));
  answer.message.set_map_version(Raw(log_.state().map_version));
  co_return answer;
}

}  // namespace upwell
