// Works out how far the standby is behind, by the log's own clock.
#pragma once

#include <map>

#include "node/replica/log_view.h"

namespace upwell {

// Every node follows it, since any may become the committer.
class StandbyLag {
 public:
  explicit StandbyLag(const LogView& log) : log_(log) {}

  void OnRecord(const AppliedRecord& applied);

  // The age of the oldest change that it lacks. It errs on the long side if this node has not seen
  // that change. Until the standby has a moment, it is the time since it was named.
  Duration Get() const;
  // Of those that this node has applied.
  Version last_change() const { return last_change_; }

 private:
  const LogView& log_;
  std::optional<Version> known_from_;
  Version last_change_{};
  std::map<Version, std::int64_t> first_change_us_;  // After each checkpoint.
};

}  // namespace upwell
