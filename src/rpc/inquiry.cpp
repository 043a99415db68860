#include "rpc/inquiry.h"

#include "base/sabotage.h"

namespace upwell {
namespace {

constexpr Duration kLeastResendGap = 1ms;
constexpr Duration kUnmeasuredResendGap = 10ms;

// An answer that is only late must seldom bring another question, or busy notaries would get
// busier. With spares it takes several losses to leave a question open, so there is no hurry.
Duration ResendGap(const Panel& panel) {
  const Duration round_trip = panel.round_trip;
  if (round_trip == Duration{}) return kUnmeasuredResendGap;
  return std::max(kLeastResendGap,
                  panel.card.spares().empty() ? round_trip * 3 / 2 : round_trip * 8);
}

}  // namespace

bool Testimony::Confirms(std::uint64_t of, Version version, const Sketch& wanted) const {
  return panel != 0 && panel == of && chunks.Covers(wanted) &&
         (mark <= version || Sabotaged("ignore-marks"));
}

Inquiry::Inquiry(const Question& question, DatagramSocket& socket, std::uint64_t nonce,
                 MonotonicTime now)
    : panel_(*question.panel),
      socket_(socket),
      began_(now),
      send_at_(now),
      asked_{panel_.card.key_id(), FirstNonce(nonce), question.array, question.chunks},
      testimony_{.chunks = question.chunks} {}

MonotonicTime Inquiry::Send(MonotonicTime now) {
  if (now < send_at_) return send_at_;
  NotaryDatagram datagram = asked_;
  datagram.nonce += sent_.size() << kTryShift;
  datagram.Seal(panel_.card.key());
  sent_.push_back(now);
  absl::InlinedVector<Endpoint, 5> unheard;
  for (const auto& [token, endpoints] : panel_.endpoints) {
    if (std::ranges::count(heard_, token) == 0)
      unheard.insert(unheard.end(), endpoints.begin(), endpoints.end());
  }
  socket_.Send(unheard, datagram.bytes());
  return send_at_ = now + std::max(ResendGap(panel_), now - began_);
}

void Inquiry::Hear(const NotaryDatagram& answer, MonotonicTime now) {
  const pb::PanelCard& card = panel_.card;
  const std::size_t of_try = answer.nonce >> kTryShift;
  const auto lists = [&](const auto& seats) {
    return std::ranges::count(seats, answer.token, &pb::PanelCard::Seat::token) > 0;
  };
  if (done() || FirstNonce(answer.nonce) != asked_.nonce || of_try >= sent_.size() ||
      std::ranges::count(heard_, answer.token) > 0 ||
      (!lists(card.seats()) && !lists(card.spares())) || !answer.IsSealed(card.key())) {
    return;
  }
  heard_.push_back(answer.token);
  testimony_.mark = std::max(testimony_.mark, answer.mark);
  testimony_.straggler = 0;
  for (const pb::PanelCard::Seat& seat : card.seats()) {
    if (card.spares().empty() && std::ssize(heard_) + 1 == card.seats_size() &&
        std::ranges::count(heard_, seat.token()) == 0)
      testimony_.straggler = seat.token();
  }
  const int needed =
      Sabotaged("hear-most-notaries") ? card.seats_size() / 2 + 1 : card.seats_size();
  if (std::ssize(heard_) < needed && !Sabotaged("hear-one-notary")) return;
  testimony_.panel = card.id();
  // One that was late because this process was says little of the next, so it at most doubles.
  const Duration usual = panel_.round_trip;
  const Duration took = now - sent_[of_try] + 1ns;
  panel_.round_trip =
      usual == Duration{} ? took : std::min(std::max(took, (usual + took) / 2), 2 * usual);
}

}  // namespace upwell
