"""Asks HDF5 what the netCDF library does not tell. It keeps to h5py's low level, since the upper
one takes longer than all the rest of a scan."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from typing import Any

import numpy as np
from h5py import h5d, h5f, h5p, h5s, h5t
from numpy.typing import NDArray

# Begins the name of a variable that is named after a dimension which it does not label.
RENAMED = "_nc4_non_coord_"

_NUMBERS = [
    h5t.py_create(np.dtype(order + kind))
    for order in "<>"
    for kind in ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8")
]


@contextlib.contextmanager
def opened(file: str) -> Iterator[Any]:
    access = h5p.create(h5p.FILE_ACCESS)
    access.set_file_locking(False, ignore_when_disabled=True)
    access.set_fclose_degree(h5f.CLOSE_STRONG)
    with contextlib.closing(h5f.open(os.fsencode(file), h5f.ACC_RDONLY, access)) as raw:
        yield raw


def dataset_at(raw: Any, path: str) -> Any:
    """What holds the variable that netCDF shows under that path."""
    group, _, name = path.rpartition("/")
    renamed = f"{group}/{RENAMED}{name}".encode()
    return h5d.open(raw, renamed if raw.links.exists(renamed) else f"{group}/{name}".encode())


def dataset_of(raw: Any, variable: Any) -> Any:
    return dataset_at(raw, f"{variable.group().path.rstrip('/')}/{variable.name}")


def stored_indices(dataset: Any, axis: int) -> NDArray[np.bool_] | None:
    """Along an axis, whether each index has room for all its cells in the file. None if cells that
    were never written read as fill."""
    creation, shape = dataset.get_create_plist(), dataset.shape or (1,)
    if creation.get_fill_time() != h5d.FILL_TIME_NEVER:
        return None
    if creation.get_layout() != h5d.CHUNKED:
        return np.full(shape[axis], bool(dataset.get_storage_size()))
    chunks = creation.get_chunk()
    counts = [-(-length // own) for length, own in zip(shape, chunks, strict=True)]
    found = np.bincount(chunks_of(dataset)[:, 3 + axis] // chunks[axis], minlength=counts.pop(axis))
    return np.repeat(found >= max(1, np.prod(counts)), chunks[axis])[: shape[axis]]


def byte_ranges(dataset: Any, axis: int | None, index: int) -> list[range]:
    """Where the file has the cells at that index along an axis, and perhaps others."""
    creation = dataset.get_create_plist()
    if creation.get_layout() != h5d.CHUNKED:
        start = dataset.get_offset()
        return [] if start is None else [range(start, start + dataset.get_storage_size())]
    rows = chunks_of(dataset)
    if axis is not None:
        rows = rows[rows[:, 3 + axis] == index - index % creation.get_chunk()[axis]]
    return [range(start, start + size) for start, size in rows[:, :2].tolist()]


def lost_source(dataset: Any, file: str) -> str | None:
    """A dataset that a virtual one draws on, if it has gone. HDF5 would read fill in its place."""
    creation, folder = dataset.get_create_plist(), os.path.dirname(file)
    prefixes = os.environ.get("HDF5_VDS_PREFIX", "").replace("${ORIGIN}", folder).split(":")
    for number in range(
        creation.get_virtual_count() if creation.get_layout() == h5d.VIRTUAL else 0
    ):
        name, inner = creation.get_virtual_filename(number), creation.get_virtual_dsetname(number)
        if "%b" in name + inner:  # A pattern, which takes the files that there are.
            continue
        name = file if name == "." else name.replace("%%", "%")
        last = os.path.basename(name) if os.path.isabs(name) else name
        near = [os.path.join(prefix, last) for prefix in (*filter(None, prefixes), folder, "")]
        places = [name] * os.path.isabs(name) + near
        try:
            with opened(place := next(filter(os.path.isfile, places), name)) as raw:
                if deeper := lost_source(h5d.open(raw, inner.encode()), place):
                    return deeper
        except (OSError, KeyError):
            return f"{inner!r} of {name}"
    return None


def is_plain(cell: Any) -> bool:
    """Whether the bytes of this type are numpy's as they lie. HDF5 converts all others as it reads:
    integers with spare bits, floats of any design, and padded text."""
    if isinstance(cell, h5t.TypeStringID):
        return bool(cell.get_size() == 1 and cell.get_strpad() != h5t.STR_SPACEPAD)
    if isinstance(cell, h5t.TypeEnumID):
        return is_plain(cell.get_super())
    if isinstance(cell, h5t.TypeCompoundID) and cell.get_nmembers() == 2:  # A complex number.
        real, imaginary = map(cell.get_member_type, (0, 1))
        places = (*map(cell.get_member_offset, (0, 1)), cell.get_size())
        is_packed = places == (0, real.get_size(), 2 * real.get_size())
        return is_packed and real.equal(imaginary) and is_plain(real)
    return any(map(cell.equal, _NUMBERS))


def has_chunk_options(creation: Any) -> bool:
    """The only one so far leaves the chunks at the edges unfiltered, which their masks do not say.
    h5py lacks the call, but its modules are linked to the library that has it."""
    options, library = ctypes.c_uint(), ctypes.PyDLL(h5p.__file__)
    failed = library.H5Pget_chunk_opts(ctypes.c_int64(creation.id), ctypes.byref(options)) < 0
    return bool(failed or options.value)


def _mend_places(dataset: Any, places: NDArray[np.int64]) -> None:
    """Since 1.10, a dataset with one unlimited dimension has an index that runs along it first. If
    that is not its first dimension, HDF5 2.0 reports the earlier ones as part of it."""
    limits = dataset.get_space().get_simple_extent_dims(True)
    if limits.count(h5s.UNLIMITED) != 1 or not (axis := limits.index(h5s.UNLIMITED)):
        return
    if places[:, :axis].any() or not places.size:
        return
    with contextlib.suppress(OSError, RuntimeError, ValueError):
        dataset.read_direct_chunk(places[places[:, axis].argmax()].tolist())
        return  # A mistaken place would lie past all that are stored.
    chunks = np.array(dataset.get_create_plist().get_chunk()[: axis + 1])
    earlier = -(-np.array(limits[:axis]) // chunks[:axis])
    along, rest = np.divmod(places[:, axis] // chunks[axis], earlier.prod())
    places[:, : axis + 1] = np.stack([*np.unravel_index(rest, earlier), along], 1) * chunks


def chunks_of(dataset: Any) -> NDArray[np.int64]:
    """A row for each chunk that is stored: its offset, size, skipped filters and first cell."""
    rows: list[int] = []
    dataset.chunk_iter(
        lambda c: rows.extend((c.byte_offset, c.size, c.filter_mask, *c.chunk_offset))
    )
    found = np.array(rows, np.int64).reshape(-1, 3 + dataset.rank)
    _mend_places(dataset, found[:, 3:])
    return found
