#include "recovery/owner_copies.h"

#include "client/cluster/calls.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsPerOwner = 4;
constexpr Duration kProbePatience = 10s;
constexpr Duration kCopyPatience = 24h * 365;
// A copy is worth much work, so its node is probed seldom and with patience.
constexpr Duration kCopyWatchPeriod = 2s;
constexpr int kPatientTries = 3;

}  // namespace

OwnerCopies::OwnerCopies(ClusterArchive* cluster, Archive& destination, std::string place,
                         std::string lock, ShardCopier::Rules rules)
    : cluster_(place.empty() ? nullptr : cluster), destination_(destination) {
  common_.set_place(std::move(place));
  common_.set_lock(std::move(lock));
  common_.set_quick(rules.quick);
  common_.set_keep_damaged(rules.keep_damaged);
}

std::size_t OwnerCopies::width() const {
  if (cluster_ == nullptr) return 0;
  return kShardsPerOwner * cluster_->client().view().map()->up_nodes().size();
}

Task<bool> OwnerCopies::Copy(ShardRoot root, Copied& copied) {
  if (cluster_ == nullptr || root.revision == Version{}) co_return false;
  const std::optional<ClusterMap::Node> owner = cluster_->OwnerOf(root.shard);
  if (!owner) co_return false;
  if (!reaches_.contains(owner->id())) {
    const auto probe = [this, node = *owner] { return Reaches(node); };
    const bool reaches = co_await probes_.Run(owner->id(), probe);
    reaches_.try_emplace(owner->id(), reaches);
  }
  if (!reaches_[owner->id()]) co_return false;
  pb::CopyShardsRequest request = common_;
  pb::CopyShardsRequest::Root& asked = *request.add_roots();
  asked.set_shard(Raw(root.shard));
  asked.set_revision(Raw(root.revision));
  asked.set_pointer(root.pointer);
  const auto response = co_await Ask(*owner, request, kCopyPatience);
  if (!response.ok()) co_return false;
  copied.object_count += response->object_count();
  copied.size_bytes += response->size_bytes();
  copied.copied_bytes += response->copied_bytes();
  std::ranges::copy(response->damage(), std::back_inserter(copied.damage));
  co_return true;
}

// A node's files may be private to a user other than the command's.
Task<bool> OwnerCopies::Reaches(ClusterMap::Node node) {
  pb::CopyShardsRequest request = common_;
  request.set_probe(fmt::format("{}-a{}", common_.lock(), node.id()));
  if (!(co_await Ask(node, request, kProbePatience)).ok()) co_return false;
  const bool is_readable = (co_await destination_.Get(request.probe(), 0, 1)).ok();
  std::ignore = co_await destination_.Remove(request.probe());
  co_return is_readable;
}

Task<Result<pb::CopyShardsResponse>> OwnerCopies::Ask(ClusterMap::Node node,
                                                      pb::CopyShardsRequest request,
                                                      Duration patience) {
  Client& client = cluster_->client();
  const auto is_lost = [&]() -> Task<bool> {
    co_await Sleep(kCopyWatchPeriod);
    co_return co_await IsLost(client, node, kPatientTries);
  };
  const Retry retry(client, patience);
  auto reply =
      co_await Unless(client.caller().Call<BackUpShardsMethod>(node.address(), request, kNever),
                      retry, kSilence, is_lost);
  if (!reply) co_return Silence(node);
  UPWELL_CO_TRY(*reply);
  co_return std::move((*reply)->message);
}

}  // namespace upwell
