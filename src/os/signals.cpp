#include "os/signals.h"

#include <pthread.h>

#include <csignal>
#include <cstdlib>

namespace upwell {
namespace {

sigset_t Watched() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

void BlockStopSignals() {
  const sigset_t signals = Watched();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

StopSignals::StopSignals(std::function<void()> on_first)
    : thread_([this, on_first = std::move(on_first)] {
        const sigset_t signals = Watched();
        int number = 0;
        sigwait(&signals, &number);
        if (closing_) return;
        on_first();
        sigwait(&signals, &number);
        if (!closing_) std::_Exit(128 + number);
      }) {}

StopSignals::~StopSignals() {
  closing_ = true;
  pthread_kill(thread_.native_handle(), SIGINT);
  thread_.join();
}

}  // namespace upwell
