#include "blocking.h"

#include <nanobind/nanobind.h>
#include <unistd.h>

namespace upwell::python {
namespace {

namespace nb = nanobind;

// Null while this thread holds the GIL.
thread_local PyThreadState* suspended = nullptr;

void ReleaseGil() { suspended = PyEval_SaveThread(); }

void TakeGil() {
  try {
    PyEval_RestoreThread(std::exchange(suspended, nullptr));
  } catch (...) {
    // At exit, Python unwinds daemon threads from here, which would abort in a destructor.
    for (;;) pause();
  }
}

// If so, an exception is set. Plain C calls, since nothing may be thrown through the client.
bool Abandoned() {
  const nb::object module = nb::steal(PyImport_ImportModule("upwell._interrupts"));
  return !module.is_valid() ||
         !nb::steal(PyObject_CallMethod(module.ptr(), "check", nullptr)).is_valid();
}

}  // namespace

WithoutGil::WithoutGil() { ReleaseGil(); }

WithoutGil::~WithoutGil() { TakeGil(); }

bool SignalRaised() {
  if (suspended == nullptr) return false;  // A handle's destructor, which cannot raise.
  TakeGil();
  const bool raised = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0 || Abandoned();
  ReleaseGil();
  return raised;
}

void Check(const Status& status) {
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  if (status.ok()) return;
  const nb::object error =
      nb::module_::import_("upwell.errors")
          .attr("from_status")(static_cast<int>(status.code()),
                               nb::bytes(status.message().data(), status.message().size()));
  PyErr_SetObject(error.type().ptr(), error.ptr());
  throw nb::python_error();
}

}  // namespace upwell::python
