// Binds the reading of many arrays at once, which then wait for the cluster together.
#include <deque>
#include <future>

#include "base/page_pool.h"
#include "base/units.h"
#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "client/cluster/retry.h"
#include "plain_index.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// A larger read fills the links by itself, and gains by connections of its own.
constexpr std::int64_t kMaxBatchedReadBytes = 8 * kMiB;
// Past either, the next read waits for the oldest.
constexpr std::int64_t kMaxBytesUnderWay = 64 * kMiB;
constexpr std::size_t kMaxReadsUnderWay = 256;

// The read shares its cells, so it may be abandoned.
struct Begun {
  PlainIndex index;
  std::int64_t bytes;
  std::shared_ptr<std::byte> cells;
  std::future<Status> outcome;
};

std::optional<Begun> Begin(const Array& array, nb::handle key, bool sees_restarts) {
  const auto info = array.info();
  const std::optional<PlainIndex> index = ResolvePlain(key, *info);
  if (!index || index->box.cell_count() > kMaxBatchedReadBytes / info->cell_bytes) return {};
  const std::int64_t bytes = index->box.cell_count() * info->cell_bytes;
  const std::shared_ptr<std::byte> cells = TryAllocate(bytes);
  if (!cells) return {};
  const auto done = std::make_shared<std::promise<Status>>();
  Begun begun{*index, bytes, cells, done->get_future()};
  array.ReadAsync(index->box, std::span(cells.get(), bytes), index->Options(*info, sees_restarts),
                  [cells, done](const Result<ReadInfo>& read) { done->set_value(read.status()); });
  return begun;
}

// Each read is an array with the arguments of its `read_plain`. None stands for one that must be
// made alone: its index is not plain, it is large, or it has failed. But a failure that may have
// taken the whole timeout is thrown.
nb::typed<nb::list, nb::any> ReadEach(const nb::list& reads) {
  nb::list results;
  std::deque<std::pair<std::size_t, Begun>> under_way;
  std::int64_t bytes = 0;
  const auto finish_oldest = [&] {
    auto& [place, read] = under_way.front();
    const Status status = Await(read.outcome);
    if (MayPass(status.code())) Check(status);
    if (status.ok())
      results[place] = AdoptCells(reads[place][2], read.index.result_shape(), read.cells);
    bytes -= read.bytes;
    under_way.pop_front();
  };
  for (const nb::handle read : reads) {
    if (auto begun = Begin(nb::cast<const Array&>(read[0]), read[1], nb::cast<bool>(read[3]))) {
      bytes += begun->bytes;
      under_way.emplace_back(results.size(), *std::move(begun));
    }
    results.append(nb::none());
    while (bytes > kMaxBytesUnderWay || under_way.size() > kMaxReadsUnderWay) finish_oldest();
  }
  while (!under_way.empty()) finish_oldest();
  return results;
}

}  // namespace

void BindBatch(nb::module_& module) {
  module.def("read_each", ReadEach,
             nb::sig("def read_each(reads: list[tuple[Array, object, object, bool]], /) -> "
                     "list[typing.Any]"));
}

}  // namespace upwell::python
