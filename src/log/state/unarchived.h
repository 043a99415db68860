// The commits that some shard's root may lack.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "log/state/commit_rules.h"

namespace upwell {

// Every node keeps them all, since it may be given any shard, but seldom looks at them. A day
// without the archive leaves millions. So they are packed, at about a tenth of their size as
// `CommittedWrite`s, in segments that can be skipped or dropped whole.
class Unarchived {
 public:
  using Visit = std::function<void(const CommittedWrite&)>;
  using VisitWhile = std::function<bool(const CommittedWrite&)>;

  void Add(const CommittedWrite& write);
  // Forgets commits that all their shards' roots have. Its work is bounded, so it gives false if it
  // should be called again.
  bool ForgetArchived(const std::vector<ShardEntry>& shards);

  // Oldest first. The argument lasts only for the call.
  void ForEach(const Visit& visit) const;
  // The same for the next few that touch the shard and are later than `after`, until `visit` gives
  // false. Gives the `after` with which to go on, or nothing if no commit is left.
  std::optional<Version> ForSomeIn(ShardId shard, Version after, const VisitWhile& visit) const;

  std::int64_t size() const { return size_; }
  std::int64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Segment {
    void Add(const CommittedWrite& write);
    void ForEach(const Visit& visit) const;
    // Gives the version of the last commit that it has passed.
    Version ForSome(std::optional<ShardId> only, Version after, const VisitWhile& visit) const;
    // How far its shards' roots are from holding all of it. Zero if they do.
    std::uint64_t Lag(const std::vector<ShardEntry>& entries) const;
    std::int64_t memory_bytes() const;

    std::string numbers;  // Mostly varints.
    std::vector<std::shared_ptr<const Geometry>> arrays;
    std::map<ArrayId, std::size_t> newest_of_array;  // Its place in `arrays`.
    std::vector<bool> shards;
    Version first{};
    Version last{};
    std::int64_t size = 0;
    std::uint64_t swept_at_lag = 0;
  };

  std::vector<Segment> segments_;
  std::int64_t size_ = 0;
  std::int64_t memory_bytes_ = 0;
};

}  // namespace upwell
