// Cells that a commit clears. No node stores anything for them, so the log alone must keep that.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// Three steps of 40 cells, in chunks that span two steps.
class Clearing : public testing::TestWithParam<bool> {
 protected:
  Clearing() {
    const ArraySpec spec{
        .name = "cleared", .shape = {3, 40}, .dtype = "S1", .chunks = {2, 3}, .fill_value = "."};
    Must([&]() -> Task<Status> {
      const Transaction create{.edits = {edit::CreateArray{spec}}};
      UPWELL_CO_TRY(co_await Commit(*user_.client, create));
      UPWELL_CO_LET(reader, co_await OpenArray(*user_.client, spec.name));
      id_ = Raw(reader->array_id());
      const Transaction write{.writes = {{id_, all_, std::as_bytes(std::span(old_))}}};
      co_return (co_await Commit(*user_.client, write)).status();
    });
    if (GetParam()) FlushAndEvict();
  }

  void Must(const std::function<Task<Status>()>& work) {
    const Status status = scenario_.Await(Scenario::Start(user_, work()));
    EXPECT_TRUE(status.ok()) << status.message();
  }

  void FlushAndEvict() {
    Must([&]() -> Task<Status> {
      pb::AdminRequest request;
      request.set_flush(true);
      for (;; co_await Sleep(20ms)) {
        UPWELL_CO_LET(progress, co_await Administer(*user_.client, request));
        if (progress.done) co_return co_await Evict(*user_.client, /*disk=*/true);
      }
    });
  }

  std::string Cells(const std::optional<SnapshotInfo>& snapshot = {}) {
    std::string cells(old_.size(), '?');
    Must([&]() -> Task<Status> {
      UPWELL_CO_LET(reader, co_await OpenArray(*user_.client, ArrayId{id_}, snapshot));
      const auto out = std::as_writable_bytes(std::span(cells));
      co_return (co_await Read(*user_.client, *reader, {&all_, 1}, out)).status();
    });
    return cells;
  }

  Transaction ClearAndWrite() const {
    return {.edits = {edit::Clear{id_, {{1, 3}, {0, 40}}}},
            .writes = {{id_, {{1, 2}, {0, 2}}, std::as_bytes(std::span(new_).subspan(40, 2))}}};
  }

  Scenario scenario_{Scenario::Nodes(4)};
  User& user_ = scenario_.AddUser("user");
  std::uint64_t id_ = 0;
  const Box all_{{0, 3}, {0, 40}};
  const std::string old_ = std::string(120, 'o');
  const std::string new_ = std::string(40, 'o') + "nn" + std::string(78, '.');
};

TEST_P(Clearing, LastsThroughPowerCutsAndWriteBackAndSparesSnapshots) {
  std::optional<SnapshotInfo> before;
  Must([&]() -> Task<Status> {
    UPWELL_CO_LET(taken, co_await TakeSnapshot(*user_.client, ArrayId{id_}, "", "before"));
    before = taken;
    const Transaction change = ClearAndWrite();
    co_return (co_await Commit(*user_.client, change)).status();
  });
  EXPECT_EQ(Cells(), new_);
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1s);
  scenario_.AwaitWhole();
  EXPECT_EQ(Cells(), new_);
  FlushAndEvict();
  EXPECT_EQ(Cells(), new_);
  EXPECT_EQ(Cells(before), old_);
  Must([&]() -> Task<Status> { co_return co_await ReleaseSnapshot(*user_.client, *before); });
}

TEST_P(Clearing, InACommitThatIsRefusedChangesNothing) {
  Must([&]() -> Task<Status> {
    Transaction change = ClearAndWrite();
    change.edits.emplace_back(edit::Publish{id_, 99});
    EXPECT_EQ((co_await Commit(*user_.client, change)).code(), Code::kOutOfRange);
    co_return Status();
  });
  EXPECT_EQ(Cells(), old_);
}

INSTANTIATE_TEST_SUITE_P(Archived, Clearing, testing::Bool());

}  // namespace
}  // namespace upwell::sim
