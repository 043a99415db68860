// How a process introduces itself to the nodes that it calls.
#pragma once

#include <string>

#include "base/time.h"
#include "upwell/user.h"

namespace upwell {

struct CallerOptions {
  std::string token;
  std::string client;  // See `Origin::client`.
  Priority priority = Priority::kNormal;
  // The longest that a node is told to work on one call, whatever its deadline. Zero: no limit.
  Duration patience{};
};

}  // namespace upwell
