// Lists moments for clients, finds the one that a time stands for, and plans reverts.
#pragma once

#include "node/replica/barriers.h"
#include "node/replica/log_clock.h"
#include "rpc/server.h"
#include "runtime/runtime.h"
#include "wire/history_methods.h"

namespace upwell {

class HistoryQueries {
 public:
  HistoryQueries(const LogView& log, Runtime& runtime, Barriers& barriers, LogClock& clock)
      : log_(log), runtime_(runtime), barriers_(barriers), clock_(clock) {}

  Answered<HistoryMethod> Serve(const pb::HistoryRequest& request, const Call& call);

 private:
  // The date, by the clock that dated the log's last batch.
  std::int64_t NowUs();

  const LogView& log_;
  Runtime& runtime_;
  Barriers& barriers_;
  LogClock& clock_;
};

}  // namespace upwell
