// The log's rules for the panel of notaries. See docs/protocol.md.
#pragma once

#include "log/state.h"

namespace upwell {

// Any readers' quorum shares a notary with any quorum that has a note. Of two notaries one is
// enough for a note, so that a failure only slows reads.
constexpr int ReadQuorum(int seats) { return seats / 2 + 1; }
constexpr int NoteQuorum(int seats) { return (seats + 1) / 2; }

Status SeatPanel(LogState& state, const pb::Panel& panel);
Status DismissPanel(LogState& state, const pb::Dismiss& dismiss);
Status EndNotary(LogState& state, std::uint64_t token);

}  // namespace upwell
