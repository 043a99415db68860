// Nodes and clients of 0.4.0 know no packed form, so they must never meet it.
#include <gtest/gtest.h>

#include "unit/log/test_log.h"

namespace upwell {
namespace {

class PackedArrays : public ::testing::TestWithParam<Level>, public TestLog {
 protected:
  PackedArrays() : TestLog(1) {
    LogState lowered = state();
    lowered.level = GetParam();
    machine.Restore(lowered);
    create.add_shard_strides(0);
    Encode(*CompleteSpec({.name = "a", .shape = {4}, .dtype = "float32"}), create.mutable_spec());
  }

  MemberId member = Register(1);
  pb::Record record = NewChange();
  pb::Edit::CreateArray& create = *record.mutable_change()->add_edits()->mutable_create_array();
};

TEST_P(PackedArrays, AreTheDefaultFromLevelFiveOnAndShowOlderClientsZstd) {
  Accept(record);
  const auto array = state().catalog->Find(state().catalog->names.at("a"));
  const bool packs = GetParam() >= Level::kRelease05;
  EXPECT_EQ(array->layout->packs, packs);
  EXPECT_EQ(array->spec.codec, packs ? "packed" : "zstd");
  pb::Spec shown;
  Encode(array->spec, &shown);
  EXPECT_EQ(shown.codec(), "zstd");
  EXPECT_EQ(shown.packed(), packs);
}

TEST_P(PackedArrays, NeverHaveThatNameInTheLog) {
  create.mutable_spec()->set_codec("packed");
  EXPECT_EQ(Append(record).code(), Code::kInvalidArgument);
}

INSTANTIATE_TEST_SUITE_P(, PackedArrays, ::testing::Values(Level::kRelease04, Level::kRelease05));

}  // namespace
}  // namespace upwell
