// What every `Archive` must do.
#include <fstream>
#include <thread>

#include "base/units.h"
#include "host/services/open_archive.h"
#include "sim/runtime/archive.h"
#include "unit/host/contract.h"
#include "unit/host/s3_server.h"

namespace upwell {

struct SimulatedArchive : Simulated {
  sim::SimArchive simulated{world};
  Archive* archive = &simulated;
};

struct InDirectory : Real {
  std::unique_ptr<Archive> archive = Must(OpenArchive(*loop, scratch / "archive"));
};

struct Throttled : Real {
  std::unique_ptr<Archive> archive = Must(OpenArchive(*loop, scratch / "archive", kGiB, 1ms));
};

struct InS3 : Real {
  InS3() {
    if (!S3Server::Installed()) return;
    server.emplace("bucket");
    archive = Must(OpenArchive(*loop, "s3://bucket/it's a/prefix+&é"));
  }
  std::optional<S3Server> server;
  std::unique_ptr<Archive> archive;
};

namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// These are the steps of one test, because an S3 server takes seconds to start.
template <typename Implementation>
class ArchiveContract : public Contract<Implementation> {
 protected:
  void SetUp() override {
    if (!this->on.archive) GTEST_SKIP() << "SeaweedFS's `weed` is not on the PATH";
  }

  Archive& archive() { return *this->on.archive; }
  std::string Read(const std::string& name, std::int64_t offset, std::int64_t size) {
    return std::string(this->Do(archive().Get(name, offset, size)).text());
  }

  void ReadsAnyRange() {
    this->Do(archive().Put("a/b/c.1", {Bytes::Copy("hello "), Bytes(), Bytes::Copy("world")}));
    EXPECT_EQ(Read("a/b/c.1", 0, INT64_MAX), "hello world");
    EXPECT_EQ(Read("a/b/c.1", 4, 3), "o w");
    EXPECT_EQ(Read("a/b/c.1", 9, 100), "ld");
    EXPECT_EQ(Read("a/b/c.1", 3, 0), "");
    EXPECT_EQ(Read("a/b/c.1", 11, 1), "");
    EXPECT_EQ(Read("a/b/c.1", 9999, 1), "");
    this->Do(archive().Put("empty", {}));
    EXPECT_EQ(Read("empty", 0, 10), "");
  }

  void StoresALargeObjectAgainAndAgain() {
    const Bytes data = Pattern(33 * kMiB + 5, 1);
    const std::vector parts = {data.Slice(0, 7), data.Slice(7, 20 * kMiB),
                               data.Slice(20 * kMiB + 7, 13 * kMiB - 2)};
    this->Do(ForEach(2, 2, [&](std::size_t) { return archive().Put("large", parts); }));
    EXPECT_TRUE(Read("large", 0, 64 * kMiB) == data.text());
    EXPECT_EQ(Read("large", 16 * kMiB - 3, 5000), data.text().substr(16 * kMiB - 3, 5000));
  }

  void ListsOneFolderAndRemoves() {
    for (const char* name : {"f/2", "f/10", "f/deeper/3", "f-other/4"}) {
      this->Do(archive().Put(name, {Bytes::Copy(name)}));
    }
    EXPECT_THAT(this->Do(archive().List("f/")),
                ElementsAre(FieldsAre("f/10", 4, 0), FieldsAre("f/2", 3, 0)));
    this->Do(archive().Put("f/deeper-too/a/5", {}));
    EXPECT_THAT(this->Do(archive().ListFolders("f/")), ElementsAre("f/deeper-too/", "f/deeper/"));
    EXPECT_THAT(this->Do(archive().ListFolders("nowhere/")), ElementsAre());
    for (const char* name : {"f/2", "f/2", "nowhere/2"}) {
      this->Do(archive().Remove(name));
      EXPECT_EQ(this->Await(archive().Get(name, 0, 1)).code(), Code::kNotFound);
    }
    EXPECT_THAT(this->Do(archive().List("f/")), ElementsAre(FieldsAre("f/10", 4, 0)));
    EXPECT_THAT(this->Do(archive().List("nowhere/")), ElementsAre());
  }

  void CopiesAndListsByStartUnlessItCanBePinned() {
    this->Do(archive().Put("anchors/1", {}));
    this->Do(archive().Put("beside/b", {}));
    this->Do(archive().Copy("anchors/1", "beside/ab"));
    EXPECT_FALSE(this->Await(archive().Copy("anchors/2", "beside/ac")).ok());
    if (this->Do(archive().Pin()).place != 0) return;
    EXPECT_THAT(this->Do(archive().List("beside/a")), ElementsAre(FieldsAre("beside/ab", 0, 0)));
  }

  void ListsMoreThanAPage() {
    constexpr std::size_t kCount = 1010;
    auto name = [](std::size_t i) { return fmt::format("many/{:04}", i); };
    this->Do(ForEach(kCount, 16,
                     [&](std::size_t i) { return archive().Put(name(i), {Bytes::Copy("x")}); }));
    const auto objects = this->Do(archive().List("many/"));
    ASSERT_EQ(objects.size(), kCount);
    for (std::size_t i = 0; i < kCount; ++i) ASSERT_EQ(objects[i].name, name(i));
  }
};

using Archives = testing::Types<SimulatedArchive, InDirectory, Throttled, InS3>;
TYPED_TEST_SUITE(ArchiveContract, Archives);

TYPED_TEST(ArchiveContract, Holds) {
  this->ReadsAnyRange();
  this->StoresALargeObjectAgainAndAgain();
  this->ListsOneFolderAndRemoves();
  this->CopiesAndListsByStartUnlessItCanBePinned();
  this->ListsMoreThanAPage();
}

TEST(DirectoryArchive, OpeningItMakesNothing) {
  InDirectory on;
  EXPECT_EQ(on.Run(on.archive->Pin()).code(), Code::kNotFound);
  EXPECT_FALSE(std::filesystem::exists(on.scratch / "archive"));
}

TEST(DirectoryArchive, OnlyAnErrorOfTheObjectItselfCountsAsDamage) {
  const TestLoop loop;
  const ScratchDirectory scratch;
  const auto archive = Must(OpenArchive(*loop, scratch / "archive"));
  Must(loop->Run(archive->Put("folder/a", {Bytes::Copy("cells")})));
  std::filesystem::create_symlink("loop", scratch / "archive/loop");
  EXPECT_EQ(loop->Run(archive->Get("loop/a", 0, 1)).code(), Code::kUnavailable);
  EXPECT_EQ(loop->Run(archive->Get("folder", 0, 1)).code(), Code::kIoError);
}

TEST(DirectoryArchive, OneThatHasVanishedIsNotMadeAgain) {
  InDirectory on;
  std::filesystem::create_directory(on.scratch / "archive");
  const auto archive = Must(OpenArchive(*on.loop, on.scratch / "archive"));
  std::filesystem::remove(on.scratch / "archive");
  EXPECT_EQ(on.Run(archive->Put("cluster/a", {})).code(), Code::kNotFound);
  EXPECT_FALSE(std::filesystem::exists(on.scratch / "archive"));
}

TEST(DirectoryArchive, AnObjectThatHangsStopsNeitherOtherReadsNorClosing) {
  InDirectory on;
  const auto threads = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
  };
  std::thread([] {}).join();  // A sanitizer starts one of its own with the first.
  const auto threads_at_first = threads();
  Must(on.Run(on.archive->Put("sound", {Bytes::Copy("cells")})));
  const std::filesystem::path fifo = on.scratch / "archive/hung";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  const auto read_beside = [&]() -> Task<bool> {
    std::vector<Result<Bytes>> answers(2000, Bytes());
    Scope hung;
    for (Result<Bytes>& answer : answers) hung.Spawn(Into(on.archive->Get("hung", 0, 5), answer));
    co_return (co_await Within(Now() + 60s, on.archive->Get("sound", 0, 5))).has_value();
  };
  ASSERT_TRUE(on.Run(read_beside()));
  on.archive.reset();

  // The threads that were left behind end once the object answers.
  const std::fstream writer(fifo, std::ios::in | std::ios::out);
  while (threads() > threads_at_first) std::this_thread::sleep_for(10ms);
}

TEST(DirectoryArchive, APinFollowsItsDirectoryAndTellsItFromACopy) {
  InDirectory on;
  Must(on.Run(on.archive->Put("f/a", {Bytes::Copy("a")})));
  const Archive::Pinned pinned = Must(on.Run(on.archive->Pin()));
  std::filesystem::rename(on.scratch / "archive", on.scratch / "away");
  std::filesystem::copy(on.scratch / "away", on.scratch / "archive",
                        std::filesystem::copy_options::recursive);
  Must(on.Run(pinned.archive->Put("f/b", {})));
  Must(on.Run(pinned.archive->Remove("f/a")));
  EXPECT_EQ(Must(on.Run(pinned.archive->List("f/"))).at(0).name, "f/b");
  EXPECT_EQ(Must(on.Run(on.archive->List("f/"))).at(0).name, "f/a");
  EXPECT_FALSE(std::filesystem::exists(on.scratch / "archive/f/b"));
  EXPECT_NE(Must(on.Run(on.archive->Pin())).place, pinned.place);
}

TEST(ThrottledArchive, AllWhoOpenALocationShareOneRate) {
  Real on;
  const auto reader = Must(OpenArchive(*on.loop, on.scratch / "archive", 10 * kMiB));
  const auto writer = Must(OpenArchive(*on.loop, on.scratch / "./archive/", 10 * kMiB));
  Must(on.Run(writer->Put("a", {Pattern(kMiB, 1)})));
  const MonotonicTime began = Now();
  Must(on.Run(ForEach(2, 2, [&](std::size_t i) -> Task<Status> {
    if (i == 0) co_return (co_await reader->Get("a", 0, kMiB)).status();
    co_return co_await writer->Put("b", {Pattern(kMiB, 2)});
  })));
  EXPECT_GE(Now() - began, 190ms);
}

}  // namespace
}  // namespace upwell
