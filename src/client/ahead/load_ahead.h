// Tells the owners which chunks somebody is going to read, so that they load them in good time.
#pragma once

#include <deque>
#include <set>
#include <span>

#include "client/cluster/client.h"

namespace upwell {

// Any process may make the reads, in about this order, and may skip some. The owners see how far
// they have got. It is only advice: if an owner fails, its chunks are loaded when they are read.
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

 private:
  Task<> Send();

  Client& client_;
  const std::shared_ptr<const Layout> layout_;
  const ReaderId id_;
  std::deque<Box> unsent_;
  std::set<std::string> told_;  // Addresses.
  Scope sending_;
};

}  // namespace upwell
