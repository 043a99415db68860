// Looks at a file system while a process starts, so that a mount that hangs cannot stop the start.
#pragma once

#include <chrono>
#include <csignal>
#include <future>
#include <thread>

namespace upwell {

// Runs `look` on a thread of its own, waits for a while, and gives its outcome, ready or not. It
// may outlive the caller, so it must own all that it uses.
template <typename Look>
auto LookAhead(Look look) {
  constexpr std::chrono::seconds kPatience(3);
  std::packaged_task<std::invoke_result_t<Look>()> task(std::move(look));
  auto outcome = task.get_future().share();
  std::thread thread([task = std::move(task)]() mutable {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    task();
  });
  outcome.wait_for(kPatience) == std::future_status::ready ? thread.join() : thread.detach();
  return outcome;
}

}  // namespace upwell
