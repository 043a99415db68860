// Binds connections, the catalog and snapshots.
#include "base/sizes.h"
#include "base/status.h"
#include "bindings.h"
#include "blocking.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

Cluster Connect(const std::string& addresses, std::chrono::milliseconds timeout,
                const std::string& credentials, const std::string& priority,
                const std::string& read_ahead, const std::optional<std::string>& token) {
  return Block([&]() -> Result<Cluster> {
    UPWELL_LET(parsed, ParsePriority(priority));
    UPWELL_LET(read_ahead_bytes, ParseSize(read_ahead));
    return Cluster::Connect(addresses, {.timeout = timeout,
                                        .credentials = credentials,
                                        .interrupted = SignalRaised,
                                        .priority = parsed,
                                        .read_ahead_bytes = read_ahead_bytes,
                                        .token = token});
  });
}

nb::bytes Prepare(const Cluster& cluster, const Transaction& transaction) {
  return ToBytes(Block([&] { return cluster.Prepare(transaction); }));
}

nb::bytes ReadSource(const Cluster& cluster, const std::string& path, std::int64_t offset,
                     std::int64_t size_bytes, const std::string& pin) {
  return ToBytes(Block([&] { return cluster.ReadSource(path, offset, size_bytes, pin); }));
}

}  // namespace

void BindCluster(nb::module_& module) {
  module.def("parse_duration",
             [](const std::string& text) { return Block([&] { return ParseDuration(text); }); });

  nb::class_<Snapshot>(module, "Snapshot", nb::is_weak_referenceable())
      .def_prop_ro("info", &Snapshot::info, nb::rv_policy::copy)
      .def("release", Blocking(&Snapshot::Release));

  nb::class_<KnownCluster>(module, "KnownCluster")
      .def_ro("id", &KnownCluster::id)
      .def_ro("life", &KnownCluster::life)
      .def_ro("era", &KnownCluster::era)
      .def_ro("position", &KnownCluster::position)
      .def_ro("nodes", &KnownCluster::nodes);

  const auto open_by_name =
      nb::overload_cast<const std::string&, const Snapshot*>(&Cluster::OpenArray, nb::const_);
  const auto open_by_id =
      nb::overload_cast<std::uint64_t, const Snapshot*>(&Cluster::OpenArray, nb::const_);
  const auto open_listed =
      nb::overload_cast<const ArrayInfo&, const Snapshot*>(&Cluster::OpenArray, nb::const_);
  nb::class_<Cluster>(module, "Cluster")
      .def_static("connect", Connect, nb::arg(), nb::arg(), nb::arg(), nb::arg(), nb::arg(),
                  nb::arg().none())
      .def("known", &Cluster::Known)
      .def("check_is_still",
           [](const Cluster& cluster, std::uint64_t id, std::uint64_t life, std::uint32_t era,
              std::uint64_t position) {
             const KnownCluster earlier{.id = id, .life = life, .era = era, .position = position};
             Block([&] { return cluster.CheckIsStill(earlier); });
           })
      .def("create_array", Blocking(&Cluster::CreateArray))
      .def("create_group", Blocking(&Cluster::CreateGroup))
      .def("open_array", Blocking(open_by_name), nb::arg(), nb::arg().none())
      .def("open_array", Blocking(open_by_id), nb::arg(), nb::arg().none())
      .def("open_array", Blocking(open_listed), nb::arg(), nb::arg().none())
      .def("listing", Blocking(&Cluster::List), nb::arg(), nb::arg().none(), nb::arg().none())
      .def("commit", Blocking(&Cluster::Commit))
      .def("prepare", Prepare)
      .def("hold_parts", Blocking(&Cluster::HoldParts))
      .def("steps_of", Blocking(&Cluster::StepsOf), nb::arg(), nb::arg(), nb::arg().none())
      .def("wait", Blocking(&Cluster::Wait), nb::arg(), nb::arg().none())
      .def("wait_for_step", Blocking(&Cluster::WaitForStep), nb::arg(), nb::arg(), nb::arg().none(),
           nb::arg())
      .def("find_dates", Blocking(&Cluster::FindDates), nb::arg(), nb::arg(), nb::arg(), nb::arg(),
           nb::arg().none())
      .def("plan_retain", Blocking(&Cluster::PlanRetain))
      .def("plan_drop_dates", Blocking(&Cluster::PlanDropDates))
      .def("stat_sources", Blocking(&Cluster::StatSources))
      .def("list_source", Blocking(&Cluster::ListSource))
      .def("read_source", ReadSource, nb::arg(), nb::arg(), nb::arg(), nb::arg("pin") = "")
      .def("prepare_source", Blocking(&Cluster::PrepareSource))
      .def("checksum_source", Blocking(&Cluster::ChecksumSource))
      .def("list_attached", Blocking(&Cluster::ListAttached))
      .def("list_source_users", Blocking(&Cluster::ListSourceUsers))
      .def("prepare_refresh", Blocking(&Cluster::PrepareRefresh))
      .def("take_snapshot", Blocking(&Cluster::TakeSnapshot))
      .def("open_snapshot", Blocking(&Cluster::OpenSnapshot))
      .def("list_snapshots", Blocking(&Cluster::ListSnapshots))
      .def("history", Blocking(&Cluster::History))
      .def("find_moment",
           [](const Cluster& cluster, const std::string& name, std::int64_t time_us) {
             const std::chrono::system_clock::time_point time(time_us * 1us);
             return Block([&] { return cluster.FindMoment(name, time); });
           })
      .def("open_moment", Blocking(&Cluster::OpenMoment))
      .def("revert", Blocking(&Cluster::Revert))
      .def("keep_history",
           [](const Cluster& cluster, const std::string& name, std::int64_t time_us) {
             Block([&] { return cluster.KeepHistory(name, time_us * 1us); });
           })
      .def("purge", Blocking(&Cluster::Purge))
      .def("flush", [](const Cluster& cluster) { Block([&] { return cluster.Flush(); }); })
      .def("evict", Blocking(&Cluster::Evict));
}

}  // namespace upwell::python
