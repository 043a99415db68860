#include "rpc/usage.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/bytes.h"
#include "base/scheduler.h"

namespace upwell {
namespace {

constexpr Duration kMemory = 2s;
constexpr double kLeastRequestsPerS = 0.01;
constexpr std::size_t kMaxRows = 64;  // Of users, and as many of clients.

void KeepBusiest(std::vector<ClientLoad>& rows) {
  std::multimap<double, ClientLoad, std::greater<>> ranked;  // Equals keep their order.
  for (const ClientLoad& row : rows) ranked.emplace(row.bytes_per_s(), row);
  rows.clear();
  for (auto& [rate, row] : ranked) {
    if (rows.size() < kMaxRows) rows.push_back(std::move(row));
  }
}

bool IsIdle(const ClientLoad& load) {
  return load.running == 0 && load.requests_per_s < kLeastRequestsPerS;
}

}  // namespace

std::uint32_t ClientMachineOf(const Origin& origin) {
  const std::string_view address = origin.address;
  return static_cast<std::uint32_t>(Checksum(address.substr(0, address.rfind(':')))) | 1;
}

Usage::Meter::Meter(const Origin& origin)
    : load_{.user = origin.account.user, .client = origin.client, .priority = origin.priority},
      machine_(ClientMachineOf(origin)),
      faded_at_(Now()) {}

void Usage::Meter::Add(const ClientLoad& amounts) {
  Fade();
  used_at_ = faded_at_;
  for (const auto rate : ClientLoad::kRates) load_.*rate += amounts.*rate / Seconds(kMemory);
}

void Usage::Meter::Fade() {
  const MonotonicTime now = Now();
  const double kept = std::exp(-Seconds(now - std::exchange(faded_at_, now)) / Seconds(kMemory));
  for (const auto rate : ClientLoad::kRates) load_.*rate *= kept;
}

std::shared_ptr<Usage::Meter> Usage::MeterOf(const Origin& origin) {
  if (meters_.size() > forget_at_) Forget();
  const Requester& from = origin.requester;
  std::shared_ptr<Meter>& meter = meters_[{from.user, from.rank, from.client}];
  if (!meter) meter = std::make_shared<Meter>(origin);
  return meter;
}

bool Usage::HasLeft(const Requester& requester) const {
  const auto meter = meters_.find({requester.user, requester.rank, requester.client});
  return meter == meters_.end() || meter->second.use_count() == 1;
}

Usage::Count Usage::ClientsSince(MonotonicTime time) const {
  std::int64_t clients = 0;
  std::set<std::uint32_t> machines;
  for (const auto& [key, meter] : meters_) {
    if (meter->used_at_ < time && meter->load_.running == 0) continue;
    ++clients;
    machines.insert(meter->machine_);
  }
  return {clients, std::ssize(machines)};
}

void Usage::NoteArchiveRead(std::int64_t bytes) {
  const Requester from = CurrentRequester();
  // An overdue request names no client, and counts for the user's first.
  const auto meter = meters_.lower_bound({from.user, from.rank, from.client});
  if (meter == meters_.end() || std::get<0>(meter->first) != from.user) return;
  meter->second->Add({.archive_bytes_per_s = static_cast<double>(bytes)});
}

void Usage::Forget() {
  std::erase_if(meters_, [](const auto& entry) {
    entry.second->Fade();
    return entry.second.use_count() == 1 && IsIdle(entry.second->load_);
  });
  forget_at_ = 2 * meters_.size() + kMaxRows;
}

std::vector<ClientLoad> Usage::Busiest() {
  Forget();
  std::vector<ClientLoad> users;
  std::vector<ClientLoad> clients;
  for (const auto& [key, meter] : meters_) {
    const ClientLoad& load = meter->load_;
    if (IsIdle(load)) continue;
    if (users.empty() || users.back().user != load.user || users.back().priority != load.priority) {
      users.push_back({.user = load.user, .priority = load.priority});
    }
    users.back() += load;
    if (!load.client.empty()) clients.push_back(load);
  }
  KeepBusiest(users);
  KeepBusiest(clients);
  users.insert(users.end(), clients.begin(), clients.end());
  return users;
}

}  // namespace upwell
