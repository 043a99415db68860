// The members of one etcd: how each is started, and how one is replaced.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "host/credentials.h"

namespace upwell {

// Members are counted from zero. Talks to them through etcdctl.
class EtcdEnsemble {
 public:
  struct Member {
    std::string client;  // host:port
    std::string peer;
  };
  // Fails once something that a wait depends on has ended, which ends the wait with that failure.
  using Watch = std::function<Status()>;

  // `role_directory` holds the credentials for the role `etcd`.
  EtcdEnsemble(std::vector<Member> members, const std::filesystem::path& role_directory);

  static std::string NameOf(int member);
  int size() const { return static_cast<int>(members_.size()); }
  const TlsFiles& tls() const { return tls_; }
  const std::string& PeerAddress(int member) const { return members_[member].peer; }
  std::string PeerUrl(int member) const;
  std::string PeerListenAddress(int member) const;

  // With `founding`, an empty `data_dir` starts a new etcd.
  Result<std::vector<std::string>> Command(int member, const std::filesystem::path& data_dir,
                                           bool founding) const;

  // Waits until a write through any of `members` has committed, and that member has applied it.
  Status AwaitWrite(const std::vector<int>& members, const Watch& watch);

  // A member that forgot what it acknowledged could help to elect a leader that lacks it. So one
  // whose disk may be old comes back under a new identity, with no vote until it has caught up.
  // Once all `others` have committed a write, this removes the stopped member, empties `data_dir`
  // and calls `start`. It may be repeated after any failure.
  Status Replace(int member, const std::vector<int>& others, const std::filesystem::path& data_dir,
                 const std::function<Status()>& start, const Watch& watch);

  // The peer address of a member that has this one's place on another machine, or else nothing.
  // `Replace` would remove that member. Both fail if etcd's members differ in any other way.
  Result<std::string> PredecessorOf(int member, int asked, const Watch& watch);

  // Whether a replacement began there and did not end. Such a member must not start.
  static bool IsBeingReplaced(const std::filesystem::path& data_dir);

 private:
  using Words = std::vector<std::string>;
  struct Identity {
    std::string id;  // Empty if etcd has no such member.
    bool learner = false;
    std::string peer_url = {};
  };

  Result<std::string> Control(const std::vector<int>& members, Words words) const;
  Status Write(const std::vector<int>& members) const;
  Result<Identity> IdentityOf(int member, int asked) const;
  Status Retry(const Watch& watch, const std::function<Status()>& attempt);

  std::vector<Member> members_;
  TlsFiles tls_;
  Duration call_timeout_{};
};

}  // namespace upwell
