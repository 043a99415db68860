// Under the prefix and the layout's version, where N is a batch's number in 20 digits:
//
//   head                    N of the last batch
//   small/N, large/N        the batches, apart so that one read can bound its bytes
//   snapshot                N, then the state's checksum and size in 20 digits each
//   part/SNAPSHOT/OFFSET    the state of the snapshot with that value
#include "host/services/etcd_log_store.h"

#include <charconv>

#include "base/status.h"
#include "base/units.h"
#include "host/address.h"
#include "host/services/etcd_client.h"

namespace upwell {
namespace {

constexpr const char* kLayoutVersion = "v1/";
constexpr std::size_t kDigits = 20;
constexpr std::size_t kLargeBatchBytes = 8 * kKiB;
constexpr std::uint64_t kBatchesPerRead = 256;
constexpr std::int64_t kLargeBatchesPerRead = 2;
constexpr std::size_t kPartBytes = 512 * kKiB;

// Text that sorts as the number does.
std::string Digits(std::uint64_t number) { return fmt::format("{:0{}}", number, kDigits); }

// The `index`th number in `text`, or zero.
std::uint64_t NumberIn(std::string_view text, std::size_t index = 0) {
  text = text.substr(std::min(text.size(), index * kDigits), kDigits);
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

void SetRange(etcd::Range* range, std::string key, std::string end = "") {
  range->set_key(std::move(key));
  range->set_end(std::move(end));
}

void SetPut(etcd::Operation* operation, std::string key, std::string value) {
  operation->mutable_put()->set_key(std::move(key));
  operation->mutable_put()->set_value(std::move(value));
}

void RequireMissing(etcd::Txn& txn, std::string key) {
  etcd::Condition* condition = txn.add_conditions();
  condition->set_key(std::move(key));
  condition->set_version(0);
}

void RequireValue(etcd::Txn& txn, std::string key, etcd::Condition::Relation relation,
                  std::string value) {
  etcd::Condition* condition = txn.add_conditions();
  condition->set_key(std::move(key));
  condition->set_target(etcd::Condition::VALUE);
  condition->set_relation(relation);
  condition->set_value(std::move(value));
}

// What the `index`th operation read from its one key. Empty if the key is missing.
std::string_view ValueIn(const etcd::TxnResponse& response, int index) {
  const auto& entries = response.outcomes(index).read().entries();
  return entries.empty() ? std::string_view() : entries[0].value();
}

class EtcdLogStore final : public LogStore {
 public:
  EtcdLogStore(EtcdClient client, const EtcdOptions& options)
      : client_(std::move(client)),
        on_this_machine_(options.on_this_machine),
        root_(options.prefix + kLayoutVersion) {}

  Task<Result<bool>> Append(std::uint64_t number, std::string batch) override {
    const std::string key = Key(batch.size() < kLargeBatchBytes ? "small/" : "large/", number);
    etcd::Txn txn;
    if (number == 1) {
      RequireMissing(txn, head_);
    } else {
      RequireValue(txn, head_, etcd::Condition::EQUAL, Digits(number - 1));
    }
    SetPut(txn.add_then(), key, batch);
    SetPut(txn.add_then(), head_, Digits(number));
    SetRange(txn.add_otherwise()->mutable_read(), key);
    SetRange(txn.add_otherwise()->mutable_read(), head_);

    const std::uint64_t repeats = client_.repeats();
    UPWELL_CO_LET(response, co_await client_.Run(txn));
    // The try that answered may have lost to another try of this very call.
    co_return response.conditions_held() ||
        (client_.repeats() != repeats && ValueIn(response, 0) == batch &&
         NumberIn(ValueIn(response, 1)) == number);
  }

  // etcd 3.4 can answer a linearizable read with stale data after a pause, so this is a write.
  // Deleting a key that never exists goes through Raft like any other, but adds no revision.
  Task<Result<std::uint64_t>> Barrier() override {
    etcd::Txn txn;
    SetRange(txn.add_then()->mutable_erase(), root_ + "barrier");
    SetRange(txn.add_then()->mutable_read(), head_);
    UPWELL_CO_LET(response, co_await client_.Run(txn));
    co_return NumberIn(ValueIn(response, 1));
  }

  Task<Result<std::vector<std::string>>> Read(std::uint64_t first) override {
    etcd::Txn txn;
    for (const char* family : kFamilies) {
      SetRange(txn.add_then()->mutable_read(), Key(family, first),
               Key(family, first + kBatchesPerRead));
    }
    txn.mutable_then(1)->mutable_read()->set_limit(kLargeBatchesPerRead);
    SetRange(txn.add_then()->mutable_read(), snapshot_);
    UPWELL_CO_LET(response, co_await client_.Run(txn));
    if (first <= NumberIn(ValueIn(response, 2))) {
      co_return Error(Code::kTrimmed, "batch {} has been trimmed from the log", first);
    }

    std::vector<std::string> batches;
    std::array<int, kFamilies.size()> taken{};
    auto take_next_from = [&](int family) {
      auto& entries = *response.mutable_outcomes(family)->mutable_read()->mutable_entries();
      if (taken[family] == entries.size() ||
          entries[taken[family]].key() != Key(kFamilies[family], first + batches.size())) {
        return false;
      }
      batches.push_back(std::move(*entries[taken[family]++].mutable_value()));
      return true;
    };
    while (take_next_from(0) || take_next_from(1)) {
    }
    co_return batches;
  }

  Task<Status> Trim(LogSnapshot snapshot) override {
    const std::uint64_t last = snapshot.last_batch;
    if (last == 0) co_return Status();
    const std::string label =
        Digits(last) + Digits(Checksum(snapshot.state)) + Digits(snapshot.state.size());
    // Holds if this snapshot, or a later one, is there. Then each step does nothing.
    etcd::Txn unless_overtaken;
    RequireValue(unless_overtaken, snapshot_, etcd::Condition::GREATER, Digits(last));

    for (std::size_t offset = 0; offset < snapshot.state.size(); offset += kPartBytes) {
      etcd::Txn txn = unless_overtaken;
      SetPut(txn.add_otherwise(), PartKey(label, offset),
             snapshot.state.substr(offset, kPartBytes));
      UPWELL_CO_TRY(co_await client_.Run(txn));
    }

    etcd::Txn txn = unless_overtaken;
    // No condition on a value holds for a missing key, so an empty log does not count as short.
    etcd::Txn& unless_short = *txn.add_otherwise()->mutable_txn();
    RequireValue(unless_short, head_, etcd::Condition::LESS, Digits(last));
    SetPut(unless_short.add_otherwise(), snapshot_, label);
    SetRange(unless_short.add_otherwise()->mutable_erase(), Key("part/", 0), Key("part/", last));
    for (const char* family : kFamilies) {
      SetRange(unless_short.add_otherwise()->mutable_erase(), Key(family, 0),
               Key(family, last + 1));
    }
    etcd::Txn& if_empty = *unless_short.add_otherwise()->mutable_txn();
    RequireMissing(if_empty, head_);
    SetPut(if_empty.add_then(), head_, Digits(last));
    UPWELL_CO_LET(response, co_await client_.Run(txn));
    // It fails if another node has compacted further. Otherwise the next trim makes up for it.
    std::ignore = co_await client_.Compact(response.header().revision());
    co_return Status();
  }

  Task<Result<LogSnapshot>> ReadSnapshot() override {
    std::string label;
    std::string state;
    // Each round reads the next part, or finds that a later snapshot has replaced this one.
    do {
      etcd::Txn txn;
      SetRange(txn.add_then()->mutable_read(), snapshot_);
      SetRange(txn.add_then()->mutable_read(), PartKey(label, state.size()));
      UPWELL_CO_LET(response, co_await client_.Run(txn));
      if (ValueIn(response, 0) != label) {
        label = ValueIn(response, 0);
        state.clear();
      } else if (ValueIn(response, 1).empty()) {
        break;
      } else {
        state += ValueIn(response, 1);
      }
    } while (state.size() < NumberIn(label, 2));

    if (!label.empty() && Checksum(state) != NumberIn(label, 1)) {
      co_return Error(
          Code::kDataLoss,
          "the log's snapshot in etcd is damaged; recover the cluster from its archive");
    }
    co_return LogSnapshot{NumberIn(label), std::move(state)};
  }

  Task<Result<bool>> MoveLeaderAway() override { return client_.MoveLeaderFrom(on_this_machine_); }

 private:
  static constexpr std::array kFamilies = {"small/", "large/"};

  std::string Key(const char* family, std::uint64_t number) const {
    return root_ + family + Digits(number);
  }
  std::string PartKey(const std::string& label, std::size_t offset) const {
    return root_ + "part/" + label + "/" + Digits(offset);
  }

  EtcdClient client_;
  const std::vector<std::size_t> on_this_machine_;
  const std::string root_;
  const std::string head_ = root_ + "head";
  const std::string snapshot_ = root_ + "snapshot";
};

}  // namespace

Result<std::unique_ptr<LogStore>> OpenEtcdLogStore(HostRuntime& runtime, EtcdOptions options) {
  if (options.endpoints.empty()) {
    return Error(Code::kInvalidArgument, "etcd has no endpoints; list its members as HOST:PORT");
  }
  Result<std::shared_ptr<const TlsContext>> tls = std::shared_ptr<const TlsContext>();
  if (options.tls) tls = LoadTlsContext(*options.tls);
  UPWELL_TRY(tls);
  std::vector<GrpcClient> members;
  for (const std::string& endpoint : options.endpoints) {
    UPWELL_LET(address, ParseAddress(endpoint));
    members.emplace_back(runtime, TlsPeer{endpoint, address.host, TlsPeer::Kind::kEtcdGrpc}, *tls);
  }
  return {std::make_unique<EtcdLogStore>(EtcdClient(std::move(members)), options)};
}

}  // namespace upwell
