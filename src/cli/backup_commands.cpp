// backup.
#include "cli/commands.h"
#include "cli/target.h"
#include "client/catalog/admin.h"
#include "config/quantity.h"
#include "host/services/open_archive.h"
#include "recovery/backup.h"
#include "report/progress.h"

namespace upwell {
namespace {

// A cluster that has lost something may never finish a flush, and needs a backup all the more.
constexpr Duration kFlushPatience = 10min;

Task<Status> FlushFirst(Client& client, const Progress& progress) {
  pb::AdminRequest request;
  request.set_flush(true);
  std::int64_t shards_left = -1;
  for (MonotonicTime moved = Now(); Now() - moved < kFlushPatience;) {
    const Result<AdminProgress> flush = co_await Administer(client, request);
    UPWELL_CO_TRY(flush);
    if (flush->done) co_return Status();
    if (std::exchange(shards_left, flush->shards_left) != shards_left) moved = Now();
    progress.Show(fmt::format("archiving, {} left", Count(shards_left, "shard")));
  }
  co_return Error(Code::kUnavailable,
                  "write-back is stuck, and `upwell status` says why; --no-flush backs up what was "
                  "archived before");
}

Task<Status> BackUpWith(HostRuntime& runtime, Client& client, const Arguments& arguments) {
  const auto destination = OpenArchive(runtime, arguments.at("dest"));
  UPWELL_CO_TRY(Blame("DEST", destination.status()));
  const Progress progress;
  if (!arguments.contains("no_flush")) UPWELL_CO_TRY(co_await FlushFirst(client, progress));
  BackupOptions options{
      .quick = arguments.contains("quick"),
      .if_damaged = arguments.contains("allow_missing") ? IfDamaged::kGoOn : IfDamaged::kFail,
      .on_progress = [&](std::int64_t done,
                         std::int64_t all) { progress.Show("copying", done, all); },
      .on_wait = [&] { progress.Show("waiting for the lock of an earlier backup"); }};
  const Result<Backup> backup = co_await BackUp(client, **destination, std::move(options));
  UPWELL_CO_TRY(backup);
  progress.Clear();
  fmt::print("{}", ToString(*backup));
  co_return Status();
}

Status RunBackup(const Arguments& arguments) {
  return WithClient(arguments, [&](HostRuntime& runtime, Client& client) {
    return BackUpWith(runtime, client, arguments);
  });
}

}  // namespace

std::vector<Command> BackupCommands() {
  return {
      {"backup", "Make a whole, checked copy of a running cluster, or bring one up to date",
       "upwell backup /backups/upwell",
       WithTargetOptions(
           {{"DEST", "A directory on this machine, or s3://BUCKET/PREFIX", Option::kRequired},
            {"--quick", "Do not read again what DEST has from earlier backups", Option::kFlag},
            {"--no-flush", "Copy what is archived already, without later writes", Option::kFlag},
            {"--allow-missing", "Go on although the archive has lost objects", Option::kFlag}}),
       RunBackup}};
}

}  // namespace upwell
