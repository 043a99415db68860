// Has the panel note a batch before it is appended.
#pragma once

#include "base/counters.h"
#include "log/apply/disturbance.h"
#include "node/replica/follower.h"
#include "node/replica/notary.h"
#include "rpc/caller.h"

namespace upwell {

class Notes {
 public:
  Notes(const LogView& log, const NodeOptions& options, Caller& caller, Counters& counters,
        const Follower& follower, Notary& own)
      : log_(log),
        options_(options),
        caller_(caller),
        follower_(follower),
        own_(own),
        given_(counters["notes"]) {}

  // For the batch that is to follow the log's present end. On success it may be appended. After a
  // failure it fails at once, until `Check` has succeeded.
  Task<Status> Give(const Disturbance& disturbance);

  // Whether a note would reach enough of the log's panel.
  Task<Status> Check();
  // Whether all of a future panel answer.
  Task<bool> AllAnswer(pb::Panel panel);

  const Notary& own() const { return own_; }

  // Tokens of those whose heirs the last note or check heard, and the log did not know of.
  const std::vector<std::uint64_t>& with_new_heirs() const { return with_new_heirs_; }

  // Why the last note or check failed, in words for an operator.
  const Status& trouble() const { return trouble_; }
  // The same, once it has lasted for longer than a restart explains.
  Status LastingTrouble() const;

 private:
  // What has come of a note, by seats.
  struct Tally {
    Tally operator+(const Tally& other) const;
    // Requires the tally of one bench.
    bool Suffices(const pb::Panel& panel, bool has_faded) const;
    // Whether it suffices with each choice of `more` of the seats `rest`.
    bool SufficesWithAny(int more, std::span<const Tally> rest, const pb::Panel& panel,
                         bool has_faded) const;

    int sure = 0;  // It has the note, or has logged its own end.
    int successors = 0;
    int words = 0;    // An heir or an operator says that it has ended.
    int heirs = 0;    // Of those, the heirs that have just answered.
    int awaited = 0;  // It runs, for all that the log knows, and has not answered.
  };

  // Whether the log's panel is dismissed, and has had time to fall silent since this first saw so.
  bool PanelHasFaded();
  Task<Status> Deliver(pb::NoteRequest note);
  Status ExplainSilence(const std::vector<pb::Notary>& unheard) const;
  Task<Result<pb::NoteResponse>> Tell(pb::Notary seat, pb::NoteRequest note);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  const Follower& follower_;
  Notary& own_;
  std::int64_t& given_;
  std::vector<std::uint64_t> with_new_heirs_;
  Status trouble_;
  MonotonicTime troubled_since_;
  std::uint64_t dismissed_panel_ = 0;
  MonotonicTime faded_at_;
};

}  // namespace upwell
