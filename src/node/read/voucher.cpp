#include "node/read/voucher.h"

#include "base/sabotage.h"
#include "wire/peer_names.h"

namespace upwell {

Task<bool> Voucher::Freshen(const ReadPlan& plan) {
  std::map<MemberId, Future<bool>> answers;
  for (const Cut& cut : plan.selected.cuts) {
    const ShardId shard = plan.layout->ShardOf(cut.chunk);
    if (log_.Serves(shard) || Sabotaged("stale-helper")) continue;
    const MemberId owner = log_.state().shard(shard).Owner();
    const auto [question, is_new] = next_.try_emplace(owner);
    if (is_new) asking_.Spawn(AskUntilIdle(owner));
    Encode(cut.chunk, question->second.request.add_chunks());
    answers.try_emplace(owner, question->second.fresh);
  }
  for (const auto& [owner, fresh] : answers) {
    co_await fresh.Wait();
    if (!fresh.value()) co_return false;
  }
  co_return true;
}

Task<> Voucher::AskUntilIdle(MemberId owner) {
  while (!next_.at(owner).request.chunks().empty()) {
    const Question question = std::exchange(next_.at(owner), {});
    Scope asking;
    asking.Spawn(Ask(owner, question));
    asking.Spawn(AwaitRenewal(question));
    co_await question.fresh.Wait();
  }
  next_.erase(owner);
}

// This node's lease is the owner's second clock: if the cluster has gone on without the owner, this
// node has heard.
Task<> Voucher::Ask(MemberId owner, const Question& question) {
  if (!log_.state().InGoodStanding(owner)) co_return question.fresh.Set(false);
  const auto reply =
      co_await caller_.Call<VouchMethod>(log_.AddressOf(owner), question.request, kNever);
  if (reply.ok() && !Sabotaged("helper-lags-voucher"))
    co_await log_.WaitApplied(Version{reply->message.position()}, kNever);
  question.fresh.Set(reply.ok());
}

// A late owner makes no more work, since this barrier comes anyway.
Task<> Voucher::AwaitRenewal(const Question& question) {
  question.fresh.Set((co_await barriers_.AwaitRenewal()).ok());
}

Answered<VouchMethod> Voucher::Vouch(const pb::VouchRequest& request) {
  Version position{};
  for (const pb::ChunkName& name : request.chunks()) {
    const ChunkKey chunk = Decode(name);
    const auto array = log_.state().catalog->Find(chunk.array);
    if (!array || (!service_.HasFastPath(chunk) && !Sabotaged("vouch-despite-intent")))
      co_return Error(Code::kUnavailable, "this node would need a barrier");
    UPWELL_CO_TRY(service_.CheckServing(*array->layout, chunk));
    const ShardId shard = array->layout->ShardOf(chunk);
    const auto pieces = dirty_.Between(shard, chunk, {}, kLatest);
    position = std::max(position, pieces.empty() ? log_.state().shard(shard).archived_through
                                                 : pieces.back().version());
  }
  Answer<pb::VouchResponse> answer;
  answer.message.set_position(Raw(position));
  co_return answer;
}

}  // namespace upwell
