// Plans the answer to a read that wants points or a reduction, and keeps the weights of reductions.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "node/read/read_plan.h"

namespace upwell {

// Jobs use the same weights for step after step, and they are larger than a step's cells. So
// requests name them by digest, and bring them only when a node has said that it lacks them.
class Projector {
 public:
  // The weights that were used longest ago give way. One user never gets another's.
  explicit Projector(std::int64_t memory_bytes);

  // Fills in the plan's outputs, if the request wants any. Gives false if it lacks weights.
  Result<bool> Plan(const pb::ReadRequest& request, ReadPlan& plan);

 private:
  using Weights = std::shared_ptr<const std::vector<double>>;
  using Key = std::pair<std::uint32_t, std::string>;  // A user and a digest.
  using Entries = std::list<std::pair<Key, Weights>>;

  Result<bool> PlanReduction(const pb::ReadRequest& request, ReadPlan& plan);
  Weights Find(const std::string& digest);
  void Keep(const std::string& bytes);
  void Trim();

  const std::int64_t max_bytes_;
  std::int64_t bytes_ = 0;
  Entries entries_;  // Most lately used first.
  std::map<Key, Entries::iterator> places_;
};

}  // namespace upwell
