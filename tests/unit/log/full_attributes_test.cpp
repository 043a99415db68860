// What becomes of full attributes when the log adds a note of its own.
#include "base/limits.h"
#include "log/datasets/level4/windows.h"
#include "log/records/declarations.h"
#include "log/state/references.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

Attributes FullAttributes() { return {{"a", std::string(kMaxAttributeBytes - 1, 'x')}}; }

class FullCycle : public TestLog {
 public:
  // Makes "g/1", which is an array or a group, and finishes it.
  FullCycle(Level first_level, bool is_group) : TestLog(1, first_level) {
    const ArrayId id = Create(is_group ? "g/1/v" : "g/1", 1);
    array_ = is_group ? 0 : Raw(id);
    EXPECT_EQ(Set(FullAttributes()).message(), "");
    pb::Record record = NewChange();
    pb::Edit::Declare& declare = *record.mutable_change()->add_edits()->mutable_declare();
    declare.set_name("g");
    declare.mutable_cycles()->set_format("%n");
    declare.mutable_cycles()->set_steps(1);
    pb::Edit::Steps& steps = *record.mutable_change()->add_edits()->mutable_publish();
    steps.set_array(Raw(id));
    steps.set_stop(1);
    Accept(record);
    const Catalog& catalog = *state().catalog;
    EXPECT_TRUE((is_group ? *catalog.groups.at("g/1") : catalog.Find(id)->attributes.Unpack())
                    .contains(kFinishedKey));
  }

  Status Set(const Attributes& attributes) {
    pb::Record record = NewChange();
    auto& edit = *record.mutable_change()->add_edits()->mutable_set_attributes();
    edit.set_array(array_);
    edit.set_group("g/1");
    Encode(attributes, edit.mutable_set());
    return Append(record);
  }

  Status Rename() {
    pb::Record record = NewChange();
    auto& rename = *record.mutable_change()->add_edits()->mutable_rename();
    rename.set_from("g");
    rename.set_to("h");
    return Append(record);
  }

 private:
  std::uint64_t array_ = 0;
};

TEST(FullAttributes, CanBeLoadedWithANote) {
  for (const Level level : {Level::kRelease05, Level::kRelease07, kNewestLevel}) {
    const FullCycle log(level, /*is_group=*/false);
    const Result<LogState> loaded = Decode(Encode(log.state()));
    ASSERT_EQ(loaded.status().message(), "");
    EXPECT_EQ(HashOf(*loaded), HashOf(log.state()));
  }
}

TEST(FullAttributes, KeepAllTheirRoomBesideANoteFromLevel8On) {
  for (const bool is_group : {false, true}) {
    FullCycle log(Level::kRelease07, is_group);
    EXPECT_EQ(log.Set(FullAttributes()).code(), Code::kLimitExceeded);
    log.level = Level::kRelease08;
    EXPECT_EQ(log.Set(FullAttributes()).message(), "");
    EXPECT_EQ(log.Set({{"b", ""}}).code(), Code::kLimitExceeded);
    EXPECT_EQ(log.Set({{kKeptKey, FullAttributes().at("a")}}).code(), Code::kLimitExceeded);
    EXPECT_EQ(log.Rename().message(), "");
  }
}

TEST(FullAttributes, HaveRoomForEveryNoteOfTheLogAndNoOther) {
  Attributes attributes = FullAttributes();
  for (const std::string& key :
       {kCycleMembersKey, level4::kDueCyclesKey, kFinishedKey, kGroupIdKey, kInferredMembersKey,
        kKeptKey, kMadeStepsKey, kMembersKey, kOrderKey, kSharedWindowKey, OwnStepsKey("time")}) {
    attributes[key] = "true";
    EXPECT_EQ(CheckAttributes(attributes).message(), "") << key;
  }
  attributes["upwell:attributes"] = "";
  EXPECT_EQ(CheckAttributes(attributes).code(), Code::kLimitExceeded);
}

}  // namespace
}  // namespace upwell
