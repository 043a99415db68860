// Snapshots that copy nothing, compared with plain copies of the catalog.
#include <gmock/gmock.h>

#include <random>

#include "base/limits.h"
#include "log/state/catalog_rules.h"
#include "log/state/catalog_writer.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

using Digests = std::map<std::string, std::uint64_t>;

class History : public testing::Test, protected TestLog {
 protected:
  History() : TestLog(1) {}

  const Catalog& catalog() const { return *state().catalog; }

  Status Take(const std::string& name, const std::string& subject, bool lasting = false) {
    pb::Record record = NewChange();
    pb::Edit::TakeSnapshot& take = *record.mutable_change()->add_edits()->mutable_take_snapshot();
    take.set_name(name);
    take.set_lasting(lasting);
    const ArrayId* array = catalog().names.Get(subject);
    array != nullptr ? take.set_array(Raw(*array)) : take.set_group(subject);
    return Append(record);
  }

  void Release(const std::string& name) {
    pb::Record record = NewChange();
    record.mutable_change()->add_edits()->set_release_snapshot_by_name(name);
    Accept(record);
  }

  void AddAnnotate(pb::Record& record, const std::string& name, const std::string& text) const {
    auto* edit = record.mutable_change()->add_edits()->mutable_set_attributes();
    const ArrayId* array = catalog().names.Get(name);
    array != nullptr ? edit->set_array(Raw(*array)) : edit->set_group(name);
    Encode(Attributes{{"history", text}}, edit->mutable_set());
  }
};

Digests Listed(const Catalog& catalog, const std::string& top, const SnapshotEntry* snapshot,
               std::optional<int> levels) {
  Digests found;
  catalog.ForEachBelow(top, snapshot, levels, [&found](const NamedEntry& entry) {
    const auto digest = entry.array ? DigestOf(*entry.array) : DigestOf(entry.name, *entry.group);
    EXPECT_TRUE(found.emplace(entry.name, digest).second) << entry.name;
    return true;
  });
  return found;
}

Digests Expected(const Catalog& then, const std::string& subject, const std::string& top,
                 std::optional<int> levels) {
  Digests all;
  for (const auto& [id, array] : then.arrays) all[array->spec.name] = DigestOf(*array);
  for (const auto& [name, group] : then.groups) all[name] = DigestOf(name, *group);
  std::erase_if(all, [&](const auto& entry) {
    const std::string& name = entry.first;
    if (!IsWithin(name, subject) || !IsWithin(name, top)) return true;
    return levels && std::ranges::count(name.substr(top.size()), '/') + top.empty() > *levels;
  });
  return all;
}

// Its snapshots and former entries, put together in another order, as from several checkpoints.
Catalog Shuffled(const Catalog& catalog, int seed) {
  Catalog other;
  std::vector<std::function<void()>> steps;
  for (const auto& [name, snapshot] : catalog.snapshots)
    steps.emplace_back([&other, name, snapshot] { other.PutSnapshot(name, snapshot); });
  for (const auto& [key, former] : catalog.history().by_name())
    steps.emplace_back([&other, former] { other.PutFormer(*former); });
  std::ranges::shuffle(steps, std::mt19937(seed));
  for (const auto& step : steps) step();
  return other;
}

TEST_F(History, ShowsEachSnapshotItsCatalogAndKeepsNothingElse) {
  std::mt19937 random(7);
  const auto name = [&random] {
    const std::array parts = {"a", "a-", "a0"};
    std::string path = parts[random() % 3];
    for (auto more = random() % 3; more > 0; --more) path += std::string("/") + parts[random() % 3];
    return path;
  };
  std::map<Version, std::shared_ptr<const Catalog>> copies;
  const std::uint64_t first_id = state().next_array;
  std::size_t most_kept = 0;
  for (int round = 0; round < 3'000; ++round) {
    SCOPED_TRACE(round);
    const std::string snapshot = std::to_string(random() % 12);
    if (random() % 6 != 0) {
      pb::Record record = NewChange();
      for (auto edits = 1 + random() % 2; edits > 0; --edits) {
        const auto kind = random() % 6;
        if (kind <= 1) AddCreate(record, name(), 4);
        if (kind == 2) AddAnnotate(record, name(), std::to_string(round));
        if (kind == 3) record.mutable_change()->add_edits()->set_remove(name());
        if (kind < 4) continue;
        auto* rename = record.mutable_change()->add_edits()->mutable_rename();
        rename->set_from(name());
        rename->set_to(name());
      }
      std::ignore = Append(record);
    } else if (catalog().snapshots.contains(snapshot)) {
      Release(snapshot);
    } else {
      std::ignore = Take(snapshot, random() % 4 == 0 ? "" : name());
    }
    copies[state().version] = state().catalog;
    if (catalog().moments().size() > 4) {
      pb::Record record = NewChange();
      record.mutable_change()->add_edits()->mutable_history()->set_forget_through(
          Raw(catalog().moments().begin()->second->version));
      Accept(record);
      copies[state().version] = state().catalog;
    }

    const Catalog restored = *Decode(Encode(state()).catalog());
    ASSERT_EQ(restored.digest(), catalog().digest());
    const std::string top = random() % 2 == 0 ? "" : name();
    const auto levels = random() % 2 == 0 ? std::nullopt : std::optional<int>(random() % 3);
    ASSERT_EQ(Listed(catalog(), top, nullptr, levels), Expected(catalog(), "", top, levels));
    std::map<const FormerEntry*, bool> seen;  // And whether by a user's snapshot.
    for (const auto& [taken, shared] : catalog().snapshots) {
      const SnapshotEntry& entry = *shared;
      const std::shared_ptr<const Catalog>& then = copies.at(entry.version);
      ASSERT_EQ(Listed(restored, top, &entry, levels), Expected(*then, entry.subject, top, levels));
      for (std::uint64_t id = first_id; id < state().next_array; ++id) {
        const auto array = then->Find(ArrayId{id});
        const bool kept = array && IsWithin(array->spec.name, entry.subject);
        ASSERT_EQ(catalog().Find(ArrayId{id}, entry), kept ? array : nullptr);
        ASSERT_TRUE(!kept || catalog().FindReadable({ArrayId{id}}));
      }
      for (const auto& [key, former] : catalog().history().by_name()) {
        if (!IsWithin(key.first, entry.subject)) continue;
        if (const auto* found = catalog().history().At(key.first, entry.version))
          seen[found] |= !entry.moment;
      }
    }
    ASSERT_EQ(catalog().history().by_name().size(), seen.size());
    HistoryLedger expected;
    for (const auto& [former, by_user] : seen) {
      if (!by_user) expected.CountFormer(former->name, former->until, ChargeFor(*former), 1);
    }
    for (const auto& [key, moment] : catalog().moments())
      expected.CountMoment(key.second, key.first, std::ssize(moment->moment->SerializeAsString()),
                           1);
    const auto count_of = [&](const auto& moment) {
      return expected.by_subject().at(moment.first.second).moments;
    };
    const auto next_to_go = std::ranges::max_element(catalog().moments(), {}, count_of);
    for (const Catalog& one : {catalog(), restored, Shuffled(catalog(), round)}) {
      ASSERT_TRUE(one.moments().empty() ||
                  one.history().ledger().OldestOfMostMoments() == next_to_go->first);
      ASSERT_TRUE(std::ranges::equal(one.history().ledger().by_subject(), expected.by_subject()));
      ASSERT_TRUE(std::ranges::equal(one.history().ledger().by_change(), expected.by_change()));
    }
    most_kept = std::max(most_kept, seen.size());
  }
  EXPECT_GT(most_kept, 30);
}

TEST_F(History, SnapshotsOfALargeGroupAddLittleToTheStoredState) {
  for (int batch = 0; batch < 4; ++batch) {
    pb::Record many = NewChange();
    for (int i = 0; i < 2'500; ++i) AddCreate(many, fmt::format("g/{}/{}", batch, i), 10);
    Accept(many);
  }
  const std::size_t alone = Encode(state()).ByteSizeLong();
  for (int i = 0; i < 1'500; ++i) {
    ASSERT_TRUE(Take(std::to_string(i), "g").ok());
    pb::Record edit = NewChange();
    AddAnnotate(edit, "g/0/0", std::to_string(i));
    Accept(edit);
  }
  const pb::State stored = Encode(state());
  EXPECT_GT(stored.catalog().pages_size(), 1);
  EXPECT_LT(stored.ByteSizeLong(), alone + 1'500 * 100);
  EXPECT_EQ(HashOf(*Decode(stored)), HashOf(state()));
}

TEST_F(History, AFullOneStopsFurtherSnapshotsButNoEditAndWarnsLongBefore) {
  Create("a", 1);
  const std::string text(kMaxAttributeBytes - 100, 'x');
  int taken = 0;
  int warned = 0;
  for (Status status; status.ok(); status = Take(std::to_string(taken++), "a")) {
    pb::Record edit = NewChange();
    AddAnnotate(edit, "a", text);
    Accept(edit);
    warned += CatalogWarnings(catalog(), 64 * kGiB).empty() ? 0 : 1;
    ASSERT_LT(taken, 1'000);
  }
  EXPECT_GT(warned, taken / 4);
  EXPECT_LT(warned, taken / 2);
  EXPECT_TRUE(Take("kept", "a", true).ok());
  Release("0");
  Release("1");
  EXPECT_TRUE(Take("again", "a").ok());
}

TEST_F(History, AFullCatalogRefusesMoreAndWarnsLongBefore) {
  const std::string text(kMaxAttributeBytes - 100, 'x');
  int made = 0;
  int warned = 0;
  for (Status status; status.ok(); ++made) {
    pb::Record record = NewChange();
    AddCreate(record, std::to_string(made), 1);
    auto* spec = record.mutable_change()->mutable_edits(0)->mutable_create_array()->mutable_spec();
    Encode(Attributes{{"text", text}}, spec->mutable_attributes());
    status = Append(record);
    warned += CatalogWarnings(catalog(), 64 * kGiB).empty() ? 0 : 1;
    ASSERT_LT(made, 1'100);
  }
  EXPECT_GT(made, 1'000);
  EXPECT_GT(warned, made / 4);
  EXPECT_LT(warned, made / 2);
}

}  // namespace
}  // namespace upwell
