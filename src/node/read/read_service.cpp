#include "node/read/read_service.h"

#include "base/sabotage.h"
#include "log/breadth.h"
#include "log/membership.h"
#include "node/archive/archive_names.h"

namespace upwell {
namespace {

// Loads of chunks this small may go without a share of memory, since few requests have many.
constexpr std::int64_t kMaxUncountedChunkBytes = 32 * kKiB;

// The images that have to be loaded, and may then wait for others of the same output.
std::int64_t WaitingBytes(Images& images, const ReadPlan& plan) {
  if (plan.outputs.empty() || plan.outputs.size() == plan.selected.cuts.size()) return 0;
  return plan.layout->chunk_bytes() *
         std::ranges::count_if(plan.selected.cuts, [&](const Cut& cut) {
           return images.Peek(*plan.layout, cut.chunk, plan.moment.at) == nullptr;
         });
}

// A recovery may have undone any write, and leaves chunks with their old versions. So nothing is
// known to be unchanged since before its era.
Version LeastLo(const ReadPlan& plan) { return FirstVersionOfEra(EraOf(plan.moment.at)); }

// New steps and their cells go on at once without a member that is taken for dead. A proxy can make
// a living one look dead, so a lease does not speak for them.
bool IsSettled(const LogState& state, const pb::ReadRequest& request, const ReadPlan& plan,
               LengthLeases& lengths) {
  const auto array = state.catalog->Find(plan.layout->array);
  const std::int64_t unsettled = FirstUnleasedStep(*array);
  const auto is_settled = [&](const Cut& cut) {
    return cut.box[plan.layout->order_dim].stop <= unsettled;
  };
  const bool follows_steps =
      request.shape_version() != 0 && !request.any_steps() && !LengthLeases::Cover(*array);
  if (follows_steps) lengths.NoteMiss(*array);
  return (!follows_steps && std::ranges::all_of(plan.selected.cuts, is_settled)) ||
         Sabotaged("lease-covers-new-steps");
}

}  // namespace

ReadService::ReadService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                         Counters& counters, Barriers& barriers, SecondClock& clock,
                         MemoryCache& memory, Images& images, ImageService& service,
                         Spreader& spreader, Voucher& voucher, Copier& copier,
                         ReadAdmission& admission, GuessService& guesses, Appender& appender)
    : log_(log),
      options_(options),
      runtime_(runtime),
      barriers_(barriers),
      clock_(clock),
      memory_(memory),
      images_(images),
      service_(service),
      spreader_(spreader),
      voucher_(voucher),
      copier_(copier),
      admission_(admission),
      guesses_(guesses),
      lengths_(appender),
      requests_(counters["read_requests"]),
      reads_(counters["reads"]),
      reads_by_tier_{&counters["reads_ready"], &counters["reads_disk"], &counters["reads_archive"]},
      lease_reads_(counters["lease_reads"]),
      barrier_reads_(counters["barrier_reads"]),
      helped_reads_(counters["helped_reads"]),
      waits_(counters, "read_wait") {}

Answered<ReadMethod> ReadService::Read(const pb::ReadRequest& request, const Call& call) {
  Requester requester = call.from->requester;
  requester.guess = request.guess();
  if (request.overdue()) requester.client = Requester::kOverdue;
  return OnBehalfOf(requester, Respond(request, call));
}

Answered<ReadMethod> ReadService::Respond(const pb::ReadRequest& request, const Call& call) {
  ++requests_;
  if (request.guess()) guesses_.Hear(request.lease());
  const Semaphore::Permit planning = co_await admission_.AwaitPlanning(request);
  bool by_lease = false;
  UPWELL_CO_LET(plan, co_await PlanFreshly(request, call, by_lease));
  const Version planned_at = log_.state().version;
  UPWELL_CO_LET(has_weights, projector_.Plan(request, plan));
  ReadAnswer answer;
  clock_.AddWord(request, answer.message);
  answer.message.set_lacks_weights(!has_weights);
  if (!has_weights) co_return answer;
  answer.message.set_map_version(Raw(log_.state().map_version));
  spreader_.Advise(request, plan, answer.message);
  if (answer.message.redirect()) co_return answer;
  advice_.Note(*plan.layout, request, plan.selected.cuts, Now());
  const Version last_freed = log_.state().last_freed;
  Result<bool> copied = false;
  if (request.detour() && !plan.moment.pinned) {
    copied =
        co_await copier_.Bring(plan, std::ranges::any_of(request.spreads(), &pb::Spread::crowded));
    UPWELL_CO_TRY(copied);
    ++helped_reads_;
  }
  UPWELL_CO_TRY(co_await Serve(request, plan, call.deadline, answer));
  if (*copied)
    answer.message.set_tier(std::max<std::uint32_t>(answer.message.tier(), Raw(Tier::kDisk)));
  if (answer.message.busy()) co_return answer;
  // An image that was built after a drop may have anything in the cells that were dropped.
  if (log_.state().last_freed != last_freed && !Sabotaged("skip-recheck") &&
      !Sabotaged("cache-forgotten-state") && !Sabotaged("slice-dropped-chunk")) {
    UPWELL_CO_TRY(PlanRead(log_.state(), request));
  }
  if (request.guess()) {
    co_await guesses_.Vouch(request, call, plan, answer);
  } else if (!answer.message.unchanged()) {
    ++reads_;
    ++*reads_by_tier_.at(answer.message.tier());
  }
  if (by_lease && !request.guess()) answer.message.set_unconfirmed_at(Raw(planned_at));
  co_return answer;
}

// A refusal also takes a barrier, since this node may only be behind.
Task<Result<ReadPlan>> ReadService::PlanFreshly(const pb::ReadRequest& request, const Call& call,
                                                bool& by_lease) {
  // Old versions never change, but a user's rights do, and a guess renews a lease on other cells.
  const bool timeless =
      request.at() != 0 && !request.guess() && call.from->account.grant == Version{};
  bool checked = false;
  Version vouched_for{};  // The map that said which chunks are other nodes'.
  for (bool passed_barrier = Sabotaged("skip-barrier");;) {
    auto plan = PlanRead(log_.state(), request);
    Status status = plan.status();
    bool fresh = plan.ok() && (plan->moment.pinned || request.at() != 0 ||
                               IsSettled(log_.state(), request, *plan, lengths_));
    bool helps = false;
    for (std::size_t i = 0; status.ok() && i < plan->selected.cuts.size(); ++i) {
      const ChunkKey& chunk = plan->selected.cuts[i].chunk;
      status = service_.CheckServing(*plan->layout, chunk);
      if (!status.ok() && request.detour() && !plan->moment.pinned) {
        helps = true;
        status = {};
        fresh = fresh && barriers_.HasLease();
      } else {
        fresh = fresh && (request.at() != 0 || plan->moment.pinned || service_.HasFastPath(chunk));
      }
    }
    if (passed_barrier) co_return status.ok() ? std::move(plan) : status;
    if (status.ok() && fresh) {
      by_lease = !checked && (helps || !timeless) && !Sabotaged("trust-own-clock");
      if (by_lease && !(request.has_sentry() && barriers_.HasLease())) {
        UPWELL_CO_TRY(co_await clock_.Check());
        checked = true;
        continue;
      }
      if (!helps || vouched_for == log_.state().map_version) {
        lease_reads_ += timeless ? 0 : 1;
        co_return plan;
      }
      vouched_for = log_.state().map_version;
      if (co_await voucher_.Freshen(*plan)) continue;
    }
    ++barrier_reads_;
    by_lease = false;
    UPWELL_CO_TRY(co_await barriers_.Pass());
    passed_barrier = true;
  }
}

Task<Status> ReadService::Serve(const pb::ReadRequest& request, const ReadPlan& plan,
                                MonotonicTime deadline, ReadAnswer& answer) {
  answer.message.set_hi(Raw(plan.moment.at));
  answer.message.set_starts(DigestOfStarts(log_.state()));
  const bool same_starts =
      request.known_starts() == 0 || request.known_starts() == answer.message.starts();
  if (request.has_cells() && same_starts && co_await Unchanged(plan, Version{request.known_lo()})) {
    answer.message.set_unchanged(true);
    answer.message.set_lo(request.known_lo());
    co_return Status();
  }
  const MonotonicTime began = Now();
  std::vector<ChunkKey> chunks(plan.selected.cuts.size());
  std::ranges::transform(plan.selected.cuts, chunks.begin(), &Cut::chunk);
  const auto ticket =
      co_await admission_.Admit(plan, plan.selected.bytes + WaitingBytes(images_, plan), deadline);
  if (!ticket) {
    answer.message.set_busy(true);
    co_return Status();
  }
  answer.keep = ticket;
  CellCutter cutter(runtime_, plan);
  std::vector<std::size_t> misses;
  bool all_read_before = true;
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    if (const Image* image = PeekCut(images_, plan, plan.selected.cuts[i])) {
      cutter.Take(i, *image);
      all_read_before &= memory_.NoteRead(chunks[i]);
    } else {
      misses.push_back(i);
    }
  }
  // Choosing a victim for each of a million small chunks would take far longer than reading them.
  const bool passes_by = request.scan() && plan.layout->chunk_bytes() <= kMaxUncountedChunkBytes &&
                         memory_.used_bytes() > options_.memory_bytes / 2;
  const ReaderId reader{request.reader()};
  const bool is_routine = misses.empty() && all_read_before && service_.CanSkipLearning(reader);
  if (!passes_by) service_.LearnRegions(plan);
  if (!passes_by && !is_routine)
    service_.Learn(plan.layout, std::move(chunks), reader, request.hint());
  if (misses.empty()) answer.late = cutter.CopyLate();
  if (answer.late.size == 0) co_await cutter.Copy();
  Tier slowest = Tier::kMemory;
  if (!misses.empty()) {
    UPWELL_CO_TRY(co_await ForEach(
        misses.size(), ImageService::kLoadsAtOnce, [&](std::size_t i) -> Task<Status> {
          const auto use = passes_by && !ticket->IsCold(misses[i])
                               ? std::nullopt
                               : std::optional(MemoryUse::kLoads);
          UPWELL_CO_LET(loaded,
                        co_await service_.Load(plan.layout, plan.selected.cuts[misses[i]].chunk,
                                               plan.moment, use));
          ticket->NoteLoaded(misses[i]);
          cutter.Take(misses[i], loaded.image);
          co_await cutter.Copy();
          slowest = std::max(slowest, loaded.from);
          co_return Status();
        }));
  }
  if (!request.guess()) waits_.Add(Now() - began);
  answer.message.set_lo(Raw(std::max(cutter.lo(), LeastLo(plan))));
  answer.message.set_tier(Raw(slowest));
  if (answer.late.size == 0) answer.cells = cutter.Finish();
  cutter.Describe(answer.message);
  co_return Status();
}

Task<bool> ReadService::Unchanged(const ReadPlan& plan, Version known_lo) {
  Version lo = LeastLo(plan);
  for (const Cut& cut : plan.selected.cuts) {
    const auto version = co_await images_.VersionOf(plan.layout, cut.chunk, plan.moment);
    if (!version.ok()) co_return false;
    lo = std::max(lo, *version);
  }
  // The client may have had them with other chunks, which were newer.
  co_return lo <= known_lo&& known_lo <= plan.moment.at;
}

}  // namespace upwell
