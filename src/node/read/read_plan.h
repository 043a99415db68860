// Checks a read against the log's state, and cuts its cells out of images.
#pragma once

#include "node/common/selections.h"
#include "node/image/images.h"

namespace upwell {

struct ReadPlan {
  Images::LayoutPtr layout;
  Moment moment;
  Selected selected;
};

Result<ReadPlan> PlanRead(const LogState& state, const pb::ReadRequest& request);

// Takes each cut's image as it comes, so that a large read need not hold them all.
class CellCutter {
 public:
  // The plan must outlive it.
  explicit CellCutter(const ReadPlan& plan);

  void Take(std::size_t cut, const Image& image);

  // The newest version among the images.
  Version lo() const { return lo_; }
  // Requires that every cut has been taken.
  std::vector<Bytes> Finish() &&;

 private:
  const ReadPlan& plan_;
  Bytes joined_;  // Empty if the cuts are sent from the images themselves.
  std::vector<Bytes> cuts_;
  Version lo_{};
};

}  // namespace upwell
