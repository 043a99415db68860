// Copies steps into second layouts, as a client of low priority.
#pragma once

#include <optional>

#include "base/counters.h"
#include "client/cluster/client.h"
#include "client/cluster/reader.h"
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
  Task<Status> Build(Client& client, const LayoutWork& work);
  Task<Status> CopySteps(Client& client, const LayoutWork& work, std::uint64_t key);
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
