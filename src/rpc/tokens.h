// Checks a token that a caller shows.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/call.h"

namespace upwell {

// Nothing if the token is unknown. If there are no `tokens`, everything is allowed. The time that
// it takes tells nothing of their contents.
std::optional<Access> AccessOf(std::string_view shown, const std::map<std::string, Access>& tokens);

// The account behind one of a cluster's own tokens. Only admins and nodes may ask for `kHigh`.
Account RoleAccount(Access access);

}  // namespace upwell
