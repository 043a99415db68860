#include "local/local_etcd.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "config/settings.h"
#include "etcd/cold_start.h"
#include "etcd/comparison.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/rejoin.h"
#include "etcd/wal.h"
#include "host/posix.h"
#include "host/services/etcd_roster.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// The folder of a new etcd's members, before and after it is known to be whole.
constexpr std::string_view kSeeding = "seeding-etcd";
constexpr std::string_view kSeeded = "seeded-etcd";

std::vector<EtcdEnsemble::Member> MembersOf(const LocalPlan& plan) {
  std::vector<EtcdEnsemble::Member> members;
  for (const LocalPlan::EtcdMember& ports : plan.etcd) {
    members.push_back({LoopbackAddress(ports.client_port), LoopbackAddress(ports.peer_port)});
  }
  return members;
}

}  // namespace

LocalEtcd::LocalEtcd(const std::filesystem::path& dir, const LocalPlan& plan, bool tied)
    : dir_(dir),
      data_root_(dir),
      tied_(tied),
      ensemble_(MembersOf(plan), EtcdServerFiles(dir / "credentials/etcd")) {
  for (int member = 0; member < ensemble_.size(); ++member) {
    everyone_.push_back(member);
    daemons_.emplace_back(dir, EtcdEnsemble::NameOf(member));
  }
}

std::filesystem::path LocalEtcd::DataDir(int member) const {
  return data_root_ / daemons_[member].name();
}

Status LocalEtcd::Start(int member, bool founding) {
  UPWELL_LET(command, ensemble_.Command(member, DataDir(member), founding));
  return daemons_[member].Start(command, tied_);
}

Status LocalEtcd::AllRunning(const std::vector<int>& members) const {
  for (const int member : members) {
    if (!daemons_[member].pid()) return daemons_[member].Ended();
  }
  return {};
}

Status LocalEtcd::Found() {
  UPWELL_TRY(Stop());
  UPWELL_TRY(FinishRefounding());
  for (const int member : everyone_) {
    std::filesystem::remove_all(DataDir(member));
    UPWELL_TRY(Start(member, /*founding=*/true));
    // Before it makes its log, a founder asks each peer that listens. Those that start together
    // wait a second for each other's answers.
    UPWELL_TRY(ensemble_.Retry([&] { return AllRunning({member}); },
                               [&] {
                                 return fs::exists(DataDir(member) / "member/wal")
                                            ? Status()
                                            : Status(Code::kUnavailable, "it has no log yet");
                               }));
  }
  for (const int member : everyone_) {
    UPWELL_TRY(ensemble_.AwaitWrite({member}, [&] { return AllRunning(everyone_); }));
  }
  return ensemble_.Retry([&] { return AllRunning(everyone_); }, [&] { return Report(); });
}

Status LocalEtcd::Report() const { return ensemble_.Ask(everyone_).Put(ReportKey(0), ""); }

bool LocalEtcd::HasQuorumOfDisks() const {
  const auto has_data = [&](int member) {
    const auto end = EndOfEtcdLog(DataDir(member));
    return !end.ok() || *end != RaftPosition();
  };
  return std::cmp_greater_equal(std::ranges::count_if(everyone_, has_data),
                                MajorityOf(everyone_.size()));
}

Status LocalEtcd::Refound(const std::function<Status()>& seed) {
  UPWELL_TRY(MakeDirectories(dir_ / kSeeding));
  data_root_ = dir_ / kSeeding;
  Status status = Found();
  if (status.ok()) status = seed();
  data_root_ = dir_;
  UPWELL_TRY(Stop());
  if (!status.ok()) {
    fs::remove_all(dir_ / kSeeding);
    return status;
  }
  fs::rename(dir_ / kSeeding, dir_ / kSeeded);
  UPWELL_TRY(SyncDirectory(dir_));
  return FinishRefounding();
}

// If this is interrupted, the next start goes on with it.
Status LocalEtcd::FinishRefounding() const {
  const fs::path seeded = dir_ / kSeeded;
  if (!fs::exists(seeded)) return {};
  fs::path aside;
  for (int i = 1; !fs::create_directory(aside = dir_ / fmt::format("discarded-etcd-{}", i));) ++i;
  for (const Daemon& daemon : daemons_) {
    const std::string& name = daemon.name();
    if (!fs::exists(seeded / name)) continue;
    if (fs::exists(dir_ / name)) fs::rename(dir_ / name, aside / name);
    fs::rename(seeded / name, dir_ / name);
  }
  if (fs::is_empty(aside)) fs::remove(aside);
  fs::remove(seeded);
  return SyncDirectory(dir_);
}

Status LocalEtcd::AwaitOrStop(int member, const std::vector<int>& running) {
  return ensemble_.AwaitWrite({member}, [&]() -> Status {
    UPWELL_TRY(AllRunning(running));
    if (!SkipsEntries(ensemble_, member, running)) return {};
    UPWELL_TRY(Kill({daemons_[member]}));
    return Error(Code::kUnavailable, "{} skips what the others commit", DataDir(member).string());
  });
}

// Whatever was committed is in the longest log, unless most disks are old. A bare quorum that
// includes that log can elect no leader without it. Once they have committed a write they all
// hold everything, and the other members can rejoin.
Status LocalEtcd::TryToRevive() {
  std::vector<int> members;
  std::vector<std::pair<RaftPosition, int>> stopped;
  std::map<int, MemberLog> logs;
  std::vector<MemberStatus> roll;
  for (const int member : everyone_) {
    if (IsBeingReplaced(DataDir(member))) {
      UPWELL_TRY(Kill({daemons_[member]}));
    } else if (daemons_[member].pid()) {
      members.push_back(member);
    } else if (!daemons_[member].started()) {  // Or else its disk has just failed to start it.
      UPWELL_LET(log, ReadEtcdLog(DataDir(member)));
      roll.push_back({MemberStatus::State::kWaiting, log.end, log.last_committed_batch});
      logs[member] = std::move(log);
    }
  }
  for (const auto& [member, log] : logs) {
    if (log.end != RaftPosition() && !IsSuperseded(log, roll))
      stopped.emplace_back(log.end, member);
  }
  for (const int member : everyone_) {
    if (members.empty()) ForgetAhead(DataDir(member));
    if (IsAhead(DataDir(member))) return {Code::kAlreadyExists, ExplainAhead(DataDir(member))};
  }
  if (members.size() + stopped.size() < MajorityOf(everyone_.size())) {
    return Error(
        Code::kDataLoss,
        "most of the etcd members in {} have lost their data or cannot start. "
        "If the data is gone for good, `upwell recover` goes on from one that is left with "
        "--from-etcd, or else from the archive",
        dir_.string());
  }
  std::ranges::sort(stopped, std::greater());
  const bool all_alike =
      stopped.size() == everyone_.size() && stopped.front().first == stopped.back().first;
  for (const auto& [end, member] : stopped) {
    if (members.size() >= MajorityOf(everyone_.size()) && !all_alike) break;
    UPWELL_TRY(Start(member, /*founding=*/false));
    members.push_back(member);
  }
  for (const int member : members) {
    if (daemons_[member].started()) UPWELL_TRY(AwaitOrStop(member, members));
  }
  std::vector<int> in_turn = everyone_;  // etcd takes one learner at a time.
  std::ranges::partition(in_turn, [&](int one) { return IsBeingReplaced(DataDir(one)); });
  for (const int member : in_turn) {
    if (std::ranges::count(members, member) > 0) continue;
    UPWELL_TRY(Rejoin(ensemble_, member, members, DataDir(member), dir_, Settings().etcd_prefix,
                      [&] { return AllRunning(members); }));
    UPWELL_TRY(Start(member, /*founding=*/false));
    members.push_back(member);
  }
  const auto watch = [&] { return AllRunning(everyone_); };
  for (const int member : everyone_) {
    if (daemons_[member].started()) UPWELL_TRY(ensemble_.AwaitWrite({member}, watch));
  }
  UPWELL_TRY(ensemble_.AwaitWrite(everyone_, watch));
  if (const std::optional<int> outvoted =
          FindOutvoted(ensemble_, everyone_, Settings().etcd_prefix)) {
    UPWELL_TRY(Kill({daemons_[*outvoted]}));
    return Error(Code::kUnavailable, "{} has other keys than the rest of etcd",
                 DataDir(*outvoted).string());
  }
  return watch();
}

// A try fails with kUnavailable if a member ends: one with a damaged disk, one that was outvoted,
// or one that had been killed but had not yet died.
Status LocalEtcd::Revive() {
  UPWELL_TRY(Kill({Daemon(dir_, kCatchingUp)}));  // That of an `up` which was killed.
  UPWELL_TRY(FinishRefounding());
  Status ended;
  for (int tries = 0; tries < ensemble_.size(); ++tries) {
    Status status = TryToRevive();
    if (status.code() == Code::kDataLoss && !ended.ok()) {
      UPWELL_TRY(CheckMachineIsFit(ended));
      return Error(status.code(), "{}.\n{}", status.message(), ended.message());
    }
    // Before 0.7.0 it had none. A full etcd takes none, and must start all the same.
    if (status.ok()) std::ignore = Report();
    if (status.code() != Code::kUnavailable) return status;
    ended = std::move(status);
  }
  UPWELL_TRY(CheckMachineIsFit(ended));
  return ended;
}

}  // namespace upwell
