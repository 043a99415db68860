#include "etcd/rejoin.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/comparison.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/roll_call.h"
#include "etcd/wal.h"
#include "host/address.h"
#include "host/services/etcd_log_store.h"
#include "host/services/etcd_roster.h"
#include "os/machine.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

constexpr Duration kFirstStillTime = 5s;   // It doubles with each try.
constexpr Duration kTimeForLearner = 15s;  // To open its port, once it has been added.
// A site that has only /etc/hosts cannot tell a name that is gone from a name server that is down.
constexpr Duration kTimeForNames = 30s;

// Of a member's log and snapshots.
fs::file_time_type LastChange(const fs::path& data_dir) {
  auto last = fs::file_time_type::min();
  std::error_code gone;
  for (const char* folder : {"member/wal", "member/snap"}) {
    for (const auto& entry : fs::directory_iterator(data_dir / folder, gone)) {
      last = std::max(last, entry.last_write_time(gone));
    }
  }
  return last;
}

class Rejoining {
  using Identity = EtcdEnsemble::Identity;

 public:
  Rejoining(EtcdEnsemble& ensemble, int member, std::vector<int> others, fs::path data_dir,
            const fs::path& run_dir, std::string prefix, EtcdEnsemble::Watch watch_others)
      : ensemble_(ensemble),
        member_(member),
        others_(std::move(others)),
        dir_(std::move(data_dir)),
        prefix_(std::move(prefix)),
        watch_others_(std::move(watch_others)),
        process_(run_dir, kCatchingUp) {}

  Status Run() {
    UPWELL_TRY(Kill({process_}));
    if (MayVote(dir_)) {
      const Status resumed = CatchUp(kFirstStillTime * (1 << kTriesWithOwnData));
      if (resumed.code() != Code::kDataLoss) return resumed;
    }
    UPWELL_TRY(AwaitOthers());
    UPWELL_LET(log, ReadEtcdLog(dir_));
    UPWELL_TRY(ProtectWrites(log));
    UPWELL_LET(identity, AwaitIdentity());
    UPWELL_LET(term, AwaitTermAfter(0));
    if (identity.id == log.member_id && identity.peer_url == ensemble_.PeerUrl(member_) &&
        log.end.term <= term && log.committed_index <= their_index_) {
      // A leader counts on what its followers once had, but a new one asks them.
      UPWELL_TRY(AwaitTermAfter(term));
      UPWELL_TRY(AwaitOthers());
      Status status;
      for (int tries = 0; tries < kTriesWithOwnData; ++tries) {
        status = CatchUp(kFirstStillTime * (1 << tries));
        if (status.code() != Code::kDataLoss) return status;
        spdlog::warn("{}", status.message());
      }
      UPWELL_TRY(CheckMachineIsFit(status));
    }
    UPWELL_TRY(CheckCanJoinAnew());
    UPWELL_TRY(CheckHasPlace(watch_others_));
    UPWELL_TRY(ClearWay());
    UPWELL_TRY(TakeNewIdentity());
    const Status status = CatchUp(Duration::max());
    return status.code() == Code::kDataLoss ? Status(Code::kUnavailable, status.message()) : status;
  }

 private:
  Status AwaitOthers() {
    for (const int other : others_) UPWELL_TRY(ensemble_.AwaitWrite({other}, watch_others_));
    return {};
  }

  // Repeats `call` until it gives an answer.
  template <typename Call>
  std::invoke_result_t<Call> Await(Call call) {
    std::invoke_result_t<Call> answer = Status(Code::kUnavailable, "it has not been asked");
    UPWELL_TRY(ensemble_.Retry(watch_others_, [&] { return (answer = call()).status(); }));
    return answer;
  }

  Result<std::string> AwaitValue(int other, const std::string& key) {
    return Await([&] { return ensemble_.Ask({other}).Get(key); });
  }

  Result<Identity> AwaitIdentity() {
    return Await([&] { return ensemble_.IdentityOf(member_, others_.front()); });
  }

  // Any of them may be damaged.
  Status ProtectWrites(const MemberLog& log) {
    const std::optional<LoggedAppend>& last = log.last_append;
    if (!last) return {};
    std::string head;
    for (const int other : others_) {
      UPWELL_LET(their_head, AwaitValue(other, last->head_key));
      UPWELL_LET(batch, AwaitValue(other, last->key));
      if (their_head >= last->head && batch == last->batch) return {};
      const std::string prefix = last->head_key.substr(0, last->head_key.rfind(HeadKey("")));
      UPWELL_LET(trimmed, AwaitValue(other, SnapshotKey(prefix)));
      if (trimmed > last->head) return {};
      head = std::max(head, their_head);
    }
    // A full etcd has refused the batch that would follow theirs.
    std::uint64_t theirs = 0;
    std::uint64_t own = 0;
    if (absl::SimpleAtoi(head, &theirs) && absl::SimpleAtoi(last->head, &own) &&
        own == theirs + 1) {
      UPWELL_LET(is_full, Await([&] { return ensemble_.Ask({others_.front()}).IsFull(); }));
      if (last->met_alarm || is_full) return {};
    }
    // It may have been acknowledged even if this member never heard that it was committed.
    UPWELL_TRY(CopyAside(dir_));
    if (!log.last_committed_append || head >= log.last_committed_append->head) return {};
    UPWELL_TRY(MarkAhead(dir_));
    return {Code::kAlreadyExists, ExplainAhead(dir_)};
  }

  // Has the leader hand over, unless its term is later than `past` already.
  Result<std::uint64_t> AwaitTermAfter(std::uint64_t past) {
    std::uint64_t term = 0;
    UPWELL_TRY(ensemble_.Retry(watch_others_, [&]() -> Status {
      std::uint64_t follower = 0;
      for (const int other : others_) {
        UPWELL_LET(state, ensemble_.StatusOf(other));
        term = state.term();
        their_index_ = state.committed_index();
        if (term > past) return {};
        const std::uint64_t id = state.header().member();
        if (id != state.leader()) follower = id;
      }
      UPWELL_TRY(ensemble_.Ask(others_).MoveLeader(follower));
      term = past + 1;
      return {};
    }));
    return term;
  }

  // Looks before it acts, since a call that timed out may have taken effect.
  Status ChangeMembers(const EtcdEnsemble::Watch& watch,
                       const std::function<Status(const Identity&)>& change) {
    return ensemble_.Retry(watch, [&]() -> Status {
      UPWELL_LET(identity, ensemble_.IdentityOf(member_, others_.front()));
      return change(identity);
    });
  }

  // Without this member, etcd goes by the oldest version among the others.
  Status CheckCanJoinAnew() {
    Status fit;
    for (const int other : others_) {
      UPWELL_LET(state, Await([&] { return ensemble_.StatusOf(other); }));
      fit = CheckNotOlderThan(state.version());
      if (fit.ok()) break;
    }
    return fit;
  }

  // An etcd that joins must resolve every member's name, and etcd takes only one learner at a time.
  // The others have just committed a write, so they lack nothing that a removed member has.
  Status ClearWay() {
    UPWELL_LET(runtime, HostRuntime::Create());
    const MonotonicTime began = runtime->Now();
    MonotonicTime learner_seen = began;
    return ensemble_.Retry(watch_others_, [&]() -> Status {
      UPWELL_LET(own, ensemble_.IdentityOf(member_, others_.front()));
      UPWELL_LET(listed, ensemble_.ListMembers(others_.front()));
      for (const Identity& one : listed) {
        const auto is_it = [&](int other) { return ensemble_.PeerUrl(other) == one.peer_url; };
        if (one.id == own.id || std::ranges::any_of(others_, is_it)) continue;
        const std::string address = one.peer_url.substr(one.peer_url.rfind('/') + 1);
        UPWELL_LET(parsed, ParseAddress(address));
        if (!one.learner && Resolves(parsed.host)) continue;
        if (!one.learner && !NameIsGone(parsed.host) && runtime->Now() < began + kTimeForNames)
          return Error(Code::kUnavailable, "no name server answers for {}", parsed.host);
        if (one.learner && runtime->Run(Listens(*runtime, address))) learner_seen = runtime->Now();
        if (one.learner && runtime->Now() < learner_seen + kTimeForLearner)
          return Error(Code::kUnavailable, "{} is joining", address);
        spdlog::warn("removing {} from etcd, since it is gone and keeps others from joining",
                     address);
        UPWELL_TRY(ensemble_.Ask(others_).Remove(one.id));
      }
      return {};
    });
  }

  Status TakeNewIdentity() {
    spdlog::info("{} has no data that it can go on from, so it joins under a new identity",
                 dir_.string());
    UPWELL_TRY(ChangeMembers(watch_others_, [&](const Identity& now) {
      return now.id == 0 ? Status() : ensemble_.Ask(others_).Remove(now.id);
    }));
    UPWELL_TRY(MoveAside(dir_));
    UPWELL_TRY(BeginReplacement(dir_));
    UPWELL_TRY(ChangeMembers(watch_others_, [&](const Identity& now) {
      return now.id == 0 ? ensemble_.Ask(others_).AddLearner(ensemble_.PeerUrl(member_)) : Status();
    }));
    return AwaitOthers();  // The newcomer gives up if the peer that it asks does not know it.
  }

  // Fails with kDataLoss if the member cannot run on its data, or comes to other keys than the
  // rest.
  Status CatchUp(Duration still_time) {
    if (!MayVote(dir_)) {
      UPWELL_TRY(ensemble_.Retry(watch_others_,
                                 [&] { return MoveLeadOffDamage(ensemble_, others_, prefix_); }));
    }
    UPWELL_LET(held, HoldLoopbackAddress());
    EtcdEnsemble hidden = ensemble_.WithClientAddress(member_, held.address);
    UPWELL_LET(command, hidden.Command(member_, dir_, /*founding=*/false));
    if (IsBeingReplaced(dir_) && !MayVote(dir_)) {
      UPWELL_LET(flag, ensemble_.PresentMembersFlag(others_.front(), watch_others_));
      command.push_back(flag);
    }
    UPWELL_TRY(process_.Start(command, /*tied=*/true));
    const Status status = Supervise(hidden, still_time);
    UPWELL_TRY(Kill({process_}));
    return status;
  }

  // A newcomer that is slow may itself be taken for dead, and must not remove its own successor.
  Status CheckHasPlace(const EtcdEnsemble::Watch& watch) {
    return ensemble_.Retry(watch, [&]() -> Status {
      UPWELL_LET(text, ensemble_.Ask({others_.front()}).Get(kRosterKey));
      const auto roster = ParseRoster(text, ensemble_.size());
      if (!roster || roster->members[member_] == ensemble_.ClientAddress(member_)) return {};
      return {Code::kOutdated, "the members have changed"};
    });
  }

  // The predecessor goes last, so that its return helps at any step if another member fails.
  Status TakeVote(const EtcdEnsemble::Watch& watch) {
    UPWELL_TRY(ensemble_.Retry(watch, [&] {
      return HasEtcdLog(dir_) ? Status() : Status(Code::kUnavailable, "it has begun no log");
    }));
    UPWELL_TRY(CheckHasPlace(watch));
    UPWELL_TRY(MarkMayVote(dir_));
    // etcd refuses until the learner has caught up, which may take any time.
    Status promoted(Code::kTimedOut, "it does not catch up");
    for (auto changed = fs::file_time_type::min();
         promoted.code() == Code::kTimedOut &&
         std::exchange(changed, LastChange(dir_)) < LastChange(dir_);) {
      promoted = ChangeMembers(watch, [&](const Identity& now) {
        return now.learner ? ensemble_.Ask(others_).Promote(now.id) : Status();
      });
    }
    UPWELL_TRY(promoted);
    UPWELL_TRY(ensemble_.Retry(watch, [&]() -> Status {
      UPWELL_LET(ids, ensemble_.Predecessors(member_, others_.front()));
      if (!ids.empty()) UPWELL_TRY(CheckHasPlace(watch));
      for (const std::uint64_t id : ids) UPWELL_TRY(ensemble_.Ask(others_).Remove(id));
      return {};
    }));
    UPWELL_TRY(EndReplacement(dir_));
    ForgetMayVote(dir_);
    return {};
  }

  Status Supervise(EtcdEnsemble& hidden, Duration still_time) {
    const auto watch_own = [&] {
      return process_.ExitStatus() ? Status(Code::kDataLoss, process_.Ended().message()) : Status();
    };
    if (IsBeingReplaced(dir_)) {
      const auto watch_all = [&]() -> Status {
        UPWELL_TRY(watch_others_());
        return watch_own();
      };
      UPWELL_TRY(TakeVote(watch_all));
    }
    // From here on it has a vote, and makes up for another member that fails.
    const auto began = fs::file_time_type::clock::now();
    UPWELL_TRY(hidden.AwaitWrite({member_}, [&]() -> Status {
      // One that has committed other entries than the leader's takes no more, and never says so.
      if (fs::file_time_type::clock::now() - std::max(began, LastChange(dir_)) > still_time)
        return Error(Code::kDataLoss, "{} does not catch up", dir_.string());
      if (SkipsEntries(hidden, member_, others_))
        return Error(Code::kDataLoss, "{} skips what the others commit", dir_.string());
      return watch_own();
    }));
    return hidden.Retry(watch_own, [&] { return CompareKeys(hidden); });
  }

  Status CompareKeys(const EtcdEnsemble& hidden) const {
    UPWELL_LET(outvoted, IsOutvoted(hidden, member_, others_, prefix_));
    if (!outvoted) return {};
    return Error(Code::kDataLoss, "{} has other keys than the rest of etcd", dir_.string());
  }

  EtcdEnsemble& ensemble_;
  const int member_;
  const std::vector<int> others_;
  const fs::path dir_;
  const std::string prefix_;
  const EtcdEnsemble::Watch watch_others_;
  Daemon process_;
  std::uint64_t their_index_ = 0;  // How far the others have committed.
};

}  // namespace

Status Rejoin(EtcdEnsemble& ensemble, int member, const std::vector<int>& others,
              const fs::path& data_dir, const fs::path& run_dir, const std::string& prefix,
              const EtcdEnsemble::Watch& watch_others) {
  return Rejoining(ensemble, member, others, data_dir, run_dir, prefix, watch_others).Run();
}

}  // namespace upwell
