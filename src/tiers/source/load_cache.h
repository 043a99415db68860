// Keeps the recent results of loads whose answers never change.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/single_flight.h"

namespace upwell {

// `Value` has a field `charge_bytes`. Failures are not kept.
template <typename Value>
class LoadCache {
 public:
  using Pointer = std::shared_ptr<const Value>;

  explicit LoadCache(std::int64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Concurrent misses share one `load()`, which must own all that it uses.
  template <typename Load>
  Task<Result<Pointer>> Get(std::string key, Load load) {
    if (const auto found = places_.find(key); found != places_.end()) {
      by_recency_.splice(by_recency_.begin(), by_recency_, found->second);
      co_return found->second->second;
    }
    Result<Pointer> loaded = co_await loads_.Run(key, std::move(load));
    if (loaded.ok() && !places_.contains(key)) Keep(std::move(key), *loaded);
    co_return loaded;
  }

  void Clear() {
    places_.clear();
    by_recency_.clear();
    used_bytes_ = 0;
  }

 private:
  using Entries = std::list<std::pair<std::string, Pointer>>;
  static constexpr std::int64_t kEntryBytes = 256;

  static std::int64_t ChargeFor(const Entries::value_type& entry) {
    return kEntryBytes + 2 * std::ssize(entry.first) + entry.second->charge_bytes;
  }

  // The newest stays, however large it is.
  void Keep(std::string key, Pointer value) {
    used_bytes_ += ChargeFor(by_recency_.emplace_front(key, std::move(value)));
    places_.emplace(std::move(key), by_recency_.begin());
    for (; used_bytes_ > capacity_bytes_ && by_recency_.size() > 1; by_recency_.pop_back()) {
      used_bytes_ -= ChargeFor(by_recency_.back());
      places_.erase(by_recency_.back().first);
    }
  }

  const std::int64_t capacity_bytes_;
  std::int64_t used_bytes_ = 0;
  Entries by_recency_;  // The most recent first.
  std::map<std::string, typename Entries::iterator> places_;
  SingleFlight<std::string, Result<Pointer>> loads_;
};

}  // namespace upwell
