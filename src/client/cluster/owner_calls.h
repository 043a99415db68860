// Calls to whichever node owns a shard.
#pragma once

#include "client/cluster/calls.h"

namespace upwell {

inline constexpr std::size_t kShardsAskedAtOnce = 16;

// Sends the request, which must bear repeating, until the owner of its `shard` answers it.
template <typename M>
Task<Result<typename M::Response>> AskOwner(Client& client, const typename M::Request& request) {
  Retry retry(client);
  for (int tries = 0; !retry.expired();) {
    const auto map = client.view().map();
    const auto members = map->WriteSet(ShardId{request.shard()});
    const auto first = std::ranges::find(members, pb::ROLE_SERVING, &ClusterMap::Member::role);
    if (const ClusterMap::Node* owner = first == members.end() ? nullptr : map->Find(first->node)) {
      auto reply = co_await Unless(client.caller().Call<M>(owner->address(), request, kNever),
                                   retry, kSilence, [&] { return IsLost(client, *owner, tries); });
      if (reply && reply->ok()) co_return std::move((*reply)->message);
      if (reply && !MayPass(reply->code())) co_return reply->status();
      retry.NoteObstacle(reply ? reply->status() : Silence(*owner));
      ++tries;
    } else {
      retry.NoteSilence("no node serves it");
    }
    co_await retry.Pause();
    UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
  }
  co_return retry.GiveUp(fmt::format("examine shard {}", request.shard()));
}

}  // namespace upwell
