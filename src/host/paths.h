// Paths as users type them, where no shell has expanded them.
#pragma once

#include <filesystem>
#include <string>

#include "upwell/result.h"

namespace upwell {

// Puts a home directory in the place of a leading `~` or `~user`, and refuses an unknown user or a
// `$VARIABLE`, either of which would become a folder. A folder that has such a name already,
// counting from `base`, is taken as it is, since it may hold data. So are URLs.
Result<std::string> ExpandPath(const std::string& path, const std::filesystem::path& base = {});

}  // namespace upwell
