#include "etcd/stand_in.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/member_directory.h"
#include "etcd/roll_call.h"

namespace upwell {

Task<Status> FormerMember::Tend(const std::optional<EtcdView>& view) {
  const std::optional<int> index = place_.lost_index();
  // A successor reports only once it has removed this member.
  is_succeeded_ |= index && view && view->HasReport(*index);
  if (!index || is_succeeded_ || !IsOriginal(place_.dir()) || IsAhead(place_.dir()))
    co_return Runs() ? Kill({process_}) : Status();
  if (Runs()) {
    const std::vector<MemberStatus> roll = co_await CallRoll(place_);
    if (place_.lost_index() == index) co_await TellReach(place_, *index, roll);
    co_return Status();
  }
  if (!process_.started()) spdlog::info("this member runs until its successor votes");
  UPWELL_CO_LET(held, HoldLoopbackAddress());
  held_ = std::move(held);
  const EtcdEnsemble hidden =
      place_.EnsembleOf(*place_.left()).WithClientAddress(*index, held_.address);
  UPWELL_CO_LET(command, hidden.Command(*index, place_.dir(), /*founding=*/false));
  UPWELL_CO_LET(end, EndOfEtcdLog(place_.dir()));
  co_return end == RaftPosition() ? Status() : process_.Start(command, /*tied=*/true);
}

}  // namespace upwell
