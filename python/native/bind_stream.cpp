// Binds streams.
#include <deque>
#include <utility>

#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "client/cluster/retry.h"
#include "plain_index.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

constexpr std::size_t kMaxTakesUnderWay = 256;  // Past that, the next waits for the oldest.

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

  std::future<Result<Stream::Block>> BeginTake(nb::handle boxes, FreshShape fresh) const {
    const std::vector<Box> block = BoxesOf(boxes);
    const auto done = std::make_shared<std::promise<Result<Stream::Block>>>();
    auto outcome = done->get_future();
    if (auto ready = stream_.TakeReady(fresh, block)) {
      done->set_value(*std::move(ready));
    } else {
      stream_.TakeAsync(block, fresh,
                        [done](Result<Stream::Block> taken) { done->set_value(std::move(taken)); });
    }
    return outcome;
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

// Each take is a stream with the first three arguments of its `take_boxes`. Those that are not
// there are fetched together. None stands for one that has failed, but a failure that may have
// taken the whole timeout is thrown.
nb::typed<nb::list, nb::any> TakeEach(const nb::list& takes, FreshShape fresh) {
  nb::list results;
  std::deque<std::future<Result<Stream::Block>>> under_way;
  const auto finish_oldest = [&] {
    const Result<Stream::Block> block = Await(under_way.front());
    if (MayPass(block.code())) Check(block.status());
    const nb::object take = takes[results.size()];
    const auto shape = nb::cast<std::vector<std::int64_t>>(take[3]);
    results.append(block.ok() ? AdoptCells(take[2], shape, block->cells) : nb::none());
    under_way.pop_front();
  };
  for (const nb::handle take : takes) {
    under_way.push_back(nb::cast<const IndexStream&>(take[0]).BeginTake(take[1], fresh));
    if (under_way.size() > kMaxTakesUnderWay) finish_oldest();
  }
  while (!under_way.empty()) finish_oldest();
  return results;
}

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
  module.def("take_each", TakeEach,
             nb::sig("def take_each(takes: list[tuple[Stream, object, object, object]], fresh: "
                     "FreshShape, /) -> list[typing.Any]"));
}

}  // namespace upwell::python
