#include "etcd/own_member.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/status.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/rejoin.h"
#include "host/address.h"
#include "host/posix.h"
#include "os/files.h"
#include "os/machine.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;
using State = MemberStatus::State;

// Files in a member's directory, until its next start.
constexpr std::string_view kFounding = "founding";
constexpr std::string_view kTrusted = "trusted";

// A member's peers reach it on the port after its clients'.
std::vector<EtcdEnsemble::Member> MembersOf(const Settings& settings) {
  std::vector<EtcdEnsemble::Member> members;
  for (const std::string& client : settings.etcd) {
    members.push_back({client, WithPort(client, ParseAddress(client)->port + 1)});
  }
  return members;
}

Result<RaftPosition> EndOfWholeLog(const fs::path& dir) {
  return IsBeingReplaced(dir) ? RaftPosition() : EndOfEtcdLog(dir);
}

}  // namespace

Status CertifyMembers(const Settings& settings) {
  CredentialsPlan plan = {.keep = fs::path(settings.credentials).parent_path()};
  for (const std::string& etcd : settings.etcd) plan.etcd_hosts.push_back(ParseAddress(etcd)->host);
  const fs::path draft = plan.keep / "certifying";
  fs::remove_all(draft);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(draft, ignored);
  };
  UPWELL_TRY(GenerateCredentials(draft, plan));
  fs::remove_all(plan.keep / "etcd");
  fs::rename(draft / "etcd", plan.keep / "etcd");
  return SyncDirectory(plan.keep);
}

OwnMember::OwnMember(const Settings& settings, int index)
    : index_(index),
      dir_(settings.etcd_dir),
      prefix_(settings.etcd_prefix),
      ensemble_(MembersOf(settings), fs::path(settings.credentials).parent_path() / "etcd") {}

Status OwnMember::Found() const {
  if (HasEtcdLog(dir_)) {
    return Error(Code::kAlreadyExists, "{} already holds a member's data", dir_.string());
  }
  return ReplaceFile(dir_ / kFounding, "");
}

Status OwnMember::TrustDisk() const {
  UPWELL_LET(end, EndOfWholeLog(dir_));
  if (end == RaftPosition()) {
    return Error(Code::kDataLoss, "{} holds no whole member; start another one", dir_.string());
  }
  return ReplaceFile(dir_ / kTrusted, "");
}

Result<std::vector<std::string>> OwnMember::AwaitCommand() {
  UPWELL_TRY(FindEtcd());
  if (fs::remove(dir_ / kFounding)) return ensemble_.Command(index_, dir_, /*founding=*/true);
  Status sound;
  for (;;) {
    if (IsAhead(dir_)) UPWELL_TRY(AwaitStopOfOthers());
    std::vector<int> running;
    UPWELL_LET(step, Decide(running));
    if (step == NextStep::kGiveUp) {
      UPWELL_TRY(CheckMachineIsFit(sound));
      return Error(Code::kDataLoss,
                   "no member of etcd has any data. If the cluster is new, or is to be recovered "
                   "from its archive, run this once with --found on each of their machines");
    }
    if (step == NextStep::kStart) {
      sound = TryDisk();
      if (sound.ok()) break;
      if (sound.code() != Code::kUnavailable || ensemble_.size() == 1) return sound;
      const Status fit = CheckMachineIsFit(sound);
      spdlog::warn("{}", (fit.ok() ? sound : fit).message());
    }
    if (step != NextStep::kRejoin) {
      spdlog::warn("this member cannot go on from its data, and leaves the start to the others");
      stands_back_ = true;
      continue;
    }
    spdlog::info("the other members have a quorum; catching up with them");
    const Status joined = CatchUp(running);
    if (joined.ok()) break;
    if (joined.code() != Code::kOutdated && !IsAhead(dir_)) return joined;
  }
  fs::remove(dir_ / kTrusted);
  return ensemble_.Command(index_, dir_, /*founding=*/false);
}

Result<NextStep> OwnMember::Decide(std::vector<int>& running) const {
  UPWELL_LET(log, stands_back_ || IsBeingReplaced(dir_) ? MemberLog() : ReadEtcdLog(dir_));
  const RaftPosition end = log.end;
  const MemberStatus own = {State::kWaiting, end, log.last_committed_batch};
  std::vector<std::string> told;
  return AwaitTurn(ensemble_, index_, own, [&](const std::vector<MemberStatus>& roll) {
    if (IsSuperseded(log, roll)) return NextStep::kStandBack;
    running = MembersIn(roll, State::kRunning);
    const NextStep step = DecideStart(roll, index_, fs::exists(dir_ / kTrusted));
    std::vector<std::string> absent;
    for (const int member : MembersIn(roll, State::kAbsent))
      absent.push_back(ensemble_.PeerUrl(member));
    if (step == NextStep::kWait && !absent.empty() && std::exchange(told, absent) != absent) {
      spdlog::warn("waiting for {}, since {}", fmt::join(absent, " and "),
                   end == RaftPosition()
                       ? "this member has no data. A new cluster needs --found first"
                       : "this member's disk may be old. If it is surely not, and they cannot be "
                         "started, stop this and run it once with --trust-disk");
    }
    return step;
  });
}

// Once this process has become etcd, it could not tell the others that it fails to start.
Status OwnMember::TryDisk() const {
  UPWELL_LET(runtime, HostRuntime::Create());
  Daemon trial(dir_, "trial");
  for (int tries = 0; tries < kTriesWithOwnData; ++tries) {
    UPWELL_LET(address, UnusedLoopbackAddress());
    const EtcdEnsemble hidden = ensemble_.WithClientAddress(index_, address);
    UPWELL_LET(command, hidden.Command(index_, dir_, /*founding=*/false));
    UPWELL_TRY(Kill({trial}));
    UPWELL_TRY(trial.Start(command, /*tied=*/true));
    while (!trial.ExitStatus()) {
      if (runtime->Run(CallMember(*runtime, ensemble_, index_)).state == State::kRunning)
        return Kill({trial});
      std::this_thread::sleep_for(20ms);
    }
  }
  return trial.Ended();
}

// It does not answer the roll call meanwhile, so no other member can start beside those that run.
Status OwnMember::AwaitStopOfOthers() const {
  UPWELL_LET(runtime, HostRuntime::Create());
  spdlog::warn("{}. Waiting until they have all stopped", ExplainAhead(dir_));
  for (int other = 0; other < ensemble_.size(); ++other) {
    while (other != index_ &&
           runtime->Run(CallMember(*runtime, ensemble_, other)).state == State::kRunning) {
      std::this_thread::sleep_for(200ms);
    }
  }
  ForgetAhead(dir_);
  return {};
}

// Fails with kOutdated if one of the others stops while it is needed.
Status OwnMember::CatchUp(const std::vector<int>& others) {
  UPWELL_LET(runtime, HostRuntime::Create());
  const auto watch = [&]() -> Status {
    for (const int other : others) {
      if (runtime->Run(CallMember(*runtime, ensemble_, other)).state != State::kRunning)
        return {Code::kOutdated, "stopped"};
    }
    return {};
  };
  UPWELL_LET(predecessor, ensemble_.PredecessorOf(index_, others.front(), watch));
  if (!predecessor.empty() && runtime->Run(Listens(*runtime, predecessor))) {
    return Error(Code::kAlreadyExists,
                 "{} has this member's place in etcd, and still answers. If this machine is to "
                 "replace it, stop it first",
                 predecessor);
  }
  return Rejoin(ensemble_, index_, others, dir_, dir_, prefix_, watch);
}

}  // namespace upwell
