// The one rule by which cells that a client has already may answer a read.
// See "Notaries" in docs/internals/protocol.md.
#pragma once

#include "base/sabotage.h"
#include "client/cluster/known_array.h"
#include "client/read/read_buffer.h"
#include "log/state/breadth.h"

namespace upwell {

inline FreshShape NeededBy(const ReadOptions& options) {
  if (options.shape_version == 0) return FreshShape::kNone;
  return options.any_steps ? FreshShape::kAllButSteps : FreshShape::kAll;
}

// Whether the notaries can speak for all that the read needs. New steps are noted nowhere.
inline bool MayConfirm(const Attestation& attested, FreshShape shape) {
  return attested.panel && (shape != FreshShape::kAll || Sabotaged("held-cells-cover-shape"));
}

// Whether the chunks were unchanged when the question was put. Requires a panel, and steps that
// were settled.
inline bool AreUnchanged(const Attestation& attested, const Sketch& chunks,
                         const Testimony& testimony) {
  return testimony.Confirms(attested.panel->card.id(), attested.version, chunks);
}

// For chunks that are unchanged: whether the reader's `facts` are as fresh as it needs, but for the
// number of steps.
inline bool KnowsBreadth(const Attestation& attested, const KnownArray::Facts& facts,
                         FreshShape shape) {
  return shape == FreshShape::kNone || attested.breadth == BreadthOf(facts.entry) ||
         Sabotaged("held-cells-cover-shape");
}

}  // namespace upwell
