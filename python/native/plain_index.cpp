#include "plain_index.h"

#include "cells.h"

namespace upwell::python {
namespace {

class Resolver {
 public:
  explicit Resolver(const ArrayInfo& info) : info_(info) {}

  bool Add(PyObject* item) {
    if (index_.box.rank() == rank()) return false;
    if (PyLong_CheckExact(item) || IsNumPyInteger(item)) {
      return AddInteger(PyNumber_AsSsize_t(item, nullptr));
    }
    if (!PySlice_Check(item)) return false;
    Py_ssize_t start = 0;
    Py_ssize_t stop = 0;
    Py_ssize_t step = 0;
    if (PySlice_Unpack(item, &start, &stop, &step) != 0) {
      PyErr_Clear();
      return false;
    }
    return step > 0 && AddSlice(start, stop, step);
  }

  // Takes whole dimensions, until only `left` remain.
  bool AddWhole(std::ptrdiff_t left) {
    while (index_.box.rank() + left < rank()) {
      if (!AddSlice(0, PY_SSIZE_T_MAX, 1)) return false;
    }
    return true;
  }

  const PlainIndex& index() const { return index_; }

 private:
  int rank() const { return static_cast<int>(info_.spec.shape.size()); }
  std::int64_t extent() const { return info_.spec.shape[index_.box.rank()]; }

  void FollowShape() {
    index_.shape_version = info_.shape_version;
    if (index_.box.rank() == info_.order_dim) index_.any_steps = false;
  }

  bool AddInteger(std::int64_t at) {
    if (at < 0) {
      FollowShape();
      at += extent();
    }
    if (at < 0 || at >= extent()) return false;
    index_.box.push_back({at, at + 1});
    return true;
  }

  bool AddSlice(Py_ssize_t start, Py_ssize_t stop, Py_ssize_t step) {
    if (start < 0 || stop < 0 || stop > extent()) FollowShape();
    const std::int64_t count = PySlice_AdjustIndices(extent(), &start, &stop, step);
    if (count == 0) return false;
    index_.box.push_back({start, start + (count - 1) * step + 1, count > 1 ? step : 1});
    index_.result_extents[index_.result_rank++] = count;
    return true;
  }

  const ArrayInfo& info_;
  PlainIndex index_;
};

}  // namespace

std::optional<PlainIndex> ResolvePlain(nanobind::handle key, const ArrayInfo& info) {
  if (info.spec.scalar) return std::nullopt;
  const bool is_tuple = PyTuple_CheckExact(key.ptr());
  const Py_ssize_t size = is_tuple ? PyTuple_GET_SIZE(key.ptr()) : 1;
  Resolver resolver(info);
  bool ellipsis = false;
  for (Py_ssize_t i = 0; i < size; ++i) {
    PyObject* item = is_tuple ? PyTuple_GET_ITEM(key.ptr(), i) : key.ptr();
    const bool added = item == Py_Ellipsis
                           ? !std::exchange(ellipsis, true) && resolver.AddWhole(size - i - 1)
                           : resolver.Add(item);
    if (!added) return std::nullopt;
  }
  if (!resolver.AddWhole(0)) return std::nullopt;
  if (ellipsis && resolver.index().result_rank == 0) return std::nullopt;  // Not a scalar.
  return resolver.index();
}

}  // namespace upwell::python
