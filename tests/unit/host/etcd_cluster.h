// Real etcd members on loopback.
#pragma once

#include <deque>
#include <optional>

#include "host/services/etcd_log_store.h"
#include "unit/host/support.h"

namespace upwell {

class EtcdCluster {
 public:
  // Returns when the cluster answers. With `tls`, every port demands a certificate.
  EtcdCluster(HostRuntime& runtime, int size, bool tls);

  const EtcdOptions& options() const { return options_; }
  // Starts the member on whatever data it has.
  void Start(int member);
  void Kill(int member) { members_.at(member).process.reset(); }
  void Signal(int member, int signal) { members_.at(member).process->Signal(signal); }
  std::filesystem::path DatabasePath(int member) const {
    return directory_ / fmt::format("m{}/member/snap/db", member);
  }

 private:
  struct Member {
    ReservedPort client_port;
    ReservedPort peer_port;
    std::optional<ChildProcess> process;
  };

  std::string Url(const ReservedPort& port) const;

  ScratchDirectory directory_;
  EtcdOptions options_;
  std::deque<Member> members_;
};

// Runs `call()`, a task that gives a status or result, until it is not kUnavailable.
template <typename Call>
auto Persist(HostRuntime& runtime, Call call) {
  const MonotonicTime deadline = runtime.Now() + 60s;
  auto outcome = runtime.Run(call());
  while (outcome.code() == Code::kUnavailable && runtime.Now() < deadline) {
    outcome = runtime.Run(call());
  }
  return outcome;
}

}  // namespace upwell
