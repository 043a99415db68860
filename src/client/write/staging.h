// Puts one write's pieces on every member of their shards' write sets, as those sets change.
#pragma once

#include <list>
#include <map>
#include <set>

#include "client/write/change.h"
#include "client/write/packer.h"
#include "client/write/reservations.h"

namespace upwell {

// A message is sent again only if its call has failed, and is given up only if the map no longer
// needs it. Its arguments must outlive it.
class Staging {
 public:
  Staging(Client& client, const PlannedChange& change, WriteId id, Retry& retry);

  // Goes on from a part that was staged elsewhere. Members that lack its pieces then copy them.
  void Resume(const pb::Change& staged);

  // Forgets every copy, after `FollowEpochs` has moved the change's pieces.
  void Restart();

  // Stages what is missing, until the map says that the log would accept the change. Call it again
  // once the map has changed. If the write has `reservations`, it fails with kNoSpace when it must
  // give way to others on a member's disk. With null, it waits there. It fails with kNotFound if a
  // recovery has undone the shards of some pieces.
  //
  // Those for whom a node stages would wait as long by themselves. So it waits for any member that
  // it hears, and fails with kWrongNode if it has long been unable to reach one.
  Task<Status> Complete(Reservations* reservations);

  // Whether any member may hold a piece.
  bool began_sending() const { return began_sending_; }
  // The nodes that have all their pieces, the quickest first.
  const std::vector<NodeId>& done_nodes() const { return done_nodes_; }

  // Sets the change's `began`, acknowledgements, receipts and epochs.
  void Attest(pb::Change& message) const;

 private:
  using Copy = std::pair<ShardId, MemberId>;  // A shard's pieces, on one member.

  // Makes some copies on one member.
  struct Job {
    ClusterMap::Member member;
    std::set<Copy> copies;
    Scope running;
  };

  // Starts and cancels jobs to suit the map. Gives what the commit is waiting for, if anything.
  Status Plan(const std::shared_ptr<const ClusterMap>& map);
  Task<> Run(Job& job, std::shared_ptr<const ClusterMap> map);
  // Gives the receipt.
  Task<Result<std::string>> Send(pb::StageRequest request, const ClusterMap::Node& node,
                                 const PieceList& parcel);
  Task<Result<pb::StageResponse>> SendOnce(pb::StageRequest& request, const ClusterMap::Node& node,
                                           const PieceList& parcel);
  Task<Semaphore::Permit> AwaitRoom(const PieceList& parcel);
  bool IsFinal(const Status& failure) const;  // No further try can mend it.
  const ClusterMap::Node* OutOfReach(const ClusterMap& map) const;
  bool IsForUndoneShards(const ClusterMap& map) const;
  Task<> FollowMap();

  Client& client_;
  const PlannedChange& change_;
  const WriteId id_;
  Retry& retry_;
  Packer packer_{client_, change_};
  std::set<ShardId> shards_;
  std::set<Copy> acks_;
  std::string receipts_;  // For exactly the pieces of `acks_`.
  std::vector<NodeId> done_nodes_;
  bool began_sending_ = false;
  Reservations* reservations_ = nullptr;
  bool resumed_ = false;
  bool needs_grants_ = false;
  bool outgrows_room_ = false;
  Version began_ = kLatest;
  Status refusal_;
  Signal changed_;
  Signal map_wanted_;
  // The messages that wait for the client's room, by their first piece's box and ordinal.
  std::multimap<std::pair<std::uint32_t, std::int64_t>, Signal> line_;
  std::list<Job> jobs_;
};

}  // namespace upwell
