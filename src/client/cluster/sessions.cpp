#include "client/cluster/sessions.h"

#include <algorithm>

#include "base/check.h"
#include "base/sabotage.h"
#include "wire/ahead_methods.h"

namespace upwell {
namespace {

// The fifth that is left out covers clocks that run 10% fast and slow.
Duration SafePartOf(std::int64_t lease_ns) { return Duration(lease_ns) / 5 * 4; }

}  // namespace

// A pause may have stopped the clock, so time that is left proves nothing by itself. But a recall
// is sent before its write is acknowledged, and so would have reached the socket.
bool Session::IsLeasedAt(MonotonicTime now) const {
  const MonotonicTime expiry = expiry_;
  if (expiry == MonotonicTime::min() || (now >= expiry && !Sabotaged("use-expired-lease")))
    return false;
  return !IsTripped() || Sabotaged("ignore-unread-recall") || Sabotaged("keep-recalled-leases");
}

bool Session::IsTripped() const { return (recalled_ && recalled_()) || (alarm_ && alarm_->rung()); }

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
  if (!session->recalled_ || session->ended_) return;
  // Its word is most likely on the way.
  if (Now() < session->offer_.sent + lease_ / 4 && std::ranges::count(offered_, session) > 0)
    return;
  if (!std::exchange(session->renewing_, true)) tasks_.Spawn(AskToRenew(session));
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
  if (session && session->alarm_ && session->alarm_->rung()) session->alarm_->ended.Set(true);
  if (session && (session->address_ != address || session->IsTripped())) End(*session);
  if (!session || session->ended_) {
    session = std::make_shared<Session>();
    session->id_ = runtime_.Random();
    session->node_ = node;
    session->address_ = address;
  }
  return session;
}

void Sessions::LastOfTwoGroups::Add(const Entry& entry) {
  if (entry.group == 0) return;
  if (entry.sent >= last_.sent) {
    if (entry.group != last_.group) other_ = last_;
    last_ = entry;
  } else if (entry.group != last_.group && entry.sent >= other_.sent) {
    other_ = entry;
  }
}

bool Sessions::Expect(NodeId node) {
  const std::optional<NodeId> sentry = sentries_.For(node);
  if (!sentry) return false;
  asked_.Add({.group = sentries_.GroupOf(node), .sent = Now()});
  std::shared_ptr<Alarm>& alarm = alarms_[*sentry];
  if (!alarm || alarm->ended.ready()) {
    alarm = std::make_shared<Alarm>(runtime_.Random() | 1U);
    tasks_.Spawn(Stand(*sentry, alarm));
  } else if (!alarm->one_machine) {
    tasks_.Spawn(AskIfAlone(node, *sentry));
  }
  return true;
}

// A word that was asked for a moment ago leaves nearly as long a lease.
Task<> Sessions::AskIfAlone(NodeId node, NodeId sentry) {
  co_await Yield();  // The requests of one round all leave first.
  const MonotonicTime sent = Now();
  if (asked_.ApartFrom(sentries_.GroupOf(node)).sent >= sent - lease_ / 16) co_return;
  asked_.Add({.group = sentries_.GroupOf(sentry), .sent = sent});
  const Sentries::Word word = sentries_.Ask(sentry);
  if (!co_await word.Wait(sent + lease_ / 2)) co_return sentries_.PassOver(sentry);
  if (word.value().ok()) Hear(sentry, sent, *word.value());
}

Task<> Sessions::Stand(NodeId sentry, std::shared_ptr<Alarm> alarm) {
  const std::string address = view_.map()->Find(sentry)->address();
  const auto stand = [&]() -> Task<> {
    pb::ConfirmRequest request;
    request.set_alarm(alarm->id);
    std::ignore = co_await caller_.Call<AlarmMethod>(address, request, kNever);
    alarm->ended.Set(true);
  };
  co_await caller_.Connect(address, Channel::kAlarm, kNever);
  alarm->rung = caller_.SetTripwire(address, Channel::kAlarm);
  Scope standing;
  if (alarm->rung) {
    standing.Spawn(stand());
    const MonotonicTime sent = Now();
    const Sentries::Word word = sentries_.Ask(sentry, alarm->id);
    co_await word.Wait();
    const Result<pb::Word>& said = word.value();
    if (said.ok() && said->alarm_stands() && sentries_.GroupOf(sentry, *said) != 0) {
      alarm->settled_at = Version{said->settled_at()};
      alarm->one_machine = said->one_machine();
      Hear(sentry, sent, *said);
      co_await alarm->ended.Wait();
    }
  } else {
    sentries_.PassOver(sentry);
  }
  alarm->ended.Set(true);
  for (const auto& [node, session] : open_) {
    if (session->alarm_ == alarm) End(*session);
  }
}

void Sessions::Note(const std::shared_ptr<Session>& session, MonotonicTime sent,
                    const pb::ReadResponse& response) {
  if (response.has_word()) Hear(session->node_, sent, response.word());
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
  const MonotonicTime until = sent + SafePartOf(response.lease_ns());
  // The node has checked its clock itself.
  if (response.unconfirmed_at() == 0) return Extend(*session, sent, until);
  session->offer_ = {sent, until, Version{response.unconfirmed_at()}};
  if (!Confirm(*session) && std::ranges::count(offered_, session) == 0) offered_.push_back(session);
}

void Sessions::Hear(NodeId node, MonotonicTime sent, const pb::Word& word) {
  if (Sabotaged("lease-from-arrival")) sent = Now();
  heard_.Add({sentries_.GroupOf(node, word), sent, sent + SafePartOf(word.left_ns()),
              Version{word.settled_at()}, node});
  std::erase_if(offered_, [this](const auto& session) { return Confirm(*session); });
}

// Makes as much of the offer count as the words allow. Gives whether that is all there will be.
bool Sessions::Confirm(Session& session) {
  const auto& offer = session.offer_;
  if (session.ended_ || Now() >= offer.until) return true;
  if (!session.alarm_) {
    const auto alarm = alarms_.find(sentries_.For(session.node_).value_or(NodeId{}));
    if (alarm == alarms_.end() || !alarm->second->settled_at || alarm->second->ended.ready())
      return false;
    if (!Agrees(*alarm->second->settled_at, offer.unconfirmed_at)) return true;
    session.alarm_ = alarm->second;
  }
  UPWELL_CHECK(session.alarm_->rung && session.alarm_->settled_at, "a lease's alarm never stood");
  // No network lies between such a node and its sentry, so the alarm alone will do.
  if (session.alarm_->one_machine) {
    Extend(session, offer.sent, offer.until);
    return true;
  }
  const auto& word = heard_.ApartFrom(sentries_.GroupOf(session.node_));
  if (word.sent < offer.sent - lease_ / 8 || !sentries_.AreApart(word.node, session.node_))
    return false;
  if (!Agrees(word.settled_at, offer.unconfirmed_at)) return false;
  Extend(session, offer.sent, std::min(offer.until, word.until));
  return true;
}

void Sessions::Extend(Session& session, MonotonicTime from, MonotonicTime until) {
  // A lease is mostly short because a renewal of its node's was late, and the next is not.
  const Duration length = std::max(until - from, 0ns);
  lease_ += (length - lease_) / (length > lease_ ? 4 : 32);
  session.expiry_ = std::max(session.expiry(), until);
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
  request.set_has_sentry(Expect(session->node_));
  const auto reply = co_await caller_.Call<RenewLeaseMethod>(session->address_, request, kNever);
  if (reply.ok()) Note(session, sent, reply->message);
  // Readers ask for as long as there is no lease, and that is the better way to go on trying.
  if (session->expiry() <= Now()) co_await Sleep(lease_ / 4);
  if (session->expiry() <= Now()) co_await Sleep(lease_ * 3 / 4);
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
  request.set_has_sentry(sessions_.Expect(node));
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
