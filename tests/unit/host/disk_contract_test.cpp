// What every `Disk` must do.
#include "base/units.h"
#include "host/services/directory_disk.h"
#include "sim/runtime/disk.h"
#include "unit/host/contract.h"

namespace upwell {

struct SimulatedDisk : Simulated {
  sim::SimDisk simulated{world};
  Disk* disk = &simulated;
};

struct RealDisk : Real {
  std::unique_ptr<Disk> disk = Must(OpenDisk(*loop, scratch / "deep/disk"));
};

namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr std::int64_t kSector = Bytes::kDirectIoAlignment;

template <typename Implementation>
using DiskContract = Contract<Implementation>;
using Disks = testing::Types<SimulatedDisk, RealDisk>;
TYPED_TEST_SUITE(DiskContract, Disks);

TYPED_TEST(DiskContract, ReadsWhatWasWrittenAndStopsAtTheEnd) {
  const auto file = this->Do(this->on.disk->Open("a"));
  const Bytes data = Pattern(kMiB, 1);
  this->Do(file->Write(kSector, data));
  this->Do(file->Sync());

  const auto again = this->Do(this->on.disk->Open("a"));
  EXPECT_EQ(this->Do(again->Read(0, kSector)).text(), std::string(kSector, '\0'));
  EXPECT_TRUE(this->Do(again->Read(kSector, 2 * kMiB)).text() == data.text());
  EXPECT_TRUE(this->Do(again->Read(4 * kMiB, kSector)).empty());
}

TYPED_TEST(DiskContract, BytesThatWereCutOffComeBackAsZeros) {
  const auto file = this->Do(this->on.disk->Open("a"));
  const Bytes data = Pattern(2 * kSector, 1);
  this->Do(file->Write(0, data));
  this->Do(file->Resize(kSector));
  this->Do(file->Resize(3 * kSector));
  EXPECT_EQ(this->Do(file->Read(0, 4 * kSector)).text(),
            std::string(data.text().substr(0, kSector)) + std::string(2 * kSector, '\0'));
}

TYPED_TEST(DiskContract, OperationsMayOverlap) {
  const auto file = this->Do(this->on.disk->Open("a"));
  const Bytes data = Pattern(64 * kSector, 2);
  this->Do(ForEach(64, 64, [&](std::size_t i) {
    return file->Write(i * kSector, data.Slice(i * kSector, kSector));
  }));
  EXPECT_TRUE(this->Do(file->Read(0, data.size())).text() == data.text());
}

TYPED_TEST(DiskContract, RenamingReplacesAndListsAreSorted) {
  Disk& disk = *this->on.disk;
  this->Do(this->Do(disk.Open("c"))->Resize(kSector));
  this->Do(disk.Open("b"));
  this->Do(disk.Open("a"));
  this->Do(disk.Rename("c", "a"));
  EXPECT_THAT(this->Do(disk.List()),
              ElementsAre(FieldsAre("a", kSector, testing::_), FieldsAre("b", 0, testing::_)));
}

TYPED_TEST(DiskContract, ARemovedFileStaysUsable) {
  Disk& disk = *this->on.disk;
  const auto file = this->Do(disk.Open("a"));
  this->Do(disk.Remove("a"));
  this->Do(disk.Remove("a"));
  EXPECT_THAT(this->Do(disk.List()), ElementsAre());
  this->Do(file->Write(0, Pattern(kSector, 3)));
  EXPECT_EQ(this->Do(file->Read(0, kSector)).text(), Pattern(kSector, 3).text());
}

TEST(DirectoryDisk, RefusesASecondNodeUntilTheFirstIsGone) {
  RealDisk on;
  EXPECT_EQ(OpenDisk(*on.loop, on.scratch / "deep/disk").code(), Code::kAlreadyExists);
  on.disk.reset();
  EXPECT_TRUE(OpenDisk(*on.loop, on.scratch / "deep/disk").ok());
}

TEST(DirectoryDisk, KnowsAFileSystemInMemory) {
  EXPECT_TRUE(IsInMemory("/dev/shm"));
  EXPECT_FALSE(IsInMemory("/proc"));
}

TEST(DirectoryDisk, IsPrivateToItsOwner) {
  namespace fs = std::filesystem;
  RealDisk on;
  Must(on.Run(on.disk->Open("a")));
  EXPECT_EQ(fs::status(on.scratch / "deep/disk").permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(on.scratch / "deep/disk/a").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace
}  // namespace upwell
