#include "host/services/directory_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"
#include "base/status.h"
#include "host/services/files.h"
#include "host/thread_pool.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Reads have their own threads, so that a burst of prefetch never delays a write's sync.
constexpr std::size_t kMaxReadThreads = 8;
constexpr std::size_t kMaxWriteThreads = 8;

// The lock is released only after the last write has ended.
struct Directory {
  HostRuntime& runtime;
  fs::path path;
  Fd lock;
  ThreadPool readers{"upwell-read", kMaxReadThreads};
  ThreadPool writers{"upwell-write", kMaxWriteThreads};
};

// What a worker thread needs of a file. It must not own the pool that it runs on.
struct Handle {
  Fd fd;
  fs::path path;
};

Status ResizeFile(const Handle& file, std::int64_t size) {
  const off_t old_size = lseek(file.fd.get(), 0, SEEK_END);
  if (size > old_size && fallocate(file.fd.get(), 0, old_size, size - old_size) != 0 &&
      errno != EOPNOTSUPP) {
    Status failure = FileError("grow", file.path);
    std::ignore = ftruncate(file.fd.get(), old_size);  // Gives back what it did get.
    return failure;
  }
  return ftruncate(file.fd.get(), size) == 0 ? Status() : FileError("resize", file.path);
}

class DirectFile final : public File {
 public:
  DirectFile(std::shared_ptr<Directory> directory, Handle handle)
      : directory_(std::move(directory)), handle_(std::make_shared<Handle>(std::move(handle))) {}

  // Closing a file that was removed frees its blocks, which can take tens of milliseconds.
  ~DirectFile() override {
    directory_->writers.Submit([file = std::move(handle_)] {});
  }

  Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) override {
    return directory_->runtime.OffloadTo(directory_->readers, [file = handle_, offset, size] {
      return ReadDirect(file->fd, offset, size, file->path);
    });
  }

  Task<Status> Write(std::int64_t offset, Bytes data) override {
    const auto address = reinterpret_cast<std::uintptr_t>(data.data());
    UPWELL_CHECK((address | data.size() | offset) % Bytes::kDirectIoAlignment == 0,
                 "unaligned write of {} bytes at {}", data.size(), offset);
    return Change([file = handle_, offset, data = std::move(data)] {
      return WriteAt(file->fd, offset, data.span(), file->path);
    });
  }

  Task<Status> Resize(std::int64_t size) override {
    return Change([file = handle_, size] { return ResizeFile(*file, size); });
  }

  Task<Status> Sync() override {
    return Change([file = handle_] {
      return fdatasync(file->fd.get()) == 0 ? Status() : FileError("sync", file->path);
    });
  }

 private:
  Task<Status> Change(auto work) {
    return directory_->runtime.OffloadTo(directory_->writers, std::move(work));
  }

  std::shared_ptr<Directory> directory_;
  std::shared_ptr<const Handle> handle_;
};

class DirectoryDisk final : public Disk {
 public:
  explicit DirectoryDisk(std::shared_ptr<Directory> directory) : directory_(std::move(directory)) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name) override {
    const fs::path path = directory_->path / name;
    UPWELL_CO_LET(fd, co_await Offload([path]() -> Result<Fd> {
                    auto file = OpenDirect(path, O_RDWR | O_CREAT);
                    if (file.ok()) UPWELL_TRY(SyncDirectory(path.parent_path()));
                    return file;
                  }));
    co_return {std::make_shared<DirectFile>(directory_, Handle{std::move(fd), path})};
  }

  Task<Result<std::vector<FileEntry>>> List() override {
    return Offload([path = directory_->path] { return ListFiles(path); });
  }

  Task<Status> Rename(std::string from, std::string to) override {
    return Offload([from = directory_->path / from, to = directory_->path / to] {
      return RenameFile(from, to);
    });
  }

  Task<Status> Remove(std::string name) override {
    return Offload([path = directory_->path / name] { return RemoveFile(path); });
  }

  Task<std::optional<std::int64_t>> FreeBytes() override {
    return Offload([path = directory_->path] { return FreeBytesIn(path); });
  }

 private:
  template <typename Work>
  Task<std::invoke_result_t<Work>> Offload(Work work) {
    return directory_->runtime.OffloadTo(directory_->writers, std::move(work));
  }

  std::shared_ptr<Directory> directory_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenDisk(HostRuntime& runtime, const fs::path& directory) {
  UPWELL_TRY(MakeDirectories(directory));
  UPWELL_LET(lock, OpenFile(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return FileError("lock", directory);
    return Error(Code::kAlreadyExists,
                 "another node is running on {}; stop it, or give this one its own directory",
                 directory.native());
  }
  return {std::make_unique<DirectoryDisk>(
      std::make_shared<Directory>(runtime, directory, std::move(lock)))};
}

std::optional<std::int64_t> FreeBytesIn(const fs::path& directory) {
  struct statfs system{};
  if (statfs(directory.c_str(), &system) != 0 || system.f_blocks == 0) return std::nullopt;
  return static_cast<std::int64_t>(system.f_bavail * system.f_frsize);
}

bool IsInMemory(const fs::path& directory) {
  struct statfs system{};
  return statfs(directory.c_str(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

}  // namespace upwell
