// From level 8 on, the log says which arrays a group's `publish` and `unpublish` reach. A client
// names those that it has listed. But late variables come and go meanwhile, or are another user's,
// and a listing of a member does not show that its inner groups share its steps.
#pragma once

#include <optional>

#include "log/state/state.h"

namespace upwell {

// Whether the edit only keeps a late variable up with its run, and that variable has gone or is not
// the author's to write. It must not fail the model's step, so it is left out.
bool IsMoot(const Catalog& catalog, const Rights& rights, const pb::Edit& edit);

// The change as the log carries it out. Nothing if that is the change itself. Each edit that
// `follows` is then the log's own, and needs no rights.
std::optional<pb::Change> ExtendGroupCalls(const LogState& state, const pb::Change& change);

}  // namespace upwell
