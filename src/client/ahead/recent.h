// A table that forgets what was used least recently.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>

namespace upwell {

// Each value belongs to an owner, and has a weight. Not thread-safe.
template <typename Value>
class Recent {
 public:
  struct Key {
    std::uint64_t owner = 0;
    std::uint64_t hash = 0;
    auto operator<=>(const Key&) const = default;
  };
  struct Item {
    Key key;
    std::int64_t weight = 0;
    Value value;
  };
  // Those that were taken out, for the caller to destroy where that holds nobody up.
  using Items = std::list<Item>;

  // Counts as a use. Null if there is none.
  Value* Use(const Key& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    items_.splice(items_.end(), items_, found->second);
    return &found->second->value;
  }

  // Replaces any value of that key, and then forgets others until all weigh at most `limit`.
  Items Put(Item item, std::int64_t limit) {
    Items gone = Erase(item.key);
    weight_ += item.weight;
    const auto place = items_.insert(items_.end(), std::move(item));
    places_[place->key] = place;
    while (weight_ > limit) gone.splice(gone.end(), Erase(items_.front().key));
    return gone;
  }

  Items Erase(Key key) { return EraseBetween(key, key); }
  Items EraseAllOf(std::uint64_t owner) { return EraseBetween({owner, 0}, {owner, UINT64_MAX}); }

 private:
  Items EraseBetween(Key first, Key last) {
    Items gone;
    for (auto at = places_.lower_bound(first); at != places_.end() && at->first <= last;) {
      weight_ -= at->second->weight;
      gone.splice(gone.end(), items_, at->second);
      at = places_.erase(at);
    }
    return gone;
  }

  Items items_;  // The last was used last.
  std::map<Key, typename Items::iterator> places_;
  std::int64_t weight_ = 0;
};

}  // namespace upwell
