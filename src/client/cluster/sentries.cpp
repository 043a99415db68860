#include "client/cluster/sentries.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "base/sabotage.h"

namespace upwell {
namespace {

constexpr Duration kLeastChangeGap = 100ms;
constexpr Duration kLongestWordWait = 4s;  // Also the longest gap between changes.

}  // namespace

const ClusterMap& Sentries::Map() {
  if (auto routes = view_.routes(); routes != chosen_by_) {
    chosen_by_ = std::move(routes);
    Choose();
  }
  return *chosen_by_->map;
}

std::uint32_t Sentries::GroupOf(NodeId node) {
  const ClusterMap::Node* known = Map().Find(node);
  return known != nullptr ? known->pause_group() : 0;
}

std::uint32_t Sentries::GroupOf(NodeId node, const pb::Word& word) {
  return Map().one_machine() && !word.one_machine() ? 0 : GroupOf(node);
}

bool Sentries::AreApart(NodeId one, NodeId other) {
  const std::uint32_t first = GroupOf(one);
  const std::uint32_t second = GroupOf(other);
  return first != 0 && second != 0 && first != second;
}

std::optional<NodeId> Sentries::For(NodeId node) {
  const std::uint32_t group = GroupOf(node);
  for (const Choice& choice : chosen_) {
    if (group != 0 && choice.group != group) return choice.node;
  }
  return std::nullopt;
}

void Sentries::Choose() {
  std::vector<std::tuple<bool, std::int64_t, std::uint64_t, NodeId, std::uint32_t>> ranked;
  for (const ClusterMap::Node& node : chosen_by_->map->nodes()) {
    if (!IsRunning(node) || node.pause_group() == 0) continue;
    const NodeId id{node.id()};
    const auto passed = passed_over_.find(id);
    ranked.emplace_back(chosen_by_->suspects.contains(id),
                        passed == passed_over_.end() ? 0 : passed->second,
                        Checksum(node.address(), order_seed_), id, node.pause_group());
  }
  std::ranges::sort(ranked);
  chosen_.clear();
  for (const auto& [suspect, passed, rank, id, group] : ranked) {
    if (chosen_.empty() || group != chosen_.front().group) chosen_.push_back({id, group});
    if (chosen_.size() == 2) break;
  }
}

void Sentries::PassOver(NodeId sentry) {
  const MonotonicTime now = Now();
  if (now < next_change_ || std::ranges::count(chosen_, sentry, &Choice::node) == 0) return;
  const bool in_a_run = now < next_change_ + 2 * change_gap_;
  change_gap_ = in_a_run ? std::min(2 * change_gap_, kLongestWordWait) : kLeastChangeGap;
  next_change_ = now + change_gap_;
  passed_over_[sentry] = ++changes_;
  Choose();
}

Sentries::Word Sentries::Ask(NodeId sentry, std::uint64_t alarm) {
  const Word word;
  calls_.Spawn(Call(sentry, alarm, word));
  return word;
}

Task<> Sentries::Call(NodeId sentry, std::uint64_t alarm, Word word) {
  pb::ConfirmRequest request;
  request.set_alarm(alarm);
  const std::string address = chosen_by_->map->Find(sentry)->address();
  auto reply = co_await caller_.Call<ConfirmMethod>(address, request, Now() + kLongestWordWait);
  if (reply.ok()) co_return word.Set(std::move(reply->message));
  PassOver(sentry);
  word.Set(reply.status());
}

void Confirmation::Begin(std::span<const NodeId> nodes) {
  if (nodes.empty()) return;
  const std::uint32_t first = sentries_.GroupOf(nodes.front());
  const auto is_apart = [&](NodeId node) { return sentries_.GroupOf(node) != first; };
  if (std::ranges::any_of(nodes, is_apart)) return;
  const std::optional<NodeId> sentry = sentries_.For(nodes.front());
  if (sentry && !asked_.contains(*sentry)) asked_[*sentry].word = sentries_.Ask(*sentry);
}

void Confirmation::Hear(NodeId node, const pb::ReadResponse& response) {
  if (response.has_word()) Hear(node, response.word());
}

void Confirmation::Hear(NodeId node, const pb::Word& word) {
  if (sentries_.GroupOf(node, word) == 0) return;
  Version& least = settled_at_.try_emplace(node, kLatest).first->second;
  least = std::min(least, Version{word.settled_at()});
}

bool Confirmation::HasWordFor(NodeId node, Version unconfirmed_at) {
  return std::ranges::any_of(settled_at_, [&](const auto& word) {
    return sentries_.AreApart(word.first, node) && Agrees(word.second, unconfirmed_at);
  });
}

Task<bool> Confirmation::Confirms(NodeId node, Version unconfirmed_at, Duration patience) {
  if (HasWordFor(node, unconfirmed_at)) co_return true;
  const std::optional<NodeId> sentry = sentries_.For(node);
  if (!sentry) co_return false;
  UPWELL_CHECK(*sentry != node, "node {} is its own sentry", Raw(node));
  Begin({&node, 1});
  Question& question = asked_.at(*sentry);
  if (!question.awaited_until) question.awaited_until = Now() + patience;
  if (!co_await question.word.Wait(*question.awaited_until)) sentries_.PassOver(*sentry);
  if (question.word.ready() && question.word.value().ok()) Hear(*sentry, *question.word.value());
  co_return HasWordFor(node, unconfirmed_at);
}

bool Agrees(Version settled_at, Version unconfirmed_at) {
  return unconfirmed_at >= settled_at || Sabotaged("ignore-peer-position");
}

}  // namespace upwell
