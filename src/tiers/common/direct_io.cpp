#include "tiers/common/direct_io.h"

#include "base/scope.h"
#include "tiers/common/compute.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

// Copying one window overlaps writing the others.
constexpr std::size_t kWindowBytes = kMiB;
constexpr std::size_t kWindowsInFlight = 4;

std::vector<std::vector<Bytes>> CutIntoWindows(const std::vector<Bytes>& parts) {
  std::vector<std::vector<Bytes>> windows;
  std::size_t room = 0;
  for (const Bytes& part : parts) {
    for (std::size_t done = 0; done < part.size();) {
      if (room == 0) {
        windows.emplace_back();
        room = kWindowBytes;
      }
      const std::size_t size = std::min(room, part.size() - done);
      windows.back().push_back(part.Slice(done, size));
      done += size;
      room -= size;
    }
  }
  return windows;
}

Bytes JoinAligned(const std::vector<Bytes>& parts) {
  Bytes joined = Bytes::AllocateAligned(CeilToSector(static_cast<std::int64_t>(TotalSize(parts))));
  std::byte* next = joined.mutable_data();
  for (const Bytes& part : parts) next = std::copy_n(part.data(), part.size(), next);
  std::fill(next, joined.mutable_data() + joined.size(), std::byte{0});
  return joined;
}

}  // namespace

Task<Result<Bytes>> ReadExactly(std::shared_ptr<File> file, std::int64_t offset,
                                std::int64_t size) {
  if (size == 0) co_return Bytes();
  const std::int64_t start = FloorToSector(offset);
  const Result<Bytes> sectors = co_await file->Read(start, CeilToSector(offset + size) - start);
  UPWELL_CO_TRY(sectors);
  if (start + SizeOf(*sectors) < offset + size) {
    co_return Error(Code::kDataLoss, "the file ends before byte {}", offset + size);
  }
  co_return sectors->Slice(offset - start, size);
}

Task<Status> WriteJoined(Runtime& runtime, std::shared_ptr<File> file, std::int64_t offset,
                         std::vector<Bytes> parts) {
  std::vector<std::vector<Bytes>> windows = CutIntoWindows(parts);
  co_return co_await ForEach(windows.size(), kWindowsInFlight, [&](std::size_t i) -> Task<Status> {
    const auto size = static_cast<std::int64_t>(TotalSize(windows[i]));
    auto join = [window = std::move(windows[i])] { return JoinAligned(window); };
    Bytes joined = co_await Compute(runtime, size, std::move(join));
    co_return co_await file->Write(offset + static_cast<std::int64_t>(i * kWindowBytes),
                                   std::move(joined));
  });
}

}  // namespace upwell
