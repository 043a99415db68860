// Binds the calls that count room and limit it.
#include "base/sizes.h"
#include "bindings.h"
#include "blocking.h"
#include "upwell/upwell.h"

namespace upwell::python {

namespace nb = nanobind;

void BindRoom(nb::module_& module) {
  nb::class_<RoomUsage>(module, "RoomUsage")
      .def_ro("name", &RoomUsage::name)
      .def_ro("stored_bytes", &RoomUsage::stored_bytes)
      .def_ro("live_bytes", &RoomUsage::live_bytes)
      .def_ro("history_bytes", &RoomUsage::history_bytes)
      .def_ro("snapshot_bytes", &RoomUsage::snapshot_bytes)
      .def_ro("unarchived_bytes", &RoomUsage::unarchived_bytes)
      .def_ro("snapshots", &RoomUsage::snapshots)
      .def_ro("charged_bytes", &RoomUsage::charged_bytes)
      .def_ro("quota_bytes", &RoomUsage::quota_bytes)
      .def_ro("parts", &RoomUsage::parts);

  module.def("parse_size",
             [](const std::string& text) { return Block([&] { return ParseSize(text); }); });
  module.def("usage_of", Blocking(&Cluster::UsageOf));
  module.def("set_quota", Blocking(&Cluster::SetQuota), nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace upwell::python
