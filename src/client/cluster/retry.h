// How long one operation keeps trying, and what it says when it gives up.
#pragma once

#include <string_view>

#include "client/cluster/client.h"

namespace upwell {

// Whether a later try, or another node, might do better.
bool MayPass(Code code);

// Pauses that grow. The first takes no time.
class Backoff {
 public:
  explicit Backoff(Runtime& runtime) : runtime_(runtime) {}

  Waiter Pause(MonotonicTime deadline = kNever);

 private:
  Runtime& runtime_;
  Duration next_{};
};

// Time in which the client's own process was suspended or starved does not count against the
// cluster, so a job that is resumed carries on with the calls that it had under way.
class Retry {
 public:
  explicit Retry(Client& client) : Retry(client, client.options().timeout) {}
  Retry(Client& client, Duration timeout);

  // It may move later while the caller waits for it.
  MonotonicTime deadline() const { return deadline_ + runtime_.Absence(); }
  bool expired() const {
    const MonotonicTime now = Now();  // First, so that any absence before it is counted.
    return now >= deadline();
  }

  // Part of the work is done, so the timeout starts again.
  void NoteProgress() {
    deadline_ = Now() + timeout_ - runtime_.Absence();
    turned_away_ = false;
  }
  // Being turned away by another cluster says more than a later try that breaks off.
  void NoteObstacle(const Status& failure);
  // The same for silence, which says less than any failure that was noted before.
  void NoteSilence(std::string_view description);
  const std::string& obstacle() const { return obstacle_; }

  Waiter Pause() { return backoff_.Pause(deadline()); }

  // kUnavailable, with the last obstacle. `work` completes "could not ...".
  Status GiveUp(std::string_view work) const;

 private:
  Runtime& runtime_;
  Backoff backoff_{runtime_};
  Duration timeout_;
  MonotonicTime deadline_;  // Less the runtime's absence.
  std::string obstacle_;
  bool turned_away_ = false;
};

}  // namespace upwell
