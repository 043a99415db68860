// The parts of upwell._native. upwell/_native.pyi gives their Python signatures.
#pragma once

// Every file of bindings must see the same casters.
#include <nanobind/nanobind.h>
#include <nanobind/stl/array.h>
#include <nanobind/stl/chrono.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <vector>

#include "upwell/transaction.h"

namespace upwell::python {

// A transaction, with the NumPy arrays that its writes point into.
struct OwningTransaction {
  Transaction transaction;
  std::vector<nanobind::object> cells;
};

void BindInfo(nanobind::module_& module);
void BindSource(nanobind::module_& module);
void BindTransaction(nanobind::module_& module);
void BindArray(nanobind::module_& module);
void BindStream(nanobind::module_& module);
void BindCluster(nanobind::module_& module);

}  // namespace upwell::python
