// Decides whether a change's writes may commit.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <vector>

#include "log/state/rounding_rules.h"
#include "log/state/state.h"

namespace upwell {

// The id of the parts that clear their cells. Nothing is staged for those, since the log says all.
inline constexpr WriteId kClearingId{UINT64_MAX, UINT64_MAX};

struct CommittedWrite {
  struct Part {
    // As it was at the commit. Not its entry, of which each append makes a new copy.
    std::shared_ptr<const Geometry> array;
    Box box;
    // What its pieces were staged as. The parts of one id are in a row, numbered from zero.
    WriteId id;
    std::uint32_t number = 0;

    bool clears() const { return id == kClearingId; }
  };

  Version version{};
  absl::InlinedVector<Part, 1> parts;
  std::vector<ShardId> shards;  // Sorted.
  std::vector<std::pair<ArrayId, pb::CellsRead>> reads =
      {};  // By the late variable that it writes.
};

Status TooManyChunks(std::int64_t limit);

// Every node checks every write, so this keeps its buffers from one to the next.
class WriteChecker {
 public:
  // Checks the boxes against `catalog`, which has the change's edits, and against the author's
  // rights, and the acknowledgements against the write sets. kOutdated means that staging more may
  // help; other failures are final. The write lasts until the next call.
  Result<const CommittedWrite*> Check(const LogState& state, const Catalog& catalog,
                                      const pb::Change& change);

  // By their places in that write, the parts whose writers have compared them with a label that has
  // not changed since. Each has its `LabelComparison::differing`.
  const std::map<std::size_t, Box>& compared() const { return compared_; }
  // The arrays of that write that are being watched.
  const std::vector<ArrayId>& watched() const { return watched_; }

 private:
  Status AddClearing(const Catalog& catalog, const pb::Change& change);
  // Adds the parts that were staged under one id.
  Status Add(const LogState& state, const Catalog& catalog, const Rights& rights,
             const pb::Change& staged, bool is_ticket);

  std::shared_ptr<const Geometry> GeometryOf(const ArrayEntry& array);

  Version began_{};
  bool is_revert_ = false;       // Its cells are copies of stored ones, which nobody rounds again.
  bool admits_dropped_ = false;  // From level 7 on, `Renewal` judges writes to dropped steps.
  std::int64_t chunks_ = 0;
  std::vector<ShardId> staged_shards_;
  std::vector<ArrayId> watched_;
  std::map<std::size_t, Box> compared_;
  RoundedWriteChecker rounded_;
  CommittedWrite write_;
  // By id. Writes to one shape share it, even when a model takes its variables in turn.
  std::array<std::shared_ptr<const Geometry>, 256> geometries_;
};

}  // namespace upwell
