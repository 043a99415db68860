#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/log/test_log.h"

namespace upwell {
namespace {

class MachineTest : public ::testing::Test, public TestLog {
 protected:
  MachineTest() : TestLog(1) {
    Serve(0, first);
    Serve(0, second);
  }

  pb::Record Write(Range steps, std::initializer_list<MemberId> acks) {
    pb::Record record = NewChange();
    pb::Part* part = record.mutable_change()->add_parts();
    part->set_array(Raw(array));
    Encode(Box{steps}, part->mutable_box());
    for (const MemberId member : acks) {
      record.mutable_change()->add_ack_shards(0);
      record.mutable_change()->add_ack_members(Raw(member));
    }
    return record;
  }

  static void AddResize(pb::Record& record, ArrayId id, std::int64_t length) {
    auto* resize = record.mutable_change()->add_edits()->mutable_resize();
    resize->set_array(Raw(id));
    resize->add_shape(length);
  }

  Version Checkpoint() {
    pb::Record record;
    record.set_checkpoint(true);
    Accept(record);
    return state().version;
  }

  static pb::Record Root(Version builds_on, Version through) {
    pb::Record record;
    record.mutable_archived()->set_builds_on(Raw(builds_on));
    record.mutable_archived()->set_through(Raw(through));
    record.mutable_archived()->set_root("root");
    return record;
  }

  MemberId first = Register(1);
  MemberId second = Register(2);
  ArrayId array = Create("g/a", 10);
};

TEST_F(MachineTest, AWriteNeedsEveryMemberOfTodaysWriteSet) {
  EXPECT_EQ(Append(Write({0, 1}, {first})).code(), Code::kOutdated);
  Accept(Write({0, 1}, {first, second}));
  const MemberId third = Register(3);
  Accept(Move(0, third, pb::ROLE_JOINING));
  EXPECT_EQ(Append(Write({0, 1}, {first, second})).code(), Code::kOutdated);
  Accept(Write({0, 1}, {first, second, third}));
  EXPECT_EQ(machine.unarchived().size(), 2);
}

TEST_F(MachineTest, AcknowledgementsThatTheCommitterCheckedCountOnlyUntilAMemberJoins) {
  const auto checked_at = [this](Version position) {
    pb::Record record = Write({0, 1}, {});
    record.mutable_change()->set_acks_checked_at(Raw(position));
    return record;
  };
  const Version before = state().version;
  const MemberId third = Register(3);
  Accept(checked_at(before));
  Accept(Move(0, third, pb::ROLE_JOINING));
  EXPECT_EQ(Append(checked_at(before)).code(), Code::kOutdated);
  Accept(checked_at(state().version));
}

TEST_F(MachineTest, ARestartedNodeDoesNotCountTwice) {
  pb::Record expel;
  expel.set_expel(Raw(second));
  Accept(expel);
  const MemberId again = Register(1);
  Accept(Move(0, again, pb::ROLE_JOINING));
  EXPECT_EQ(Append(Write({0, 1}, {first, second, again})).code(), Code::kOutdated);
}

TEST_F(MachineTest, ALateReportCannotAnswerALaterRecord) {
  const MemberId third = Register(3);
  Accept(Move(0, third, pb::ROLE_JOINING));
  const Version joined = state().version;
  Accept(Move(0, third, pb::ROLE_LEAVING, joined));
  Accept(Move(0, third, pb::ROLE_LEFT, state().version));
  Accept(Move(0, third, pb::ROLE_JOINING));
  EXPECT_EQ(Append(Move(0, third, pb::ROLE_SERVING, joined)).code(), Code::kOutdated);
}

TEST_F(MachineTest, TheHorizonBarsOlderChangesAndOnlyFinalOutcomesAreKept) {
  const pb::Record late = Write({0, 1}, {first, second});
  const pb::Record refused = Write({0, 11}, {first, second});
  const pb::Record unstaged = Write({0, 1}, {first});
  EXPECT_EQ(Append(refused).code(), Code::kOutOfRange);
  EXPECT_EQ(Append(unstaged).code(), Code::kOutdated);
  EXPECT_EQ(machine.Decided(IdOf(refused.change())).value_or(Outcome{}).status.code(),
            Code::kOutOfRange);
  EXPECT_FALSE(machine.Decided(IdOf(unstaged.change())));
  pb::Record horizon;
  horizon.set_horizon(Raw(state().version));
  Accept(horizon);
  EXPECT_EQ(Append(late).code(), Code::kOutdated);
  EXPECT_FALSE(machine.Decided(IdOf(refused.change())));
}

TEST_F(MachineTest, AGroupGrowsTogetherOrNotAtAll) {
  const ArrayId other = Create("g/b", 10);
  pb::Record alone = Write({10, 11}, {first, second});
  AddResize(alone, array, 11);
  EXPECT_EQ(Append(alone).code(), Code::kInvalidArgument);
  EXPECT_EQ(state().catalog->Find(array)->spec.shape[0], 10);
  EXPECT_EQ(machine.unarchived().size(), 0);
  pb::Record together = Write({10, 11}, {first, second});
  AddResize(together, array, 11);
  AddResize(together, other, 11);
  Accept(together);
  EXPECT_EQ(state().catalog->Find(other)->spec.shape[0], 11);
}

TEST_F(MachineTest, AtLevel1ReadersSnapshotsCannotCrowdOutAWriter) {
  LogState old = state();
  old.level = Level::kRelease01;
  machine.Restore(old);
  pb::Record annotate = NewChange();
  auto* attributes = annotate.mutable_change()->add_edits()->mutable_set_attributes();
  attributes->set_array(Raw(array));
  Encode(Attributes{{"history", std::string(400'000, 'x')}}, attributes->mutable_set());
  Accept(annotate);
  Status status;
  for (int taken = 0; status.ok() && taken < 100; ++taken) {
    pb::Record take = NewChange();
    take.mutable_change()->add_edits()->mutable_take_snapshot()->set_name(std::to_string(taken));
    status = Append(take);
  }
  EXPECT_EQ(status.code(), Code::kLimitExceeded);
  pb::Record rewrite = NewChange();
  *rewrite.mutable_change()->mutable_edits() = annotate.change().edits();
  rewrite.mutable_change()
      ->mutable_edits(0)
      ->mutable_set_attributes()
      ->mutable_set(0)
      ->mutable_value()
      ->append(100'000, 'y');
  Accept(rewrite);
}

TEST_F(MachineTest, ASmallChangeCannotCopyTheCatalogWithoutEnd) {
  pb::Record many = NewChange();
  for (int i = 0; i < 5'000; ++i) AddCreate(many, "g/" + std::to_string(i), 10);
  Accept(many);
  pb::Record snapshots = NewChange();
  pb::Record renames = NewChange();
  for (int i = 0; i < 50'000; ++i) {
    snapshots.mutable_change()->add_edits()->mutable_take_snapshot()->set_name(std::to_string(i));
    auto* rename = renames.mutable_change()->add_edits()->mutable_rename();
    rename->set_from(i % 2 == 0 ? "g" : "h");
    rename->set_to(i % 2 == 0 ? "h" : "g");
  }
  EXPECT_EQ(Append(snapshots).code(), Code::kLimitExceeded);
  EXPECT_EQ(Append(renames).code(), Code::kLimitExceeded);
}

TEST(Renames, OfVeryLargeGroupsAreRefusedFromLevel7) {
  for (const Level level : {Level::kRelease06, Level::kRelease07}) {
    TestLog log(1, level);
    pb::Record many = log.NewChange();
    for (int i = 0; i < 10'000; ++i) TestLog::AddCreate(many, "g/part/" + std::to_string(i), 1);
    log.Accept(many);
    const auto rename = [&log](const std::string& from, const std::string& to) {
      pb::Record record = log.NewChange();
      auto& edit = *record.mutable_change()->add_edits()->mutable_rename();
      edit.set_from(from);
      edit.set_to(to);
      return log.Append(record).code();
    };
    if (level == Level::kRelease06) {
      EXPECT_EQ(rename("g", "h"), Code::kOk);
      continue;
    }
    EXPECT_EQ(rename("g", "h"), Code::kLimitExceeded);
    EXPECT_EQ(rename("g/part", ".staging/1:h/data/part"), Code::kOk);
    EXPECT_EQ(rename(".staging/1:h/data", "h"), Code::kOk);
  }
}

TEST_F(MachineTest, DropsWorkInAFullCatalogButCannotGrowItWithoutEnd) {
  constexpr int kArrays = 400;
  constexpr int kDropsAtOnce = 50;
  std::vector<ArrayId> arrays(kArrays);
  for (int i = 0; i < kArrays; ++i) arrays[i] = Create(std::to_string(i), 1'000);
  for (std::size_t bytes = 500'000, groups = 0; bytes > 0;) {
    pb::Record fill = NewChange();
    pb::Group* group = fill.mutable_change()->add_edits()->mutable_create_group();
    group->set_name("filler" + std::to_string(groups++));
    Encode(Attributes{{"text", std::string(bytes, 'x')}}, group->mutable_attributes());
    if (!Append(fill).ok()) bytes /= 2;
  }
  const auto drop_from_all = [&](std::int64_t first_run) {
    pb::Record record = NewChange();
    for (int i = 0; i < kArrays * kDropsAtOnce; ++i) {
      auto* steps = record.mutable_change()->add_edits()->mutable_drop();
      steps->set_array(Raw(arrays[i % kArrays]));
      steps->set_start(2 * (first_run + i / kArrays));
      steps->set_stop(steps->start() + 1);
    }
    return Append(record);
  };
  for (const int first_run : {0, 50, 100}) EXPECT_TRUE(drop_from_all(first_run).ok());
  EXPECT_THAT(drop_from_all(150).message(), testing::HasSubstr("delete arrays or snapshots"));
}

TEST_F(MachineTest, ARefusalDoesNotKeepAHugeName) {
  pb::Record release = NewChange();
  release.mutable_change()->add_edits()->set_release_snapshot_by_name(std::string(900'000, 'x'));
  EXPECT_LT(Append(release).message().size(), 2'000);
}

TEST_F(MachineTest, AReaderCannotReleaseASnapshotThatBecameLastingOnTheWay) {
  pb::Record release = NewChange();
  release.mutable_change()->set_by_reader(true);
  release.mutable_change()->add_edits()->set_release_snapshot_by_name("daily");
  pb::Record take = NewChange();
  auto* snapshot = take.mutable_change()->add_edits()->mutable_take_snapshot();
  snapshot->set_name("daily");
  snapshot->set_lasting(true);
  Accept(take);
  EXPECT_EQ(Append(release).code(), Code::kPermissionDenied);
  EXPECT_TRUE(state().catalog->snapshots.contains("daily"));
}

TEST_F(MachineTest, ANodeAfterTheHighestNumberGetsAFreeOne) {
  pb::Record record;
  record.mutable_register_member()->set_node(UINT32_MAX);
  Accept(record);
  record.mutable_register_member()->set_node(0);
  record.mutable_register_member()->set_address("new:1");
  Accept(record);
  EXPECT_EQ(state().AddressOf(NodeId{3}), "new:1");
}

TEST_F(MachineTest, AnUnarchivedCommitDoesNotKeepItsArraysOldAttributes) {
  Accept(Write({0, 1}, {first, second}));
  const std::weak_ptr<const ArrayEntry> before = state().catalog->Find(array);
  pb::Record append = Write({10, 11}, {first, second});
  AddResize(append, array, 11);
  Accept(append);
  EXPECT_TRUE(before.expired());
  std::vector<std::int64_t> lengths;
  machine.unarchived().ForEach(
      [&](const CommittedWrite& write) { lengths.push_back(write.parts[0].array->shape[0]); });
  EXPECT_THAT(lengths, testing::ElementsAre(10, 11));
}

TEST_F(MachineTest, AReusedNameIsANewArray) {
  pb::Record replace = NewChange();
  replace.mutable_change()->add_edits()->set_remove("g");
  AddCreate(replace, "g/a", 10);
  Accept(replace);
  EXPECT_NE(state().catalog->names.at("g/a"), array);
  EXPECT_EQ(Append(Write({0, 1}, {first, second})).code(), Code::kNotFound);
}

TEST_F(MachineTest, OnlyARootThatBuildsOnThePresentOneIsAccepted) {
  Accept(Write({0, 1}, {first, second}));
  const Version checkpoint = Checkpoint();
  EXPECT_EQ(machine.ShardsBehindCheckpoint(), 1);
  Accept(Root({}, checkpoint));
  EXPECT_EQ(machine.ShardsBehindCheckpoint(), 0);
  EXPECT_EQ(Append(Root({}, checkpoint)).code(), Code::kOutdated);
  Checkpoint();
  EXPECT_EQ(machine.unarchived().size(), 0);
}

TEST_F(MachineTest, ARestoredStateFollowsTheSameLog) {
  Accept(Write({0, 1}, {first, second}));
  const Version checkpoint = Checkpoint();
  LogMachine restored;
  restored.Restore(*Decode(Encode(machine.checkpoint())));
  for (const pb::Record& record : {Root({}, checkpoint), Write({2, 9, 3}, {first, second})}) {
    EXPECT_TRUE(restored.Apply(BatchOf(record), [](const AppliedRecord&) {}).ok());
    Accept(record);
  }
  EXPECT_EQ(Encode(restored.state()).SerializeAsString(), Encode(state()).SerializeAsString());
}

TEST_F(MachineTest, ABatchOutOfTheChainChangesNothing) {
  const std::string early = BatchOf(Write({0, 1}, {first, second}));
  const Version version = Checkpoint();
  EXPECT_EQ(machine.Apply(early, {}).code(), Code::kDataLoss);
  EXPECT_EQ(machine.Apply("\xff\xff", {}).code(), Code::kDataLoss);
  EXPECT_EQ(state().version, version);
}

TEST_F(MachineTest, ARecordThatDoesNotParseStopsTheLogBeforeItsBatch) {
  const std::string good = BatchOf(Write({0, 1}, {first, second}));
  pb::UnparsedBatch bad;
  ASSERT_TRUE(bad.ParseFromString(good));
  bad.add_records("\xff\xff");
  const std::uint64_t last = state().last_batch;
  EXPECT_EQ(machine.Apply(bad.SerializeAsString(), [](const AppliedRecord&) {}).code(),
            Code::kDataLoss);
  EXPECT_EQ(state().last_batch, last);
  EXPECT_EQ(machine.Apply(BatchOf(NewChange()), {}).code(), Code::kDataLoss);
}

TEST_F(MachineTest, UnarchivedCommitsComeBackAsTheyWereApplied) {
  const ArrayId other = Create("b", 1'000'000);
  pb::Batch batch;
  batch.set_format(Raw(state().level));
  batch.set_previous_checksum(state().last_checksum);
  pb::Change& two_parts =
      *(*batch.add_records() = Write({1, 9, 2}, {first, second})).mutable_change();
  two_parts.add_parts()->set_array(Raw(other));
  Encode(Box{{999'000, 999'999, 7}}, two_parts.mutable_parts(1)->mutable_box());
  batch.add_records();
  *batch.add_records() = Write({3, 4}, {first, second});
  const auto describe = [](const CommittedWrite& write) {
    std::string text = fmt::format("{} {}", Raw(write.version), write.shards.size());
    for (const auto& [array, box, id, number] : write.parts)
      text +=
          fmt::format(" {} {} {} {} {}", Raw(array->id()), ToString(box), id.high, id.low, number);
    return text;
  };
  std::vector<std::string> applied;
  std::vector<int> parts;
  ASSERT_TRUE(machine
                  .Apply(batch.SerializeAsString(),
                         [&](const AppliedRecord& record) {
                           if (record.write != nullptr) applied.push_back(describe(*record.write));
                           parts.push_back(record.record.change().parts_size());
                         })
                  .ok());
  EXPECT_THAT(parts, testing::ElementsAre(2, 0, 1));
  std::vector<std::string> kept;
  machine.unarchived().ForEach(
      [&](const CommittedWrite& write) { kept.push_back(describe(write)); });
  EXPECT_EQ(kept.size(), 2);
  EXPECT_EQ(kept, applied);
}

}  // namespace
}  // namespace upwell
