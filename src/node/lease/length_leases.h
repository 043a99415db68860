// Decides whether a member's lease speaks for the number of an array's steps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/scope.h"
#include "node/replica/appender.h"

namespace upwell {

// New steps go on at once without a member that is taken for dead, so a read such as `a[-1]` takes
// a barrier. For an array that has never grown and is often read like that, the member has the log
// lease its length. Only then must the array's first growth wait for every lease.
class LengthLeases {
 public:
  explicit LengthLeases(Appender& appender) : appender_(appender) {}

  static bool Cover(const ArrayEntry& array) {
    return array.first_grown == Version{} && !array.length_unleased;
  }

  // Call whenever a read finds that they do not cover `array`.
  void NoteMiss(const ArrayEntry& array) {
    if (array.first_grown != Version{}) return;
    if (misses_.size() >= kMaxArrays) misses_.clear();
    if (++misses_[array.id()] < kMissesForALease || asking_.size() != 0) return;
    misses_.erase(array.id());
    asking_.Spawn(Ask(array.id()));
  }

 private:
  // A record costs about as much as four barriers, and a read misses before and after its own.
  static constexpr int kMissesForALease = 8;
  static constexpr std::size_t kMaxArrays = 16'384;

  Task<> Ask(ArrayId array) {
    std::vector<pb::Record> records(1);
    records.front().set_lease_length(Raw(array));
    std::ignore = co_await appender_.Propose(std::move(records));
  }

  Appender& appender_;
  absl::flat_hash_map<ArrayId, int> misses_;
  Scope asking_;
};

}  // namespace upwell
