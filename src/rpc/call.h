// What a handler knows about the request that it serves.
#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "base/requester.h"
#include "base/semaphore.h"
#include "base/time.h"
#include "upwell/user.h"
#include "wire/method.h"

namespace upwell {

// Whom a token stands for.
struct Account {
  std::string user;  // A user's name, or else the role's: reader, writer, admin or node.
  Access access = Access::kRead;
  Priority priority = Priority::kNormal;  // The highest that it may ask for.
  Version grant{};                        // The record that added the user. Zero for a role.
};

// The far end of a connection. All its text is printable ASCII.
struct Origin {
  Account account;
  std::string address;  // host:port, as this node's kernel sees it.
  // What the caller calls itself: the same on all connections of one client, to every node. It is
  // the caller's own word, so it divides a user's share but never decides a right.
  std::string client;
  Priority priority = Priority::kNormal;  // What it asked for, capped by its account.
  Requester requester;  // Its handlers run on this one's behalf, but for calls between nodes.
};

// Lasts until the handler ends. Work that outlives the handler keeps a copy.
struct Call {
  std::shared_ptr<const Origin> from;  // Never null.
  MonotonicTime deadline = kNever;     // When the caller stops waiting, on this node's clock.
  // For the request's cells. A handler that has let them go, and waits on, may give it back.
  Semaphore::Permit* cell_permit = nullptr;
};

}  // namespace upwell
