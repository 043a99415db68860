// The speed of the disk, the archive's throttle and the log store.
#include <random>

#include "base/units.h"
#include "host/services/directory_disk.h"
#include "host/services/etcd_log_store.h"
#include "host/services/open_archive.h"
#include "probe.h"

namespace upwell::probe {
namespace {

constexpr Duration kLength = 3s;

Bytes Ones(std::int64_t size) {
  const Bytes bytes = Bytes::AllocateAligned(size);
  std::fill_n(bytes.mutable_data(), size, std::byte{1});
  return bytes;
}

// Keeps `width` of `step()` going for `kLength`, and gives how long each took.
template <typename Step>
Task<std::vector<Duration>> Repeat(std::size_t width, Step step) {
  std::vector<Duration> times;
  const MonotonicTime end = Now() + kLength;
  const Status status = co_await ForEach(width, width, [&](std::size_t) -> Task<Status> {
    for (MonotonicTime began = Now(); began < end; began = Now()) {
      UPWELL_CO_TRY(co_await step());
      times.push_back(Now() - began);
    }
    co_return Status();
  });
  UPWELL_CHECK(status.ok(), "{}", status.message());
  co_return times;
}

}  // namespace

void DiskReads(const std::string& directory) {
  const auto runtime = Must(HostRuntime::Create());
  const auto disk = Must(OpenDisk(*runtime, directory));
  const auto file = Must(runtime->Run(disk->Open("probe")));
  const Bytes data = Ones(kMiB);
  UPWELL_CHECK(runtime->Run(file->Resize(kGiB)).ok());
  UPWELL_CHECK(
      runtime
          ->Run(ForEach(kGiB / kMiB, 4, [&](std::size_t i) { return file->Write(i * kMiB, data); }))
          .ok());
  for (const std::int64_t size : {64 * kKiB, kMiB}) {
    const auto times = runtime->Run(
        Repeat(16, [&] { return file->Read(runtime->Random() % (kGiB / size) * size, size); }));
    fmt::print("reads of {} KiB, 16 at once: {:.0f} MiB/s\n", size / kKiB,
               times.size() * size / Seconds(kLength) / kMiB);
  }
  UPWELL_CHECK(runtime->Run(disk->Remove("probe")).ok());
}

void ArchiveRate(const std::string& location) {
  constexpr std::int64_t kRate = 200 * kMiB;
  const auto runtime = Must(HostRuntime::Create());
  const Scheduler::Enter enter(*runtime);
  const auto archive = Must(OpenArchive(*runtime, location, kRate, 20ms));
  const std::vector<Bytes> pack = {Ones(16 * kMiB)};
  UPWELL_CHECK(runtime->Run(archive->Put("probe/read", pack)).ok());

  std::vector<Task<std::vector<Duration>>> loads;
  loads.push_back(Repeat(1, [&] { return archive->Put("probe/written", pack); }));
  loads.push_back(Repeat(8, [&] { return archive->Get("probe/read", 0, kMiB); }));
  loads.push_back(Repeat(1, [&] { return archive->Get("probe/read", 0, kKiB); }));
  const MonotonicTime began = Now();
  const auto times = runtime->Run(WhenAll(std::move(loads)));
  const double bytes = times[0].size() * TotalSize(pack) + times[1].size() * kMiB;
  fmt::print("{:.1f}% of 200 MiB/s\n", 100 * bytes / Seconds(Now() - began) / kRate);
  PrintLatencies("1 KiB meanwhile, 20 ms away", times[2]);
}

void ArchiveBulk(const std::string& location) {
  constexpr std::size_t kObjects = 256;
  constexpr std::int64_t kObjectBytes = 16 * kMiB;
  const auto runtime = Must(HostRuntime::Create());
  const Scheduler::Enter enter(*runtime);
  const auto archive = Must(OpenArchive(*runtime, location));
  const std::vector<Bytes> object = {Bytes::Allocate(kObjectBytes)};
  std::mt19937 random(1);  // A server may compress.
  std::generate_n(object[0].mutable_data(), kObjectBytes, [&] { return std::byte(random()); });

  const MonotonicTime began = Now();
  const Status put = runtime->Run(ForEach(kObjects, 32, [&](std::size_t i) {
    return archive->Put(fmt::format("bulk/{}", i), object);
  }));
  UPWELL_CHECK(put.ok(), "{}", put.message());
  const double put_rate = kObjects * kObjectBytes / Seconds(Now() - began);
  const auto gets = runtime->Run(Repeat(128, [&] {
    return archive->Get(fmt::format("bulk/{}", runtime->Random() % kObjects),
                        runtime->Random() % (kObjectBytes / kMiB) * kMiB, kMiB);
  }));
  fmt::print("{{\"put\": {:.0f}, \"get\": {:.0f}}}\n", put_rate / 1e6,
             gets.size() * kMiB / Seconds(kLength) / 1e6);
}

void Log(const std::vector<std::string>& endpoints, const std::string& credentials) {
  const auto runtime = Must(HostRuntime::Create());
  const auto log =
      Must(OpenEtcdLogStore(*runtime, {.endpoints = endpoints,
                                       .prefix = fmt::format("probe-{:x}/", runtime->Random()),
                                       .tls = Must(LoadCredentials(credentials)).etcd}));
  Must(runtime->Run(log->Barrier()));
  std::uint64_t last = 0;
  PrintLatencies("append", runtime->Run(Repeat(
                               1, [&] { return log->Append(++last, std::string(200, 'x')); })));
  PrintLatencies("barrier", runtime->Run(Repeat(1, [&] { return log->Barrier(); })));
}

}  // namespace upwell::probe
