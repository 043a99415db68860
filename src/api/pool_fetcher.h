// Lets one of a pool's I/O threads fetch ahead for a handle or a stream.
#pragma once

#include <memory>

#include "api/lane_pool.h"
#include "client/ahead/fetch_loop.h"

namespace upwell {

// `number` is the thread's. It starts when it first has work.
std::unique_ptr<Fetcher> FetcherOn(std::shared_ptr<LanePool> pool, std::size_t number,
                                   std::int64_t budget_bytes);

}  // namespace upwell
