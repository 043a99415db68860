// Tells operators what cannot be read in this node's shards, and carries out their remedies.
#pragma once

#include <map>

#include "node/repair/damage_list.h"
#include "node/repair/index_doctor.h"
#include "node/repair/mender.h"
#include "node/source/manifest_keeper.h"
#include "node/writeback/scrubber.h"
#include "rpc/reply.h"
#include "upwell/info.h"
#include "wire/loss_methods.h"

namespace upwell {

class LossService {
 public:
  LossService(const LogView& log, const GuardedArchive& archive, Barriers& barriers, const PieceStore& pieces,
              const Images& images, Scrubber& scrubber, Rescuer& rescuer, Mender& mender,
              IndexDoctor& doctor, ManifestKeeper& manifests, DamageList& damage)
      : log_(log),
        archive_(archive),
        barriers_(barriers),
        pieces_(pieces),
        images_(images),
        scrubber_(scrubber),
        rescuer_(rescuer),
        mender_(mender),
        doctor_(doctor),
        manifests_(manifests),
        damage_(damage) {}

  Answered<LossesMethod> Serve(const pb::LossesRequest& request);

  // What this node knows to be unreadable in the shards that it owns, without looking.
  std::vector<Loss> Known() const;

 private:
  struct Job {
    Future<Result<pb::LossesResponse>> outcome;
    MonotonicTime asked;
    MonotonicTime began = Now();
  };

  Task<> Work(pb::LossesRequest request, Future<Result<pb::LossesResponse>> outcome);
  Task<Result<pb::LossesResponse>> Act(pb::LossesRequest request);
  bool IsArchiveSick(MonotonicTime since) const;
  pb::LossesResponse Report(const pb::LossesRequest& request, const Status& examined) const;
  Task<Status> Repair(ShardId shard);
  std::vector<Loss> KnownIn(ShardId shard, bool with_history = false) const;

  const LogView& log_;
  const GuardedArchive& archive_;
  Barriers& barriers_;
  const PieceStore& pieces_;
  const Images& images_;
  Scrubber& scrubber_;
  Rescuer& rescuer_;
  Mender& mender_;
  IndexDoctor& doctor_;
  ManifestKeeper& manifests_;
  DamageList& damage_;
  std::map<std::uint64_t, Job> jobs_;
  std::map<ShardId, Semaphore> listing_;  // One listing of a shard at a time.
  Scope work_;
};

}  // namespace upwell
