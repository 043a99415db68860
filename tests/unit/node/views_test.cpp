// What write-back is told of the versions that readers can still ask for.
#include "node/writeback/views.h"

#include "unit/log/test_log.h"

namespace upwell {
namespace {

TEST(ViewsOfState, ChangeWithASnapshotThoughAMomentOfThatInstantStays) {
  TestLog log(1);
  const ArrayId forecast = log.Create("forecast", 4);
  log.Create("scratch", 4);
  const auto edit = [&log](const std::function<void(pb::Edit&)>& make) {
    pb::Record record = log.NewChange();
    make(*record.mutable_change()->add_edits());
    log.Accept(record);
  };
  edit([&](pb::Edit& one) {
    one.mutable_take_snapshot()->set_name("kept");
    one.mutable_take_snapshot()->set_array(Raw(forecast));
  });
  edit([](pb::Edit& one) { one.set_remove("scratch"); });
  log.Create("later", 1);
  const auto fingerprint = [&log, forecast, newest = log.state().version] {
    const Retention retention(ViewsOf(log.state()));
    return retention.Fingerprint({forecast, 0}, {forecast, 3}, Version{1}, newest);
  };
  const std::uint64_t with_snapshot = fingerprint();
  edit([](pb::Edit& one) { one.set_release_snapshot_by_name("kept"); });
  EXPECT_NE(fingerprint(), with_snapshot);
}

}  // namespace
}  // namespace upwell
