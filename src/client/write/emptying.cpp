#include "client/write/emptying.h"

#include <algorithm>
#include <set>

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

// The edits that go with the emptying of labels. Until an append takes those steps, nobody can
// publish them: they have no label, and their cells may be emptied at any moment.
std::vector<Edit> Unlabelling(const Transaction& transaction, const Emptied& labels) {
  std::vector<Edit> edits = {edit::Take{.array = labels.array, .relabels = true}};
  std::set<std::uint64_t> published;  // Already, and so the append withdraws them itself.
  for (const Edit& edit : transaction.edits) {
    if (const auto* unpublish = std::get_if<edit::Unpublish>(&edit))
      published.insert(unpublish->array);
    const auto* take = std::get_if<edit::Take>(&edit);
    if (take == nullptr || !take->relabels || published.contains(take->array)) continue;
    const std::int64_t start = std::max(take->start, labels.box[0].start);
    const std::int64_t stop = std::min(take->stop, labels.box[0].stop);
    if (start < stop) edits.emplace_back(edit::Take{take->array, start, stop});
  }
  return edits;
}

Task<Status> EmptyBox(Client& client, const Transaction& transaction, const Emptied& emptied) {
  UPWELL_CO_LET(known, co_await RefreshArray(client, ArrayId{emptied.array}));
  const Layout& layout = *known->layout();
  UPWELL_CO_TRY(known->facts()->entry.Admits(emptied.box));
  std::vector<std::byte> fill(std::min(layout.chunk_bytes(), BytesOf(layout, emptied.box)));
  FillCells(fill, known->facts()->entry.spec.fill_value);
  const Cuts cuts(layout, emptied.box);
  for (std::int64_t next = 0; next < cuts.size();) {
    Transaction commit{.edits = {emptied.guards.begin(), emptied.guards.end()}};
    if (emptied.labels)
      std::ranges::copy(Unlabelling(transaction, emptied), std::back_inserter(commit.edits));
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
    const Status status = co_await EmptyBox(client, transaction, emptied);
    // The append itself has certainly not committed.
    if (status.code() == Code::kOutcomeUnknown)
      co_return Status(Code::kUnavailable, status.message());
    UPWELL_CO_TRY(status);
  }
  co_return Status();
}

}  // namespace upwell
