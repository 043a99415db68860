#include "api/ask_now.h"

#include <pthread.h>
#include <unistd.h>

#include "api/socket_budget.h"
#include "base/check.h"
#include "client/cluster/guarded.h"
#include "host/poll_gauge.h"
#include "host/udp.h"

namespace upwell {
namespace {

// After that the read asks again, from an event loop.
constexpr int kWaitInRoundTrips = 8;

// One reader uses it at a time.
struct Asker {
  Asker() {
    UPWELL_CHECK(getentropy(&nonce, sizeof nonce) == 0, "the kernel gave no random bytes");
  }

  Testimony Ask(const Question& question, Duration longest) {
    MonotonicTime now = BootTime();
    const MonotonicTime end = now + longest;
    const MonotonicTime polls_until = gauge.Begin(now);
    Inquiry inquiry(question, socket, ++nonce, now);
    for (NotaryDatagram answer; !inquiry.done(); now = BootTime()) {
      const MonotonicTime again = now < end ? inquiry.Send(now) : end;
      if (socket.Receive(answer.bytes())) {
        inquiry.Hear(answer, BootTime());
      } else if (now >= end) {
        break;
      } else if (now >= polls_until) {
        socket.Block(std::min(again, end) - now);
      }
    }
    gauge.End(now);
    return inquiry.testimony();
  }

  UdpSocket socket;
  std::uint64_t nonce = 0;
  PollGauge gauge;
};

struct Askers {
  // Null if the process has all that it may, and they are busy.
  std::unique_ptr<Asker> Take() {
    if (idle.empty()) {
      if (made >= MostAskers(sysconf(_SC_OPEN_MAX))) return nullptr;
      auto fresh = std::make_unique<Asker>();
      if (!fresh->socket.fd().valid()) return nullptr;
      ++made;
      return fresh;
    }
    std::unique_ptr<Asker> last = std::move(idle.back());
    idle.pop_back();
    return last;
  }

  std::vector<std::unique_ptr<Asker>> idle;
  std::size_t made = 0;
};

// Never destroyed, since readers run on while the process exits. A forked child must share neither
// sockets nor nonces with its parent.
Guarded<Askers>* askers = new Guarded<Askers>();
[[maybe_unused]] const int kForkHandler =
    pthread_atfork(nullptr, nullptr, [] { askers = new Guarded<Askers>(); });

}  // namespace

Testimony AskNow(const std::optional<Question>& question, Duration longest) {
  if (!question || !question->panel->answers()) return {};
  const Duration round_trip = question->panel->round_trip;
  if (2 * round_trip > longest) return {};
  std::unique_ptr<Asker> asker = askers->With([](Askers& all) { return all.Take(); });
  if (!asker) return {};
  const Testimony testimony =
      asker->Ask(*question, std::clamp(kWaitInRoundTrips * round_trip, kBriefWait, longest));
  askers->With([&](Askers& all) { all.idle.push_back(std::move(asker)); });
  return testimony;
}

}  // namespace upwell
