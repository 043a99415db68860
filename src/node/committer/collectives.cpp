#include "node/committer/collectives.h"

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "log/encoding.h"
#include "log/prepared.h"

namespace upwell {

Task<Result<pb::CommitResponse>> Collectives::Join(const pb::Change& part, const Account& account,
                                                   MonotonicTime deadline, const Decide& decide) {
  const pb::Change::Share& share = part.share();
  const WriteId id = IdOf(share);
  if (share.rank() >= share.ranks() || share.ranks() > kMaxTickets || !part.prepared().empty()) {
    co_return Error(Code::kInvalidArgument, "a collective write has 1 to {} ranks, and no tickets",
                    kMaxTickets);
  }
  std::shared_ptr<Gathering>& listed = gatherings_[id];
  if (!listed) listed = std::make_shared<Gathering>(share.ranks(), account);
  const std::shared_ptr<Gathering> gathering = listed;
  if (share.ranks() != gathering->ranks || account.grant != gathering->account.grant ||
      account.access != gathering->account.access) {
    co_return Error(Code::kInvalidArgument,
                    "all ranks must give the same count of ranks, and the same credentials");
  }
  if (!gathering->complete()) {
    gathering->parts[share.rank()] = &part;
    gathering->until =
        std::min(gathering->until, Now() + std::min(kLongestGathering, (deadline - Now()) / 2));
    if (gathering->complete()) {
      pb::Change whole;
      SetId(id, &whole);
      whole.set_began(Raw(kLatest));
      std::vector<pb::Change> parts;
      for (const auto& [rank, of_rank] : gathering->parts) {
        whole.set_began(std::min(whole.began(), of_rank->began()));
        if (!Sabotaged("collective-lacks-a-rank") || rank > 0) parts.push_back(*of_rank);
      }
      AddParts(std::move(parts), whole);
      gathering->answer.Set(co_await decide(std::move(whole)));
      gatherings_.erase(id);
    } else if (!co_await gathering->answer.Wait(gathering->until) && !gathering->answer.ready()) {
      Dismiss(id);
    }
  }
  co_await gathering->answer.Wait();
  co_return gathering->answer.value();
}

void Collectives::Dismiss(WriteId id) {
  const auto found = gatherings_.find(id);
  if (found == gatherings_.end() || found->second->complete()) return;
  const Gathering& gathering = *found->second;
  std::uint32_t missing = 0;
  while (gathering.parts.contains(missing)) ++missing;
  pb::CommitResponse response;
  response.set_ranks_arrived(gathering.parts.size());
  response.set_message(fmt::format("{} of {} ranks have not sent their parts, such as rank {}",
                                   gathering.ranks - gathering.parts.size(), gathering.ranks,
                                   missing));
  gathering.answer.Set(std::move(response));
  gatherings_.erase(found);
}

}  // namespace upwell
