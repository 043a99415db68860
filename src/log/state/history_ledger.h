// What each subject's moments take of the catalog, and so what ending them would free.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/persistent_map.h"

namespace upwell {

inline std::string SubjectOf(const std::string& name) { return name.substr(0, name.find('/')); }

// It follows from the catalog's entries, in whatever order they came, so it is not stored. A copy
// takes constant time.
class HistoryLedger {
 public:
  struct Account {
    std::int64_t formers = 0;  // The entries that no user's snapshot sees.
    std::int64_t former_bytes = 0;
    std::int64_t moments = 0;
    std::int64_t moment_bytes = 0;

    bool operator==(const Account&) const = default;
  };

  // `sign` is 1 for one that comes, and -1 for one that goes.
  void CountFormer(const std::string& name, Version until, std::int64_t bytes, std::int64_t sign);
  void CountMoment(const std::string& subject, Version version, std::int64_t bytes,
                   std::int64_t sign);

  const Account& total() const { return total_; }
  const auto& by_subject() const { return by_subject_; }
  // Only the former entries, by the version of the change that left them, and by subject.
  const auto& by_change() const { return by_change_; }
  // The version and subject of the oldest moment among the subjects that have the most. Requires
  // that there is one.
  const std::pair<Version, std::string>& OldestOfMostMoments() const {
    return by_rank_.begin()->first.second;
  }

 private:
  // A subject's count of moments, negated, and then its oldest.
  using Rank = std::pair<std::int64_t, std::pair<Version, std::string>>;

  std::optional<Rank> RankOf(const std::string& subject) const;

  Account total_;
  PersistentMap<std::string, Account> by_subject_;
  PersistentMap<std::pair<Version, std::string>, Account> by_change_;
  PersistentMap<std::pair<std::string, Version>, bool> moments_;
  PersistentMap<Rank, bool> by_rank_;
};

}  // namespace upwell
