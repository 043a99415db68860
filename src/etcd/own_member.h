// One machine's member of the etcd that the settings name.
#pragma once

#include <filesystem>

#include "config/settings.h"
#include "etcd/roll_call.h"

namespace upwell {

// Gives the role `etcd` a new certificate for the members that the settings name now. Needs the
// whole directory of credentials that `upwell init` made.
Status CertifyMembers(const Settings& settings);

// The caller holds the lock on its directory.
class OwnMember {
 public:
  OwnMember(const Settings& settings, int index);

  // These two only leave word for the next start: to begin a new etcd, or not to wait for the
  // members that are absent.
  Status Found() const;
  Status TrustDisk() const;

  // Waits until the member is sure to lack nothing that it once acknowledged, and gives the command
  // that starts it.
  Result<std::vector<std::string>> AwaitCommand();

 private:
  Result<NextStep> Decide(std::vector<int>& running) const;
  Status TryDisk() const;
  Status AwaitStopOfOthers() const;
  Status CatchUp(const std::vector<int>& others);

  int index_;
  std::filesystem::path dir_;
  std::string prefix_;
  EtcdEnsemble ensemble_;
  bool stands_back_ = false;  // It counts as having no log until the others have a quorum.
};

}  // namespace upwell
