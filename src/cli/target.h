// Which cluster a command talks to.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "client/cluster/client.h"
#include "host/host_runtime.h"
#include "upwell/upwell.h"

namespace upwell {

struct Target {
  std::string addresses;
  ConnectOptions options;
};

// Adds the options that `FindTarget` reads.
std::vector<Option> WithTargetOptions(std::vector<Option> options);
Result<Target> FindTarget(const Arguments& arguments);

// Connects, and asks once.
Result<ClusterStatus> AskStatus(const Target& target);

// Runs `work` with a client of the cluster, for calls that the public interface lacks.
Status WithClient(const Arguments& arguments,
                  const std::function<Task<Status>(HostRuntime&, Client&)>& work);

// Makes a command that connects first.
Command ClusterCommand(std::string name, std::string summary, std::string example,
                       std::vector<Option> options,
                       std::function<Status(const Cluster&, const Arguments&)> run);

}  // namespace upwell
