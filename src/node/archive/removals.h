// Keeps an object whose deletion hangs from holding up those who delete.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/scope.h"
#include "runtime/archive.h"

namespace upwell {

class Removals {
 public:
  // Fails with kUnavailable once it has waited for `patience`, and at once if the object's last
  // deletion took longer. The request goes on, and no second one is sent meanwhile.
  Task<Status> Remove(std::shared_ptr<Archive> archive, std::string name, Duration patience);

  // Names an object whose deletion is overdue, if there is one.
  Status trouble() const;

 private:
  struct Removal {
    MonotonicTime due;
    Future<Status> outcome = {};
  };

  Task<> Run(std::shared_ptr<Archive> archive, std::string name);

  std::map<std::string, Removal> under_way_;
  std::set<std::string> failed_late_;
  Scope scope_;
};

}  // namespace upwell
