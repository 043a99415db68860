// Binds the calls that tell what has been written.
#include "bindings.h"
#include "blocking.h"
#include "upwell/upwell.h"

namespace upwell::python {

namespace nb = nanobind;

void BindChanges(nb::module_& module) {
  using Number = std::uint64_t;
  nb::class_<LogPlace>(module, "LogPlace")
      .def(nb::init<Number, Number, Number, std::map<Number, Number>>())
      .def_ro("cluster", &LogPlace::cluster)
      .def_ro("life", &LogPlace::life)
      .def_ro("version", &LogPlace::version)
      .def_ro("starts", &LogPlace::starts)
      .def("remembers", &LogPlace::Remembers)
      .def("follows", &LogPlace::Follows);

  module.def("log_place", Blocking(&Cluster::Place));
  module.def(
      "written_since",
      [](const Cluster& cluster, Number version, const std::vector<Number>& arrays,
         const Snapshot* snapshot) {
        std::map<Number, std::vector<std::vector<Range>>> found;
        for (const auto& [array, boxes] :
             Block([&] { return cluster.WrittenSince(version, arrays, snapshot); })) {
          for (const Box& box : boxes) found[array].emplace_back(box.begin(), box.end());
        }
        return found;
      },
      nb::arg(), nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace upwell::python
