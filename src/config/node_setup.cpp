#include "config/node_setup.h"

#include <unistd.h>

#include "base/status.h"
#include "config/config_file.h"
#include "config/etcd_servers.h"
#include "host/address.h"
#include "host/services/etcd_log_store.h"
#include "host/services/source_places.h"
#include "os/machine.h"

namespace upwell {
namespace {

constexpr int kHttpPortOffset = 1000;

Result<Arguments> MergeFileAndFlags(const Arguments& arguments) {
  Arguments texts = OnlySettings(arguments);
  UPWELL_TRY(AnchorPaths(texts, std::filesystem::current_path()));
  if (!arguments.contains("config")) return texts;
  UPWELL_LET(from_file, ReadConfigFile(arguments.at("config"), HostName()));
  UPWELL_TRY(
      AnchorPaths(from_file, std::filesystem::absolute(arguments.at("config")).parent_path()));
  texts.merge(from_file);
  return texts;
}

Status WorkOutAddresses(Settings& settings) {
  NodeOptions& node = settings.node;
  const Address listen = *ParseAddress(node.listen);
  settings.machine_is_guessed = node.machine.empty();
  if (settings.machine_is_guessed) node.machine = HostName();
  node.boot_id = BootId();
  node.network_stack = NetworkStackId();
  if (node.address.empty()) {
    node.address = IsWildcard(listen) ? fmt::format("{}:{}", HostName(), listen.port) : node.listen;
  }
  if (IsWildcard(*ParseAddress(node.address))) {
    return Error(Code::kInvalidArgument, "address: others cannot reach {}; name this machine",
                 node.address);
  }
  if (settings.http.empty()) {
    settings.http = WithPort(node.listen, listen.port + kHttpPortOffset);
    UPWELL_TRY(Blame("http", ParseAddress(settings.http).status()));
  }
  if (settings.http == "off") settings.http.clear();
  return {};
}

Result<Credentials> CredentialsFor(const Settings& settings) {
  if (settings.credentials.empty()) {
    return Error(Code::kInvalidArgument,
                 "credentials is not set, so anyone who reached this node could change its arrays; "
                 "`upwell init` makes them");
  }
  auto credentials = LoadCredentials(settings.credentials);
  if (!credentials.ok())
    return Error(Code::kInvalidArgument, "credentials: {}", credentials.status().message());
  if (credentials->accepted_tokens.empty()) {
    return Error(Code::kInvalidArgument, "credentials: {} is not the directory for the role `node`",
                 settings.credentials);
  }
  return credentials;
}

// Attaching these would show a user the tokens, or other users' cells.
std::vector<std::string> PrivatePlaces(const Settings& settings) {
  std::vector<std::string> places{settings.node.dir, settings.credentials};
  if (!settings.etcd_dir.empty()) places.push_back(settings.etcd_dir);
  for (const char* role : {"admin", "authority", "etcd", "reader", "writer"})
    places.push_back(std::filesystem::path(settings.credentials).parent_path() / role);
  for (const char* folder : {"manifests", "recovery", "shards"})
    places.push_back(std::filesystem::path(settings.archive) / folder);
  return places;
}

}  // namespace

std::vector<Option> NodeSetupOptions() {
  std::vector<Option> options = {{"--config", "A TOML file of settings, which flags override"}};
  for (const Setting& setting : AllSettings()) options.push_back(setting.option());
  return options;
}

Result<Settings> ReadSettings(const Arguments& arguments,
                              const std::vector<std::string>& required) {
  UPWELL_LET(texts, MergeFileAndFlags(arguments));
  for (const std::string& key : required) {
    if (texts.contains(key)) continue;
    return Error(Code::kInvalidArgument, "{} is not set. It is: {}", key, FindSetting(key)->help);
  }
  return ParseSettings(texts);
}

Result<NodeSetup> ReadNodeSetup(const Arguments& arguments) {
  UPWELL_LET(settings, ReadSettings(arguments, {"dir", "etcd", "archive"}));
  UPWELL_TRY(WorkOutAddresses(settings));
  UPWELL_LET(credentials, CredentialsFor(settings));
  settings.node.pid = getpid();
  settings.node.tokens = credentials.accepted_tokens;
  settings.node.peer_token = credentials.token;
  return NodeSetup{std::move(settings), std::move(credentials)};
}

Result<SharedStores> OpenSharedStores(HostRuntime& runtime, const NodeSetup& setup,
                                      Duration archive_patience) {
  const Settings& settings = setup.settings;
  UPWELL_LET(archive, Blame("archive", OpenArchive(runtime, settings.archive,
                                                   settings.archive_rate_bytes_per_s,
                                                   settings.archive_latency, archive_patience)));
  UPWELL_LET(sources,
             Blame("sources", OpenSources(runtime, settings.sources, PrivatePlaces(settings))));
  const auto open_log = [&](std::vector<std::string> endpoints,
                            std::vector<std::size_t> here = {}) {
    return OpenEtcdLogStore(runtime, {.endpoints = std::move(endpoints),
                                      .prefix = settings.etcd_prefix,
                                      .tls = setup.credentials.etcd,
                                      .on_this_machine = std::move(here),
                                      .precedes = BatchPrecedes});
  };
  std::vector<std::size_t> here;
  for (std::size_t i = 0; i < settings.etcd.size(); ++i) {
    const Result<Address> address = ParseAddress(settings.etcd[i]);
    if (address.ok() && IsThisMachine(address->host)) here.push_back(i);
  }
  UPWELL_LET(log, Blame("etcd", open_log(settings.etcd, std::move(here))));
  std::vector<LogMember> members;
  std::vector<MovableLogStore*> singles;
  for (const std::string& endpoint : settings.etcd) {
    UPWELL_LET(member, open_log({endpoint}));
    singles.push_back(member.get());
    members.push_back({endpoint, std::move(member)});
  }
  std::unique_ptr<LogServers> servers;
  if (!settings.etcd_dir.empty() && setup.credentials.etcd) {
    UPWELL_LET(tls, LoadTlsContext(*setup.credentials.etcd));
    const auto move = [whole = log.get(), singles](std::size_t place, const std::string& member,
                                                   const std::string& voter, bool voter_is_here) {
      whole->MoveMember(place, voter, voter_is_here);
      singles[place]->MoveMember(0, member, /*on_this_machine=*/false);
    };
    servers = std::make_unique<EtcdServers>(runtime, settings.etcd, settings.etcd_prefix, tls,
                                            members, move);
  }
  return SharedStores{std::move(archive), std::move(sources), std::move(log), std::move(members),
                      std::move(servers)};
}

}  // namespace upwell
