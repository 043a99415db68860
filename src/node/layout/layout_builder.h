// Copies steps into second layouts, as a client of low priority.
#pragma once

#include <optional>

#include "base/counters.h"
#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "grid/slabs.h"
#include "node/common/options.h"
#include "node/layout/layout_schedule.h"
#include "node/replica/log_view.h"
#include "rpc/usage.h"
#include "tiers/memory/memory_cache.h"

namespace upwell {

// It keeps nothing that matters: what a node leaves unfinished, the next owner claims again.
class LayoutBuilder {
 public:
  LayoutBuilder(const LogView& log, const NodeOptions& options, Runtime& runtime,
                Counters& counters, MemoryCache& memory, Usage& usage);

  void OnCommit(const CommittedWrite& write);
  Task<> Run();

 private:
  // One claim's work. There is at most one for each layout, and they take turns.
  struct Job {
    LayoutWork work;
    pb::Edit::LayoutClaim claim = {};
    std::shared_ptr<Reader> from = {};
    std::shared_ptr<Reader> to = {};
    std::optional<Slabs> slabs = {};
  };

  // These two give whether the job is done.
  Task<Result<bool>> TakeTurn(Client& client, Job& job);
  Task<Result<bool>> CopySome(Client& client, Job& job);
  Task<Status> Plan(Client& client, Job& job);
  Task<Status> CopySlab(Client& client, const Reader& from, const Reader& to, const Box& slab,
                        std::uint64_t key);
  bool OthersRead() const;

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  MemoryCache& memory_;
  Usage& usage_;
  LayoutSchedule schedule_;
  std::int64_t& built_bytes_;
};

}  // namespace upwell
