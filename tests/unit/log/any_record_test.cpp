// Feeds the machine arbitrary records. One that crashed it would stop every node, for good.
#include <random>
#include <ranges>

#include "log/apply/disturbance.h"
#include "log/history/moments.h"
#include "log/history/revert.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/catalog_writer.h"
#include "log/state/source_rules.h"
#include "unit/log/record_maker.h"

namespace upwell {
namespace {

constexpr int kShards = RecordMaker::kShards;

// All but the position.
std::string Substance(const LogState& state) {
  pb::State encoded = Encode(state);
  encoded.clear_version();
  encoded.clear_last_batch();
  encoded.clear_last_checksum();
  return encoded.SerializeAsString();
}

// What nodes look up without asking, and what the rule of two copies rests on.
void ExpectSound(const LogState& state) {
  EXPECT_TRUE(state.committer == MemberId{} || state.InGoodStanding(state.committer));
  EXPECT_EQ(state.catalog->names.size(), state.catalog->arrays.size());
  const Catalog recounted = *Decode(Encode(state).catalog());
  EXPECT_EQ(state.catalog->digest(), recounted.digest());
  EXPECT_EQ(state.catalog->charge_bytes(), recounted.charge_bytes());
  for (const bool lasting : {false, true})
    EXPECT_EQ(state.catalog->snapshot_bytes(lasting), recounted.snapshot_bytes(lasting));
  for (const auto& [id, array] : recounted.arrays) {
    EXPECT_FALSE(recounted.DisagreesWithGroup(array->spec));
    EXPECT_FALSE(state.catalog->DisagreesWithGroup(array->spec));
  }
  EXPECT_EQ(recounted.group_names().size(), recounted.groups.size());
  EXPECT_EQ(state.catalog->group_names().size(), recounted.groups.size());
  recounted.ForEachBelow("", nullptr, std::nullopt, [&](const NamedEntry& entry) {
    const std::string above = ParentOf(entry.name);
    const bool is_copy = entry.array && entry.array->original != ArrayId{};
    EXPECT_TRUE(is_copy ? recounted.names.contains(above)
                        : above.empty() || recounted.groups.contains(above))
        << entry.name;
    EXPECT_NE(recounted.names.contains(entry.name), recounted.groups.contains(entry.name));
    return true;
  });
  for (const auto& [key, former] : recounted.history().by_name())
    EXPECT_TRUE(recounted.history().NewestViewer(former->name, former->until)) << former->name;
  EXPECT_FALSE(state.nodes.contains(NodeId{}));
  for (const auto& [id, member] : state.members) EXPECT_TRUE(state.nodes.contains(member.node));
  for (const ShardEntry& shard : state.shards) {
    for (const Seat& seat : shard.write_set) {
      EXPECT_TRUE(state.members.contains(seat.member));
      EXPECT_TRUE(seat.role == pb::ROLE_LEAVING || state.nodes.at(seat.node).member == seat.member);
    }
  }
}

TEST(AnyRecord, IsRefusedWithoutTraceOrLeavesAStateThatCanBeStored) {
  std::size_t writes = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TestLog log(kShards);
    RecordMaker maker(log, seed);
    std::string before = Substance(log.state());
    for (int i = 0; i < 500 && !HasFailure(); ++i) {
      const bool accepted = log.Append(maker.Next()).ok();
      const std::string after = Substance(log.state());
      EXPECT_TRUE(accepted || after == before);
      if (!accepted) continue;
      before = after;
      ExpectSound(log.state());
      pb::State stored;
      ASSERT_TRUE(stored.ParseFromString(after));
      const Result<LogState> restored = Decode(stored);
      ASSERT_TRUE(restored.ok()) << restored.status().message();
      EXPECT_EQ(Substance(*restored), after);
    }
    writes += log.machine.unarchived().size();
  }
  EXPECT_GT(writes, 100) << "the records no longer reach the rules for writes";
}

// The log adds notes of its own to what is full already.
TEST(AnyRecord, LeavesAStateThatCanBeLoadedThoughAllAttributesAreFull) {
  const Attributes full{{"a", std::string(kMaxAttributeBytes - 1, 'x')}};
  int overfull = 0;
  for (std::uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    TestLog log(kShards, seed % 2 == 0 ? Level::kRelease07 : kNewestLevel);
    RecordMaker maker(log, seed);
    for (int i = 0; i < 100 && !HasFailure(); ++i) {
      pb::Record record = maker.NextEditOfNames();
      auto& edits = *record.mutable_change()->mutable_edits();
      if (edits[0].has_create_array()) {
        pb::Spec& spec = *edits[0].mutable_create_array()->mutable_spec();
        Encode(full, spec.mutable_attributes());
        if (spec.name() == "g/1" || spec.name() == "g/2") {  // Chance alone finishes few cycles.
          edits.Add()->mutable_declare()->set_name("g");
          edits[1].mutable_declare()->mutable_cycles()->set_format("%n");
          edits.Add()->mutable_declare()->set_name(spec.name());
          edits[2].mutable_declare()->set_finish(true);
        }
      }
      const auto before = log.state().catalog;
      if (!log.Append(record).ok()) continue;
      log.state().catalog->arrays.ForEachNotIn(before->arrays, [&](ArrayId, const auto& array) {
        pb::ArrayEntry encoded;
        Encode(*array, &encoded);
        EXPECT_EQ(Decode(encoded).status().message(), "") << "seed " << seed << ", edit " << i;
        overfull += array->attributes.charge_bytes() > ChargeFor(full) ? 1 : 0;
      });
    }
  }
  EXPECT_GT(overfull, 0) << "the records no longer reach the log's notes on arrays";
}

// By name, the digests of what the snapshot keeps of `catalog`, or sees there if it `looks_back`.
std::map<std::string, std::uint64_t> Kept(const Catalog& catalog, const SnapshotEntry& snapshot,
                                          bool looks_back) {
  std::map<std::string, std::uint64_t> kept;
  catalog.ForEachBelow(
      "", looks_back ? &snapshot : nullptr, std::nullopt, [&](const NamedEntry& one) {
        if (looks_back || snapshot.Sees(one.name))
          kept[one.name] = one.array ? DigestOf(*one.array) : DigestOf(one.name, *one.group);
        EXPECT_TRUE(!looks_back || !one.array ||
                    catalog.Find(one.array->id(), snapshot) == one.array);
        return true;
      });
  return kept;
}

// The searches that leap over most moments must find what a look at each of them finds.
void ExpectSearchesFindAll(const Catalog& catalog, const ChunkKey& chunk) {
  std::int64_t most_cells = 0;
  std::map<Version, std::shared_ptr<const ArrayEntry>> seen;
  for (const auto& [name, snapshot] : catalog.snapshots) {
    auto& array = seen[snapshot->version];
    if (!array) array = catalog.Find(chunk.array, *snapshot);
    if (array && array->HasCellsIn(chunk))
      most_cells = std::max(most_cells, array->InsideOf(chunk).cell_count());
  }
  if (const auto array = catalog.Find(chunk.array); array && array->HasCellsIn(chunk))
    most_cells = array->InsideOf(chunk).cell_count();
  const auto widest = catalog.FindReadable(chunk);
  EXPECT_EQ(widest ? widest->InsideOf(chunk).cell_count() : 0, most_cells);
  Version next = kLatest;
  for (const auto& [version, array] : seen | std::views::reverse) {
    EXPECT_EQ(catalog.FindSeenAt(chunk.array, version), array);
    if (array && !array->IsFreed(chunk)) next = version;
    EXPECT_LE(catalog.NextVersionWith(chunk, version), next);
  }
}

TEST(AnySnapshotOrMoment, ShowsItsVersionThroughAnyRevertsAndPurges) {
  int reverts = 0;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    TestLog log(kShards);
    RecordMaker maker(log, seed);
    std::map<Version, std::shared_ptr<const Catalog>> catalogs;
    for (int i = 0; i < 400 && !HasFailure(); ++i) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", edit " << i);
      const pb::Record record = maker.NextEditOfNames();
      const bool accepted = log.Append(record).ok();
      const Catalog& now = *(catalogs[log.state().version] = log.state().catalog);
      if (!accepted) continue;
      reverts += record.change().edits(0).history().has_revert() ? 1 : 0;
      ExpectSound(log.state());
      for (const auto& [name, snapshot] : now.snapshots)
        EXPECT_EQ(Kept(now, *snapshot, true),
                  Kept(*catalogs.at(snapshot->version), *snapshot, false));
      std::set<ArrayId> edited;
      for (const auto& [key, former] : now.history().by_id()) edited.insert(key.first);
      for (const ArrayId id : edited)
        ExpectSearchesFindAll(now, {.array = id, .step = static_cast<std::uint32_t>(i % 3)});
    }
  }
  EXPECT_GT(reverts, 100);
}

TEST(AnySnapshotOrMoment, IsFoundAmongThoseOfManyDropsResizesAndReverts) {
  for (std::uint64_t seed = 0; seed < 10 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const auto below = [&](std::int64_t count) {
      return static_cast<std::int64_t>(random() % count);
    };
    TestLog log(1);
    pb::Record creation = log.NewChange();
    TestLog::AddCreate(creation, "a", 1);
    creation.mutable_change()->mutable_edits(0)->mutable_create_array()->mutable_spec()->set_chunks(
        0, 3);
    log.Accept(creation);
    const ArrayId id = log.state().catalog->names.at("a");
    for (int i = 0; i < 120; ++i) {
      const std::int64_t length = log.state().catalog->Find(id)->spec.shape[0];
      const std::vector<MomentPtr> moments = MomentsOf(*log.state().catalog, "a");
      pb::Record record = log.NewChange();
      pb::Edit& edit = *record.mutable_change()->add_edits();
      if (below(25) == 0 && !moments.empty()) {
        const SnapshotEntry& moment = *moments[below(std::ssize(moments))];
        edit.mutable_history()->set_name("a");
        edit.mutable_history()->mutable_revert()->set_moment(NameOfMoment(moment));
        edit.mutable_history()->mutable_revert()->set_plan(
            PlanRevert(log.state(), "a", moment)->digest);
      } else if (below(3) == 0) {
        edit.mutable_resize()->set_array(Raw(id));
        edit.mutable_resize()->add_shape(length + 1);
      } else {
        edit.mutable_drop()->set_array(Raw(id));
        edit.mutable_drop()->set_start(below(length));
        edit.mutable_drop()->set_stop(edit.drop().start() + 1);
      }
      log.Accept(record);
      for (std::uint32_t step = 0; step < 12; ++step)
        ExpectSearchesFindAll(*log.state().catalog, {.array = id, .step = step});
    }
  }
}

// Whether a read of the step, or a wait for it, that succeeded before must now have another
// outcome.
bool ReadsOtherwise(const ArrayEntry& before, const ArrayEntry* after, std::int64_t step) {
  if (after == nullptr) return true;
  std::vector<std::int64_t> shape = after->spec.shape;
  const int order = before.layout->order_dim;
  shape[order] = std::min(shape[order], before.spec.shape[order]);
  return shape != before.spec.shape || after->spec.name != before.spec.name ||
         after->spec.fill_value != before.spec.fill_value ||
         after->steps.restarts != before.steps.restarts || SettledSteps(*after) <= step ||
         DigestOf(after->source.get()) != DigestOf(before.source.get()) ||
         after->dropped.Covers(step, step + 1) ||
         (before.published.Covers(step, step + 1) && !after->published.Covers(step, step + 1));
}

Sketch Written(const CommittedWrite* write, const ArrayEntry& array, std::int64_t step) {
  Sketch written;
  if (write == nullptr) return written;
  for (const auto& part : write->parts) {
    if (part.array->id() != array.id() || part.box.cell_count() == 0) continue;
    const Sketch chunks = Sketch::Of(*array.layout, part.box);
    if (chunks.steps.Touches({step, step + 1})) written.Add({{step, step + 1}, chunks.tiles});
  }
  return written;
}

Sketch NotedAt(const Disturbance& noted, ArrayId array, std::int64_t step) {
  Sketch all;
  for (const auto& [id, chunks] : noted.chunks) {
    if ((id == array || id == kEveryArray) && chunks.steps.Touches({step, step + 1}))
      all.Add(chunks);
  }
  return all;
}

TEST(AnyBatch, ChangesNoSettledStepThatItsDisturbanceLeavesOut) {
  int changes = 0;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    TestLog log(kShards);
    RecordMaker maker(log, seed);
    for (int i = 0; i < 200 && !HasFailure(); ++i) {
      pb::Batch batch;
      ASSERT_TRUE(batch.ParseFromString(log.BatchOf(maker.Next())));
      while (batch.records_size() <= i % 8) *batch.add_records() = maker.Next();
      const std::shared_ptr<const Catalog> before = log.state().catalog;
      const Disturbance noted = DisturbanceBy(batch, log.state());
      const auto check = [&](const AppliedRecord& applied) {
        for (const auto& [id, array] : before->arrays) {
          const auto after = log.state().catalog->Find(id);
          for (std::int64_t step = 0; step < std::min<std::int64_t>(SettledSteps(*array), 20);
               ++step) {
            if (array->dropped.Covers(step, step + 1)) continue;
            Sketch changed = Written(applied.write, *array, step);
            if (ReadsOtherwise(*array, after.get(), step)) changed = Sketch::Of({step, step + 1});
            if (changed.steps.empty()) continue;
            ++changes;
            EXPECT_TRUE(NotedAt(noted, id, step).Covers(changed))
                << "seed " << seed << ", batch " << i << ", step " << step;
          }
        }
      };
      ASSERT_TRUE(log.machine.Apply(batch.SerializeAsString(), check).ok());
    }
  }
  EXPECT_GT(changes, 1000) << "the records no longer reach settled steps";
}

}  // namespace
}  // namespace upwell
