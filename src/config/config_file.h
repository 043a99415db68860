// The one TOML file that serves every node.
#pragma once

#include <filesystem>
#include <string>

#include "config/arguments.h"

namespace upwell {

// The file's settings for the machine called `host`: those at the top, overridden by those under
// `[hosts.NAME]`, where NAME is `host` with more or less of its domain. Checks every host's, and
// names the line and the key of a bad one. Paths stay as they were written.
Result<Arguments> ReadConfigFile(const std::filesystem::path& path, const std::string& host);

// The text of a file that `ReadConfigFile` reads back.
std::string FormatConfigFile(const Arguments& settings);
// The same in place of the file at `path`, whose `[hosts]` it keeps.
Result<std::string> ChangedConfigFile(const std::filesystem::path& path, const Arguments& settings);

}  // namespace upwell
