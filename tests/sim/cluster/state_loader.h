// Stores and loads every state that a simulated log reaches. Nodes do so only with a few.
#pragma once

#include "log/apply/machine.h"
#include "sim/cluster/witness.h"
#include "sim/runtime/log_store.h"

namespace upwell::sim {

// While it exists, it reports each state that cannot be loaded, or that comes back changed.
class StateLoader {
 public:
  StateLoader(SimLogStore& log, Witness& witness);
  StateLoader(const StateLoader&) = delete;
  StateLoader& operator=(const StateLoader&) = delete;
  ~StateLoader() { log_.on_append = usual_; }

 private:
  Status Follow(const std::string& batch);
  Status Replay(const SimLogStore::Contents& contents);

  SimLogStore& log_;
  const std::function<void(const std::string&)> usual_ = log_.on_append;
  LogMachine machine_;
};

}  // namespace upwell::sim
