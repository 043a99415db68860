// Binds what a group has declared.
#include "bindings.h"
#include "log/declarations.h"

namespace upwell::python {

namespace nb = nanobind;

void BindDeclarations(nb::module_& module) {
  module.attr("STEPS_KEY") = kStepsKey;
  module.attr("ORDER_KEY") = kOrderKey;
  module.attr("HOLDS_KEY") = OwnStepsKey("");
  module.attr("CYCLE_MEMBERS_KEY") = kCycleMembersKey;
  module.attr("FINISHED_KEY") = kFinishedKey;

  nb::class_<CycleRule>(module, "CycleRule")
      .def(nb::init<std::string, std::int64_t, std::vector<std::string>, std::int64_t>());

  nb::class_<Declarations>(module, "Declarations").def_ro("steps", &Declarations::steps);

  nb::class_<CycleInfo>(module, "CycleInfo")
      .def_ro("name", &CycleInfo::name)
      .def_ro("finished", &CycleInfo::finished);

  module.def("declarations_in", DeclarationsIn);
  module.def("members_of", MembersOf);
  module.def("cycles_of", CyclesOf);
  module.def("renamed", [](ArrayInfo info, const std::string& name) {
    info.spec.name = name;
    return info;
  });
}

}  // namespace upwell::python
