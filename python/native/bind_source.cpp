// Binds the records that describe attached files.
#include <array>
#include <cstring>

#include "bindings.h"
#include "cells.h"
#include "upwell/source.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

std::string StringOf(const nb::bytes& cell) { return {cell.c_str(), cell.size()}; }

// A field that holds one cell, as bytes.
template <typename Record>
void BindCell(nb::class_<Record>& record, const char* name, std::string Record::* field) {
  record.def_prop_rw(
      name,
      [field](const Record& self) { return nb::bytes((self.*field).data(), (self.*field).size()); },
      [field](Record& self, const nb::bytes& cell) { self.*field = StringOf(cell); });
}

void SetMissing(Unpacking& self, const std::vector<nb::bytes>& cells) {
  self.missing.clear();
  for (const nb::bytes& cell : cells) self.missing.push_back(StringOf(cell));
}

void SetChunks(SourcePart& self, nb::handle rows) {
  static_assert(sizeof(SourceChunk) == 3 * sizeof(std::int64_t));
  const nb::module_ numpy = nb::module_::import_("numpy");
  const nb::object dense = numpy.attr("ascontiguousarray")(rows, "int64").attr("reshape")(-1, 3);
  const std::span<std::byte> bytes = BytesOf(dense);
  self.chunks.resize(bytes.size() / sizeof(SourceChunk));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(self.chunks)).begin());
}

}  // namespace

void BindSource(nb::module_& module) {
  nb::class_<SourceEntry>(module, "SourceEntry")
      .def_ro("name", &SourceEntry::name)
      .def_prop_ro("kind",
                   [](const SourceEntry& entry) {
                     constexpr std::array kNames{"missing", "file", "folder"};
                     return kNames.at(static_cast<std::size_t>(entry.kind));
                   })
      .def_ro("size_bytes", &SourceEntry::size_bytes)
      .def_ro("pin", &SourceEntry::pin);

  nb::class_<SourceCodec>(module, "SourceCodec")
      .def(nb::init<>())
      .def_rw("name", &SourceCodec::name)
      .def_rw("element_bytes", &SourceCodec::element_bytes);

  nb::class_<Unpacking> unpacking(module, "Unpacking");
  unpacking.def(nb::init<>())
      .def_prop_rw("missing", nullptr, SetMissing)
      .def_rw("via", &Unpacking::via)
      .def_rw("scale", &Unpacking::scale, nb::for_setter(nb::arg().none()))
      .def_rw("offset", &Unpacking::offset, nb::for_setter(nb::arg().none()))
      .def_rw("wide_scale", &Unpacking::wide_scale)
      .def_rw("wide_offset", &Unpacking::wide_offset);
  BindCell(unpacking, "valid_min", &Unpacking::valid_min);
  BindCell(unpacking, "valid_max", &Unpacking::valid_max);

  nb::class_<SourceEncoding> encoding(module, "SourceEncoding");
  encoding.def(nb::init<>())
      .def_rw("dtype", &SourceEncoding::dtype)
      .def_rw("big_endian", &SourceEncoding::big_endian)
      .def_rw("chunks", &SourceEncoding::chunks)
      .def_rw("order", &SourceEncoding::order)
      .def_rw("codecs", &SourceEncoding::codecs)
      .def_rw("unpacking", &SourceEncoding::unpacking, nb::for_setter(nb::arg().none()));
  BindCell(encoding, "fill_value", &SourceEncoding::fill_value);

  nb::class_<PlainCells>(module, "PlainCells")
      .def(nb::init<>())
      .def_rw("offset", &PlainCells::offset)
      .def_rw("stride_bytes", &PlainCells::stride_bytes);

  nb::class_<ZarrCells>(module, "ZarrCells")
      .def(nb::init<>())
      .def_rw("metadata", &ZarrCells::metadata)
      .def_rw("key_prefix", &ZarrCells::key_prefix)
      .def_rw("separator", &ZarrCells::separator)
      .def_rw("key_dims", &ZarrCells::key_dims)
      .def_rw("shards", &ZarrCells::shards)
      .def_rw("index_at_start", &ZarrCells::index_at_start)
      .def_rw("rewritten_whole", &ZarrCells::rewritten_whole)
      .def_rw("index_has_crc32c", &ZarrCells::index_has_crc32c);

  nb::class_<SourcePart>(module, "SourcePart")
      .def(nb::init<>())
      .def_rw("path", &SourcePart::path)
      .def_rw("pin", &SourcePart::pin)
      .def_rw("start", &SourcePart::start)
      .def_rw("shape", &SourcePart::shape)
      .def_rw("skipped_steps", &SourcePart::skipped_steps)
      .def_rw("encoding", &SourcePart::encoding)
      .def_prop_rw("chunks", nullptr, SetChunks)
      .def_rw("plain", &SourcePart::plain, nb::for_setter(nb::arg().none()))
      .def_rw("zarr", &SourcePart::zarr, nb::for_setter(nb::arg().none()));

  nb::class_<SourceInfo>(module, "SourceInfo")
      .def_ro("path", &SourceInfo::path)
      .def_ro("last_path", &SourceInfo::last_path)
      .def_ro("last_start", &SourceInfo::last_start)
      .def_ro("axis", &SourceInfo::axis)
      .def_ro("stop", &SourceInfo::stop)
      .def_ro("complete", &SourceInfo::complete);

  nb::class_<edit::Attach>(module, "Attach")
      .def_ro("start", &edit::Attach::start)
      .def_ro("stop", &edit::Attach::stop);
}

}  // namespace upwell::python
