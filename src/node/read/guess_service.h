// What a member does for guesses beyond reading them: it decides which cells a reader may hold,
// renews leases, waits for cells that are yet to be written, and counts what was of use.
#pragma once

#include "node/lease/reader_leases.h"
#include "node/read/image_service.h"
#include "node/read/read_plan.h"
#include "node/replica/barriers.h"
#include "node/write/dirty_chunks.h"

namespace upwell {

class GuessService {
 public:
  GuessService(const LogView& log, Counters& counters, Barriers& barriers, const DirtyChunks& dirty,
               Images& images, ImageService& service, ReaderLeases& leases);

  // Takes in what a guess says of earlier ones, whatever becomes of the guess itself.
  void Hear(const pb::LeaseRequest& report);
  // Completes the answer to a guess, which has the plan's cells or says that they are unchanged.
  Task<> Vouch(const pb::ReadRequest& request, const Call& call, const ReadPlan& plan,
               Answer<pb::ReadResponse>& answer);

  Answered<RenewLeaseMethod> Renew(const pb::ReadRequest& request, const Call& call);
  Answered<AwaitWritesMethod> AwaitWrites(const pb::ReadRequest& request, const Call& call);

 private:
  enum class Written : std::uint8_t { kYes, kNotYet, kIfChunkExists };

  // Whether writers seem to have filled all of its chunks.
  bool HasWholeChunks(const ReadPlan& plan) const;
  Written Judge(const ArrayEntry& array, const Cut& cut) const;
  Task<std::int64_t> FirstUnwrittenStep(const ReadPlan& plan);
  std::int64_t FirstUnsettledStep(const ReadPlan& plan) const;

  const LogView& log_;
  Barriers& barriers_;
  const DirtyChunks& dirty_;
  Images& images_;
  ImageService& service_;
  ReaderLeases& leases_;
  MonotonicTime next_follower_at_{};
  std::int64_t& sent_bytes_;
  std::int64_t& unused_bytes_;
  std::int64_t& already_there_;
  std::int64_t& reads_;
  std::int64_t& reads_ready_;
};

}  // namespace upwell
