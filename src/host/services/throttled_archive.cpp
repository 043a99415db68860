#include "host/services/throttled_archive.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <optional>

#include "base/scheduler.h"
#include "base/status.h"
#include "host/posix.h"
#include "host/throttle.h"

namespace upwell {
namespace {

using Word = std::atomic<std::int64_t>;
static_assert(Word::is_always_lock_free);

Result<std::shared_ptr<Word>> MapSharedWord(const std::string& identity) {
  // The word holds a reading of a clock that starts again at each boot.
  UPWELL_LET(boot, ReadWholeFile("/proc/sys/kernel/random/boot_id"));
  UPWELL_LET(directory, RendezvousDirectory());
  const auto path = directory / fmt::format("rate-{:016x}", Checksum(boot + identity));
  UPWELL_LET(file, OpenFile(path, O_RDWR | O_CREAT));
  if (ftruncate(file.get(), sizeof(Word)) != 0) return FileError("resize", path);
  void* word = mmap(nullptr, sizeof(Word), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (word == MAP_FAILED) return FileError("map", path);
  return std::shared_ptr<Word>(static_cast<Word*>(word),
                               [](Word* mapped) { munmap(mapped, sizeof(Word)); });
}

class ThrottledArchive final : public Archive {
 public:
  ThrottledArchive(std::shared_ptr<Archive> archive, std::shared_ptr<Word> booked_until_ns,
                   std::int64_t rate_bytes_per_s, Duration latency)
      : archive_(std::move(archive)),
        booked_until_ns_(std::move(booked_until_ns)),
        rate_bytes_per_s_(rate_bytes_per_s),
        latency_(latency) {
    if (booked_until_ns_) throttle_.emplace(*booked_until_ns_, rate_bytes_per_s);
  }

  Task<Result<Pinned>> Pin() override {
    Result<Pinned> pinned = co_await archive_->Pin();
    UPWELL_CO_TRY(pinned);
    pinned->archive = std::make_shared<ThrottledArchive>(pinned->archive, booked_until_ns_,
                                                         rate_bytes_per_s_, latency_);
    co_return pinned;
  }

  Task<Result<std::uint64_t>> Identify() override { return archive_->Identify(); }
  Task<std::optional<std::int64_t>> FreeBytes() override { return archive_->FreeBytes(); }

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    co_await Sleep(latency_);
    co_await Transfer(TotalSize(parts));
    co_return co_await archive_->Put(std::move(name), std::move(parts));
  }

  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    // The real read counts towards the latency, so that the total is what was asked for.
    const MonotonicTime first_byte = Now() + latency_;
    auto data = co_await archive_->Get(std::move(name), offset, size);
    co_await SleepUntil(first_byte);
    if (data.ok()) co_await Transfer(data->size());
    co_return data;
  }

  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    co_await Sleep(latency_);
    co_return co_await archive_->List(std::move(folder));
  }

  Task<Result<std::vector<std::string>>> ListFolders(std::string folder) override {
    co_await Sleep(latency_);
    co_return co_await archive_->ListFolders(std::move(folder));
  }

  Task<Status> Remove(std::string name) override {
    co_await Sleep(latency_);
    co_return co_await archive_->Remove(std::move(name));
  }

  Task<Status> Copy(std::string from, std::string to) override {
    co_await Sleep(latency_);
    co_return co_await archive_->Copy(std::move(from), std::move(to));
  }

 private:
  Task<> Transfer(std::int64_t bytes) {
    while (throttle_ && bytes > 0) {
      const std::int64_t slice = std::min(bytes, throttle_->slice_bytes());
      bytes -= slice;
      co_await SleepUntil(throttle_->Book(Now(), slice));
    }
  }

  std::shared_ptr<Archive> archive_;
  std::shared_ptr<Word> booked_until_ns_;
  std::optional<Throttle> throttle_;
  std::int64_t rate_bytes_per_s_;
  Duration latency_;
};

}  // namespace

Result<std::unique_ptr<Archive>> ThrottleArchive(std::unique_ptr<Archive> archive,
                                                 const std::string& identity,
                                                 std::int64_t rate_bytes_per_s, Duration latency) {
  Result<std::shared_ptr<Word>> word = std::shared_ptr<Word>();
  if (rate_bytes_per_s > 0) word = MapSharedWord(identity);
  UPWELL_TRY(word);
  return {std::make_unique<ThrottledArchive>(std::move(archive), std::move(*word), rate_bytes_per_s,
                                             latency)};
}

}  // namespace upwell
