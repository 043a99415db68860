"""Reads one netCDF file, with nothing unpacked or masked."""

import contextlib
import functools
import os
import re
import weakref
from collections.abc import Collection, Iterator
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from upwell._blocks import Box, shape_of_box
from upwell._catalog import join
from upwell._files import classic, workers
from upwell._files.finding import GRIB_SIGNATURE
from upwell._files.packing import FACTORS
from upwell._files.source import Cells, Part, Source
from upwell._fills import MARKER_KEYS
from upwell._schema import GroupSchema, Variable, text_dtype

MAX_OPEN_FILES = 4
# A bulletin's heading may come before a message of BUFR.
_OTHER_FORMATS = {
    GRIB_SIGNATURE: "GRIB, which can only be imported, under a name that does not end in .nc",
    rb"(?!CDF|\x89HDF).*BUFR": "BUFR; convert it first",
    rb"\x0e\x03\x13\x01": "HDF4; convert it first, as with h4tonccf",
    rb"II[*+]\0|MM\0[*+]": "TIFF; convert it first, as with gdal_translate",
    rb"\x1f\x8b|BZh|\xfd7zXZ|\x28\xb5\x2f\xfd|PK\x03\x04": "a compressed file; unpack it first",
}


def _open(file: str) -> netCDF4.Dataset:
    netCDF4.set_chunk_cache(1)  # Blocks cover whole chunks, and each variable would keep a cache.
    dataset = netCDF4.Dataset(file)
    dataset.set_auto_maskandscale(False)
    dataset.set_auto_chartostring(False)
    return dataset


class _OpenFile:
    """Closes the file as soon as the cache drops it. A dataset refers to itself, so it would wait
    for the collector, which may run in any thread, while another is inside HDF5."""

    def __init__(self, file: str) -> None:
        self.dataset = _open(file)
        weakref.finalize(self, self.dataset.close).atexit = False


_open_shared = functools.lru_cache(MAX_OPEN_FILES)(_OpenFile)


def forget_open_files() -> None:
    """An open file goes on showing what it held when it was opened."""
    _open_shared.cache_clear()


def _complex_dtype(dtype: np.dtype[Any]) -> np.dtype[Any] | None:
    """What a compound type of a real and an imaginary part stands for. netCDF4's `auto_complex`
    would also take any last dimension of length 2 with a name such as "comp" for such a pair."""
    names = tuple(name.lower() for name in dtype.names or ())
    is_pair = names in (("r", "i"), ("re", "im"), ("real", "imag"))
    if is_pair and dtype[0] == dtype[1] and dtype[0].kind == "f":
        return np.dtype(f"c{2 * dtype[0].itemsize}")
    return None


def _cells(variable: Any, box: Box) -> NDArray[Any]:
    cells = np.asarray(variable[box or ...], object if variable.dtype is str else None)
    if not cells.dtype.names:
        return cells
    numbers = np.empty(cells.shape, _complex_dtype(cells.dtype))
    numbers.real, numbers.imag = (cells[name] for name in cells.dtype.names)
    return numbers


def _written_shape(variable: Any) -> tuple[int, ...]:
    """How far a variable reaches. It may be shorter than its unlimited dimensions, and if one of
    those is not its first, the library shifts the cells of a read that goes past its end."""
    is_classic = variable.group().data_model.startswith("NETCDF3")
    if is_classic or not any(dim.isunlimited() for dim in variable.get_dims()[1:]):
        return tuple(variable.shape)
    from upwell._files import hdf5  # It brings a second HDF5 library.

    with hdf5.opened(variable.group().filepath()) as raw:
        return tuple(hdf5.dataset_of(raw, variable).shape)


def _read_within(variable: Any, written: tuple[int, ...], box: Box) -> NDArray[Any]:
    inside = tuple(
        slice(min(s.start, n), min(s.stop, n)) for s, n in zip(box, written, strict=True)
    )
    if inside == box:
        return _cells(variable, box)
    fill = _cells(variable, tuple(slice(span.stop - 1, span.stop) for span in box))
    cells = np.broadcast_to(fill, shape_of_box(box)).copy()
    if all(lengths := shape_of_box(inside)):
        cells[tuple(map(slice, lengths))] = _cells(variable, inside)
    return cells


def last_cell(variable: Any) -> Any:
    return _cells(variable, tuple(slice(n - 1, n) for n in variable.shape)).flat[0]


def read_whole(variable: Any) -> NDArray[Any]:
    whole = tuple(slice(0, n) for n in variable.shape)
    return _read_within(variable, _written_shape(variable), whole)


def _read(file: str, path: str, written: tuple[int, ...], box: Box) -> NDArray[Any]:
    workers.note_file(file)
    return _read_within(_open_shared(file).dataset[path], written, box)


def read_once(file: str, path: str, box: Box) -> NDArray[Any]:
    with _open(file) as dataset:
        return _read_within(dataset[path], _written_shape(dataset[path]), box)


def _attrs(holder: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    """Attributes, and a note of those that are not UTF-8. They are taken for Latin-1, which has a
    letter for every byte, so that an export can give the same bytes back."""
    attrs = {key: holder.getncattr(key) for key in holder.ncattrs()}
    latin = {}
    for key, value in attrs.items():
        if isinstance(value, str | list) and "\ufffd" in "".join(value):
            other = holder.getncattr(key, encoding="latin-1")
            if "".join(other).encode("latin-1") != "".join(value).encode():
                latin[key] = other
    return attrs | latin, {"latin1": list(latin)} if latin else {}


def _describe(variable: Any, path: str) -> Variable:
    dtype, kind = variable.dtype, variable.datatype
    attrs, notes = _attrs(variable)
    notes["deflate"] = bool((variable.filters() or {}).get("zlib"))
    if dtype is str:
        dtype, notes["text"] = text_dtype(read_whole(variable).flat, path), True
    elif isinstance(kind, netCDF4.EnumType):
        notes["enum"] = [kind.name, kind.enum_dict]
    elif (numbers := _complex_dtype(dtype)) is not None:
        dtype = numbers
        if "_FillValue" in attrs:
            attrs["_FillValue"] = numbers.type(complex(*attrs["_FillValue"].item()))
    elif isinstance(kind, netCDF4.VLType) or dtype.kind == "V":
        raise ValueError(
            f"{path!r} has a compound or ragged type, which no array can hold; "
            f"leave it out with --skip {path}"
        )
    chunks = variable.chunking()
    # A count of zero would read as the offset, which looks like a measurement.
    is_bare = dtype.kind in "iu" and attrs.keys() & FACTORS and not attrs.keys() & MARKER_KEYS
    fill = default_fill(dtype, attrs) if is_bare and "_Unsigned" not in attrs else None
    return Variable(
        variable.shape, dtype, variable.dimensions, attrs, fill, notes=notes,
        source_chunks=tuple(chunks) if isinstance(chunks, list) else None,
    )  # fmt: skip


def default_fill(dtype: np.dtype[Any], attrs: Collection[str]) -> Any:
    """What netCDF4 masks in a variable that declares no _FillValue."""
    if dtype.kind not in "iuf" or dtype.itemsize == 1 or "_FillValue" in attrs:
        return None
    return dtype.type(netCDF4.default_fillvals[dtype.str[1:]])


def _add_group(source: Source, group: Any, path: str, skip: Collection[str]) -> None:
    dims = [(name, len(dim), dim.isunlimited()) for name, dim in group.dimensions.items()]
    attrs, notes = _attrs(group)
    source.schema.groups[path] = GroupSchema(attrs, notes | {"dimensions": dims})
    source.schema.unlimited += [name for name, _, unlimited in dims if unlimited]
    for name, variable in group.variables.items():
        if (inner := join(path, name)) not in skip:
            own = source.schema.variables[inner] = _describe(variable, inner)
            reader = functools.partial(_read, source.file, inner, _written_shape(variable))
            part = Part(reader, source.file, inner, default_fill=default_fill(own.dtype, own.attrs))
            source.cells[inner] = Cells([part])
    for name, child in group.groups.items():
        if join(path, name) not in skip:
            _add_group(source, child, join(path, name), skip)


def _check_virtual(source: Source, local: str, dataset: netCDF4.Dataset) -> None:
    """The netCDF library shows a virtual dataset as a contiguous one."""
    paths = [path for path, own in source.schema.variables.items() if not own.source_chunks]
    if dataset.disk_format != "HDF5" or not paths:
        return
    from upwell._files import hdf5

    with hdf5.opened(local) as raw:
        for path in paths:
            if lost := hdf5.lost_source(hdf5.dataset_of(raw, dataset[path]), local):
                raise ValueError(
                    f"{path!r} of {source.file} takes cells from {lost}, which cannot be read; put "
                    f"that back, or use --skip {path}"
                )


def _checked_header(
    file: str, local: str, dataset: netCDF4.Dataset, may_be_short: bool
) -> classic.Header | None:
    """The library reads zeros past the end of a classic file. HDF5 checks the length itself."""
    if not dataset.data_model.startswith("NETCDF3"):
        return None
    if not dataset.variables:  # As when the zeros begin within the header.
        raise ValueError(f"{file} holds no variables; if it is cut short, copy it again")
    with open(local, "rb") as raw:
        header, size_bytes = classic.read_header(raw), os.fstat(raw.fileno()).st_size
    if header and header.file_bytes > size_bytes and not may_be_short:
        raise ValueError(f"{file} is cut short at {size_bytes} bytes; copy it again")
    return header


def unreadable(file: str, local: str, error: Exception) -> ValueError:
    """Names the file's format, if it is another. `local` is its path, or that of a copy."""
    with contextlib.suppress(OSError), open(local, "rb") as raw:
        head = raw.read(128)
        for signature, advice in _OTHER_FORMATS.items():
            if re.match(signature, head, re.DOTALL):
                return ValueError(f"{file} is not netCDF but {advice}")
    cause = getattr(error, "strerror", None) or error
    return ValueError(f"{file} is not a whole netCDF file: {cause}")


@contextlib.contextmanager
def scanning(
    file: str, local: str, skip: Collection[str], *, may_be_short: bool = False
) -> Iterator[tuple[Source, netCDF4.Dataset, classic.Header | None]]:
    """What a file holds, while it is still open. `local` is its path, or that of a copy."""
    source = Source(file)
    workers.note_file(file)
    try:
        with _open(local) as dataset:
            header = _checked_header(file, local, dataset, may_be_short)
            _add_group(source, dataset, "", skip)
            _check_virtual(source, local, dataset)
            yield source, dataset, header
    except (OSError, RuntimeError, UnicodeError) as error:
        raise unreadable(file, local, error) from error


def scan(file: str, skip: Collection[str]) -> Source:
    with scanning(file, file, skip) as (source, _, _):
        return source
