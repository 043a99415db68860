#include "client/write/doubt.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

pb::CommitResponse Undecided(std::uint64_t from, std::uint64_t through) {
  pb::CommitResponse response;
  response.set_undecided_from(from);
  response.set_version(through);
  return response;
}

TEST(WriteDoubt, AnAnswerSpeaksOnlyForItsOwnRequest) {
  bool may_commit = false;
  WriteDoubt doubt(may_commit);
  doubt.Try(Version{5});  // It never leaves.
  *doubt.Try(Version{5}) = true;
  doubt.TurnedDown();
  EXPECT_EQ(doubt.Explain({Code::kUnavailable, ""}).code(), Code::kUnavailable);
  *doubt.Try(Version{5}) = true;  // Its answer is lost.
  *doubt.Try(Version{5}) = true;
  doubt.TurnedDown();
  EXPECT_EQ(doubt.Explain({Code::kUnavailable, ""}).code(), Code::kOutcomeUnknown);
  doubt.Settled();
  EXPECT_FALSE(may_commit);
}

TEST(WriteDoubt, ExpiryTakesAnswersThatCoverTheWholeLog) {
  bool may_commit = false;
  WriteDoubt doubt(may_commit);
  *doubt.Try(Version{5}) = true;
  EXPECT_FALSE(doubt.ProvesExpired(Undecided(11, 20)));
  EXPECT_FALSE(doubt.ProvesExpired(Undecided(3, 10)));
  EXPECT_TRUE(doubt.ProvesExpired(Undecided(11, 20)));
}

TEST(WriteDoubt, ALaterRequestCountsOnlyWhileItMayCommit) {
  bool may_commit = false;
  WriteDoubt doubt(may_commit);
  pb::CommitResponse answer = Undecided(3, 30);
  answer.set_write_horizon(15);
  *doubt.Try(Version{5}, Version{10}) = true;  // Its answer is lost.
  *doubt.Try(Version{5}, Version{20}) = true;
  EXPECT_FALSE(doubt.ProvesExpired(answer));
  doubt.TurnedDown();
  EXPECT_TRUE(doubt.ProvesExpired(answer));
}

}  // namespace
}  // namespace upwell
