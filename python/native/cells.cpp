#include "cells.h"

#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#include <numpy/arrayobject.h>

#include <algorithm>
#include <utility>

namespace upwell::python {
namespace {

namespace nb = nanobind;

PyArrayObject* DenseArray(nb::handle value) {
  auto* array = reinterpret_cast<PyArrayObject*>(value.ptr());
  if (!PyArray_Check(value.ptr()) || !PyArray_IS_C_CONTIGUOUS(array)) {
    throw nb::type_error("expected a NumPy array in C order");
  }
  return array;
}

// Allocates the cells if `cells` is null.
nb::object MakeArray(nb::handle dtype, std::span<const std::int64_t> shape, std::byte* cells) {
  if (!PyArray_DescrCheck(dtype.ptr())) throw nb::type_error("expected a NumPy dtype");
  auto* stolen = reinterpret_cast<PyArray_Descr*>(dtype.inc_ref().ptr());
  PyObject* array =
      PyArray_NewFromDescr(&PyArray_Type, stolen, static_cast<int>(shape.size()), shape.data(),
                           nullptr, cells, cells != nullptr ? NPY_ARRAY_WRITEABLE : 0, nullptr);
  if (array == nullptr) throw nb::python_error();
  return nb::steal(array);
}

}  // namespace

void ImportNumPy() {
  if (PyArray_ImportNumPyAPI() != 0) throw nb::python_error();
}

bool IsNumPyInteger(nb::handle value) {
  return PyArray_IsScalar(value.ptr(), Integer) && !PyArray_IsScalar(value.ptr(), Timedelta);
}

std::vector<Box> BoxesOf(nb::handle boxes) {
  PyArrayObject* array = DenseArray(boxes);
  if (!PyArray_EquivTypenums(PyArray_TYPE(array), NPY_INT64) || PyArray_NDIM(array) != 3 ||
      PyArray_DIM(array, 1) > kMaxRank || PyArray_DIM(array, 2) != 3) {
    throw nb::type_error("expected int64 boxes, shaped (boxes, rank, 3)");
  }
  const auto* next = static_cast<const std::int64_t*>(PyArray_DATA(array));
  std::vector<Box> result(PyArray_DIM(array, 0));
  for (Box& box : result) {
    for (int dim = 0; dim < PyArray_DIM(array, 1); ++dim, next += 3) {
      box.push_back({next[0], next[1], next[2]});
    }
  }
  return result;
}

std::span<std::byte> BytesOf(nb::handle array) {
  PyArrayObject* dense = DenseArray(array);
  return {static_cast<std::byte*>(PyArray_DATA(dense)),
          static_cast<std::size_t>(PyArray_NBYTES(dense))};
}

bool IsDense(nb::handle value, nb::handle dtype, std::span<const std::int64_t> shape) {
  if (!PyArray_CheckExact(value.ptr()) || !PyArray_DescrCheck(dtype.ptr())) return false;
  auto* array = reinterpret_cast<PyArrayObject*>(value.ptr());
  return PyArray_IS_C_CONTIGUOUS(array) &&
         PyArray_EquivTypes(PyArray_DESCR(array), reinterpret_cast<PyArray_Descr*>(dtype.ptr())) &&
         std::ranges::equal(std::span(PyArray_DIMS(array), PyArray_NDIM(array)), shape);
}

nb::object NewArray(nb::handle dtype, std::span<const std::int64_t> shape) {
  return MakeArray(dtype, shape, nullptr);
}

nb::object AdoptCells(nb::handle dtype, std::span<const std::int64_t> shape,
                      std::shared_ptr<std::byte> cells) {
  using Owner = std::shared_ptr<std::byte>;
  nb::object array = MakeArray(dtype, shape, cells.get());
  nb::capsule owner(new Owner(std::move(cells)),
                    [](void* held) noexcept { delete static_cast<Owner*>(held); });
  if (PyArray_SetBaseObject(DenseArray(array), owner.release().ptr()) != 0) {
    throw nb::python_error();
  }
  return array;
}

nb::object AsIndexingResult(nb::object array) {
  PyObject* result = PyArray_Return(reinterpret_cast<PyArrayObject*>(array.release().ptr()));
  if (result == nullptr) throw nb::python_error();
  return nb::steal(result);
}

}  // namespace upwell::python
