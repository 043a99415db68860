#include "client/ahead/read_ahead.h"

#include "base/limits.h"
#include "base/sabotage.h"
#include "client/ahead/ahead_tender.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/layout_read.h"
#include "client/read/read.h"
#include "client/read/routing.h"
#include "client/write/change.h"
#include "grid/copy.h"
#include "grid/spec.h"
#include "log/breadth.h"

namespace upwell {
namespace {

using Fate = AheadQueue::Spent::Fate;
using Footing = GuessRecord::Footing;

// Declaring more is refused.
constexpr std::size_t kMaxDeclaredBoxes = 250'000;
constexpr Duration kCompetitionMemory = 100ms;
// A part of a slice is copied out by the thread that asks, which may hold Python's lock.
constexpr std::int64_t kMaxPartBytes = 2 * kMiB;
constexpr std::int64_t kMaxRestReads = 1024;
constexpr std::int64_t kMaxOverloadedRestReads = 16;

std::shared_ptr<AheadState> NewState(std::shared_ptr<Reader> handle, ReadAhead::Kind kind,
                                     std::unique_ptr<Fetcher> fetcher) {
  const bool declared = kind == ReadAhead::Kind::kDeclared;
  auto reader = declared ? handle->Sibling() : handle;
  auto state =
      std::make_shared<AheadState>(std::move(fetcher), std::move(handle), std::move(reader));
  state->With([&](AheadQueue& queue) { queue.declared = declared; });
  return state;
}

FreshShape NeededBy(const ReadOptions& options) {
  if (options.shape_version == 0) return FreshShape::kNone;
  return options.any_steps ? FreshShape::kAllButSteps : FreshShape::kAll;
}

std::shared_ptr<std::byte> CopyOfPart(const Box& part, const Box& whole, const std::byte* cells,
                                      const Layout& layout) {
  const auto copy = std::make_shared_for_overwrite<std::max_align_t[]>(
      BytesOf(layout, part) / sizeof(std::max_align_t) + 1);
  const std::shared_ptr<std::byte> bytes(copy, reinterpret_cast<std::byte*>(copy.get()));
  CopyCells(part, whole, cells, part, bytes.get(), layout.cell_bytes());
  return bytes;
}

// After a hit, the guesses go on. Gives the footing of the one that it has proved right.
std::optional<Footing> NoteHit(AheadQueue& queue) {
  if (queue.declared) return std::nullopt;
  return std::exchange(queue.unscored, GuessRecord::FootingOf(queue.reads, queue.hits_in_a_row));
}

}  // namespace

ReadInfo Deliver(StreamBlock block, std::span<std::byte> out, const ReadOptions& options) {
  if (options.hand_over != nullptr) {
    *options.hand_over = std::move(block.cells);
  } else {
    std::copy_n(block.cells.get(), out.size(), out.data());
  }
  return block.info;
}

// A read that was not already there, until it ends or is cancelled.
class ReadAhead::Waiting {
 public:
  explicit Waiting(std::shared_ptr<AheadState> state)
      : state_(std::move(state)), commons_(state_->fetcher->commons()) {
    if (commons_.waiting_readers++ == 0) return;
    state_->With([this](AheadQueue& queue) { queue.alone_from = began + kCompetitionMemory; });
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    --commons_.waiting_readers;
    const MonotonicTime now = Now();
    const bool wake = state_->With([&](AheadQueue& queue) {
      queue.EndRead(now);
      if (fetched) queue.NoteFetch(now - began);
      if (spent.slice) queue.spent.push_back(spent);
      const bool work = queue.Depth() > 0 || !queue.slices.empty() || !queue.spent.empty();
      return work && queue.MustWake(now);
    });
    if (wake) WakeTender(state_);
  }

  const MonotonicTime began = Now();
  bool fetched = false;  // Whether its time was that of a whole fetch.
  AheadQueue::Spent spent;

 private:
  const std::shared_ptr<AheadState> state_;
  AheadCommons& commons_;
};

ReadAhead::ReadAhead(std::shared_ptr<Reader> handle, Kind kind, std::unique_ptr<Fetcher> fetcher)
    : state_(NewState(std::move(handle), kind, std::move(fetcher))) {}

ReadAhead::~ReadAhead() {
  const bool tended = state_->With([](AheadQueue& queue) {
    queue.closed = true;
    return queue.tender != nullptr;
  });
  if (tended) WakeTender(state_);
}

Status ReadAhead::Declare(std::span<const Box> boxes, MonotonicTime now) {
  // The array may yet grow to hold a box, so its range is checked when it is taken.
  const std::vector<std::int64_t> any_shape(state_->reader->layout().rank, kMaxExtent);
  for (const Box& box : boxes) UPWELL_TRY(CheckBox(box, any_shape));
  std::vector<Box> announced;
  std::ranges::copy_if(boxes, std::back_inserter(announced), [this](const Box& box) {
    return box.cell_count() > 0 && !SuitsSecondLayout(*state_->reader, box);
  });
  const bool fits = state_->With([&](AheadQueue& queue) {
    if (queue.slices.size() + queue.unstarted.size() + boxes.size() > kMaxDeclaredBoxes)
      return false;
    if (queue.slices.empty() && queue.unstarted.empty()) queue.last_active = now;
    queue.unstarted.insert(queue.unstarted.end(), boxes.begin(), boxes.end());
    queue.unannounced.insert(queue.unannounced.end(), announced.begin(), announced.end());
    return true;
  });
  if (!fits) {
    return Error(Code::kLimitExceeded,
                 "a stream holds at most {} boxes; declare more as it goes on", kMaxDeclaredBoxes);
  }
  WakeTender(state_);
  return {};
}

// What a lease leaves open: this process may know more than the lease's node did.
bool ReadAhead::IsCurrent(const Slice& slice, const KnownArray::Facts& facts,
                          FreshShape shape) const {
  if (state_->reader->snapshot()) return true;
  if (state_->reader->array()->open_doubt() != 0 || !facts.entry.Admits(slice.box).ok())
    return false;
  return shape == FreshShape::kNone || Sabotaged("lease-covers-shape") ||
         (shape == FreshShape::kAllButSteps && slice.lease.breadth == BreadthOf(facts.entry));
}

template <typename Fits>
std::optional<ReadAhead::Block> ReadAhead::TakeIf(const Box* box, FreshShape shape,
                                                  MonotonicTime now, Fits fits) {
  const auto facts = state_->reader->array()->facts();
  std::shared_ptr<Slice> slice;
  std::optional<Footing> proved;
  Block block;
  std::string pattern;
  std::int64_t bytes = 0;
  std::optional<Box> whole;  // If the read is of a part of the slice.
  const Layout& layout = state_->reader->layout();
  bool wake = false;
  const bool taken = state_->With([&](AheadQueue& queue) {
    slice = queue.Find(box);
    if (!slice && box != nullptr) {
      slice = queue.FindHolder(*box);
      if (slice) whole = slice->box;
    }
    if (!slice) return false;
    bytes = whole ? BytesOf(layout, *box) : slice->bytes;
    if ((whole && bytes > kMaxPartBytes) || !queue.IsCurrent(*slice, now) ||
        !IsCurrent(*slice, *facts, shape) || !fits(bytes, *facts)) {
      return false;
    }
    queue.Claim(slice, whole ? *box : slice->box, now);
    queue.EndRead(now);
    proved = NoteHit(queue);
    queue.rest_reads = 1;
    block.cells = std::move(slice->cells);
    pattern = std::move(slice->pattern);
    // The tender frees the rest of it.
    queue.spent.push_back({std::move(slice), Fate::kAlreadyThere});
    wake = queue.MustWake(now);
    return true;
  });
  if (!taken) return std::nullopt;
  if (whole) block.cells = CopyOfPart(*box, *whole, block.cells.get(), layout);
  Score(proved, true);
  block.info.already_there = true;
  state_->handle->Count(block.info, {}, bytes, 0, std::move(pattern));
  if (wake) WakeTender(state_);
  return block;
}

std::optional<ReadAhead::Block> ReadAhead::TakeNow(const Box& box,
                                                   std::optional<std::int64_t> room_bytes,
                                                   const ReadOptions& options, MonotonicTime now) {
  return TakeIf(
      &box, NeededBy(options), now, [&](std::int64_t bytes, const KnownArray::Facts& facts) {
        return room_bytes.value_or(bytes) == bytes &&
               (options.shape_version == 0 || options.shape_version == facts.info.shape_version);
      });
}

std::optional<ReadAhead::Block> ReadAhead::TakeNextNow(FreshShape shape, MonotonicTime now,
                                                       std::int64_t* room_bytes) {
  return TakeIf(nullptr, shape, now, [&](std::int64_t bytes, const KnownArray::Facts& /*facts*/) {
    return room_bytes == nullptr || (*room_bytes -= bytes) >= 0;
  });
}

ReadAhead::Ticket ReadAhead::Claim(const Box& box, MonotonicTime now) {
  std::optional<Footing> proved;
  Ticket ticket = state_->With([&](AheadQueue& queue) {
    const std::shared_ptr<Slice> slice = queue.Find(&box);
    if (!slice) return Ticket{};
    queue.Claim(slice, box, now);
    proved = NoteHit(queue);
    return Ticket{slice, slice->fetching, true};
  });
  Score(proved, true);
  return ticket;
}

Result<ReadAhead::Ticket> ReadAhead::ClaimNext(MonotonicTime now) {
  return state_->With([&](AheadQueue& queue) -> Result<Ticket> {
    std::shared_ptr<Slice> slice = queue.Find(nullptr);
    const bool started = slice != nullptr;
    if (!started) {
      if (queue.unstarted.empty())
        return Status(Code::kInvalidArgument, "the stream has no box left; declare more first");
      slice = std::make_shared<Slice>();
      slice->box = queue.unstarted.front();
      slice->bytes = BytesOf(state_->reader->layout(), slice->box);
      queue.unstarted.pop_front();
    }
    queue.Claim(slice, slice->box, now);
    return Ticket{slice, slice->fetching, started};
  });
}

Task<Result<ReadAhead::Block>> ReadAhead::Take(Client& client, Ticket ticket, FreshShape shape) {
  Slice& slice = *ticket.slice;
  Waiting waiting(state_);
  if (ticket.started) waiting.spent = {ticket.slice, Fate::kDropped};
  if (ticket.needs_fetcher) {
    // The reader has caught up, so the next fetches are overdue.
    if (state_->With([&](AheadQueue& queue) { return queue.MustWake(waiting.began); }))
      WakeTender(state_);
    while (slice.fetching) co_await slice.fetched.Wait();
  } else if (slice.buffer) {
    slice.buffer->slowest = Tier::kMemory;
  }
  const auto facts = state_->reader->array()->facts();
  const bool current = state_->With([&](AheadQueue& queue) {
    return queue.IsCurrent(slice, Now()) && IsCurrent(slice, *facts, shape);
  });
  Fate fate = current && !ticket.needs_fetcher ? Fate::kAlreadyThere : Fate::kAwaited;
  if (!current && !(slice.buffer && Sabotaged("skip-asking"))) {
    const bool had_cells =
        slice.buffer &&
        std::ranges::all_of(slice.buffer->shares, [](auto& share) { return share.history.held; });
    // A guess that was refused, or that arrived after its lease, has only doubled the nodes' work.
    const bool overloaded =
        ticket.started && (!slice.buffer || (ticket.needs_fetcher && slice.lease.epoch != 0));
    const Hint hint = slice.buffer ? Hint{} : state_->InformModel(Now());
    if (!ticket.started) slice.pattern = state_->reader->Pattern();
    UPWELL_CO_TRY(co_await Refresh(client, slice, hint, shape));
    waiting.fetched = !ticket.started;
    if (had_cells && slice.buffer->received_bytes > 0) {
      fate = Fate::kChanged;
      state_->With([](AheadQueue& queue) { queue.Rest(kMaxRestReads); });
    } else if (overloaded) {
      state_->With([](AheadQueue& queue) { queue.Rest(kMaxOverloadedRestReads); });
    }
  }
  waiting.spent.fate = fate;
  const ReadInfo info{Raw(slice.buffer->slowest), fate == Fate::kAlreadyThere};
  state_->handle->Count(info, Now() - waiting.began, slice.bytes, slice.buffer->retries,
                        std::move(slice.pattern));
  co_return Block{std::move(slice.cells), info};
}

// Asks every node, so that only the cells that have changed travel. What stood in an earlier
// fetch's way may have passed.
Task<Status> ReadAhead::Refresh(Client& client, Slice& slice, const Hint& hint, FreshShape shape) {
  const Reader& reader = *state_->reader;
  const auto facts = co_await Admit(client, reader, {&slice.box, 1}, {});
  UPWELL_CO_TRY(facts);
  if (!slice.buffer) UPWELL_CO_TRY(ResetBuffer(reader.layout(), slice));
  slice.buffer->guess = 0;
  slice.buffer->received_bytes = 0;
  if (SuitsSecondLayout(reader, slice.box)) {
    UPWELL_CO_TRY(ResetBuffer(reader.layout(), slice));
    const std::span<std::byte> out(slice.cells.get(), slice.bytes);
    if (const auto read = co_await ReadSecondLayout(client, reader, {&slice.box, 1}, out, {})) {
      if (read->ok()) slice.buffer->slowest = static_cast<Tier>((*read)->tier);
      co_return read->status();
    }
  }
  // Asking at the known shape makes a node say if there is a newer one.
  const bool checks_shape = shape != FreshShape::kNone && !reader.snapshot();
  const Status status = co_await Fetch(client, reader, *slice.buffer, hint,
                                       checks_shape ? (*facts)->entry.shape_version : Version{});
  if (status.code() != Code::kShapeChanged) co_return status;
  UPWELL_CO_TRY(co_await RefreshArray(client, reader.array_id()));
  UPWELL_CO_TRY(ResetBuffer(reader.layout(), slice));
  UPWELL_CO_TRY(co_await Fetch(client, reader, *slice.buffer, hint, {}));
  slice.buffer->received_bytes = 0;
  co_return Status();
}

Task<Result<ReadInfo>> ReadAhead::Read(Client& client, Ticket ticket, Box box,
                                       std::span<std::byte> out, ReadOptions options) {
  const Version shape_version{options.shape_version};
  if (!ticket.slice) co_return co_await ReadPlainly(client, box, out, shape_version);
  const KnownArray& array = *state_->reader->array();
  const auto before = array.facts();
  const FreshShape shape = NeededBy(options);
  auto block = co_await Take(client, std::move(ticket), shape);
  UPWELL_CO_TRY(block);
  const auto after = array.facts();
  const bool only_steps_grew = options.any_steps && before->entry.shape_version == shape_version &&
                               BreadthOf(before->entry) == BreadthOf(after->entry);
  if (shape != FreshShape::kNone && after->entry.shape_version != shape_version && !only_steps_grew)
    co_return ShapeChanged(after->entry);
  UPWELL_CO_TRY(CheckRoom(after->entry, {&box, 1}, std::ssize(out)));
  co_return Deliver(*std::move(block), out, options);
}

Task<Result<ReadInfo>> ReadAhead::ReadPlainly(Client& client, const Box& box,
                                              std::span<std::byte> out, Version shape_version) {
  Reader& reader = *state_->reader;
  if (state_->fetcher->budget_bytes() == 0 || SuitsSecondLayout(reader, box))
    co_return co_await upwell::Read(client, reader, {&box, 1}, out, shape_version);
  const auto facts = reader.array()->facts();
  TellOwners(client, reader, state_->InformModel(Now()));
  const std::vector<Box> foreseen = reader.Upcoming(1, facts->entry.spec.shape);
  const bool right = !foreseen.empty() &&
                     (foreseen.front() == box || (IsPartOf(box, foreseen.front()) &&
                                                  BytesOf(reader.layout(), box) <= kMaxPartBytes));
  Waiting waiting(state_);
  std::optional<Footing> proved;
  const Footing footing = state_->With([&](AheadQueue& queue) {
    queue.BeginRead(waiting.began);
    queue.hits_in_a_row = right ? queue.hits_in_a_row + 1 : 0;
    queue.guessing = false;
    ++queue.misses;
    proved = std::exchange(queue.unscored, std::nullopt);
    return GuessRecord::FootingOf(queue.reads, queue.hits_in_a_row);
  });
  Score(proved, right);
  const auto read = co_await upwell::Read(client, reader, {&box, 1}, out, shape_version);
  UPWELL_CO_TRY(read);
  waiting.fetched = true;
  const std::vector<Box> next = reader.Upcoming(1, facts->entry.spec.shape);
  // Only a reader that has followed its model is expected to wait for the array to grow.
  if (!next.empty() && (right || facts->entry.Admits(next.front()).ok())) {
    const bool worthwhile = state_->fetcher->commons().record.WorthFetching(footing);
    state_->With([&](AheadQueue& queue) {
      queue.unscored = footing;
      queue.guessing = worthwhile;
      ++queue.misses;
    });
  }
  co_return read;
}

void ReadAhead::Score(std::optional<Footing> footing, bool right) const {
  if (footing && footing != Footing::kSure)
    state_->fetcher->commons().record.Score(*footing, right);
}

}  // namespace upwell
