#include "node/access/forwarder.h"

#include <algorithm>
#include <ranges>

namespace upwell {

Task<Result<pb::CommitResponse>> Forwarder::Commit(const pb::ForwardedCommit& forwarded,
                                                   MonotonicTime deadline) {
  const MemberId committer = log_.state().committer;
  if (!log_.state().members.contains(committer)) co_return pb::CommitResponse();  // Not now.
  // The writer waits while this node answers its probes, even if the connection onwards has died.
  deadline = std::min(deadline, Now() + kLongestGathering + kLongestGathering / 4);
  bool sent = false;
  auto response = co_await Call<ForwardedCommitMethod>(
      committer, forwarded, deadline, {}, [&] { return log_.state().committer == committer; },
      &sent);
  if (response.ok() || sent) co_return response;
  pb::CommitResponse not_now;
  not_now.set_message(response.status().message());
  co_return not_now;
}

bool Forwarder::HasHeardAPeerSince(MonotonicTime time) const {
  return std::ranges::any_of(log_.state().members | std::views::keys, [&](MemberId member) {
    return member != log_.self() && caller_.HeardAt(log_.AddressOf(member)) >= time;
  });
}

void Encode(const Origin& origin, pb::Sender* sender) {
  pb::Author& author = *sender->mutable_author();
  author.set_grant(Raw(origin.account.grant));
  author.set_user(origin.account.user);
  author.set_address(origin.address);
  author.set_client(origin.client);
  sender->set_access(Raw(origin.account.access));
  sender->set_user_key(origin.requester.user);
  sender->set_client_key(origin.requester.client);
  sender->set_rank(Raw(origin.requester.rank));
}

Origin Decode(const pb::Sender& sender) {
  const pb::Author& author = sender.author();
  return {.account = {.user = author.user(),
                      .access = static_cast<Access>(sender.access()),
                      .grant = Version{author.grant()}},
          .address = author.address(),
          .client = author.client(),
          .requester = {.user = sender.user_key(),
                        .client = sender.client_key(),
                        .rank = static_cast<Rank>(sender.rank())}};
}

}  // namespace upwell
