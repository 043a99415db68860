#include "node/committer/bookmark_waits.h"

#include "base/sabotage.h"
#include "base/status.h"
#include "node/member/own_etcd.h"

namespace upwell {

LogBookmark::Backing BookmarkWaits::Backing() const {
  return {std::bind_front(&Attendance::IsAwaited, &attendance_),
          std::bind_front(&Attendance::AllNodesSuffice, &attendance_),
          std::bind_front(&PulseKeeper::Want, &pulse_)};
}

// Only once from each, since one that is given the lead back must be in better health than this.
Task<> BookmarkWaits::ReplaceOldCommitters() {
  const LogState& state = log_.state();
  for (std::set<MemberId> replaced{MemberId{}}; state.level < Level::kRelease07;
       co_await log_.NextBatch()) {
    const MemberId committer = state.committer;
    if (!log_.InGoodStanding() || !HasOldCommitter(state) || replaced.contains(committer)) continue;
    pb::Record lead;
    lead.set_lead(Raw(log_.self()));
    std::ignore = co_await appender_.Propose(std::vector(1, lead));
    if (state.committer != committer) replaced.insert(committer);
  }
}

// Its members may be upgraded after the nodes, and only then leave a report.
Task<> BookmarkWaits::AskWhoRunsEtcd() {
  Scope taking_over;
  for (;;) {
    const Result<bool> is_ours = co_await log_store_.IsRunByUpwell();
    if (is_ours.ok() && *is_ours) break;
    if (is_ours.ok() && taking_over.size() == 0 && options_.release.level >= Level::kRelease07)
      taking_over.Spawn(ReplaceOldCommitters());
    co_await Sleep(is_ours.ok() ? options_.checkpoint_interval : options_.failure_timeout / 4);
  }
  unwitnessed_.NoteEtcdIsUpwells();
}

// Until then, commits would stop if the archive went away.
Task<> BookmarkWaits::PulseForSecondMachine() {
  for (;; co_await Sleep(options_.failure_timeout)) {
    while (!log_.IsCommitter() || attendance_.unpulsed_spread() == Version{})
      co_await log_.NextBatch();
    pulse_.Want(attendance_.unpulsed_spread());
  }
}

bool BookmarkWaits::IsStillJoining() const {
  const Version spread = attendance_.unpulsed_spread();
  return spread != Version{} && Raw(log_.self()) >= Raw(spread);
}

Task<> BookmarkWaits::Run() {
  Scope asking;
  asking.Spawn(PulseForSecondMachine());
  asking.Spawn(AskWhoRunsEtcd());
  for (;;) {
    const Version commit = unwitnessed_.last_with_revocations();
    co_await Sleep(options_.failure_timeout);
    if (log_.IsCommitter() && unwitnessed_.witnessed() < commit && SpansMachines(log_.state()) &&
        MayGetSpareBookmark(log_.state(), Backing()))
      std::ignore = co_await AwaitSynced(commit);
  }
}

Task<Status> BookmarkWaits::Foresee() {
  const bool needs_flush = unwitnessed_.NeedsFlush();
  if ((!needs_flush && MayGetSpareBookmark(log_.state(), Backing())) ||
      Sabotaged("commit-unwitnessed"))
    co_return Status();
  Status archive;
  Scope looking;
  if (pulse_.trouble().ok())
    looking.Spawn(Into(looks_.Run(true, [this] { return pulse_.Look(); }), archive));
  while (pulse_.trouble().ok() && !co_await looking.Join(Now() + options_.failure_timeout)) {
  }
  if (archive.ok()) archive = pulse_.trouble();
  // A change that frees room may be what a full archive needs.
  if (archive.ok() || archive.code() == Code::kNoSpace) co_return Status();
  if (needs_flush) {
    co_return Error(Code::kUnavailable, "{}, and the archive is away: {}", kEtcdIsNotUpwells,
                    archive.message());
  }
  co_return Error(Code::kUnavailable,
                  "too few machines are up to note a commit, and the archive cannot stand in for "
                  "them: {}",
                  archive.message());
}

Task<Status> BookmarkWaits::AwaitSynced(Version commit) {
  if (unwitnessed_.NeedsFlush()) checkpointer_.Want(commit);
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
                    "too few machines have noted it, so it may yet be undone, and the archive "
                    "cannot stand in for them: {}",
                    pulse_.trouble().message());
  }
  if (unwitnessed_.NeedsFlush()) co_return co_await AwaitFlushed(commit);
  co_return Status();
}

// If such an etcd drops the log's end, the nodes stop, and a recovery has only what was flushed.
Task<Status> BookmarkWaits::AwaitFlushed(Version commit) {
  for (const MonotonicTime end = Now() + options_.failure_timeout;
       unwitnessed_.NeedsFlush() && !checkpointer_.Flushed(commit);) {
    if (!co_await log_.NextBatch(end)) {
      co_return Error(Code::kUnavailable, "{}, and the archive does not have this one yet",
                      kEtcdIsNotUpwells);
    }
  }
  co_return Status();
}

Task<Status> BookmarkWaits::AwaitEarlierCommits() {
  if (unwitnessed_.last() == Version{}) co_return Status();
  co_return co_await AwaitSynced(unwitnessed_.last());
}

void BookmarkWaits::List(pb::Voters& voters) const {
  const LogState& state = log_.state();
  if (!SpansMachines(state)) return;
  voters.set_needed(BookmarksWithSpare(state, state.copies()));
  for (const auto& [id, node] : state.nodes) {
    if (attendance_.IsAwaited(id)) voters.add_addresses(node.registration.address());
  }
}

Task<bool> BookmarkWaits::Await(bool needs_backing) {
  const Version version = log_.state().version;
  const LogBookmark::Backing backing = Backing();
  const LogBookmark::Backing* needed = needs_backing ? &backing : nullptr;
  const bool is_everywhere =
      co_await bookmark_.AwaitSynced(/*patience=*/options_.failure_timeout / 4, needed);
  if (is_everywhere) attendance_.NoteEverywhere(version);
  if (needs_backing) unwitnessed_.NoteWitnessed(version);
  co_return true;
}

}  // namespace upwell
