#include "client/stream.h"

#include <atomic>
#include <cstdlib>
#include <deque>

#include "base/limits.h"
#include "client/fetch.h"
#include "client/metadata.h"
#include "client/read.h"
#include "client/routing.h"
#include "grid/spec.h"

namespace upwell {

struct BlockStream::Slot {
  Box box;
  std::int64_t bytes = 0;

  // Under the stream's lock.
  bool claimed = false;
  std::optional<std::uint64_t> started_by;  // The fetcher's process.
  bool started_after_claim = false;

  // The fetcher's until `arrived`, then the taker's.
  std::shared_ptr<std::byte> cells;
  std::optional<ReadBuffer> buffer;  // For as long as the cells may need checking.
  Tier slowest = Tier::kMemory;
  std::int64_t retries = 0;
  std::string pattern;
  Status status;
  Signal ended;
  std::atomic<bool> arrived = false;
};

namespace {

using Slot = BlockStream::Slot;

// Fetching waits at these two limits, but one block may exceed the bytes.
constexpr std::int64_t kMaxBlocksAhead = 16;
constexpr std::int64_t kMaxBytesAhead = 32 * kMiB;
// One batch, which its taker holds besides.
constexpr std::size_t kMaxBatchBlocks = kMaxBlocksAhead / 2;
constexpr std::int64_t kMaxBatchBytes = 2 * kMiB;
// Declaring more is refused.
constexpr std::size_t kMaxDeclaredBoxes = 250'000;

// Asking at the known shape makes a node say if there is a newer one.
Task<Status> Update(Client& client, const Reader& reader, Slot& slot, const Hint& hint) {
  const Version shape =
      reader.snapshot() ? Version{} : reader.array()->facts()->entry.shape_version;
  Status status = co_await Fetch(client, reader, *slot.buffer, hint, shape);
  if (status.code() == Code::kShapeChanged) {
    UPWELL_CO_TRY(co_await RefreshArray(client, reader.array_id()));
    slot.buffer.emplace(reader.layout(), std::span(&slot.box, 1), slot.cells.get());
    status = co_await Fetch(client, reader, *slot.buffer, hint, {});
  }
  slot.slowest = slot.buffer->slowest;
  slot.retries = slot.buffer->retries;
  if (reader.snapshot()) slot.buffer.reset();
  co_return status;
}

Task<Status> Fill(Client& client, const Reader& reader, Slot& slot, const Hint& hint) {
  const std::span<const Box> box(&slot.box, 1);
  UPWELL_CO_TRY(co_await Admit(client, reader, box, {}));
  auto* cells = static_cast<std::byte*>(std::malloc(std::max<std::size_t>(slot.bytes, 1)));
  if (cells == nullptr) {
    co_return Error(Code::kLimitExceeded,
                    "no memory for a block of {} bytes; declare smaller boxes", slot.bytes);
  }
  slot.cells.reset(cells, std::free);
  slot.buffer.emplace(reader.layout(), box, cells);
  co_return co_await Update(client, reader, slot, hint);
}

Task<> FetchEarly(Client& client, std::shared_ptr<Reader> reader, std::shared_ptr<Slot> slot) {
  const MonotonicTime began = Now();
  const auto facts = reader->array()->facts();
  slot->pattern = reader->Pattern();  // Once its last box has begun, a stream has none.
  const Hint hint = slot->bytes > 0 && facts->entry.Admits(slot->box).ok()
                        ? reader->BeforeRead(slot->box, facts->entry.spec.shape, began)
                        : Hint{};
  slot->status = co_await Fill(client, *reader, *slot, hint);
  if (slot->status.ok()) reader->AfterRead(slot->slowest, Now() - began, Now());
  slot->ended.NotifyAll();
  slot->arrived = true;
}

}  // namespace

struct BlockStream::Queues {
  // Requires an unclaimed box.
  std::shared_ptr<Slot> Claim() {
    std::shared_ptr<Slot> slot = std::move(unclaimed.front());
    unclaimed.pop_front();
    slot->claimed = true;
    if (slot->started_by) {
      --blocks_ahead;
      bytes_ahead -= slot->bytes;
    }
    return slot;
  }

  // Waking the fetcher costs more than all the rest, so it is left until a quarter is free.
  bool MoreToFetch() const {
    return !unstarted.empty() && blocks_ahead <= kMaxBlocksAhead / 4 * 3 &&
           bytes_ahead <= kMaxBytesAhead / 4 * 3;
  }

  std::deque<std::shared_ptr<Slot>> unclaimed;
  std::deque<std::shared_ptr<Slot>> unstarted;
  std::vector<Box> unannounced;
  std::int64_t blocks_ahead = 0;  // Started, and not yet claimed.
  std::int64_t bytes_ahead = 0;
  bool begun = false;
  std::optional<std::uint64_t> fetching_first;  // The process that is, if any.
};

BlockStream::BlockStream(std::shared_ptr<Reader> handle)
    : handle_(std::move(handle)),
      reader_(handle_->Sibling()),
      queues_(std::make_shared<Guarded<Queues>>()) {}

Status BlockStream::Declare(std::span<const Box> boxes) {
  // The array may yet grow to hold a box, so its range is checked when it is taken.
  const std::vector<std::int64_t> any_shape(reader_->layout().rank, kMaxExtent);
  const Status too_many =
      Error(Code::kLimitExceeded, "a stream holds at most {} boxes; declare more as it goes on",
            kMaxDeclaredBoxes);
  if (boxes.size() > kMaxDeclaredBoxes) return too_many;
  std::vector<std::shared_ptr<Slot>> slots;
  for (const Box& box : boxes) {
    UPWELL_TRY(CheckBox(box, any_shape));
    slots.push_back(std::make_shared<Slot>());
    slots.back()->box = box;
    slots.back()->bytes = BytesOf(reader_->layout(), box);
  }
  return queues_->With([&](Queues& queues) -> Status {
    if (queues.unclaimed.size() + slots.size() > kMaxDeclaredBoxes) return too_many;
    queues.unclaimed.insert(queues.unclaimed.end(), slots.begin(), slots.end());
    queues.unstarted.insert(queues.unstarted.end(), slots.begin(), slots.end());
    std::ranges::copy_if(boxes, std::back_inserter(queues.unannounced),
                         [](const Box& box) { return box.cell_count() > 0; });
    return {};
  });
}

void BlockStream::FetchAhead(Client& fetcher) { FetchAhead(fetcher, reader_, queues_); }

// The first block is the one that a reader is sure to wait for, so no unclaimed one goes beside it.
void BlockStream::FetchAhead(Client& fetcher, const std::shared_ptr<Reader>& reader,
                             const std::shared_ptr<Guarded<Queues>>& shared) {
  const std::uint64_t process = fetcher.options().process;
  std::vector<Box> unannounced;
  std::vector<std::shared_ptr<Slot>> starting;
  bool first = false;
  shared->With([&](Queues& queues) {
    unannounced.swap(queues.unannounced);
    for (; !queues.unstarted.empty(); queues.unstarted.pop_front()) {
      Slot& slot = *queues.unstarted.front();
      if (!slot.claimed) {
        const bool room = queues.blocks_ahead < kMaxBlocksAhead &&
                          slot.bytes <= kMaxBytesAhead - queues.bytes_ahead;
        if (queues.fetching_first == process || (!room && queues.blocks_ahead > 0)) break;
        ++queues.blocks_ahead;
        queues.bytes_ahead += slot.bytes;
      }
      if (!std::exchange(queues.begun, true)) {
        first = true;
        queues.fetching_first = process;
      }
      slot.started_by = process;
      slot.started_after_claim = slot.claimed;
      starting.push_back(queues.unstarted.front());
    }
  });
  if (!unannounced.empty()) TellOwners(fetcher, *reader, reader->Declare(unannounced, Now()));
  for (std::shared_ptr<Slot>& slot : starting) {
    fetcher.Spawn(std::exchange(first, false) ? FetchFirst(fetcher, reader, std::move(slot), shared)
                                              : FetchEarly(fetcher, reader, std::move(slot)));
  }
}

Task<> BlockStream::FetchFirst(Client& fetcher, std::shared_ptr<Reader> reader,
                               std::shared_ptr<Slot> slot, std::weak_ptr<Guarded<Queues>> shared) {
  co_await FetchEarly(fetcher, reader, std::move(slot));
  co_await Yield();  // Its taker is woken first.
  const auto alive = shared.lock();
  if (!alive) co_return;
  alive->With([](Queues& queues) { queues.fetching_first.reset(); });
  FetchAhead(fetcher, reader, alive);
}

void BlockStream::Withdraw(Client& fetcher) {
  TellOwners(fetcher, *reader_, reader_->Declare({}, Now()));
}

Result<BlockStream::Ticket> BlockStream::Claim() {
  return queues_->With([](Queues& queues) -> Result<Ticket> {
    if (queues.unclaimed.empty()) {
      return Status(Code::kInvalidArgument, "the stream has no box left; declare more first");
    }
    const std::shared_ptr<Slot> slot = queues.Claim();
    return Ticket{slot, slot->arrived, queues.MoreToFetch()};
  });
}

bool BlockStream::IsFinal(const Slot& slot) const {
  return slot.arrived && reader_->snapshot() && slot.status.ok();
}

std::optional<BlockStream::Block> BlockStream::TakeNow(const Ticket& ticket) {
  return IsFinal(*ticket.slot) ? std::optional(Deliver(*ticket.slot, {})) : std::nullopt;
}

BlockStream::Batch BlockStream::TakeArrived() {
  Batch batch;
  std::vector<std::shared_ptr<Slot>> slots;
  queues_->With([&](Queues& queues) {
    std::int64_t room = kMaxBatchBytes;
    while (slots.size() < kMaxBatchBlocks && !queues.unclaimed.empty() &&
           IsFinal(*queues.unclaimed.front()) && (room -= queues.unclaimed.front()->bytes) >= 0) {
      slots.push_back(queues.Claim());
    }
    batch.more_to_fetch = !slots.empty() && queues.MoreToFetch();
  });
  for (const std::shared_ptr<Slot>& slot : slots) batch.blocks.push_back(Deliver(*slot, {}));
  return batch;
}

Task<Result<BlockStream::Block>> BlockStream::Take(Client& client, Ticket ticket) {
  const MonotonicTime began = Now();
  Slot* slot = ticket.slot.get();
  Slot substitute{.box = slot->box, .bytes = slot->bytes, .status = {Code::kCancelled, "forked"}};
  if (!ticket.arrived) {
    FetchAhead(client);
    // A fetch that was under way when this process forked will never end here.
    if (slot->started_by != client.options().process) {
      slot = &substitute;
    } else {
      while (!slot->arrived) co_await slot->ended.Wait();
    }
  }
  if (slot->started_after_claim) {
    UPWELL_CO_TRY(slot->status);
  } else if (!slot->status.ok()) {
    // What stood in its way then may have passed.
    UPWELL_CO_TRY(co_await Fill(client, *reader_, *slot, {}));
  } else if (!reader_->snapshot()) {
    UPWELL_CO_TRY(co_await Update(client, *reader_, *slot, {}));
  }
  co_return Deliver(*slot, Now() - began);
}

Task<Result<BlockStream::Block>> BlockStream::Next(Client& fetcher) {
  auto ticket = Claim();
  UPWELL_CO_TRY(ticket);
  FetchAhead(fetcher);
  co_return co_await Take(fetcher, *std::move(ticket));
}

BlockStream::Block BlockStream::Deliver(Slot& slot, Duration waited) {
  handle_->Count(slot.slowest, waited, slot.bytes, slot.retries, std::move(slot.pattern));
  return {std::move(slot.cells), {.tier = Raw(slot.slowest)}};
}

}  // namespace upwell
