// Answers the readers that wait for a step of a group, such as an ensemble.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/semaphore.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "wire/group_wait_method.h"

namespace upwell {

// The node works out what a group has published once for each change to it, however many readers
// wait. See journal/group-waits.md.
class GroupWaits {
 public:
  GroupWaits(const LogView& log, Runtime& runtime, Barriers& barriers)
      : log_(log), runtime_(runtime), barriers_(barriers) {}

  Answered<AwaitGroupMethod> Await(const pb::AwaitGroupRequest& request, const Call& call);

 private:
  static constexpr std::int64_t kLooksAtOnce = 2;

  using Key = std::pair<std::string, std::string>;  // A request's group and dimension.
  struct Watch;

  // It lasts for as long as a request holds it.
  std::shared_ptr<Watch> WatchOf(const Key& key);
  Task<> Follow(Watch& watch);
  // On return, the watch has seen the catalog of the call's moment, or a later one.
  Task<> CatchUp(Watch& watch);

  const LogView& log_;
  Runtime& runtime_;
  Barriers& barriers_;
  Semaphore looks_{kLooksAtOnce};
  std::map<Key, std::weak_ptr<Watch>> watches_;
};

}  // namespace upwell
