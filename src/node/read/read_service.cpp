#include "node/read/read_service.h"

#include "base/sabotage.h"

namespace upwell {
namespace {

constexpr int kMaxHelpRounds = 3;
constexpr std::int64_t kMinRedirectedBytes = 16 * kKiB;
// A node sends readers away once the answers for this part of a crowd have yet to leave.
constexpr std::uint32_t kBacklogDivisor = 3;
// A larger request is a scan, which is spread over many nodes as it is.
constexpr std::size_t kMaxCrowdedCuts = 64;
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

}  // namespace

ReadService::ReadService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                         Counters& counters, Barriers& barriers, SecondClock& clock,
                         MemoryCache& memory, Images& images, ImageService& service, HotImages& hot,
                         ReadAdmission& admission, GuessService& guesses)
    : log_(log),
      options_(options),
      runtime_(runtime),
      barriers_(barriers),
      clock_(clock),
      memory_(memory),
      images_(images),
      service_(service),
      hot_(hot),
      admission_(admission),
      guesses_(guesses),
      crowds_(options.least_crowd),
      requests_(counters["read_requests"]),
      reads_(counters["reads"]),
      reads_by_tier_{&counters["reads_ready"], &counters["reads_disk"], &counters["reads_archive"]},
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
  bool helping = false;
  std::optional<MonotonicTime> reading;
  auto plan = co_await PlanFreshly(request, call, helping, reading);
  UPWELL_CO_TRY(plan);
  const Result<bool> has_weights = projector_.Plan(request, *plan);
  UPWELL_CO_TRY(has_weights);
  ReadAnswer answer;
  answer.message.set_lacks_weights(!*has_weights);
  if (!*has_weights) co_return answer;
  answer.message.set_map_version(Raw(log_.state().map_version));
  if (MaySpread(*plan)) {
    if (!request.guess()) AdviseByBurst(request, *plan, answer.message);
    if (!helping) {
      const ChunkKey& chunk = plan->selected.cuts.front().chunk;
      AdviseByLoad(chunk, service_.NoteLoad(*plan->layout, chunk, ReaderId{request.reader()}),
                   answer.message);
    }
  }
  if (answer.message.redirect()) co_return answer;
  advice_.Note(*plan->layout, plan->selected.cuts, Now());
  const Version last_freed = log_.state().last_freed;
  UPWELL_CO_TRY(co_await (helping ? Help(request, *plan, answer)
                                  : Serve(request, *plan, call.deadline, answer)));
  if (answer.message.busy()) co_return answer;
  // An image that was built after a drop may have anything in the cells that were dropped.
  if (log_.state().last_freed != last_freed && !Sabotaged("skip-recheck") &&
      !Sabotaged("cache-forgotten-state")) {
    UPWELL_CO_TRY(PlanRead(log_.state(), request));
  }
  if (request.guess()) {
    co_await guesses_.Vouch(request, call, *plan, answer);
  } else if (!answer.message.unchanged()) {
    ++reads_;
    ++*reads_by_tier_.at(answer.message.tier());
  }
  if (reading) clock_.Sign(request, *reading, answer.message);
  co_return answer;
}

// A refusal also takes a barrier, since this node may only be behind.
Task<Result<ReadPlan>> ReadService::PlanFreshly(const pb::ReadRequest& request, const Call& call,
                                                bool& helping,
                                                std::optional<MonotonicTime>& reading) {
  // Old versions never change, but a user's rights do, and a guess renews a lease on other cells.
  const bool timeless =
      request.at() != 0 && !request.guess() && call.from->account.grant == Version{};
  reading = clock_.ReadingIn(request);
  for (bool passed_barrier = Sabotaged("skip-barrier");;) {
    auto plan = PlanRead(log_.state(), request);
    Status status = plan.status();
    bool fresh = plan.ok();
    if (plan.ok()) {
      const auto& cuts = plan->selected.cuts;
      const auto owned = [&](const Cut& cut) {
        return log_.Owns(plan->layout->ShardOf(cut.chunk));
      };
      helping = request.spread() != 0 && !plan->moment.pinned && !std::ranges::all_of(cuts, owned);
      // A helper's own state need only be fresh as to the catalog.
      if (helping) fresh = barriers_.HasLease();
      for (std::size_t i = 0; !helping && i < cuts.size() && status.ok(); ++i) {
        status = service_.CheckServing(*plan->layout, cuts[i].chunk);
        fresh = fresh &&
                (request.at() != 0 || plan->moment.pinned || service_.HasFastPath(cuts[i].chunk));
      }
    }
    if (status.ok() && (passed_barrier || (fresh && (reading || timeless)))) co_return plan;
    if (passed_barrier) co_return status;
    if (status.ok() && fresh) {
      const auto checked = co_await clock_.Check();
      UPWELL_CO_TRY(checked);
      reading = *checked;
      continue;
    }
    ++barrier_reads_;
    reading = Now();
    UPWELL_CO_TRY(co_await barriers_.Pass());
    passed_barrier = true;
  }
}

Task<Status> ReadService::Serve(const pb::ReadRequest& request, const ReadPlan& plan,
                                MonotonicTime deadline, ReadAnswer& answer) {
  answer.message.set_hi(Raw(plan.moment.at));
  if (request.has_cells() && co_await Unchanged(plan, Version{request.known_lo()})) {
    answer.message.set_unchanged(true);
    answer.message.set_lo(request.known_lo());
    co_return Status();
  }
  const MonotonicTime began = Now();
  std::vector<ChunkKey> chunks(plan.selected.cuts.size());
  std::ranges::transform(plan.selected.cuts, chunks.begin(), &Cut::chunk);
  const auto ticket =
      co_await admission_.Admit(plan.layout, chunks, plan.moment,
                                plan.selected.bytes + WaitingBytes(images_, plan), deadline);
  if (!ticket) {
    answer.message.set_busy(true);
    co_return Status();
  }
  answer.keep = ticket;
  CellCutter cutter(runtime_, plan);
  std::vector<std::size_t> misses;
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    if (const Image* image = images_.Peek(*plan.layout, chunks[i], plan.moment.at)) {
      cutter.Take(i, *image);
      memory_.NoteRead(chunks[i]);
    } else {
      misses.push_back(i);
    }
  }
  // Choosing a victim for each of a million small chunks would take far longer than reading them.
  const bool passes_by = request.scan() && plan.layout->chunk_bytes() <= kMaxUncountedChunkBytes &&
                         memory_.used_bytes() > options_.memory_bytes / 2;
  if (!passes_by)
    service_.Learn(plan.layout, std::move(chunks), ReaderId{request.reader()}, request.hint());
  co_await cutter.Copy();
  Tier slowest = Tier::kMemory;
  if (!misses.empty()) {
    UPWELL_CO_TRY(co_await ForEach(
        misses.size(), ImageService::kLoadsAtOnce, [&](std::size_t i) -> Task<Status> {
          const auto use = passes_by && !ticket->IsCold(misses[i])
                               ? std::nullopt
                               : std::optional(MemoryUse::kLoads);
          const auto loaded = co_await service_.Load(
              plan.layout, plan.selected.cuts[misses[i]].chunk, plan.moment, use);
          UPWELL_CO_TRY(loaded);
          ticket->NoteLoaded(misses[i]);
          cutter.Take(misses[i], loaded->image);
          co_await cutter.Copy();
          slowest = std::max(slowest, loaded->from);
          co_return Status();
        }));
  }
  if (!request.guess()) waits_.Add(Now() - began);
  Finish(std::move(cutter), slowest, answer);
  co_return Status();
}

// Each chunk is checked on its own, so the helper does for them what a client does for its nodes:
// it asks again about those that were checked before the newest one's version.
Task<Status> ReadService::Help(const pb::ReadRequest& request, const ReadPlan& plan,
                               ReadAnswer& answer) {
  const auto& cuts = plan.selected.cuts;
  std::vector<std::optional<HotImages::Checked>> checked(cuts.size());
  Version lo{};
  Version hi{};
  Tier slowest = Tier::kMemory;
  const Version at{request.at()};
  for (int round = 0; round == 0 || hi < lo; ++round) {
    if (round == kMaxHelpRounds) co_return Error(Code::kVersionGone, "the chunks keep changing");
    const Version not_before = std::max(lo, at);
    UPWELL_CO_TRY(co_await ForEach(cuts.size(), cuts.size(), [&](std::size_t i) -> Task<Status> {
      if (checked[i] && checked[i]->at >= not_before) co_return Status();
      auto copy = co_await hot_.Check(plan.layout, cuts[i].chunk, not_before,
                                      {ReaderId{request.reader()}, request.hint()});
      UPWELL_CO_TRY(copy);
      lo = std::max(lo, copy->image.version);
      slowest = std::max(slowest, copy->tier);
      checked[i] = *std::move(copy);
      co_return Status();
    }));
    hi = (*std::ranges::min_element(checked, {}, [](const auto& copy) { return copy->at; }))->at;
  }
  if (at != Version{} && lo > at)
    co_return Error(Code::kVersionGone, "a helper has only the newest version");
  answer.message.set_hi(Raw(hi));
  AdviseByLoad(cuts.front().chunk, checked.front()->crowd, answer.message);
  if (request.has_cells() && lo == Version{request.known_lo()}) {
    answer.message.set_unchanged(true);
    answer.message.set_lo(Raw(lo));
    co_return Status();
  }
  answer.keep = std::make_shared<Semaphore::Permit>(
      co_await memory_.Reserve(MemoryUse::kReplies, plan.selected.bytes));
  CellCutter cutter(runtime_, plan);
  for (std::size_t i = 0; i < cuts.size(); ++i) cutter.Take(i, checked[i]->image);
  co_await cutter.Copy();
  ++helped_reads_;
  Finish(std::move(cutter), slowest, answer);
  co_return Status();
}

Task<bool> ReadService::Unchanged(const ReadPlan& plan, Version known_lo) {
  Version lo{};
  for (const Cut& cut : plan.selected.cuts) {
    const auto version = co_await images_.VersionOf(plan.layout, cut.chunk, plan.moment);
    if (!version.ok()) co_return false;
    lo = std::max(lo, *version);
  }
  // The client may have had them with other chunks, which were newer.
  co_return lo <= known_lo&& known_lo <= plan.moment.at;
}

void ReadService::Finish(CellCutter cutter, Tier slowest, ReadAnswer& answer) {
  answer.message.set_lo(Raw(cutter.lo()));
  answer.message.set_tier(Raw(slowest));
  answer.cells = std::move(cutter).Finish();
}

bool ReadService::MaySpread(const ReadPlan& plan) const {
  const auto& cuts = plan.selected.cuts;
  return options_.helper_nodes && !plan.moment.pinned && !cuts.empty() &&
         cuts.size() <= kMaxCrowdedCuts &&
         plan.layout->chunk_bytes() <= memory_.share_bytes(MemoryUse::kHelping) / 2;
}

void ReadService::AdviseByLoad(const ChunkKey& chunk, LoadWatch::Crowd crowd,
                               pb::ReadResponse& response) {
  const std::uint32_t spread = crowds_.NoteLoad(chunk, crowd, Now());
  response.set_spread(std::max(response.spread(), spread));
}

void ReadService::AdviseByBurst(const pb::ReadRequest& request, const ReadPlan& plan,
                                pb::ReadResponse& response) {
  const auto& cuts = plan.selected.cuts;
  const MonotonicTime now = Now();
  std::uint32_t spread = 0;
  bool crowded = false;
  for (const Cut& cut : cuts) {
    const auto advice = crowds_.Note(cut.chunk, ReaderId{request.reader()}, request.spread(), now);
    spread = std::max(spread, advice.spread);
    crowded = crowded || advice.crowded_now;
  }
  response.set_spread(std::min<std::uint32_t>(spread, log_.state().members.size()));
  // While answers leave as fast as they are made, a detour would only delay this one.
  const bool backed_up = memory_.held_bytes(MemoryUse::kReplies) >=
                         std::min(plan.selected.bytes * (options_.least_crowd / kBacklogDivisor),
                                  memory_.share_bytes(MemoryUse::kReplies) / 2);
  // Sending a few cells costs no more than sending the reader away.
  response.set_redirect(crowded && backed_up && request.may_redirect() &&
                        plan.selected.bytes >=
                            std::min(kMinRedirectedBytes, plan.layout->chunk_bytes() / 2));
}

}  // namespace upwell
