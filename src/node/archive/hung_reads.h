// Notices the objects whose reads hang or keep failing while the rest of the archive answers.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/scope.h"
#include "runtime/archive.h"

namespace upwell {

// A file hangs while its storage target is down, or while it waits for a tape. Its reads would keep
// their turns and their memory from all others. So they fail instead, until it answers again.
class HungReads {
 public:
  using IsListed = std::function<Task<Result<bool>>(std::string name)>;
  // `look` succeeds if the archive answers.
  HungReads(Archive& store, std::function<Task<Status>()> look, IsListed is_listed)
      : store_(store), look_(std::move(look)), is_listed_(std::move(is_listed)) {}

  // Gives what `read` gives, or fails with kUnavailable. A read is late after `patience`.
  Task<Result<Bytes>> Watch(std::string name, std::int64_t offset, Duration patience,
                            Task<Result<Bytes>> read);

  // Until then all late reads fail, so that their clients turn to a node that reaches the archive.
  void GiveUpLateReadsUntil(MonotonicTime end) { giving_up_until_ = end; }

  Status Check(const std::string& name) const;
  // Whether `Check` fails because the object's reads do, and not because they take long.
  bool KeepsFailing(const std::string& name) const {
    return failing_.contains(name) && !Check(name).ok();
  }
  // After a read has failed, waits until the object is known to hang or is suspected no more.
  Task<> AwaitVerdict(std::string name) const;
  // Names an object that hangs, if one does.
  Status trouble() const;
  Duration longest_hang() const;

 private:
  void Suspect(const std::string& name, std::int64_t offset, Duration patience);
  Task<> Examine(std::string name, std::int64_t offset, Duration patience);
  Task<> Probe(std::string name, std::int64_t offset, Future<bool> answered);

  Archive& store_;
  const std::function<Task<Status>()> look_;
  const IsListed is_listed_;
  MonotonicTime giving_up_until_ = MonotonicTime::min();
  MonotonicTime refusing_until_ = MonotonicTime::min();
  std::map<std::string, MonotonicTime> suspects_;  // And since when each hangs, or `kNever`.
  std::set<std::string> failing_;                  // The suspects of which a probe has failed.
  std::set<std::string> wanted_;  // Those that a read has asked for since their last probe began.
  Scope examinations_;
};

}  // namespace upwell
