// Flags and settings as text, before they are parsed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace upwell {

// What was typed, by key: `--archive-rate` and `NODE_ID` are "archive_rate" and "node_id". What
// was left out is missing, and a flag that was given is "on".
using Arguments = std::map<std::string, std::string>;

struct Option {
  enum Kind { kOptional, kRequired, kFlag, kRepeated };

  std::string name;  // "--name", or "NAME" for one that goes by position.
  std::string help;
  Kind kind = kOptional;

  std::string key() const;  // In `Arguments`.
};

std::string ValueOr(const Arguments& arguments, const std::string& key,
                    const std::string& otherwise = {});

// Those of a `kRepeated` option, in order. `Arguments` holds each with a NUL after it.
std::vector<std::string> ValuesOf(const Arguments& arguments, const std::string& key);

// Puts the name of the key, flag or file at fault before a failure's message.
template <typename Outcome>
Outcome Blame(std::string_view culprit, Outcome outcome) {
  if (outcome.ok()) return outcome;
  return Error(outcome.code(), "{}: {}", culprit, outcome.status().message());
}

}  // namespace upwell
