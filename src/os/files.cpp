#include "os/files.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/status.h"

namespace upwell {

Status ReplaceFile(const std::filesystem::path& path, std::string_view text) {
  const std::filesystem::path draft = path.string() + ".new";
  UPWELL_LET(file, OpenFile(draft, O_WRONLY | O_CREAT | O_TRUNC | O_SYNC));
  UPWELL_TRY(WriteAt(file, 0, std::as_bytes(std::span(text)), draft));
  std::filesystem::rename(draft, path);
  return SyncDirectory(path.parent_path());
}

Result<Fd> LockDirectory(const std::filesystem::path& path, bool wait) {
  auto directory = OpenFile(path, O_RDONLY | O_DIRECTORY);
  if (!directory.ok() || flock(directory->get(), LOCK_EX | (wait ? 0 : LOCK_NB)) == 0)
    return directory;
  if (errno != EWOULDBLOCK) return FileError("lock", path);
  return Error(Code::kAlreadyExists, "another process is using {}; stop it first", path.string());
}

}  // namespace upwell
