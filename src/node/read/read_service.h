// Answers reads, as a serving member or as a helper.
#pragma once

#include "base/histogram.h"
#include "node/common/options.h"
#include "node/read/copier.h"
#include "node/read/guess_service.h"
#include "node/read/layout_advice.h"
#include "node/read/projector.h"
#include "node/read/spreader.h"
#include "node/replica/freshness.h"
#include "node/replica/log_view.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class ReadService {
 public:
  ReadService(const LogView& log, const NodeOptions& options, Runtime& runtime, Counters& counters,
              Barriers& barriers, Freshness& freshness, MemoryCache& memory, Images& images,
              ImageService& service, Spreader& spreader, Copier& copier, ReadAdmission& admission,
              GuessService& guesses);

  Answered<ReadMethod> Read(const pb::ReadRequest& request, const Call& call);

  const LayoutAdvice& advice() const { return advice_; }

 private:
  using ReadAnswer = Answer<pb::ReadResponse>;

  Answered<ReadMethod> Respond(const pb::ReadRequest& request, const Call& call);
  Task<Result<ReadPlan>> PlanFreshly(const pb::ReadRequest& request, const Call& call);
  Task<Result<Freshness::By>> Freshen(const pb::ReadRequest& request, const Call& call);
  Result<ReadPlan> PlanHere(const pb::ReadRequest& request) const;
  Task<Status> Serve(const pb::ReadRequest& request, const ReadPlan& plan, MonotonicTime deadline,
                     ReadAnswer& answer);
  Task<bool> Unchanged(const ReadPlan& plan, Version known_lo);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  Freshness& freshness_;
  MemoryCache& memory_;
  Images& images_;
  ImageService& service_;
  Spreader& spreader_;
  Copier& copier_;
  ReadAdmission& admission_;
  GuessService& guesses_;
  Projector projector_{options_.memory_bytes};
  LayoutAdvice advice_;
  std::int64_t& requests_;
  std::int64_t& reads_;
  std::array<std::int64_t*, 3> reads_by_tier_;
  std::int64_t& notary_reads_;
  std::int64_t& barrier_reads_;
  std::int64_t& helped_reads_;
  Histogram waits_;
};

}  // namespace upwell
