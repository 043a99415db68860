// Calls that do not wait for a node that has died, paused or been replaced.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "client/cluster/client.h"
#include "client/cluster/retry.h"

namespace upwell {

// How often a late call looks whether it is still worth waiting for.
inline constexpr Duration kMapPollPeriod = 150ms;
// How long a call may go unanswered before its node is probed.
inline constexpr Duration kSilence = 250ms;

Status Silence(const ClusterMap::Node& node);

// Awaits `call`. Cancels it and gives nothing at the deadline, or once `hopeless()`, a
// `Task<bool>`, gives true. That is first asked after `silence`, so a quick call pays nothing.
template <typename T, typename Hopeless>
Task<std::optional<T>> Unless(Task<T> call, const Retry& retry, Duration silence,
                              Hopeless hopeless) {
  std::optional<T> result;
  bool ended = false;
  Signal changed;
  const auto run = [&]() -> Task<> {
    result.emplace(co_await call);
    ended = true;
    changed.NotifyAll();
  };
  const auto watch = [&]() -> Task<> {
    for (MonotonicTime asked = Now(); !co_await hopeless(); asked = Now()) {
      if (Now() < asked + kMapPollPeriod) co_await SleepUntil(asked + kMapPollPeriod);
    }
    ended = true;
    changed.NotifyAll();
  };
  Scope scope;
  scope.Spawn(run());
  const MonotonicTime watch_from = Now() + silence;
  while (!ended && Now() < std::min(watch_from, retry.deadline())) {
    co_await changed.Wait(std::min(watch_from, retry.deadline()));
  }
  if (!ended) scope.Spawn(watch());
  while (!ended && !retry.expired()) co_await changed.Wait(retry.deadline());
  co_return std::move(result);
}

// Whether this run of the node fails a probe, or is gone from the map. The probe gets longer with
// the count of earlier `tries`, so that a slow network is not mistaken for a dead node for ever.
Task<bool> IsLost(Client& client, const ClusterMap::Node& node, int tries);

// Whether the map, followed for a moment, names another committer than this run of the node.
Task<bool> IsDeposed(Client& client, const ClusterMap::Node& committer);

// However long a call may take, its node is probed after this.
inline constexpr Duration kLongestUnwatched = 1min;

// Tries one node after another. A node may take `hold` to answer without seeming silent.
template <typename M>
Task<Result<typename M::Response>> AskAnyNode(Client& client, const typename M::Request& request,
                                              std::string_view work, Duration hold = {}) {
  Retry retry(client, client.options().timeout + hold);
  for (int tries = 0; !retry.expired(); ++tries) {
    const std::vector<NodeId> contacts = client.Contacts();
    const auto map = client.view().map();
    const auto* node = contacts.empty() ? nullptr : map->Find(contacts[tries % contacts.size()]);
    if (node != nullptr) {
      auto reply = co_await Unless(client.caller().Call<M>(node->address(), request, kNever), retry,
                                   std::min(hold, kLongestUnwatched) + kSilence,
                                   [&] { return IsLost(client, *node, tries); });
      client.LeaveSeed();
      if (reply && reply->ok()) co_return std::move((*reply)->message);
      if (reply && !MayPass(reply->code())) co_return reply->status();
      retry.NoteObstacle(reply ? reply->status() : Silence(*node));
      client.FollowMap();
    } else if (const Status refreshed = co_await client.RefreshMap(); !refreshed.ok()) {
      if (!MayPass(refreshed.code())) co_return refreshed;
      retry.NoteObstacle(refreshed);
    }
    co_await retry.Pause();
  }
  co_return retry.GiveUp(work);
}

// Refreshes and follows the map, for as long as `retry` allows. Fails only if trying again is
// pointless.
Task<Status> RefreshWithin(Client& client, Retry& retry);

// Call before reading or writing if the map `is_too_old`. Fails unless a new map says otherwise.
Task<Status> RefuseOldCluster(Client& client);

// Sends the request, which must bear repeating, until the committer of the day answers it.
// See `Caller::Call` for `sent`. `before_try()` runs before each sending.
template <typename M, typename BeforeTry>
Task<Result<typename M::Response>> AskCommitter(Client& client, const typename M::Request& request,
                                                Retry& retry, std::string_view work, bool* sent,
                                                BeforeTry before_try) {
  while (!retry.expired()) {
    const auto map = client.view().map();
    if (const ClusterMap::Node* node = map->committer()) {
      before_try();
      auto reply =
          co_await Unless(client.caller().Call<M>(node->address(), request, kNever, {}, sent),
                          retry, kMapPollPeriod, [&] { return IsDeposed(client, *node); });
      if (reply && reply->ok()) co_return std::move((*reply)->message);
      if (reply && !MayPass(reply->code())) co_return reply->status();
      if (reply) retry.NoteObstacle(reply->status());
      retry.NoteSilence(Silence(*node).message());
    } else {
      retry.NoteSilence("the cluster has no committer");
    }
    co_await retry.Pause();
    if (client.view().map() == map) UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
  }
  co_return retry.GiveUp(work);
}

template <typename M>
Task<Result<typename M::Response>> AskCommitter(Client& client, const typename M::Request& request,
                                                std::string_view work) {
  Retry retry(client);
  co_return co_await AskCommitter<M>(client, request, retry, work, nullptr, [] {});
}

}  // namespace upwell
