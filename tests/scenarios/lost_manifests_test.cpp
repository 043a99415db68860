// Both copies of the list of an attached array's files are lost.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "recovery/backup.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class LostManifests : public testing::Test {
 protected:
  static constexpr std::size_t kChunks = 2 * 5 * 8;

  void Attach(NodeOptions options) {
    // The dice choose the files' format, and a lone Zarr array needs no object.
    for (std::uint64_t seed = 1; sound_.empty(); ++seed) {
      scenario_.emplace(options, seed);
      ArraySpec spec = Scenario::Tiles();
      spec.name = "files";
      array_ = &scenario_->testbed.witness.AddArray(spec, kValueBytes, 3);
      array_->takes_files = true;
      scenario_->testbed.witness.MakeFiles(*array_);
      scenario_->testbed.witness.data_may_seem_lost = true;
      handle_ = *Run(scenario_->testbed.witness.Open(client(), *array_));
      Run(scenario_->testbed.Flush());
      for (const auto& object : objects()) {
        if (object.first.starts_with("manifests/")) sound_.insert(object);
      }
    }
    ASSERT_TRUE(Run(Evict(client(), true)).ok());
  }

  template <typename T>
  T Run(Task<T> task) {
    return scenario_->world.Run(std::move(task));
  }
  Client& client() { return scenario_->testbed.client; }
  std::map<std::string, std::string>& objects() { return scenario_->cluster.archive.objects; }
  Status Read(Box box) { return Run(scenario_->testbed.witness.Read(client(), handle_, {box})); }
  void WriteAndFlush(Box box) {
    ASSERT_TRUE(Run(scenario_->testbed.witness.Write(client(), {{array_, box}})).ok());
    Run(scenario_->testbed.Flush());
  }
  std::size_t CountLost() { return Run(FindLosses(client(), LossAction::kList))->size(); }

  std::optional<Scenario> scenario_;
  ArrayModel* array_ = nullptr;
  Handle handle_;
  std::map<std::string, std::string> sound_;
};

TEST_F(LostManifests, EachChunkIsListedOnceWhetherOrNotAReadHasMetIt) {
  Attach(Scenario::Nodes(3));
  for (const auto& [name, object] : sound_) objects()[name].assign(object.size(), 'x');
  EXPECT_EQ(CountLost(), kChunks);
  EXPECT_EQ(Read(scenario_->one_chunk).code(), Code::kDataLoss);
  EXPECT_EQ(CountLost(), kChunks);

  WriteAndFlush(array_->Slab(1, 2));
  scenario_->world.RunFor(15s);     // What a prefetch has met is checked again only now and then.
  EXPECT_EQ(CountLost(), kChunks);  // A moment lacks what was overwritten.
  scenario_->EndHistory(array_->spec.name);
  Run(scenario_->testbed.Flush());
  scenario_->world.RunFor(15s);
  EXPECT_EQ(CountLost(), kChunks / 2);
  for (const auto& [name, object] : sound_) objects()[name] = object;
  scenario_->AwaitWhole();
  EXPECT_TRUE(Read(array_->Slab(0, 2)).ok());
}

TEST_F(LostManifests, TheScrubFindsThem) {
  NodeOptions options = Scenario::Nodes(3);
  options.scrub_period = 1min;
  Attach(options);
  for (const auto& [name, object] : sound_) objects().erase(name);
  scenario_->world.RunFor(2min);
  const Result<ClusterStatus> status = Run(GetStatus(client()));
  std::int64_t losses = 0;
  for (const NodeStatus& node : status->nodes) losses += node.counters.at("losses_now");
  EXPECT_EQ(losses, kChunks);
}

TEST_F(LostManifests, ACopyThatKeepsFailingStopsNoBackupAndIsStoredAgain) {
  NodeOptions options = Scenario::Nodes(3);
  options.scrub_period = 10min;
  Attach(options);
  World& world = scenario_->world;
  SimArchive backup(world);
  SimArchive& archive = scenario_->cluster.archive;
  archive.failing.insert(sound_.begin()->first);
  EXPECT_EQ(Run(BackUp(client(), backup)).status().message(), "");
  backup.failing.insert(sound_.begin()->first);
  SimArchive copy(world);
  EXPECT_EQ(Run(CopyBackup(world.runtime(), backup, copy)).status().message(), "");
  world.RunFor(6min);
  EXPECT_THAT(archive.failing, testing::IsEmpty());
}

// The node's own checks of what is lost always have one waiting for the little memory that there
// is.
TEST_F(LostManifests, AreListedThoughTheNodesOwnWorkNeverRests) {
  NodeOptions options = Scenario::Nodes(2);
  options.memory_bytes = 256;
  options.scrub_period = 1s;
  options.scrub_rate_bytes_per_s = 0;
  Attach(options);
  for (const auto& [name, object] : sound_) objects()[name].assign(object.size(), 'x');
  WriteAndFlush({{0, 1}, {0, 1}, {0, 5}});
  EXPECT_EQ(Read(array_->Slab(0, 2)).code(), Code::kDataLoss);
  scenario_->cluster.archive.conditions.latency = {400ms, 800ms};
  scenario_->world.RunFor(30s);
  EXPECT_TRUE(
      Run(Within(scenario_->world.runtime().Now() + 2min, FindLosses(client(), LossAction::kList)))
          .has_value());
}

}  // namespace
}  // namespace upwell::sim
