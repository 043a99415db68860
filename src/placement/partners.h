// Gives each machine the few others with which it shares the first two copies of its shards.
#pragma once

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "placement/spacing.h"

namespace upwell {

// Fewer make it rarer that two failed machines had both copies of a shard. More share the work of
// one that has failed. See journal/partners.md.
inline constexpr std::size_t kPartners = 3;

// Machines are numbered as in `Spacing`. Partners are mutual, and as far apart as any two can be.
class Partners {
 public:
  // How many shards each two machines share now, with the lower number first.
  using Shared = std::map<std::pair<std::size_t, std::size_t>, int>;

  // Keeps together those that share the most. `spacing` must outlive it.
  Partners(const Spacing& spacing, Shared shared);

  bool Are(std::size_t a, std::size_t b) const { return std::ranges::count(of_[a], b) > 0; }

 private:
  int Clash(std::size_t a, std::size_t b) const;
  bool MayJoin(std::size_t a, std::size_t b) const;
  void Join(std::size_t a, std::size_t b);
  bool TakeFreeOne(std::size_t machine);
  bool TakeAnothers(std::size_t machine);

  const Spacing& spacing_;
  const Shared shared_;
  std::vector<int> least_clash_;
  std::vector<std::vector<std::size_t>> of_;
};

}  // namespace upwell
