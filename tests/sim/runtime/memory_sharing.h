// Lets simulated processes read each other's memory, as if all ran on one machine.
#pragma once

#include <map>

#include "runtime/memory_sharing.h"

namespace upwell::sim {

// A reader reaches a process that is paused or cut off, and sees the pages of one that has ended.
class SimMemorySharing final : public MemorySharing {
 public:
  // Until then, processes have no place.
  void Enable() { place_ = "the world"; }

  const std::string& place() const override { return place_; }
  Result<std::unique_ptr<MemoryOffer>> Offer(std::size_t board_bytes,
                                             std::size_t inbox_bytes) override;
  Result<std::unique_ptr<ForeignMemory>> Open(const std::string& ticket) override;

  struct Pages;

 private:
  std::string place_;
  std::map<std::string, std::weak_ptr<Pages>> offered_;
};

}  // namespace upwell::sim
