// Restores into clusters whose logs are at any level.
#include <gmock/gmock.h>

#include "base/limits.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "log/records/declarations.h"
#include "recovery/backup.h"
#include "recovery/restore.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class ClusterAtLevel {
 public:
  explicit ClusterAtLevel(Level level) : scenario_(OptionsAt(level)) {}

  void Apply(std::vector<Edit> edits) {
    const Transaction transaction{.edits = std::move(edits)};
    EXPECT_EQ(world_.Run(Commit(client_, transaction)).status().message(), "");
  }
  ArrayInfo InfoOf(const std::string& name) {
    return world_.Run(List(client_, name))->arrays.at(0);
  }
  std::uint64_t Create(const std::string& name, std::int64_t steps) {
    Apply(
        {edit::CreateArray{{.name = name, .shape = {steps}, .dtype = "int32", .dims = {"time"}}}});
    return InfoOf(name).id;
  }
  void BackUp() {
    world_.Run(scenario_.testbed.Flush());
    EXPECT_EQ(world_.Run(upwell::BackUp(client_, backup_)).status().message(), "");
  }
  Status Restore(const std::string& name) {
    return world_.Run(upwell::Restore(client_, backup_, name, "copy", {})).status();
  }
  // Somebody deletes all that is staged, as soon as the restore has made a group of that name.
  Status RestoreDespiteCleaner(const std::string& name, const std::string& inner) {
    const auto restore = [](Client& client, Archive& backup, std::string old) -> Task<Status> {
      co_return (co_await upwell::Restore(client, backup, old, "copy", {})).status();
    };
    User& user = scenario_.AddUser("restorer");
    const Future<Status> done = Scenario::Start(user, restore(*user.client, backup_, name));
    scenario_.AwaitRecord([&](const pb::Record& record) {
      return std::ranges::any_of(record.change().edits(), [&](const pb::Edit& edit) {
        return edit.create_group().name().ends_with(inner);
      });
    });
    user.process.Pause();
    Apply({edit::Remove{".staging"}});
    user.process.Resume();
    return scenario_.Await(done);
  }
  auto& objects() { return backup_.objects; }

 private:
  static NodeOptions OptionsAt(Level level) {
    NodeOptions options = Scenario::Nodes(3);
    options.release = {.level = level};
    return options;
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  SimArchive backup_{world_};
};

TEST(RestoreAcrossLevels, TakesAnArrayWhoseWindowHasPassedItsEnd) {
  ClusterAtLevel old(Level::kRelease04);
  const std::uint64_t fast = old.Create("e/m0/v", 3);
  const std::uint64_t slow = old.Create("e/m1/v", 3);
  old.Apply({edit::Publish{fast, 0, 3}, edit::Publish{slow, 0, 3}});
  const std::uint64_t late = old.Create("e/m1/late", 3);
  old.Apply(
      {edit::SetAttributes{.group = "e", .set = {{kSharedWindowKey, SharedWindow(2, "time")}}},
       edit::Retain{fast, 2, true}, edit::Retain{late, 2, true}});
  old.Apply({edit::Resize{fast, {9}}, edit::Publish{fast, 3, 6}});
  ASSERT_THAT(old.InfoOf("e/m1/late").dropped, testing::ElementsAre(Range{0, 7}));
  old.BackUp();
  ASSERT_EQ(old.Restore("e").message(), "");
  EXPECT_THAT(old.InfoOf("copy/m1/late").dropped, testing::ElementsAre(Range{0, 3}));
}

TEST(RestoreAcrossLevels, GivesNoDeclaredMembersToAClusterThatWouldInferOthers) {
  decltype(SimArchive::objects) objects;
  {
    ClusterAtLevel source(kNewestLevel);
    for (const char* name : {"e/m0/v", "e/normals/v"}) source.Create(name, 3);
    source.Apply({edit::SetMembers{"e", {"m*"}}});
    source.BackUp();
    objects = source.objects();
  }
  ClusterAtLevel old(Level::kRelease04);
  old.objects() = objects;
  EXPECT_THAT(old.Restore("e").message(), testing::HasSubstr("upgrade"));
  EXPECT_EQ(old.Restore("e/m0").message(), "");
}

TEST(RestoreAcrossLevels, TakesACycleThatWasFinishedWithFullAttributes) {
  ClusterAtLevel old(Level::kRelease07);
  const Attributes full{{"a", std::string(kMaxAttributeBytes - 1, 'x')}};
  const std::uint64_t cycle = old.Create("g/1", 1);
  old.Apply({edit::SetAttributes{.array = cycle, .set = full},
             edit::SetCycles{"g", {.format = "%n", .steps = 1}}});
  old.Apply({edit::Publish{cycle, 0, 1}});
  ASSERT_TRUE(old.InfoOf("g/1").spec.attributes.contains(kFinishedKey));
  old.BackUp();

  for (const auto& [name, copy] : {std::pair("g", "copy/1"), std::pair("g/1", "copy")}) {
    ClusterAtLevel fresh(kNewestLevel);
    fresh.objects() = old.objects();
    ASSERT_EQ(fresh.Restore(name).message(), "");
    EXPECT_EQ(fresh.InfoOf(copy).spec.attributes.at("a"), full.at("a"));
  }
}

TEST(RestoreAcrossLevels, FailsIfWhatItHasCopiedIsDeleted) {
  ClusterAtLevel cluster(kNewestLevel);
  cluster.Create("e/m0/v", 3);
  cluster.BackUp();
  EXPECT_EQ(cluster.RestoreDespiteCleaner("e", "/m0").code(), Code::kNotFound);
}

}  // namespace
}  // namespace upwell::sim
