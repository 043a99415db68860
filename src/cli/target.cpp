#include "cli/target.h"

#include <cstdlib>

#include "base/status.h"
#include "config/quantity.h"
#include "host/address.h"
#include "host/credentials.h"

namespace upwell {

std::vector<Option> WithTargetOptions(std::vector<Option> options) {
  options.insert(options.end(),
                 {{"--cluster", "HOST:PORT of any of its nodes, with commas ($UPWELL_CLUSTER)"},
                  {"--credentials", "A role's directory from `upwell init` ($UPWELL_CREDENTIALS)"},
                  {"--timeout", "How long to go on without an answer (10s)"}});
  return options;
}

Result<Target> FindTarget(const Arguments& arguments) {
  const char* from_environment = std::getenv("UPWELL_CLUSTER");
  Target target = {
      .addresses = ValueOr(arguments, "cluster", from_environment ? from_environment : ""),
      .options = {.credentials = ValueOr(arguments, "credentials")}};
  if (target.addresses.empty()) {
    return Error(Code::kInvalidArgument,
                 "which cluster? Give --cluster HOST:PORT, or set UPWELL_CLUSTER");
  }
  // No flag gives this one. See `WithArchiveOption`.
  if (arguments.contains("view_token")) target.options.token = arguments.at("view_token");
  UPWELL_LET(timeout, Blame("--timeout", ParseDuration(ValueOr(arguments, "timeout", "10s"))));
  target.options.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  return target;
}

Result<ClusterStatus> AskStatus(const Target& target) {
  UPWELL_LET(cluster, Cluster::Connect(target.addresses, target.options));
  return cluster.GetStatus();
}

Status WithClient(const Arguments& arguments,
                  const std::function<Task<Status>(HostRuntime&, Client&)>& work) {
  UPWELL_LET(target, FindTarget(arguments));
  UPWELL_LET(seeds, ParseAddresses(target.addresses));
  UPWELL_LET(credentials, FindCredentials(target.options.credentials, seeds));
  UPWELL_LET(runtime,
             HostRuntime::Create({.tls = credentials.tls, .node_users = credentials.node_users}));
  const auto run = [&]() -> Task<Status> {
    Client client(*runtime, std::make_shared<ClusterView>(seeds),
                  {.timeout = target.options.timeout,
                   .token = target.options.token.value_or(credentials.token)});
    co_return co_await work(*runtime, client);
  };
  return runtime->Run(run());
}

Command ClusterCommand(std::string name, std::string summary, std::string example,
                       std::vector<Option> options,
                       std::function<Status(const Cluster&, const Arguments&)> run) {
  return {std::move(name), std::move(summary), std::move(example),
          WithTargetOptions(std::move(options)),
          [run = std::move(run)](const Arguments& arguments) -> Status {
            UPWELL_LET(target, FindTarget(arguments));
            UPWELL_LET(cluster, Cluster::Connect(target.addresses, target.options));
            return run(cluster, arguments);
          }};
}

}  // namespace upwell
