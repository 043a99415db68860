// Binds the rules that say which arrays and attributes give cells their meaning.
#include <nanobind/ndarray.h>

#include <cstdint>

#include "api/exact_times.h"
#include "api/float_times.h"
#include "api/still_valid.h"
#include "base/bytes.h"
#include "bindings.h"
#include "blocking.h"
#include "client/cluster/metadata.h"
#include "grid/labels.h"
#include "grid/meaning.h"

namespace upwell::python {

namespace {

template <typename Cell>
using TimeRow = nanobind::ndarray<Cell, nanobind::ndim<1>, nanobind::c_contig>;

void RoundTimes(TimeRow<std::int64_t> ticks, std::int64_t tick_ns, TimeRow<const double> spacing_ns,
                const std::vector<std::pair<std::int64_t, std::int64_t>>& singles_us) {
  std::vector<Calendar::Units> singles;
  for (const auto& [origin, unit] : singles_us)
    singles.push_back({Instant{origin} * 1000, Instant{unit} * 1000});
  for (std::size_t at = 0; at < ticks.size() && at < spacing_ns.size(); ++at) {
    const Instant meant = MeantTime(Instant{ticks(at)} * tick_ns, spacing_ns(at), singles);
    ticks(at) = static_cast<std::int64_t>(meant / tick_ns);
  }
}

void BindOpenings(nanobind::module_& module) {
  namespace nb = nanobind;
  using Arrays = std::vector<OpenedArray>;
  nb::class_<OpenedArray>(module, "OpenedArray")
      .def(
          "__init__",
          [](OpenedArray* self, const ArrayInfo& info, bool has_generation, bool fill_is_a_label,
             const nb::bytes& cells) {
            if (!info.listed) throw nb::value_error("only a listing's arrays can be guarded");
            new (self) OpenedArray{
                info.listed->entry, has_generation, fill_is_a_label,
                cells.size() == 0 ? 0 : Checksum(std::string_view(cells.c_str(), cells.size()))};
          },
          nb::arg("info"), nb::arg("has_generation") = false, nb::arg("fill_is_a_label") = false,
          nb::arg("cells") = nb::bytes("", 0))
      .def_prop_ro("id", [](const OpenedArray& self) { return Raw(self.entry->id()); })
      .def_prop_ro("leads", [](const OpenedArray& self) { return !self.entry->steps.late; })
      .def("__getstate__", [](const OpenedArray& self) { return ToBytes(self.Serialize()); })
      .def("__setstate__", [](OpenedArray& self, const nb::bytes& bytes) {
        new (&self) OpenedArray(Check(OpenedArray::Parse(FromBytes(bytes))));
      });
  nb::class_<Validity::Cells>(module, "StaleCells")
      .def_ro("why", &Validity::Cells::why)
      .def_ro("where", &Validity::Cells::where);
  nb::class_<Validity>(module, "Validity")
      .def_ro("variable", &Validity::variable)
      .def_ro("restarts", &Validity::restarts)
      .def_ro("stale", &Validity::stale)
      .def_ro("unsettled", &Validity::unsettled);
  module.def("has_generations",
             [](const Cluster& cluster) { return Block([&] { return HasGenerations(cluster); }); });
  module.def("valid_at_first", [](OpenedArray variable, Arrays labels, Arrays leaders) {
    return ValidAtFirst({std::move(variable), std::move(labels), std::move(leaders)});
  });
  module.def(
      "still_valid",
      [](const Cluster& cluster, OpenedArray variable, Arrays labels, Arrays leaders,
         const Snapshot* snapshot) {
        const Opening opening{std::move(variable), std::move(labels), std::move(leaders)};
        return Block([&] { return StillValid(cluster, opening, snapshot); });
      },
      nb::arg(), nb::arg(), nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace

void BindLabels(nanobind::module_& module) {
  BindOpenings(module);
  module.def("round_times", RoundTimes);
  using Cells = nanobind::bytes;
  static constexpr auto kSpanOf = [](const Cells& cells) {
    return std::span(static_cast<const std::byte*>(cells.data()), cells.size());
  };
  module.def("exact_note_with", [](const ArraySpec& coordinate, const Cells& stored,
                                   const Cells& given, bool may_drift) {
    return ExactNoteWith(coordinate, kSpanOf(stored), kSpanOf(given), may_drift);
  });
  module.def("note_exact_times", [](const Cluster& cluster, const ArrayInfo& coordinate,
                                    const Cells& given, bool may_drift, Transaction& transaction) {
    const auto cells = kSpanOf(given);
    return Block(
        [&] { return NoteExactTimes(cluster, coordinate, cells, may_drift, transaction); });
  });
  module.def("fixed_keys", FixedKeys);
  module.def("changed_meaning", ChangedMeaning);
  module.def("labelled_arrays",
             [](std::vector<ArraySpec> arrays, std::map<std::string, Attributes> groups) {
               return LabelledArrays({std::move(arrays), std::move(groups)});
             });
}

}  // namespace upwell::python
