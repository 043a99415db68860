#include "log/references.h"

#include "log/windows.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

class References : public testing::Test, public TestLog {
 protected:
  References() : TestLog(1) {}

  void GoBackToLevel3() {
    LogState old = state();
    old.level = Level::kRelease03;
    machine.Restore(old);
  }

  std::uint64_t IdOfGroup(const std::string& name) const {
    return GroupIdIn(*state().catalog->groups.at(name));
  }

  template <typename Fill>
  Status Commit(Fill fill) {
    pb::Record record = NewChange();
    fill(*record.mutable_change()->add_edits());
    return Append(record);
  }

  Status Remove(const std::string& name) {
    return Commit([&](pb::Edit& edit) { edit.set_remove(name); });
  }

  Status Set(const std::string& group, const Attributes& attributes) {
    return Commit([&](pb::Edit& edit) {
      edit.mutable_set_attributes()->set_group(group);
      Encode(attributes, edit.mutable_set_attributes()->mutable_set());
    });
  }

  Status PublishFirstStep(ArrayId array) {
    return Commit([&](pb::Edit& edit) {
      edit.mutable_publish()->set_array(Raw(array));
      edit.mutable_publish()->set_stop(1);
    });
  }
};

TEST_F(References, OldGroupsGetTheirIdsWhenTheLevelRises) {
  GoBackToLevel3();
  const ArrayId array = Create("a/b/v", 1);
  EXPECT_TRUE(state().catalog->groups.at("a")->empty());
  EXPECT_EQ(Remove(Reference{"a/b/v", Raw(array)}.Text()).code(), Code::kInvalidArgument);

  pb::Batch batch;
  batch.set_format(Raw(Level::kRelease04));
  batch.set_previous_checksum(state().last_checksum);
  ASSERT_TRUE(machine.Apply(batch.SerializeAsString(), [](const AppliedRecord&) {}).ok());
  EXPECT_EQ(std::set({0UL, Raw(array), IdOfGroup("a"), IdOfGroup("a/b")}).size(), 4);
  const Reference reference{"once", IdOfGroup("a/b"), "/v"};
  EXPECT_EQ(*Resolve(*Decode(Encode(state()))->catalog, reference), "a/b/v");
}

TEST_F(References, OnlyTheLogGivesIdsAndNoneComesBack) {
  Create("a/v", 1);
  const Reference old{"a", IdOfGroup("a")};
  ASSERT_TRUE(Set(old.Text(), {{kGroupIdKey, "7"}}).ok());
  EXPECT_EQ(IdOfGroup("a"), old.id);

  const Attributes copied = *state().catalog->groups.at("a");
  ASSERT_TRUE(Remove(old.Text()).ok());
  ASSERT_TRUE(Commit([&](pb::Edit& edit) {
                edit.mutable_create_group()->set_name("a");
                Encode(copied, edit.mutable_create_group()->mutable_attributes());
              }).ok());
  EXPECT_EQ(Remove(old.Text()).code(), Code::kNotFound);
  EXPECT_NE(IdOfGroup("a"), old.id);
}

TEST_F(References, OnlyLevel3DeletesCyclesByTheirNames) {
  const LogState fresh = state();
  for (const bool is_old : {true, false}) {
    machine.Restore(fresh);
    if (is_old) GoBackToLevel3();
    ASSERT_TRUE(PublishFirstStep(Create("f/1/v", 1)).ok());
    ASSERT_TRUE(Set("f", {{kRetainedCyclesKey, "1"}}).ok());
    ASSERT_TRUE(PublishFirstStep(Create("f/2/v", 1)).ok());
    EXPECT_EQ(state().catalog->groups.contains("f/1"), !is_old);
    EXPECT_EQ(state().catalog->with_due_cycles().contains("f"), !is_old);
  }
}

}  // namespace
}  // namespace upwell
