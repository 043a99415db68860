// Sends each request to whichever member of an etcd cluster answers.
#pragma once

#include <functional>
#include <map>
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
  // What an answer shows about itself, as by checksums.
  enum class Soundness : std::uint8_t { kDamaged, kUnproven, kProven };

  // For a request that may be repeated, and whether two sound members could give those answers.
  struct Question {
    etcd::Txn txn;
    std::function<bool(const etcd::TxnResponse&, const etcd::TxnResponse&)> alike;
    std::function<Soundness(const etcd::TxnResponse&)> judge = [](const etcd::TxnResponse&) {
      return Soundness::kUnproven;
    };
  };
  using Answers = std::map<std::size_t, etcd::TxnResponse>;  // By member.

  explicit EtcdClient(std::vector<GrpcClient> members);

  // Calls that are under way go on with the old one.
  void Replace(std::size_t member, GrpcClient client);

  std::size_t size() const { return members_.size(); }

  Task<Result<etcd::TxnResponse>> Run(const etcd::Txn& txn);
  Task<Result<etcd::TxnResponse>> RunOn(std::size_t member, const etcd::Txn& txn);
  Task<Answers> RunOnAll(const etcd::Txn& txn);
  // etcd keeps no checksum of its values, and each member answers from its own database. This gives
  // the answers of at least half of the members, once they are alike. A damaged answer has no vote,
  // however many give it. Fails with kDataLoss if every member's is damaged.
  Task<Result<std::vector<etcd::TxnResponse>>> Agree(const Question& question);
  // The addresses of those that are outvoted now, on `question` or on the last one that they lost.
  Task<std::vector<std::string>> FindOutvoted(const Question& question);
  // Frees the history before `revision`.
  Task<Status> Compact(std::int64_t revision);
  // If one of the members with these indexes leads, it hands over to the first of the others to
  // answer. Gives whether it did.
  Task<Result<bool>> MoveLeaderFrom(std::vector<std::size_t> unfit);

  // How many tries were not the first of their call.
  std::uint64_t repeats() const { return repeats_; }

 private:
  // Takes a member's answer, and gives how many more are needed.
  using Collect = std::function<std::size_t(std::size_t member, const std::string& answer)>;

  // Of two members either must do, or the loss of one would stop everything.
  std::size_t half() const { return (members_.size() + 1) / 2; }
  // Empty if too few are alike.
  std::vector<std::size_t> Winners(const Question& question, const Answers& answers) const;
  std::vector<std::size_t> Losers(const Question& question, const Answers& answers) const;
  Task<Status> Call(std::string method, Bytes request, std::size_t needed, Collect collect);
  Task<std::optional<etcd::MemberStatus>> StatusOf(std::size_t member);

  std::map<std::string, GrpcClient> clients_;  // By address, those of former members too.
  std::vector<GrpcClient*> members_;
  std::size_t preferred_ = 0;  // The last to win.
  struct {
    Duration delay{};
    MonotonicTime until = MonotonicTime::min();
  } stretch_;  // Of the wait before a second try, from how the last call went.
  std::map<std::size_t, Question> lost_votes_;  // The last of each member.
  std::uint64_t repeats_ = 0;
  MonotonicTime next_warning_ = MonotonicTime::min();
};

}  // namespace upwell
