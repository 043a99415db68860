#include "report/loads.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "config/quantity.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxRows = 40;
constexpr int kMaxClientsOfUser = 4;

std::vector<std::string> Row(const ClientLoad& load) {
  const auto flow = [](double bytes) { return FormatSize(bytes) + "/s"; };
  const bool of_user = load.client.empty();
  return {of_user ? load.user : "",
          of_user ? "all" : load.client,
          std::string(PriorityName(load.priority)),
          fmt::format("{:.0f}/s", load.requests_per_s),
          load.requests_per_s > 0
              ? fmt::format("{:.2f} ms", 1e3 * load.waited_s_per_s / load.requests_per_s)
              : "-",
          std::to_string(load.running),
          flow(load.read_bytes_per_s),
          flow(load.archive_bytes_per_s),
          flow(load.written_bytes_per_s)};
}

bool IsListedBefore(const ClientLoad& a, const ClientLoad& b) {
  if (a.bytes_per_s() != b.bytes_per_s()) return a.bytes_per_s() > b.bytes_per_s();
  return std::tie(a.user, a.priority, a.client) < std::tie(b.user, b.priority, b.client);
}

}  // namespace

std::vector<ClientLoad> SumLoads(const ClusterStatus& status) {
  std::map<std::pair<std::string, Priority>, std::map<std::string, ClientLoad>> sums;
  for (const NodeStatus& node : status.nodes) {
    for (const ClientLoad& load : node.loads) {
      auto& of_user = sums[{load.user, load.priority}];
      of_user.try_emplace("", ClientLoad{.user = load.user, .priority = load.priority});
      const auto [sum, added] = of_user.try_emplace(load.client, load);
      if (!added) sum->second += load;
    }
  }
  std::vector<std::vector<ClientLoad>> users;
  for (const auto& [user, clients] : sums) {
    std::vector<ClientLoad>& rows = users.emplace_back();
    for (const auto& [client, load] : clients) rows.push_back(load);
    std::ranges::sort(rows.begin() + 1, rows.end(), IsListedBefore);
  }
  std::ranges::sort(users, IsListedBefore, [](const auto& rows) -> auto& { return rows.front(); });
  std::vector<ClientLoad> loads;
  for (const auto& rows : users) loads.insert(loads.end(), rows.begin(), rows.end());
  return loads;
}

Table LoadTable(const ClusterStatus& status) {
  Table table = {{"USER", "CLIENT", "PRIORITY", "REQUESTS", "WAIT", "WAITING", "READ",
                  "FROM ARCHIVE", "WRITTEN"}};
  for (int clients = 0; const ClientLoad& load : SumLoads(status)) {
    clients = load.client.empty() ? 0 : clients + 1;
    if (clients <= kMaxClientsOfUser && table.size() <= kMaxRows) table.push_back(Row(load));
  }
  return table.size() > 1 ? table : Table();
}

}  // namespace upwell
