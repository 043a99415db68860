#include "client/cluster/lease_holder.h"

#include <algorithm>

#include "base/sabotage.h"
#include "wire/ahead_methods.h"

namespace upwell {
namespace {

// Safety does not rest on listening: a node that is not heard waits the lease out.
constexpr Duration kListenSpan = 4s;
constexpr Duration kPollLimit = 7s;
constexpr Duration kPauseAfterFailure = 200ms;

}  // namespace

CellLease CellLease::Of(const pb::ReadRequest& request, MonotonicTime sent,
                        const pb::ReadResponse& response) {
  if (response.lease_ns() <= 0) return {};
  if (Sabotaged("lease-from-arrival")) sent = Now();
  // The fifth that is left out covers clocks that run 10% fast and slow.
  return {sent + Duration(response.lease_ns()) / 5 * 4, request.lease().epoch(),
          response.breadth()};
}

CellLease CellLease::OfAll(std::span<const CellLease> leases) {
  if (leases.empty()) return {};
  CellLease all = leases.front();
  if (Sabotaged("one-lease-for-all")) return all;
  for (const CellLease& lease : leases) {
    all = {std::min(all.expiry, lease.expiry), std::min(all.epoch, lease.epoch),
           std::min(all.breadth, lease.breadth)};
  }
  return all;
}

void LeaseHolder::Ask(const std::string& address, std::uint64_t slice, pb::ReadRequest& request) {
  pb::LeaseRequest& lease = *request.mutable_lease();
  lease.set_holder(id_);
  lease.set_epoch(*epoch_);
  lease.set_slice(slice);
  if (listen_until_.insert_or_assign(address, Now() + kListenSpan).second)
    listening_.Spawn(Listen(address));
}

Task<> LeaseHolder::Listen(std::string address) {
  pb::RecallRequest request;
  request.set_holder(id_);
  for (bool recalled = false; recalled || Now() < listen_until_.at(address);) {
    request.set_epoch(*epoch_ + (recalled && Sabotaged("keep-recalled-leases") ? 1 : 0));
    const auto reply = co_await caller_.Call<RecallMethod>(address, request, Now() + kPollLimit);
    recalled = reply.ok() && reply->message.recalled();
    // Another node's recall may have started a new epoch meanwhile.
    if (recalled && *epoch_ == request.epoch() && !Sabotaged("keep-recalled-leases")) ++*epoch_;
    if (!reply.ok()) co_await Sleep(kPauseAfterFailure);
  }
  listen_until_.erase(address);
}

}  // namespace upwell
