// The committer's care of the panel: it seats notaries, and replaces those that fail.
#pragma once

#include "node/replica/appender.h"
#include "node/replica/notes.h"

namespace upwell {

class PanelKeeper {
 public:
  PanelKeeper(const LogView& log, const NodeOptions& options, Runtime& runtime, Appender& appender,
              Notes& notes)
      : log_(log), options_(options), runtime_(runtime), appender_(appender), notes_(notes) {}

  // Idle while another node is the committer.
  Task<> Run();

  // Takes an operator's word that the node's seated notary, if it has one, will never run again.
  // In case that is false, it first has the panel fall silent.
  Task<Status> DeclareDead(NodeId id);

 private:
  // Gives whether all is as it should be.
  Task<bool> Tend();
  bool Runs(const pb::Notary& seat) const;
  Task<Status> Dismiss();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Appender& appender_;
  Notes& notes_;
};

}  // namespace upwell
