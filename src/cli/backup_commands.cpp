// backup and restore.
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/moment_option.h"
#include "cli/target.h"
#include "client/catalog/admin.h"
#include "config/quantity.h"
#include "host/services/open_archive.h"
#include "recovery/backup.h"
#include "recovery/restore.h"
#include "report/progress.h"
#include "report/table.h"

namespace upwell {
namespace {

// A cluster that has lost something may never finish a flush, and needs a backup all the more.
constexpr Duration kFlushPatience = 10min;

Task<Status> FlushFirst(Client& client, const Progress& progress) {
  pb::AdminRequest request;
  request.set_flush(true);
  for (AdminProgress last; last.moved_at == kNever || Now() - last.moved_at < kFlushPatience;) {
    const Result<AdminProgress> flush = co_await Administer(client, request, last);
    if (flush.code() == Code::kUnavailable && last.moved_at != kNever) {
      co_return Error(Code::kUnavailable, "{}. --no-flush backs up what was archived before",
                      flush.status().message());
    }
    if (!flush.ok() || flush->done) co_return flush.status();
    last = *flush;
    progress.Show(fmt::format("archiving, {} left", Count(last.shards_left, "shard")));
  }
  co_return Error(Code::kUnavailable,
                  "write-back is stuck, and `upwell status` says why; --no-flush backs up what was "
                  "archived before");
}

Task<Status> BackUpWith(HostRuntime& runtime, Client& client, const Arguments& arguments) {
  UPWELL_CO_LET(destination, Blame("DEST", OpenArchive(runtime, arguments.at("dest"))));
  int keep = BackupOptions().keep;
  if (arguments.contains("keep") && (!absl::SimpleAtoi(arguments.at("keep"), &keep) || keep < 1))
    co_return Error(Code::kInvalidArgument, "--keep takes a number of moments, at least 1");
  const Progress progress;
  if (!arguments.contains("no_flush")) UPWELL_CO_TRY(co_await FlushFirst(client, progress));
  BackupOptions options{
      .keep = keep,
      .read_unix_s = [] { return absl::ToUnixSeconds(absl::Now()); },
      .quick = arguments.contains("quick"),
      .if_damaged = arguments.contains("allow_missing") ? IfDamaged::kGoOn : IfDamaged::kFail,
      .place = AbsolutePlace(arguments.at("dest")),
      .on_progress = [&](std::int64_t done,
                         std::int64_t all) { progress.Show("copying", done, all); },
      .on_wait = [&] { progress.Show("waiting for the lock of an earlier backup"); }};
  UPWELL_CO_LET(backup, co_await BackUp(client, *destination, std::move(options)));
  progress.Clear();
  fmt::print("{}", ToString(backup));
  co_return Status();
}

Status ListBackup(const Arguments& arguments) {
  UPWELL_LET(runtime, HostRuntime::Create());
  UPWELL_LET(backup, Blame("DEST", OpenArchive(*runtime, arguments.at("dest"))));
  UPWELL_LET(moments, Blame("DEST", runtime->Run(ListMoments(*runtime, *backup))));
  UPWELL_LET(chosen, Blame("DEST", runtime->Run(OpenMoment(*runtime, arguments, "dest"))));
  UPWELL_LET(point, Blame("DEST", runtime->Run(ReadBackup(*chosen.archive))));
  Table table = {{"NAME", "TYPE", "SHAPE", "LATEST", "ATTACHED"}};
  point.catalog->ForEachBelow("", nullptr, std::nullopt, [&table](const NamedEntry& entry) {
    if (("/" + entry.name).find("/.") != std::string::npos) return true;  // Hidden, as from `ls`.
    if (entry.group) table.push_back({entry.name + "/", "group"});
    if (!entry.array || entry.array->original != ArrayId{}) return true;
    const ArrayEntry& array = *entry.array;
    const auto& steps = array.published.runs();
    table.push_back({entry.name, array.spec.dtype, fmt::to_string(fmt::join(array.spec.shape, "x")),
                     steps.empty() ? "" : std::to_string(steps.rbegin()->second - 1),
                     array.source ? array.source->path() : ""});
    return true;
  });
  std::sort(table.begin() + 1, table.end());
  Table past = {{"MOMENT", "MADE"}};
  for (const BackupMoment& moment : moments)
    past.push_back({std::to_string(Raw(moment.version)), TimeOf(moment)});
  fmt::print("{}As of {}.\n", FormatTable(table), ToString(chosen.moment));
  if (moments.size() > 1) fmt::print("\n{}", FormatTable(past));
  return {};
}

Task<Status> RestoreWith(HostRuntime& runtime, Client& client, const Arguments& arguments) {
  UPWELL_CO_LET(backup, Blame("DEST", co_await OpenMoment(runtime, arguments, "dest")));
  const Progress progress;
  const auto summary = [](const Restored& restored) {
    return fmt::format("{}, {}", Count(restored.array_count, "array"),
                       FormatSize(restored.cell_bytes));
  };
  const std::string new_name = ValueOr(arguments, "as", arguments.at("name"));
  UPWELL_CO_LET(restored,
                co_await Restore(client, *backup.archive, arguments.at("name"), new_name,
                                 [&](const Restored& some) { progress.Show(summary(some)); }));
  progress.Clear();
  fmt::print("Restored '{}' as of the backup's version {}: {}.\n", Printable(new_name),
             Raw(restored.version), summary(restored));
  if (new_name.find('/') != std::string::npos)
    fmt::print("No group above it expires it. Delete it when you no longer need it.\n");
  co_return Status();
}

Status RunRestore(const Arguments& arguments) {
  return WithClient(arguments, [&](HostRuntime& runtime, Client& client) {
    return RestoreWith(runtime, client, arguments);
  });
}

Status RunBackup(const Arguments& arguments) {
  if (arguments.contains("list")) return ListBackup(arguments);
  if (arguments.contains("at")) return Error(Code::kInvalidArgument, "--at goes with --list");
  return WithClient(arguments, [&](HostRuntime& runtime, Client& client) {
    return BackUpWith(runtime, client, arguments);
  });
}

}  // namespace

std::vector<Command> BackupCommands() {
  return {
      {"backup", "Make a whole, checked copy of a running cluster, or add a moment to one",
       "upwell backup /backups/upwell",
       WithTargetOptions(
           {{"DEST", "A directory on this machine, or s3://BUCKET/PREFIX", Option::kRequired},
            {"--keep", "How many moments DEST keeps, with this one (7)"},
            {"--list", "Only show DEST's moments, and what one holds. It needs no cluster",
             Option::kFlag},
            MomentOption(),
            // Spares reading DEST, but then damage there goes unnoticed. For frequent backups
            // between full ones. See journal/switches.md, for the next two as well.
            {"--quick", "Do not read again what DEST has from earlier backups", Option::kFlag},
            // Needs no write-back, but lacks the latest writes. For when write-back is stuck.
            {"--no-flush", "Copy what is archived already, without later writes", Option::kFlag},
            // Saves what is left, but the copy is not whole. For an archive that is damaged for
            // good.
            {"--allow-missing", "Go on although the archive has lost objects", Option::kFlag}}),
       RunBackup},
      {"restore", "Bring one array or group back from a backup, into a running cluster",
       "upwell restore /backups/upwell forecast/2027010500 --as recovered/2027010500",
       WithTargetOptions({{"DEST", "Where `upwell backup` wrote it", Option::kRequired},
                          {"NAME", "The array or group, as the backup has it", Option::kRequired},
                          {"--as", "Its name in the cluster, which must be free (NAME)"},
                          MomentOption()}),
       RunRestore}};
}

}  // namespace upwell
