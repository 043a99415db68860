#include "client/cluster/lease_holder.h"

#include <algorithm>

#include "base/sabotage.h"
#include "wire/ahead_methods.h"

namespace upwell {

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
  const std::scoped_lock hold(shared_->lock);
  if (shared_->wires.try_emplace(address).second) listening_.Spawn(Listen(address));
}

std::uint64_t LeaseHolder::Shared::SureEpoch() const {
  const std::scoped_lock hold(lock);
  const bool quiet =
      std::ranges::all_of(wires, [](const auto& wire) { return wire.second && !wire.second(); });
  return quiet || Sabotaged("ignore-unread-recall") ? epoch.load() : 0;
}

Task<> LeaseHolder::Listen(std::string address) {
  pb::RecallRequest request;
  request.set_holder(id_);
  co_await caller_.Connect(address, Channel::kRecall, kNever);
  for (bool recalled = false;; recalled = true) {
    {
      const std::scoped_lock hold(shared_->lock);
      shared_->wires[address] = caller_.SetTripwire(address, Channel::kRecall);
    }
    request.set_epoch(*epoch_ + (recalled && Sabotaged("keep-recalled-leases") ? 1 : 0));
    const auto reply = co_await caller_.Call<RecallMethod>(address, request, kNever);
    if (!Sabotaged("keep-recalled-leases")) ++*epoch_;
    if (!reply.ok()) break;
  }
  const std::scoped_lock hold(shared_->lock);
  shared_->wires.erase(address);
}

}  // namespace upwell
