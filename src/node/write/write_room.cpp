#include "node/write/write_room.h"

#include "log/state/encoding.h"
#include "node/write/arrival_order.h"

namespace upwell {
namespace {

constexpr std::int64_t kSmallWritesDivisor = 8;  // This part of the journal is theirs alone.
// A write is small if it is under the first part of the journal, or is one message under the
// second.
constexpr std::int64_t kTinyDivisor = 1024;
constexpr std::int64_t kOneMessageDivisor = 64;
// Of the largest write, so that one of low priority fits in its part of the journal.
constexpr std::int64_t kLowWriteDivisor = 3;
constexpr double kMostBloat = 2;
constexpr Duration kSilence = 4 * kWriterPulse;
constexpr Duration kWatchPeriod = 25ms;
constexpr std::size_t kMaxWrites = 65'536;

}  // namespace

WriteRoom::WriteRoom(const LogView& log, Counters& counters, Appender& appender, PieceStore& pieces)
    : log_(log), appender_(appender), pieces_(pieces), given_up_(counters["silent_writes"]) {}

Result<std::shared_ptr<void>> WriteRoom::Enter(const pb::StageRequest& request, std::int64_t bytes,
                                               std::int64_t count) {
  reserves_.NoteWriter(CurrentRequester().rank);
  std::shared_ptr<Write> write;
  if (const auto known = writes_.find(IdOf(request)); known != writes_.end()) {
    write = known->second;
  } else {
    const std::int64_t total = std::max(request.total_bytes(), bytes);
    const std::int64_t divisor = total == bytes ? kOneMessageDivisor : kTinyDivisor;
    const std::int64_t needed = RoomFor(total, std::max(request.total_pieces(), count));
    if (!request.may_give_way()) return {nullptr};
    if (needed <= pieces_.capacity_bytes() / divisor) {
      UPWELL_TRY(CheckReserves(bytes, count));
      return {nullptr};
    }
    Expect(total);
    auto room = RoomOfRequester().TryAcquire(needed);
    if (!room) return NoteFull();
    write = Add(IdOf(request), request.prepared());
    write->room = std::move(room);
  }
  ++write->calls;
  return std::shared_ptr<void>(write.get(),
                               [this, write, bytes, count, &clock = Scheduler::Current()](void*) {
                                 --write->calls;
                                 write->heard_at = clock.Now();
                                 Measure();
                                 if (write->room) write->room->GiveBack(RoomFor(bytes, count));
                               });
}

// It does not wait for room, since its message holds memory that a higher rank may need.
Status WriteRoom::CheckReserves(std::int64_t bytes, std::int64_t count) {
  const std::int64_t left = BytesLeftBy(CurrentRequester().rank);
  if (left == 0) return {};
  Measure();
  const std::int64_t kept = pieces_.capacity_bytes() / kSmallWritesDivisor;
  return RoomFor(bytes, count) + left <= free_bytes_ + kept ? Status() : NoteFull();
}

bool WriteRoom::IsConfined(Rank rank) { return rank == Rank::kLow && reserves_.ExpectsHigh(); }

std::int64_t WriteRoom::most_bytes_per_write() {
  return pieces_.most_bytes_per_write() /
         (IsConfined(CurrentRequester().rank) ? kLowWriteDivisor : 1);
}

void WriteRoom::Expect(std::int64_t bytes) {
  pieces_.Expect(bytes * (IsConfined(CurrentRequester().rank) ? kLowWriteDivisor : 1));
  Measure();
}

Semaphore& WriteRoom::RoomOfRequester() { return lanes_.at(Raw(CurrentRequester().rank)).room; }

std::int64_t WriteRoom::BytesLeftBy(Rank rank) {
  return static_cast<std::int64_t>(reserves_.PartLeftBy(rank) *
                                   static_cast<double>(pieces_.capacity_bytes()));
}

Status WriteRoom::NoteFull() {
  const Rank rank = CurrentRequester().rank;
  const bool leaves_some = BytesLeftBy(rank) > 0;
  return Error(Code::kNoSpace, "{}{}", pieces_.NoteFull(rank).message(),
               leaves_some ? ", but for a reserve for higher priorities" : "");
}

std::int64_t WriteRoom::RoomFor(std::int64_t bytes, std::int64_t count) const {
  return std::max(bytes, count * (pieces_.capacity_bytes() / pieces_.capacity_count()));
}

std::int64_t WriteRoom::untouchable_bytes() const {
  return pieces_.capacity_bytes() / kSmallWritesDivisor / 2;
}

Answered<ReserveMethod> WriteRoom::Reserve(const pb::ReserveRequest& request) {
  Answer<pb::ReserveResponse> answer;
  const auto known = writes_.find(IdOf(request));
  std::shared_ptr<Write> write = known == writes_.end() ? nullptr : known->second;
  if (write) write->heard_at = Now();
  // What can never fit is refused when it is staged.
  if (request.total_bytes() <= 0 || request.total_bytes() > most_bytes_per_write() ||
      request.total_pieces() < 0 || request.total_pieces() > most_pieces_per_write() ||
      writes_.size() >= kMaxWrites) {
    co_return answer;
  }
  Expect(request.total_bytes());
  if (!write) {
    write = Add(IdOf(request), request.prepared());
    write->queueing.Spawn(Queue(*write, RoomFor(request.total_bytes(), request.total_pieces())));
  }
  const std::uint64_t gains = gains_;
  if (!write->room) co_await write->granted.Wait(Now() + kReserveWait);
  if (!write->room) answer.message.set_obstacle(NoteFull().message());
  answer.message.set_moved(gains_ != gains || pieces_.IsRoomComing());
  co_return answer;
}

std::shared_ptr<WriteRoom::Write> WriteRoom::Add(WriteId id, bool prepared) {
  auto write = std::make_shared<Write>();
  write->prepared = prepared;
  write->heard_at = Now();
  writes_.emplace(id, write);
  if (watching_.size() == 0) watching_.Spawn(Watch());
  return write;
}

Task<> WriteRoom::Queue(Write& write, std::int64_t bytes) {
  write.room = co_await InArrivalOrder(RoomOfRequester().Acquire(bytes));
  write.granted.NotifyAll();
}

void WriteRoom::Measure() {
  const std::int64_t kept = pieces_.capacity_bytes() / kSmallWritesDivisor;
  // A journal that is nearly empty still has segments that are partly freed. No wait would free
  // them.
  const std::int64_t held = pieces_.held_bytes();
  const Journal& journal = pieces_.journal();
  const std::int64_t used =
      held < kept / 2 ? held : journal.used_bytes() - journal.unwritten_bytes();
  // The parts of one commit would wait for each other, so they count only once it is made.
  const std::int64_t count = pieces_.held_count() - held_parts_.piece_count();
  const std::int64_t free =
      pieces_.capacity_bytes() - kept - RoomFor(used, count) - pieces_.WithheldBytes();
  if (free > std::exchange(free_bytes_, free)) ++gains_;
  // Pieces take more than their cells. The first write is spared the guess, or it might never fit.
  if (held >= kept / 2) bloat_ = std::clamp(static_cast<double>(used) / held, 1.0, kMostBloat);
  const auto granted = [](const Lane& lane) { return lane.room.held() - 1; };
  bool higher_waits = false;
  for (std::uint8_t rank = 0; rank < kRanks; ++rank) {
    Lane& lane = lanes_.at(rank);
    std::int64_t all = 0;
    for (const Lane& one : lanes_) all += granted(one);
    const bool first = held < kept / 2 && all == 0;
    const std::int64_t own =
        free - (first && !IsConfined(Rank{rank}) ? 0 : BytesLeftBy(Rank{rank}));
    const std::int64_t room = first ? own : static_cast<std::int64_t>(own / bloat_);
    lane.room.SetCapacity(higher_waits ? 0 : room - (all - granted(lane)));
    higher_waits |= lane.room.contended();
  }
}

Task<> WriteRoom::Watch() {
  Scope giving_up;
  while (!writes_.empty()) {
    co_await Sleep(kWatchPeriod);
    Measure();
    std::erase_if(writes_, [this](const auto& entry) {
      const auto& [id, write] = entry;
      const bool silent = write->calls == 0 && Now() - write->heard_at > kSilence;
      return log_.machine().Decided(id) ||
             (silent && (write->prepared || !pieces_.HasIntentsOf(id)));
    });
    for (std::uint8_t rank = 0; rank < kRanks; ++rank) {
      if (lanes_.at(rank).room.contended()) std::ignore = pieces_.NoteFull(Rank{rank});
    }
    if (!pieces_.Backpressure().ok() && giving_up.size() == 0) giving_up.Spawn(GiveUpSilent());
  }
}

// The log takes whichever comes first, this or the commit. A writer that was only slow starts
// again.
Task<> WriteRoom::GiveUpSilent() {
  std::vector<pb::Record> records;
  for (const auto& [id, write] : writes_) {
    if (write->calls > 0 || write->prepared || Now() - write->heard_at <= kSilence) continue;
    pb::Change& change = *records.emplace_back().mutable_change();
    SetId(id, &change);
    change.set_give_up(true);
    change.set_began(Raw(log_.state().version));
    write->heard_at = Now();  // So that the log has time to answer.
  }
  given_up_ += std::ssize(records);
  if (!records.empty()) std::ignore = co_await appender_.Propose(std::move(records));
}

}  // namespace upwell
