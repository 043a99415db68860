// The empty objects that make a place a cluster's standby, and the fence that ends that.
//
// A standby has the first pulse of the life that feeds it, and that life's label. A take-over
// stores a later life's pulse and then looks for a newer recovery point. The cluster stores a point
// and then looks for such a pulse. So the take-over begins from every point that has passed
// `CheckStandby`, or from a later one, and what only earlier points need may go at any later time.
#pragma once

#include "node/archive/markers.h"

namespace upwell {

// The place must be unused, or this life's standby. Or it must be one whose life has ended for
// good: the archive that this cluster has taken over from, or a standby from before a recovery.
// Fails with kAlreadyExists otherwise, and while a cluster runs there.
Task<Status> ClaimStandby(Archive& place, pb::Found found);

// Fails with kPermissionDenied once a take-over has begun, and with kNotFound if the place is not
// this life's standby.
Task<Status> CheckStandby(Archive& place, pb::Found found);

// The life that has made it a standby, unless a cluster has run there since.
Task<Result<std::optional<std::uint64_t>>> FindFeeder(Archive& place, std::uint64_t cluster_id,
                                                      Markers markers);

}  // namespace upwell
