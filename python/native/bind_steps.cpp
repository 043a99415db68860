// Binds sets of steps, and the questions that readers ask about steps.
#include <fmt/ranges.h>

#include "api/shown_steps.h"
#include "bindings.h"
#include "blocking.h"
#include "grid/step_signs.h"
#include "log/records/declarations.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

nb::list SpansOf(const RangeSet& set) {
  nb::list spans;
  for (const auto& [start, stop] : set.runs()) spans.append(nb::handle(&PyRange_Type)(start, stop));
  return spans;
}

void BindRangeSet(nb::module_& module) {
  nb::class_<RangeSet>(module, "RangeSet", "A set of indices. It never changes.")
      .def(nb::init<>())
      .def(nb::init<std::int64_t, std::int64_t>(), nb::arg("start"), nb::arg("stop"))
      .def_static("of", &RangeSet::Of)
      .def_prop_ro("spans", SpansOf, nb::sig("def spans(self, /) -> list[range]"))
      .def_prop_ro("start",
                   [](const RangeSet& set) { return set.empty() ? 0 : set.runs().begin()->first; })
      .def_prop_ro("stop", &RangeSet::stop)
      .def("__and__", [](const RangeSet& a, const RangeSet& b) { return a & b; })
      .def("__or__", [](const RangeSet& a, const RangeSet& b) { return a | b; })
      .def("__sub__", [](const RangeSet& a, const RangeSet& b) { return a - b; })
      .def(
          "__eq__", [](const RangeSet& a, const RangeSet& b) { return a == b; }, nb::is_operator(),
          nb::sig("def __eq__(self, other: object, /) -> bool"))
      .def("__hash__", [](const RangeSet& set) { return set.stop(); })
      .def("__len__", [](const RangeSet& set) { return set.CountIn(0, set.stop()); })
      .def("__contains__",
           [](const RangeSet& set, std::int64_t at) {
             return at < set.stop() && set.Covers(at, at + 1);
           })
      .def(
          "__iter__",
          [](const RangeSet& set) {
            return nb::module_::import_("itertools").attr("chain")(*SpansOf(set));
          },
          nb::sig("def __iter__(self, /) -> collections.abc.Iterator[int]"))
      .def("__repr__", [](const RangeSet& set) { return fmt::format("RangeSet({})", set.runs()); });
}

}  // namespace

void BindSteps(nb::module_& module) {
  BindRangeSet(module);
  nb::enum_<Shows>(module, "Shows")
      .value("STANDING", Shows::kStanding)
      .value("PUBLISHED", Shows::kPublished)
      .value("PUBLISHED_OR_STATIC", Shows::kPublishedOrStatic);
  nb::class_<ShownRun>(module, "ShownRun")
      .def_static("of", &ShownRun::Of, nb::arg("run"), nb::arg("published"))
      .def_ro("name", &ShownRun::name)
      .def_ro("dim", &ShownRun::dim)
      .def_ro("length", &ShownRun::length)
      .def_ro("steps", &ShownRun::steps)
      .def_ro("readable", &ShownRun::readable)
      .def_ro("is_idle", &ShownRun::is_idle)
      .def_ro("labels", &ShownRun::labels);

  module.attr("MADE_STEPS_KEY") = kMadeStepsKey;
  module.def("runs_along", RunsAlong);
  module.def("shown_runs", [](const Listing& listing, Shows shows) {
    return Check(ShownRunsOf(listing, shows));
  });
  module.def("shown_steps", ShownSteps);
  module.def("kept_steps", KeptSteps);
  module.def("written_steps", WrittenSteps);
  module.def("standing_steps", StandingSteps);
  module.def("undone_steps", UndoneSteps);
  module.def("unmarked_gaps", UnmarkedGaps);
  module.def("stale_steps", StaleSteps);
  module.def("withheld_steps", WithheldSteps);
  module.def("names_time",
             [](const std::string& dim) { return SignInName(dim) == StepSign::kTime; });
}

}  // namespace upwell::python
