// The members of one etcd: how each is started, and how to ask those that run.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "etcd/calls.h"
#include "host/credentials.h"
#include "host/posix.h"

namespace upwell {

// Shows whether a member takes writes. No node reads it.
inline constexpr const char* kProbeKey = "upwell-probe";

constexpr std::size_t MajorityOf(std::size_t members) { return members / 2 + 1; }

// Where a member listens in order to be reached at `address`.
std::string ListenAddress(const std::string& address);

// For a member that runs only briefly, and that no node is to find. The socket lets it listen
// there, but keeps the kernel from giving the port to anybody else.
struct HeldAddress {
  std::string address;
  Fd socket;
};
Result<HeldAddress> HoldLoopbackAddress();

// Members are counted from zero.
class EtcdEnsemble {
 public:
  struct Member {
    std::string client;  // host:port
    std::string peer;
  };
  struct Identity {
    std::uint64_t id = 0;  // Zero if etcd has no such member.
    bool learner = false;
    std::string peer_url = {};
    std::string name = {};  // Empty for one that was added and never started.
  };
  struct Seating {
    std::vector<bool> votes;    // For each member.
    bool has_stranger = false;  // Whether etcd has a member that is none of these.
  };
  // Fails once something that a wait depends on has ended, which ends the wait with that failure.
  using Watch = std::function<Status()>;

  // With `from_roster`, etcd itself has agreed to these members. A list that an operator wrote may
  // be mistaken.
  EtcdEnsemble(std::vector<Member> members, TlsFiles tls, bool from_roster = false)
      : members_(std::move(members)), tls_(std::move(tls)), from_roster_(from_roster) {}

  static std::string NameOf(int member);
  int size() const { return static_cast<int>(members_.size()); }
  const TlsFiles& tls() const { return tls_; }
  const std::string& ClientAddress(int member) const { return members_[member].client; }
  const std::string& PeerAddress(int member) const { return members_[member].peer; }
  std::string PeerUrl(int member) const;
  std::string PeerListenAddress(int member) const;

  // The same members, except that one of them serves its clients at `address`.
  EtcdEnsemble WithClientAddress(int member, std::string address) const;

  // With `founding`, an empty `data_dir` starts a new etcd. Its identity and its members' follow
  // from the addresses and the `token`, which shows in the names of those that have yet to start.
  Result<std::vector<std::string>> Command(int member, const std::filesystem::path& data_dir,
                                           bool founding, const std::string& token = "") const;

  // Waits until a write through any of `members` has committed, and that member has applied it.
  Status AwaitWrite(const std::vector<int>& members, const Watch& watch);
  Status Write(const std::vector<int>& members) const;  // Tries only once.

  // The peer address of a member that has this one's place on another machine, or else nothing.
  // `Rejoin` would remove that member. These two fail if etcd's members differ in any other way.
  Result<std::string> PredecessorOf(int member, int asked, const Watch& watch);
  Result<Identity> IdentityOf(int member, int asked) const;

  // Under a roster, those two pass over the predecessors that still vote. This gives the ids of all
  // predecessors, and fails with kDataLoss unless the member itself votes.
  Result<std::vector<std::uint64_t>> Predecessors(int member, int asked) const;

  Result<std::vector<Identity>> ListMembers(int asked) const;
  Result<Seating> SeatingAt(int asked) const;

  // For the command of a newcomer, which must name just the members that etcd has now.
  Result<std::string> PresentMembersFlag(int asked, const Watch& watch);

  // Without a `timeout`, calls get longer with each attempt of `Retry`.
  EtcdCalls Ask(const std::vector<int>& members, std::optional<Duration> timeout = {}) const;
  Result<etcd::MemberStatus> StatusOf(int member) const;
  // Repeats `attempt` while it fails with kUnavailable, for a limited time.
  Status Retry(const Watch& watch, const std::function<Status()>& attempt);

 private:
  std::vector<Member> members_;
  TlsFiles tls_;
  bool from_roster_;
  Duration call_timeout_ = 5s;
};

}  // namespace upwell
