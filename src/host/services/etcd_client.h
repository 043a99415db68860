// Sends each request to whichever member of an etcd cluster answers.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "host/services/etcd.pb.h"
#include "host/services/grpc_client.h"

namespace upwell {

// A request that is slow goes to the next member too, and the first answer wins. So it may take
// effect more than once, also after the call has ended. Failures are kUnavailable.
class EtcdClient {
 public:
  explicit EtcdClient(std::vector<GrpcClient> members) : members_(std::move(members)) {}

  Task<Result<etcd::TxnResponse>> Run(const etcd::Txn& txn);
  // Frees the history before `revision`.
  Task<Status> Compact(std::int64_t revision);
  // If one of the members with these indexes leads, it hands over to the first of the others to
  // answer. Gives whether it did.
  Task<Result<bool>> MoveLeaderFrom(std::vector<std::size_t> unfit);

  // How many tries were not the first of their call.
  std::uint64_t repeats() const { return repeats_; }

 private:
  Task<Result<std::string>> Call(std::string method, Bytes request);
  Task<std::optional<etcd::MemberStatus>> StatusOf(std::size_t member);

  std::vector<GrpcClient> members_;
  std::size_t preferred_ = 0;  // The last to win.
  struct {
    Duration delay{};
    MonotonicTime until = MonotonicTime::min();
  } stretch_;  // Of the wait before a second try, from how the last call went.
  std::uint64_t repeats_ = 0;
  MonotonicTime next_warning_ = MonotonicTime::min();
};

}  // namespace upwell
