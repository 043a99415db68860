#include "base/persistent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace upwell {
namespace {

using Entries = std::vector<std::pair<int, int>>;

TEST(PersistentMap, EveryCopyActsAsAMapOfItsOwn) {
  std::mt19937 random(1);
  std::vector<std::pair<PersistentMap<int, int>, std::map<int, int>>> copies(8);
  for (int i = 0; i < 20'000; ++i) {
    auto& [map, model] = copies[random() % copies.size()];
    const int key = static_cast<int>(random() % 200);
    if (random() % 50 == 0) {
      copies[random() % copies.size()] = {map, model};
    } else if (random() % 3 == 0) {
      map.Erase(key);
      model.erase(key);
    } else {
      map.Set(key, model[key] = i);
    }
    const auto& [other, expected] = copies[random() % copies.size()];
    ASSERT_EQ(other.size(), expected.size());
    ASSERT_EQ(Entries(other.begin(), other.end()), Entries(expected.begin(), expected.end()));
    ASSERT_EQ(Entries(other.lower_bound(key), other.end()),
              Entries(expected.lower_bound(key), expected.end()));
    ASSERT_EQ(other.contains(key), expected.contains(key));
    ASSERT_EQ(other.find(key) != other.end(), expected.contains(key));
    Entries visited;
    map.ForEachNotIn(other, [&](int k, int value) { visited.emplace_back(k, value); });
    Entries differing;
    std::ranges::set_difference(model, expected, std::back_inserter(differing));
    ASSERT_EQ(visited, differing);
  }
}

struct Counted {
  explicit Counted(int& copies) : count(&copies) {}
  Counted(const Counted& other) : count(other.count) { ++*count; }
  Counted& operator=(const Counted&) = default;
  bool operator==(const Counted& /*other*/) const { return ++*count > 0; }

  int* count;  // Of copies and comparisons.
};

TEST(PersistentMap, AChangeToACopyCopiesOnlyOnePath) {
  int copies = 0;
  PersistentMap<int, Counted> map;
  for (int key = 0; key < 65'536; ++key) {
    const auto before = map;
    copies = 0;
    map.Set(key, Counted(copies));
    if (key % 3 == 0) map.Erase(key / 2);
    ASSERT_LE(copies, 64) << key;
  }
}

TEST(PersistentMap, ComparingCopiesSkipsWhatTheyShare) {
  int comparisons = 0;
  PersistentMap<int, Counted> map;
  for (int key = 0; key < 65'536; ++key) map.Set(key, Counted(comparisons));
  for (int key = 0; key < 65'536; key += 97) {
    auto copy = map;
    copy.Erase(key);
    comparisons = 0;
    std::vector<int> visited;
    map.ForEachNotIn(copy, [&](int k, const Counted& /*value*/) { visited.push_back(k); });
    ASSERT_EQ(visited, std::vector{key});
    ASSERT_LE(comparisons, 64) << key;
  }
}

}  // namespace
}  // namespace upwell
