#include "log/state/history_ledger.h"

namespace upwell {
namespace {

void Post(HistoryLedger::Account& account, const HistoryLedger::Account& change) {
  account.formers += change.formers;
  account.former_bytes += change.former_bytes;
  account.moments += change.moments;
  account.moment_bytes += change.moment_bytes;
}

template <typename Key>
void Post(PersistentMap<Key, HistoryLedger::Account>& accounts, const Key& key,
          const HistoryLedger::Account& change) {
  if (!accounts.contains(key)) return accounts.Set(key, change);
  HistoryLedger::Account& account = accounts.Edit(key);
  Post(account, change);
  if (account == HistoryLedger::Account{}) accounts.Erase(key);
}

}  // namespace

void HistoryLedger::CountFormer(const std::string& name, Version until, std::int64_t bytes,
                                std::int64_t sign) {
  const Account change{.formers = sign, .former_bytes = sign * bytes};
  const std::pair key(until, SubjectOf(name));
  Post(total_, change);
  Post(by_subject_, key.second, change);
  Post(by_change_, key, change);
}

void HistoryLedger::CountMoment(const std::string& subject, Version version, std::int64_t bytes,
                                std::int64_t sign) {
  if (const auto rank = RankOf(subject)) by_rank_.Erase(*rank);
  const Account change{.moments = sign, .moment_bytes = sign * bytes};
  Post(total_, change);
  Post(by_subject_, subject, change);
  sign > 0 ? moments_.Set({subject, version}, true) : moments_.Erase({subject, version});
  if (const auto rank = RankOf(subject)) by_rank_.Set(*rank, true);
}

std::optional<HistoryLedger::Rank> HistoryLedger::RankOf(const std::string& subject) const {
  const auto oldest = moments_.lower_bound({subject, Version{}});
  if (oldest == moments_.end() || oldest->first.first != subject) return std::nullopt;
  return Rank{-by_subject_.at(subject).moments, {oldest->first.second, subject}};
}

}  // namespace upwell
