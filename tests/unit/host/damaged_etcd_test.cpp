// One bit flips in the database of a running member of etcd, which keeps no checksum of it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "os/process.h"
#include "unit/host/etcd_cluster.h"

namespace upwell {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// A database of under a KiB is read from a copy in memory.
const std::string kSnapshot = std::string(2000, '-') + "the snapshot";
const std::vector<std::string> kKeptBatches = {"third batch", "fourth", "last batch"};

class DamagedEtcd : public testing::Test {
 protected:
  DamagedEtcd() {
    std::uint64_t number = 0;
    for (const char* batch : {"first", "second", "third batch", "fourth", "last batch"}) {
      ++number;
      EXPECT_TRUE(Must(Persist(*loop, [&] { return log->Append(number, batch); })));
    }
    Must(Persist(*loop, [&] { return log->Trim({2, kSnapshot}); }));
  }

  std::unique_ptr<LogStore> Open() { return Must(OpenEtcdLogStore(*loop, cluster.options())); }
  std::unique_ptr<LogStore> Only(int member) {
    return Must(OpenEtcdLogStore(*loop, {.endpoints = {cluster.options().endpoints[member]}}));
  }

  std::string DatabaseOf(int member) const {
    std::ostringstream bytes;
    bytes << std::ifstream(cluster.DatabasePath(member)).rdbuf();
    return bytes.str();
  }

  bool HasTheWholeLog(int member) {
    const auto own = Only(member);
    const auto batches = Persist(*loop, [&] { return own->Read(3); });
    if (!batches.ok()) EXPECT_EQ(batches.code(), Code::kDataLoss) << batches.status().message();
    return batches.ok() && *batches == kKeptBatches &&
           Persist(*loop, [&] { return own->ReadSnapshot(); }).ok();
  }

  // Flips the last bit of `text`, wherever the member has stored it. It may still have that in a
  // buffer, so this goes on until the damage shows after one more write. Until then, etcd 3.5 keeps
  // a copy of that buffer, and a commit that was under way may yet store a sound page.
  void Flip(int member, const std::string& text) {
    for (;;) {
      cluster.Signal(member, SIGSTOP);
      const std::string bytes = DatabaseOf(member);
      std::fstream file(cluster.DatabasePath(member), std::ios::in | std::ios::out);
      for (std::size_t at = 0; (at = bytes.find(text, at)) != std::string::npos; ++at)
        file.seekp(static_cast<std::streamoff>(at + text.size() - 1))
            .put(static_cast<char>(text.back() ^ 1));
      file.close();
      cluster.Signal(member, SIGCONT);
      std::ignore = RunProgram(
          {"etcdctl", "--endpoints", cluster.options().endpoints[member], "put", "other", ""});
      if (!HasTheWholeLog(member)) return;
    }
  }

  void ExpectTheWholeLog(LogStore& store) {
    EXPECT_EQ(Must(Persist(*loop, [&] { return store.Barrier(); })), 5);
    EXPECT_THAT(Must(Persist(*loop, [&] { return store.ReadSnapshot(); })),
                FieldsAre(2, kSnapshot));
    EXPECT_THAT(ReadFrom(store, 3), kKeptBatches);
  }

  std::vector<std::string> ReadFrom(LogStore& store, std::uint64_t first) {
    for (std::vector<std::string> batches;;) {
      const auto more = Must(Persist(*loop, [&] { return store.Read(first + batches.size()); }));
      if (more.empty()) return batches;
      batches.insert(batches.end(), more.begin(), more.end());
    }
  }

  const TestLoop loop;
  EtcdCluster cluster{*loop, 3, false};
  const std::unique_ptr<LogStore> log = Open();
};

// The head's version and its value, as etcd stores them. It becomes 4.
const std::string kHeadOfFive = "\x05*\x14" + fmt::format("{:020}", 5);

class DamagedEtcdValue : public DamagedEtcd,
                         public testing::WithParamInterface<std::tuple<int, std::string>> {};

TEST_P(DamagedEtcdValue, IsOutvoted) {
  const auto& [member, text] = GetParam();
  Flip(member, text);
  ExpectTheWholeLog(*log);
  ExpectTheWholeLog(*Open());
  EXPECT_FALSE(Must(Persist(*loop, [&] { return log->Append(5, "late"); })));
  Must(Persist(*loop, [&] { return log->Append(6, "next"); }));
  EXPECT_EQ(Must(Persist(*loop, [&] { return log->Barrier(); })), 6);
  EXPECT_THAT(ReadFrom(*log, 5), ElementsAre("last batch", "next"));
}

INSTANTIATE_TEST_SUITE_P(Places, DamagedEtcdValue,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values("the snapshot", "last batch",
                                                          "small/00000000000000000003",
                                                          kHeadOfFive)));

TEST_F(DamagedEtcd, AnAppendThatOnlyTheDamagedMemberTakesIsNotAcknowledged) {
  Flip(0, kHeadOfFive);
  const auto late = Open();
  EXPECT_FALSE(Must(Persist(*loop, [&] { return late->Append(5, "late"); })));
  ExpectTheWholeLog(*late);
  EXPECT_THAT(loop->Run(log->FindDamagedMembers()), ElementsAre(cluster.options().endpoints[0]));
}

// Its database says that it has applied more of Raft's log than it has, so it misses an append.
// Its head stays well formed, and fits all that a node knows which started before that append.
class SkippingEtcd : public DamagedEtcd {
 protected:
  SkippingEtcd() {
    const auto own = Only(0);
    Must(Persist(*loop, [&] { return own->Barrier(); }));
    while (DatabaseOf(0).find("last batch") == std::string::npos) std::this_thread::yield();
    // A client asks first whichever member has last completed an answer.
    EXPECT_EQ(Must(Persist(*loop, [&] { return early->Barrier(); })), 5);
    for (const int member : {1, 2}) {
      cluster.Kill(member);
      Must(Persist(*loop, [&] { return early->Trim({2, kSnapshot}); }));
      cluster.Start(member);
      const auto back = Only(member);
      Must(Persist(*loop, [&] { return back->Barrier(); }));
    }
    cluster.Kill(0);
    const std::string bytes = DatabaseOf(0);
    const std::string key = "consistent_index";
    std::fstream file(cluster.DatabasePath(0), std::ios::in | std::ios::out);
    for (std::size_t at = 0; (at = bytes.find(key, at)) != std::string::npos; ++at) {
      const std::size_t byte = at + key.size() + 6;  // Of eight, and the last is the lowest.
      file.seekp(static_cast<std::streamoff>(byte)).put(static_cast<char>(bytes[byte] ^ 1));
    }
    file.close();
    Must(Persist(*loop, [&] { return log->Append(6, "sixth"); }));
    for (int entry = 0; entry < 256; ++entry) Must(Persist(*loop, [&] { return log->Barrier(); }));
    cluster.Start(0);
    EXPECT_EQ(Must(Persist(*loop, [&] { return own->Barrier(); })), 5);
  }

  const std::unique_ptr<LogStore> early = Open();
};

TEST_F(SkippingEtcd, GivesNoStaleBarrier) {
  EXPECT_EQ(Must(Persist(*loop, [&] { return early->Barrier(); })), 6);
}

TEST_F(SkippingEtcd, AcknowledgesNoAppendThatTheOthersRefuse) {
  EXPECT_FALSE(Must(Persist(*loop, [&] { return early->Append(6, "late"); })));
}

TEST_F(DamagedEtcd, TheChecksumFindsTheOneSoundSnapshot) {
  for (const int member : {0, 1}) Flip(member, "the snapshot");
  ExpectTheWholeLog(*Open());
  Flip(2, "the snapshot");
  EXPECT_EQ(Persist(*loop, [&] { return log->ReadSnapshot(); }).code(), Code::kDataLoss);
}

TEST_F(DamagedEtcd, TwoHeadsThatDoNotFitTheirBatchesDoNotOutvoteTheSoundOne) {
  for (const int member : {0, 1}) Flip(member, kHeadOfFive);
  ExpectTheWholeLog(*log);
  ExpectTheWholeLog(*Open());
  const std::vector<std::string>& names = cluster.options().endpoints;
  EXPECT_THAT(loop->Run(log->FindDamagedMembers()), ElementsAre(names[0], names[1]));
  Must(Persist(*loop, [&] { return log->Append(6, "next"); }));
  EXPECT_THAT(ReadFrom(*Open(), 5), ElementsAre("last batch", "next"));
}

class TwiceDamagedEtcd : public DamagedEtcd, public testing::WithParamInterface<std::string> {};

TEST_P(TwiceDamagedEtcd, ChecksumsDecideBatchByBatch) {
  Flip(0, "third batch");
  Flip(1, GetParam());
  EtcdOptions options = cluster.options();
  options.precedes = [](std::string_view batch, std::string_view /*next*/) {
    return std::ranges::count(kKeptBatches, batch) > 0;
  };
  const auto checked = Must(OpenEtcdLogStore(*loop, options));
  ExpectTheWholeLog(*checked);
  EXPECT_THAT(loop->Run(checked->FindDamagedMembers()),
              testing::Not(testing::Contains(options.endpoints[2])));
}

INSTANTIATE_TEST_SUITE_P(Places, TwiceDamagedEtcd,
                         testing::Values("third batch", "fourth", "last batch"));

TEST_F(DamagedEtcd, OneAgainstOneIsNoAnswer) {
  Flip(0, "last batch");
  cluster.Kill(2);
  Must(Persist(*loop, [&] { return log->Barrier(); }));
  const auto agreed = loop->Run(log->Read(3));
  if (agreed.ok()) {
    EXPECT_THAT(*agreed, ElementsAre(kKeptBatches[0], kKeptBatches[1]));
  } else {
    EXPECT_EQ(agreed.code(), Code::kUnavailable);
  }
  EXPECT_EQ(loop->Run(log->Read(5)).code(), Code::kUnavailable);
  cluster.Start(2);
  ExpectTheWholeLog(*log);
}

}  // namespace
}  // namespace upwell
