// Puts one write's pieces on every member of their shards' write sets, as those sets change.
#pragma once

#include <map>
#include <set>

#include "client/write/change.h"
#include "client/write/reservations.h"

namespace upwell {

// Its arguments must outlive it.
class Staging {
 public:
  Staging(Client& client, const PlannedChange& change, WriteId id, Retry& retry);

  // Goes on from a part that was staged elsewhere. Members that lack its pieces then copy them.
  void Resume(const pb::Change& staged);

  // Stages what is missing, until the map says that the log would accept the change. Call it again
  // once the map has changed. If the write has `reservations`, it fails with kNoSpace when it must
  // give way to others on a member's disk. With null, it waits there.
  Task<Status> Complete(Reservations* reservations);

  // Whether any member may hold a piece.
  bool began_sending() const { return began_sending_; }

  // Sets the change's `began`, acknowledgements and receipts.
  void Attest(pb::Change& message) const;

 private:
  // Sends one member its pieces in some shards.
  struct Job {
    std::string address;
    std::set<ShardId> shards;
    Scope running;
  };

  // Starts and cancels jobs to suit the map. Gives what the commit is waiting for, if anything.
  Status Plan(const ClusterMap& map);
  Task<> Run(MemberId member, Job& job);
  Task<Status> Send(MemberId member, const Job& job, const PieceList& parcel,
                    std::int64_t total_bytes, std::string& receipts);
  Task<Bytes> Gather(const PieceList& parcel) const;
  Task<> FollowMap();

  Client& client_;
  const PlannedChange& change_;
  const WriteId id_;
  Retry& retry_;
  std::set<ShardId> shards_;
  std::set<std::pair<ShardId, MemberId>> acks_;
  std::string receipts_;  // For exactly the pieces of `acks_`.
  bool began_sending_ = false;
  Reservations* reservations_ = nullptr;
  bool resumed_ = false;
  Version began_ = kLatest;
  Status refusal_;  // A failure that no further try can mend.
  Signal changed_;
  Signal hurry_;  // A member failed, so the map is wanted now.
  std::map<MemberId, Job> jobs_;
};

}  // namespace upwell
