#include "client/write/emptying.h"

#include "base/limits.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "grid/copy.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

// Any cluster takes a commit of this size.
constexpr std::int64_t kEmptiedBytesPerCommit = 16 * kMiB;
constexpr std::size_t kEmptiedChunksPerCommit = 1024;

Task<Status> EmptyBox(Client& client, const Emptied& emptied) {
  UPWELL_CO_LET(known, co_await RefreshArray(client, ArrayId{emptied.array}));
  const Layout& layout = *known->layout();
  UPWELL_CO_TRY(known->facts()->entry.Admits(emptied.box));
  std::vector<std::byte> fill(std::min(layout.chunk_bytes(), BytesOf(layout, emptied.box)));
  FillCells(fill, known->facts()->entry.spec.fill_value);
  const Cuts cuts(layout, emptied.box);
  for (std::int64_t next = 0; next < cuts.size();) {
    Transaction commit{.edits = {emptied.guards.begin(), emptied.guards.end()}};
    if (emptied.labels)
      commit.edits.emplace_back(edit::Take{.array = emptied.array, .relabels = true});
    for (std::int64_t bytes = 0; next < cuts.size() && bytes < kEmptiedBytesPerCommit &&
                                 commit.writes.size() < kEmptiedChunksPerCommit;) {
      const Box box = cuts[next++].box;
      commit.writes.push_back({emptied.array, box, std::span(fill).first(BytesOf(layout, box))});
      bytes += BytesOf(layout, box);
    }
    UPWELL_CO_TRY(co_await CommitFill(client, commit));
  }
  co_return Status();
}

}  // namespace

Task<Status> EmptyBoxes(Client& client, const Transaction& transaction) {
  for (const Emptied& emptied : transaction.emptied) {
    const Status status = co_await EmptyBox(client, emptied);
    // The append itself has certainly not committed.
    if (status.code() == Code::kOutcomeUnknown)
      co_return Status(Code::kUnavailable, status.message());
    UPWELL_CO_TRY(status);
  }
  co_return Status();
}

}  // namespace upwell
