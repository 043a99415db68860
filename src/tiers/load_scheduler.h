// Makes loads wait for the archive, a source or a disk here, where they can be ordered and
// cancelled.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/scope.h"
#include "base/semaphore.h"
#include "forecast/tier.h"
#include "runtime/archive.h"

namespace upwell {

// A store serves whatever it is sent, in no useful order. So a node sends it only a window of
// bytes. No node knows the store's rate or what the others ask of it, but all see its queue, as
// delay. Each moves its window to keep that queue short, and so the store busy.
//
// Loads take their turns in the order of a `FairQueue`: by rank, by the shares of users and their
// clients, and then by deadline. A load counts only those of its own rank and above against the
// window. The `high` rank, and a user who has had less than its share, may go past the window. The
// delay that they add shrinks the windows of all nodes, which is how they get their part of a store
// that many nodes share.
class LoadScheduler {
 public:
  // A disk is so quick that the node's own threads often make it seem far slower. So its window is
  // never shut for a trial.
  enum class Store : std::uint8_t { kDistant, kDisk };

  explicit LoadScheduler(Store store = Store::kDistant);

  // What a load counts for in the window.
  static std::int64_t CostOf(std::int64_t bytes);

  // Hold it while that many bytes are loaded. A prefetch is `due` when its reader is expected, and
  // never if it has none.
  Task<Semaphore::Permit> Turn(std::int64_t bytes, MonotonicTime due = MonotonicTime::min());
  // Hold it while a read of several loads is under way. Each user has just enough of them begun to
  // fill the window, and at most `most_bytes`, so what is begun ends soon.
  Task<Semaphore::Permit> Begin(std::int64_t bytes, std::int64_t most_bytes);

  // Gives one of those two for the array. Objects that hang keep their turns for seconds, one after
  // the other. So while another array's loads stall the window, this one gets a lane of its own.
  enum class Stage : std::uint8_t { kBegin, kTurn };
  Task<Semaphore::Permit> PastStalls(ArrayId array, Stage stage, Task<Semaphore::Permit> usual);

  // Every request to the store goes through one of these, with a turn or without.
  Task<Result<Bytes>> Watch(Task<Result<Bytes>> request);
  void OnAnswer(std::int64_t bytes, Duration took);

  // Makes the request again if it is far later than its like, and gives the first answer.
  Task<Result<Bytes>> Hedge(std::int64_t bytes, std::function<Task<Result<Bytes>>()> request);

  Outlook outlook(Rank rank) const;
  // What tells a store that is busy from one that is slow or stuck.
  struct Progress {
    Duration loading_for{};  // Without a break. Zero if it is idle, or has stopped answering.
    Duration load_time{};    // Of one load, once it has its turn.
  };
  Progress progress() const;
  // Whether it has been silent for far longer than a load takes.
  bool stalls() const;
  // A request that takes this long may hang.
  Duration patience() const;
  // Whether requests have long gone unanswered, as on a hard mount, which never reports an error.
  bool hangs() const;

 private:
  // What requests of about one size take, scaled to no bytes at all.
  struct Latency {
    void Add(double took_s);
    double AtMost(double low_mean_s, int of_samples) const;
    double unqueued_s() const { return AtMost(least_s, least_samples); }

    int samples = 0;
    double last_s = 0;
    double mean_s = 0;
    double noise_s = 0;
    double least_s = 0;  // The least that the mean has been, and of how many requests.
    int least_samples = 1;
    double least_noise_s = 0;
    int late_when_shut = 0;    // In a row.
    double unexplained_s = 0;  // The mean of those, for each load that was under way.
  };

  // While every answer is far too late, the window is shut to see whether a queue was the cause.
  struct Trial {
    MonotonicTime began;
    std::int64_t window = 0;  // Before it.
    double least_delay = 0;   // Of its answers.
    int answers = 1;
  };

  // Whether several users or ranks have lately asked for turns.
  bool has_rivals() const { return turns_ < rivals_until_turn_; }
  bool Admits(const Requester& requester, std::int64_t cost, bool owed) const;
  MonotonicTime HedgeAt(std::int64_t bytes);
  Latency& LatencyOf(std::int64_t bytes);
  double queue() const;
  bool JudgeDelay(std::int64_t cost, double delay, MonotonicTime sent);
  Task<> GiveUpTrial(Duration after);
  void MoveWindow(std::int64_t cost, double delay, Latency& latency);
  void CountRequests(int change);
  Task<> MeasureLag();

  const Store store_;
  Semaphore window_;
  Semaphore begun_{0, Semaphore::Beside::kSameUser};
  std::map<std::pair<std::uint64_t, Stage>, Semaphore> lanes_;
  std::optional<ArrayId> last_array_;  // That was given a turn in the window, and when.
  MonotonicTime last_array_at_{};
  std::int64_t turns_ = 0;
  MonotonicTime last_idle_{};  // When a turn last found the window empty.
  std::array<std::int64_t, kRanks> last_turn_{};
  std::optional<std::uint64_t> last_user_;
  std::int64_t rivals_until_turn_ = 0;

  std::array<Latency, 64> latencies_{};  // By the logarithm of the size.
  double usual_s_ = 0;                   // Whatever the size.
  double noise_share_ = 0;               // Of that.
  double unqueued_s_ = 0;                // Of the last request.
  double usual_cost_ = 1;                // Of a turn.
  double mean_delay_ = 1;                // A multiple of the unqueued time.
  double calm_delay_ = 1;                // The mean delay that counts as no queue.
  double late_share_ = 0;                // Of requests.
  double prompt_share_ = 1;              // Of the time.
  Duration own_lag_{};                   // How late this thread has lately woken.
  std::optional<Trial> trial_;
  bool opening_ = true;    // It has yet to meet a queue.
  double hedges_ = 0;      // That it may yet send.
  double tail_share_ = 0;  // Of requests, for which the second answer came first.

  const Scheduler* clock_ = nullptr;  // A request may be cancelled from outside any task.
  int requests_ = 0;
  MonotonicTime changed_at_{};
  Duration silent_for_{};  // With requests under way, since the last answer.
  MonotonicTime answered_at_{};
  Scope measuring_;
  Scope trial_limit_;
};

// An archive that passes each of its reads through `LoadScheduler::Watch`.
class ScheduledArchive : public Archive {
 public:
  LoadScheduler& scheduler() { return scheduler_; }
  const LoadScheduler& scheduler() const { return scheduler_; }

  // As `List`, but it also works on an archive that takes no writes, where the listing may not be
  // its own. Nothing may be deleted on its word.
  virtual Task<Result<std::vector<ObjectEntry>>> ListToRead(std::string folder) {
    return List(std::move(folder));
  }

 private:
  LoadScheduler scheduler_;
};

}  // namespace upwell
