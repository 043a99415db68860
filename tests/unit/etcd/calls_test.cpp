// Our declarations of etcd's messages, against real members.
#include "etcd/calls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "base/units.h"
#include "unit/host/etcd_cluster.h"

namespace upwell {
namespace {

struct RealEtcd {
  explicit RealEtcd(int size) : cluster(*loop, size, /*tls=*/true) {}

  EtcdCalls Ask(const std::vector<int>& members, Duration timeout = 60s) const {
    std::vector<std::string> addresses;
    for (const int member : members) addresses.push_back(cluster.options().endpoints[member]);
    return {addresses, *cluster.options().tls, timeout};
  }

  TestLoop loop;
  EtcdCluster cluster;
};

// An election may come at any time.
bool Eventually(const std::function<bool()>& holds) {
  for (const auto end = std::chrono::steady_clock::now() + 120s; !holds();) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

TEST(EtcdCalls, StatusAndHashFollowTheWrites) {
  const RealEtcd real(1);
  const EtcdCalls calls = real.Ask({0});
  Must(calls.Put("key", "two\nlines\n"));
  EXPECT_EQ(Must(calls.Get("key")), "two\nlines\n");
  const etcd::MemberStatus before = Must(calls.Statuses()).front();
  const etcd::KeyHash hash = Must(calls.Hashes()).front();
  EXPECT_THAT(before.version(), testing::StartsWith("3."));
  EXPECT_EQ(before.leader(), before.header().member());
  EXPECT_EQ(hash.header().revision(), before.header().revision());

  Must(calls.Erase("key"));
  EXPECT_EQ(Must(calls.Get("key")), "");
  const etcd::MemberStatus after = Must(calls.Statuses()).front();
  EXPECT_GT(after.term(), 0);
  EXPECT_EQ(after.term(), before.term());
  EXPECT_EQ(after.header().revision(), before.header().revision() + 1);
  EXPECT_TRUE(Eventually([&] {
    const etcd::MemberStatus now = Must(calls.Statuses()).front();
    return now.applied_index() > before.committed_index() &&
           now.applied_index() == now.committed_index();
  }));
  EXPECT_NE(Must(calls.Hashes()).front().hash(), hash.hash());
  EXPECT_EQ(Must(calls.Hashes(hash.header().revision())).front().hash(), hash.hash());
  EXPECT_EQ(calls.Hashes(after.header().revision() + 1).code(), Code::kUnavailable);
}

TEST(EtcdCalls, ALearnerIsAddedAndRemovedButNotPromotedBeforeItRuns) {
  const RealEtcd real(1);
  const EtcdCalls calls = real.Ask({0});
  const ReservedPort port;
  Must(calls.AddLearner("https://" + port.address()));
  const etcd::MemberList list = Must(calls.ListMembers());
  ASSERT_EQ(list.members_size(), 2);
  const bool is_first = list.members(0).is_learner();
  const etcd::MemberList::Member& learner = list.members(is_first ? 0 : 1);
  EXPECT_TRUE(learner.is_learner());
  EXPECT_EQ(learner.name(), "");
  EXPECT_THAT(learner.peer_urls(), testing::ElementsAre("https://" + port.address()));
  EXPECT_EQ(list.members(is_first ? 1 : 0).name(), "m0");
  EXPECT_THAT(calls.Promote(learner.id()).message(), testing::HasSubstr("in sync with leader"));
  Must(calls.Remove(learner.id()));
  EXPECT_EQ(Must(calls.ListMembers()).members_size(), 1);
}

TEST(EtcdCalls, AFullEtcdSaysSoAndStillErases) {
  setenv("ETCD_QUOTA_BACKEND_BYTES", "4000000", 1);
  const RealEtcd real(1);
  unsetenv("ETCD_QUOTA_BACKEND_BYTES");
  const EtcdCalls calls = real.Ask({0});
  EXPECT_FALSE(Must(calls.IsFull()));
  ASSERT_TRUE(Eventually([&] { return !calls.Put("key", std::string(kMiB, 'x')).ok(); }));
  EXPECT_TRUE(Eventually([&] { return Must(calls.IsFull()); }));
  EXPECT_TRUE(calls.Erase("missing").ok());
  EXPECT_TRUE(Must(calls.IsFull()));
}

TEST(EtcdCalls, TheLeadMovesAndAPausedMemberIsPassedOver) {
  RealEtcd real(3);
  const EtcdCalls all = real.Ask({0, 1, 2}, 5s);
  for (const int member : {1, 2}) {
    const std::uint64_t id = Must(real.Ask({member}).Statuses()).front().header().member();
    EXPECT_TRUE(Eventually([&] {
      return all.MoveLeader(id).ok() && Must(real.Ask({member}).Statuses()).front().leader() == id;
    }));
  }
  real.cluster.Signal(0, SIGSTOP);
  EXPECT_TRUE(Eventually([&] { return all.Put("key", "value").ok(); }));
  EXPECT_EQ(real.Ask({0, 1, 2}, 200ms).Statuses().code(), Code::kUnavailable);
}

}  // namespace
}  // namespace upwell
