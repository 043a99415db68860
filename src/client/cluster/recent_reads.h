// Remembers what a process has lately read, so that its writes of late variables can say what they
// may be derived from. log/datasets/late_writes.h says what the log makes of that.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/cluster/guarded.h"
#include "log/records/records.pb.h"
#include "log/state/catalog.h"

namespace upwell {

// Thread-safe. A dataset is all that lies in one top-level group.
class RecentReads {
 public:
  // `is_checked` says that the read fails if the array has restarted since it had that entry.
  void Note(const ArrayEntry& array, std::span<const Box> boxes, bool is_checked);

  // Whoever takes or withdraws a dataset's steps, or writes the model's variables, is the model,
  // and needs no read to know them. So these forget that dataset.
  void NoteModelsEdit(ArrayId array);
  void NoteModelsWrite(const ArrayEntry& array);

  void Describe(const ArrayEntry& late, pb::Part& part) const;

 private:
  struct Read {
    ArrayId array{};
    std::string dataset;
    Box hull;
    Version last_turn{};
  };

  Guarded<std::vector<Read>> reads_{};  // In the order of their first reads.
};

}  // namespace upwell
