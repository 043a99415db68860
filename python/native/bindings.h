// The parts of upwell._native. The build writes their signatures to upwell/_native.pyi, for mypy.
#pragma once

// Every file of bindings must see the same casters.
#include <nanobind/nanobind.h>
#include <nanobind/stl/array.h>
#include <nanobind/stl/chrono.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/set.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>
#include <nanobind/typing.h>

#include <vector>

#include "upwell/transaction.h"

namespace upwell::python {

// For the strings that are no text, such as cells and tickets.
inline nanobind::bytes ToBytes(const std::string& data) {
  return nanobind::bytes(data.data(), data.size());
}
inline std::string FromBytes(const nanobind::bytes& data) { return {data.c_str(), data.size()}; }

void BindInfo(nanobind::module_& module);
void BindLabels(nanobind::module_& module);
void BindDeclarations(nanobind::module_& module);
void BindSteps(nanobind::module_& module);
void BindSource(nanobind::module_& module);
void BindTransaction(nanobind::module_& module);
void BindArray(nanobind::module_& module);
void BindBatch(nanobind::module_& module);
void BindJoint(nanobind::module_& module);
void BindStream(nanobind::module_& module);
void BindCluster(nanobind::module_& module);
void BindRoom(nanobind::module_& module);
void BindChanges(nanobind::module_& module);

}  // namespace upwell::python
