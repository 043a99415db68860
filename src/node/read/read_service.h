// Answers reads, as a serving member or as a helper.
#pragma once

#include "base/histogram.h"
#include "node/common/options.h"
#include "node/lease/length_leases.h"
#include "node/read/copier.h"
#include "node/read/guess_service.h"
#include "node/read/layout_advice.h"
#include "node/read/projector.h"
#include "node/read/spreader.h"
#include "node/read/voucher.h"
#include "node/replica/log_view.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class ReadService {
 public:
  ReadService(const LogView& log, const NodeOptions& options, Runtime& runtime, Counters& counters,
              Barriers& barriers, SecondClock& clock, MemoryCache& memory, Images& images,
              ImageService& service, Spreader& spreader, Voucher& voucher, Copier& copier,
              ReadAdmission& admission, GuessService& guesses, Appender& appender);

  Answered<ReadMethod> Read(const pb::ReadRequest& request, const Call& call);

  const LayoutAdvice& advice() const { return advice_; }

 private:
  using ReadAnswer = Answer<pb::ReadResponse>;

  Answered<ReadMethod> Respond(const pb::ReadRequest& request, const Call& call);
  // Sets `by_lease` if the plan is fresh only as far as this node's own clock can be trusted.
  Task<Result<ReadPlan>> PlanFreshly(const pb::ReadRequest& request, const Call& call,
                                     bool& by_lease);
  Task<Status> Serve(const pb::ReadRequest& request, const ReadPlan& plan, MonotonicTime deadline,
                     ReadAnswer& answer);
  Task<bool> Unchanged(const ReadPlan& plan, Version known_lo);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  SecondClock& clock_;
  MemoryCache& memory_;
  Images& images_;
  ImageService& service_;
  Spreader& spreader_;
  Voucher& voucher_;
  Copier& copier_;
  ReadAdmission& admission_;
  GuessService& guesses_;
  LengthLeases lengths_;
  Projector projector_{options_.memory_bytes};
  LayoutAdvice advice_;
  std::int64_t& requests_;
  std::int64_t& reads_;
  std::array<std::int64_t*, 3> reads_by_tier_;
  std::int64_t& lease_reads_;
  std::int64_t& barrier_reads_;
  std::int64_t& helped_reads_;
  Histogram waits_;
};

}  // namespace upwell
