#include "host/posix.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <ctime>
#include <system_error>

#include "base/status.h"

namespace upwell {

namespace fs = std::filesystem;

Fd::~Fd() {
  if (valid()) close(fd_);
}

MonotonicTime BootTime() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return MonotonicTime(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

Status SystemError(Code code, std::string_view action, std::string_view subject) {
  const int error = errno;
  return Error(code, "cannot {}{}{}: {}{}", action, subject.empty() ? "" : " ", subject,
               std::generic_category().message(error),
               error == EMFILE ? "; raise the limit with `ulimit -n`" : "");
}

Status FileError(std::string_view action, const fs::path& path) {
  Code code = Code::kIoError;
  // On NFS, a file that another machine removed while it was open here is stale.
  if (errno == ENOENT || errno == ESTALE) code = Code::kNotFound;
  if (errno == ENOSPC || errno == EDQUOT) code = Code::kNoSpace;
  return SystemError(code, action, path.native());
}

Result<Fd> OpenFile(const fs::path& path, int flags) {
  Fd file(open(path.c_str(), flags | O_CLOEXEC, kPrivateFileMode));
  if (!file.valid()) return FileError("open", path);
  return file;
}

Status WriteAt(const Fd& file, std::int64_t offset, std::span<const std::byte> data,
               const fs::path& path) {
  while (!data.empty()) {
    const ssize_t put = pwrite(file.get(), data.data(), data.size(), offset);
    if (put < 0 && errno == EINTR) continue;
    if (put < 0) return FileError("write", path);
    offset += put;
    data = data.subspan(put);
  }
  return {};
}

Result<std::string> ReadWholeFile(const fs::path& path) {
  UPWELL_LET(file, OpenFile(path, O_RDONLY));
  std::string text;
  std::array<char, 4096> buffer;
  while (const ssize_t got = read(file.get(), buffer.data(), buffer.size())) {
    if (got < 0) return FileError("read", path);
    text.append(buffer.data(), got);
  }
  return text;
}

Status SyncDirectory(const fs::path& path) {
  UPWELL_LET(directory, OpenFile(path, O_RDONLY | O_DIRECTORY));
  return fsync(directory.get()) == 0 ? Status() : FileError("sync", path);
}

Status MakeDirectories(const fs::path& path) {
  std::error_code ignored;
  if (fs::is_directory(path, ignored)) return {};
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path && !fs::exists(parent, ignored)) UPWELL_TRY(MakeDirectories(parent));
  if (mkdir(path.c_str(), kPrivateDirectoryMode) != 0) {
    Status failure = FileError("create the directory", path);
    if (!fs::is_directory(path, ignored)) return failure;
  }
  return SyncDirectory(parent);
}

Result<fs::path> RendezvousDirectory() {
  const fs::path path = fmt::format("/tmp/upwell-{}", geteuid());
  UPWELL_TRY(MakeDirectories(path));
  struct stat info{};
  if (lstat(path.c_str(), &info) != 0) return FileError("inspect", path);
  if (!S_ISDIR(info.st_mode) || info.st_uid != geteuid() ||
      (info.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return Error(Code::kPermissionDenied, "{} is not private to this user; remove it",
                 path.native());
  }
  return path;
}

}  // namespace upwell
