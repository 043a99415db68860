#include "etcd/ensemble.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>

#include "base/status.h"
#include "base/units.h"
#include "etcd/programs.h"
#include "host/address.h"
#include "host/posix.h"

namespace upwell {
namespace {

using Words = std::vector<std::string>;

constexpr Duration kPatience = 90s;
// Short at first, because etcd drops a request that comes amid an election.
constexpr Duration kFirstCallTimeout = 300ms;
constexpr Duration kLongestCallTimeout = 5s;
// Members reach each other directly, whatever web proxy the site sets. Go reads this spelling
// first.
constexpr const char* kNoProxy = "NO_PROXY=*";

std::string Url(const std::string& address) { return "https://" + address; }

}  // namespace

// etcd binds to no names but localhost. It takes 0.0.0.0 for every address, IPv6 ones too.
std::string ListenAddress(const std::string& address) {
  const Address parsed = *ParseAddress(address);
  return parsed.IsLoopback() ? address : fmt::format("0.0.0.0:{}", parsed.port);
}

Result<HeldAddress> HoldLoopbackAddress() {
  sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  Fd probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  if (bind(probe.get(), generic, size) != 0 || getsockname(probe.get(), generic, &size) != 0) {
    return SystemError(Code::kIoError, "find a free port");
  }
  const int reuse = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  return HeldAddress{fmt::format("127.0.0.1:{}", ntohs(address.sin_port)), std::move(probe)};
}

std::string EtcdEnsemble::NameOf(int member) { return fmt::format("etcd-{}", member + 1); }

std::string EtcdEnsemble::PeerUrl(int member) const { return Url(members_[member].peer); }

std::string EtcdEnsemble::PeerListenAddress(int member) const {
  return ListenAddress(members_[member].peer);
}

EtcdEnsemble EtcdEnsemble::WithClientAddress(int member, std::string address) const {
  EtcdEnsemble changed = *this;
  changed.members_[member].client = std::move(address);
  return changed;
}

Result<std::vector<std::string>> EtcdEnsemble::Command(int member,
                                                       const std::filesystem::path& data_dir,
                                                       bool founding,
                                                       const std::string& token) const {
  UPWELL_LET(etcd, FindEtcd());
  Words peers;
  for (int peer = 0; peer < size(); ++peer) {
    const std::string suffix = token.empty() || peer == member ? "" : "." + token;
    peers.push_back(NameOf(peer) + suffix + "=" + PeerUrl(peer));
  }
  const Member& own = members_[member];
  Words command = {kNoProxy, etcd.server, "--data-dir", data_dir};
  const auto set = [&](const std::string& flag, const auto& value) {
    command.push_back(fmt::format("--{}={}", flag, value));
  };
  set("name", NameOf(member));
  if (!token.empty()) set("initial-cluster-token", token);
  set("listen-client-urls", Url(ListenAddress(own.client)));
  set("advertise-client-urls", Url(own.client));
  set("listen-peer-urls", Url(PeerListenAddress(member)));
  set("initial-advertise-peer-urls", Url(own.peer));
  set("initial-cluster", fmt::to_string(fmt::join(peers, ",")));
  set("initial-cluster-state", founding ? "new" : "existing");
  set("heartbeat-interval", 50);
  set("election-timeout", 500);
  set("pre-vote", true);
  set("auto-compaction-retention", "5m");
  set("snapshot-count", 10'000);  // It keeps this many entries in memory.
  // The default of 2 GiB has no room for a full log beside the old and the new copy of a catalog.
  set("quota-backend-bytes", 8 * kGiB);
  // That check waits five seconds after each start. `Rejoin` makes its own.
  set("strict-reconfig-check", false);
  set("logger", "zap");
  set("log-level", "warn");
  for (const std::string side : {"", "peer-"}) {
    set(side + "client-cert-auth", true);
    set(side + "trusted-ca-file", tls_.authority.native());
    set(side + "cert-file", tls_.certificate.native());
    set(side + "key-file", tls_.key.native());
  }
  // Peers prove themselves by the cluster's own authority, whichever interface they call from.
  // No flag for that is known to both 3.5 and 3.7.
  if (etcd.minor_version >= 6) {
    set("peer-skip-client-san-verification", true);
  } else {
    command.insert(command.begin(), "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true");
  }
  return command;
}

EtcdCalls EtcdEnsemble::Ask(const std::vector<int>& members,
                            std::optional<Duration> timeout) const {
  Words addresses;
  for (const int member : members) addresses.push_back(members_[member].client);
  return {std::move(addresses), tls_, timeout.value_or(call_timeout_)};
}

Result<etcd::MemberStatus> EtcdEnsemble::StatusOf(int member) const {
  UPWELL_LET(statuses, Ask({member}).Statuses());
  return std::move(statuses.front());
}

Status EtcdEnsemble::Retry(const Watch& watch, const std::function<Status()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  call_timeout_ = kFirstCallTimeout;
  while (true) {
    Status status = attempt();
    if (status.code() != Code::kUnavailable) return status;
    UPWELL_TRY(watch());
    if (std::chrono::steady_clock::now() > deadline) {
      return Error(Code::kTimedOut, "etcd does not answer; see its logs. The last try: {}",
                   status.message());
    }
    std::this_thread::sleep_for(50ms);
    call_timeout_ = std::min(call_timeout_ * 3 / 2, kLongestCallTimeout);
  }
}

// Deleting a key that does not exist goes through Raft like any write, even if etcd is full.
Status EtcdEnsemble::Write(const std::vector<int>& members) const {
  return Ask(members).Erase(kProbeKey);
}

Status EtcdEnsemble::AwaitWrite(const std::vector<int>& members, const Watch& watch) {
  return Retry(watch, [&] { return Write(members); });
}

Result<std::vector<EtcdEnsemble::Identity>> EtcdEnsemble::ListMembers(int asked) const {
  UPWELL_TRY(Write({asked}));  // The list comes from that member's own state, which may lag.
  UPWELL_LET(list, Ask({asked}).ListMembers());
  std::vector<Identity> listed;
  for (const etcd::MemberList::Member& one : list.members()) {
    listed.push_back({one.id(), one.is_learner(), fmt::to_string(fmt::join(one.peer_urls(), ",")),
                      one.name().substr(0, one.name().find('.'))});
  }
  return listed;
}

Result<EtcdEnsemble::Identity> EtcdEnsemble::IdentityOf(int member, int asked) const {
  UPWELL_LET(listed, ListMembers(asked));
  Identity found;
  for (const Identity& one : listed) {
    const std::string& url = one.peer_url;
    const bool is_own = url == PeerUrl(member);
    const auto is_there = [&](const Member& known) { return Url(known.peer) == url; };
    if (!is_own && std::ranges::any_of(members_, is_there)) continue;
    const bool has_place = is_own || one.name == NameOf(member) || one.name.empty();
    if (from_roster_) {  // Another place may be changing hands.
      if (is_own) return one;
      if (has_place && one.learner && found.name.empty()) found = one;
      continue;
    }
    if (!has_place || found.id != 0) {
      return Error(Code::kInvalidArgument,
                   "the setting `etcd` lacks the member at {}; bring upwell.toml up to date, and "
                   "replace one machine at a time, in its place in the list",
                   is_own ? found.peer_url : url);
    }
    found = one;
  }
  return found;
}

Result<std::vector<std::uint64_t>> EtcdEnsemble::Predecessors(int member, int asked) const {
  UPWELL_LET(listed, ListMembers(asked));
  const auto own = std::ranges::find(listed, PeerUrl(member), &Identity::peer_url);
  if (own == listed.end() || own->learner)
    return Status(Code::kDataLoss, "etcd has removed this member");
  std::vector<std::uint64_t> ids;
  for (const Identity& one : listed) {
    const auto is_there = [&](const Member& known) { return Url(known.peer) == one.peer_url; };
    if (from_roster_ && std::ranges::none_of(members_, is_there) &&
        (one.name == NameOf(member) || one.name.empty()))
      ids.push_back(one.id);
  }
  return ids;
}

Result<EtcdEnsemble::Seating> EtcdEnsemble::SeatingAt(int asked) const {
  UPWELL_LET(listed, ListMembers(asked));
  Seating seating{std::vector(members_.size(), false)};
  for (const Identity& one : listed) {
    const auto known = std::ranges::find(members_, one.peer_url,
                                         [](const Member& member) { return Url(member.peer); });
    if (known == members_.end()) {
      seating.has_stranger = true;
    } else {
      seating.votes[known - members_.begin()] = !one.learner;
    }
  }
  return seating;
}

Result<std::string> EtcdEnsemble::PresentMembersFlag(int asked, const Watch& watch) {
  Words peers;
  UPWELL_TRY(Retry(watch, [&]() -> Status {
    UPWELL_LET(listed, ListMembers(asked));
    for (const Identity& one : listed) {
      std::string name = fmt::format("{:x}", one.id);
      for (int member = 0; member < size(); ++member) {
        if (one.peer_url == PeerUrl(member)) name = NameOf(member);
      }
      peers.push_back(name + "=" + one.peer_url);
    }
    return {};
  }));
  return fmt::format("--initial-cluster={}", fmt::join(peers, ","));
}

Result<std::string> EtcdEnsemble::PredecessorOf(int member, int asked, const Watch& watch) {
  std::string url;
  UPWELL_TRY(Retry(watch, [&]() -> Status {
    UPWELL_LET(identity, IdentityOf(member, asked));
    url = identity.peer_url;
    return {};
  }));
  return url == PeerUrl(member) ? "" : std::string(absl::StripPrefix(url, Url("")));
}

}  // namespace upwell
