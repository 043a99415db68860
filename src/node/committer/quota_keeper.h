// Turns away the writes that would take a name past its quota.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "client/catalog/room_usage.h"
#include "node/committer/checkpointer.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"

namespace upwell {

// The log cannot know how well cells compress, so this is no rule of its own. The committer adds
// the writes that it has let in to what the owners last counted. See journal/sharing-a-cluster.md.
class QuotaKeeper {
  struct Ledger;

 public:
  // What a write takes from its quotas. Unless it is `Cancel`led, it counts as committed when this
  // is destroyed.
  class Charge {
   public:
    Charge() = default;
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge();

    void Cancel();

   private:
    friend class QuotaKeeper;
    std::vector<std::pair<std::shared_ptr<Ledger>, std::int64_t>> amounts_;
    std::shared_ptr<std::set<WriteId>> under_way_;
    WriteId id_;
  };

  QuotaKeeper(const LogView& log, const NodeOptions& options, Runtime& runtime,
              Checkpointer& checkpointer)
      : log_(log), options_(options), runtime_(runtime), checkpointer_(checkpointer) {}

  void OnBatch();

  // Takes a change as it was requested. Fails with kQuotaExceeded, and then charges nothing. It
  // waits for a count only if the name has had no whole one, or if it would otherwise refuse.
  Task<Status> Admit(const pb::Change& change, Charge& charge);

 private:
  struct Ledger {
    std::int64_t used_bytes() const { return counted.charged_bytes + since_bytes + pending_bytes; }

    RoomUsage counted;
    std::int64_t since_bytes = 0;    // Committed since that count began.
    std::int64_t pending_bytes = 0;  // On their way to the log.
    bool is_new = true;  // No count has had all shards, and no write has waited for one in vain.
  };
  using Amounts = std::map<std::string, std::int64_t>;

  Amounts AmountsOf(const pb::Change& change) const;
  Ledger& LedgerOf(const std::string& name);
  Status Judge(const Amounts& amounts);
  Task<> AwaitFirstCounts(const Amounts& amounts);
  Task<> AwaitFreshCount(MonotonicTime end);
  Task<> KeepCounting();
  Task<> Count();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Checkpointer& checkpointer_;
  std::optional<Client> client_;
  Quotas known_;  // As of the last batch.
  std::map<std::string, std::shared_ptr<Ledger>> ledgers_;
  std::shared_ptr<std::set<WriteId>> under_way_ = std::make_shared<std::set<WriteId>>();
  std::uint64_t counts_begun_ = 0;
  std::uint64_t counts_ended_ = 0;
  std::uint64_t counts_wanted_ = 0;
  Signal wanted_;
  Signal counted_;
  Scope counting_;
};

}  // namespace upwell
