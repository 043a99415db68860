#include "report/tier_map.h"

#include <algorithm>

#include "client/catalog/admin.h"
#include "node/operator/inspect_methods.h"

namespace upwell {
namespace {

std::int64_t CeilDiv(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

std::vector<TierMap::Bin> EmptyBins(const ArrayInfo& array, std::int64_t bin_width) {
  const ArraySpec& spec = array.spec;
  double tiles = 1;
  for (int dim = 0; dim < std::ssize(spec.shape); ++dim) {
    if (dim != array.order_dim) tiles *= CeilDiv(spec.shape[dim], spec.chunks[dim]);
  }
  const std::int64_t extent = spec.shape[array.order_dim];
  const std::int64_t depth = array.stored_steps;
  std::vector<TierMap::Bin> bins;
  for (std::int64_t start = 0; start < extent; start += bin_width * depth) {
    const std::int64_t stop = std::min(extent, start + bin_width * depth);
    const auto covers = [&](const Range& gone) { return gone.start <= start && stop <= gone.stop; };
    bins.push_back({.start = start,
                    .stop = stop,
                    .chunks = tiles * CeilDiv(stop - start, depth),
                    .dropped = std::ranges::any_of(array.dropped, covers)});
  }
  return bins;
}

}  // namespace

Task<Result<TierMap>> MapTiers(Client& client, const ArrayInfo& array, int max_bins) {
  const std::int64_t steps = CeilDiv(array.spec.shape[array.order_dim], array.stored_steps);
  pb::SurveyRequest request;
  request.set_array(array.id);
  request.set_bin_width(std::max<std::int64_t>(1, CeilDiv(steps, max_bins)));
  TierMap map = {EmptyBins(array, request.bin_width())};
  const int bins = std::ssize(map.bins);
  request.set_bins(bins);

  UPWELL_CO_TRY(co_await client.RefreshMap());
  for (const auto& reply :
       co_await AskAllNodes<SurveyMethod>(client, request, client.options().timeout)) {
    if (!reply.ok() || reply->message.in_memory_size() != bins ||
        reply->message.on_disk_size() != bins) {
      ++map.silent_nodes;
      continue;
    }
    for (int bin = 0; bin < bins; ++bin) {
      map.bins[bin].in_memory += reply->message.in_memory(bin);
      map.bins[bin].on_disk += reply->message.on_disk(bin);
    }
  }
  co_return map;
}

}  // namespace upwell
