// Puts one write's pieces on every member of their shards' write sets, as those sets change.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/limits.h"
#include "client/write/change.h"
#include "client/write/reservations.h"

namespace upwell {

// A node that has been silent this long is probed, and gets as long again to answer that.
inline constexpr Duration kWriterPatience = 400ms;
// Between the probes of a node that is working on a writer's behalf.
inline constexpr Duration kLongestWriterPause = 2 * kWriterPatience;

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

  std::int64_t shard_count() const { return std::ssize(shards_); }

  // Whether any member may hold a piece.
  bool began_sending() const { return began_sending_; }

  // Sets the change's `began`, acknowledgements and receipts.
  void Attest(pb::Change& message) const;

 private:
  using Copy = std::pair<ShardId, MemberId>;  // A shard's pieces, on one member.

  // Makes some copies with messages to one node, which forwards those that are not its own.
  struct Job {
    NodeId node{};
    std::set<Copy> copies;
    std::map<MemberId, NodeId> members;  // Those of the copies.
    bool began = false;                  // It has had a turn in the window.
    Scope running;

    bool forwards() const { return members.size() > 1 || members.begin()->second != node; }
  };

  // Starts and cancels jobs to suit the map. Gives what the commit is waiting for, if anything.
  Status Plan(const ClusterView::Routes& routes);
  Task<> Run(Job& job, std::shared_ptr<const ClusterMap> map);
  Task<Status> Send(pb::StageRequest request, const std::string& address, const PieceList& parcel,
                    std::string& receipts, bool& watched);
  Task<std::vector<Bytes>> Gather(const PieceList& parcel, pb::StageRequest& request) const;
  bool IsFinal(const Status& failure) const;  // No further try can mend it.
  Task<> Watch();

  Client& client_;
  const PlannedChange& change_;
  const WriteId id_;
  Retry& retry_;
  std::set<ShardId> shards_;
  std::set<Copy> acks_;
  std::string receipts_;  // For exactly the pieces of `acks_`.
  bool began_sending_ = false;
  Reservations* reservations_ = nullptr;
  bool resumed_ = false;
  Version began_ = kLatest;
  MonotonicTime answered_at_ = MonotonicTime::min();
  Status refusal_;
  Signal changed_;
  Signal hurry_;             // A member failed, so the map is wanted now.
  bool sends_once_ = false;  // One member of each shard forwards to the others, until that fails.
  std::int64_t crowded_window_bytes_ = kMaxBytesPerWrite;
  Semaphore window_{kMaxBytesPerWrite};  // The bytes under way.
  std::list<Job> jobs_;
};

}  // namespace upwell
