// Reads cells out of the memory of a node on this machine, without asking it.
#pragma once

#include <memory>

#include "client/client.h"
#include "client/holding.h"
#include "runtime/memory_sharing.h"
#include "wire/note_ring.h"
#include "wire/window.h"

namespace upwell {

// One run of one node. Thread-safe.
class WindowView {
 public:
  explicit WindowView(std::unique_ptr<ForeignMemory> memory);

  // Does what a fresh answer to the share would do. Gives false, with nothing changed, if the node
  // has to be asked. `shape_version` is as in a read request.
  bool Read(const Holding& holding, Share& share, Version shape_version) const;

  // See `NoteRing::Send`.
  bool Leave(const pb::HintRequest& note) const { return notes_.Send(note.SerializeAsString()); }

 private:
  const std::unique_ptr<ForeignMemory> memory_;
  const WindowReader window_;
  const NoteRing notes_;
};

// Call with the node's answer to the process's place. If the ticket is empty, or the system does
// not let the process in, it goes on asking this run of the node for its cells.
void OpenWindow(Client& client, const ClusterMap::Node& node, const std::string& ticket);

}  // namespace upwell
