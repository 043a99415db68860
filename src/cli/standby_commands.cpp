// standby.
#include "cli/commands.h"
#include "cli/target.h"
#include "client/catalog/admin.h"
#include "client/cluster/calls.h"
#include "host/services/open_archive.h"
#include "node/standby/standby_methods.h"
#include "report/health.h"
#include "report/progress.h"
#include "report/table.h"

namespace upwell {
namespace {

constexpr Duration kStandbyPollPeriod = 200ms;

Task<Result<pb::StandbyResponse>> AskAboutStandby(Client& client, pb::StandbyRequest request) {
  co_return co_await AskCommitter<StandbyMethod>(client, request, "reach the standby");
}

std::string DescribeLag(const pb::StandbyResponse& standby) {
  return DescribeStandby(standby.through() != 0, Duration(standby.lag_ns()));
}

Task<Result<pb::StandbyResponse>> AwaitStandby(Client& client, pb::StandbyResponse standby) {
  const Progress progress;
  pb::AdminRequest flush;
  flush.set_flush(true);
  const std::uint64_t wanted = std::max<std::uint64_t>(standby.last_change(), 1);
  for (AdminProgress flushed; standby.through() < wanted;) {
    if (standby.place().empty()) co_return Error(Code::kNotFound, "the cluster has no standby");
    if (!standby.trouble().empty() && !standby.is_only_slow())
      co_return Error(Code::kUnavailable, "the standby is not kept up: {}", standby.trouble());
    progress.Show(DescribeLag(standby));
    if (flushed.done) {
      co_await Sleep(kStandbyPollPeriod);
    } else {
      UPWELL_CO_LET(more, co_await Administer(client, flush, flushed));
      flushed = more;
    }
    UPWELL_CO_LET(later, co_await AskAboutStandby(client, {}));
    standby = later;
  }
  progress.Clear();
  co_return standby;
}

Task<Status> StandbyWith(Client& client, const Arguments& arguments) {
  pb::StandbyRequest request;
  if (const auto place = arguments.find("place"); place != arguments.end()) {
    if (place->second.empty())
      co_return Error(Code::kInvalidArgument, "PLACE is empty; `none` ends the standby");
    request.set_place(place->second == "none" ? "" : AbsolutePlace(place->second));
  }
  Result<pb::StandbyResponse> standby = co_await AskAboutStandby(client, request);
  if (standby.ok() && arguments.contains("wait")) standby = co_await AwaitStandby(client, *standby);
  UPWELL_CO_TRY(standby);
  if (standby->place().empty()) {
    fmt::print("The cluster has no standby.\n");
    co_return Status();
  }
  fmt::print("{}\n{}\n", Printable(standby->place()), DescribeLag(*standby));
  if (!standby->trouble().empty()) fmt::print("It is not kept up: {}\n", standby->trouble());
  co_return Status();
}

}  // namespace

std::vector<Command> StandbyCommands() {
  return {{"standby", "Have the nodes keep a copy of the archive that a second site can take over",
           "upwell standby s3://second/upwell",
           WithTargetOptions({{"PLACE",
                               "A directory that all nodes share, s3://BUCKET/PREFIX, or none. "
                               "Without it, only show the standby"},
                              {"--wait", "Flush, and wait until the standby has every write so far",
                               Option::kFlag}}),
           [](const Arguments& arguments) {
             return WithClient(arguments, [&](HostRuntime& /*runtime*/, Client& client) {
               return StandbyWith(client, arguments);
             });
           }}};
}

}  // namespace upwell
