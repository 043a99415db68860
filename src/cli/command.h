// How a subcommand describes itself, and how the command line reaches it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/arguments.h"

namespace upwell {

struct Command {
  std::string name;  // "user add" goes below "user", which comes earlier and has no `run`.
  std::string summary;
  std::string example;
  std::vector<Option> options;
  std::function<Status(const Arguments&)> run;
};

// Gives the exit code: 0 for success, 2 for bad usage or kInvalidArgument, 1 for other failures.
int RunCommandLine(const std::vector<Command>& commands, int argc, char** argv);

}  // namespace upwell
