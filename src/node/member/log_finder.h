// Keeps a node in touch with etcd as its members change, and helps them to start without one.
#pragma once

#include "node/member/witness_list.h"
#include "node/replica/follower.h"
#include "node/replica/log_bookmark.h"
#include "runtime/archive.h"
#include "runtime/log_servers.h"

namespace upwell {

// Each node keeps the roster on its disk. The committer also keeps it in the archive, for a node
// that is new or has been away while all members were replaced.
class LogFinder {
 public:
  // `unguarded` is the same archive, for reading while there is no log to check it by.
  LogFinder(const LogView& log, Runtime& runtime, Disk& disk, Archive& guarded, Archive& unguarded,
            const Follower& follower, const LogBookmark& bookmark, const WitnessList& witnesses)
      : log_(log),
        runtime_(runtime),
        disk_(disk),
        guarded_(guarded),
        unguarded_(unguarded),
        follower_(follower),
        bookmark_(bookmark),
        witnesses_(witnesses) {}

  // Start it before the log is read.
  Task<> Run(LogServers& servers);

 private:
  bool HasRegistered() const { return log_.self() != MemberId{}; }
  bool IsLost() const { return !HasRegistered() || follower_.HasGap(); }
  Duration Period() const;
  pb::Testimony OwnTestimony() const;
  Task<Version> NewestPulse(std::uint64_t cluster_id);
  Task<> TestifyWhileLost(LogServers& servers);
  Task<> UseArchive(LogServers& servers);
  Task<Status> Publish(std::string roster);

  const LogView& log_;
  Runtime& runtime_;
  Disk& disk_;
  Archive& guarded_;
  Archive& unguarded_;
  const Follower& follower_;
  const LogBookmark& bookmark_;
  const WitnessList& witnesses_;
  std::optional<std::string> roster_;  // None while no server answers.
};

// The rosters that the archive holds. None if it is away.
Task<std::vector<std::string>> ReadArchivedRosters(Archive& archive);

}  // namespace upwell
