// Which steps of each member are meant by a step of their group.
#pragma once

#include <map>
#include <string>

#include "upwell/upwell.h"

namespace upwell {

struct MemberSteps {
  Range steps;
  bool if_written = false;  // They may be means that the model has yet to compute.
  Range passed = {};        // Those before, of the group's steps that a rerun may have passed over.
};

// By run, for those in which `steps` lie at other indices. A step of the group's own run stands for
// a member's steps after the time of the step before it, up to its own time. It fails if members go
// at different rates, and the group has no such times. A `stop` of `kMaxExtent` is no end. It sees
// the times that the transaction writes, and a publish makes it a condition that no other part adds
// any. A member with one time may hold the first means of the group's steps, and is taken for that
// only by a call that `publishes`.
Result<std::map<std::string, MemberSteps>> StepsInMembers(const Cluster& cluster,
                                                          const GroupSteps& group,
                                                          const Range& steps, bool publishes,
                                                          Transaction& transaction);

}  // namespace upwell
