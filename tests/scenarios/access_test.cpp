// What each token may do, tried with requests that the shipped client never makes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/limits.h"
#include "client/catalog/snapshots.h"
#include "client/catalog/users.h"
#include "client/write/write.h"
#include "log/state/encoding.h"
#include "scenarios/scenario.h"
#include "sim/cluster/values.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;
using Response = pb::CommitResponse;

// The testbed's own client shows the empty token.
NodeOptions Guarded(int nodes) {
  NodeOptions options = Scenario::Nodes(nodes);
  options.peer_token = "node";
  options.tokens = {{"reader", Access::kRead},
                    {"writer", Access::kWrite},
                    {"", Access::kAdmin},
                    {"node", Access::kNode}};
  return options;
}

void Enrol(Scenario& scenario, const upwell::User& user) {
  ASSERT_EQ(scenario.world.Run(AddUser(scenario.testbed.client, user, user.name)).message(), "");
}

class Tokens : public testing::Test {
 protected:
  template <typename M>
  Result<Reply<typename M::Response>> Call(const std::string& token, const std::string& address,
                                           const typename M::Request& request,
                                           std::vector<Bytes> cells = {}) {
    Caller caller(scenario.world.runtime(), {token});
    return scenario.world.Run(caller.Call<M>(address, request, kNever, std::move(cells)));
  }

  Response Send(const std::string& token, const pb::Change& change) {
    return Call<CommitMethod>(token, scenario.Committer().address, change)->message;
  }

  pb::Change NewChange() {
    pb::Change change;
    SetId({1, ++changes}, &change);
    change.set_began(Call<MapMethod>("", scenario.Committer().address, {})->message.position());
    return change;
  }

  // A write of two chunks, that claims every acknowledgement and has no receipt yet.
  pb::Change NewWrite() {
    pb::Change change = NewChange();
    change.add_parts()->set_array(scenario.array.id);
    Encode(Box{{0, 1}, {0, 2}, {0, 4}}, change.mutable_parts(0)->mutable_box());
    for (int shard = 0; shard < map.shards_size(); ++shard) {
      for (const std::uint64_t member : map.shards(shard).members()) {
        change.add_ack_shards(shard);
        change.add_ack_members(member);
      }
    }
    return change;
  }

  std::string Stage(const pb::Change& change, int node, int ordinal) {
    pb::StageRequest request;
    SetId(IdOf(change), &request);
    request.set_member(map.nodes(node).member());
    pb::StageRequest::Pieces& pieces = *request.add_pieces();
    pieces.set_array(scenario.array.id);
    *pieces.mutable_selection()->mutable_box() = change.parts(0).box();
    pieces.mutable_selection()->add_ordinals(ordinal);
    const Bytes cells = Bytes::Copy(std::string(4 * kValueBytes, 'x'));
    return Call<StageMethod>("writer", map.nodes(node).address(), request, {cells})
        ->message.receipt();
  }

  std::string StageAll(const pb::Change& change) {
    return Stage(change, 0, 0) + Stage(change, 0, 1) + Stage(change, 1, 0) + Stage(change, 1, 1);
  }

  Scenario scenario{Guarded(2)};
  const pb::ClusterMap map = Call<MapMethod>("", scenario.Committer().address, {})->message.map();
  std::uint64_t changes = 0;
};

TEST_F(Tokens, AReaderInACrowdIsDeniedAWriteAndLeftInNoDoubt) {
  User& rank = scenario.AddUser("rank", {.token = "reader"});
  Client& client = *rank.client;
  client.SetCombines(true);
  const std::vector<std::byte> cells(4 * scenario.array.cell_bytes);
  const Transaction write{.writes = {{scenario.array.id, scenario.one_chunk, cells}}};
  const auto commit = [&]() -> Task<Status> {
    co_return (co_await Commit(client, write)).status();
  };
  EXPECT_EQ(scenario.Await(Scenario::Start(rank, commit())).code(), Code::kPermissionDenied);
}

TEST_F(Tokens, OnlyANodeMayCallAsOne) {
  Enrol(scenario, {.name = "ana", .write = {""}, .priority = Priority::kHigh});
  pb::ProposeRequest request;
  request.add_records()->set_checkpoint(true);
  const std::string committer = scenario.Committer().address;
  for (const char* token : {"reader", "writer", "", "ana"}) {
    EXPECT_EQ(Call<ProposeMethod>(token, committer, request).code(), Code::kPermissionDenied);
    EXPECT_EQ(Call<HeartbeatMethod>(token, committer, {}).code(), Code::kPermissionDenied);
  }
  EXPECT_TRUE(Call<ProposeMethod>("node", committer, request).ok());
}

TEST_F(Tokens, AWriterCannotForgeAnAcknowledgement) {
  pb::Change change = NewWrite();
  const std::string three = Stage(change, 0, 0) + Stage(change, 0, 1) + Stage(change, 1, 0);
  const std::string of_another_write = Stage(NewWrite(), 1, 1);
  for (const std::string& receipts : {std::string(), three, three + Stage(change, 1, 0),
                                      three + of_another_write, three + std::string(16, 'x')}) {
    change.set_receipts(receipts);
    EXPECT_EQ(Send("writer", change).code(), Raw(Code::kPermissionDenied));
  }
  change.set_receipts(three + Stage(change, 1, 1));

  pb::Change elsewhere = change;
  elsewhere.mutable_parts(0)->set_box(0, 1);
  elsewhere.mutable_parts(0)->set_box(1, 2);
  EXPECT_EQ(Send("writer", elsewhere).code(), Raw(Code::kPermissionDenied));
  // The horizon frees pieces by when they were staged.
  scenario.world.RunFor(5s);
  pb::Change younger = change;
  younger.set_began(NewChange().began());
  EXPECT_EQ(Send("writer", younger).code(), Raw(Code::kPermissionDenied));

  EXPECT_EQ(Send("writer", change).verdict(), Response::VERDICT_COMMITTED);
}

TEST_F(Tokens, AWriteThatMetTooManyHandoffsIsNotCalledForged) {
  pb::Change change = NewWrite();
  change.clear_ack_shards();
  change.clear_ack_members();
  for (int ack = 0; ack < 65 * map.shards_size(); ++ack) {
    change.add_ack_shards(ack / 65);
    change.add_ack_members(ack % 65 + 1);
  }
  const Response response = Send("writer", change);
  EXPECT_EQ(response.verdict(), Response::VERDICT_TURNED_AWAY);
  EXPECT_EQ(response.code(), Raw(Code::kUnavailable));
}

TEST_F(Tokens, APreparedPartCommitsOnlyForItsUserAndWithItsReceipts) {
  Enrol(scenario, {.name = "ana", .write = {""}});
  pb::Change part = NewWrite();
  const auto commit = [&](const std::string& token) {
    pb::Change change = NewChange();
    change.set_began(part.began());
    *change.add_prepared() = part;
    return static_cast<Code>(Send(token, change).code());
  };
  EXPECT_EQ(commit("writer"), Code::kPermissionDenied);
  part.set_receipts(StageAll(part));
  for (const char* other : {"reader", "ana", ""}) EXPECT_EQ(commit(other), Code::kPermissionDenied);
  EXPECT_EQ(commit("writer"), Code::kOk);
  EXPECT_EQ(commit("writer"), Code::kAlreadyExists);
}

TEST_F(Tokens, ReceiptsForPiecesThatWereGivenUpNeverCount) {
  pb::Change change = NewWrite();
  pb::Change give_up;
  SetId(IdOf(change), &give_up);
  give_up.set_give_up(true);
  EXPECT_EQ(Send("writer", give_up).verdict(), Response::VERDICT_REFUSED);
  scenario.world.RunFor(30s);
  change.set_began(NewChange().began());
  change.set_receipts(StageAll(change));
  for (int second = 0; second < 90; ++second) {
    ASSERT_NE(Send("writer", change).verdict(), Response::VERDICT_COMMITTED);
    scenario.world.RunFor(1s);
  }
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(Tokens, NothingThatAReaderIsRefusedReachesTheLog) {
  Enrol(scenario, {.name = "ana", .read = {""}});
  const SnapshotInfo daily =
      *scenario.world.Run(TakeSnapshot(scenario.testbed.client, {}, "", "daily"));
  User& job = scenario.AddUser("job", {.token = "reader"});
  SnapshotInfo unnamed;
  const auto take = [&]() -> Task<Status> {
    unnamed = *co_await TakeSnapshot(*job.client, {});
    co_return Status();
  };
  ASSERT_TRUE(scenario.Await(Scenario::Start(job, take())).ok());

  std::vector<pb::Change> tries;
  const auto edit = [&] { return tries.emplace_back(NewChange()).add_edits(); };
  for (const SnapshotInfo& snapshot : {daily, unnamed, SnapshotInfo{"missing"}}) {
    pb::Edit::ReleaseSnapshot* release = edit()->mutable_release_snapshot();
    release->set_name(snapshot.name);
    release->set_version(snapshot.version);
    edit()->set_release_snapshot_by_name(snapshot.name);
    edit()->mutable_take_snapshot()->set_name(snapshot.name);
  }
  edit()->set_remove("ocean");
  edit()->set_revoke_user("ana");
  tries.emplace_back(NewChange()).set_give_up(true);
  tries.push_back(NewChange());
  tries.push_back(NewWrite());
  const auto usual = scenario.cluster.log.on_append;
  scenario.cluster.log.on_append = [&](const std::string& bytes) {
    usual(bytes);
    pb::Batch batch;
    batch.ParseFromString(bytes);
    EXPECT_EQ(std::ranges::count_if(batch.records(), &pb::Record::has_change), 0);
  };
  for (pb::Change& change : tries) {
    change.mutable_author()->set_user("admin");
    for (const char* token : {"reader", "ana"}) {
      EXPECT_EQ(Send(token, change).verdict(), Response::VERDICT_TURNED_AWAY);
    }
  }
  scenario.cluster.log.on_append = usual;
  EXPECT_EQ(scenario.Await(Scenario::Start(job, ReleaseSnapshot(*job.client, unnamed))).message(),
            "");
}

TEST_F(Tokens, ADelayedReleaseLeavesALaterSnapshotOfThatNameAlone) {
  Client& admin = scenario.testbed.client;
  const SnapshotInfo first = *scenario.world.Run(TakeSnapshot(admin, {}, "", "daily"));
  User& slow = scenario.AddUser("slow");
  scenario.Hold([](const Message& m) { return m.from == "slow" && m.Calls<CommitMethod>(); });
  const Future<Status> release = Scenario::Start(slow, ReleaseSnapshot(*slow.client, first));
  scenario.AwaitHeld();
  ASSERT_TRUE(scenario.world.Run(ReleaseSnapshot(admin, first)).ok());
  ASSERT_TRUE(scenario.world.Run(TakeSnapshot(admin, {}, "", "daily")).ok());
  scenario.Release();
  EXPECT_EQ(scenario.Await(release).code(), Code::kNotFound);
  EXPECT_TRUE(scenario.world.Run(FindSnapshot(admin, "daily")).ok());
}

TEST_F(Tokens, AWriteThatARevocationOvertakesNeverCommits) {
  Enrol(scenario, {.name = "ana", .write = {"ocean"}});
  User& ana = scenario.AddUser("ana", {.token = "ana"});
  ASSERT_TRUE(scenario.Await(scenario.Write(ana, scenario.whole_step)).ok());
  scenario.Hold([](const Message& m) { return m.from == "ana" && m.Calls<CommitMethod>(); });
  const Future<Status> write = scenario.Write(ana, scenario.whole_step);
  scenario.AwaitHeld();
  ASSERT_TRUE(scenario.world.Run(RevokeUser(scenario.testbed.client, "ana")).ok());
  scenario.Release();
  EXPECT_THAT(scenario.Await(write).message(), HasSubstr("revoked"));
}

TEST_F(Tokens, UsersAreListedThoughTheirRightsFillSeveralMessages) {
  const std::vector<std::string> rights(kMaxRightsPerUser, std::string(kMaxNameBytes, 'x'));
  std::vector<std::string> names;
  for (int i = 0; i < kMaxMessageHeadBytes / (kMaxRightsPerUser * kMaxNameBytes) + 1; ++i)
    Enrol(scenario, {.name = names.emplace_back(fmt::format("u{:03}", i)), .read = rights});
  const auto users = scenario.world.Run(ListUsers(scenario.testbed.client));
  ASSERT_EQ(users.status().message(), "");
  EXPECT_TRUE(std::ranges::equal(*users, names, {}, &upwell::User::name));
}

TEST_F(Tokens, AConditionOnAGuessedIdTellsNoName) {
  Enrol(scenario, {.name = "ana", .write = {"scratch"}});
  for (const bool as_rank : {false, true}) {
    pb::Change change = NewChange();
    change.add_edits()->mutable_expect_shape()->set_array(scenario.array.id);
    if (as_rank) change.mutable_share()->set_ranks(1);
    ASSERT_THAT(Send("writer", change).message(), HasSubstr("'ocean'"));
    SetId({2, ++changes}, &change);
    if (as_rank) SetId({3, changes}, change.mutable_share());
    const Response response = Send("ana", change);
    EXPECT_EQ(response.code(), Raw(Code::kPermissionDenied));
    EXPECT_THAT(response.message(), testing::Not(HasSubstr("ocean")));
  }
}

TEST_F(Tokens, ARenameOpensNoEarlierSnapshot) {
  Enrol(scenario, {.name = "ana", .read = {"public"}});
  const std::string owner = scenario.Keepers().front()->address;
  Client& admin = scenario.testbed.client;
  ASSERT_TRUE(scenario.world.Run(TakeSnapshot(admin, ArrayId{}, {}, "before")).ok());
  const Transaction rename{.edits = {edit::Rename{"ocean", "public/sst"}}};
  ASSERT_TRUE(scenario.world.Run(Commit(admin, rename)).ok());

  pb::DescribeRequest request;
  request.set_snapshot("before");
  EXPECT_EQ(Call<DescribeMethod>("reader", owner, request)->message.catalog().arrays_size(), 1);
  EXPECT_EQ(Call<DescribeMethod>("ana", owner, request)->message.catalog().arrays_size(), 0);
  pb::ReadRequest read;
  read.set_array(scenario.array.id);
  Encode(scenario.one_chunk, read.add_selections()->mutable_box());
  read.mutable_selections(0)->add_ordinals(0);
  EXPECT_EQ(Call<ReadMethod>("ana", owner, read).status().message(), "");
  read.set_snapshot("before");
  EXPECT_EQ(Call<ReadMethod>("ana", owner, read).code(), Code::kPermissionDenied);
}

// The node has the cells and the user's connection, and does not hear of the revocation.
TEST(Revocation, HoldsOnANodeThatIsCutOffFromTheLog) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario(Guarded(3), seed);
    Enrol(scenario, {.name = "ana", .read = {"ocean"}});
    Machine& deaf = scenario.cluster.machines[(scenario.Committer().index + 1) % 3];
    Caller ana(scenario.world.runtime(), {"ana"});
    pb::AwaitStepRequest request;
    request.set_array(scenario.array.id);
    const auto ask = [&] {
      return scenario.world.Run(ana.Call<AwaitStepMethod>(deaf.address, request, kNever)).code();
    };
    pb::HintRequest hint;
    const auto is_heard = [&] {
      return scenario.world.Run(ana.Call<HintMethod>(deaf.address, hint, kNever)).ok();
    };
    ASSERT_EQ(ask(), Code::kOk);
    const auto gets_status = [&] {
      return scenario.world.Run(ana.Call<StatusMethod>(deaf.address, {}, kNever)).ok();
    };
    ASSERT_TRUE(is_heard());
    ASSERT_TRUE(gets_status());
    for (const Machine& other : scenario.cluster.machines) {
      if (&other != &deaf) scenario.world.network().Cut(other.host, deaf.host);
    }
    scenario.world.network().Cut(deaf.host, SimLogStore::kHost);
    ASSERT_TRUE(scenario.world.Run(RevokeUser(scenario.testbed.client, "ana")).ok());
    EXPECT_FALSE(is_heard()) << seed;
    EXPECT_FALSE(gets_status()) << seed;
    EXPECT_NE(ask(), Code::kOk) << seed;
  }
}

TEST(Flood, OnlyTheClientThatFloodsTheLogIsSlowed) {
  NodeOptions options = Guarded(3);
  options.limits.log_bytes = 16 * kMiB;
  Scenario scenario(options);
  const auto annotate = [&](User& user, std::size_t bytes) -> Task<Status> {
    const Transaction edit{
        .edits = {edit::SetAttributes{.array = scenario.array.id,
                                      .set = {{"history", '"' + std::string(bytes, 'x') + '"'}}}}};
    co_return (co_await Commit(*user.client, edit)).status();
  };
  int flooded = 0;
  const auto flood = [&](User& user) -> Task<> {
    for (;;) flooded += (co_await annotate(user, 400 * kKiB)).ok() ? 1 : 0;
  };
  for (const char* name : {"flood-1", "flood-2", "flood-3"}) {
    User& flooder = scenario.AddUser(name, {.token = "writer", .name = name});
    flooder.process.Spawn(flood(flooder));
  }
  User& model = scenario.AddUser("model", {.timeout = 1s, .token = "writer", .name = "model"});
  for (int step = 0; step < 40; ++step) {
    scenario.world.RunFor(5s);
    ASSERT_EQ(scenario.Await(scenario.Write(model, scenario.whole_step)).message(), "");
    ASSERT_EQ(scenario.Await(Scenario::Start(model, annotate(model, 100))).message(), "");
  }
  EXPECT_GT(flooded, 30);
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
