// Has a member on another machine confirm what a node has said on the strength of its lease.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/scope.h"
#include "client/cluster/cluster_view.h"
#include "rpc/caller.h"
#include "wire/ahead_methods.h"

namespace upwell {

// A pause may have stopped a node's clock, and this process's with it. So a node's lease counts
// only with the word of a member in another pause group, which node/replica/second_clock.h
// explains. Every answer has its node's word. If all of a read's requests go to one group, the
// reader asks a
// **sentry** for one beside them. Two sentries serve for all nodes. Belongs to one runtime.
class Sentries {
 public:
  using Word = Future<Result<pb::Word>>;

  // `order_seed` ranks the nodes as `Client::Contacts` does, so the first is mostly connected.
  Sentries(Caller& caller, ClusterView& view, std::uint64_t order_seed)
      : caller_(caller), view_(view), order_seed_(order_seed) {}

  // Nothing if the node needs none, or none is running.
  std::optional<NodeId> For(NodeId node);
  // Zero if the map gives none.
  std::uint32_t GroupOf(NodeId node);
  // The same for the node that gave a word. Zero too if the groups have since been drawn anew.
  std::uint32_t GroupOf(NodeId node, const pb::Word& word);
  // Groups are numbered anew in each map, so a word is judged by its node, and never by a number.
  bool AreApart(NodeId one, NodeId other);
  // The word comes, or fails, within a few seconds. `alarm` is as in `pb::ConfirmRequest`.
  Word Ask(NodeId sentry, std::uint64_t alarm = 0);
  // Prefers others from now on. Each change costs a connection, so a run of them slows down.
  void PassOver(NodeId sentry);

 private:
  struct Choice {
    NodeId node{};
    std::uint32_t group = 0;
  };

  const ClusterMap& Map();
  void Choose();
  Task<> Call(NodeId sentry, std::uint64_t alarm, Word word);

  Caller& caller_;
  ClusterView& view_;
  const std::uint64_t order_seed_;
  std::shared_ptr<const ClusterView::Routes> chosen_by_;
  std::vector<Choice> chosen_;                  // At most two, in different groups.
  std::map<NodeId, std::int64_t> passed_over_;  // With the count of changes at the time.
  std::int64_t changes_ = 0;
  MonotonicTime next_change_{};
  Duration change_gap_{};
  Scope calls_;
};

// The words for one round of a read's requests. Make it after the read began.
class Confirmation {
 public:
  explicit Confirmation(Sentries& sentries) : sentries_(sentries) {}

  // Call as the requests to these nodes leave.
  void Begin(std::span<const NodeId> nodes);
  void Hear(NodeId node, const pb::ReadResponse& response);
  // Whether the node's answer is fresh. If not, or if a word is still missing after `patience`,
  // the node has to check its lease itself.
  Task<bool> Confirms(NodeId node, Version unconfirmed_at, Duration patience);

 private:
  void Hear(NodeId node, const pb::Word& word);
  bool HasWordFor(NodeId node, Version unconfirmed_at);

  struct Question {
    Sentries::Word word;
    std::optional<MonotonicTime> awaited_until;
  };

  Sentries& sentries_;
  std::map<NodeId, Question> asked_;
  std::map<NodeId, Version> settled_at_;  // The least from each.
};

// Whether a node that had applied the log that far knew all that a word names.
bool Agrees(Version settled_at, Version unconfirmed_at);

}  // namespace upwell
