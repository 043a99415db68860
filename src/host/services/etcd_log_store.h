// The log, kept in etcd.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "host/credentials.h"
#include "host/host_runtime.h"
#include "runtime/log_store.h"

namespace upwell {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "host:port" of each member's client port.
  std::string prefix = "upwell/";      // Of every key. Clusters that share an etcd differ in it.
  std::optional<TlsFiles> tls;         // From `Credentials::etcd`.
  std::vector<std::size_t> on_this_machine = {};  // Indexes into `endpoints`.
  // Whether a batch is the one that the next was written after. Without it, only votes find damage.
  std::function<bool(std::string_view batch, std::string_view next)> precedes = {};
};

class MovableLogStore : public LogStore {
 public:
  // Requires a valid address.
  virtual void MoveMember(std::size_t index, const std::string& endpoint, bool on_this_machine) = 0;
};

// `EtcdOptions::precedes` for the batches that nodes write.
bool BatchPrecedes(std::string_view batch, std::string_view next);

// The key that holds the number of the last batch.
std::string HeadKey(const std::string& prefix);
// The key whose value begins with the number of the last batch that was trimmed.
std::string SnapshotKey(const std::string& prefix);

// Connects on first use, so it succeeds while etcd is down.
Result<std::unique_ptr<MovableLogStore>> OpenEtcdLogStore(HostRuntime& runtime,
                                                          EtcdOptions options);

}  // namespace upwell
