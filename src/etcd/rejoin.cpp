#include "etcd/rejoin.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/comparison.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/wal.h"
#include "host/services/etcd_roster.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;
using Words = EtcdEnsemble::Words;

constexpr Duration kFirstStillTime = 5s;  // It doubles with each try.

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
    if (identity.id == fmt::format("{:x}", log.member_id) &&
        identity.peer_url == ensemble_.PeerUrl(member_) && log.end.term <= term &&
        log.committed_index <= their_index_) {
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
    UPWELL_TRY(TakeNewIdentity());
    const Status status = CatchUp(Duration::max());
    return status.code() == Code::kDataLoss ? Status(Code::kUnavailable, status.message()) : status;
  }

 private:
  Status AwaitOthers() {
    for (const int other : others_) UPWELL_TRY(ensemble_.AwaitWrite({other}, watch_others_));
    return {};
  }

  Result<std::string> AwaitValue(int other, const std::string& key) {
    return AwaitOutput(other, {"get", "--print-value-only", key});
  }

  Result<std::string> AwaitOutput(int other, const Words& command) {
    std::string output;
    UPWELL_TRY(ensemble_.Retry(watch_others_, [&]() -> Status {
      UPWELL_LET(said, ensemble_.Control({other}, command));
      output = std::move(said);
      return {};
    }));
    if (!output.empty()) output.pop_back();  // The end of the line.
    return output;
  }

  // A batch that they have passed and no longer hold was trimmed. One of them may be damaged.
  Status ProtectWrites(const MemberLog& log) {
    const std::optional<LoggedAppend>& last = log.last_append;
    if (!last) return {};
    std::string head;
    for (const int other : others_) {
      UPWELL_LET(their_head, AwaitValue(other, last->head_key));
      UPWELL_LET(batch, AwaitValue(other, last->key));
      if (their_head >= last->head && (batch.empty() || batch == last->batch)) return {};
      head = std::max(head, their_head);
    }
    // A full etcd has refused the batch that would follow theirs.
    std::uint64_t theirs = 0;
    std::uint64_t own = 0;
    if (absl::SimpleAtoi(head, &theirs) && absl::SimpleAtoi(last->head, &own) &&
        own == theirs + 1) {
      UPWELL_LET(alarms, AwaitOutput(others_.front(), {"alarm", "list"}));
      if (last->met_alarm || alarms.find("NOSPACE") != std::string::npos) return {};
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
        UPWELL_LET(state, ensemble_.Control({other}, {"endpoint", "status", "-w=json"}));
        term = JsonNumber(state, "raftTerm");
        their_index_ = JsonNumber(state, "raftIndex");
        if (term > past) return {};
        const std::uint64_t id = JsonNumber(state, "member_id");
        if (id != JsonNumber(state, "leader")) follower = id;
      }
      UPWELL_TRY(ensemble_.Control(others_, {"move-leader", fmt::format("{:x}", follower)}));
      term = past + 1;
      return {};
    }));
    return term;
  }

  // Looks before it acts, since a call that timed out may have taken effect.
  Status ChangeMembers(const EtcdEnsemble::Watch& watch,
                       const std::function<Words(const Identity&)>& command_for) {
    return ensemble_.Retry(watch, [&]() -> Status {
      UPWELL_LET(identity, ensemble_.IdentityOf(member_, others_.front()));
      const Words command = command_for(identity);
      return command.empty() ? Status() : ensemble_.Control(others_, command).status();
    });
  }

  Result<Identity> AwaitIdentity() {
    Identity identity;
    UPWELL_TRY(ChangeMembers(watch_others_, [&](const Identity& now) {
      identity = now;
      return Words{};
    }));
    return identity;
  }

  // Without this member, etcd goes by the oldest version among the others.
  Status CheckCanJoinAnew() {
    Status fit;
    for (const int other : others_) {
      UPWELL_LET(state, AwaitOutput(other, {"endpoint", "status", "-w=json"}));
      fit = CheckNotOlderThan(state);
      if (fit.ok()) break;
    }
    return fit;
  }

  // The leader sends its whole database to a member that is far behind, and with it any damage,
  // which would then have the majority. The others may be only two, so the checksums must decide.
  Status AvoidDamagedLeader() {
    const auto states =
        ensemble_.Control(others_, {"endpoint", "status", "-w=json", "--command-timeout=5s"});
    if (!states.ok()) return {};
    const std::vector<std::uint64_t> ids = JsonNumbers(*states, "member_id");
    if (ids.size() != others_.size()) return {};
    const std::size_t leader = std::ranges::find(ids, JsonNumber(*states, "leader")) - ids.begin();
    for (std::size_t i = 0; i < ids.size() && leader < ids.size(); ++i) {
      if (i == leader) continue;
      const Result<std::uint64_t> sound = CheckLogOf(ensemble_, others_[i], prefix_);
      if (!sound.ok()) continue;
      const Result<std::uint64_t> leaders = CheckLogOf(ensemble_, others_[leader], prefix_);
      if (leaders.ok() ? *leaders >= *sound : leaders.code() != Code::kDataLoss) break;
      spdlog::warn("the etcd member at {} has damaged data; restart it",
                   ensemble_.ClientAddress(others_[leader]));
      return ensemble_.Retry(watch_others_, [&] {
        return ensemble_.Control(others_, {"move-leader", fmt::format("{:x}", ids[i])}).status();
      });
    }
    return {};
  }

  Status TakeNewIdentity() {
    spdlog::info("{} has no data that it can go on from, so it joins under a new identity",
                 dir_.string());
    UPWELL_TRY(ChangeMembers(watch_others_, [](const Identity& now) {
      return now.id.empty() ? Words{} : Words{"member", "remove", now.id};
    }));
    UPWELL_TRY(MoveAside(dir_));
    UPWELL_TRY(BeginReplacement(dir_));
    const Words add = {"member", "add", EtcdEnsemble::NameOf(member_), "--learner",
                       "--peer-urls=" + ensemble_.PeerUrl(member_)};
    UPWELL_TRY(ChangeMembers(watch_others_,
                             [&](const Identity& now) { return now.id.empty() ? add : Words{}; }));
    return AwaitOthers();  // The newcomer gives up if the peer that it asks does not know it.
  }

  // Fails with kDataLoss if the member cannot run on its data, or comes to other keys than the
  // rest.
  Status CatchUp(Duration still_time) {
    if (!MayVote(dir_)) UPWELL_TRY(AvoidDamagedLeader());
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
      UPWELL_LET(said,
                 ensemble_.Control({others_.front()}, {"get", "--print-value-only", kRosterKey}));
      const auto roster = ParseRoster(said.substr(0, said.find('\n') + 1), ensemble_.size());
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
    UPWELL_TRY(ChangeMembers(watch, [](const Identity& now) {
      return now.learner ? Words{"member", "promote", now.id} : Words{};
    }));
    UPWELL_TRY(ensemble_.Retry(watch, [&]() -> Status {
      UPWELL_LET(ids, ensemble_.Predecessors(member_, others_.front()));
      if (!ids.empty()) UPWELL_TRY(CheckHasPlace(watch));
      for (const std::string& id : ids)
        UPWELL_TRY(ensemble_.Control(others_, {"member", "remove", id}));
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
    UPWELL_LET(outvoted, IsOutvoted(hidden, member_, others_));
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
