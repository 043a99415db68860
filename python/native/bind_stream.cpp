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

  // The next block, and any that are at hand behind it. After a reader's pause the processor's
  // caches are cold, so a call costs far more than each further block does.
  nb::list Take(nb::handle dtype) {
    std::vector<Stream::Block> blocks = Check(stream_.TakeArrived());
    if (blocks.empty()) blocks.push_back(Block([&] { return stream_.Next(); }));
    nb::list arrays;
    for (Stream::Block& block : blocks) {
      const auto shape = declared_.front().result_shape();
      arrays.append(AsIndexingResult(AdoptCells(dtype, shape, std::move(block.cells))));
      declared_.pop_front();
    }
    return arrays;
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
