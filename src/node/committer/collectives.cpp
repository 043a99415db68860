#include "node/committer/collectives.h"

#include <ranges>
#include <set>

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "log/records/label_digests.h"
#include "log/state/encoding.h"
#include "log/state/prepared.h"
#include "wire/forward_methods.h"

namespace upwell {
namespace {

constexpr std::size_t kMostStagingWrites = 4096;

// As at a meeting, where each process keeps one id.
bool IsEmpty(const pb::Change& part) {
  return part.parts().empty() && part.edits().empty() && part.prepared().empty();
}

pb::CommitResponse TurnedAway(const Status& why, const std::vector<pb::LabelCuts>& cuts) {
  pb::CommitResponse response;
  response.set_verdict(pb::CommitResponse::VERDICT_TURNED_AWAY);
  response.set_code(Raw(why.code()));
  response.set_message(why.message());
  response.set_asks_about_labels(!cuts.empty());
  response.mutable_label_cuts()->Add(cuts.begin(), cuts.end());
  return response;
}

pb::CommitResponse RankCameTwice() {
  pb::CommitResponse response;
  response.set_message("a rank's part was combined twice");
  return response;
}

}  // namespace

Task<Result<pb::CommitResponse>> Collectives::Join(const pb::Change& part, const Account& account,
                                                   Version position, MonotonicTime deadline,
                                                   const Decide& decide) {
  const pb::Change::Share& share = part.share();
  const WriteId id = IdOf(share);
  std::vector ranks{share.rank()};
  for (const pb::Change& combined : part.prepared()) ranks.push_back(combined.share().rank());
  if (std::ranges::max(ranks) >= share.ranks() || share.ranks() > kMaxTickets) {
    co_return Error(Code::kInvalidArgument, "a collective write has 1 to {} ranks", kMaxTickets);
  }
  if (!part.prepared().empty() &&
      std::ssize(std::set(ranks.begin() + 1, ranks.end())) < part.prepared_size()) {
    co_return RankCameTwice();
  }
  std::shared_ptr<Gathering>& listed = gatherings_[id];
  if (!listed) listed = std::make_shared<Gathering>(share.ranks(), account);
  const std::shared_ptr<Gathering> gathering = listed;
  if (share.ranks() != gathering->ranks || account.grant != gathering->account.grant ||
      account.access != gathering->account.access) {
    co_return Error(Code::kInvalidArgument,
                    "all ranks must give the same count of ranks, and the same credentials");
  }
  const auto is_combined = [&](const pb::Change& own) {
    const auto known = gathering->parts.find(own.share().rank());
    return known != gathering->parts.end() && !known->second->prepared().empty();
  };
  if (!gathering->complete()) {
    // A combined part cannot be split. Once it is sent away, each of its ranks comes alone.
    if (std::ranges::any_of(part.prepared(), is_combined)) co_return RankCameTwice();
    // A combined part has the cells of all its ranks, so a rank that came again alone is left out.
    for (const std::uint32_t rank : ranks) {
      const pb::Change*& known = gathering->parts[rank];
      if (known != nullptr && IsEmpty(*known) && IsEmpty(part) && IdOf(*known) != IdOf(part))
        gathering->disputed = true;
      if (known == nullptr || known->prepared().empty()) known = &part;
    }
    gathering->since = std::min(
        gathering->since, share.waiting_since() > 0 ? Version{share.waiting_since()} : position);
    gathering->until =
        std::min(gathering->until, Now() + std::min(kLongestGathering, (deadline - Now()) / 2));
    if (gathering->complete()) {
      pb::Change whole;
      SetId(id, &whole);
      whole.set_writer_date_us(part.writer_date_us());
      whole.set_began(Raw(kLatest));
      whole.set_asked_at(Raw(kLatest));
      std::vector<pb::Change> parts;
      std::set<const pb::Change*> taken;
      for (const auto& [rank, given] : gathering->parts) {
        if (!taken.insert(given).second || (rank == 0 && Sabotaged("collective-lacks-a-rank")))
          continue;
        whole.set_began(std::min(whole.began(), given->began()));
        whole.set_asked_at(std::min(whole.asked_at(), std::max(given->began(), given->asked_at())));
        parts.insert(parts.end(), given->prepared().begin(), given->prepared().end());
        parts.emplace_back(*given).clear_prepared();
      }
      const Status added = gathering->disputed ? Status() : AddParts(std::move(parts), whole);
      if (added.ok()) {
        gathering->answer.Set(co_await decide(std::move(whole), gathering->since));
      } else {
        const auto given = gathering->parts | std::views::values;
        pb::CommitResponse refusal =
            TurnedAway(added, CutsToAskFor(std::vector(given.begin(), given.end())));
        refusal.set_waiting_since(Raw(gathering->since));
        gathering->answer.Set(std::move(refusal));
      }
      gatherings_.erase(id);
    } else if (!co_await gathering->answer.Wait(gathering->until) && !gathering->answer.ready()) {
      Dismiss(id);
    }
  }
  co_await gathering->answer.Wait();
  co_return gathering->answer.value();
}

void Collectives::NoteStaging(WriteId id) {
  if (!last_staged_.contains(id)) {
    std::erase_if(last_staged_,
                  [](const auto& write) { return Now() - write.second > 2 * kLongestGathering; });
    if (last_staged_.size() >= kMostStagingWrites) return;
  }
  last_staged_[id] = Now();
}

bool Collectives::SupersedesAPart(const pb::Change& part, const LogState& state) const {
  const auto gathering = gatherings_.find(IdOf(part.share()));
  if (gathering == gatherings_.end()) return false;
  const auto& parts = gathering->second->parts;
  const auto is_out = [&](std::uint64_t member) { return !state.InGoodStanding(MemberId{member}); };
  return std::ranges::any_of(part.prepared(), [&](const pb::Change& own) {
    const auto known = parts.find(own.share().rank());
    return known != parts.end() && std::ranges::any_of(known->second->ack_members(), is_out);
  });
}

void Collectives::DismissIf(const std::function<bool(WriteId)>& in_vain) {
  for (auto next = gatherings_.begin(); next != gatherings_.end();) {
    if (const WriteId id = (next++)->first; in_vain(id)) Dismiss(id);
  }
}

void Collectives::Dismiss(WriteId id) {
  const auto found = gatherings_.find(id);
  if (found == gatherings_.end() || found->second->complete()) return;
  const Gathering& gathering = *found->second;
  std::uint32_t missing = 0;
  while (gathering.parts.contains(missing)) ++missing;
  pb::CommitResponse response;
  response.set_ranks_arrived(gathering.parts.size());
  response.set_waiting_since(Raw(gathering.since));
  if (const auto staged = last_staged_.find(id); staged != last_staged_.end())
    response.set_last_staged(staged->second.time_since_epoch().count());
  response.set_message(fmt::format("{} of {} ranks have not sent their parts, such as rank {}",
                                   gathering.ranks - gathering.parts.size(), gathering.ranks,
                                   missing));
  gathering.answer.Set(std::move(response));
  gatherings_.erase(found);
}

}  // namespace upwell
