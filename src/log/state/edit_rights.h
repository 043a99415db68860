// Decides whether an edit is within its author's rights.
#pragma once

#include "log/state/catalog.h"
#include "log/state/users.h"

namespace upwell {

// What the names of snapshots that are not lasting begin with.
inline constexpr std::string_view kTemporaryPrefix = "temporary-";
// And those that a server takes for its addresses. From level 6 on, a purge ends them.
inline constexpr std::string_view kServedPrefix = "temporary-served-";

// `catalog` has the change's earlier edits. An edit of something that is missing passes here, since
// it fails anyway.
Status CheckRights(const Rights& rights, const Catalog& catalog, const pb::Edit& edit);

// The parts that the edit itself holds must be as a node confines them for its author. Those in
// the manifest's other pages were stored by a node.
Status CheckPlaces(const Rights& rights, const pb::Attach& attach);

// A change may also bear on arrays that it does not name, such as the others of its run. Gives a
// verdict about one of those, but without its text unless the author may see `name`.
Status ToldTo(const Rights& rights, std::string_view name, const Status& verdict);

// Fails if the change writes to, or has a condition on, an array that the author may not see. Ids
// are easy to guess, and any other refusal might tell that array's name or state.
Status CheckSeesArraysOf(const Rights& rights, const Catalog& catalog, const pb::Change& change);

}  // namespace upwell
