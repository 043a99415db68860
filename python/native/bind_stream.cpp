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

// Its plain indices are for one thread at a time.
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
    return AsIndexingResult(AdoptCells(dtype, index.result_shape(), CellsOf({}, shape)));
  }

  // These two are for a block of any boxes, and for any thread.
  void DeclareBoxes(nb::handle boxes) const {
    const std::vector<Box> block = BoxesOf(boxes);
    Check(stream_.Declare(block, block.size()));
  }

  nb::any TakeBoxes(nb::handle boxes, nb::handle dtype, const std::vector<std::int64_t>& shape,
                    FreshShape fresh) const {
    return nb::borrow<nb::any>(AdoptCells(dtype, shape, CellsOf(BoxesOf(boxes), fresh)));
  }

 private:
  // It keeps the GIL if the block is there: getting that back from a busy thread takes far longer.
  std::shared_ptr<std::byte> CellsOf(std::span<const Box> boxes, FreshShape fresh) const {
    std::optional<Stream::Block> block = stream_.TakeReady(fresh, boxes);
    if (!block) block = Block([&] { return stream_.Take(boxes, fresh); });
    return std::move(block->cells);
  }

  Stream stream_;
  std::deque<PlainIndex> declared_;
};

}  // namespace

void BindStream(nb::module_& module) {
  nb::enum_<FreshShape>(module, "FreshShape")
      .value("NONE", FreshShape::kNone)
      .value("ALL_BUT_STEPS", FreshShape::kAllButSteps)
      .value("ALL", FreshShape::kAll);

  nb::class_<Announcement>(module, "Announcement")
      .def(nb::new_([](const Array& array) { return array.Announce(); }))
      .def("pass_boxes", &Announcement::Pass)
      .def("declare_boxes",
           [](const Announcement& self, nb::handle boxes) { Check(self.Add(BoxesOf(boxes))); });

  nb::class_<IndexStream>(module, "Stream")
      .def(nb::init<const Array&>())
      .def("declare", &IndexStream::Declare)
      .def("take", &IndexStream::Take)
      .def("declare_boxes", &IndexStream::DeclareBoxes)
      .def("take_boxes", &IndexStream::TakeBoxes);
}

}  // namespace upwell::python
