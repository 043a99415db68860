#include "node/read/guess_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "base/sabotage.h"
#include "grid/copy.h"
#include "grid/cover.h"
#include "log/breadth.h"

namespace upwell {
namespace {

constexpr Duration kWriteWaitLimit = 3s;
constexpr Duration kIntentWaitLimit = 50ms;

}  // namespace

GuessService::GuessService(const LogView& log, const NodeOptions& options, Counters& counters,
                           const DirtyChunks& dirty, ImageService& service, ReaderLeases& leases)
    : log_(log),
      options_(options),
      dirty_(dirty),
      service_(service),
      leases_(leases),
      sent_bytes_(counters["read_ahead_bytes"]),
      unused_bytes_(counters["read_ahead_vain_bytes_now"]),
      already_there_(counters["reads_already_there"]),
      reads_(counters["reads"]),
      reads_ready_(counters["reads_ready"]) {}

void GuessService::Vouch(const pb::ReadRequest& request, const Call& call, const ReadPlan& plan,
                         Answer<pb::ReadResponse>& answer) {
  pb::ReadResponse& response = answer.message;
  const auto array = log_.state().catalog->Find(plan.layout->array);
  const bool pinned = plan.moment.pinned;
  if (pinned || request.written() == pb::WRITTEN_ALL || Sabotaged("lease-unwritten-cells")) {
    response.set_written(pb::WRITTEN_ALL);
  } else if (array) {
    response.set_written(Judge(*array, plan, answer.cells));
  }
  if (response.written() == pb::WRITTEN_NONE) answer.cells.clear();
  // They count as in vain until the client says otherwise, which one that has ended never will.
  const auto bytes = static_cast<std::int64_t>(TotalSize(answer.cells));
  sent_bytes_ += bytes;
  unused_bytes_ += bytes;

  const auto& cuts = plan.selected.cuts;
  const auto newest = [&](const Cut& cut) { return pinned || IsStillNewest(plan, cut.chunk); };
  if (!request.has_lease() || response.written() != pb::WRITTEN_ALL ||
      !std::ranges::all_of(cuts, newest)) {
    return;
  }
  response.set_lease_ns(leases_.Grant(request, call.from->account, cuts).count());
  if (array) response.set_breadth(BreadthOf(*array));
}

Task<Status> GuessService::AwaitWrites(const pb::ReadRequest& request) {
  const auto plan = PlanRead(log_.state(), request);
  UPWELL_CO_TRY(plan);
  const std::pair step(plan->layout->array, plan->selected.cuts.front().chunk.step);
  std::uint32_t& waiting = waiting_[step];
  const absl::Cleanup done = [&] {
    if (--waiting == 0) waiting_.erase(step);
  };
  if (++waiting > options_.least_crowd)
    co_return Error(Code::kUnavailable, "a crowd waits for this step");
  const MonotonicTime deadline = Now() + kWriteWaitLimit;
  for (const Cut& cut : plan->selected.cuts) {
    for (;;) {
      const auto array = log_.state().catalog->Find(plan->layout->array);
      if (!array || !log_.Serves(plan->layout->ShardOf(cut.chunk))) co_return Status();
      if (IsKnownWritten(*array, cut)) break;
      if (!co_await log_.NextBatch(deadline)) co_return Status();
    }
  }
  // Other cells of these chunks may be about to commit, and until then they get no lease.
  const MonotonicTime settled_by = Now() + std::min(kIntentWaitLimit, log_.state().lease());
  for (const Cut& cut : plan->selected.cuts) {
    while (!service_.HasFastPath(cut.chunk) && co_await log_.NextBatch(settled_by)) {
    }
  }
  co_return Status();
}

Answered<SpentMethod> GuessService::Spent(const pb::SpentRequest& request) {
  const auto array = FindIn(*log_.state().catalog, ArrayId{request.array()}, request.snapshot());
  if (!array) co_return Answer<pb::Empty>{};
  std::vector<ChunkKey> read;
  for (const pb::SpentRequest::Slice& slice : request.slices()) {
    const auto selected = SelectCuts(*array, slice.selections());
    if (!selected.ok()) continue;
    leases_.GiveBack(request.holder(), slice.number(), selected->cuts);
    unused_bytes_ -=
        std::clamp<std::int64_t>(slice.used_bytes(), 0, std::min(selected->bytes, unused_bytes_));
    already_there_ += slice.already_there() ? 1 : 0;
    if (slice.used_bytes() > 0) {
      ++reads_;
      ++reads_ready_;
    }
    if (!slice.read()) continue;
    if (std::ssize(read) + std::ssize(selected->cuts) > kMaxChunksPerMessage) break;
    for (const Cut& cut : selected->cuts) read.push_back(cut.chunk);
  }
  service_.Learn(array->layout, std::move(read), ReaderId{request.reader()}, request.hint());
  co_return Answer<pb::Empty>{};
}

// To publish a step is to say that it is whole, so a later write there is an overwrite.
bool GuessService::IsKnownWritten(const ArrayEntry& array, const Cut& cut) const {
  const Range& steps = cut.box[array.layout->order_dim];
  if (array.published.Covers(steps.start, steps.stop)) return true;
  const auto pieces =
      dirty_.Between(array.layout->ShardOf(cut.chunk), cut.chunk, Version{}, log_.state().version);
  Uncovered rest(cut.box);
  for (auto piece = pieces.rbegin(); piece != pieces.rend() && !rest.empty(); ++piece) {
    rest.Subtract(piece->BoxIn(cut.chunk));
  }
  return rest.empty();
}

// An image does not say which of its cells were written, but one that differs from the fill value
// must have been. `cells` is empty if the client holds them.
pb::Written GuessService::Judge(const ArrayEntry& array, const ReadPlan& plan,
                                std::span<const Bytes> cells) const {
  const Layout& layout = *plan.layout;
  const auto& cuts = plan.selected.cuts;
  bool all = true;
  bool blank = !cells.empty();
  bool dirty = false;
  for (std::size_t i = 0, offset = 0; i < cuts.size(); ++i) {
    const std::size_t size = cuts[i].box.cell_count() * layout.cell_bytes();
    std::span<const std::byte> of_cut;
    if (!cells.empty())
      of_cut = cells.size() == 1 ? cells[0].span().subspan(offset, size) : cells[i].span();
    offset += size;
    if (IsKnownWritten(array, cuts[i]) ||
        (!of_cut.empty() && NoCellIs(of_cut, layout.fill_value))) {
      blank = false;
      continue;
    }
    all = false;
    blank = blank && AllCellsAre(of_cut, layout.fill_value);
    const ChunkKey& chunk = cuts[i].chunk;
    dirty = dirty || !dirty_.Between(layout.ShardOf(chunk), chunk, {}, plan.moment.at).empty();
  }
  if (all) return pb::WRITTEN_ALL;
  if (blank) return pb::WRITTEN_NONE;
  return dirty ? pb::WRITTEN_SOME : pb::WRITTEN_UNKNOWN;
}

// The log may have moved on while the cells were loaded.
bool GuessService::IsStillNewest(const ReadPlan& plan, const ChunkKey& chunk) const {
  const ShardId shard = plan.layout->ShardOf(chunk);
  if (!log_.Serves(shard) || (!service_.HasFastPath(chunk) && !Sabotaged("lease-despite-intent")))
    return false;
  const LogState& state = log_.state();
  return Sabotaged("lease-overtaken-cells") ||
         (state.shard(shard).archived_through <= plan.moment.at &&
          log_.SeatIn(shard)->since <= plan.moment.at &&
          dirty_.Between(shard, chunk, plan.moment.at, state.version).empty());
}

}  // namespace upwell
