// The newest description of one array that a process has seen.
#pragma once

#include <atomic>
#include <list>
#include <memory>

#include "base/time.h"
#include "client/cluster/guarded.h"
#include "log/state/catalog.h"
#include "upwell/info.h"

namespace upwell {

ArrayInfo InfoOf(const ArrayEntry& entry);

// Thread-safe.
class KnownArray {
 public:
  struct Facts {
    ArrayEntry entry;
    ArrayInfo info;
    Version as_of{};
  };

  KnownArray(const ArrayEntry& entry, Version as_of);

  // The newest. Each lasts as long as this object.
  const std::shared_ptr<const Layout>& layout() const { return *layout_.load(); }
  // Keeps the newer.
  void UpdateLayout(std::shared_ptr<const Layout> layout, Version as_of);
  std::shared_ptr<const Facts> facts() const;
  // Keeps the newer.
  void Update(std::shared_ptr<const Facts> facts);

  // Call when a node has said that cells which the facts admit are dropped or removed.
  void Doubt() { ++doubts_; }
  // Zero if there is none. Otherwise pass it to `ClearDoubt`, after a refresh that began later.
  std::uint64_t open_doubt() const { return doubts_ > cleared_ ? doubts_.load() : 0; }
  void ClearDoubt(std::uint64_t doubt) { cleared_ = doubt; }

  // Whether the caller is to ask for new layouts. True at most once in each period.
  bool TakeTurnToLook(MonotonicTime now, Duration period);

 private:
  Guarded<std::list<std::shared_ptr<const Layout>>>
      layouts_;  // One for each epoch that was heard of.
  std::atomic<const std::shared_ptr<const Layout>*> layout_;
  Guarded<std::shared_ptr<const Facts>> facts_;
  std::atomic<std::uint64_t> doubts_ = 0;
  std::atomic<std::uint64_t> cleared_ = 0;
  std::atomic<MonotonicTime> next_look_ = MonotonicTime::min();
};

}  // namespace upwell
