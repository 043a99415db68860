// Binds streams.
#include <deque>
#include <utility>

#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "plain_index.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// For one thread at a time.
class IndexStream {
 public:
  explicit IndexStream(const Array& array) : stream_(array.OpenStream()) {}

  void Declare(const std::vector<PlainIndex>& indices) {
    std::vector<Box> boxes;
    boxes.reserve(indices.size());
    for (const PlainIndex& index : indices) boxes.push_back(index.box);
    Block([&] { return stream_.Declare(boxes); });
    declared_.insert(declared_.end(), indices.begin(), indices.end());
  }

  nb::object Take(nb::handle dtype) {
    if (declared_.empty()) throw nb::index_error("the stream has no box left");
    const PlainIndex index = declared_.front();
    declared_.pop_front();
    const FreshShape shape = index.shape_version == 0 ? FreshShape::kNone
                             : index.any_steps        ? FreshShape::kAllButSteps
                                                      : FreshShape::kAll;
    std::optional<Stream::Block> block = stream_.TakeReady(shape);
    if (!block) block = Block([&] { return stream_.Next(shape); });
    return AsIndexingResult(AdoptCells(dtype, index.result_shape(), std::move(block->cells)));
  }

 private:
  Stream stream_;
  std::deque<PlainIndex> declared_;
};

}  // namespace

void BindStream(nb::module_& module) {
  nb::class_<IndexStream>(module, "Stream")
      .def(nb::init<const Array&>())
      .def("declare", &IndexStream::Declare)
      .def("take", &IndexStream::Take);
}

}  // namespace upwell::python
