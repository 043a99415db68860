// Which place in etcd this machine has, if any, as the roster changes.
#pragma once

#include <filesystem>
#include <memory>

#include "config/settings.h"
#include "etcd/ensemble.h"
#include "etcd/succession.h"
#include "host/services/roster_finder.h"
#include "runtime/archive.h"

namespace upwell {

struct MemberOptions {
  Settings settings;
  Candidate own;
  Duration replace_after{};  // How long another member must be down to count as dead.
};

// The host that has run a member in this directory, or else nothing.
std::string NotedHost(const std::filesystem::path& data_dir);

// Fails if `host` was the machine's name when this directory was last used, is so no more, and
// leads here only by loopback. A clone's /etc/hosts may still say so.
Status CheckNameIsNoLeftover(const std::string& host, const std::filesystem::path& data_dir);

// Makes the certificates that the member needs besides those of its role. Call it before `Open`.
Status PrepareCertificates(const MemberOptions& options);

// Gives the role `etcd` a new certificate for the members that the settings name now. Needs the
// whole directory of credentials that `upwell init` made.
Status CertifyMembers(const Settings& settings);

// For a new etcd: forgets the roster, and will believe no earlier one.
Status ForgetRosters(const std::filesystem::path& data_dir);

// Later than `generation`, and as far as the clock tells, than those of any earlier etcd.
std::uint64_t GenerationAfter(std::uint64_t generation);

// Keeps the newest roster that it knows in the member's directory.
class OwnPlace {
 public:
  static Result<std::unique_ptr<OwnPlace>> Open(HostRuntime& runtime, const MemberOptions& options);

  HostRuntime& runtime() const { return runtime_; }
  const MemberOptions& options() const { return options_; }
  const std::filesystem::path& dir() const { return dir_; }
  const std::shared_ptr<const TlsContext>& tls() const { return tls_; }

  const EtcdRoster& roster() const { return finder_.roster(); }
  std::optional<int> index() const { return PlaceOf(options_.own, roster()); }
  EtcdEnsemble Ensemble() const { return EnsembleOf(roster()); }
  EtcdEnsemble EnsembleOf(const EtcdRoster& roster) const;

  // The last roster in which it had the place that it then lost, and `PlaceJustLost`.
  const std::optional<EtcdRoster>& left() const { return left_; }
  std::optional<int> lost_index() const {
    return left_ ? PlaceJustLost(options_.own, *left_, roster()) : std::nullopt;
  }

  // These two believe a later roster, until a look refutes it.
  void Hear(std::string_view text);
  Task<> HearArchive();

  // As in `RosterFinder`. A look gives nothing unless its roster is on this disk.
  Task<std::optional<EtcdView>> Look(bool everywhere);
  Task<> Send(etcd::Txn txn) { return finder_.Send(std::move(txn)); }
  Task<> Put(std::string key, std::string value);

 private:
  OwnPlace(HostRuntime& runtime, const MemberOptions& options, TlsFiles files,
           const std::shared_ptr<const TlsContext>& tls);
  EtcdRoster RosterIn(std::string_view note) const;
  bool Save();

  HostRuntime& runtime_;
  const MemberOptions& options_;
  const std::filesystem::path dir_;
  const TlsFiles files_;
  const std::shared_ptr<const TlsContext> tls_;
  RosterFinder finder_;
  std::unique_ptr<Archive> archive_;
  std::string saved_;
  std::optional<EtcdRoster> left_;
  std::uint64_t refuted_through_ = 0;  // A generation.
  std::uint64_t founded_ = 0;          // Rosters up to this generation are of an earlier etcd.
};

}  // namespace upwell
