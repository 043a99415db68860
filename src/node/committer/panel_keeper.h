// The committer's care of the panel: it seats notaries, and replaces those that fail.
#pragma once

#include "node/committer/seat_watch.h"
#include "node/replica/appender.h"
#include "node/replica/notes.h"

namespace upwell {

class PanelKeeper {
 public:
  PanelKeeper(const LogView& log, const NodeOptions& options, Runtime& runtime, Appender& appender,
              Notes& notes, const Freshness& freshness)
      : log_(log),
        options_(options),
        runtime_(runtime),
        appender_(appender),
        notes_(notes),
        seat_watch_(log, runtime, notes.own(), freshness) {}

  // Idle while another node is the committer.
  Task<> Run();

  // Takes an operator's word that the node's seated notary, if it has one, will never run again.
  // That may be false, so `Notes` decides when it counts.
  Task<Status> DeclareDead(NodeId id);

 private:
  // Gives whether all is as it should be.
  Task<bool> Tend();
  Task<Status> Dismiss(std::vector<std::uint64_t> said_ended);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Appender& appender_;
  Notes& notes_;
  SeatWatch seat_watch_;
};

}  // namespace upwell
