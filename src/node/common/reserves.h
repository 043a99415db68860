// What writers of lower priority must leave to the others, wherever writes wait for the archive.
#pragma once

#include "base/requester.h"
#include "base/time.h"
#include "log/state/users.h"

namespace upwell {

// A shard is archived in the order of its commits, since a recovery point is one whole moment. So
// priority acts where writes are let in: while the backlog is past a rank's part, that rank adds
// nothing, and all of the archive's rate goes to those above. See journal/sharing-a-cluster.md.
class Reserves {
 public:
  explicit Reserves(const Users& users) : users_(users) {}

  void NoteWriter(Rank rank) { has_met_high_ |= rank == Rank::kHigh; }
  // Whether a user may write at high priority, or anyone has done so here.
  bool ExpectsHigh();
  // The part of a limit, from 0 to 1, that a writer of this rank must leave free.
  double PartLeftBy(Rank rank);

 private:
  const Users& users_;
  bool has_met_high_ = false;
  bool has_high_user_ = false;
  MonotonicTime users_stale_at_ = MonotonicTime::min();
};

}  // namespace upwell
