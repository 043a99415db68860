// Learns from a node which notaries speak for an array's cells.
#pragma once

#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "client/read/read_buffer.h"

namespace upwell {

// What the answer says. `known` is the panel that its request named.
Task<Attestation> AttestationIn(Client& client, const pb::ReadResponse& response,
                                std::shared_ptr<const Panel> known);

// Asks a node that has some of the box, which the array must admit. It tries once and briefly, and
// otherwise gives no panel.
Task<Attestation> Attest(Client& client, const Reader& reader, const Box& box);

}  // namespace upwell
