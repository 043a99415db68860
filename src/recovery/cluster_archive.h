// A running cluster's archive, read through its nodes.
#pragma once

#include "base/scope.h"
#include "client/cluster/client.h"
#include "node/operator/backup_methods.h"
#include "runtime/archive.h"

namespace upwell {

// It needs the admin's token, and cannot be written. A shard's objects come through its owner.
class ClusterArchive final : public Archive {
 public:
  explicit ClusterArchive(Client& client);

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override;
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override;
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override;
  Task<Status> Remove(std::string name) override;

  // Asks every node to delete no object of a revision before this one, until the next call or a
  // little after this object's end. A node that is out of reach or restarts may delete some.
  Task<> Spare(Version revision);

  Client& client() const { return client_; }
  // Nothing unless a node that is up owns it.
  std::optional<ClusterMap::Node> OwnerOf(ShardId shard) const;

 private:
  Task<Result<pb::ReadObjectResponse>> Read(const pb::ReadObjectRequest& request);
  Task<> TellNodes();
  Task<> KeepTellingNodes();

  Client& client_;
  const std::uint64_t id_;
  Version spared_{};
  Scope scope_;
};

}  // namespace upwell
