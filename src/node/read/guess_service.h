// What a node does for guesses beyond reading them: it says what the notaries speak for, waits for
// cells that are yet to be written, and counts what was of use.
#pragma once

#include "node/read/image_service.h"
#include "node/read/read_plan.h"
#include "node/replica/notary.h"
#include "node/write/dirty_chunks.h"
#include "rpc/call.h"
#include "wire/ahead_methods.h"

namespace upwell {

class GuessService {
 public:
  GuessService(const LogView& log, Counters& counters, const Notary& notary,
               const DirtyChunks& dirty, ImageService& service);

  // Takes in what a guess says of earlier ones, whatever becomes of the guess itself.
  void Hear(const pb::GuessUse& use);

  // Call in the state of the log in which the guess was planned.
  void Attest(const pb::ReadRequest& request, pb::ReadResponse& response) const;
  void CountSent(std::int64_t bytes);

  Answered<ReportUseMethod> ReportUse(const pb::GuessUse& use);
  Answered<AwaitWritesMethod> AwaitWrites(const pb::ReadRequest& request, const Call& call);

 private:
  // Whether writers seem to have filled all of its chunks.
  bool HasWholeChunks(const ReadPlan& plan) const;

  const LogView& log_;
  const Notary& notary_;
  const DirtyChunks& dirty_;
  ImageService& service_;
  MonotonicTime next_follower_at_{};
  std::int64_t& sent_bytes_;
  std::int64_t& unused_bytes_;
  std::int64_t& already_there_;
  std::int64_t& reads_;
  std::int64_t& reads_ready_;
};

}  // namespace upwell
