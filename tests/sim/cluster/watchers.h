// Clients on the nodes' own hosts, which look at each change the moment that it is acknowledged.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "sim/cluster/testbed.h"

namespace upwell::sim {

// A watcher shares its node's cuts, and soon gives up on the others. So it goes on asking a node
// that has been left behind, when ordinary clients are stuck or have moved on.
class Watchers {
 public:
  // With `hold_cells`, each also fetches some cells ahead, and looks at those.
  Watchers(Testbed& testbed, bool hold_cells);
  Watchers(const Watchers&) = delete;
  Watchers& operator=(const Watchers&) = delete;
  ~Watchers();

  // The watcher there looks at most changes. The others look at few.
  void Focus(std::string host) { focus_ = std::move(host); }

  // Those among these processes look at cells all over the arrays, as soon as they run.
  void LookAround(std::span<Process* const> processes);

 private:
  Task<> Watch();
  Task<> Hold(Client& client, Handle handle);
  Task<> Look(Client& client, Handle handle, Box box);

  Testbed& testbed_;
  Dice& dice_;
  const bool hold_cells_;
  std::string focus_;
  std::vector<Process*> processes_;
  struct Ready {
    Client* client = nullptr;
    std::vector<Handle> handles;
  };
  std::map<std::string, Ready> ready_;  // By their hosts.
};

}  // namespace upwell::sim
