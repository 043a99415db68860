// Finds out, for the committer, whether this node can use the archive.
#pragma once

#include <functional>
#include <optional>

#include "node/archive/guarded_archive.h"
#include "node/common/options.h"
#include "wire/peer_messages.pb.h"

namespace upwell {

// All nodes make the same trial, so the committer can tell a fault of one from the archive's own. A
// node makes it while it has trouble with the archive, or is asked for the sake of one that has.
class ReachCheck {
 public:
  ReachCheck(const NodeOptions& options, GuardedArchive& archive, std::function<bool()> has_trouble)
      : options_(options), archive_(archive), has_trouble_(std::move(has_trouble)) {}

  Task<> Run();

  void Report(pb::HeartbeatRequest& heartbeat) const;
  void OnReply(const pb::HeartbeatResponse& reply);

 private:
  bool IsWanted() const;
  std::int64_t OwnBytes() const;

  const NodeOptions& options_;
  GuardedArchive& archive_;
  const std::function<bool()> has_trouble_;
  MonotonicTime asked_until_ = MonotonicTime::min();
  MonotonicTime lacked_at_ = MonotonicTime::min();  // As the committer last said.
  std::int64_t asked_bytes_ = 0;
  std::int64_t own_bytes_ = 0;
  std::int64_t tried_bytes_ = 0;
  std::optional<MonotonicTime> trying_since_;
  // When the first of an unbroken run of trials began.
  std::optional<MonotonicTime> failing_since_;
  std::optional<MonotonicTime> passing_since_;
  MonotonicTime passed_at_ = MonotonicTime::min();  // When the last that passed began.
  Duration took_{};                                 // The same one.
};

}  // namespace upwell
