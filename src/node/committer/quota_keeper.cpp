#include "node/committer/quota_keeper.h"

#include "client/cluster/pieces.h"
#include "grid/spec.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "node/common/charged_names.h"
#include "wire/usage_methods.h"

namespace upwell {
namespace {

// Counts that nobody waits for take about this part of the time, and the others half at most.
constexpr int kRestsPerQuotaCount = 20;
constexpr int kCountsPerTimeout = 20;  // While shards are missing from a name's first count.
// No write is larger, and sums of these cannot overflow.
constexpr std::int64_t kMostChargedBytes = std::int64_t{1} << 44;

std::string InUnits(std::int64_t bytes) {
  auto number = static_cast<double>(bytes);
  const std::array units = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  std::size_t unit = 0;
  for (; number >= 1000; number /= 1000) ++unit;
  return fmt::format("{:.4g} {}", number, units.at(unit));
}

}  // namespace

QuotaKeeper::Charge::~Charge() {
  for (const auto& [ledger, bytes] : amounts_) ledger->since_bytes += bytes;
  Cancel();
}

void QuotaKeeper::Charge::Cancel() {
  for (const auto& [ledger, bytes] : std::exchange(amounts_, {})) ledger->pending_bytes -= bytes;
  if (const auto ids = std::exchange(under_way_, nullptr)) ids->erase(id_);
}

void QuotaKeeper::OnBatch() {
  // A ledger misses what is written while its name has no quota.
  const Quotas& quotas = log_.state().quotas;
  std::exchange(known_, quotas).ForEachNotIn(quotas, [&](const std::string& name, auto /*bytes*/) {
    if (!quotas.contains(name)) ledgers_.erase(name);
  });
  if (!log_.IsCommitter() || quotas.empty()) {
    ledgers_.clear();
  } else if (counting_.size() == 0) {
    counting_.Spawn(KeepCounting());
  }
}

// Nodes build second layouts for as long as those exist, so they are only counted.
QuotaKeeper::Amounts QuotaKeeper::AmountsOf(const pb::Change& change) const {
  const LogState& state = log_.state();
  std::map<ArrayId, std::int64_t> by_array;
  const auto add = [&](const pb::Change& staged) {
    for (const pb::Part& part : staged.parts()) {
      const auto array = state.catalog->FindLatest(ArrayId{part.array()});
      const Result<Box> box = DecodeBox(part.box());
      if (!array || array->original != ArrayId{} || !box.ok() ||
          !CheckWithinLargestShape(*array->layout, *box).ok())
        continue;
      std::int64_t& bytes = by_array[array->id()];
      bytes += std::min(BytesOf(*array->layout, *box), kMostChargedBytes - bytes);
    }
  };
  add(change);
  for (const pb::Change& prepared : change.prepared()) add(prepared);
  Amounts amounts;
  for (const auto& [id, bytes] : by_array) {
    for (auto name = ChargedName(*state.catalog, id); !name.empty(); name = ParentOf(name)) {
      if (bytes > 0 && state.quotas.contains(name))
        amounts[name] = std::min(amounts[name] + bytes, kMostChargedBytes);
    }
  }
  return amounts;
}

QuotaKeeper::Ledger& QuotaKeeper::LedgerOf(const std::string& name) {
  std::shared_ptr<Ledger>& ledger = ledgers_[name];
  if (!ledger) ledger = std::make_shared<Ledger>();
  return *ledger;
}

Status QuotaKeeper::Judge(const Amounts& amounts) {
  for (const auto& [name, bytes] : amounts) {
    const std::int64_t* quota = log_.state().quotas.Get(name);
    const Ledger& ledger = LedgerOf(name);
    if (quota == nullptr || ledger.used_bytes() + bytes <= *quota) continue;
    return Error(Code::kQuotaExceeded,
                 "'{}' holds {} of its quota of {}, so a write of {} does not fit; see `upwell "
                 "usage {}`, and delete and purge something, or ask an admin for more",
                 name, InUnits(ledger.used_bytes()), InUnits(*quota), InUnits(bytes), name);
  }
  return {};
}

Task<Status> QuotaKeeper::Admit(const pb::Change& change, Charge& charge) {
  if (log_.state().quotas.empty()) co_return Status();
  const Amounts amounts = AmountsOf(change);
  // A repeat of a request that is on its way to the log.
  const auto is_repeat = [&] {
    return under_way_->contains(IdOf(change)) || log_.machine().Decided(IdOf(change));
  };
  if (amounts.empty() || is_repeat()) co_return Status();
  co_await AwaitFirstCounts(amounts);
  if (!Judge(amounts).ok()) co_await AwaitFreshCount(Now() + kLongestCounting);
  if (is_repeat()) co_return Status();
  if (Status verdict = Judge(amounts); !verdict.ok()) {
    // Write-back compresses what waits for it, and lets go of what has been purged.
    const auto waits = [&](auto& one) { return LedgerOf(one.first).counted.unarchived_bytes > 0; };
    if (std::ranges::any_of(amounts, waits)) checkpointer_.Want(log_.state().version);
    if (log_.state().last_freed > log_.machine().checkpoint().version)
      checkpointer_.Want(log_.state().last_freed);
    co_return verdict;
  }
  for (const auto& [name, bytes] : amounts) {
    LedgerOf(name).pending_bytes += bytes;
    charge.amounts_.emplace_back(ledgers_.at(name), bytes);
  }
  charge.id_ = IdOf(change);
  charge.under_way_ = under_way_;
  under_way_->insert(charge.id_);
  co_return Status();
}

// A name with a quota must not stay less available than one without, so it waits only once.
Task<> QuotaKeeper::AwaitFirstCounts(const Amounts& amounts) {
  const MonotonicTime end = Now() + options_.failure_timeout;
  const auto is_new = [this](const auto& one) {
    return log_.state().quotas.contains(one.first) && LedgerOf(one.first).is_new;
  };
  while (std::ranges::any_of(amounts, is_new) && Now() < end && log_.IsCommitter()) {
    co_await AwaitFreshCount(end);
    if (std::ranges::any_of(amounts, is_new))
      co_await SleepUntil(std::min(end, Now() + options_.failure_timeout / kCountsPerTimeout));
  }
  for (const auto& one : amounts) {
    if (is_new(one)) LedgerOf(one.first).is_new = false;
  }
}

Task<> QuotaKeeper::AwaitFreshCount(MonotonicTime end) {
  const std::uint64_t fresh = counts_wanted_ = counts_begun_ + 1;
  OnBatch();
  wanted_.NotifyAll();
  while (counts_ended_ < fresh) {
    if (counting_.size() == 0 || !co_await counted_.Wait(end)) break;
  }
}

Task<> QuotaKeeper::KeepCounting() {
  while (log_.IsCommitter() && !log_.state().quotas.empty()) {
    const MonotonicTime began = Now();
    ++counts_begun_;
    co_await OnBehalfOf({}, Count());
    counts_ended_ = counts_begun_;
    counted_.NotifyAll();
    const Duration took = std::min<Duration>(Now() - began, options_.upkeep_period);
    co_await Sleep(took);
    if (counts_wanted_ <= counts_ended_)
      co_await wanted_.Wait(Now() + options_.upkeep_period + kRestsPerQuotaCount * took);
  }
  counted_.NotifyAll();
}

// A count that lacks some shards can only show that more is held than was thought.
Task<> QuotaKeeper::Count() {
  if (!client_) {
    client_.emplace(runtime_, std::make_shared<ClusterView>(std::vector{options_.address}),
                    ClientOptions{.token = options_.peer_token, .name = "quotas"});
  }
  const Quotas quotas = log_.state().quotas;
  std::erase_if(ledgers_, [&](const auto& entry) { return !quotas.contains(entry.first); });
  std::map<std::string, std::pair<std::shared_ptr<Ledger>, std::int64_t>> before;
  for (const auto& [name, limit] : quotas) {
    const std::int64_t since_bytes = LedgerOf(name).since_bytes;
    before[name] = {ledgers_.at(name), since_bytes};
  }
  ChargedRoom room = co_await MeasureQuotas(*client_);
  for (const auto& [name, entry] : before) {
    const auto& [ledger, since_bytes] = entry;
    if (room.shortfall.ok()) ledger->is_new = false;
    RoomUsage& counted = room.by_name[name];
    if (!room.shortfall.ok() &&
        counted.charged_bytes <= ledger->counted.charged_bytes + since_bytes)
      continue;
    ledger->counted = std::move(counted);
    ledger->since_bytes -= since_bytes;
  }
}

}  // namespace upwell
