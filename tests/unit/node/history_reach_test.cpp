// What the status says about the reach of history.
#include "node/operator/history_reach.h"

#include <gmock/gmock.h>

#include "base/crypto.h"

namespace upwell {
namespace {

TEST(ReachOfHistory, NamesOnlyWhatTheUserMayList) {
  LogState state;
  for (const char* name : {"public", "secret"}) {
    pb::HistorySetting setting;
    setting.set_name(name);
    setting.set_gave_way_for(pb::HistorySetting::ARCHIVE);
    state.history.settings.Set(name, setting);
  }
  pb::User user;
  Encode({.name = "ana", .read = {"public"}}, &user);
  user.set_token_digest(Sha256("ana"));
  ASSERT_TRUE(state.users.Add(user, Version{1}).ok());

  EXPECT_THAT(ReachOfHistory(state, Rights::ToRead()), testing::HasSubstr("secret"));
  const std::string told = ReachOfHistory(state, *Rights::OfUser(state.users, Version{1}));
  EXPECT_THAT(told, testing::HasSubstr("public"));
  EXPECT_THAT(told, testing::Not(testing::HasSubstr("secret")));
}

}  // namespace
}  // namespace upwell
