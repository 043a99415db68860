#include "node/read/guess_service.h"

#include "base/sabotage.h"
#include "grid/cover.h"
#include "log/breadth.h"

namespace upwell {
namespace {

constexpr std::int64_t kNoStep = INT64_MAX;
constexpr Duration kFollowerGap = 1ms;  // About what a guess at a helper takes of one core.

}  // namespace

GuessService::GuessService(const LogView& log, Counters& counters, Barriers& barriers,
                           const DirtyChunks& dirty, Images& images, ImageService& service,
                           ReaderLeases& leases)
    : log_(log),
      barriers_(barriers),
      dirty_(dirty),
      images_(images),
      service_(service),
      leases_(leases),
      sent_bytes_(counters["read_ahead_bytes"]),
      unused_bytes_(counters["read_ahead_vain_bytes_now"]),
      already_there_(counters["reads_already_there"]),
      reads_(counters["reads"]),
      reads_ready_(counters["reads_ready"]) {}

void GuessService::Hear(const pb::LeaseRequest& report) {
  leases_.Release(report);
  unused_bytes_ -= std::clamp<std::int64_t>(report.used_bytes(), 0, unused_bytes_);
  reads_ += report.reads();
  reads_ready_ += report.reads();
  already_there_ += report.already_there();
}

Task<> GuessService::Vouch(const pb::ReadRequest& request, const Call& call, const ReadPlan& plan,
                           Answer<pb::ReadResponse>& answer) {
  // They count as in vain until the client says otherwise, which one that has ended never will.
  const std::int64_t bytes = answer.message.unchanged() ? 0 : plan.selected.bytes;
  sent_bytes_ += bytes;
  unused_bytes_ += bytes;
  const auto serves = [&](const Cut& cut) { return log_.Serves(plan.layout->ShardOf(cut.chunk)); };
  const bool is_member = std::ranges::all_of(plan.selected.cuts, serves);
  const std::int64_t unwritten = co_await FirstUnwrittenStep(plan);
  const bool leases = barriers_.LeaseLength() > Duration{};
  if (!is_member)
    co_return answer.message.set_awaits_writes(leases && unwritten != kNoStep &&
                                               !HasWholeChunks(plan));
  // Nothing may come between these two.
  const std::int64_t until = std::min(unwritten, FirstUnsettledStep(plan));
  leases_.Grant(request, call.from->account, plan.selected.cuts, until, answer.message);
  answer.message.set_awaits_writes(leases && until != kNoStep);
}

Answered<RenewLeaseMethod> GuessService::Renew(const pb::ReadRequest& request, const Call& call) {
  Hear(request.lease());
  Answer<pb::ReadResponse> answer;
  if (request.lease().only_reports()) co_return answer;
  co_await leases_.AwaitListener(request.lease().session());
  if (!barriers_.HasLease()) UPWELL_CO_TRY(co_await barriers_.Pass());
  leases_.Grant(request, call.from->account, {}, 0, answer.message);
  co_return answer;
}

Answered<AwaitWritesMethod> GuessService::AwaitWrites(const pb::ReadRequest& request,
                                                      const Call& call) {
  do {
    UPWELL_CO_LET(plan, PlanRead(log_.state(), request));
    for (const Cut& cut : plan.selected.cuts)
      UPWELL_CO_TRY(service_.CheckServing(*plan.layout, cut.chunk));
    // Cells may travel while other parts of their step are being written. Their lease follows.
    if (FirstUnsettledStep(plan) != kNoStep || ((request.has_cells() || !HasWholeChunks(plan)) &&
                                                co_await FirstUnwrittenStep(plan) != kNoStep))
      continue;
    // If this node has the whole step, all of its followers wait here. Together their guesses
    // would hold up those who read at once.
    if (plan.layout->shard_strides[plan.layout->order_dim] != 0)
      co_await SleepUntil(next_follower_at_ = std::max(next_follower_at_ + kFollowerGap, Now()));
    co_return Answer<pb::Empty>{};
  } while (co_await log_.NextBatch(call.deadline));
  co_return Error(Code::kTimedOut, "the cells have not been written");
}

bool GuessService::HasWholeChunks(const ReadPlan& plan) const {
  return std::ranges::all_of(
      plan.selected.cuts, [&](const Cut& cut) { return dirty_.IsWhole(*plan.layout, cut.chunk); });
}

// A write of new cells must never wait for a reader, so only cells that seem written are held. A
// mistake costs one recall.
GuessService::Written GuessService::Judge(const ArrayEntry& array, const Cut& cut) const {
  const Layout& layout = *array.layout;
  const Range& steps = cut.box[layout.order_dim];
  if (Sabotaged("lease-unwritten-cells")) return Written::kYes;
  if (steps.stop > FirstUnleasedStep(array)) return Written::kNotYet;
  if (array.published.Covers(steps.start, steps.stop)) return Written::kYes;
  const auto pieces = dirty_.Between(layout.ShardOf(cut.chunk), cut.chunk, {}, kLatest);
  Uncovered rest(cut.box);
  bool begun = false;
  for (auto piece = pieces.rbegin(); piece != pieces.rend() && !rest.empty(); ++piece) {
    const Box box = piece->BoxIn(cut.chunk);
    rest.Subtract(box);
    const Range& written = box[layout.order_dim];
    begun = begun || (written.start < steps.stop && steps.start < written.stop);
  }
  if (rest.empty() || (array.source && cut.box[array.source->axis()].stop <= array.source->stop()))
    return Written::kYes;
  return begun || leases_.IsAheadOfWriters(layout, cut) ? Written::kNotYet
                                                        : Written::kIfChunkExists;
}

Task<std::int64_t> GuessService::FirstUnwrittenStep(const ReadPlan& plan) {
  if (plan.moment.pinned) co_return kNoStep;
  const auto array = log_.state().catalog->Find(plan.layout->array);
  if (!array) co_return 0;
  std::int64_t first = kNoStep;
  for (const Cut& cut : plan.selected.cuts) {
    Written written = Judge(*array, cut);
    if (written == Written::kIfChunkExists) {
      const auto version = co_await images_.VersionOf(plan.layout, cut.chunk, plan.moment);
      if (version.ok() && *version != Version{}) written = Written::kYes;
    }
    if (written != Written::kYes) first = std::min(first, cut.box[plan.layout->order_dim].start);
  }
  co_return first;
}

// The log may have moved on while the cells were loaded, or a write may be about to commit.
std::int64_t GuessService::FirstUnsettledStep(const ReadPlan& plan) const {
  if (plan.moment.pinned) return kNoStep;
  const LogState& state = log_.state();
  std::int64_t first = kNoStep;
  for (const Cut& cut : plan.selected.cuts) {
    const ShardId shard = plan.layout->ShardOf(cut.chunk);
    const bool settled =
        log_.Serves(shard) && !leases_.IsContended(cut.chunk) &&
        (service_.HasFastPath(cut.chunk) || Sabotaged("lease-despite-intent")) &&
        (Sabotaged("lease-overtaken-cells") ||
         (state.shard(shard).archived_through <= plan.moment.at &&
          log_.SeatIn(shard)->since <= plan.moment.at &&
          dirty_.Between(shard, cut.chunk, plan.moment.at, state.version).empty()));
    if (!settled) first = std::min(first, cut.box[plan.layout->order_dim].start);
  }
  return first;
}

}  // namespace upwell
