// Recognises the files of any Upwell cluster or backup, which nobody may attach.
//
// They hold tokens, and every user's cells and names. A node's settings name only some of its own.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "upwell/result.h"

namespace upwell {

// Goes by the last two parts of a file's path, so it also serves for a bucket, for a copy, and for
// a part of an archive that a link has moved elsewhere. Archives and credentials may share their
// folder with other files, so they are known only by this.
bool IsNamedAsOwnFile(std::string_view path);

// Whether it is, or lies in, the directory of a node or of a member of etcd. `real` has no links.
bool LiesInOwnFolder(const std::filesystem::path& real);

// kPermissionDenied.
Status IsUpwellsOwn(const std::string& path);

}  // namespace upwell
