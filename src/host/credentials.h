// The secrets of a cluster: making them, and how nodes and clients find theirs.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "host/certificates.h"
#include "host/socket_owner.h"
#include "host/tls.h"
#include "upwell/result.h"
#include "wire/method.h"

namespace upwell {

// What one role's directory holds. The default suits a cluster that is open to all.
struct Credentials {
  std::string token;                      // What this process shows to nodes.
  std::shared_ptr<const TlsContext> tls;  // For `NetworkOptions`. May be shared by runtimes.
  // For `NetworkOptions`: without TLS, a stranger who took a stopped node's port would be shown the
  // token. Unset for a client with TLS.
  NodeUsers node_users = {};
  std::string authority;  // The certificate that `tls` trusts, in PEM. Empty without TLS.

  // Only nodes have these.
  std::map<std::string, Access> accepted_tokens;
  std::optional<TlsFiles> etcd;
};

struct CredentialsPlan {
  bool tls = true;                      // Among clients and nodes. etcd always gets mutual TLS.
  std::vector<std::string> etcd_hosts;  // Names or IP addresses, besides loopback.
  std::optional<Identity> earlier_etcd = {};  // Whose key etcd keeps.
  bool will_be_announced = false;  // Notes that today's $UPWELL_CREDENTIALS are another cluster's.
  // Earlier credentials, whose authority and clients' tokens stay good. Nodes and etcd get new
  // keys.
  std::filesystem::path keep = {};
};

// Makes `directory`, private to this user, whole or not at all. It holds one directory for each
// role: `node`, `etcd`, `admin`, `writer`, `reader`, and `authority`, which no process reads. Fails
// with kAlreadyExists if `directory` is there and not empty.
Status GenerateCredentials(const std::filesystem::path& directory, const CredentialsPlan& plan);

// Makes one user's `directory` in the same way, and gives its new token. The rest is as in
// `Credentials`.
Result<std::string> GenerateUserCredentials(const std::filesystem::path& directory,
                                            const std::string& authority,
                                            const NodeUsers& node_users);
void RemoveUserCredentials(const std::filesystem::path& directory);

// What an etcd server needs for both its client and its peer port, given its role's directory.
TlsFiles EtcdServerFiles(const std::filesystem::path& role_directory);

// Refuses secrets that every user of the machine can read.
Result<Credentials> LoadCredentials(const std::filesystem::path& role_directory);

// A client's credentials for the cluster at `addresses`. The first of these that is set or exists:
// `role_directory`, $UPWELL_CREDENTIALS, what this user announced for one of the addresses,
// ~/.config/upwell/credentials. With none of them, the default. An announced cluster passes over
// $UPWELL_CREDENTIALS if they trust another authority, or were set already when it was made.
// `kNoCredentials` is for this user's own nodes without TLS, whose token the caller has.
inline constexpr const char* kNoCredentials = "/dev/null";
Result<Credentials> FindCredentials(const std::string& role_directory,
                                    const std::vector<std::string>& addresses);

// Lets this user's clients on this machine find `role_directory` by any of the loopback
// `addresses`, until they are withdrawn or announced again.
Status AnnounceCredentials(const std::filesystem::path& role_directory,
                           const std::vector<std::string>& addresses);
void WithdrawCredentials(const std::vector<std::string>& addresses);

}  // namespace upwell
