#include "host/services/files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "host/read_buffers.h"

namespace upwell {

namespace fs = std::filesystem;

Result<Fd> OpenDirect(const fs::path& path, int flags) {
  auto file = OpenFile(path, flags);
  // Where there is no direct I/O, the page cache may hold what a failed sync never wrote.
  if (file.ok() && fcntl(file->get(), F_SETFL, O_DIRECT) != 0)
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  return file;
}

Result<Bytes> ReadDirect(const Fd& file, std::int64_t offset, std::int64_t size,
                         const fs::path& path) {
  constexpr std::int64_t kSector = Bytes::kDirectIoAlignment;
  const std::int64_t lead = offset % kSector;
  const std::int64_t wanted = (lead + size + kSector - 1) / kSector * kSector;
  const Bytes buffer = ReadBuffers::OfProcess().Take(wanted);
  std::int64_t done = 0;
  // A short read need not be the end of the file: network file systems stop anywhere.
  while (done < lead + size) {
    const ssize_t got =
        pread(file.get(), buffer.mutable_data() + done, wanted - done, offset - lead + done);
    if (got < 0 && errno == EINTR) continue;
    // Some refuse a read from within a sector before they see that the file ends there.
    if (got == 0 || (got < 0 && errno == EINVAL && done % kSector != 0)) break;
    if (got < 0) return FileError("read", path);
    done += got;
  }
  return buffer.Slice(lead, std::clamp<std::int64_t>(done - lead, 0, size));
}

namespace {

// A copy is a new file, or else has overwritten one and then set its time of modification back.
std::uint64_t StampOf(const struct statx& info) {
  const auto nanoseconds = [](const statx_timestamp& time) {
    return static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
  };
  const std::uint64_t born = (info.stx_mask & STATX_BTIME) != 0 ? nanoseconds(info.stx_btime) : 0;
  const std::uint64_t changed = nanoseconds(info.stx_ctime);
  return info.stx_ino + born + (changed > nanoseconds(info.stx_mtime) ? changed : 0);
}

}  // namespace

namespace {

Result<std::vector<FileEntry>> ListOfType(const fs::path& directory, unsigned type) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.c_str()), closedir);
  if (!stream) return FileError("list", directory);
  std::vector<FileEntry> files;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    struct statx info{};
    // Hidden files are never ours. NFS makes one of a file that is removed while it is open.
    if (entry->d_name[0] == '.') continue;
    const bool seen =
        statx(dirfd(stream.get()), entry->d_name, 0, STATX_BASIC_STATS | STATX_BTIME, &info) == 0;
    if (!seen && errno != ENOENT && errno != ESTALE) break;
    if ((info.stx_mode & S_IFMT) == type)
      files.push_back({entry->d_name, static_cast<std::int64_t>(info.stx_size), StampOf(info)});
  }
  if (errno != 0) return FileError("list", directory);
  std::ranges::sort(files, {}, &FileEntry::name);
  return files;
}

}  // namespace

Result<std::vector<FileEntry>> ListFiles(const fs::path& directory) {
  return ListOfType(directory, S_IFREG);
}

Result<std::vector<FileEntry>> ListDirectories(const fs::path& directory) {
  return ListOfType(directory, S_IFDIR);
}

Status RenameFile(const fs::path& from, const fs::path& to) {
  if (rename(from.c_str(), to.c_str()) != 0) return FileError("rename", from);
  return SyncDirectory(to.parent_path());
}

Status RemoveFile(const fs::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return FileError("remove", path);
  const Status synced = SyncDirectory(path.parent_path());
  return synced.code() == Code::kNotFound ? Status() : synced;
}

}  // namespace upwell
