// Binds the edits and writes of a transaction, for arrays and for whole groups.
#include <utility>

#include "base/limits.h"
#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// A method whose arguments are the fields of an edit.
template <typename Kind, typename... Fields>
void AddEdit(OwningTransaction& self, Fields... fields) {
  self.transaction.edits.emplace_back(Kind{std::move(fields)...});
}

auto AddEdits(void (GroupSteps::*method)(std::int64_t, Transaction&) const) {
  return [method](const GroupSteps& steps, std::int64_t number, OwningTransaction& owning) {
    (steps.*method)(number, owning.transaction);
  };
}

// Gives whether the plan does anything.
bool AddPlan(OwningTransaction& self, const Transaction& plan) {
  std::ranges::copy(plan.edits, std::back_inserter(self.transaction.edits));
  return !plan.edits.empty();
}

void AddWrites(OwningTransaction& self, std::uint64_t array, nb::handle boxes, nb::object cells) {
  const std::size_t cell_bytes = nb::cast<std::size_t>(cells.attr("itemsize"));
  std::span<const std::byte> rest = BytesOf(cells);
  self.cells.push_back(std::move(cells));
  for (const Box& box : BoxesOf(boxes)) {
    if (std::cmp_greater(box.cell_count(), rest.size() / cell_bytes)) {
      throw nb::value_error("the boxes hold more cells than were given");
    }
    const std::size_t size = box.cell_count() * cell_bytes;
    self.transaction.writes.push_back({array, box, rest.first(size)});
    rest = rest.subspan(size);
  }
}

}  // namespace

void BindTransaction(nb::module_& module) {
  using Id = std::uint64_t;
  using Step = std::int64_t;
  using Name = std::string;
  module.attr("MAX_ATTRIBUTE_BYTES") = kMaxAttributeBytes;
  module.attr("MAX_BYTES_PER_WRITE") = kMaxBytesPerWrite;
  nb::class_<OwningTransaction>(module, "Transaction")
      .def(nb::init<>())
      .def("create_array", AddEdit<edit::CreateArray, ArraySpec>)
      .def("create_group", AddEdit<edit::CreateGroup, Name, Attributes>)
      .def("remove", AddEdit<edit::Remove, Name>)
      .def("rename", AddEdit<edit::Rename, Name, Name>)
      .def("set_attributes", AddEdit<edit::SetAttributes, Id, Name, Attributes, std::vector<Name>>)
      .def("resize", AddEdit<edit::Resize, Id, std::vector<std::int64_t>>)
      .def("drop", AddEdit<edit::Drop, Id, Step, Step>)
      .def("publish", AddEdit<edit::Publish, Id, Step, Step>)
      .def("unpublish", AddEdit<edit::Unpublish, Id, Step>)
      .def("retain", AddEdit<edit::Retain, Id, Step>)
      .def("watch", AddEdit<edit::Watch, Id, std::uint64_t>)
      .def("expect_unwritten", AddEdit<edit::ExpectUnwritten, Id, std::uint64_t>)
      .def("add_ticket",
           [](OwningTransaction& self, const nb::bytes& ticket) {
             self.transaction.tickets.emplace_back(ticket.c_str(), ticket.size());
           })
      .def("expect_shape", AddEdit<edit::ExpectShape, Id, std::uint64_t>)
      .def("attach", AddEdit<edit::Attach, edit::Attach>)
      .def("write", AddWrites)
      .def("share",
           [](OwningTransaction& self, Name key, int rank, int ranks, Id number, bool abandoned) {
             self.transaction.share = {std::move(key), number, rank, ranks, abandoned};
           })
      .def("drop_dates",
           [](OwningTransaction& self, const Cluster& cluster, const Name& name, const Name& dim,
              const Name& first, const Name& last) {
             return AddPlan(self,
                            Block([&] { return cluster.PlanDropDates(name, dim, first, last); }));
           })
      .def("retain_cycles",
           [](OwningTransaction& self, const Cluster& cluster, const Name& group, Step cycles) {
             AddPlan(self, Block([&] { return cluster.PlanRetainCycles(group, cycles); }));
           })
      .def("__bool__", [](const OwningTransaction& self) {
        return !self.transaction.edits.empty() || !self.transaction.writes.empty() ||
               !self.transaction.tickets.empty();
      });

  nb::class_<GroupSteps>(module, "GroupSteps")
      .def_static("of", [](const Listing& listing,
                           const Name& dim) { return Check(GroupSteps::Of(listing, dim)); })
      .def_prop_ro("dim", &GroupSteps::dim)
      .def_prop_ro("length", &GroupSteps::length)
      .def_prop_ro("readable", &GroupSteps::readable)
      .def_prop_ro("published", &GroupSteps::published)
      .def_prop_ro("latest", &GroupSteps::latest)
      .def("publish", AddEdits(&GroupSteps::Publish))
      .def("unpublish", AddEdits(&GroupSteps::Unpublish))
      .def("check_unambiguous",
           [](const GroupSteps& steps) { Block([&] { return steps.CheckUnambiguous(); }); })
      .def("drop",
           [](const GroupSteps& steps, Step start, Step stop, OwningTransaction& to) {
             Block([&] { return steps.Drop(start, stop, to.transaction); });
           })
      .def("retain", [](const GroupSteps& steps, Step count, OwningTransaction& to) {
        Block([&] { return steps.Retain(count, to.transaction); });
      });

  module.def("labels_of", [](const Listing& listing, const Name& dim) {
    const std::set<Id> labels = LabelsOf(listing, dim);
    return std::vector(labels.begin(), labels.end());
  });
}

}  // namespace upwell::python
