// status and top.
#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/target.h"
#include "cli/waits_command.h"
#include "config/quantity.h"
#include "os/machine.h"
#include "report/dashboard.h"
#include "report/progress.h"

namespace upwell {
namespace {

using Clock = std::chrono::steady_clock;

std::string WhereThePageIs(const ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    if (const std::int64_t port = CounterOf(node.counters, "http_port_now"); port != 0) {
      return fmt::format("\nThe status page is at {}\n", Printable(WithPort(node.address, port)));
    }
  }
  return "";
}

// Gives the last answer if the cluster has not settled in time.
Result<ClusterStatus> AskUntilSettled(const Target& target, Duration patience) {
  const Progress progress;
  for (const auto deadline = Clock::now() + patience;; std::this_thread::sleep_for(200ms)) {
    auto status = AskStatus(target);
    const bool settled = status.ok() ? Judge(*status).settled && status->shards_moving == 0
                                     : status.code() != Code::kUnavailable;
    if (settled || Clock::now() >= deadline) return status;
    progress.Show(
        Printable(status.ok() ? Judge(*status).sentences.front() : status.status().message()));
  }
}

Status ShowStatus(const Arguments& arguments) {
  UPWELL_LET(patience, Blame("--wait", ParseDuration(ValueOr(arguments, "wait", "0"))));
  UPWELL_LET(target, FindTarget(arguments));
  UPWELL_LET(status, AskUntilSettled(target, patience));
  const Dashboard dashboard = DashboardMaker().Next(status, Clock::now());
  fmt::print("{}", arguments.contains("json")
                       ? StatusJson(status) + "\n"
                       : FormatDashboard(dashboard, false) + WhereThePageIs(status));
  if ((dashboard.health.healthy || !arguments.contains("check")) &&
      (dashboard.health.settled || !arguments.contains("wait")))
    return {};
  return Error(Code::kUnavailable, "the cluster needs attention");
}

// On a terminal, draws over the last frame, and cuts off what does not fit.
void Draw(const std::string& frame) {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) {
    fmt::print("{}\n", frame);
  } else {
    std::vector<std::string> lines = absl::StrSplit(frame, '\n');
    lines.resize(std::min<std::size_t>(lines.size(), size.ws_row));
    fmt::print("\x1b[H\x1b[?7l{}\x1b[J\x1b[?7h", fmt::join(lines, "\x1b[K\n"));
  }
  std::fflush(stdout);
}

Status Top(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(interval, Blame("--interval", ParseDuration(ValueOr(arguments, "interval", "2s"))));
  const std::string endless = std::to_string(INT32_MAX);
  UPWELL_LET(frames,
             Blame("--count", ParseInteger(ValueOr(arguments, "count", endless), 1, INT32_MAX)));
  DashboardMaker maker;
  Status last;
  for (std::int64_t frame = 0; frame < frames; ++frame) {
    if (frame > 0) std::this_thread::sleep_for(std::max<Duration>(interval, 100ms));
    const auto status = cluster.GetStatus();
    last = status.status();
    Draw(last.ok() ? FormatDashboard(maker.Next(*status, Clock::now()), true)
                   : Printable(last.message()) + "\n");
  }
  return last;
}

}  // namespace

std::vector<Command> WatchCommands() {
  return {
      {"status", "Say whether the data is safe, and what is behind",
       "upwell status --cluster 10.0.0.1:7400",
       WithTargetOptions({{"--json", "Print every counter, as one line of JSON", Option::kFlag},
                          {"--check", "Exit with 1 unless all is well", Option::kFlag},
                          {"--wait", "Like --check, but first wait this long for all to be well"}}),
       ShowStatus},
      ClusterCommand("top", "Show the ready rate, waits, tiers, skew and sweeps, live",
                     "upwell top --interval 1s",
                     {{"--interval", "Between frames (2s)"},
                      {"--count", "Stop after this many frames, instead of at Ctrl-C"}},
                     Top),
      WaitsCommand(),
  };
}

}  // namespace upwell
