// The calls of etcd's API by which its members are inspected and changed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "host/services/etcd.pb.h"
#include "host/tls.h"
#include "upwell/result.h"

namespace upwell {

// Each call blocks, and makes connections of its own. It waits for a member that does not listen
// yet, and then sends its request once, which `EtcdClient` does not promise. Every failure is
// kUnavailable, and the request may have taken effect all the same.
class EtcdCalls {
 public:
  EtcdCalls(std::vector<std::string> addresses, TlsFiles tls, Duration timeout)
      : addresses_(std::move(addresses)), tls_(std::move(tls)), timeout_(timeout) {}

  // These go to the first member that answers. Of several, that must be one with a leader.
  Result<std::string> Get(const std::string& key) const;  // Empty if it is missing.
  Status Put(const std::string& key, const std::string& value) const;
  Status Erase(const std::string& key) const;
  Result<bool> IsFull() const;
  Result<etcd::MemberList> ListMembers() const;
  Status AddLearner(const std::string& peer_url) const;
  Status Promote(std::uint64_t id) const;
  Status Remove(std::uint64_t id) const;

  // These give each member's answer, in order, and fail if one is missing.
  Result<std::vector<etcd::MemberStatus>> Statuses() const;
  Result<std::vector<etcd::KeyHash>> Hashes(std::int64_t revision = 0) const;  // 0 is the newest.

  // Fails unless all of the members answer, and one of them leads.
  Status MoveLeader(std::uint64_t successor) const;

 private:
  enum class Whom : std::uint8_t { kFirst, kEach };

  template <typename Response>
  Result<std::vector<Response>> Call(Whom whom, const std::string& method,
                                     const std::string& request,
                                     const std::string& about = "") const;
  Status Send(const std::string& method, const std::string& request,
              const std::string& about = "") const;
  Result<std::vector<std::string>> Exchange(Whom whom, const std::string& method,
                                            const std::string& request) const;

  std::vector<std::string> addresses_;
  TlsFiles tls_;
  Duration timeout_;
};

}  // namespace upwell
