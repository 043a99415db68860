#include "cli/waits_command.h"

#include <fmt/chrono.h>

#include <map>
#include <numeric>

#include "cli/target.h"
#include "report/json.h"
#include "report/table.h"
#include "wire/wait_methods.h"

namespace upwell {
namespace {

using Row = pb::WaitsResponse::Row;

constexpr std::size_t kNodesAskedAtOnce = 32;
constexpr std::array kTierNames = {"memory", "disk", "archive"};

// A job's processes report to different nodes. Gives the longest waits first.
Task<Result<std::vector<Row>>> GatherWaits(Client& client, pb::WaitsRequest request) {
  UPWELL_CO_TRY(co_await client.Connect());
  const auto map = client.view().map();
  std::map<std::tuple<std::string, std::string, std::string>, Row> sums;
  const auto ask = [&](std::size_t i) -> Task<Status> {
    const ClusterMap::Node& node = map->nodes()[static_cast<int>(i)];
    if (node.state() == pb::ClusterMap::NODE_DRAINED) co_return Status();
    const auto reply = co_await client.caller().Call<WaitsMethod>(node.address(), request,
                                                                  Now() + client.options().timeout);
    if (!reply.ok()) {
      fmt::print(stderr, "The waits that node {} knows of are missing: {}\n", node.id(),
                 Printable(reply.status().message()));
      co_return Status();
    }
    for (const Row& row : reply->message.rows()) {
      const auto [sum, is_new] = sums.try_emplace({row.sum().job(), row.user(), row.array()}, row);
      AddWaits(is_new ? pb::WaitReport() : row.sum(), *sum->second.mutable_sum());
      sum->second.set_quiet_ns(std::min(sum->second.quiet_ns(), row.quiet_ns()));
    }
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ForEach(map->nodes().size(), kNodesAskedAtOnce, ask));
  std::vector<Row> rows;
  rows.reserve(sums.size());
  for (auto& [key, row] : sums) rows.push_back(std::move(row));
  std::ranges::sort(rows, std::greater(), [](const Row& row) {
    return std::accumulate(row.sum().waited_ns().begin(), row.sum().waited_ns().end(), 0.0);
  });
  co_return rows;
}

void PrintWaits(const std::vector<Row>& rows, bool as_json) {
  Table table = {
      {"JOB", "USER", "ARRAY", "LAST WAIT (UTC)", "FOR MEMORY", "FOR DISK", "FOR ARCHIVE"}};
  Json list = Json::array();
  for (const Row& row : rows) {
    const pb::WaitReport& sum = row.sum();
    const auto last = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()) -
                      row.quiet_ns() / 1'000'000'000;
    const std::string when = fmt::format("{:%FT%T}Z", fmt::gmtime(last));
    table.push_back({sum.job().empty() ? "-" : sum.job(), row.user(), row.array(), when});
    Json entry = {{"job", sum.job()}, {"user", row.user()}, {"array", row.array()}, {"last", when}};
    for (int tier = 0; tier < kReportedTiers; ++tier) {
      const double seconds = Seconds(Duration(sum.waited_ns(tier)));
      table.back().push_back(fmt::format("{:.2f} s in {} reads", seconds, sum.reads(tier)));
      entry[kTierNames.at(tier)] = {{"waited_s", seconds}, {"reads", sum.reads(tier)}};
    }
    list.push_back(std::move(entry));
  }
  fmt::print("{}", as_json        ? Dump(list) + "\n"
                   : rows.empty() ? "No such job has waited 10 ms or more.\n"
                                  : FormatTable(table));
}

Status ShowWaits(const Arguments& arguments) {
  pb::WaitsRequest request;
  request.set_job(ValueOr(arguments, "job", ""));
  request.set_user(ValueOr(arguments, "user", ""));
  return WithClient(arguments, [&](HostRuntime& /*runtime*/, Client& client) -> Task<Status> {
    UPWELL_CO_LET(rows, co_await GatherWaits(client, request));
    PrintWaits(rows, arguments.contains("json"));
    co_return Status();
  });
}

}  // namespace

Command WaitsCommand() {
  return {"waits", "Say how long jobs waited for their reads, and for which tier",
          "upwell waits --job 48211",
          WithTargetOptions({{"--job", "Only this Slurm job"},
                             {"--user", "Only this user"},
                             {"--json", "Print them as one line of JSON", Option::kFlag}}),
          ShowWaits};
}

}  // namespace upwell
