// Decides when writes expire.
#pragma once

#include <deque>
#include <map>

#include "node/common/options.h"
#include "node/replica/log_view.h"

namespace upwell {

// Two things grow old. A request to commit must not land more than a write window after it was
// made, and nothing extends that: its writer asks again. That is the write horizon. The pieces of a
// write, and the log's verdict on it, last until the horizon passes its `began`. A later horizon is
// always safe, so it waits for every write that is held, as long as the log and memory have room.
//
// Every node keeps one, since any may be the next committer.
class Horizons {
 public:
  Horizons(const LogView& log, const NodeOptions& options) : log_(log), options_(options) {}

  // Call once the node has caught up with the log.
  void Start();

  // Keeps a write that began at this position from expiring, for a window from now.
  void Hold(Version began);
  // The same for all that had not expired this long ago.
  void HoldAllSince(Duration age);
  // Call when this node has become the committer. Writers have time to repeat their holds to it.
  void InheritHolds();

  // The horizon to log next. Call once in each `horizon_period`.
  Version Advance(bool heeds_holds);

  // Requests to commit that were made before this position may be a window old by now.
  Version DueWriteHorizon();
  // The same for half a window.
  Version MidWindow() const;

 private:
  void HoldUntil(Version position, MonotonicTime end);

  const LogView& log_;
  const NodeOptions& options_;
  std::deque<std::pair<MonotonicTime, Version>> positions_;  // Where the log has lately been.
  MonotonicTime last_passed_at_ = kNever;  // When the newest of those behind the window was noted.
  Version due_write_horizon_{};
  std::map<Version, MonotonicTime> holds_;  // The horizon goes no further than this, until then.
};

}  // namespace upwell
