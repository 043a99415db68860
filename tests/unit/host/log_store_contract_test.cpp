// What every `LogStore` must do, and what the one on etcd must survive.
#include <csignal>

#include "base/units.h"
#include "sim/runtime/log_store.h"
#include "unit/host/contract.h"
#include "unit/host/etcd_cluster.h"

namespace upwell {

struct SimulatedLog : Simulated {
  sim::SimLogStore simulated{world};
  LogStore* log = &simulated;
};

struct EtcdLog : Real {
  EtcdCluster cluster{*loop, 1, false};
  std::unique_ptr<LogStore> log = Must(OpenEtcdLogStore(*loop, cluster.options()));
};

namespace {

using testing::ElementsAre;
using testing::FieldsAre;

std::string Text(std::size_t size, std::uint64_t seed) {
  return std::string(Pattern(size, seed).text());
}

template <typename Implementation>
using LogStoreContract = Contract<Implementation>;
using LogStores = testing::Types<SimulatedLog, EtcdLog>;
TYPED_TEST_SUITE(LogStoreContract, LogStores);

TYPED_TEST(LogStoreContract, AppendsOnlyAtTheEnd) {
  LogStore& log = *this->on.log;
  EXPECT_EQ(this->Do(log.Barrier()), 0);
  EXPECT_THAT(this->Do(log.ReadSnapshot()), FieldsAre(0, ""));
  EXPECT_FALSE(this->Do(log.Append(2, "early")));
  EXPECT_TRUE(this->Do(log.Append(1, "one")));
  EXPECT_FALSE(this->Do(log.Append(1, "rival")));
  EXPECT_FALSE(this->Do(log.Append(3, "early")));
  EXPECT_TRUE(this->Do(log.Append(2, "")));
  EXPECT_EQ(this->Do(log.Barrier()), 2);
  EXPECT_THAT(this->Do(log.Read(1)), ElementsAre("one", ""));
  EXPECT_THAT(this->Do(log.Read(3)), ElementsAre());
}

TYPED_TEST(LogStoreContract, OneOfManyRivalsWins) {
  std::vector<Task<Result<bool>>> rivals;
  for (int i = 0; i < 16; ++i) rivals.push_back(this->on.log->Append(1, std::to_string(i)));
  std::vector<std::string> winners;
  for (int i = 0; const Result<bool>& won : this->Await(WhenAll(std::move(rivals)))) {
    if (Must(won)) winners.push_back(std::to_string(i));
    ++i;
  }
  EXPECT_EQ(winners.size(), 1);
  EXPECT_EQ(this->Do(this->on.log->Read(1)), winners);
}

TYPED_TEST(LogStoreContract, ReadsBatchesOfAnySizeInOrder) {
  LogStore& log = *this->on.log;
  std::vector<std::string> written;
  for (const std::int64_t size : {9L, kMiB * 5 / 4, 9L, 64 * kKiB, 64 * kKiB, 64 * kKiB, 9L, 9L}) {
    written.push_back(Text(size, written.size()));
    ASSERT_TRUE(this->Do(log.Append(written.size(), written.back())));
  }
  std::vector<std::string> read;
  while (read.size() < written.size()) {
    const auto more = this->Do(log.Read(read.size() + 1));
    ASSERT_FALSE(more.empty());
    read.insert(read.end(), more.begin(), more.end());
  }
  EXPECT_TRUE(read == written);
}

TYPED_TEST(LogStoreContract, TheLatestSnapshotStandsForTrimmedBatches) {
  LogStore& log = *this->on.log;
  for (int number = 1; number <= 4; ++number) this->Do(log.Append(number, std::to_string(number)));
  const std::string large = Text(5 * kMiB + 1, 1);
  this->Do(log.Trim({1, "first"}));
  this->Do(log.Trim({3, large}));
  this->Do(log.Trim({2, "late"}));
  const LogSnapshot snapshot = this->Do(log.ReadSnapshot());
  EXPECT_EQ(snapshot.last_batch, 3);
  EXPECT_TRUE(snapshot.state == large);
  EXPECT_EQ(this->Await(log.Read(3)).code(), Code::kTrimmed);
  EXPECT_THAT(this->Do(log.Read(4)), ElementsAre("4"));
  EXPECT_EQ(this->Do(log.Barrier()), 4);
}

TYPED_TEST(LogStoreContract, ASnapshotRestoresAnEmptyLog) {
  LogStore& log = *this->on.log;
  this->Do(log.Trim({70, ""}));
  EXPECT_THAT(this->Do(log.ReadSnapshot()), FieldsAre(70, ""));
  EXPECT_EQ(this->Do(log.Barrier()), 70);
  EXPECT_FALSE(this->Do(log.Append(1, "restart")));
  EXPECT_TRUE(this->Do(log.Append(71, "next")));
}

TEST(EtcdLogStore, ATrimLeavesALogThatHasGoneBackAlone) {
  const TestLoop loop;
  EtcdCluster cluster(*loop, 1, true);
  const auto log = Must(OpenEtcdLogStore(*loop, cluster.options()));
  Must(Persist(*loop, [&] { return log->Append(1, "first"); }));
  Must(Persist(*loop, [&] { return log->Trim({2, "later"}); }));
  EXPECT_EQ(Must(Persist(*loop, [&] { return log->ReadSnapshot(); })).last_batch, 0);
  EXPECT_THAT(Must(Persist(*loop, [&] { return log->Read(1); })), ElementsAre("first"));
}

TEST(EtcdLogStore, LosesNothingAsEachMemberIsPausedAndKilled) {
  const TestLoop loop;
  EtcdCluster cluster(*loop, 3, true);
  const auto log = Must(OpenEtcdLogStore(*loop, cluster.options()));
  std::vector<std::string> written;
  auto append = [&] {
    written.push_back(Text(100, written.size()));
    Must(Persist(*loop, [&] { return log->Append(written.size(), written.back()); }));
    EXPECT_EQ(Must(Persist(*loop, [&] { return log->Barrier(); })), written.size());
  };
  for (int member = 0; member < 3; ++member) {
    cluster.Signal(member, SIGSTOP);
    append();
    cluster.Kill(member);
    append();
    cluster.Start(member);
    append();
  }
  EXPECT_EQ(Must(Persist(*loop, [&] { return log->Read(1); })), written);
}

TEST(EtcdLogStore, MovesTheLeaderOnlyOffThisMachineAndLosesNothing) {
  const TestLoop loop;
  const EtcdCluster cluster(*loop, 3, true);
  const auto move_from = [&](std::vector<std::size_t> members) {
    EtcdOptions options = cluster.options();
    options.on_this_machine = std::move(members);
    const auto log = Must(OpenEtcdLogStore(*loop, options));
    return Must(Persist(*loop, [&] { return log->MoveLeaderAway(); }));
  };
  const auto log = Must(OpenEtcdLogStore(*loop, cluster.options()));
  Must(Persist(*loop, [&] { return log->Append(1, "before"); }));
  EXPECT_FALSE(move_from({}));
  EXPECT_FALSE(move_from({0, 1, 2}));
  move_from({1, 2});
  Must(Persist(*loop, [&] { return log->Barrier(); }));
  EXPECT_FALSE(move_from({1, 2}));
  EXPECT_TRUE(move_from({0}));
  EXPECT_FALSE(move_from({0}));
  Must(Persist(*loop, [&] { return log->Append(2, "after"); }));
  EXPECT_THAT(Must(Persist(*loop, [&] { return log->Read(1); })), ElementsAre("before", "after"));
}

TEST(EtcdLogStore, RefusesTheNodesOfAnotherCluster) {
  const TestLoop loop;
  const EtcdCluster cluster(*loop, 1, true);
  const ScratchDirectory scratch;
  Must(GenerateCredentials(scratch / "other", {}));
  EtcdOptions options = cluster.options();
  const TlsFiles other = Must(LoadCredentials(scratch / "other/node")).etcd.value();
  options.tls = {options.tls->authority, other.certificate, other.key};
  EXPECT_EQ(loop->Run(Must(OpenEtcdLogStore(*loop, options))->Barrier()).code(),
            Code::kUnavailable);
}

TEST(EtcdLogStore, AFullEtcdIsNamedAndLosesNothing) {
  setenv("ETCD_QUOTA_BACKEND_BYTES", "4000000", 1);
  EtcdLog on;
  unsetenv("ETCD_QUOTA_BACKEND_BYTES");
  std::uint64_t stored = 0;
  Result<bool> appended = true;
  while (stored < 100 && (appended = on.Run(on.log->Append(stored + 1, Text(kMiB, 1)))).ok()) {
    ++stored;
  }
  EXPECT_EQ(appended.code(), Code::kUnavailable);
  EXPECT_THAT(appended.status().message(), testing::HasSubstr("etcd is full"));

  // The remedy of docs/recovery.md.
  on.cluster.Kill(0);
  on.cluster.Start(0);
  // The append that raises the alarm may take effect, although it fails.
  const std::uint64_t end = Must(Persist(*on.loop, [&] { return on.log->Barrier(); }));
  EXPECT_THAT(end, testing::AnyOf(stored, stored + 1));
  const std::string disarm =
      "etcdctl alarm disarm >/dev/null --endpoints " + on.cluster.options().endpoints.front();
  ASSERT_EQ(std::system(disarm.c_str()), 0);
  Must(Persist(*on.loop, [&] { return on.log->Append(end + 1, "next"); }));
  EXPECT_THAT(Must(on.Run(on.log->Read(end + 1))), ElementsAre("next"));
}

TEST(EtcdLogStore, PrefixesKeepLogsApart) {
  EtcdLog on;
  EtcdOptions options = on.cluster.options();
  options.prefix = "other/";
  EXPECT_TRUE(Must(on.Run(on.log->Append(1, "ours"))));
  EXPECT_EQ(Must(on.Run(Must(OpenEtcdLogStore(*on.loop, options))->Barrier())), 0);
}

}  // namespace
}  // namespace upwell
