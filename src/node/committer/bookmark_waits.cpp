#include "node/committer/bookmark_waits.h"

#include "base/status.h"

namespace upwell {

Task<Status> BookmarkWaits::AwaitSynced(Version commit) {
  // A commit that is sent again must not wait for yet another pulse.
  const bool needs_backing = log_.state().pulse < commit;
  const std::pair key(log_.state().last_batch, needs_backing);
  bool synced = false;
  Scope waiting;
  waiting.Spawn(
      Into(waits_.Run(key, [this, needs_backing] { return Await(needs_backing); }), synced));
  while (!co_await waiting.Join(Now() + options_.failure_timeout)) {
    if (pulse_.trouble().ok() || log_.state().pulse >= commit) continue;
    co_return Error(Code::kUnavailable,
                    "it is in effect, but too few machines have noted it, and the archive cannot "
                    "stand in for them: {}",
                    pulse_.trouble().message());
  }
  co_return Status();
}

Task<bool> BookmarkWaits::Await(bool needs_backing) {
  const Version version = log_.state().version;
  const LogBookmark::Backing backing{std::bind_front(&WitnessList::IsKnown, &witnesses_),
                                     std::bind_front(&PulseKeeper::Want, &pulse_)};
  const LogBookmark::Backing* needed = needs_backing ? &backing : nullptr;
  const bool is_everywhere =
      co_await bookmark_.AwaitSynced(/*patience=*/options_.failure_timeout / 4, needed);
  if (is_everywhere) witnesses_.NoteEverywhere(version);
  co_return true;
}

}  // namespace upwell
