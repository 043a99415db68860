#include "node/committer/member_service.h"

namespace upwell {
namespace {

// Room comes in bursts, so writers that go at the archive's rate do not wait all the time.
constexpr Duration kWritersWaitLasts = 10s;

}  // namespace

Answered<HeartbeatMethod> MemberService::Heartbeat(const pb::HeartbeatRequest& request) {
  Answer<pb::HeartbeatResponse> answer;
  answer.message.set_leading(log_.IsCommitter() && barriers_.ReachesLog());
  mover_.OnHeartbeat(request, answer.message);
  if (request.writers_wait()) writers_wait_until_ = Now() + kWritersWaitLasts;
  if (request.writers_wait() && !request.only_low_wait())
    above_low_wait_until_ = writers_wait_until_;
  answer.message.set_writers_wait(Now() < writers_wait_until_);
  answer.message.set_only_low_wait(answer.message.writers_wait() && Now() >= above_low_wait_until_);
  answer.message.set_at_ease(mover_.at_ease() && election_.IsAtEase());
  checkpointer_.obstacles().Hear(request);
  answer.message.set_archive_is_full(checkpointer_.obstacles().ArchiveIsFull());
  const pb::ArchiveUse others = archive_uses_.Hear(request);
  answer.message.set_others_stored_bytes(others.stored_bytes());
  answer.message.set_others_history_bytes(others.history_bytes());
  if (request.write_back_fails()) checkpointer_.NoteStuckShard();
  if (request.wants_checkpoint()) checkpointer_.WantRoom();
  co_return answer;
}

Answered<PollMethod> MemberService::Poll(const pb::Empty& /*request*/) {
  Answer<pb::PollResponse> answer;
  answer.message.set_misses_committer(election_.MissesCommitter());
  co_return answer;
}

Answered<ProposeMethod> MemberService::Propose(const pb::ProposeRequest& request) {
  if (!log_.IsCommitter()) co_return Error(Code::kWrongNode, "the committer has changed");
  UPWELL_CO_TRY(co_await appender_.AppendAll({request.records().begin(), request.records().end()}));
  co_return Answer<pb::Empty>{};
}

}  // namespace upwell
