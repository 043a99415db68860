#include "client/cluster/sessions.h"

#include <algorithm>

#include "base/check.h"
#include "base/sabotage.h"
#include "wire/ahead_methods.h"

namespace upwell {

// A pause may have stopped the clock, so time that is left proves nothing by itself. But a recall
// is sent before its write is acknowledged, and so would have reached the socket.
bool Session::IsLeasedAt(MonotonicTime now) const {
  const MonotonicTime expiry = expiry_;
  if (expiry == MonotonicTime::min() || (now >= expiry && !Sabotaged("use-expired-lease")))
    return false;
  return !recalled_ || !recalled_() || Sabotaged("ignore-unread-recall") ||
         Sabotaged("keep-recalled-leases");
}

void Session::NoteRead(std::int64_t bytes, bool already_there) {
  report_.set_used_bytes(report_.used_bytes() + bytes);
  report_.set_reads(report_.reads() + 1);
  report_.set_already_there(report_.already_there() + (already_there ? 1 : 0));
}

Task<std::shared_ptr<Scope>> Sessions::AwaitTurn(MonotonicTime needed) {
  const auto hold = [](Semaphore::Permit /*permit*/, Duration time) -> Task<> {
    co_await Sleep(time);
  };
  auto turn = std::make_shared<Scope>();
  turn->Spawn(hold(co_await turns_.Acquire(1, needed), lease_ / 4));
  co_return turn;
}

void Sessions::Renew(const std::shared_ptr<Session>& session) {
  if (session->recalled_ && !session->ended_ && !std::exchange(session->renewing_, true))
    tasks_.Spawn(AskToRenew(session));
}

void Sessions::Report(Session& session) {
  if (session.report_.released().empty() && session.report_.reads() == 0) return;
  pb::ReadRequest request;
  request.mutable_lease()->Swap(&session.report_);
  request.mutable_lease()->set_session(session.id_);
  request.mutable_lease()->set_only_reports(true);
  caller_.Tell<RenewLeaseMethod>(session.address_, request);
}

std::shared_ptr<Session> Sessions::With(NodeId node, const std::string& address) {
  std::shared_ptr<Session>& session = open_[node];
  // Whatever has tripped its wire, the session's lease is of no more use.
  if (session && (session->address_ != address || (session->recalled_ && session->recalled_())))
    End(*session);
  if (!session || session->ended_) {
    session = std::make_shared<Session>();
    session->id_ = runtime_.Random();
    session->node_ = node;
    session->address_ = address;
  }
  return session;
}

void Sessions::Note(const std::shared_ptr<Session>& session, MonotonicTime sent,
                    const pb::ReadResponse& response) {
  if (session->ended_ || response.term() == 0) return;
  if (session->term_ == 0) {
    session->term_ = response.term();
    tasks_.Spawn(Listen(session));
  }
  // The node has forgotten the session, and with it the earlier holds.
  if (response.term() != session->term_ && !Sabotaged("renew-forgotten-holds"))
    return End(*session);
  if (response.lease_ns() <= 0) return;
  if (!session->recalled_ && !Sabotaged("lease-to-the-deaf")) return End(*session);
  if (Sabotaged("lease-from-arrival")) sent = Now();
  // The fifth that is left out covers clocks that run 10% fast and slow.
  const Duration length = Duration(response.lease_ns()) / 5 * 4;
  // A lease is mostly short because its node's clock was checked long ago, and the next is not.
  lease_ += (length - lease_) / (length > lease_ ? 4 : 32);
  session->expiry_ = std::max(session->expiry(), sent + length);
}

Task<> Sessions::Listen(std::shared_ptr<Session> session) {
  co_await caller_.Connect(session->address_, Channel::kRecall, kNever);
  if (session->ended_) co_return;
  UPWELL_CHECK(!session->recalled_, "a session has two standing calls");
  session->recalled_ = caller_.SetTripwire(session->address_, Channel::kRecall);
  if (session->recalled_) {
    Renew(session);
    pb::RecallRequest request;
    request.set_session(session->id_);
    std::ignore = co_await caller_.Call<RecallMethod>(session->address_, request, kNever);
  }
  End(*session);
}

Task<> Sessions::AskToRenew(std::shared_ptr<Session> session) {
  pb::ReadRequest request;
  request.mutable_lease()->Swap(&session->report_);
  request.mutable_lease()->set_session(session->id_);
  const MonotonicTime sent = Now();
  view_.clocks().Lend(session->node_, sent, request);
  const auto reply = co_await caller_.Call<RenewLeaseMethod>(session->address_, request, kNever);
  if (reply.ok()) {
    view_.clocks().Note(session->node_, sent, reply->message);
    Note(session, sent, reply->message);
  }
  // Readers ask for as long as there is no lease, and that is the better way to go on trying.
  if (session->expiry() <= Now()) co_await Sleep(lease_);
  session->renewing_ = false;
}

void Sessions::End(Session& session) {
  if (std::exchange(session.ended_, true)) return;
  if (!Sabotaged("keep-recalled-leases")) session.expiry_ = MonotonicTime::min();
  pb::RecallRequest request;
  request.set_session(session.id_);
  request.set_ended(true);
  caller_.Tell<RecallMethod>(session.address_, request);
}

Guess::~Guess() {
  for (const auto& session : asked_) session->report_.add_released(number_);
}

std::shared_ptr<Session> Guess::Ask(NodeId node, const std::string& address,
                                    pb::ReadRequest& request) {
  std::shared_ptr<Session> session = sessions_.With(node, address);
  if (std::ranges::find(asked_, session) == asked_.end()) asked_.push_back(session);
  pb::LeaseRequest& lease = *request.mutable_lease();
  lease.Swap(&session->report_);
  lease.set_session(session->id_);
  lease.set_hold(number_);
  return session;
}

GrantedHold Guess::Accept(std::shared_ptr<Session> session, MonotonicTime sent,
                          const pb::ReadResponse& response) {
  sessions_.Note(session, sent, response);
  return {std::move(session), response.term() != 0, response.awaits_writes(), response.held_until(),
          response.breadth()};
}

}  // namespace upwell
