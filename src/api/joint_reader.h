// Reads any of a cluster's arrays together, as a view of a forecast does.
#pragma once

#include <memory>
#include <vector>

#include "upwell/upwell.h"

namespace upwell {

// A cheap handle, as those of upwell.h are. It opens each array when it first reads it.
class JointReader {
 public:
  struct Piece {
    std::uint64_t array = 0;
    std::vector<Box> boxes;
    std::int64_t bytes = 0;  // Of all its boxes.
  };

  struct Cells {
    std::shared_ptr<std::byte> cells;  // One piece after another.
    std::int64_t bytes = 0;
    // For each piece, at least the `ArrayInfo::restarts` that came before its cells.
    std::vector<std::int64_t> restarts = {};
  };

  // One read, which may be finished once, by the process that planned it.
  struct Work;
  struct Plan {
    std::shared_ptr<Work> work;
  };

  JointReader(const Cluster& cluster, const Snapshot* snapshot);

  // An array of one of this connection's listings is then opened without asking a node.
  void Know(const ArrayInfo& array) const;

  Result<Plan> PlanRead(std::vector<Piece> pieces) const;
  // Begins to fetch its cells, unless the process has no room for read-ahead. Gives whether it has.
  bool FetchAhead(const Plan& plan) const;
  // All cells are of one version, and as fresh as a read that begins now.
  Result<Cells> Finish(const Plan& plan) const;

  ReaderStats stats() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace upwell
