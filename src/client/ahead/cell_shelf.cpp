#include "client/ahead/cell_shelf.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/units.h"

namespace upwell {
namespace {

// What a box takes besides its cells.
constexpr std::int64_t kBookkeepingBytes = 512;
// The uses of at most this many boxes are counted.
constexpr std::int64_t kMaxCountedBoxes = 4096;

std::uint64_t HashOf(const Box& box) {
  std::uint64_t hash = 0;
  for (const Range& range : box) hash = absl::HashOf(hash, range.start, range.stop, range.step);
  return hash;
}

}  // namespace

Recent<CellShelf::Place>::Items CellShelf::State::Forget(Recent<Place>::Items gone) {
  for (const auto& item : gone) bytes_on_trial -= item.value.bytes_on_trial;
  return gone;
}

std::shared_ptr<const KeptBox> CellShelf::Find(std::uint64_t owner, const Box& box) {
  return state_.With([&](State& state) {
    const Place* place = state.places.Use({owner, HashOf(box)});
    return place != nullptr && place->kept->box == box ? place->kept : nullptr;
  });
}

void CellShelf::Keep(std::uint64_t owner, KeptBox kept, bool on_trial, std::int64_t limit_bytes) {
  const std::int64_t weight = kept.bytes + kBookkeepingBytes;
  const std::uint64_t hash = HashOf(kept.box);
  Place place{std::make_shared<KeptBox>(std::move(kept)), on_trial ? weight : 0};
  state_.With([&](State& state) {
    state.bytes_on_trial += place.bytes_on_trial;
    state.uses.Erase({owner, hash});
    return state.Forget(state.places.Put({{owner, hash}, weight, std::move(place)}, limit_bytes));
  });
}

void CellShelf::EndTrial(std::uint64_t owner, const Box& box) {
  state_.With([&](State& state) {
    if (Place* place = state.places.Use({owner, HashOf(box)}))
      state.bytes_on_trial -= std::exchange(place->bytes_on_trial, 0);
  });
}

std::int64_t CellShelf::bytes_on_trial() const {
  return state_.With([](const State& state) { return state.bytes_on_trial; });
}

void CellShelf::Discard(std::uint64_t owner, const Box& box) {
  state_.With([&](State& state) { return state.Forget(state.places.Erase({owner, HashOf(box)})); });
}

void CellShelf::DiscardAllOf(std::uint64_t owner) {
  state_.With([&](State& state) {
    state.uses.EraseAllOf(owner);
    return state.Forget(state.places.EraseAllOf(owner));
  });
}

std::int64_t CellShelf::CountUse(std::uint64_t owner, const Box& box, std::int64_t bytes,
                                 std::int64_t limit_bytes) {
  const Recent<std::int64_t>::Key key{owner, HashOf(box)};
  const std::int64_t weight = std::max(bytes + kBookkeepingBytes, limit_bytes / kMaxCountedBoxes);
  return state_.With([&](State& state) -> std::int64_t {
    if (std::int64_t* uses = state.uses.Use(key)) return (*uses)++;
    state.uses.Put({key, weight, 1}, limit_bytes);
    return 0;
  });
}

}  // namespace upwell
