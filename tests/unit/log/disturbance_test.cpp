// Which changes are noted, and for which steps. any_record_test.cpp checks that none is missed.
#include "log/apply/disturbance.h"

#include "log/state/prepared.h"
#include "log/state/source_rules.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

// The array "g/a" has ten steps, of which six are written and four are published.
class Disturbances : public testing::Test {
 protected:
  using Editing = std::function<void(pb::Edit&)>;

  Disturbances() {
    for (const int node : {1, 2}) log_.Serve(0, log_.Register(node));
    log_.Create("bystander", 10);
    log_.Accept(Write(0, 6));
    log_.Accept(Publish(0, 4));
  }

  pb::Record Edit(const Editing& fill) {
    pb::Record record = log_.NewChange();
    fill(*record.mutable_change()->add_edits());
    return record;
  }
  pb::Record Steps(pb::Edit::Steps* (pb::Edit::*kind)(), std::int64_t start, std::int64_t stop) {
    return Edit([&](pb::Edit& edit) {
      pb::Edit::Steps& steps = *(edit.*kind)();
      steps.set_array(array_);
      steps.set_start(start);
      steps.set_stop(stop);
    });
  }
  pb::Record Publish(std::int64_t start, std::int64_t stop) {
    return Steps(&pb::Edit::mutable_publish, start, stop);
  }
  pb::Record Retain(std::int64_t steps) {
    return Edit([&](pb::Edit& edit) {
      edit.mutable_retain()->set_array(array_);
      edit.mutable_retain()->set_steps(steps);
    });
  }
  pb::Record Resize(const std::vector<std::int64_t>& shape) {
    return Edit([&](pb::Edit& edit) {
      edit.mutable_resize()->set_array(array_);
      edit.mutable_resize()->mutable_shape()->Assign(shape.begin(), shape.end());
    });
  }
  pb::Record Write(std::int64_t start, std::int64_t stop) {
    pb::Record record = log_.NewChange();
    pb::Change& change = *record.mutable_change();
    change.add_parts()->set_array(array_);
    Encode(Box{{start, stop}}, change.mutable_parts(0)->mutable_box());
    for (const Seat& seat : log_.state().shards[0].write_set) {
      change.add_ack_shards(0);
      change.add_ack_members(Raw(seat.member));
    }
    return record;
  }
  // Makes `array_` a new one of 8 x 8 cells.
  void TurnToPlane(bool attached) {
    log_.Accept(Edit([&](pb::Edit& edit) {
      pb::Edit::CreateArray& create = *edit.mutable_create_array();
      const ArraySpec spec{.name = "plane",
                           .shape = {8, 8},
                           .dtype = "int8",
                           .chunks = {1, 8},
                           .dims = {"time", "x"}};
      Encode(*CompleteSpec(spec), create.mutable_spec());
      create.mutable_shard_strides()->Resize(2, 0);
      create.set_attached(attached);
    }));
    array_ = Raw(log_.state().catalog->names.at("plane"));
  }

  Disturbance Of(const std::vector<pb::Record>& records) {
    pb::Batch batch;
    EXPECT_TRUE(batch.ParseFromString(log_.BatchOf({})));
    batch.mutable_records()->Assign(records.begin(), records.end());
    return DisturbanceBy(batch, log_.state());
  }
  // Gives their note in words, and then has the log accept them.
  std::string Noted(const std::vector<pb::Record>& records) {
    std::string words;
    std::map<ArrayId, StepSpan> noted;
    for (const auto& [id, chunks] : Of(records).chunks) noted[id].Add(chunks.steps);
    for (const auto& [id, steps] : noted) {
      words += id == kEveryArray ? "all" : log_.state().catalog->Find(id)->spec.name;
      if (!steps.Covers(StepSpan::Whole()))
        words += fmt::format("[{}:{}]", steps.start, steps.stop);
    }
    for (const pb::Record& record : records) log_.Accept(record);
    return words;
  }
  std::string NotedEdit(const Editing& fill) { return Noted({Edit(fill)}); }

  TestLog log_{1};
  std::uint64_t array_ = Raw(log_.Create("g/a", 10));
};

TEST_F(Disturbances, AWriteDisturbsItsSettledSteps) {
  EXPECT_EQ(Noted({Write(6, 7)}), "");
  EXPECT_EQ(Noted({Write(7, 8), Write(7, 8)}), "") << "no reader sees the state between them";
  EXPECT_EQ(Noted({Write(2, 4)}), "g/a[2:4]");
  EXPECT_EQ(Noted({Write(7, 9)}), "g/a[7:8]");
  EXPECT_EQ(Noted({Publish(9, 10)}), "");
  EXPECT_EQ(Noted({Write(9, 10)}), "g/a[9:10]") << "publishing settled it";
}

TEST_F(Disturbances, SoDoPreparedPartsAndClearedCells) {
  pb::Record record = log_.NewChange();
  *record.mutable_change()->add_prepared() = Write(1, 2).change();
  PackPrepared(*record.mutable_change());
  EXPECT_EQ(Noted({record}), "g/a[1:2]");
  const auto clear = [&](pb::Edit& edit) {
    *edit.mutable_clear_cells() = Write(4, 5).change().parts(0);
  };
  EXPECT_EQ(NotedEdit(clear), "g/a") << "it counts as a restart";
}

TEST_F(Disturbances, WritesToStepsFarApartSpareThoseBetween) {
  const auto noted = Of({Write(0, 1), Write(4, 5), Write(0, 1)}).chunks;
  ASSERT_EQ(noted.size(), 2);
  for (const auto& [id, chunks] : noted) EXPECT_FALSE(chunks.steps.Touches({1, 4}));
}

TEST_F(Disturbances, OnlyTheRecordsThatDisturbAreNamed) {
  pb::Record given_up = Write(0, 1);
  given_up.mutable_change()->set_give_up(true);
  EXPECT_EQ(Of({Write(6, 7), Write(0, 1), given_up, Retain(2), Resize({12})}).records,
            (std::set{1, 3}));
}

TEST_F(Disturbances, DropsAndWindowsDisturbTheStepsThatGo) {
  EXPECT_EQ(Noted({Steps(&pb::Edit::mutable_drop, 0, 1)}), "g/a[0:1]");
  EXPECT_EQ(Noted({Retain(4)}), "");
  EXPECT_EQ(Noted({Publish(4, 5)}), "");
  EXPECT_EQ(Noted({Publish(5, 6)}), "g/a[0:2]");
  EXPECT_EQ(Noted({Retain(1)}), "g/a[0:5]");
}

TEST_F(Disturbances, ALargeGroupIsNotMovedOnTrial) {
  pb::Record many = log_.NewChange();
  for (int i = 0; i < 5'000; ++i) TestLog::AddCreate(many, "large/" + std::to_string(i), 1);
  log_.Accept(many);
  const pb::Record refused = Edit([](pb::Edit& edit) {
    edit.mutable_rename()->set_from("large");
    edit.mutable_rename()->set_to("");
  });
  EXPECT_TRUE(Of({refused}).chunks.contains(kEveryArray)) << "only a trial would find it harmless";
  EXPECT_EQ(NotedEdit([](pb::Edit& edit) { edit.set_remove("large/7"); }), "large/7");
  EXPECT_EQ(NotedEdit([](pb::Edit& edit) { edit.set_remove("large"); }), "all");
}

TEST_F(Disturbances, ChangesOfTheArrayItselfDisturbAllOfIt) {
  EXPECT_EQ(Noted({Steps(&pb::Edit::mutable_unpublish, 2, 0)}), "g/a");
  const auto rename = [](pb::Edit& edit) {
    edit.mutable_rename()->set_from("g");
    edit.mutable_rename()->set_to("h");
  };
  EXPECT_EQ(NotedEdit(rename), "g/a");
  EXPECT_EQ(NotedEdit([](pb::Edit& edit) { edit.set_remove("h"); }), "h/a");
  TurnToPlane(false);
  EXPECT_EQ(Noted({Resize({9, 8})}), "");
  EXPECT_EQ(Noted({Resize({9, 9})}), "plane");
}

TEST_F(Disturbances, SoDoesAttaching) {
  TurnToPlane(true);
  const auto attach = [&](pb::Edit& edit) {
    edit.mutable_attach()->set_array(array_);
    edit.mutable_attach()->set_builds_on(
        DigestOf(log_.state().catalog->Find(ArrayId{array_})->source.get()));
    edit.mutable_attach()->mutable_source()->set_stop(4);
  };
  EXPECT_EQ(NotedEdit(attach), "plane");
}

TEST_F(Disturbances, ASecondLayoutNeverDisturbsItsArray) {
  TurnToPlane(false);
  log_.Accept(Publish(0, 8));
  const auto add = [&](pb::Edit& edit) {
    edit.mutable_add_layout()->set_array(array_);
    edit.mutable_add_layout()->mutable_chunks()->Resize(2, 4);
    edit.mutable_add_layout()->mutable_shard_strides()->Resize(2, 0);
  };
  const std::uint64_t layout = log_.state().next_array;
  EXPECT_EQ(NotedEdit(add), "");
  for (const auto kind : {&pb::Edit::mutable_claim_steps, &pb::Edit::mutable_end_claim}) {
    const auto claim = [&](pb::Edit& edit) {
      pb::Edit::LayoutClaim& steps = *(edit.*kind)();
      steps.set_array(array_);
      steps.set_layout(layout);
      steps.set_key(1);
      steps.set_stop(4);
    };
    EXPECT_EQ(NotedEdit(claim), "");
  }
  const auto gone = Of({Edit([&](pb::Edit& edit) { edit.set_remove_layout(layout); })}).chunks;
  EXPECT_TRUE(gone.size() == 1 && gone.contains(ArrayId{layout}));
}

TEST_F(Disturbances, TheOtherEditsAreHarmless) {
  const std::vector<Editing> edits{
      [](pb::Edit& edit) { edit.mutable_create_group()->set_name("new"); },
      [&](pb::Edit& edit) {
        edit.mutable_set_attributes()->set_array(array_);
        pb::Attribute& attribute = *edit.mutable_set_attributes()->add_set();
        attribute.set_key("units");
        attribute.set_value("1");
      },
      [&](pb::Edit& edit) {
        edit.mutable_take()->set_array(array_);
        edit.mutable_take()->set_start(6);
        edit.mutable_take()->set_stop(7);
      },
      [&](pb::Edit& edit) {
        edit.mutable_expect_shape()->set_array(array_);
        edit.mutable_expect_shape()->set_shape_version(
            Raw(log_.state().catalog->Find(ArrayId{array_})->shape_version));
      },
      [&](pb::Edit& edit) {
        edit.mutable_watch()->set_array(array_);
        edit.mutable_watch()->set_key(1);
      },
      [&](pb::Edit& edit) {
        edit.mutable_expect_unwritten()->set_array(array_);
        edit.mutable_expect_unwritten()->set_key(1);
      },
      [&](pb::Edit& edit) {
        edit.mutable_note_served()->set_array(array_);
        edit.mutable_note_served()->set_stop(2);
      },
      [](pb::Edit& edit) { edit.mutable_take_snapshot()->set_name("s"); },
      [&](pb::Edit& edit) {
        edit.mutable_release_snapshot()->set_name("s");
        edit.mutable_release_snapshot()->set_version(Raw(log_.state().version));
      },
      [](pb::Edit& edit) {
        edit.mutable_add_user()->set_name("ada");
        edit.mutable_add_user()->add_read("g");
        edit.mutable_add_user()->set_token_digest(std::string(32, 'a'));
      },
      [](pb::Edit& edit) { edit.set_resume_user("ada"); }};
  for (const Editing& edit : edits) {
    SCOPED_TRACE(&edit - edits.data());
    EXPECT_EQ(NotedEdit(edit), "");
  }
  pb::Record create = log_.NewChange();
  TestLog::AddCreate(create, "other", 10);
  EXPECT_EQ(Noted({create}), "");
}

TEST_F(Disturbances, RevocationsPanelsAndGivenUpWritesDisturbEverything) {
  std::vector<pb::Record> records(3);
  records[0] = Edit([](pb::Edit& edit) { edit.set_revoke_user("ada"); });
  records[1].mutable_panel();
  for (int action = 0; action < pb::Losses::Action_ARRAYSIZE; ++action) {
    records[2].mutable_losses()->set_action(static_cast<pb::Losses::Action>(action));
    for (const pb::Record& record : records) {
      const bool harmless = record.has_losses() && action == pb::Losses::NOTE;
      EXPECT_EQ(Of({record}).chunks.contains(kEveryArray), !harmless) << record.kind_case();
    }
  }
}

TEST_F(Disturbances, TwoHarmlessPublishesMayTogetherMoveAWindow) {
  pb::Record create = log_.NewChange();
  TestLog::AddCreate(create, "g/b", 10);
  create.mutable_change()->mutable_edits(0)->mutable_create_array()->set_late(false);
  log_.Accept(create);
  const std::uint64_t first = std::exchange(array_, Raw(log_.state().catalog->names.at("g/b")));
  log_.Accept(Write(0, 6));
  log_.Accept(Publish(0, 4));
  const auto window = [](pb::Edit& edit) {
    edit.mutable_declare()->set_name("g");
    edit.mutable_declare()->mutable_window()->set_dim("time");
    edit.mutable_declare()->mutable_window()->set_steps(4);
  };
  EXPECT_EQ(NotedEdit(window), "");
  std::vector<pb::Record> both{Publish(4, 5)};
  array_ = first;
  both.push_back(Publish(4, 5));
  for (const pb::Record& one : both) EXPECT_TRUE(Of({one}).records.empty());
  EXPECT_EQ(Noted(both), "g/a[0:1]g/b[0:1]");
}

TEST_F(Disturbances, TwoHarmlessPublishesMayTogetherFinishACycle) {
  const std::uint64_t older = Raw(log_.Create("fc/1/a", 2));
  const std::uint64_t newer = Raw(log_.Create("fc/2/a", 2));
  const auto cycles = [](pb::Edit& edit) {
    edit.mutable_declare()->set_name("fc");
    edit.mutable_declare()->mutable_cycles()->set_format("%n");
    edit.mutable_declare()->mutable_cycles()->set_steps(2);
  };
  const auto retain = [](pb::Edit& edit) {
    edit.mutable_declare()->set_name("fc");
    edit.mutable_declare()->set_retained_cycles(1);
  };
  array_ = older;
  EXPECT_EQ(Noted({Edit(cycles), Edit(retain), Write(0, 2), Publish(0, 2)}), "");
  array_ = newer;
  log_.Accept(Write(0, 2));
  const std::vector<pb::Record> both{Publish(0, 1), Publish(1, 2)};
  for (const pb::Record& one : both) EXPECT_TRUE(Of({one}).records.empty());
  EXPECT_EQ(Noted(both), "fc/1/a");
}

}  // namespace
}  // namespace upwell
