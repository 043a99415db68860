// Has the log forget the moments that take needed room.
#pragma once

#include <functional>

#include "node/common/options.h"
#include "node/operator/history_queries.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "node/write/dirty_chunks.h"
#include "runtime/archive.h"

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
        appender_(appender),
        archive_(archive),
        dirty_(dirty),
        was_refused_(std::move(was_refused)),
        queries_(log, runtime, barriers, appender.clock()) {}

  // `writers_wait` says whether this node's journal is waiting for the archive.
  Task<> Run(std::function<bool()> writers_wait);

  Answered<HistoryMethod> Serve(const pb::HistoryRequest& request, const Call& call) {
    return queries_.Serve(request, call);
  }

 private:
  enum class Room { kEnough, kShort, kNone };

  Task<Room> RoomForHistory();
  Task<> Log(pb::HistoryEdit edit);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Appender& appender_;
  Archive& archive_;
  const DirtyChunks& dirty_;
  const std::function<bool()> was_refused_;
  HistoryQueries queries_;
  std::int64_t most_free_bytes_ = 0;
  double peak_backlog_bytes_ = 0;  // Of the cluster, as of `peak_at_`.
  MonotonicTime peak_at_ = Now();
};

}  // namespace upwell
