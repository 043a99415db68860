// The log's rules for the panel of notaries. See docs/internals/protocol.md.
#pragma once

#include "log/state/state.h"

namespace upwell {

// How many seats a reader needs. Any that many are a bench. A reader of 0.5.0 needs only most.
int BenchSize(const pb::Panel& panel);
// How many seats of each bench must have a note, and how many of the whole panel that takes.
int BenchQuorum(const pb::Panel& panel);
int NoteQuorum(const pb::Panel& panel);

// Whether its node is in good standing, and has not restarted since.
bool SeatRuns(const LogState& state, const pb::Notary& seat);

Status SeatPanel(LogState& state, const pb::Panel& panel);
Status DismissPanel(LogState& state, const pb::Dismiss& dismiss);
Status EndNotary(LogState& state, std::uint64_t token);

}  // namespace upwell
