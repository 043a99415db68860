// Lists moments for clients, and has the log forget those that are too old or take needed room.
#pragma once

#include <functional>

#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "rpc/server.h"
#include "wire/history_methods.h"

namespace upwell {

// In plain words, how far back the moments reach. Empty if there are none, and none gave way.
std::string ReachOfHistory(const LogState& state);

class HistoryService {
 public:
  // `lacks_room` says whether the archive has just refused this node for being full.
  HistoryService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                 Barriers& barriers, Appender& appender, std::function<bool()> lacks_room)
      : log_(log),
        options_(options),
        runtime_(runtime),
        barriers_(barriers),
        appender_(appender),
        lacks_room_(std::move(lacks_room)) {}

  // `writers_wait` says whether this node's journal is waiting for the archive.
  Task<> Run(std::function<bool()> writers_wait);

  Answered<HistoryMethod> Serve(const pb::HistoryRequest& request, const Call& call);

 private:
  Task<> Log(pb::HistoryEdit edit);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  Appender& appender_;
  const std::function<bool()> lacks_room_;
};

}  // namespace upwell
