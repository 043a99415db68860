// No refusal of the log names an array that its author may not list.
#include <gmock/gmock.h>

#include "base/crypto.h"
#include "log/state/edit_rights.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

using testing::HasSubstr;
using testing::Not;

// A user who may write only "run/ocean", in a run of one published step.
class HiddenNames : public testing::Test, public TestLog {
 protected:
  HiddenNames() : TestLog(1, kNewestLevel) {
    pb::Record user = NewChange();
    Encode({.name = "ocean", .write = {"run/ocean"}}, Add(user).mutable_add_user());
    user.mutable_change()->mutable_edits(0)->mutable_add_user()->set_token_digest(Sha256("ocean"));
    Accept(user);
    grant_ = state().version;
    for (const char* name : {"run/time", "run/ocean/sst", "run/secret_wind"}) Create(name, 1);
    pb::Record publish = NewChange();
    for (const auto& [id, array] : state().catalog->arrays) {
      pb::Edit::Steps& steps = *Add(publish).mutable_publish();
      steps.set_array(Raw(id));
      steps.set_stop(1);
    }
    Accept(publish);
  }

  static pb::Edit& Add(pb::Record& record) { return *record.mutable_change()->add_edits(); }
  std::uint64_t IdOf(const std::string& name) const { return Raw(state().catalog->names.at(name)); }
  Rights rights() const { return *Rights::OfUser(state().users, grant_); }

  Status Grow(bool as_user) {
    pb::Record record = NewChange();
    if (as_user) record.mutable_change()->mutable_author()->set_grant(Raw(grant_));
    pb::Edit::Resize& resize = *Add(record).mutable_resize();
    resize.set_array(IdOf("run/ocean/sst"));
    resize.add_shape(2);
    return Append(record);
  }

 private:
  Version grant_{};
};

TEST_F(HiddenNames, StayHiddenWhenTheLogGrowsALateArrayForTheUser) {
  pb::Record late = NewChange();
  AddCreate(late, "run/secret_diagnostic", 1);
  late.mutable_change()->mutable_edits(0)->mutable_create_array()->set_late(true);
  Accept(late);
  const Status whole = Grow(/*as_user=*/false);
  ASSERT_THAT(whole.message(), HasSubstr("secret"));
  const Status told = Grow(/*as_user=*/true);
  EXPECT_EQ(told.code(), whole.code());
  EXPECT_THAT(told.message(), Not(HasSubstr("secret")));
}

TEST_F(HiddenNames, CannotBeReachedByTheirIds) {
  for (const std::string name : {"run/ocean/sst", "run/secret_wind"}) {
    std::array<pb::Change, 3> changes;
    changes[0].add_edits()->mutable_expect_shape()->set_array(IdOf(name));
    changes[1].add_parts()->set_array(IdOf(name));
    changes[2].add_prepared()->add_parts()->set_array(IdOf(name));
    for (const pb::Change& change : changes) {
      const Status status = CheckSeesArraysOf(rights(), *state().catalog, change);
      EXPECT_EQ(status.ok(), name == "run/ocean/sst");
      EXPECT_THAT(status.message(), Not(HasSubstr("secret")));
    }
  }
}

}  // namespace
}  // namespace upwell
