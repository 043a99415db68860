// Binds the reading of many arrays at one version.
#include "api/joint_reader.h"
#include "bindings.h"
#include "blocking.h"
#include "cells.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// `boxes` are those of one piece after another, and `box_counts` says how many each has.
JointReader::Plan PlanRead(const JointReader& reader, const std::vector<std::uint64_t>& arrays,
                           nb::handle boxes, const std::vector<std::size_t>& box_counts,
                           const std::vector<std::int64_t>& bytes) {
  const std::vector<Box> all = BoxesOf(boxes);
  std::span<const Box> rest = all;
  std::vector<JointReader::Piece> pieces;
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    if (box_counts.at(i) > rest.size()) throw nb::value_error("there are too few boxes");
    const auto own = rest.first(box_counts[i]);
    pieces.push_back({arrays[i], {own.begin(), own.end()}, bytes.at(i)});
    rest = rest.subspan(own.size());
  }
  return Check(reader.PlanRead(std::move(pieces)));
}

nb::typed<nb::tuple, nb::any, std::vector<std::int64_t>> Finish(const JointReader& reader,
                                                                const JointReader::Plan& plan) {
  JointReader::Cells read = Block([&] { return reader.Finish(plan); });
  const nb::object bytes = nb::module_::import_("numpy").attr("dtype")("uint8");
  return nb::make_tuple(AdoptCells(bytes, std::array{read.bytes}, std::move(read.cells)),
                        read.restarts);
}

}  // namespace

void BindJoint(nb::module_& module) {
  const nb::class_<JointReader::Plan> opaque(module, "JointPlan");

  nb::class_<JointReader>(module, "JointReader")
      .def(nb::init<const Cluster&, const Snapshot*>(), nb::arg(), nb::arg().none())
      .def("know", &JointReader::Know)
      .def("plan", PlanRead)
      .def("fetch_ahead", &JointReader::FetchAhead)
      .def("finish", Finish)
      .def("stats", &JointReader::stats);
}

}  // namespace upwell::python
