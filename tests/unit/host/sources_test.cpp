// Sources in a real directory and a real bucket: what may be read, and what a Zarr pin notices.
#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/scope.h"
#include "host/posix.h"
#include "host/services/open_archive.h"
#include "host/services/source_places.h"
#include "tiers/source/zarr_listing.h"
#include "tiers/source/zarr_reader.h"
#include "unit/host/contract.h"
#include "unit/host/s3_server.h"
#include "unit/host/scripted_s3.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

void WriteFile(const fs::path& path, std::string_view text) {
  fs::create_directories(path.parent_path());
  std::ofstream(path) << text;
}

class Sources : public Contract<Real> {
 protected:
  std::string Read(const std::string& path, std::int64_t offset = 0, std::int64_t size = 100) {
    const auto read = Await(store->Read(path, offset, size));
    if (!read.ok()) return read.code() == Code::kPermissionDenied ? "denied" : "failed";
    return read->stat.missing() ? "missing" : std::string(read->bytes.text());
  }

  // An array of chunks of one cell.
  void Pin(const std::string& folder, std::int64_t rows = 2) {
    part->set_path(folder);
    part->set_pin(Do(store->Stat(folder + "/zarr.json")).entry.pin);
    for (const int dim : {0, 1}) {
      part->add_shape(dim == 0 ? rows : 2);
      part->mutable_encoding()->add_chunks(1);
      part->mutable_zarr()->add_key_dims(dim);
    }
    part->mutable_zarr()->set_metadata("zarr.json");
    part->mutable_zarr()->set_key_prefix("c/");
    part->mutable_zarr()->set_separator("/");
    *part = Do(ListZarr(*store, *part, 0)).front();
  }

  // A time that lies between the changes so far and the next.
  std::int64_t TimeNs() {
    const SourceStat metadata = Do(store->Stat(part->path() + "/zarr.json"));
    std::this_thread::sleep_for(20ms);
    return metadata.seen_ns;
  }

  std::string Fetch(std::int64_t row, std::int64_t column) {
    Counters counters;
    SourceFiles files(*store, counters, [](std::int64_t, Duration) {});
    const auto chunk = Await(ZarrReader(files, 0).Fetch({part, vouched_at_ns}, {row, column}, 10));
    if (chunk.ok()) return chunk->bytes ? std::string(chunk->bytes->text()) : "fill";
    EXPECT_EQ(chunk.code(), Code::kDataLoss);
    return chunk.status().message();
  }

  const fs::path place = on.scratch / "place";
  std::unique_ptr<SourceStore> store =
      Must(OpenSources(*on.loop, {place, on.scratch / "second"}, {place / "keys"}));
  std::shared_ptr<pb::SourcePart> part = std::make_shared<pb::SourcePart>();
  std::int64_t vouched_at_ns = 0;
};

TEST_F(Sources, OnlyListedPlacesCanBeRead) {
  for (const char* name : {"place/a", "second/a", "place-2/a", "place/keys/a"})
    WriteFile(on.scratch / name, "abcd");
  fs::create_symlink("../second/a", place / "to-second");
  fs::create_symlink("../place-2/a", place / "out");
  fs::create_symlink("../place-2", place / "out-folder");
  fs::create_symlink("nothing", place / "dangling");
  ASSERT_EQ(mkfifo((place / "pipe").c_str(), 0600), 0);

  EXPECT_EQ(Read(place / "a", 1, 2), "bc");
  EXPECT_EQ(Read(place / "a", -1, 3), "bcd");
  EXPECT_EQ(Read(place / "to-second"), "abcd");
  EXPECT_EQ(Read(place / "b/c"), "missing");
  for (const char* name :
       {"../place-2/a", "../place-2/b", "b/../../place-2/a", "out", "out-folder/a", "out-folder/b",
        "dangling", "dangling/a", "keys/a", "pipe", "."}) {
    EXPECT_EQ(Read(place / name), "denied") << name;
  }
  EXPECT_EQ(Read("place/a"), "denied");
  EXPECT_EQ(Read("s3://bucket/a"), "denied");
  EXPECT_EQ(Await(store->List(place / "out-folder", 10)).code(), Code::kPermissionDenied);
  EXPECT_EQ(Await(store->List(place, 2)).code(), Code::kLimitExceeded);
  EXPECT_EQ(Do(store->List(place, 10)).size(), 7);
}

TEST_F(Sources, NoFileOfAnyClusterOrBackupCanBeRead) {
  const std::string pack = "0000000000000003-792ecba5279e07da";
  for (const std::string& name :
       {"b/shards/5/" + pack, "moved/5/" + pack + ".41fe55f979ec5132.0.parity",
        "b/manifests/" + pack + ".copy", std::string("b/recovery/catalog-00000000000000000269"),
        std::string("ana/token"), std::string("node/log-bookmark"), std::string("node/any/core"),
        std::string("etcd/member/snap/db"), std::string("etcd/member/any")}) {
    WriteFile(place / name, "abcd");
    fs::remove(place / "link");
    fs::create_symlink(name, place / "link");
    EXPECT_EQ(Read(place / name), "denied") << name;
    EXPECT_EQ(Read(place / "link"), "denied") << name;
  }
  EXPECT_EQ(Await(store->List(place / "node", 10)).code(), Code::kPermissionDenied);
  for (const char* name : {"b/sst.nc", "b/shards/0/0", "z/token/0", "_drafts/a.nc"}) {
    WriteFile(place / name, "abcd");
    EXPECT_EQ(Read(place / name), "abcd") << name;
  }
}

class PinnedZarr : public Sources {
 protected:
  PinnedZarr() {
    for (const auto& [folder, text] : {std::pair(older, "older"), std::pair(zarr, "old")}) {
      for (const char* key : {"zarr.json", "c/0/0", "c/1/0", "c/1/1"})
        WriteFile(folder / key, text);
    }
    Pin(zarr);
  }

  const fs::path zarr = place / "a.zarr";
  const fs::path older = place / "older.zarr";
};

// As 0.2.0 attached it.
class ZarrPinnedByTime : public PinnedZarr {
 protected:
  ZarrPinnedByTime() {
    pb::SourcePart::Zarr& pin = *part->mutable_zarr();
    pin.clear_has_listing();
    pin.clear_present();
    pin.clear_stamps();
    pin.set_folder_pin(Do(store->Stat(zarr)).entry.pin);
    pin.set_pinned_at_ns(TimeNs());
  }
};

// With checksums it needs no user's word, as tests/cluster/test_attached.py shows.
TEST_F(PinnedZarr, OutlastsANewModeALinkACopyAndTarOnceVouchedFor) {
  fs::permissions(zarr / "c/0/0", fs::perms::owner_read);
  fs::create_hard_link(zarr / "c/0/0", place / "backup");
  fs::rename(zarr / "c/1", place / "away");
  fs::copy(place / "away", zarr / "c/1");
  fs::last_write_time(zarr / "c/1/0", fs::last_write_time(place / "away/0"));
  fs::last_write_time(zarr / "c/1/1", std::chrono::floor<std::chrono::seconds>(
                                          fs::last_write_time(place / "away/1")));
  WriteFile(zarr / "c/0/.stray", "new");
  for (const auto& [row, column] : {std::pair(0, 0), {1, 0}, {1, 1}})
    EXPECT_THAT(Fetch(row, column), HasSubstr("under its old size and modification time"));
  std::this_thread::sleep_for(20ms);
  vouched_at_ns = TimeNs();
  EXPECT_EQ(Fetch(0, 0) + Fetch(0, 1) + Fetch(1, 0) + Fetch(1, 1), "oldfilloldold");
}

TEST_F(PinnedZarr, NoticesAChunkThatIsGoneNewOrOlder) {
  fs::remove(zarr / "c/0/0");
  WriteFile(zarr / "c/0/1", "new");
  fs::last_write_time(zarr / "c/1/0", fs::last_write_time(zarr / "c/1/0") - 1ms);
  fs::rename(older / "c/1/1", zarr / "c/1/1");
  EXPECT_THAT(Fetch(0, 0), HasSubstr("c/0/0 has gone"));
  EXPECT_THAT(Fetch(0, 1), HasSubstr("c/0/1 has changed"));
  EXPECT_THAT(Fetch(1, 0), HasSubstr("c/1/0 has changed"));
  EXPECT_THAT(Fetch(1, 1), HasSubstr("c/1/1 has changed"));
}

TEST_F(Sources, ALongListingIsCutIntoSlabsAlongAnyAxis) {
  constexpr std::int64_t kRows = 9000;
  WriteFile(place / "zarr.json", "{}");
  for (std::int64_t row = 0; row < kRows; ++row) {
    for (const int column : {0, 1}) {
      if ((row + column) % 97 != 0)
        WriteFile(place / fmt::format("c/{}/{}", row, column), fmt::to_string(row));
    }
  }
  Pin(place, kRows);
  pb::SourcePart whole = *part;
  whole.set_shape(0, kRows);
  for (const int axis : {0, 1}) {
    const auto slabs = Do(ListZarr(*store, whole, axis));
    EXPECT_EQ(slabs.size(), 3 - axis);
    std::int64_t next = 0;
    for (const pb::SourcePart& slab : slabs) {
      *part = slab;
      EXPECT_EQ(slab.first(), std::exchange(next, slab.shape(axis)));
      for (std::int64_t row = axis == 0 ? slab.first() : 0; row < slab.shape(0); row += 13) {
        const std::int64_t column = slab.shape(1) - 1;
        EXPECT_EQ(Fetch(row, column), (row + column) % 97 == 0 ? "fill" : fmt::to_string(row));
      }
    }
    EXPECT_EQ(next, whole.shape(axis));
  }
}

TEST_F(ZarrPinnedByTime, OutlastsGrowth) {
  WriteFile(zarr / "c/2/0", "new");
  WriteFile(zarr / "next.json", "new");
  fs::rename(zarr / "next.json", zarr / "zarr.json");
  EXPECT_EQ(Fetch(0, 0), "old");
  EXPECT_EQ(Fetch(0, 1), "fill");
}

TEST_F(ZarrPinnedByTime, NoticesARewriteThatKeepsSizeAndTime) {
  const auto time = fs::last_write_time(zarr / "c/0/0");
  WriteFile(zarr / "c/0/0", "new");
  fs::last_write_time(zarr / "c/0/0", time);
  EXPECT_THAT(Fetch(0, 0), HasSubstr("c/0/0 has changed"));
  EXPECT_EQ(Fetch(1, 0), "old");
}

TEST_F(ZarrPinnedByTime, NoticesOlderChunksMovedOrLinkedIn) {
  fs::rename(older / "c/0/0", zarr / "c/0/0");
  fs::create_symlink(older / "zarr.json", zarr / "c/0/1");
  fs::remove_all(zarr / "c/1");
  fs::rename(older / "c/1", zarr / "c/1");
  EXPECT_THAT(Fetch(0, 0), HasSubstr("has changed"));
  EXPECT_THAT(Fetch(1, 0), HasSubstr("has changed"));
  EXPECT_THAT(Fetch(0, 1), HasSubstr("has changed"));
}

TEST_F(ZarrPinnedByTime, NoticesAnOlderStoreInItsPlace) {
  fs::rename(zarr, place / "away");
  EXPECT_THAT(Fetch(0, 1), HasSubstr("has gone"));
  fs::create_symlink(older, zarr);
  EXPECT_THAT(Fetch(0, 0), HasSubstr("has changed"));
  fs::remove(zarr);
  fs::rename(place / "away", zarr);
  EXPECT_EQ(Fetch(0, 0), "old");
}

TEST_F(ZarrPinnedByTime, AcceptsACopyOnceItIsVouchedForButNoRewrite) {
  fs::rename(zarr, place / "away");
  fs::copy(place / "away", zarr, fs::copy_options::recursive);
  for (const auto& file : fs::recursive_directory_iterator(place / "away")) {
    fs::last_write_time(zarr / file.path().lexically_relative(place / "away"),
                        file.last_write_time());
  }
  WriteFile(zarr / "c/1/0", "new");
  EXPECT_THAT(Fetch(0, 0), HasSubstr("has changed"));
  vouched_at_ns = TimeNs();
  EXPECT_EQ(Fetch(0, 0), "old");
  EXPECT_EQ(Fetch(0, 1), "fill");
  EXPECT_THAT(Fetch(1, 0), HasSubstr("has changed"));
  fs::permissions(zarr / "c/0/0", fs::perms::owner_read);
  EXPECT_THAT(Fetch(0, 0), HasSubstr("has changed"));
}

TEST_F(ZarrPinnedByTime, NeverTakesADeletedChunkForFill) {
  fs::remove(zarr / "c/0/0");
  fs::remove_all(zarr / "c/1");
  EXPECT_THAT(Fetch(0, 0), HasSubstr("c/0/0 has gone"));
  EXPECT_THAT(Fetch(1, 1), HasSubstr("c/1/1 has gone"));
}

// While the file's lease is held, opening it waits, as it does for a file on tape.
TEST_F(Sources, AStalledFolderHoldsUpNoOther) {
  WriteFile(place / "tape/a", "old");
  WriteFile(place / "disk/a", "new");
  std::signal(SIGIO, SIG_IGN);
  const Fd leased(open((place / "tape/a").c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_WRLCK), 0);
  const auto read = [&](const char* name, Duration patience) -> Task<bool> {
    co_return (co_await Within(Now() + patience, store->Read(place / name, 0, 3))).has_value();
  };
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(Await(read("tape/a", 1ms)));
  EXPECT_TRUE(Await(read("disk/a", 20s)));
  ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_UNLCK), 0);
  EXPECT_EQ(Read(place / "tape/a"), "old");
}

TEST_F(Sources, AnOversizedChunkIsNotRead) {
  WriteFile(place / "zarr.json", "{}");
  WriteFile(place / "c/0/0", "");
  fs::resize_file(place / "c/0/0", std::uintmax_t{1} << 40);
  Pin(place);
  EXPECT_THAT(Fetch(0, 0), HasSubstr("takes 1099511627776 bytes"));
}

TEST_F(ScriptedS3, AListingThatIsOutOfOrderIsFollowedToItsEnd) {
  const auto page = [](std::string_view names, std::string_view more) {
    std::string rows;
    for (const char name : names) {
      rows += fmt::format(
          "<Contents><Key>z/{}</Key><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
          name);
    }
    return Scripted{200, fmt::format("<ListBucketResult>{}{}</ListBucketResult>", rows, more)};
  };
  scope.Spawn(Serve(
      {page("37",
            "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"),
       page("98", ""),
       page("37",
            "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"),
       page("918", "")}));
  const auto sources = Must(OpenSources(*loop, {"s3://bucket"}));
  std::set<std::string> names;
  Must(loop->Run(sources->Walk("s3://bucket/z", 0, {},
                               [&](const SourceStat& file) { names.insert(file.entry.name); })));
  EXPECT_THAT(names, testing::ElementsAre("1", "3", "7", "8", "9"));
}

// These are the steps of one test, because an S3 server takes seconds to start.
TEST_F(Sources, ABucketIsListedOnceAndPinned) {
  if (!S3Server::Installed()) GTEST_SKIP() << "SeaweedFS's `weed` is not on the PATH";
  const S3Server server("bucket");
  const auto owner = Must(OpenArchive(*on.loop, "s3://bucket"));
  const auto put = [&](const std::string& name, const char* text) {
    return owner->Put(name, std::vector(1, Bytes::Copy(text)));
  };
  constexpr std::int64_t kRows = 1200;  // More than one page of a listing.
  Do(put("secret", "abcd"));
  Do(put("data/zarr.json", "abcd"));
  Do(ForEach(kRows, 16,
             [&](std::size_t row) { return put(fmt::format("data/c/{}/0", row), "old"); }));
  store = Must(OpenSources(*on.loop, {"s3://bucket/data/"}));
  EXPECT_EQ(Read("s3://bucket/data/zarr.json", -1, 3), "bcd");
  EXPECT_EQ(Read("s3://bucket/data/zarr.json", 9, 3), "");
  EXPECT_EQ(Read("s3://bucket/data/other"), "missing");
  for (const char* path : {"s3://bucket/secret", "s3://bucket/data/../secret", "s3://bucket/data2"})
    EXPECT_EQ(Read(path), "denied") << path;
  EXPECT_EQ(Do(store->Stat("s3://bucket/data/c")).entry.kind, SourceEntry::Kind::kFolder);
  EXPECT_EQ(Do(store->List("s3://bucket/data", 10)).size(), 2);

  Pin("s3://bucket/data", kRows);
  EXPECT_EQ(part->zarr().present_size(), 2 * kRows);
  Do(put("data/c/0/0", "new"));
  Do(put("data/c/0/1", "new"));
  Do(owner->Remove("data/c/1/0"));
  EXPECT_THAT(Fetch(0, 0), HasSubstr("has changed"));
  EXPECT_THAT(Fetch(0, 1), HasSubstr("has changed"));
  EXPECT_EQ(Fetch(1, 1), "fill");
  EXPECT_THAT(Fetch(1, 0), HasSubstr("has gone"));
  EXPECT_EQ(Fetch(999, 0), "old");
}

}  // namespace
}  // namespace upwell
