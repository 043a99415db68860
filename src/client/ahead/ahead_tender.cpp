#include "client/ahead/ahead_tender.h"

#include <absl/cleanup/cleanup.h>

#include <bit>
#include <cmath>
#include <cstdlib>
#include <list>

#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/layout_read.h"
#include "client/read/read.h"
#include "client/read/routing.h"
#include "wire/ahead_methods.h"

namespace upwell {
namespace {

using Fate = AheadQueue::Spent::Fate;

constexpr Duration kRenewalLead = 120ms;
// A lease may be refused for a moment, as while a write is under way, or for good.
constexpr Duration kShortestRenewalPause = 20ms;
constexpr Duration kLongestRenewalPause = 5s;
constexpr Duration kConfirmLimit = 5s;
constexpr Duration kBudgetPoll = 4ms;
// A reader that may only have wanted one large box should not pay for a second.
constexpr std::int64_t kMaxUnsureBytes = 8 * kMiB;

// What one node sent of a slice, and how to ask it whether that still holds.
struct Source {
  NodeId node{};
  pb::ReadRequest request;
  std::int64_t bytes = 0;
};

// The fetcher's own record of a slice, which stays its own after the claim.
struct Kept {
  std::shared_ptr<Slice> slice;
  std::uint64_t number = 0;
  std::vector<Source> sources;
  std::int64_t received_bytes = 0;
  Scope keeping;
};

}  // namespace

struct AheadQueue::Tender {
  Tender(Client& fetcher, const AheadState& shared)
      : client(fetcher), state(shared), budget(shared.fetcher->commons().budget) {}

  static Task<> Run(std::shared_ptr<Tender> self, std::shared_ptr<AheadState> keep_alive);
  MonotonicTime Look();
  void Report(const Hint& hint);
  std::vector<Box> Foresee(std::size_t count, std::int64_t hits_in_a_row);
  MonotonicTime StartDue(std::span<const Box> guesses, std::int64_t reads, std::int64_t misses);
  MonotonicTime NextBeat(MonotonicTime after, Duration longest) const;
  Task<> AwaitGrowth(std::int64_t step);

  Task<> Keep(Kept& kept);
  Task<Status> Fill(Kept& kept);
  Task<Result<std::optional<CellLease>>> Confirm(Kept& kept, bool await_writes);

  Client& client;
  const AheadState& state;
  AheadBudget& budget;
  Signal woken;
  bool running = false;
  std::list<Kept> held;
  Scope growth;
};

Hint AheadState::InformModel(MonotonicTime now) const {
  std::vector<Box> unannounced;
  std::vector<AheadQueue::Unheard> unheard;
  With([&](AheadQueue& ahead) {
    unannounced.swap(ahead.unannounced);
    unheard.assign(ahead.unheard.begin(), ahead.unheard.end());
    ahead.unheard.clear();  // It keeps its memory, so that a reader need not allocate.
  });
  Hint hint = unannounced.empty() ? Hint{} : reader->Declare(unannounced, now);
  const auto facts = reader->array()->facts();
  for (const auto& [box, began] : unheard) {
    if (!facts->entry.Admits(box).ok()) continue;
    Hint newer = reader->BeforeRead(box, facts->entry.spec.shape, began);
    reader->AfterRead(Tier::kMemory, {}, began);
    newer.also_tell.insert(newer.also_tell.end(), hint.also_tell.begin(), hint.also_tell.end());
    hint = std::move(newer);
  }
  return hint;
}

void WakeTender(const std::shared_ptr<AheadState>& state) {
  state->fetcher->Post([state](Client& client) {
    const auto tender = state->With([&](AheadQueue& queue) {
      if (!queue.tender) queue.tender = std::make_shared<AheadQueue::Tender>(client, *state);
      queue.epoch = client.leases().epoch();
      return queue.tender;
    });
    tender->woken.NotifyAll();
    if (std::exchange(tender->running, true)) return;
    client.Spawn(OnBehalfOf({.guess = true}, AheadQueue::Tender::Run(tender, state)));
  });
}

Status ResetBuffer(const Layout& layout, Slice& slice) {
  if (!slice.cells) {
    auto* cells = static_cast<std::byte*>(std::malloc(std::max<std::size_t>(slice.bytes, 1)));
    if (cells == nullptr) {
      return Error(Code::kLimitExceeded, "no memory for a block of {} bytes; read smaller boxes",
                   slice.bytes);
    }
    slice.cells.reset(cells, std::free);
  }
  slice.buffer.emplace(layout, std::span(&slice.box, 1), slice.cells.get());
  return {};
}

Task<> AheadQueue::Tender::Run(std::shared_ptr<Tender> self,
                               [[maybe_unused]] std::shared_ptr<AheadState> keep_alive) {
  const absl::Cleanup ended = [&] {
    for (; !self->held.empty(); self->held.pop_front())
      self->budget.GiveBack(self->held.front().slice->bytes);
    self->budget.StopWaiting(self.get());
    self->growth.Cancel();
    self->running = false;
  };
  for (;;) {
    const MonotonicTime next = self->Look();
    if (next == kNever && self->held.empty()) co_return;
    co_await self->woken.Wait(next);
  }
}

// Gives the time of the next look.
MonotonicTime AheadQueue::Tender::Look() {
  const MonotonicTime now = Now();
  std::size_t depth = 0;
  std::int64_t reads = 0;
  std::int64_t misses = 0;
  std::int64_t hits_in_a_row = 0;
  bool withdraw = false;
  std::optional<GuessRecord::Footing> failed;
  state.With([&](AheadQueue& queue) {
    queue.tender_looks_at = kNever;  // From here on, a read has to wake it again.
    if (queue.closed || (!queue.declared && now >= queue.PatientUntil())) {
      while (!queue.slices.empty()) queue.Drop(0);
      queue.unstarted.clear();
      queue.guessing = false;
      failed = std::exchange(queue.unscored, std::nullopt);
      withdraw = queue.declared;
    }
    depth = queue.declared ? 0 : queue.Depth();
    reads = queue.reads;
    misses = queue.misses;
    hits_in_a_row = queue.hits_in_a_row;
  });
  if (failed) state.fetcher->commons().record.Score(*failed, false);
  const Hint hint = withdraw ? state.reader->Declare({}, now) : state.InformModel(now);
  const MonotonicTime next = StartDue(Foresee(depth, hits_in_a_row), reads, misses);
  Report(hint);
  return next;
}

// Each node that sent a slice hears of its read as if it had served it.
void AheadQueue::Tender::Report(const Hint& hint) {
  const auto spent = state.With([](AheadQueue& queue) {
    std::vector<Spent> taken(queue.spent.begin(), queue.spent.end());
    queue.spent.clear();
    return taken;
  });
  std::map<NodeId, pb::SpentRequest> reports;
  for (const auto& [slice, fate] : spent) {
    const auto kept = std::ranges::find(held, slice, &Kept::slice);
    if (kept == held.end()) continue;
    const bool used = fate == Fate::kAlreadyThere || fate == Fate::kAwaited;
    const double used_share = used && slice->bytes > 0 ? static_cast<double>(slice->read_bytes) /
                                                             static_cast<double>(slice->bytes)
                                                       : 0;
    std::int64_t vain_bytes = kept->received_bytes;
    for (const Source& source : kept->sources) {
      pb::SpentRequest::Slice& report = *reports[source.node].add_slices();
      report.set_number(kept->number);
      *report.mutable_selections() = source.request.selections();
      report.set_used_bytes(std::llround(used_share * static_cast<double>(source.bytes)));
      report.set_read(used && source.bytes > 0);
      report.set_already_there(fate == Fate::kAlreadyThere && &source == kept->sources.data());
      vain_bytes -= report.used_bytes();
    }
    state.handle->CountAhead(0, vain_bytes);
    budget.GiveBack(slice->bytes);
    held.erase(kept);
  }
  const auto map = client.view().map();
  std::vector<NodeId> told;
  for (auto& [node, report] : reports) {
    report.set_array(Raw(state.reader->array_id()));
    if (state.reader->snapshot()) report.set_snapshot(state.reader->snapshot()->name);
    report.set_holder(client.leases().id());
    report.set_reader(Raw(state.reader->id(client)));
    report.set_hint(hint.payload);
    if (const auto* listed = map->Find(node))
      client.caller().Tell<SpentMethod>(listed->address(), report);
    told.push_back(node);
  }
  TellOwners(client, *state.reader, hint, std::move(told));
}

// The model's next boxes, as far as they may be fetched.
std::vector<Box> AheadQueue::Tender::Foresee(std::size_t count, std::int64_t hits_in_a_row) {
  if (count == 0) return {};
  const Reader& reader = *state.reader;
  const auto facts = reader.array()->facts();
  const ArrayEntry& entry = facts->entry;
  std::vector<Box> boxes = reader.Upcoming(count, entry.spec.shape);
  const auto unfit = std::ranges::find_if(boxes, [&](const Box& box) {
    // A crowd must be seen by its node, and is best served by helpers.
    return !entry.Admits(box).ok() || reader.SpreadFor(box) != 0 ||
           (hits_in_a_row == 0 && BytesOf(reader.layout(), box) > kMaxUnsureBytes);
  });
  if (unfit == boxes.begin() && unfit != boxes.end() && hits_in_a_row > 0 && growth.size() == 0 &&
      !reader.snapshot() && facts->info.latest) {
    const std::int64_t last_step = boxes.front()[reader.layout().order_dim].stop - 1;
    if (last_step >= entry.spec.shape[reader.layout().order_dim])
      growth.Spawn(AwaitGrowth(last_step));
  }
  boxes.erase(unfit, boxes.end());
  return boxes;
}

// All tenders of a thread look on the same beats, so that their messages share system calls and
// packets. Each thread has a phase of its own, or a node would get all its requests at once.
MonotonicTime AheadQueue::Tender::NextBeat(MonotonicTime after, Duration longest) const {
  const std::uint64_t beat_ns = std::bit_floor(static_cast<std::uint64_t>(longest.count()));
  return after +
         Duration(beat_ns - (after.time_since_epoch().count() + client.leases().id()) % beat_ns);
}

// For a reader that follows an array as it grows.
Task<> AheadQueue::Tender::AwaitGrowth(std::int64_t step) {
  const ArrayId array = state.reader->array_id();
  const MonotonicTime until = state.With([](AheadQueue& queue) { return queue.PatientUntil(); });
  if (!(co_await AwaitStep(client, array, step, until)).ok() ||
      !(co_await RefreshArray(client, array)).ok()) {
    co_await SleepUntil(until);
  }
  woken.NotifyAll();
}

// `guesses` follow the reader's first `reads` reads. If it has gone on since, it has also woken
// the tender again, or will.
MonotonicTime AheadQueue::Tender::StartDue(std::span<const Box> guesses, std::int64_t reads,
                                           std::int64_t misses) {
  const MonotonicTime now = Now();
  const std::int64_t limit_bytes = state.fetcher->budget_bytes();
  const auto outdated = [&](const AheadQueue& queue) {
    return !queue.declared && (queue.reads != reads || queue.misses != misses);
  };
  state.With([&](AheadQueue& queue) {
    if (queue.declared || outdated(queue)) return;
    std::size_t same = 0;
    while (same < std::min(guesses.size(), queue.slices.size()) &&
           queue.slices[same]->box == guesses[same]) {
      ++same;
    }
    while (queue.slices.size() > same) queue.Drop(same);
  });
  budget.StopWaiting(this);
  MonotonicTime next = kNever;
  for (;;) {
    const auto slice = std::make_shared<Slice>();
    MonotonicTime needed;
    std::size_t boxes_left = 0;
    const bool due = state.With([&](AheadQueue& queue) {
      const std::size_t place = queue.slices.size();
      boxes_left = queue.unstarted.size();
      if (outdated(queue)) next = now;
      if (outdated(queue) || place >= queue.Depth() ||
          (queue.declared ? queue.unstarted.empty() : place >= guesses.size()) ||
          (queue.slow_fetch == Duration{} && queue.reads_under_way > 0)) {
        return false;
      }
      slice->box = queue.declared ? queue.unstarted.front() : guesses[place];
      slice->bytes = BytesOf(state.reader->layout(), slice->box);
      std::int64_t room_bytes = kMaxBytes;
      for (const auto& other : queue.slices) room_bytes -= other->bytes;
      if (slice->bytes > (place == 0 ? limit_bytes : std::min(limit_bytes, room_bytes)) ||
          limit_bytes == 0) {
        return false;
      }
      needed = queue.NeededAt(place);
      if (now < queue.FetchAt(place)) next = queue.FetchAt(place);
      return now >= queue.FetchAt(place);
    });
    if (!due) break;
    if (!budget.Take(this, slice->bytes, needed, limit_bytes)) {
      next = state.With([&](AheadQueue& queue) {
        return now < queue.PatientUntil() ? NextBeat(now, std::max(kBudgetPoll, queue.LookPeriod()))
                                          : kNever;
      });
      if (next == kNever) budget.StopWaiting(this);
      break;
    }
    const bool added = state.With([&](AheadQueue& queue) {
      if (outdated(queue) || queue.unstarted.size() != boxes_left ||
          (queue.declared && queue.unstarted.front() != slice->box)) {
        return false;
      }
      if (queue.declared) queue.unstarted.pop_front();
      slice->fetching = true;
      queue.slices.push_back(slice);
      return true;
    });
    if (!added) {
      budget.GiveBack(slice->bytes);
      continue;
    }
    // Once its last box has begun, a stream has none.
    if (state.reader != state.handle) slice->pattern = state.reader->Pattern();
    Kept& kept = held.emplace_back();
    kept.slice = slice;
    kept.number = client.leases().NumberSlice();
    kept.keeping.Spawn(Keep(kept));
  }
  return state.With([&](AheadQueue& queue) {
    if (now < queue.PatientUntil() &&
        (!queue.slices.empty() || queue.unscored || growth.size() > 0))
      next = std::min(next, queue.PatientUntil());
    // It looks often while a read is due, which spares the reader from waking it.
    if (const Duration period = queue.LookPeriod();
        period > Duration{} && !queue.slices.empty() && now < queue.NeededAt(3)) {
      next = std::min(next, NextBeat(std::max(now, queue.NeededAt(0)), period));
    }
    // A stream that has paused keeps its slices, and wakes the tender when it goes on.
    queue.tender_looks_at = std::min(queue.tender_looks_at, next);
    return next;
  });
}

// Fetches the slice, and then keeps it current until it is claimed.
Task<> AheadQueue::Tender::Keep(Kept& kept) {
  Slice& slice = *kept.slice;
  const auto unclaimed = [&](auto use) {
    return state.With([&](AheadQueue& queue) {
      const bool wanted = !slice.claimed && Now() < queue.PatientUntil();
      if (wanted) use();
      return wanted;
    });
  };
  do {
    const MonotonicTime began = Now();
    if (!(co_await Fill(kept)).ok()) slice.buffer.reset();
    std::optional<CellLease> lease = slice.buffer ? slice.buffer->Lease() : CellLease{};
    state.With([&](AheadQueue& queue) {
      slice.lease = *lease;
      slice.fetching = false;
      if (queue.slow_fetch == Duration{}) woken.NotifyAll();
      queue.NoteFetch(Now() - began);
    });
    slice.fetched.NotifyAll();
    const auto is = [&](pb::Written written) {
      return std::ranges::any_of(
          kept.sources, [&](const Source& source) { return source.request.written() == written; });
    };
    if (kept.sources.empty() || is(pb::WRITTEN_UNKNOWN)) co_return;
    for (Duration pause = kShortestRenewalPause; lease;) {
      const bool unwritten = is(pb::WRITTEN_NONE) || is(pb::WRITTEN_SOME);
      const MonotonicTime asked = Now();
      if (lease->epoch != 0) {
        co_await SleepUntil(std::max(lease->expiry - kRenewalLead, Now() + kShortestRenewalPause));
      } else if (!unwritten) {
        co_await Sleep(std::exchange(pause, std::min(4 * pause, kLongestRenewalPause)));
      }
      if (!unclaimed([] {})) co_return;
      auto confirmed = co_await Confirm(kept, unwritten);
      if (!confirmed.ok()) co_return;
      lease = *confirmed;
      if (lease && lease->epoch != 0 && !unclaimed([&] { slice.lease = *lease; })) co_return;
      // Each of these ends a wait for writes at once, and must not make it spin.
      if (unwritten && lease) co_await SleepUntil(asked + kRenewalLead);
    }
  } while (unclaimed([&] { slice.fetching = true; }));
}

Task<Status> AheadQueue::Tender::Fill(Kept& kept) {
  Slice& slice = *kept.slice;
  const Reader& reader = *state.reader;
  kept.sources.clear();
  UPWELL_CO_TRY(reader.array()->facts()->entry.Admits(slice.box));
  if (SuitsSecondLayout(reader, slice.box))
    co_return Status(Code::kCancelled, "its reader will take it from a second layout");
  if (!slice.buffer) UPWELL_CO_TRY(ResetBuffer(reader.layout(), slice));
  ReadBuffer& buffer = *slice.buffer;
  buffer.guess = kept.number;
  buffer.received_bytes = 0;
  const absl::Cleanup count = [&] {
    kept.received_bytes += buffer.received_bytes;
    state.handle->CountAhead(buffer.received_bytes, 0);
  };
  UPWELL_CO_TRY(co_await Fetch(client, reader, buffer, {}, {}));
  if (buffer.advised_spread != 0) state.reader->NoteAdvice(slice.box, buffer.advised_spread);
  for (const Share& share : buffer.shares) {
    kept.sources.push_back({share.node, RequestFor(client, reader, buffer, share),
                            share.history.held ? share.parcel.bytes : 0});
  }
  co_return Status();
}

// Gives nothing if the cells have changed, and an expired lease if they have none.
Task<Result<std::optional<CellLease>>> AheadQueue::Tender::Confirm(Kept& kept, bool await_writes) {
  const auto map = client.view().map();
  std::vector<CellLease> leases;
  UPWELL_CO_TRY(co_await ForEach(
      kept.sources.size(), kept.sources.size(), [&](std::size_t i) -> Task<Status> {
        pb::ReadRequest& request = kept.sources[i].request;
        const ClusterMap::Node* node = map->Find(kept.sources[i].node);
        if (node == nullptr) co_return Status(Code::kWrongNode, "the node has left");
        request.set_has_cells(true);
        request.set_await_writes(await_writes && request.written() != pb::WRITTEN_ALL);
        client.leases().Ask(node->address(), kept.number, request);
        const MonotonicTime sent = Now();
        const auto reply = co_await client.caller().Call<ConfirmMethod>(node->address(), request,
                                                                        sent + kConfirmLimit);
        UPWELL_CO_TRY(reply);
        const pb::ReadResponse& response = reply->message;
        // Cells that were not sent may also come to count as written by being published.
        const bool all = response.written() == pb::WRITTEN_ALL;
        if (!response.unchanged() || (all && kept.sources[i].bytes == 0)) co_return Status();
        if (all) request.set_written(pb::WRITTEN_ALL);
        leases.push_back(CellLease::Of(request, sent, response));
        co_return Status();
      }));
  if (leases.size() < kept.sources.size()) co_return std::optional<CellLease>();
  co_return std::optional(CellLease::OfAll(leases));
}

}  // namespace upwell
