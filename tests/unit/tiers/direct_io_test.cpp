// Writes of any size and alignment, on a file that takes only whole sectors.
#include "tiers/common/direct_io.h"

#include <gtest/gtest.h>

#include "sim/runtime/disk.h"
#include "sim/runtime/world.h"
#include "tiers/journal/journal_frame.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

// Counts the bytes that are written from within one buffer.
struct WatchedFile final : File {
  WatchedFile(std::shared_ptr<File> real, Bytes watched)
      : file(std::move(real)), buffer(std::move(watched)) {}

  Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) override {
    return file->Read(offset, size);
  }
  Task<Status> Write(std::int64_t offset, Bytes data) override {
    const auto start = reinterpret_cast<std::uintptr_t>(data.data());
    EXPECT_EQ(start % kSectorBytes, 0U);
    if (start - reinterpret_cast<std::uintptr_t>(buffer.data()) < buffer.size())
      uncopied_bytes += SizeOf(data);
    return file->Write(offset, std::move(data));
  }
  Task<Status> Resize(std::int64_t size) override { return file->Resize(size); }
  Task<Status> Sync() override { return file->Sync(); }

  std::shared_ptr<File> file;
  Bytes buffer;
  std::int64_t uncopied_bytes = 0;
};

// Checks what the file then holds. Gives how much of `room` was not copied.
std::int64_t WriteAfterAHead(std::int64_t head_bytes, const Bytes& room) {
  sim::World world(1);
  sim::SimDisk disk(world);
  std::ranges::copy(Noise(1, SizeOf(room)).span(), room.mutable_data());
  const auto file = std::make_shared<WatchedFile>(*world.Run(disk.Open("file")), room);
  const std::vector parts{Noise(2, head_bytes), room};
  EXPECT_TRUE(world.Run(WriteJoined(world.runtime(), file, kSectorBytes, parts)).ok());
  std::string wanted(Bytes::Join(parts).text());
  wanted.resize(CeilToSector(std::ssize(wanted)));
  EXPECT_TRUE(world.Run(file->Read(kSectorBytes, 4 * kMiB))->text() == wanted);
  return file->uncopied_bytes;
}

TEST(WriteJoined, CopiesOnlyTheEndsOfALargePartThatLiesAsItWillInTheFile) {
  for (const std::int64_t head : {0, 1, 4095, 4096, 5000}) {
    for (const std::int64_t size : {kMiB, kMiB + 1, 2 * kMiB - head}) {
      const Bytes room = Bytes::AllocateAligned(size + 2 * kSectorBytes);
      EXPECT_GT(WriteAfterAHead(head, room.Slice(head, size)), size - 2 * kSectorBytes);
      EXPECT_EQ(WriteAfterAHead(head, room.Slice(head + 1, size)), 0);
    }
  }
}

TEST(WriteJoined, SparesTheCopyOfAMessageThatIsAFramesOnlyPiece) {
  EXPECT_GE(WriteAfterAHead(FrameHeadBytes(1), AllocateAsInFrame(2 * kMiB)),
            2 * kMiB - kSectorBytes);
}

}  // namespace
}  // namespace upwell
