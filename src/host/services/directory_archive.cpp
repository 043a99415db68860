#include "host/services/directory_archive.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "base/signal.h"
#include "base/status.h"
#include "base/units.h"
#include "host/services/directory_disk.h"
#include "host/services/files.h"
#include "host/services/look_ahead.h"
#include "host/thread_pool.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// A shared file system is slow to answer, so it takes many requests at once to keep it busy. The
// callers' windows say how many, and threads are started only as those need them.
constexpr std::size_t kMaxGetThreads = 1024;
constexpr std::size_t kMaxPutThreads = 128;
// A read that hangs keeps its thread, so an object gets only so many before its next answer.
constexpr int kMaxUnansweredGets = 16;
constexpr std::size_t kMaxNotedObjects = 4 * kMaxGetThreads;
constexpr Duration kUnansweredPoll = 100ms;  // A read that was cancelled ends unseen.
constexpr Duration kLongestClosing = 2s;
// Small parts are joined up to this, since a network file system may charge for each write.
constexpr std::size_t kWriteBytes = kMiB;
// Objects are written here first. No object's name has an underscore.
constexpr const char* kDraftFolder = "_drafts";
constexpr std::string_view kDraftPrefix = "upwell-";  // The folder may hold a user's files too.
// No writer that is alive leaves its draft untouched for so long.
constexpr auto kAbandonedAfter = 1h;

Status WriteParts(const Fd& file, std::span<const Bytes> parts, const fs::path& path) {
  for (std::int64_t offset = 0; !parts.empty();) {
    std::size_t count = 1;
    for (std::size_t bytes = parts[0].size(); count < parts.size(); ++count) {
      bytes += parts[count].size();
      if (bytes > kWriteBytes) break;
    }
    const Bytes joined = Bytes::Join(parts.first(count));
    UPWELL_TRY(WriteAt(file, offset, joined.span(), path));
    offset += std::ssize(joined);
    parts = parts.subspan(count);
  }
  return {};
}

Status PutFile(const fs::path& draft, const fs::path& path, std::span<const Bytes> parts) {
  absl::Cleanup discard = [&] { unlink(draft.c_str()); };
  {
    UPWELL_TRY(MakeDirectories(draft.parent_path()));
    UPWELL_LET(file, OpenFile(draft, O_WRONLY | O_CREAT | O_EXCL));
    UPWELL_TRY(WriteParts(file, parts, draft));
    if (fsync(file.get()) != 0) return FileError("sync", draft);
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  UPWELL_TRY(MakeDirectories(path.parent_path()));
  Status renamed = RenameFile(draft, path);
  // A folder in the object's place is somebody else's, so it is kept under another name.
  if (std::error_code error; !renamed.ok() && fs::is_directory(path, error)) {
    UPWELL_TRY(
        RenameFile(path / "", fmt::format("{}_{}", path.native(), draft.filename().native())));
    renamed = RenameFile(draft, path);
  }
  UPWELL_TRY(renamed);
  std::move(discard).Cancel();
  return {};
}

Result<Bytes> ReadObjectFile(const fs::path& path, std::int64_t offset, std::int64_t size) {
  const Result<Fd> opened = OpenDirect(path, O_RDONLY);
  UPWELL_TRY(opened);
  const Fd& file = *opened;
  struct stat info{};
  if (fstat(file.get(), &info) != 0) return FileError("inspect", path);
  if (offset >= info.st_size) return Bytes();
  return ReadDirect(file, offset, std::min(size, info.st_size - offset), path);
}

// From a read, kIoError counts as damage. Other errors than these say nothing about the object:
// this process lacks something, its rights or its ticket have ended, or a server is slow.
Result<Bytes> GetFile(const fs::path& path, std::int64_t offset, std::int64_t size) {
  constexpr std::array kErrorsOfDamage = {EIO, EBADMSG, EUCLEAN, EILSEQ, ENODATA, EISDIR};
  Result<Bytes> bytes = ReadObjectFile(path, offset, size);
  if (bytes.code() != Code::kIoError || std::ranges::count(kErrorsOfDamage, errno) > 0)
    return bytes;
  return Status(Code::kUnavailable, bytes.status().message());
}

// From `root` down to the folder that holds `name`.
Status ForFoldersAbove(fs::path root, const fs::path& name, Status (*visit)(const fs::path&)) {
  for (const fs::path& part : name) {
    UPWELL_TRY(visit(root));
    root /= part;
  }
  return {};
}

void RemoveAbandonedDrafts(const fs::path& folder) {
  const auto drafts = ListFiles(folder);
  if (!drafts.ok()) return;
  for (const FileEntry& draft : *drafts) {
    if (!draft.name.starts_with(kDraftPrefix)) continue;
    std::error_code error;
    const auto touched = fs::last_write_time(folder / draft.name, error);
    if (!error && touched < fs::file_time_type::clock::now() - kAbandonedAfter) {
      fs::remove(folder / draft.name, error);
    }
  }
}

// Leaves behind the threads that hang, or the process could not end.
struct ClosePool {
  void operator()(ThreadPool* pool) const {
    std::packaged_task<void()> close([pool] { delete pool; });
    const std::future<void> closed = close.get_future();
    std::thread closer(std::move(close));
    closed.wait_for(kLongestClosing) == std::future_status::ready ? closer.join() : closer.detach();
  }
};
using Pool = std::unique_ptr<ThreadPool, ClosePool>;

// What an archive shares with its pinned views.
struct Shared {
  Shared(HostRuntime& host, fs::path root) : runtime(host), path(std::move(root)) {}

  HostRuntime& runtime;
  const fs::path path;
  std::set<std::pair<std::uint64_t, fs::path>> durable_folders;  // Each with its place.
  bool existed = false;  // Then its loss is a lost mount, and it must not be made again.
  MonotonicTime next_sweep = MonotonicTime::min();
  // Each read that has begun since the object's last answer holds a share until its thread is free.
  std::map<std::string, std::weak_ptr<void>> unanswered;
  Signal answered;
  Pool readers{new ThreadPool("upwell-get", kMaxGetThreads)};
  Pool writers{new ThreadPool("upwell-put", kMaxPutThreads)};
};

struct OpenRoot {
  Fd directory;
  std::uint64_t place = 0;
};

Result<std::shared_ptr<const OpenRoot>> OpenRootAt(const fs::path& path) {
  auto directory = OpenFile(path, O_RDONLY | O_DIRECTORY);
  if (directory.code() == Code::kNotFound) {
    return Error(Code::kNotFound, "the archive {} has gone; is it mounted?", path.native());
  }
  UPWELL_TRY(directory);
  struct stat info{};
  if (fstat(directory->get(), &info) != 0) return FileError("inspect", path);
  // The device's number is left out, since it may change with each mount.
  return std::make_shared<const OpenRoot>(OpenRoot{*std::move(directory), info.st_ino});
}

class DirectoryArchive final : public Archive {
 public:
  explicit DirectoryArchive(std::shared_ptr<Shared> shared,
                            std::shared_ptr<const OpenRoot> pin = nullptr)
      : shared_(std::move(shared)),
        pin_(std::move(pin)),
        root_(pin_ ? fs::path(fmt::format("/proc/self/fd/{}/", pin_->directory.get()))
                   : shared_->path / "") {}

  Task<Result<Pinned>> Pin() override {
    UPWELL_CO_LET(pin,
                  co_await Run(shared_->readers, "", [root = root_] { return OpenRootAt(root); }));
    shared_->existed = true;
    co_return Pinned{std::make_shared<DirectoryArchive>(shared_, pin), pin->place};
  }

  // The roots of two file systems often have one number, so that of the markers' folder counts too.
  Task<Result<std::uint64_t>> Identify() override {
    return Run(shared_->readers, "", [root = root_]() -> Result<std::uint64_t> {
      UPWELL_LET(top, OpenRootAt(root));
      UPWELL_LET(markers, OpenRootAt(root / "cluster"));
      return Checksum(fmt::format("{} {}", top->place, markers->place));
    });
  }

  Task<std::optional<std::int64_t>> FreeBytes() override {
    return shared_->runtime.OffloadTo(*shared_->readers,
                                      [pin = pin_, root = root_] { return FreeBytesIn(root); });
  }

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    const fs::path draft =
        root_ / kDraftFolder / fmt::format("{}{:016x}", kDraftPrefix, shared_->runtime.Random());
    const bool sweep = pin_ && Now() >= shared_->next_sweep;
    if (sweep) shared_->next_sweep = Now() + kAbandonedAfter;
    auto put = [draft, sweep, path = root_ / name, parts = std::move(parts), root = root_,
                must_exist = !pin_ && shared_->existed]() -> Status {
      if (must_exist) UPWELL_TRY(OpenRootAt(root));
      if (sweep) RemoveAbandonedDrafts(draft.parent_path());
      return PutFile(draft, path, parts);
    };
    UPWELL_CO_TRY(co_await Run(shared_->writers, name, std::move(put)));
    // Whoever made the folder may not have synced its parent yet, or may have died first.
    const fs::path folder = fs::path(name).parent_path();
    const std::pair key(pin_ ? pin_->place : 0, folder);
    if (shared_->durable_folders.contains(key)) co_return Status();
    UPWELL_CO_TRY(co_await Run(shared_->writers, name, [root = root_, folder] {
      return ForFoldersAbove(root, folder, SyncDirectory);
    }));
    shared_->durable_folders.insert(key);
    co_return Status();
  }

  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    auto& unanswered = shared_->unanswered;
    // A read of one byte asks whether the object answers again.
    while (size > 1 && unanswered[name].use_count() >= kMaxUnansweredGets)
      co_await shared_->answered.Wait(Now() + kUnansweredPoll);
    if (unanswered.size() > kMaxNotedObjects)
      std::erase_if(unanswered, [](const auto& object) { return object.second.expired(); });
    std::shared_ptr<void> share = unanswered[name].lock();
    if (!share) unanswered[name] = share = std::make_shared<bool>();
    auto get = [share = std::move(share), path = root_ / name, offset, size] {
      return GetFile(path, offset, size);
    };
    Result<Bytes> data = co_await Run(shared_->readers, name, std::move(get));
    unanswered.erase(name);
    shared_->answered.NotifyAll();
    co_return data;
  }

  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    const auto files =
        co_await Run(shared_->readers, folder, [path = root_ / folder] { return ListFiles(path); });
    std::vector<ObjectEntry> objects;
    if (files.code() == Code::kNotFound) co_return objects;
    UPWELL_CO_TRY(files);
    for (const FileEntry& file : *files) objects.push_back({folder + file.name, file.size_bytes});
    co_return objects;
  }

  Task<Status> Remove(std::string name) override {
    return Run(shared_->writers, name, [path = root_ / name] { return RemoveFile(path); });
  }

 private:
  // The work keeps the pin, whose number could otherwise come to mean another directory.
  template <typename Work, typename Outcome = std::invoke_result_t<Work>>
  Task<Outcome> Run(const Pool& pool, std::string name, Work work) {
    auto run = [pin = pin_, root = root_, shown = shared_->path / "", name = std::move(name),
                work = std::move(work)]() -> Outcome {
      Outcome outcome = work();
      if (outcome.code() == Code::kNotFound) {
        // NFS remembers for up to a minute that a name was missing, unless its folder is opened.
        std::ignore = ForFoldersAbove(root, name, [](const fs::path& folder) {
          return OpenFile(folder, O_RDONLY | O_DIRECTORY).status();
        });
        outcome = work();
      }
      if (outcome.ok()) return outcome;
      return Status(outcome.code(), absl::StrReplaceAll(outcome.status().message(),
                                                        {{root.native(), shown.native()}}));
    };
    return shared_->runtime.OffloadTo(*pool, std::move(run));
  }

  const std::shared_ptr<Shared> shared_;
  const std::shared_ptr<const OpenRoot> pin_;  // Null unless this is a pinned view.
  const fs::path root_;
};

}  // namespace

Result<std::unique_ptr<Archive>> OpenDirectoryArchive(HostRuntime& runtime, const fs::path& root) {
  // It may be a mount point that is still bare, so nothing is made yet.
  const auto look = LookAhead([root] { return OpenFile(root, O_RDONLY | O_DIRECTORY).status(); });
  const Status directory = look.wait_for(0s) == std::future_status::ready ? look.get() : Status();
  if (directory.code() != Code::kNotFound) UPWELL_TRY(directory);
  auto shared = std::make_shared<Shared>(runtime, root);
  shared->existed = directory.ok();
  return {std::make_unique<DirectoryArchive>(std::move(shared))};
}

}  // namespace upwell
