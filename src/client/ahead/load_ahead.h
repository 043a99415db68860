// Tells the owners which chunks somebody is going to read, so that they load them in good time.
#pragma once

#include <deque>
#include <set>
#include <span>

#include "client/cluster/client.h"

namespace upwell {

// Any process may make the reads, in about this order, and may skip some. The owners see how far
// they have got. When a shard gets another owner, all that has not been passed is announced anew.
// Belongs to the client's runtime, and must not outlive the client.
class LoadAhead {
 public:
  LoadAhead(Client& client, std::shared_ptr<const Layout> layout);
  LoadAhead(const LoadAhead&) = delete;
  LoadAhead& operator=(const LoadAhead&) = delete;
  // Withdraws what has yet to be read.
  ~LoadAhead();

  // Returns at once. Requires boxes that lie within the array.
  void Add(std::span<const Box> boxes);
  // Says that so many more of the boxes have been read.
  void Pass(std::size_t count);

 private:
  Task<> Send();
  Task<> FollowOwners();
  void Withdraw();

  Client& client_;
  const std::shared_ptr<const Layout> layout_;
  ReaderId id_;
  std::deque<Box> sent_;  // And not passed.
  std::deque<Box> unsent_;
  std::set<std::string> told_;  // Addresses.
  Scope sending_;
  Scope following_;
};

}  // namespace upwell
