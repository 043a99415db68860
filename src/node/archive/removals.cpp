#include "node/archive/removals.h"

#include "base/status.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxFailedLate = 1024;  // Past it, all are forgotten.

Status Overdue(const std::string& name) {
  return Error(Code::kUnavailable, "the archive does not answer the deletion of {}", name);
}

}  // namespace

Task<Status> Removals::Remove(std::shared_ptr<Archive> archive, std::string name,
                              Duration patience) {
  const MonotonicTime due = failed_late_.contains(name) ? Now() : Now() + patience;
  const auto [place, is_new] = under_way_.try_emplace(name, Removal{due});
  const Removal removal = place->second;
  if (is_new) scope_.Spawn(Run(std::move(archive), name));
  co_return co_await removal.outcome.Wait(removal.due) ? removal.outcome.value() : Overdue(name);
}

Task<> Removals::Run(std::shared_ptr<Archive> archive, std::string name) {
  const Status removed = co_await archive->Remove(name);
  const Removal removal = under_way_.extract(name).mapped();
  if (failed_late_.size() >= kMaxFailedLate) failed_late_.clear();
  failed_late_.erase(name);
  if (removed.code() == Code::kUnavailable && Now() > removal.due) failed_late_.insert(name);
  removal.outcome.Set(removed);
}

Status Removals::trouble() const {
  for (const auto& [name, removal] : under_way_) {
    if (Now() > removal.due) return Overdue(name);
  }
  return {};
}

}  // namespace upwell
