// A client's side of leases on cells: its name to the nodes, and its answers to their recalls.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "base/scope.h"
#include "rpc/caller.h"
#include "wire/messages.pb.h"

namespace upwell {

// Says until when some cells are known to be the newest. Starts expired.
struct CellLease {
  // `sent` is when the request left, because its answer may have been on the way for any time.
  static CellLease Of(const pb::ReadRequest& request, MonotonicTime sent,
                      const pb::ReadResponse& response);
  // Holds for as long as all of them do.
  static CellLease OfAll(std::span<const CellLease> leases);

  MonotonicTime expiry = MonotonicTime::min();
  std::uint64_t epoch = 0;  // It is void once the holder has left this one.
  std::int64_t breadth = 0;
};

// Any recall makes it give all of its leases back, by starting a new epoch. So it lists none, and
// a lease that is still on its way is void on arrival. Belongs to one runtime.
class LeaseHolder {
 public:
  // What any thread may look at.
  struct Shared {
    // Zero while a recall may have come that has not been acted on. A pause may have stopped the
    // clock, so a lease that has time left proves nothing by itself.
    std::uint64_t SureEpoch() const;

    std::atomic<std::uint64_t> epoch = 1;
    mutable std::mutex lock;  // For the wires. A forked child never takes its parent's.
    std::map<std::string, Tripwire> wires;  // Empty until the node can recall.
  };
  using Epoch = std::shared_ptr<const Shared>;

  LeaseHolder(Caller& caller, std::uint64_t id) : caller_(caller), id_(id) {}

  std::uint64_t id() const { return id_; }
  Epoch epoch() const { return shared_; }
  // Never the same twice, and never zero.
  std::uint64_t NumberSlice() { return ++slices_; }

  // Makes `request` ask that node for a lease, and listens for its recalls.
  void Ask(const std::string& address, std::uint64_t slice, pb::ReadRequest& request);

 private:
  Task<> Listen(std::string address);

  Caller& caller_;
  const std::uint64_t id_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::atomic<std::uint64_t>* const epoch_ = &shared_->epoch;
  std::uint64_t slices_ = 0;
  Scope listening_;
};

}  // namespace upwell
