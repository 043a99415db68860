#include "client/cluster/retry.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr Duration kShortestPause = 2ms;
constexpr Duration kLongestPause = 150ms;

}  // namespace

bool MayPass(Code code) {
  return code == Code::kUnavailable || code == Code::kWrongNode || code == Code::kVersionGone ||
         code == Code::kOutdated || code == Code::kOtherCluster || code == Code::kIoError ||
         code == Code::kNoSpace || code == Code::kTimedOut || code == Code::kCancelled;
}

Retry::Retry(Client& client, Duration timeout) : runtime_(client.runtime()), timeout_(timeout) {
  NoteProgress();
}

void Retry::NoteObstacle(const Status& failure) {
  const Code code = failure.code();
  if (turned_away_ && (code == Code::kUnavailable || code == Code::kTimedOut)) return;
  turned_away_ = code == Code::kOtherCluster;
  obstacle_ = failure.message();
}

void Retry::NoteSilence(std::string_view description) {
  if (obstacle_.empty()) obstacle_ = description;
}

Waiter Backoff::Pause(MonotonicTime deadline) {
  const Duration longest = next_;
  next_ = std::clamp(2 * longest, kShortestPause, kLongestPause);
  // The jitter keeps clients that met the same fault from coming back together.
  const auto jitter = static_cast<std::int64_t>(runtime_.Random() % 512);
  return SleepUntil(std::min(deadline, Now() + longest - longest * jitter / 1024));
}

Status Retry::GiveUp(std::string_view work) const {
  return Error(Code::kUnavailable, "could not {} within {:g} s: {}; see `upwell status`", work,
               Seconds(timeout_), obstacle_.empty() ? "no answer came" : obstacle_);
}

}  // namespace upwell
