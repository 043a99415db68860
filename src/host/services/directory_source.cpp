#include "host/services/directory_source.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/scope.h"
#include "base/semaphore.h"
#include "host/services/files.h"
#include "host/services/look_ahead.h"
#include "host/services/own_files.h"
#include "host/services/source_trace.h"
#include "host/thread_pool.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// A slow tier takes many requests at once to keep it busy. But a call that waits for a tape or a
// stalled mount keeps its thread, so no folder may take them all.
constexpr std::int64_t kThreadsPerFolder = 32;
constexpr std::size_t kMaxThreads = 1024;
constexpr std::int64_t kPageBytes = 4096;
// NFS remembers this long that a name was missing, unless its folder is opened.
constexpr Duration kLongestCachedMiss = 60s;

std::int64_t Nanoseconds(const timespec& time) {
  return time.tv_sec * std::int64_t{1'000'000'000} + time.tv_nsec;
}

std::string PathOf(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// A file that has been found, but not opened, so it may be of any kind.
struct Found {
  Fd file;                           // Not valid if it is missing.
  std::int64_t link_changed_ns = 0;  // If its own name is a link.
  std::string real_path = {};
};

Status Failure(std::string_view action, const std::string& path) {
  const bool is_denied = errno == EACCES || errno == EPERM;
  const Status failure = SystemError(Code::kIoError, action, path);
  return is_denied ? Status(Code::kPermissionDenied, failure.message(), Cause::kNoAccess) : failure;
}

// The kernel says where the open file lies, so no link that changes meanwhile can mislead it.
Result<Found> Find(const SourcePlaces& places, const std::string& path) {
  if (!path.starts_with('/') || path.find('\0') != std::string::npos) return NotInSources(path);
  Status failure;
  fs::path rest;
  for (fs::path known = path;; known = known.parent_path()) {
    Fd file(open(known.c_str(), O_PATH | O_CLOEXEC));
    if (!file.valid() && errno == ENOENT) {
      const Fd forgets_misses(open(known.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
      file = Fd(open(known.c_str(), O_PATH | O_CLOEXEC));
    }
    const int cause = errno;
    struct stat link{};
    const bool is_link = lstat(known.c_str(), &link) == 0 && S_ISLNK(link.st_mode);
    if (file.valid()) {
      std::error_code error;
      const fs::path real = fs::read_symlink(PathOf(file), error);
      const std::string whole = (rest.empty() ? real : real / rest).lexically_normal();
      if (error || !places.Allow(whole)) return NotInSources(path);
      UPWELL_TRY(CheckConfined(places, whole, path));
      if (LiesInOwnFolder(real)) return IsUpwellsOwn(path);
      UPWELL_TRY(failure);
      return rest.empty() ? Found{std::move(file), is_link ? Nanoseconds(link.st_ctim) : 0, whole}
                          : Found();
    }
    errno = cause;
    if (errno != ENOENT && errno != ENOTDIR && failure.ok()) failure = Failure("look at", path);
    if (is_link || !known.has_relative_path()) return NotInSources(path);
    rest = rest.empty() ? known.filename() : known.filename() / rest;
  }
}

std::int64_t NowNs() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

Result<SourceStat> Describe(const struct stat& info, const std::string& path) {
  SourceStat stat{{path}, Nanoseconds(info.st_ctim), Nanoseconds(info.st_mtim), NowNs()};
  if (S_ISDIR(info.st_mode)) {
    stat.entry.kind = SourceEntry::Kind::kFolder;
    stat.entry.pin = fmt::to_string(info.st_ino);
  } else if (S_ISREG(info.st_mode)) {
    stat.entry.kind = SourceEntry::Kind::kFile;
    stat.entry.size_bytes = info.st_size;
    stat.offline = info.st_size > kPageBytes && info.st_blocks * S_BLKSIZE < kPageBytes;
    stat.entry.pin = fmt::format("{}-{}@{}", info.st_size, stat.modified_ns, stat.changed_ns);
  } else {
    return Error(Code::kPermissionDenied, "{} is neither a file nor a folder", path);
  }
  return stat;
}

Result<SourceStat> Inspect(const Found& found, const std::string& path) {
  if (!found.file.valid()) return SourceStat{.entry = {.name = path}, .seen_ns = NowNs()};
  struct stat info{};
  if (fstat(found.file.get(), &info) != 0) return Failure("look at", path);
  auto stat = Describe(info, path);
  if (stat.ok()) stat->changed_ns = std::max(stat->changed_ns, found.link_changed_ns);
  return stat;
}

// A store to a mapped page sets the file's time only if the page was clean, so a file that may have
// dirty ones is written out first. Opening it also makes NFS ask its server.
Result<SourceStat> StatPath(const SourcePlaces& places, const std::string& path) {
  UPWELL_LET(found, Find(places, path));
  auto stat = Inspect(found, path);
  if (!stat.ok() || stat->entry.kind != SourceEntry::Kind::kFile || !stat->is_recent()) return stat;
  const Fd file(open(PathOf(found.file).c_str(), O_RDONLY | O_CLOEXEC));
  fdatasync(file.get());
  return Inspect(found, path);
}

Result<SourceBytes> ReadPath(const SourcePlaces& places, const std::string& path,
                             std::int64_t offset, std::int64_t size) {
  UPWELL_LET(found, Find(places, path));
  auto stat = Inspect(found, path);
  UPWELL_TRY(stat);
  if (stat->missing()) return SourceBytes{*stat};
  if (stat->entry.kind != SourceEntry::Kind::kFile)
    return Error(Code::kPermissionDenied, "{} is a folder, not a file", path);
  if (IsNamedAsOwnFile(found.real_path)) return IsUpwellsOwn(path);
  Fd file(open(PathOf(found.file).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.valid()) return Failure("open", path);
  fcntl(file.get(), F_SETFL, O_DIRECT);  // Refused where there is no direct I/O.
  found.file = std::move(file);
  const std::int64_t end = stat->entry.size_bytes;
  if (offset < 0) offset = std::max<std::int64_t>(end - size, 0);
  Result<Bytes> bytes = Bytes();
  if (offset < end && size > 0)
    bytes = ReadDirect(found.file, offset, std::min(size, end - offset), path);
  if (!bytes.ok()) return Status(Code::kIoError, bytes.status().message());
  // A writer stamps the file before it changes any bytes.
  stat = Inspect(found, path);
  UPWELL_TRY(stat);
  return SourceBytes{*stat, *std::move(bytes)};
}

// An entry that may not be read is listed all the same, with no pin, so that reading it says why.
// Opening the folder makes NFS forget what it has cached of it.
Result<std::vector<SourceStat>> ListPath(const SourcePlaces& places, const std::string& folder,
                                         std::size_t limit) {
  UPWELL_LET(found, Find(places, folder));
  std::vector<SourceStat> entries;
  if (!found.file.valid()) return entries;
  std::error_code error;
  for (fs::directory_iterator next(PathOf(found.file), error); next != fs::end(next);
       next.increment(error)) {
    if (entries.size() == limit)
      return Error(Code::kLimitExceeded, "{} has over {} entries", folder, limit);
    const std::string name = next->path().filename();
    const std::string path = fs::path(folder) / name;
    struct stat info{};
    if (fstatat(found.file.get(), name.c_str(), &info, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno != ENOENT) return Failure("look at", path);
      // It has just gone, or the mount remembers that it was missing.
      return Error(Code::kUnavailable, "{} is listed in its folder, but cannot be found yet", path);
    }
    const auto stat = S_ISREG(info.st_mode) ? Describe(info, path) : StatPath(places, path);
    if (stat.code() != Code::kPermissionDenied) UPWELL_TRY(stat);
    if (stat.ok() && S_ISREG(info.st_mode) && stat->is_recent()) {
      // As in `StatPath`, but a store has too many files to wait for each.
      const Fd file(openat(found.file.get(), name.c_str(), O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
      sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
    }
    SourceEntry& entry = entries.emplace_back(stat.ok() ? *stat : SourceStat()).entry;
    entry.name = name;
    if (std::error_code ignored; !stat.ok()) {
      entry.kind =
          next->is_directory(ignored) ? SourceEntry::Kind::kFolder : SourceEntry::Kind::kFile;
    }
  }
  if (error && error != std::errc::not_a_directory) {
    errno = error.value();
    return Failure("list", folder);
  }
  return entries;
}

class DirectorySource final : public SourceStore {
 public:
  DirectorySource(HostRuntime& runtime, std::shared_future<SourcePlaces> places)
      : runtime_(runtime), places_(std::move(places)) {}

  Task<Result<SourceStat>> Stat(std::string path) override {
    return Offload(FolderOf(path), [=, this] { return StatPath(Places(), path); });
  }

  Task<Result<SourceBytes>> Read(std::string path, std::int64_t offset,
                                 std::int64_t size) override {
    return Offload(FolderOf(path), [=, this] { return ReadPath(Places(), path, offset, size); });
  }

  Task<Result<std::vector<SourceEntry>>> List(std::string folder, std::size_t limit) override {
    UPWELL_CO_LET(stats, co_await ListOnceSettled(folder, folder, limit));
    std::vector<SourceEntry> entries;
    for (SourceStat& stat : stats) entries.push_back(std::move(stat.entry));
    std::ranges::sort(entries, {}, &SourceEntry::name);
    co_return entries;
  }

  bool IsBucket(const std::string& /*path*/) const override { return false; }

  Task<Status> Walk(std::string folder, int depth, std::vector<std::string> /*samples*/,
                    VisitFile visit) override {
    std::vector<std::string> below{""};
    for (; depth >= 0; --depth) {
      const std::vector<std::string> level = std::exchange(below, {});
      const auto list = [&](std::size_t i) -> Task<Status> {
        UPWELL_CO_LET(stats, co_await ListOnceSettled(folder, folder + "/" + level[i]));
        for (SourceStat& stat : stats) {
          stat.entry.name.insert(0, level[i]);
          if (stat.entry.kind == SourceEntry::Kind::kFolder) below.push_back(stat.entry.name + "/");
          if (stat.entry.kind == SourceEntry::Kind::kFile) visit(stat);
        }
        co_return Status();
      };
      UPWELL_CO_TRY(co_await ForEach(level.size(), kThreadsPerFolder / 2, list));
    }
    co_return Status();
  }

  Task<Result<std::vector<std::string>>> NeededFor(const std::string& source,
                                                   const std::vector<std::string>& names) override {
    return Offload(FolderOf(source), [=, this] { return TraceSource(Places(), source, names); });
  }

 private:
  // For the pool's threads. It waits while the mount of one of them hangs.
  const SourcePlaces& Places() const { return places_.get(); }

  // Numbered folders, such as a Zarr array's, count as the one above them.
  static std::string FolderOf(const std::string& path) {
    return path.substr(0, path.find_last_not_of("/0123456789", path.rfind('/')) + 1);
  }

  Task<Result<std::vector<SourceStat>>> ListOnceSettled(std::string turn, std::string folder,
                                                        std::size_t limit = SIZE_MAX) {
    for (const MonotonicTime began = Now();; co_await Sleep((Now() - began) / 2)) {
      auto stats = co_await Offload(turn, [=, this] { return ListPath(Places(), folder, limit); });
      if (stats.code() != Code::kUnavailable || Now() - began > kLongestCachedMiss) co_return stats;
    }
  }

  // The turn lasts as long as the work, even if the caller gives up.
  template <typename Work>
  Task<std::invoke_result_t<Work>> Offload(std::string folder, Work work) {
    std::erase_if(turns_, [](const auto& entry) { return entry.second.held() == 0; });
    auto turn = co_await turns_.try_emplace(folder, kThreadsPerFolder).first->second.Acquire();
    const Future<std::invoke_result_t<Work>> result;
    running_.Spawn(Finish(runtime_.OffloadTo(threads_, std::move(work)), result, std::move(turn)));
    co_await result.Wait();
    co_return std::move(result.value());
  }

  template <typename T>
  static Task<> Finish(Task<T> work, Future<T> result, Semaphore::Permit /*turn*/) {
    result.Set(co_await work);
  }

  HostRuntime& runtime_;
  const std::shared_future<SourcePlaces> places_;
  std::map<std::string, Semaphore> turns_;  // For the folders in use.
  Scope running_;
  ThreadPool threads_{"upwell-source", kMaxThreads};  // It waits for work that uses the places.
};

}  // namespace

std::unique_ptr<SourceStore> OpenDirectorySource(HostRuntime& runtime, SourcePlaces places) {
  if (places.listed.empty()) places.barred.clear();
  auto resolve = [places = std::move(places)]() mutable {
    for (auto* list : {&places.listed, &places.barred}) {
      for (std::string& place : *list) {
        std::error_code error;
        const fs::path real = fs::weakly_canonical(place, error);
        place = ((error ? fs::path(place) : real) / "").parent_path();
      }
    }
    return std::move(places);
  };
  return std::make_unique<DirectorySource>(runtime, LookAhead(std::move(resolve)));
}

}  // namespace upwell
