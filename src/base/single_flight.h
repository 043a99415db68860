// Lets concurrent tasks share one piece of work.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <memory>
#include <optional>

#include "base/scope.h"

namespace upwell {

// The work belongs to all who wait for it, and is cancelled only with the last of them. So it must
// not refer to the locals of the task that starts it.
template <typename Key, typename T>
class SingleFlight {
 public:
  // Gives the result of the work under way for `key`, or else of `start()`, a `Task<T>`.
  template <typename Start>
  Task<T> Run(Key key, Start start) {
    return Run(
        std::move(key), []() -> Task<bool> { co_return true; },
        [start = std::move(start)](bool /*admitted*/) { return start(); });
  }

  // The same for work that must queue first. Each task awaits its own `admit()`, and the first to
  // get through passes what that gave to `start`. So none waits in a less urgent one's place.
  template <typename Admit, typename Start>
  Task<T> Run(Key key, Admit admit, Start start) {
    std::shared_ptr<Flight>& slot = flights_[key];
    if (!slot) slot = std::make_shared<Flight>();
    const std::shared_ptr<Flight> flight = slot;
    ++flight->waiters;
    const absl::Cleanup leave = [&] {
      if (--flight->waiters == 0 && !flight->result) flights_.erase(key);
    };
    const auto queue_up = [&]() -> Task<> {
      auto admitted = co_await admit();
      if (std::exchange(flight->started, true)) co_return;
      flight->work.Spawn(Fly(key, *flight, std::move(start), std::move(admitted)));
      flight->changed.NotifyAll();
    };
    if (!flight->started) {
      Scope queueing;
      queueing.Spawn(queue_up());
      while (!flight->started) co_await flight->changed.Wait();
    }
    while (!flight->result) co_await flight->changed.Wait();
    co_return *flight->result;
  }

  bool contains(const Key& key) const { return flights_.contains(key); }

 private:
  struct Flight {
    int waiters = 0;
    bool started = false;
    std::optional<T> result;
    Signal changed;
    Scope work;
  };

  template <typename Start, typename Admitted>
  Task<> Fly(Key key, Flight& flight, Start start, Admitted admitted) {
    flight.result = co_await start(std::move(admitted));
    flights_.erase(key);
    flight.changed.NotifyAll();
  }

  std::map<Key, std::shared_ptr<Flight>> flights_;
};

}  // namespace upwell
