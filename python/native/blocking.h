// Calls the client without the GIL, and turns its failures into Python exceptions.
#pragma once

#include <utility>

#include <future>

#include "base/time.h"
#include "upwell/result.h"

namespace upwell::python {

// Lets other Python threads run while it lives. Requires the GIL.
class WithoutGil {
 public:
  WithoutGil();
  ~WithoutGil();
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
};

// For `ConnectOptions::interrupted`: whether a signal handler, or upwell._interrupts, raised.
bool SignalRaised();

// Throws what a signal handler raised during the last call, or else the exception for `status`.
void Check(const Status& status);

template <typename T>
T Check(Result<T> result) {
  Check(result.status());
  return *std::move(result);
}

template <typename Call>
auto Unlocked(const Call& call) {
  const WithoutGil unlocked;
  return call();
}

// Returns the value of the `Result` that `call` returns, or nothing for a `Status`.
template <typename Call>
auto Block(const Call& call) {
  return Check(Unlocked(call));
}

// The same for a method, as one that can be bound.
template <typename Self, typename Outcome, typename... Args>
auto Blocking(Outcome (Self::*method)(Args...) const) {
  return [method](const Self& self, Args... args) {
    return Block([&] { return (self.*method)(args...); });
  };
}

// The outcome of an asynchronous call. It keeps the GIL if that is there.
template <typename Outcome>
Outcome Await(std::future<Outcome>& outcome) {
  if (outcome.wait_for(0s) == std::future_status::ready) return outcome.get();
  const WithoutGil unlocked;
  while (outcome.wait_for(50ms) != std::future_status::ready) {
    if (SignalRaised()) return Status(Code::kCancelled, "interrupted");
  }
  return outcome.get();
}

}  // namespace upwell::python
