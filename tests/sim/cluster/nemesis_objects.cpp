// Some objects of the archive are out of sight or keep failing for a while, and are then as before.
#include "client/catalog/admin.h"
#include "sim/cluster/nemesis.h"

namespace upwell::sim {

// Nothing is destroyed, so in the end every cell must be there.
Task<> Nemesis::SickenObjects(Dice dice) {
  SimArchive& archive = cluster_.archive;
  co_await testbed_.OpenArrays();
  for (;;) {
    co_await Sleep(dice.Between({0s, 4s}));
    // With one that is damaged for good, the set's other packs are needed before anyone can know.
    if (std::exchange(has_damaged_object_, true)) continue;
    const std::size_t kind = dice.Below(3);
    std::set<std::string>& sick =
        *std::array{&archive.unseen, &archive.failing, &archive.hollow}.at(kind);
    const absl::Cleanup heal = [&] {
      sick.clear();
      has_damaged_object_ = false;
    };
    const std::string fault = fmt::format(
        "objects {}", std::array{"out of sight", "that keep failing", "not found"}.at(kind));
    ++testbed_.witness.outcomes["fault: " + fault];
    testbed_.witness.data_may_seem_lost = true;
    const double share = dice.OneOf({0.05, 0.3, 0.7});
    // Some of those that are stored meanwhile fall sick too.
    const bool spreads = dice.Chance(0.5);
    const MonotonicTime end = Now() + dice.Between({0s, dice.OneOf<Duration>({1s, 5s, 20s})});
    for (std::set<std::string> drawn; Now() < end; co_await Sleep(200ms)) {
      const bool is_first = drawn.empty();
      for (const auto& [name, bytes] : archive.objects) {
        if (!drawn.insert(name).second || !(is_first || spreads) || !dice.Chance(share)) continue;
        Trace("FAULT {}: {}", fault, name);
        sick.insert(name);
      }
      if (is_first && dice.Chance(0.5))
        std::ignore = co_await Within(Now() + 1s, upwell::Evict(testbed_.client, true));
    }
    Trace("fault over: {}", fault);
  }
}

}  // namespace upwell::sim
