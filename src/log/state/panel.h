// The log's rules for the panel of notaries. See docs/internals/protocol.md.
#pragma once

#include "log/state/state.h"

namespace upwell {

// How many seats must have a note. A reader needs every seat, but one of 0.5.0 only a majority.
int NoteQuorum(const pb::Panel& panel);

// Whether its node is in good standing, and has not restarted since.
bool SeatRuns(const LogState& state, const pb::Notary& seat);

Status SeatPanel(LogState& state, const pb::Panel& panel);
Status DismissPanel(LogState& state, const pb::Dismiss& dismiss);
Status EndNotary(LogState& state, std::uint64_t token);

}  // namespace upwell
