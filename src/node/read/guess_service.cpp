#include "node/read/guess_service.h"

#include "base/sabotage.h"
#include "base/status.h"
#include "log/breadth.h"

namespace upwell {
namespace {

constexpr Duration kFollowerGap = 1ms;  // About what a guess at a helper takes of one core.

}  // namespace

GuessService::GuessService(const LogView& log, Counters& counters, const Notary& notary,
                           const DirtyChunks& dirty, ImageService& service)
    : log_(log),
      notary_(notary),
      dirty_(dirty),
      service_(service),
      sent_bytes_(counters["read_ahead_bytes"]),
      unused_bytes_(counters["read_ahead_vain_bytes_now"]),
      already_there_(counters["reads_already_there"]),
      reads_(counters["reads"]),
      reads_ready_(counters["reads_ready"]) {}

void GuessService::Hear(const pb::GuessUse& use) {
  unused_bytes_ -= std::clamp<std::int64_t>(use.used_bytes(), 0, unused_bytes_);
  reads_ += use.reads();
  reads_ready_ += use.reads();
  already_there_ += use.already_there();
}

void GuessService::Attest(const pb::ReadRequest& request, pb::ReadResponse& response) const {
  const LogState& state = log_.state();
  // The cells of an earlier version may have changed since.
  if (!request.has_known_panel() || request.at() != 0 || !request.snapshot().empty() ||
      state.panel.seats().empty()) {
    return;
  }
  const auto array = state.catalog->Find(ArrayId{request.array()});
  response.set_panel(state.panel.id());
  response.set_settled_steps(Sabotaged("attest-new-steps") ? INT64_MAX : SettledSteps(*array));
  response.set_breadth(BreadthOf(*array));
  if (request.known_panel() != state.panel.id()) *response.mutable_card() = notary_.MakeCard();
}

// They count as in vain until the client says otherwise, which one that has ended never will.
void GuessService::CountSent(std::int64_t bytes) {
  sent_bytes_ += bytes;
  unused_bytes_ += bytes;
}

Answered<ReportUseMethod> GuessService::ReportUse(const pb::GuessUse& use) {
  Hear(use);
  co_return Answer<pb::Empty>{};
}

Answered<AwaitWritesMethod> GuessService::AwaitWrites(const pb::ReadRequest& request,
                                                      const Call& call) {
  do {
    UPWELL_CO_LET(plan, PlanRead(log_.state(), request));
    for (const Cut& cut : plan.selected.cuts)
      UPWELL_CO_TRY(service_.CheckServing(*plan.layout, cut.chunk));
    const bool settled =
        plan.moment.pinned || StepsOf(*plan.layout, request).stop <=
                                  SettledSteps(*log_.state().catalog->Find(plan.layout->array));
    // Cells may travel while other parts of their step are being written.
    if (!settled && (request.has_cells() || !HasWholeChunks(plan))) continue;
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

}  // namespace upwell
