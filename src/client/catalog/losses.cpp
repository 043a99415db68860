#include "client/catalog/losses.h"

#include "client/cluster/owner_calls.h"
#include "log/state/encoding.h"
#include "wire/loss_methods.h"

namespace upwell {
namespace {

Task<Result<pb::LossesResponse>> AskUntilDone(Client& client, pb::LossesRequest request) {
  for (;;) {
    UPWELL_CO_LET(response, co_await AskOwner<LossesMethod>(client, request));
    if (response.done()) co_return std::move(response);
  }
}

bool InOrder(const Loss& a, const Loss& b) {
  if (a.array != b.array) return a.array < b.array;
  if (a.cells == b.cells) return a.cause < b.cause;
  return std::ranges::lexicographical_compare(a.cells, b.cells, {}, &Range::start, &Range::start);
}

}  // namespace

Task<Result<std::vector<Loss>>> FindLosses(Client& client, LossAction action) {
  Retry retry(client);
  UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
  const std::size_t shards = client.view().map()->shard_count();
  if (shards == 0) co_return retry.GiveUp("reach the cluster");
  std::vector<Loss> losses;
  Status failure;
  UPWELL_CO_TRY(
      co_await ForEach(shards, kShardsAskedAtOnce, [&](std::size_t shard) -> Task<Status> {
        pb::LossesRequest request;
        request.set_shard(shard);
        request.set_action(static_cast<pb::LossesRequest::Action>(action));
        request.set_with_history(true);
        request.set_job(client.runtime().Random());
        const auto response = co_await AskUntilDone(client, request);
        if (failure.ok()) failure = response.status();
        if (!response.ok()) co_return Status();
        for (const pb::LossesResponse::Loss& loss : response->losses()) {
          UPWELL_CO_LET(cells, loss.box().empty() ? Box() : DecodeBox(loss.box()));
          const std::vector<std::uint32_t> nodes(loss.nodes().begin(), loss.nodes().end());
          losses.push_back({static_cast<Loss::Cause>(loss.cause()), loss.array_id(), loss.array(),
                            cells, nodes, loss.detail()});
        }
        co_return Status();
      }));
  UPWELL_CO_TRY(failure);
  std::ranges::sort(losses, InOrder);
  // The first shard's owner reports lost manifests, whose chunks their own owners may report too.
  const auto repeats = std::ranges::unique(losses, [](const Loss& a, const Loss& b) {
    return a.array_id != 0 && a.array_id == b.array_id && a.cells == b.cells;
  });
  losses.erase(repeats.begin(), repeats.end());
  co_return losses;
}

}  // namespace upwell
