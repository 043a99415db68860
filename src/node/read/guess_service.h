// What a member does for guesses beyond reading them: it leases their cells, holds a guess at cells
// that are yet to be written, and hears what became of each.
#pragma once

#include <map>

#include "node/lease/reader_leases.h"
#include "node/read/image_service.h"
#include "node/read/read_plan.h"
#include "node/write/dirty_chunks.h"

namespace upwell {

class GuessService {
 public:
  GuessService(const LogView& log, const NodeOptions& options, Counters& counters,
               const DirtyChunks& dirty, ImageService& service, ReaderLeases& leases);

  // Completes the answer to a guess, which holds the plan's cells or says that they are unchanged.
  void Vouch(const pb::ReadRequest& request, const Call& call, const ReadPlan& plan,
             Answer<pb::ReadResponse>& answer);

  // Waits a few seconds for writes to cover the request's cells. Fails if a crowd waits already,
  // since its members do better to be seen, and spread over helpers.
  Task<Status> AwaitWrites(const pb::ReadRequest& request);

  Answered<SpentMethod> Spent(const pb::SpentRequest& request);

 private:
  bool IsKnownWritten(const ArrayEntry& array, const Cut& cut) const;
  pb::Written Judge(const ArrayEntry& array, const ReadPlan& plan,
                    std::span<const Bytes> cells) const;
  bool IsStillNewest(const ReadPlan& plan, const ChunkKey& chunk) const;

  const LogView& log_;
  const NodeOptions& options_;
  const DirtyChunks& dirty_;
  ImageService& service_;
  ReaderLeases& leases_;
  std::map<std::pair<ArrayId, std::uint32_t>, std::uint32_t> waiting_;  // By `ChunkKey::step`.
  std::int64_t& sent_bytes_;
  std::int64_t& unused_bytes_;
  std::int64_t& already_there_;
  std::int64_t& reads_;
  std::int64_t& reads_ready_;
};

}  // namespace upwell
