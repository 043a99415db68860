// Checksums of the cells that a part gives. Where one is known it overrules the file's stamp, which
// can change while the cells stay, and stay while they change.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "grid/layout.h"
#include "log/source.pb.h"

namespace upwell {

// Cells that are all fill count as none.
std::uint64_t ChecksumOfCells(const Bytes& cells, std::string_view fill_value);

// The index along the axis from which attaching reads the parts, for their checksums. Small ones
// are read whole. Of a larger Zarr array it is the last files if they are not full, since an append
// will write them again.
std::int64_t FirstStepToChecksum(std::span<const pb::SourcePart> parts, const Layout& layout,
                                 int axis);

// Those that were taken when the part was attached. Boxes are in the part's own indices.
std::optional<std::uint64_t> RecordedChecksum(const pb::SourcePart& part, const Box& box);
void RecordChecksum(pb::SourcePart& part, const Box& box, std::uint64_t checksum);

// Those from this node's first reads. In time, newer ones take the place of older ones.
class FirstChecksums {
 public:
  explicit FirstChecksums(std::int64_t capacity_bytes)
      : slot_count_(std::max<std::size_t>(capacity_bytes / sizeof(Slot), 1)) {}

  std::optional<std::uint64_t> Find(ArrayId array, const pb::SourcePart& part,
                                    const Box& box) const;
  void Add(ArrayId array, const pb::SourcePart& part, const Box& box, std::uint64_t checksum);

 private:
  struct Slot {
    std::uint64_t name = 0;
    std::uint64_t checksum = 0;
  };

  const std::size_t slot_count_;
  std::vector<Slot> slots_;  // Empty until a source is read.
};

}  // namespace upwell
