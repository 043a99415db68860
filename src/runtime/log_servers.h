// The servers that keep the log, where Upwell runs them itself and replaces those that die.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/task.h"

namespace upwell {

// A roster says where they are. It is empty while they are where the settings say.
class LogServers {
 public:
  virtual ~LogServers() = default;

  // Takes a roster as a hint of where to look. It may be outdated or damaged.
  virtual void Hear(std::string_view roster) = 0;

  // Asks them for their roster, and points the `LogStore` to them. With `everywhere`, it also asks
  // at every address that it has heard of. Gives nothing if none answers within a second or two.
  virtual Task<std::optional<std::string>> Look(bool everywhere) = 0;

  // Gives a `pb::Testimony` to those that wait to start.
  virtual Task<> Testify(std::string testimony) = 0;
};

}  // namespace upwell
