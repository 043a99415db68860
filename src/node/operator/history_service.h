// Lists moments for clients, and has the log forget those that are too old or take needed room.
#pragma once

#include <functional>

#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "node/write/dirty_chunks.h"
#include "rpc/server.h"
#include "runtime/archive.h"
#include "wire/history_methods.h"

namespace upwell {

// In plain words, how far back the moments reach. Empty if there are none, and none gave way.
std::string ReachOfHistory(const LogState& state);

class HistoryService {
 public:
  // `was_refused` says whether the archive has just refused this node for being full.
  HistoryService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                 Barriers& barriers, Appender& appender, Archive& archive, const DirtyChunks& dirty,
                 std::function<bool()> was_refused)
      : log_(log),
        options_(options),
        runtime_(runtime),
        barriers_(barriers),
        appender_(appender),
        archive_(archive),
        dirty_(dirty),
        was_refused_(std::move(was_refused)) {}

  // `writers_wait` says whether this node's journal is waiting for the archive.
  Task<> Run(std::function<bool()> writers_wait);

  Answered<HistoryMethod> Serve(const pb::HistoryRequest& request, const Call& call);

 private:
  enum class Room { kEnough, kShort, kNone };

  Task<Room> RoomForHistory();
  Task<> Log(pb::HistoryEdit edit);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  Appender& appender_;
  Archive& archive_;
  const DirtyChunks& dirty_;
  const std::function<bool()> was_refused_;
  std::int64_t most_free_bytes_ = 0;
  double peak_backlog_bytes_ = 0;  // Of the cluster, as of `peak_at_`.
  MonotonicTime peak_at_ = Now();
};

}  // namespace upwell
