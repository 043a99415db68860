#include "etcd/rejoin.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "base/status.h"
#include "etcd/member_directory.h"
#include "etcd/wal.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;
using Identity = EtcdEnsemble::Identity;
using Words = EtcdEnsemble::Words;

constexpr Duration kFirstStillTime = 5s;  // It doubles with each try.
constexpr const char* kTimeToHash = "--command-timeout=20s";

// In JSON that etcdctl printed among its warnings. It leaves out zeros.
std::uint64_t Field(const std::string& output, std::string_view name) {
  std::smatch number;
  const std::regex pattern(fmt::format(R"("{}":(\d+))", name));
  return std::regex_search(output, number, pattern) ? std::stoull(number[1]) : 0;
}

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
 public:
  Rejoining(EtcdEnsemble& ensemble, int member, std::vector<int> others, fs::path data_dir,
            const fs::path& run_dir, EtcdEnsemble::Watch watch_others)
      : ensemble_(ensemble),
        member_(member),
        others_(std::move(others)),
        dir_(std::move(data_dir)),
        watch_others_(std::move(watch_others)),
        process_(run_dir, "catching-up") {}

  Status Run() {
    UPWELL_TRY(Kill({process_}));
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
      for (int tries = 0; tries < kTriesWithOwnData; ++tries) {
        Status status = CatchUp(kFirstStillTime * (1 << tries));
        if (status.code() != Code::kDataLoss) return status;
        spdlog::warn("{}", status.message());
      }
    }
    UPWELL_TRY(TakeNewIdentity());
    const Status status = CatchUp(Duration::max());
    return status.code() == Code::kDataLoss ? Status(Code::kUnavailable, status.message()) : status;
  }

 private:
  Status AwaitOthers() {
    for (const int other : others_) UPWELL_TRY(ensemble_.AwaitWrite({other}, watch_others_));
    return {};
  }

  Result<std::string> AwaitValue(const std::string& key) {
    return AwaitOutput({"get", "--print-value-only", key});
  }

  Result<std::string> AwaitOutput(const Words& command) {
    std::string output;
    UPWELL_TRY(ensemble_.Retry(watch_others_, [&]() -> Status {
      UPWELL_LET(said, ensemble_.Control({others_.front()}, command));
      output = std::move(said);
      return {};
    }));
    if (!output.empty()) output.pop_back();  // The end of the line.
    return output;
  }

  // A batch that they have passed and no longer hold was trimmed.
  Status ProtectWrites(const MemberLog& log) {
    const std::optional<LoggedAppend>& last = log.last_append;
    if (!last) return {};
    UPWELL_LET(head, AwaitValue(last->head_key));
    UPWELL_LET(batch, AwaitValue(last->key));
    if (head >= last->head && (batch.empty() || batch == last->batch)) return {};
    // A full etcd has refused the batch that would follow theirs.
    std::uint64_t theirs = 0;
    std::uint64_t own = 0;
    if (absl::SimpleAtoi(head, &theirs) && absl::SimpleAtoi(last->head, &own) &&
        own == theirs + 1) {
      UPWELL_LET(alarms, AwaitOutput({"alarm", "list"}));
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
        term = Field(state, "raftTerm");
        their_index_ = Field(state, "raftIndex");
        if (term > past) return {};
        const std::uint64_t id = Field(state, "member_id");
        if (id != Field(state, "leader")) follower = id;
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
    UPWELL_LET(address, UnusedLoopbackAddress());
    EtcdEnsemble hidden = ensemble_.WithClientAddress(member_, address);
    UPWELL_LET(command, hidden.Command(member_, dir_, /*founding=*/false));
    if (IsBeingReplaced(dir_)) {
      UPWELL_LET(flag, ensemble_.PresentMembersFlag(others_, watch_others_));
      command.push_back(flag);
    }
    UPWELL_TRY(process_.Start(command, /*tied=*/true));
    const Status status = Supervise(hidden, still_time);
    UPWELL_TRY(Kill({process_}));
    return status;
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
      UPWELL_TRY(ChangeMembers(watch_all, [](const Identity& now) {
        return now.learner ? Words{"member", "promote", now.id} : Words{};
      }));
      UPWELL_TRY(EndReplacement(dir_));
    }
    // From here on it has a vote, and makes up for another member that fails.
    const auto began = fs::file_time_type::clock::now();
    UPWELL_TRY(hidden.AwaitWrite({member_}, [&]() -> Status {
      // One that has committed other entries than the leader's takes no more, and never says so.
      if (fs::file_time_type::clock::now() - std::max(began, LastChange(dir_)) > still_time)
        return Error(Code::kDataLoss, "{} does not catch up", dir_.string());
      return watch_own();
    }));
    return hidden.Retry(watch_own, [&] { return CompareKeys(hidden); });
  }

  // Raft cannot tell two histories apart that went on from one copy, or began with one `--found`.
  Status CompareKeys(EtcdEnsemble& hidden) const {
    const Words hash = {"endpoint", "hashkv", "-w=json", kTimeToHash};
    UPWELL_LET(own, hidden.Control({member_}, hash));
    Result<std::string> theirs = Status(Code::kUnavailable, "no other member answers");
    for (const int other : others_) {
      if (!hidden.Write({other}).ok()) continue;
      Words at_revision = hash;
      at_revision.push_back(fmt::format("--rev={}", Field(own, "revision")));
      theirs = hidden.Control({other}, at_revision);
      // A revision that has been compacted cannot be named, even if it is the newest.
      if (!theirs.ok()) theirs = hidden.Control({other}, hash);
      if (theirs.ok()) break;
    }
    UPWELL_TRY(theirs);
    if (Field(own, "hash") == Field(*theirs, "hash")) return {};
    UPWELL_TRY(hidden.Write({member_}));
    UPWELL_LET(later, hidden.Control({member_}, hash));
    if (Field(later, "compact_revision") != Field(own, "compact_revision")) {
      return {Code::kUnavailable, "a compaction came between the hashes"};
    }
    return Error(Code::kDataLoss, "{} has other keys than the rest of etcd", dir_.string());
  }

  EtcdEnsemble& ensemble_;
  const int member_;
  const std::vector<int> others_;
  const fs::path dir_;
  const EtcdEnsemble::Watch watch_others_;
  Daemon process_;
  std::uint64_t their_index_ = 0;  // How far the others have committed.
};

}  // namespace

Status Rejoin(EtcdEnsemble& ensemble, int member, const std::vector<int>& others,
              const fs::path& data_dir, const fs::path& run_dir,
              const EtcdEnsemble::Watch& watch_others) {
  return Rejoining(ensemble, member, others, data_dir, run_dir, watch_others).Run();
}

}  // namespace upwell
