// slowdir: a FUSE passthrough that makes a directory behave like a slow shared archive.
//
//   g++ -O2 -std=c++20 slowdir.cpp $(pkg-config --cflags --libs fuse3) -o slowdir
//   slowdir BACKING MOUNT [--mib-s=200] [--delay-ms=20] [--unthrottled]
//           [--ideal-disk-cache [--start-cached] [--write-back]]
//
// Delay rule. Every read or write pays the delay once, unless it continues a stream: it starts at
// the offset where a transfer of the same file, in the same direction, has just ended. A read
// stream lapses after one delay of idleness; a write stream, like an upload, after one second or
// at fsync. So one small file, one ranged read and one long sequential read each pay once, however
// the kernel splits them. Metadata (open, stat, list, rename, fsync) and reads at end of file are
// free. Bandwidth rule. Reads and writes share one first-come token bucket, 1 MiB deep.
//
// --ideal-disk-cache  Bytes read or written once are free to read again, and concurrent misses
//                     share one transfer. Writes still pay. Tracked in 4 KiB pages, never evicted.
// --start-cached      The cache starts with everything in it.
// --write-back        Writes stop at the cache, and are free too.
//
// Control is by extended attributes of the mount point: get user.counters (JSON), set
// user.throttle to 0 or 1. While unthrottled, nothing is delayed, counted or cached.
// Runs in the foreground until unmounted. The kernel lets one write at a time into each file.

#define FUSE_USE_VERSION 312
#include <dirent.h>
#include <fcntl.h>
#include <fuse.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstddef>
#include <cstdio>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;

constexpr size_t kPageBytes = 4096;
constexpr size_t kBucketBytes = 1 << 20;
constexpr auto kUploadIdle = std::chrono::seconds(1);

struct Options {
  double mib_s = 200;
  double delay_ms = 20;
  int unthrottled = 0;
  int ideal_disk_cache = 0;
  int start_cached = 0;
  int write_back = 0;
} options;

Clock::duration seconds(double count) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(count));
}

// Decides when each transfer completes. Callers do the sleeping.
class Throttle {
 public:
  Time read(ino_t inode, off_t offset, size_t bytes) {
    std::lock_guard lock(mutex_);
    File& file = files_[inode];
    if (!options.ideal_disk_cache)
      return transfer(reads_, file.read_ends, offset + bytes, bytes, bytes);
    Time done{};
    size_t missing = 0;
    if (!options.start_cached) {
      for_pages(file, offset, bytes, [&](Time& arrival) {
        if (arrival == Time{}) missing = std::min(bytes, missing + kPageBytes);
        done = std::max(done, arrival);
      });
    }
    cache_hit_bytes_ += bytes - missing;
    if (missing == 0) return done;
    const Time fetched = transfer(reads_, file.read_ends, offset + bytes, bytes, missing);
    cache(file, offset, bytes, fetched);
    return std::max(done, fetched);
  }

  Time write(ino_t inode, off_t offset, size_t bytes) {
    std::lock_guard lock(mutex_);
    File& file = files_[inode];
    if (options.ideal_disk_cache) cache(file, offset, bytes, Clock::now());
    if (options.write_back) return {};
    return transfer(writes_, file.write_ends, offset + bytes, bytes, bytes);
  }

  void end_uploads(ino_t inode) {
    std::lock_guard lock(mutex_);
    files_[inode].write_ends.clear();
  }

  // A new file may reuse the inode number of a deleted one.
  void forget(ino_t inode) {
    std::lock_guard lock(mutex_);
    files_.erase(inode);
  }

  std::string counters() {
    std::lock_guard lock(mutex_);
    return "{\"read_bytes\":" + std::to_string(reads_.bytes) +
           ",\"read_requests\":" + std::to_string(reads_.requests) +
           ",\"write_bytes\":" + std::to_string(writes_.bytes) +
           ",\"write_requests\":" + std::to_string(writes_.requests) +
           ",\"cache_hit_bytes\":" + std::to_string(cache_hit_bytes_) + "}";
  }

 private:
  struct Totals {
    size_t bytes = 0, requests = 0;
  };
  struct StreamEnd {
    size_t offset;
    Time at;
  };
  struct File {
    std::vector<StreamEnd> read_ends, write_ends;
    std::vector<Time> arrivals;  // When each page reaches the cache. Zero: never asked for.
  };

  static void for_pages(File& file, size_t offset, size_t bytes, auto visit) {
    const size_t stop = (offset + bytes + kPageBytes - 1) / kPageBytes;
    if (file.arrivals.size() < stop) file.arrivals.resize(stop);
    for (size_t page = offset / kPageBytes; page < stop; ++page) visit(file.arrivals[page]);
  }

  static void cache(File& file, size_t offset, size_t bytes, Time at) {
    for_pages(file, offset, bytes, [&](Time& arrival) {
      if (arrival == Time{}) arrival = at;
    });
  }

  // Moves `charged` bytes of the `bytes` that end at `stop`.
  Time transfer(Totals& totals, std::vector<StreamEnd>& ends, size_t stop, size_t bytes,
                size_t charged) {
    const Time now = Clock::now();
    const auto delay = seconds(options.delay_ms / 1000);
    const auto cost = [](size_t n) { return seconds(n / (options.mib_s * (1 << 20))); };
    link_free_ = std::max(link_free_, now - cost(kBucketBytes)) + cost(charged);
    Time done = std::max(now, link_free_);

    const Clock::duration idle = &totals == &writes_ ? kUploadIdle : delay;
    std::erase_if(ends, [&](const StreamEnd& end) { return end.at + idle < now; });
    const auto stream = std::ranges::find_if(
        ends, [&](const StreamEnd& end) { return end.offset == stop - bytes && end.at <= now; });
    if (stream != ends.end()) {
      ends.erase(stream);
    } else {
      done += delay;
      ++totals.requests;
    }
    ends.push_back({stop, done});
    totals.bytes += charged;
    return done;
  }

  std::mutex mutex_;
  std::unordered_map<ino_t, File> files_;
  Time link_free_;
  Totals reads_, writes_;
  size_t cache_hit_bytes_ = 0;
} throttle;

struct Handle {
  int fd;
  ino_t inode;
};

int root;
std::atomic<bool> throttled;

Handle& handle(fuse_file_info* info) { return *reinterpret_cast<Handle*>(info->fh); }
const char* relative(const char* path) { return path[1] ? path + 1 : "."; }
int status(long result) { return result < 0 ? -errno : static_cast<int>(result); }

int open_file(const char* path, mode_t mode, fuse_file_info* info) {
  const int fd = openat(root, relative(path), info->flags & ~(O_DIRECT | O_SYNC | O_DSYNC), mode);
  if (fd < 0) return -errno;
  struct stat st{};
  fstat(fd, &st);
  if (st.st_size == 0) throttle.forget(st.st_ino);
  info->fh = reinterpret_cast<uint64_t>(new Handle{fd, st.st_ino});
  return 0;
}

int close_file(const char*, fuse_file_info* info) {
  close(handle(info).fd);
  delete &handle(info);
  return 0;
}

fuse_operations operations() {
  using Path = const char*;
  using Info = fuse_file_info*;
  fuse_operations op{};
  op.init = [](fuse_conn_info* connection, fuse_config* config) -> void* {
    connection->max_background = 4096;
    connection->want |= connection->capable & FUSE_CAP_PARALLEL_DIROPS;
    config->direct_io = config->use_ino = config->nullpath_ok = 1;
    config->entry_timeout = config->attr_timeout = 3600;  // Every change passes through this mount.
    return nullptr;
  };
  op.read = [](Path, char* buffer, size_t size, off_t offset, Info info) {
    const int n = status(pread(handle(info).fd, buffer, size, offset));
    if (n > 0 && throttled)
      std::this_thread::sleep_until(throttle.read(handle(info).inode, offset, n));
    return n;
  };
  op.write = [](Path, const char* buffer, size_t size, off_t offset, Info info) {
    if (size > 0 && throttled)
      std::this_thread::sleep_until(throttle.write(handle(info).inode, offset, size));
    return status(pwrite(handle(info).fd, buffer, size, offset));
  };
  op.fsync = [](Path, int, Info info) {  // Times the archive only: the backing disk is not synced.
    throttle.end_uploads(handle(info).inode);
    return 0;
  };
  op.create = open_file;
  op.open = op.opendir = [](Path path, Info info) { return open_file(path, 0, info); };
  op.release = op.releasedir = close_file;
  op.readdir = [](Path, void* out, fuse_fill_dir_t fill, off_t, Info info, fuse_readdir_flags) {
    DIR* dir = fdopendir(openat(handle(info).fd, ".", O_RDONLY | O_DIRECTORY));
    if (!dir) return -errno;
    while (const dirent* entry = readdir(dir)) {
      struct stat st{};
      st.st_ino = entry->d_ino;
      st.st_mode = DTTOIF(entry->d_type);
      if (fill(out, entry->d_name, &st, 0, {})) break;
    }
    return status(closedir(dir));
  };
  op.getattr = [](Path path, struct stat* st, Info info) {
    return status(info ? fstat(handle(info).fd, st)
                       : fstatat(root, relative(path), st, AT_SYMLINK_NOFOLLOW));
  };
  op.truncate = [](Path path, off_t size, Info info) {
    if (info) return status(ftruncate(handle(info).fd, size));
    const int fd = openat(root, relative(path), O_WRONLY);
    if (fd < 0) return -errno;
    const int result = status(ftruncate(fd, size));
    close(fd);
    return result;
  };
  op.chmod = [](Path path, mode_t mode, Info info) {
    return status(info ? fchmod(handle(info).fd, mode) : fchmodat(root, relative(path), mode, 0));
  };
  op.utimens = [](Path path, const timespec times[2], Info info) {
    return status(info ? futimens(handle(info).fd, times)
                       : utimensat(root, relative(path), times, 0));
  };
  op.fallocate = [](Path, int mode, off_t offset, off_t size, Info info) {
    return status(fallocate(handle(info).fd, mode, offset, size));
  };
  op.mkdir = [](Path path, mode_t mode) { return status(mkdirat(root, relative(path), mode)); };
  op.rmdir = [](Path path) { return status(unlinkat(root, relative(path), AT_REMOVEDIR)); };
  op.unlink = [](Path path) { return status(unlinkat(root, relative(path), 0)); };
  op.link = [](Path from, Path to) {
    return status(linkat(root, relative(from), root, relative(to), 0));
  };
  op.rename = [](Path from, Path to, unsigned flags) {
    return status(renameat2(root, relative(from), root, relative(to), flags));
  };
  op.statfs = [](Path, struct statvfs* st) { return status(fstatvfs(root, st)); };
  op.getxattr = [](Path, const char* name, char* out, size_t size) {
    if (std::string_view(name) != "user.counters") return -ENODATA;
    const std::string json = throttle.counters();
    if (size != 0 && size < json.size()) return -ERANGE;
    json.copy(out, size);
    return static_cast<int>(json.size());
  };
  op.setxattr = [](Path, const char* name, const char* value, size_t size, int) {
    if (std::string_view(name) != "user.throttle") return -ENOTSUP;
    throttled = std::string_view(value, size) == "1";
    return 0;
  };
  return op;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) {
    std::fputs("usage: slowdir BACKING MOUNT [options listed in slowdir.cpp]\n", stderr);
    return 2;
  }
  root = open(argv[1], O_RDONLY | O_DIRECTORY);
  if (root < 0) {
    std::perror(argv[1]);
    return 1;
  }
  const fuse_opt flags[] = {{"--mib-s=%lf", offsetof(Options, mib_s), 0},
                            {"--delay-ms=%lf", offsetof(Options, delay_ms), 0},
                            {"--unthrottled", offsetof(Options, unthrottled), 1},
                            {"--ideal-disk-cache", offsetof(Options, ideal_disk_cache), 1},
                            {"--start-cached", offsetof(Options, start_cached), 1},
                            {"--write-back", offsetof(Options, write_back), 1},
                            FUSE_OPT_END};
  argv[1] = argv[0];
  fuse_args args = FUSE_ARGS_INIT(argc - 1, argv + 1);
  if (fuse_opt_parse(&args, &options, flags, nullptr) != 0) return 2;
  if (options.mib_s <= 0 || options.delay_ms < 0 ||
      ((options.start_cached || options.write_back) && !options.ideal_disk_cache)) {
    std::fputs("slowdir: bad rate or delay, or a cache option without --ideal-disk-cache\n",
               stderr);
    return 2;
  }
  throttled = !options.unthrottled;
  for (const char* arg : {"-f", "-onoatime,max_threads=4096,max_idle_threads=4096"})
    fuse_opt_add_arg(&args, arg);
  const fuse_operations op = operations();
  return fuse_main(args.argc, args.argv, &op, nullptr);
}
