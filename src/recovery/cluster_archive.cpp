#include "recovery/cluster_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/cluster/calls.h"

namespace upwell {
namespace {

constexpr Duration kRenewalPeriod = 2s;  // Short, so that a node that restarts soon hears of it.
constexpr std::size_t kNodesAtOnce = 64;

Status ReadOnly() { return {Code::kPermissionDenied, "only its nodes change a cluster's archive"}; }

std::optional<ShardId> ShardOfName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '/');
  std::uint32_t shard = 0;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[1], &shard)) return std::nullopt;
  return ShardId{shard};
}

}  // namespace

ClusterArchive::ClusterArchive(Client& client) : client_(client), id_(client.runtime().Random()) {
  scope_.Spawn(KeepTellingNodes());
}

Task<Status> ClusterArchive::Put(std::string /*name*/, std::vector<Bytes> /*parts*/) {
  co_return ReadOnly();
}

Task<Status> ClusterArchive::Remove(std::string /*name*/) { co_return ReadOnly(); }

std::optional<ClusterMap::Node> ClusterArchive::OwnerOf(ShardId shard) const {
  const auto map = client_.view().map();
  if (Raw(shard) >= map->shard_count()) return std::nullopt;
  for (const ClusterMap::Member& member : map->WriteSet(shard)) {
    if (member.role == pb::ROLE_SERVING) return *map->Find(member.node);
  }
  return std::nullopt;
}

Task<Result<pb::ReadObjectResponse>> ClusterArchive::Read(const pb::ReadObjectRequest& request) {
  const std::optional<ShardId> shard = ShardOfName(request.name());
  if (const auto owner = shard ? OwnerOf(*shard) : std::nullopt) {
    const Retry retry(client_);
    auto reply =
        co_await Unless(client_.caller().Call<ReadObjectMethod>(owner->address(), request, kNever),
                        retry, kSilence, [&] { return IsLost(client_, *owner, /*tries=*/0); });
    if (reply && reply->ok()) co_return std::move((*reply)->message);
    if (reply && !MayPass(reply->code())) co_return reply->status();
  }
  co_return co_await AskAnyNode<ReadObjectMethod>(client_, request, "read the archive");
}

Task<Result<Bytes>> ClusterArchive::Get(std::string name, std::int64_t offset, std::int64_t size) {
  std::vector<Bytes> parts;
  pb::ReadObjectRequest request;
  request.set_name(name);
  for (std::int64_t done = 0; done < size; done += request.size()) {
    request.set_offset(offset + done);
    request.set_size(std::min(size - done, kMaxObjectReadBytes));
    UPWELL_CO_LET(response, co_await Read(request));
    parts.push_back(Bytes::Copy(response.data()));
    if (std::ssize(response.data()) < request.size()) break;
  }
  co_return Bytes::Join(parts);
}

Task<Result<std::vector<ObjectEntry>>> ClusterArchive::List(std::string folder) {
  pb::ListObjectsRequest request;
  request.set_folder(folder);
  UPWELL_CO_LET(response,
                co_await AskAnyNode<ListObjectsMethod>(client_, request, "list the archive"));
  std::vector<ObjectEntry> entries;
  for (int i = 0; i < std::min(response.names_size(), response.sizes_size()); ++i) {
    entries.push_back({response.names(i), response.sizes(i)});
  }
  co_return entries;
}

Task<> ClusterArchive::Spare(Version revision) {
  spared_ = revision;
  co_await TellNodes();
}

Task<> ClusterArchive::TellNodes() {
  (void)co_await client_.RefreshMap();
  const std::vector<NodeId> nodes = client_.Contacts();
  const auto map = client_.view().map();
  (void)co_await ForEach(nodes.size(), kNodesAtOnce, [&](std::size_t i) -> Task<Status> {
    pb::SpareRequest request;
    request.set_backup(id_);
    request.set_revision(Raw(spared_));
    (void)co_await client_.caller().Call<SpareMethod>(map->Find(nodes[i])->address(), request,
                                                      Now() + kRenewalPeriod);
    co_return Status();
  });
}

Task<> ClusterArchive::KeepTellingNodes() {
  for (;;) {
    co_await Sleep(kRenewalPeriod);
    if (spared_ != Version{}) co_await TellNodes();
  }
}

}  // namespace upwell
