// Binds the plain records that describe arrays and readers.
#include "api/step_clocks.h"
#include "base/time.h"
#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "grid/packed_fill.h"
#include "grid/reference.h"
#include "grid/rounding.h"
#include "grid/spec.h"
#include "upwell/info.h"

namespace upwell::python {

namespace nb = nanobind;

void BindInfo(nb::module_& module) {
  nb::class_<ArraySpec>(module, "ArraySpec")
      .def(nb::init<>())
      .def_rw("name", &ArraySpec::name)
      .def_rw("shape", &ArraySpec::shape)
      .def_rw("dtype", &ArraySpec::dtype)
      .def_rw("chunks", &ArraySpec::chunks)
      .def_rw("dims", &ArraySpec::dims)
      .def_rw("order", &ArraySpec::order)
      .def_rw("partition", &ArraySpec::partition)
      .def_prop_rw(
          "fill_value", [](const ArraySpec& spec) { return ToBytes(spec.fill_value); },
          [](ArraySpec& spec, const nb::bytes& cell) { spec.fill_value = FromBytes(cell); })
      .def_rw("codec", &ArraySpec::codec)
      .def_rw("keep_bits", &ArraySpec::keep_bits, nb::arg("bits").none())
      .def_rw("scalar", &ArraySpec::scalar)
      .def_rw("attached", &ArraySpec::attached)
      .def_rw("attributes", &ArraySpec::attributes);

  module.def("complete_spec", [](const ArraySpec& spec) { return Check(CompleteSpec(spec)); });
  module.def("check_may_be_unwritten",
             [](const ArraySpec& spec) { Check(CheckMayBeUnwritten(spec)); });
  module.def("unpacks_its_fill", UnpacksItsFill);
  module.def("round_in_place",
             [](const ArraySpec& spec, nb::handle cells) { Rounding(spec).Apply(BytesOf(cells)); });

  module.def("plain_name", [](const std::string& text) { return PlainName(text); });
  module.def("reference",
             [](const std::string& name, std::uint64_t id) { return Reference{name, id}.Text(); });

  nb::class_<Range>(module, "Range").def_ro("start", &Range::start).def_ro("stop", &Range::stop);

  nb::class_<LayoutInfo>(module, "LayoutInfo")
      .def_ro("chunks", &LayoutInfo::chunks)
      .def_ro("built", &LayoutInfo::built)
      .def_ro("steps_behind", &LayoutInfo::steps_behind)
      .def_ro("trouble", &LayoutInfo::trouble);

  nb::class_<ServedLimits>(module, "ServedLimits")
      .def_ro("until", &ServedLimits::until)
      .def_ro("stop", &ServedLimits::stop)
      .def_ro("texts", &ServedLimits::texts);

  nb::class_<ServedInfo>(module, "ServedInfo")
      .def_ro("limits", &ServedInfo::limits)
      .def_ro("steps", &ServedInfo::steps)
      .def_ro("changed_at", &ServedInfo::changed_at)
      .def_ro("former_until", &ServedInfo::former_until)
      .def_ro("opened_levels", &ServedInfo::opened_levels);

  nb::class_<WriteInfo>(module, "WriteInfo")
      .def_ro("as_of", &WriteInfo::as_of)
      .def_ro("newest", &WriteInfo::newest)
      .def_ro("published", &WriteInfo::published);

  nb::class_<ArrayInfo>(module, "ArrayInfo")
      .def_ro("id", &ArrayInfo::id)
      .def_ro("spec", &ArrayInfo::spec)
      .def_ro("order_dim", &ArrayInfo::order_dim)
      .def_ro("shape_version", &ArrayInfo::shape_version)
      .def_ro("dropped", &ArrayInfo::dropped)
      .def_ro("published", &ArrayInfo::published)
      .def_ro("retained_steps", &ArrayInfo::retained_steps)
      .def_ro("restarts", &ArrayInfo::restarts)
      .def_ro("late", &ArrayInfo::late)
      .def_ro("writes", &ArrayInfo::writes)
      .def_ro("layouts", &ArrayInfo::layouts)
      .def_ro("source", &ArrayInfo::source)
      .def_ro("latest", &ArrayInfo::latest);

  nb::class_<Listing>(module, "Listing")
      .def(nb::init<>())
      .def_rw("arrays", &Listing::arrays)
      .def_ro("name", &Listing::name)
      .def_ro("reference", &Listing::reference)
      .def_ro("group_ids", &Listing::group_ids)
      .def_ro("reused_at", &Listing::reused_at)
      .def_ro("life", &Listing::life)
      .def_ro("lacks_moved", &Listing::lacks_moved)
      .def_rw("groups", &Listing::groups);

  nb::class_<SnapshotInfo>(module, "SnapshotInfo")
      .def_ro("name", &SnapshotInfo::name)
      .def_ro("version", &SnapshotInfo::version)
      .def_ro("id", &SnapshotInfo::id)
      .def_ro("lasting", &SnapshotInfo::lasting)
      .def_ro("user", &SnapshotInfo::user)
      .def_prop_ro("time_us", [](const SnapshotInfo& self) {
        return self.time ? std::optional(self.time->time_since_epoch() / 1us) : std::nullopt;
      });

  nb::class_<MomentInfo>(module, "MomentInfo")
      .def("__init__",
           [](MomentInfo* self, const std::string& name, std::uint64_t version, std::uint64_t id) {
             new (self) MomentInfo{
                 .snapshot = {.name = name, .version = version, .lasting = true, .id = id}};
           })
      .def_ro("user", &MomentInfo::user)
      .def_ro("what", &MomentInfo::what)
      .def_ro("snapshot", &MomentInfo::snapshot)
      .def_prop_ro("time_us",
                   [](const MomentInfo& self) { return self.time.time_since_epoch() / 1us; });

  nb::class_<ReaderStats>(module, "ReaderStats")
      .def_ro("reads", &ReaderStats::reads)
      .def_ro("waited", &ReaderStats::waited)
      .def_ro("read_bytes", &ReaderStats::bytes)
      .def_ro("retries", &ReaderStats::retries)
      .def_ro("already_there", &ReaderStats::already_there)
      .def_ro("ahead_bytes", &ReaderStats::ahead_bytes)
      .def_ro("vain_bytes", &ReaderStats::vain_bytes)
      .def_ro("pattern", &ReaderStats::pattern);
  module.def("undeclared_clocks", UndeclaredClocks);
}

}  // namespace upwell::python
