// The public `Stream`.
#include "client/stream.h"

#include "api/handles.h"

namespace upwell {

struct Stream::State {
  explicit State(std::shared_ptr<Array::State> of)
      : array(std::move(of)),
        blocks(std::make_shared<BlockStream>(array->reader)),
        fetcher(array->cluster->pool->NextIoNumber()) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { std::ignore = OnFetcher(&BlockStream::Withdraw); }

  Status OnFetcher(void (BlockStream::*action)(Client&)) const {
    const auto thread = array->cluster->pool->Io(fetcher);
    UPWELL_TRY(thread);
    (*thread)->Post([stream = blocks, action](Client& client) { ((*stream).*action)(client); });
    return {};
  }

  const std::shared_ptr<Array::State> array;
  const std::shared_ptr<BlockStream> blocks;
  const std::size_t fetcher;  // The number of its I/O thread.
};

Stream Array::OpenStream() const { return Stream(std::make_shared<Stream::State>(state_)); }

Status Stream::Declare(std::span<const Box> boxes) const {
  UPWELL_TRY(state_->blocks->Declare(boxes));
  return state_->OnFetcher(&BlockStream::FetchAhead);
}

Result<Stream::Block> Stream::Next() const {
  const auto ticket = state_->blocks->Claim();
  UPWELL_TRY(ticket);
  const Cluster::State& cluster = *state_->array->cluster;
  const auto take = [&](Client& client) { return state_->blocks->Take(client, *ticket); };
  if (!ticket->arrived) return cluster.RunOnIoThread(state_->fetcher, take);
  std::optional<Block> at_hand = state_->blocks->TakeNow(*ticket);
  Result<Block> block = at_hand ? *std::move(at_hand) : cluster.Run(take);
  // Only now, so that the check does not queue behind the next fetch.
  if (ticket->more_to_fetch) UPWELL_TRY(state_->OnFetcher(&BlockStream::FetchAhead));
  return block;
}

Result<std::vector<Stream::Block>> Stream::TakeArrived() const {
  BlockStream::Batch batch = state_->blocks->TakeArrived();
  if (batch.more_to_fetch) UPWELL_TRY(state_->OnFetcher(&BlockStream::FetchAhead));
  return std::move(batch.blocks);
}

void Stream::NextAsync(std::function<void(Result<Block>)> done) const {
  state_->array->cluster->RunAsync(
      state_->fetcher, [state = state_](Client& client) { return state->blocks->Next(client); },
      std::move(done));
}

}  // namespace upwell
