// What a backup and a recovery have to say about attached arrays.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "log/state/state.h"

namespace upwell {

// "NAME, from PATH" for each, in the present or in a snapshot.
std::vector<std::string> ListAttached(const Catalog& catalog);
// Lines for the operator, after "It does not hold" or the like. Empty if there are none.
std::string DescribeAttached(std::string_view lead, std::span<const std::string> attached);

}  // namespace upwell
