#include "node/write/message_cells.h"

#include "base/status.h"
#include "grid/compression.h"
#include "tiers/common/compute.h"

namespace upwell {

Task<Result<std::vector<Bytes>>> SplitCells(Runtime& runtime, const pb::StageRequest& request,
                                            Bytes cells, std::vector<std::int64_t> sizes,
                                            bool trusted) {
  const Status mismatch(Code::kInvalidArgument, "the pieces do not match the cells that came");
  const auto& stored = request.stored_bytes();
  if (!stored.empty() && stored.size() != std::ssize(sizes)) co_return mismatch;
  std::vector<Bytes> pieces;
  std::int64_t offset = 0;
  std::int64_t tried_bytes = 0;
  for (int i = 0; i < std::ssize(sizes); ++i) {
    const std::int64_t size = stored.empty() ? sizes[i] : stored[i];
    if (size > std::min(sizes[i], std::ssize(cells) - offset)) co_return mismatch;
    if (size < sizes[i] && !trusted) tried_bytes += sizes[i];
    pieces.push_back(cells.Slice(std::exchange(offset, offset + size), size));
  }
  if (offset != std::ssize(cells) || tried_bytes > request.plain_bytes()) co_return mismatch;
  if (tried_bytes == 0) co_return pieces;
  const bool sound = co_await Compute(runtime, tried_bytes, [pieces, sizes = std::move(sizes)] {
    for (std::size_t i = 0; i < sizes.size(); ++i) {
      if (!CanDecompress(pieces[i], sizes[i])) return false;
    }
    return true;
  });
  if (!sound) co_return mismatch;
  co_return pieces;
}

}  // namespace upwell
