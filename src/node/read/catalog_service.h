// Answers clients' questions about the log's state: the map, the catalog, users and published
// steps.
#pragma once

#include "base/semaphore.h"
#include "node/common/options.h"
#include "node/read/listings.h"
#include "node/replica/barriers.h"
#include "node/replica/freshness.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "tiers/load_scheduler.h"
#include "wire/methods.h"

namespace upwell {

class CatalogService {
 public:
  CatalogService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                 Barriers& barriers, Freshness& freshness, const LoadScheduler& disk);

  void OnRecord();

  Answered<MapMethod> Map(const pb::MapRequest& request);
  Answered<DescribeMethod> Describe(const pb::DescribeRequest& request, const Call& call);
  Answered<UsersMethod> ListUsers(const pb::UsersRequest& request);
  Answered<AwaitStepMethod> AwaitStep(const pb::AwaitStepRequest& request);
  Answered<AwaitNameMethod> AwaitName(const pb::AwaitNameRequest& request, const Call& call);

 private:
  static constexpr std::int64_t kLargeListingsAtOnce = 2;

  Task<ListingPage> List(ListingJob job);
  // Answers once `holds` gives true for the catalog, or fails, or the time is up. Requires that the
  // catalog has been fresh for `holds` since the request came.
  Answered<AwaitStepMethod> Await(std::int64_t wait_ms,
                                  std::function<Result<bool>(const Catalog&)> holds);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Barriers& barriers_;
  Freshness& freshness_;
  const LoadScheduler& disk_;
  Semaphore large_listings_{kLargeListingsAtOnce};
  ListedCatalogs listed_;
  std::shared_ptr<const Catalog> seen_;
  Signal catalog_changed_;
  Version seen_map_{};
  Signal map_changed_;
};

}  // namespace upwell
