// The slices that one reader has on their way or at hand, and when the next is due to be fetched.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/ahead/ahead_commons.h"
#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "client/read/read_buffer.h"
#include "forecast/pace.h"

namespace upwell {

// The client that fetches a reader's slices, as any thread sees it.
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  // These two are the calling process's, so they change at a fork.
  virtual std::uint64_t process() const = 0;
  virtual AheadCommons& commons() const = 0;
  // The most that the whole process may hold.
  virtual std::int64_t budget_bytes() const = 0;
  // Runs `work` on the client's runtime. If there can be none, readers fetch for themselves.
  virtual void Post(std::function<void(Client&)> work) = 0;
};

// One box that is fetched before its read.
struct Slice {
  Box box;
  std::int64_t bytes = 0;

  // Under the queue's lock.
  bool fetching = false;
  bool claimed = false;
  std::int64_t read_bytes = 0;  // Once it is claimed. Fewer than `bytes` if only a part was read.
  CellLease lease;

  // The fetcher's until `fetching` is false and `claimed` true, and then the reader's.
  std::shared_ptr<std::byte> cells;
  std::optional<ReadBuffer> buffer;  // Empty until a fetch has succeeded, and after one has failed.
  std::string pattern;               // Of a stream.
  Signal fetched;
};

// Reads no clock and does no I/O. Not thread-safe.
struct AheadQueue {
  // Fetching waits at these two limits, but one slice may exceed the bytes.
  static constexpr std::size_t kMaxSlices = 16;
  static constexpr std::int64_t kMaxBytes = 32 * kMiB;

  // A read that the reader's model has yet to hear of.
  struct Unheard {
    Box box;
    MonotonicTime began;
  };
  struct Spent {
    enum class Fate : std::uint8_t { kAlreadyThere, kAwaited, kChanged, kDropped };
    std::shared_ptr<Slice> slice;
    Fate fate = Fate::kDropped;
  };
  // The fetcher's side. See ahead_tender.h.
  struct Tender;

  // Starts over in a forked child, where no fetch will end and no recall will be heard.
  void Enter(std::uint64_t this_process);

  // The next slice of a stream, or the guess at `box`. Null if there is none.
  std::shared_ptr<Slice> Find(const Box* box) const;
  // A guess that has all the cells of `box`, and perhaps more.
  std::shared_ptr<Slice> FindHolder(const Box& box) const;
  // Whether the slice has arrived, and is known to be the newest at `now`.
  bool IsCurrent(const Slice& slice, MonotonicTime now) const;
  // For a read of `box`, which is the slice's own or a part of it.
  void Claim(const std::shared_ptr<Slice>& slice, const Box& box, MonotonicTime now);
  void Drop(std::size_t index);

  void BeginRead(MonotonicTime now);
  void EndRead(MonotonicTime now);
  void NoteFetch(Duration took);
  // Follows a guess that was of no use. Each in a row doubles the pause in guessing.
  void Rest(std::int64_t most_reads);
  // Whether the caller must wake the tender, which would otherwise look too late.
  bool MustWake(MonotonicTime now);

  // How many slices it may hold.
  std::size_t Depth() const;
  // When the slice at this place is likely to be read at the soonest, and when to fetch it.
  MonotonicTime NeededAt(std::size_t place) const;
  MonotonicTime FetchAt(std::size_t place) const;
  // After this the reader has paused or ended, and nothing is kept up for it.
  MonotonicTime PatientUntil() const;
  // How late the tender may learn of a read. Zero if the reader must wake it.
  Duration LookPeriod() const;
  bool IsHurried() const { return think.pace().known() && think.pace().interval < usual_fetch; }

  bool declared = false;
  std::uint64_t process = 0;
  std::deque<std::shared_ptr<Slice>> slices;  // In the order of their reads.
  LeaseHolder::Epoch epoch;                   // Of their leases.
  std::vector<Unheard> unheard;
  std::vector<Spent> spent;

  std::deque<Box> unstarted;  // A stream's boxes after those of `slices`.
  std::vector<Box> unannounced;

  std::int64_t reads = 0;
  std::int64_t hits_in_a_row = 0;
  std::optional<GuessRecord::Footing> unscored;  // Of the guess that the next read will prove.
  bool guessing = false;
  std::int64_t misses = 0;           // Tells the tender that its plan is out of date.
  std::int64_t rest_until_read = 0;  // No guess is made before this many reads.
  std::int64_t rest_reads = 1;       // The length of the next such pause.
  MonotonicTime alone_from = MonotonicTime::min();  // Until then, other readers compete with it.

  int reads_under_way = 0;
  MonotonicTime last_active;
  PaceMeter think;  // Of the time between reads.
  Duration usual_fetch{};
  Duration slow_fetch{};  // Zero until one has ended.

  bool closed = false;
  std::shared_ptr<Tender> tender;
  MonotonicTime tender_looks_at = kNever;
};

}  // namespace upwell
