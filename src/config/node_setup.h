// Turns a settings file and flags into all that one node needs.
#pragma once

#include <memory>

#include "config/settings.h"
#include "host/credentials.h"
#include "host/host_runtime.h"
#include "host/services/open_archive.h"
#include "runtime/archive.h"
#include "runtime/log_servers.h"
#include "runtime/log_store.h"
#include "runtime/source_store.h"

namespace upwell {

struct NodeSetup {
  Settings settings;  // With every default worked out. `http` is empty if it is off.
  Credentials credentials;
};

// `--config`, and a flag for each setting.
std::vector<Option> NodeSetupOptions();

// From the file that `--config` names, overridden by flags.
Result<Settings> ReadSettings(const Arguments& arguments, const std::vector<std::string>& required);

// Refuses to listen on a network without credentials.
Result<NodeSetup> ReadNodeSetup(const Arguments& arguments);

// What all nodes share.
struct SharedStores {
  std::unique_ptr<Archive> archive;
  std::unique_ptr<SourceStore> sources;
  std::unique_ptr<LogStore> log;
  std::vector<LogMember> log_members;
  std::unique_ptr<LogServers> log_servers;  // Null unless `upwell etcd` runs the members.
};
Result<SharedStores> OpenSharedStores(HostRuntime& runtime, const NodeSetup& setup,
                                      Duration archive_patience = kPatienceOfCommands);

}  // namespace upwell
