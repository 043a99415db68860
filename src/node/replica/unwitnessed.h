// Lists the clients' commits that one old disk could still undo, for all that this node knows.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "base/signal.h"
#include "node/replica/log_view.h"

namespace upwell {

// Whether the committer may be of a release that acknowledges on any etcd without a flush.
bool HasOldCommitter(const LogState& state);

// A commit is witnessed once it has the spare bookmark or a pulse. See `SureBookmarks`. An etcd
// that a site runs itself may drop it all the same, so there it must also have been flushed.
class Unwitnessed {
 public:
  explicit Unwitnessed(const LogView& log) : log_(log) {}

  // Call once the log's snapshot is loaded, and then for each record.
  void OnSnapshot();
  void OnRecord(const AppliedRecord& applied);

  void NoteWitnessed(Version through);
  // Until then, etcd is taken for a site's own.
  void NoteEtcdIsUpwells();
  // Not under an old committer, which would not hurry with the flush.
  bool NeedsFlush() const;

  // No commit is listed up to this version, which is the log's end if none is listed at all.
  Version witnessed() const;
  // Zero if there is none. Revocations are logged even while nothing can witness them, so they
  // must hold up only the answers that show them.
  Version last() const { return last_ > witnessed() ? last_ : Version{}; }
  Version last_with_revocations() const {
    return commits_.empty() ? Version{} : commits_.back().last;
  }
  // From before the first. Null if that is not known.
  const Catalog* catalog_before() const;
  // Whether no commit that came after that catalog is witnessed.
  bool catalog_before_is_exact() const { return commits_.empty() || commits_.front().is_whole; }
  Signal& shrunk() const { return shrunk_; }

 private:
  struct Commits {
    Version first{};
    Version last{};
    std::uint64_t batch = 0;  // Of the last.
    std::shared_ptr<const Catalog> before;
    bool is_whole = true;
  };

  const LogView& log_;
  bool is_etcd_upwells_ = false;
  Version noted_{};  // The latest that `NoteWitnessed` was told.
  Version last_{};   // The latest commit that is no revocation.
  std::deque<Commits> commits_;
  std::shared_ptr<const Catalog> catalog_;  // As of the last record.
  mutable Signal shrunk_;
};

}  // namespace upwell
