#include "base/fair_queue.h"

#include <algorithm>

#include "base/ids.h"

namespace upwell {
namespace {

constexpr std::size_t kLeastRememberedFlows = 64;

}  // namespace

FairQueue::Flow& FairQueue::Flow::Join(std::uint32_t key, bool takes_turns, std::int64_t credit) {
  if (children.size() > std::max(forget_at, kLeastRememberedFlows)) {
    std::erase_if(children, [&](const auto& child) {
      return !child.second.is_linked() && child.second.start <= clock;
    });
    forget_at = 2 * children.size();
  }
  const auto [slot, added] = children.try_emplace(key);
  Flow& child = slot->second;
  if (child.is_linked()) return child;
  child.parent = this;
  child.charged = takes_turns;
  child.start =
      takes_turns ? std::max(added ? INT64_MIN : child.start, clock - credit) : INT64_MIN + key;
  waiting.insert(child);
  return child;
}

void FairQueue::Push(Entry& entry, std::int64_t credit, std::int64_t user_credit) {
  const Requester& from = entry.requester;
  Flow& rank = root_.Join(Raw(from.rank), false, 0);
  const bool has_rival = rank.children.size() > rank.children.count(from.user);
  entry.flow_ = &rank.Join(from.user, true, has_rival ? std::max(credit, user_credit) : credit)
                     .Join(from.client, from.client != Requester::kOverdue, credit)
                     .Join(from.guess ? 1 : 0, false, 0);
  auto& entries = entry.flow_->entries;
  const auto before = std::find_if(entries.rbegin(), entries.rend(),
                                   [&](const Entry& other) { return other.due <= entry.due; });
  entries.insert(before.base(), entry);
}

bool FairQueue::Entry::owed() const {
  const Flow& user = *flow_->parent->parent;
  return user.start < user.parent->clock;
}

FairQueue::Entry* FairQueue::Next(absl::FunctionRef<bool(const Entry&)> eligible) {
  for (Flow& rank : root_.waiting) {
    for (Flow& user : rank.waiting) {
      Entry& first = user.waiting.begin()->waiting.begin()->entries.front();
      if (eligible(first)) return &first;
    }
  }
  return nullptr;
}

void FairQueue::Remove(Entry& entry, bool served) {
  entry.flow_->entries.erase(entry.flow_->entries.iterator_to(entry));
  for (Flow* flow = entry.flow_; flow != &root_; flow = flow->parent) {
    const bool idle = flow->entries.empty() && flow->waiting.empty();
    const bool charged = served && flow->charged;
    if (idle || charged) flow->unlink();
    if (!charged) continue;
    flow->parent->clock = std::max(flow->parent->clock, flow->start);
    flow->start += entry.amount;
    if (!idle) flow->parent->waiting.insert(*flow);
  }
  // Nobody is owed anything once nobody waits.
  if (empty()) root_.children.clear();
}

}  // namespace upwell
