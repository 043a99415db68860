// upwell._native: a thin binding of the C++ client.
#include "bindings.h"
#include "cells.h"
#include "host/cores.h"

NB_MODULE(_native, module) {
  // Daemon threads and forked workers hold handles at exit, which is no leak.
  nanobind::set_leak_warnings(false);
  upwell::python::ImportNumPy();
  module.def("usable_cores", upwell::UsableCores);
  upwell::python::BindInfo(module);
  upwell::python::BindLabels(module);
  upwell::python::BindDeclarations(module);
  upwell::python::BindSource(module);
  upwell::python::BindTransaction(module);
  upwell::python::BindSteps(module);
  upwell::python::BindArray(module);
  upwell::python::BindBatch(module);
  upwell::python::BindJoint(module);
  upwell::python::BindStream(module);
  upwell::python::BindCluster(module);
  upwell::python::BindChanges(module);
  upwell::python::BindRoom(module);
}
