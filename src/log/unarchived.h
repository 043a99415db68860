// The commits that some shard's root may lack.
#pragma once

#include <functional>
#include <string>

#include "log/commit_rules.h"

namespace upwell {

// Every node keeps them all, since it may be given any shard, but seldom looks at them. So they are
// packed, at about a tenth of their size as `CommittedWrite`s.
class Unarchived {
 public:
  void Add(const CommittedWrite& write);
  void ForgetIf(const std::function<bool(const CommittedWrite&)>& archived);

  // Oldest first. The argument lasts only for the call.
  void ForEach(const std::function<void(const CommittedWrite&)>& visit) const;

  std::int64_t size() const { return size_; }
  std::int64_t parts() const { return parts_; }

 private:
  std::string numbers_;                                  // As varints.
  std::vector<std::shared_ptr<const Geometry>> arrays_;  // One for each run of parts that share it.
  std::int64_t size_ = 0;
  std::int64_t parts_ = 0;
};

}  // namespace upwell
