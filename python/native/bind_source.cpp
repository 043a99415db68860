// Binds the records that describe attached files.
#include <array>

#include "bindings.h"
#include "cells.h"
#include "upwell/source.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// Copies the attribute of that name.
template <typename Field>
void Take(nb::handle record, const char* name, Field& field) {
  field = nb::cast<Field>(record.attr(name));
}

std::string CellOf(nb::handle cell) { return FromBytes(nb::cast<nb::bytes>(cell)); }

Unpacking UnpackingOf(nb::handle from) {
  Unpacking to{.valid_min = CellOf(from.attr("valid_min")),
               .valid_max = CellOf(from.attr("valid_max"))};
  for (const nb::handle cell : from.attr("missing")) to.missing.push_back(CellOf(cell));
  Take(from, "via", to.via);
  Take(from, "scale", to.scale);
  Take(from, "offset", to.offset);
  Take(from, "wide_scale", to.wide_scale);
  Take(from, "wide_offset", to.wide_offset);
  return to;
}

SourceEncoding EncodingOf(nb::handle from) {
  SourceEncoding to;
  Take(from, "dtype_name", to.dtype);
  Take(from, "big_endian", to.big_endian);
  Take(from, "chunks", to.chunks);
  Take(from, "order", to.order);
  for (const nb::handle codec : from.attr("codecs")) {
    Take(codec, "name", to.codecs.emplace_back().name);
    Take(codec, "element_bytes", to.codecs.back().element_bytes);
  }
  to.fill_value = CellOf(from.attr("absent_cell"));
  if (!from.attr("unpacking").is_none()) to.unpacking = UnpackingOf(from.attr("unpacking"));
  return to;
}

ZarrCells ZarrCellsOf(nb::handle from) {
  ZarrCells to;
  Take(from, "metadata", to.metadata);
  Take(from, "key_prefix", to.key_prefix);
  Take(from, "separator", to.separator);
  Take(from, "key_dims", to.key_dims);
  Take(from, "shards", to.shards);
  Take(from, "index_at_start", to.index_at_start);
  Take(from, "index_has_crc32c", to.index_has_crc32c);
  return to;
}

// `stored` is a `Stored` of upwell/_files/stored.py.
SourcePart PartOf(nb::handle stored, std::int64_t start, std::vector<std::int64_t> shape,
                  bool rewritten_whole) {
  SourcePart part{.start = start, .shape = std::move(shape), .encoding = EncodingOf(stored)};
  Take(stored, "path", part.path);
  Take(stored, "pin", part.pin);
  Take(stored, "skipped_steps", part.skipped_steps);
  Take(stored, "replaced_steps", part.replaced_steps);
  const nb::object where = stored.attr("where");
  if (nb::hasattr(where, "stride_bytes")) {
    Take(where, "offset", part.plain.emplace().offset);
    Take(where, "stride_bytes", part.plain->stride_bytes);
  } else if (nb::hasattr(where, "key_dims")) {
    part.zarr.emplace(ZarrCellsOf(where)).rewritten_whole = rewritten_whole;
  } else {
    static_assert(sizeof(SourceChunk) == 3 * sizeof(std::int64_t));
    const nb::object rows = where.attr("astype")("int64", "C");
    const std::span<std::byte> bytes = BytesOf(rows);
    part.chunks.resize(bytes.size() / sizeof(SourceChunk));
    std::ranges::copy(bytes, std::as_writable_bytes(std::span(part.chunks)).begin());
  }
  return part;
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

  nb::class_<SourcePart>(module, "SourcePart").def_static("of", PartOf);

  nb::class_<AttachedFile>(module, "AttachedFile")
      .def_ro("path", &AttachedFile::path)
      .def_ro("start", &AttachedFile::start);

  nb::class_<SourceUser>(module, "SourceUser")
      .def_ro("array", &SourceUser::array)
      .def_ro("name", &SourceUser::name)
      .def_ro("stop", &SourceUser::stop)
      .def_ro("is_deleted", &SourceUser::is_deleted);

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
