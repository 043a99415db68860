// Binds the edits and writes of a transaction.
#include <utility>

#include "base/limits.h"
#include "bindings.h"
#include "cells.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// A method whose arguments are the fields of an edit.
template <typename Kind, typename... Fields>
void AddEdit(OwningTransaction& self, Fields... fields) {
  self.transaction.edits.emplace_back(Kind{std::move(fields)...});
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
      .def("expect_shape", AddEdit<edit::ExpectShape, Id, std::uint64_t>)
      .def("write", AddWrites)
      .def("__bool__", [](const OwningTransaction& self) {
        return !self.transaction.edits.empty() || !self.transaction.writes.empty();
      });
}

}  // namespace upwell::python
