#include "cli/seed_log.h"

#include "cli/moment_option.h"
#include "node/member/own_etcd.h"
#include "recovery/backup.h"
#include "recovery/restoring_copy.h"
#include "recovery/take_over.h"
#include "report/progress.h"

namespace upwell {
namespace {

constexpr Duration kEtcdPatience = 30s;

}  // namespace

Task<Status> AwaitEmptyLog(LogStore& log) {
  // The new etcd may have been started a moment ago.
  for (const MonotonicTime deadline = Now() + kEtcdPatience; Now() < deadline;
       co_await Sleep(100ms)) {
    if ((co_await log.Barrier()).code() != Code::kUnavailable) break;
  }
  const Status empty = co_await CheckLogIsEmpty(log);
  if (empty.code() != Code::kUnavailable) UPWELL_CO_TRY(co_await RequireUpwellsEtcd(log));
  co_return empty;
}

Task<Result<std::string>> SeedLog(HostRuntime& runtime, const NodeSetup& setup,
                                  const Arguments& arguments, RecoveredNodes nodes) {
  UPWELL_CO_LET(stores, OpenSharedStores(runtime, setup));
  const auto if_damaged = arguments.contains("allow_missing") ? IfDamaged::kGoOn : IfDamaged::kFail;
  UPWELL_CO_TRY(co_await AwaitEmptyLog(*stores.log));
  if (arguments.contains("take_over")) {
    UPWELL_CO_LET(taken,
                  co_await TakeStandbyOver(runtime, *stores.log, *stores.archive, if_damaged));
    co_return ToString(taken);
  }
  if (arguments.contains("from")) {
    UPWELL_CO_LET(backup, Blame("--from", co_await OpenMoment(runtime, arguments, "from")));
    const Progress progress;
    const auto show = [&](std::int64_t done, std::int64_t all) {
      progress.Show("copying", done, all);
    };
    Status copied = co_await BeginRestoringCopy(*backup.archive, *stores.archive);
    if (copied.ok()) {
      const BackupOptions options = {.if_damaged = if_damaged, .on_progress = show};
      copied = (co_await CopyBackup(runtime, *backup.archive, *stores.archive, options)).status();
    }
    if (copied.code() == Code::kAlreadyExists) {
      co_return Error(Code::kAlreadyExists, "--from needs an empty archive, and {} is in use",
                      setup.settings.archive);
    }
    UPWELL_CO_TRY(Blame("--from", copied));
  }
  UPWELL_CO_TRY(co_await CheckIsNoBackup(*stores.archive));
  UPWELL_CO_LET(recovery,
                co_await RecoverLog(runtime, *stores.log, *stores.archive, if_damaged, nodes));
  co_return ToString(recovery);
}

Task<Status> EndSeeding(HostRuntime& runtime, const NodeSetup& setup) {
  UPWELL_CO_LET(stores, OpenSharedStores(runtime, setup));
  co_return co_await EndRestoringCopy(*stores.archive);
}

}  // namespace upwell
