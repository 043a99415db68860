// One question to a panel of notaries, and what comes of it. See docs/internals/protocol.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <map>
#include <optional>

#include "runtime/datagrams.h"
#include "wire/notary_datagram.h"
#include "wire/notary_messages.pb.h"

namespace upwell {

// A panel as one process reaches it. Shared between threads.
struct Panel {
  // Whether enough seats answered when it was last asked. If not, no read waits for it.
  bool answers() const { return round_trip.load() != Duration{}; }

  pb::PanelCard card;
  std::map<std::uint64_t, std::vector<Endpoint>> endpoints;  // By token.
  mutable std::atomic<Duration> round_trip{};  // Until a bench has answered. It leans to the long.
  mutable std::atomic<MonotonicTime> next_trial = MonotonicTime::min();
};

struct Question {
  std::shared_ptr<const Panel> panel;
  ArrayId array{};
  Sketch chunks = {};
};

// What a bench of the panel said of one array's chunks.
struct Testimony {
  // Whether those of the chunks whose steps were settled at `version`, when the log named the panel
  // `of`, were still the same when the question was put.
  bool Confirms(std::uint64_t of, Version version, const Sketch& wanted) const;

  std::uint64_t panel = 0;  // Zero until enough seats have answered.
  Version mark{};
  Sketch chunks = {};
  std::uint64_t straggler = 0;  // Its token, while just one seat of all has yet to answer.
};

// Reads no clock. Times say only when to send again.
class Inquiry {
 public:
  // Each try has a nonce of its own, so that a lost one does not pass for a long round trip.
  static constexpr int kTryShift = 56;
  static constexpr std::uint64_t FirstNonce(std::uint64_t of_try) {
    return of_try % (std::uint64_t{1} << kTryShift);
  }

  // The question and the socket must outlive it.
  Inquiry(const Question& question, DatagramSocket& socket, std::uint64_t nonce, MonotonicTime now);

  // Sends the question to those that have not answered, if it is time to. Gives when it is next.
  MonotonicTime Send(MonotonicTime now);
  // Ignores all but the answers to this question.
  void Hear(const NotaryDatagram& answer, MonotonicTime now);

  bool done() const { return testimony_.panel != 0; }
  const Testimony& testimony() const { return testimony_; }

 private:
  const Panel& panel_;
  DatagramSocket& socket_;
  const MonotonicTime began_;
  MonotonicTime send_at_;
  absl::InlinedVector<MonotonicTime, 2> sent_;
  NotaryDatagram asked_;
  absl::InlinedVector<std::uint64_t, 5> heard_;  // Tokens.
  Testimony testimony_;
};

}  // namespace upwell
