// Keeps a read from mixing the two runs of a cluster that is put back to a copy meanwhile.
#pragma once

#include "client/cluster/cluster_view.h"
#include "client/read/read_buffer.h"

namespace upwell {

// Stands for the run that is under way when it is made. Versions recur in the next, so they cannot
// tell the two apart. But the runs share no node's process, and no `DigestOfStarts`.
class OneRun {
 public:
  explicit OneRun(ClusterView& view) : since_(Now()), starts_(view.heard_starts()) {}

  // Whether any answer has shown this process a digest yet.
  bool has_starts() const { return starts_ != 0; }

  // Requires that all of the buffer's answers were asked for after this was made. If true, they are
  // of this run, as is whatever else was learned before them. It may be false after a mere restart.
  bool Gave(const ReadBuffer& buffer) const;

 private:
  MonotonicTime since_;
  std::uint64_t starts_;
};

// Whether the buffer's answers are all of some one run, because no node started between them.
bool HasOneDigest(const ReadBuffer& buffer);

}  // namespace upwell
