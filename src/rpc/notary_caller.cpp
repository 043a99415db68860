#include "rpc/notary_caller.h"

#include <absl/cleanup/cleanup.h>

#include "base/sabotage.h"

namespace upwell {
namespace {

// Time for two tries or more. After that, a node or a barrier is the better bet.
constexpr Duration kLeastPatience = 8ms;
constexpr Duration kMostPatience = 200ms;
constexpr int kPatienceInRoundTrips = 24;
constexpr Duration kTrialTime = 1s;
// For the last seat, once all others have answered. It may have failed, but first gets two more
// tries.
constexpr int kGraceInRoundTrips = 4;
constexpr Duration kLeastGrace = 1500us;
constexpr Duration kStragglerTrialGap = 50ms;
constexpr Duration kUsefulAnswerTime = 2 * kLeastPatience;  // A barrier seldom takes longer.
// The name of a machine that is gone must not keep the others from being asked.
constexpr Duration kLocateTime = 500ms;

}  // namespace

Task<std::shared_ptr<const Panel>> NotaryCaller::Find(pb::PanelCard card) {
  const auto panel = std::make_shared<Panel>();
  const auto locate = [&](const pb::PanelCard::Seat& seat) -> Task<> {
    panel->endpoints[seat.token()] = co_await runtime_.datagrams().Locate(seat.address());
  };
  Scope searches;
  for (const auto* seats : {&card.seats(), &card.spares()}) {
    for (const pb::PanelCard::Seat& seat : *seats) searches.Spawn(locate(seat));
  }
  co_await searches.Join(Now() + kLocateTime);
  searches.Cancel();
  panel->card = std::move(card);
  co_return panel;
}

Task<Testimony> NotaryCaller::Ask(Question question, Duration other_way) {
  const Duration round_trip = question.panel->round_trip;
  if (round_trip == Duration{}) co_return Testimony{};
  const Testimony testimony = co_await Inquire(
      question, std::clamp(kPatienceInRoundTrips * round_trip, kLeastPatience, kMostPatience),
      std::max({kLeastGrace, kGraceInRoundTrips * round_trip, other_way / 2}));
  if (testimony.panel == 0) question.panel->round_trip = Duration{};
  co_return testimony;
}

void NotaryCaller::Retry(const std::shared_ptr<const Panel>& panel, Duration other_way) {
  if (panel->answers() || Now() < panel->next_trial.load()) return;
  panel->next_trial = Now() + kTrialTime;
  tasks_.Spawn(Try(panel, std::max(kUsefulAnswerTime, other_way)));
}

Task<bool> NotaryCaller::Hears(pb::PanelCard card) {
  const Question question{co_await Find(std::move(card))};
  co_return (co_await Inquire(question, kUsefulAnswerTime, kUsefulAnswerTime)).panel != 0;
}

Task<> NotaryCaller::Try(std::shared_ptr<const Panel> panel, Duration grace) {
  const Question question{panel};
  const Testimony testimony = co_await Inquire(question, kTrialTime, grace);
  if (testimony.straggler != 0) panel->next_trial = Now() + kStragglerTrialGap;
  if (testimony.panel != 0) panel->next_trial = MonotonicTime::min();
}

Task<Testimony> NotaryCaller::Inquire(Question question, Duration patience, Duration grace) {
  if (!socket_) {
    auto opened = runtime_.datagrams().Open(arrived_);
    if (!opened.ok()) co_return Testimony{};
    socket_ = *std::move(opened);
    nonce_ = runtime_.Random();
    tasks_.Spawn(Listen());
  }
  if (Sabotaged("reuse-nonce") && open_.empty()) nonce_ = 0;
  const std::uint64_t nonce = Inquiry::FirstNonce(++nonce_);
  MonotonicTime now = Now();
  Open open{Inquiry(question, *socket_, nonce, now)};
  open_[nonce] = &open;
  const absl::Cleanup closed = [&] { open_.erase(nonce); };
  for (MonotonicTime end = now + patience; !open.inquiry.done() && now < end; now = Now()) {
    if (open.inquiry.testimony().straggler != 0) end = std::min(end, now + grace);
    // A busy thread meets its timers before its sockets.
    if (!co_await open.answered.Wait(std::min(end, open.inquiry.Send(now)))) Drain();
  }
  co_return open.inquiry.testimony();
}

Task<> NotaryCaller::Listen() {
  for (;; co_await arrived_.Wait()) Drain();
}

void NotaryCaller::Drain() {
  for (NotaryDatagram answer; socket_->Receive(answer.bytes());) {
    const auto open = open_.find(Inquiry::FirstNonce(answer.nonce));
    if (open == open_.end()) continue;
    open->second->inquiry.Hear(answer, Now());
    if (open->second->inquiry.done() || open->second->inquiry.testimony().straggler != 0)
      open->second->answered.NotifyAll();
  }
}

}  // namespace upwell
