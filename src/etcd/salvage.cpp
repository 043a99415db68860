#include "etcd/salvage.h"

#include <absl/cleanup/cleanup.h>

#include "base/status.h"
#include "etcd/ensemble.h"
#include "etcd/wal.h"
#include "host/services/etcd_log_store.h"
#include "os/files.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Whether the target's log, which ends at `last`, is what an interrupted copy has left.
Task<Result<bool>> IsPartOf(LogStore& source, const LogSnapshot& snapshot, LogStore& target,
                            std::uint64_t last) {
  if (last < snapshot.last_batch) co_return false;
  UPWELL_CO_LET(stored, co_await target.ReadSnapshot());
  if (stored.last_batch != snapshot.last_batch || stored.state != snapshot.state) co_return false;
  if (last == snapshot.last_batch) co_return true;
  UPWELL_CO_LET(original, co_await source.Read(last));
  UPWELL_CO_LET(copy, co_await target.Read(last));
  co_return !original.empty() && !copy.empty() && original.front() == copy.front();
}

Task<Result<std::uint64_t>> CopyLog(LogStore& source, LogStore& target) {
  UPWELL_CO_LET(end, co_await source.Barrier());
  if (end == 0) co_return Error(Code::kNotFound, "it holds no log; check `etcd_prefix`");
  UPWELL_CO_LET(snapshot, co_await source.ReadSnapshot());
  UPWELL_CO_LET(last, co_await target.Barrier());
  if (last == 0) {
    last = snapshot.last_batch;
    UPWELL_CO_TRY(co_await target.Trim(std::move(snapshot)));
  } else {
    UPWELL_CO_LET(is_part, co_await IsPartOf(source, snapshot, target, last));
    if (!is_part) {
      co_return Error(Code::kAlreadyExists,
                      "etcd holds another log already. If it is this cluster's and sound, just "
                      "start the nodes. Otherwise start etcd on new, empty directories");
    }
  }
  while (last < end) {
    UPWELL_CO_LET(batches, co_await source.Read(last + 1));
    if (batches.empty()) co_return Error(Code::kDataLoss, "its log lacks batch {}", last + 1);
    for (std::string& batch : batches) {
      UPWELL_CO_LET(stored, co_await target.Append(++last, std::move(batch)));
      if (!stored) co_return Error(Code::kAlreadyExists, "something else writes to the new etcd");
    }
  }
  co_return end;
}

}  // namespace

Task<Result<std::uint64_t>> SalvageLog(HostRuntime& runtime, const NodeSetup& setup,
                                       fs::path data_dir, LogStore& target) {
  UPWELL_CO_LET(log_end, EndOfEtcdLog(data_dir));
  if (log_end == RaftPosition() || !setup.credentials.etcd) {
    co_return Error(Code::kInvalidArgument, "{} is no sound directory of a member that Upwell ran",
                    data_dir.string());
  }
  UPWELL_CO_LET(lock, LockDirectory(data_dir, /*wait=*/false));
  const fs::path copy = fs::absolute(data_dir) / "salvaging";
  fs::remove_all(copy);
  Daemon process(copy, "etcd");
  const absl::Cleanup tidy = [&] {
    std::ignore = Kill({process});
    std::error_code ignored;
    fs::remove_all(copy, ignored);
  };
  UPWELL_CO_TRY(MakeDirectories(copy));
  fs::copy(data_dir / "member", copy / "member", fs::copy_options::recursive);
  UPWELL_CO_TRY(CommitWholeEtcdLog(copy));

  UPWELL_CO_LET(client, HoldLoopbackAddress());
  UPWELL_CO_LET(peer, HoldLoopbackAddress());
  EtcdEnsemble alone({{client.address, peer.address}},
                     EtcdServerFiles(fs::path(setup.settings.credentials).parent_path() / "etcd"));
  UPWELL_CO_LET(command, alone.Command(0, copy, /*founding=*/false));
  command.emplace_back("--force-new-cluster");
  // As it starts it calls its old peers, whose addresses and ids the new etcd has. So it is given
  // no authority that they could prove themselves by.
  command.push_back("--peer-trusted-ca-file=" + setup.credentials.etcd->certificate.string());
  UPWELL_CO_TRY(process.Start(command, /*tied=*/true));
  UPWELL_CO_TRY(
      alone.AwaitWrite({0}, [&] { return process.ExitStatus() ? process.Ended() : Status(); }));
  UPWELL_CO_LET(source, OpenEtcdLogStore(runtime, {.endpoints = {client.address},
                                                   .prefix = setup.settings.etcd_prefix,
                                                   .tls = setup.credentials.etcd}));
  co_return co_await CopyLog(*source, target);
}

}  // namespace upwell
