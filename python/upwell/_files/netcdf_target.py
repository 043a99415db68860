"""Writes a netCDF-4 file, and resumes one that was closed unfinished."""

import contextlib
import gc
import hashlib
import json
import re
import warnings
from collections.abc import Generator, Iterator, Mapping
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from upwell import _attributes
from upwell._blocks import Box, in_order
from upwell._catalog import Contents, join
from upwell._files.outgoing import Outgoing, digest_of, plain, unlimited_dims
from upwell._files.placing import sync
from upwell._files.zarr_source import is_bookkeeping
from upwell._fills import NOT_A_TIME, TIME_UNITS, is_hand_made, markers

GAP = float(netCDF4.default_fillvals["f8"])  # Marks unpacked cells, since NCO cannot skip NaN.


def _rounds_writes(attribute: str) -> bool:
    """Whether the library, on finding it in a file, would round the cells that are written."""
    return attribute == "least_significant_digit" or attribute.startswith("_Quantize")


def _set_attr(holder: Any, key: str, value: Any) -> None:
    """What netCDF has no type for becomes JSON text."""
    cells = np.asarray(None)
    with contextlib.suppress(ValueError):  # Lists of unequal lengths.
        cells = np.asarray(value)
    if cells.ndim > 1 or plain(cells) != plain(value):  # NumPy has made mixed items alike.
        cells = np.asarray(None)
    if isinstance(value, str | bytes):
        holder.setncattr(key, value)
    elif cells.dtype.kind in "SU" and cells.ndim == 1:
        holder.setncattr_string(key, cells.tolist())
    elif cells.dtype.kind in "biuf":
        holder.setncattr(key, storable(cells))
    else:
        holder.setncattr(key, json.dumps(plain(value)))


def set_attrs(holder: Any, attrs: Mapping[str, Any], stored: Mapping[str, str]) -> None:
    """A name that netCDF-4 reserves or forbids, such as NAME or a/b, is changed, with a warning."""
    latin = _attributes.note(stored, "latin1", [])
    for key, value in attrs.items():
        if is_bookkeeping(key) or key == "_ARRAY_DIMENSIONS":
            continue
        if key in latin and isinstance(value, str):
            with contextlib.suppress(UnicodeEncodeError):  # It has been changed since.
                value = value.encode("latin-1")
        try:
            _set_attr(holder, key, value)
        except AttributeError:
            allowed = re.sub(r"\W", "_", key) + "_"
            while allowed in attrs or allowed in holder.ncattrs():
                allowed += "_"
            _set_attr(holder, allowed, value)
            warnings.warn(f"netCDF allows no attribute {key!r}, so it is {allowed!r}", stacklevel=1)


def _time_dtype(dtype: np.dtype[Any]) -> tuple[np.dtype[Any], str]:
    unit = np.datetime_data(dtype)[0]
    unit = unit if unit in TIME_UNITS else "D"  # Weeks, months and years.
    return np.dtype(f"{dtype.kind}8[{unit}]"), TIME_UNITS[unit]


def storable(cells: NDArray[Any]) -> NDArray[Any]:
    """The nearest that netCDF can hold without loss."""
    match cells.dtype.kind:
        case "b":
            return cells.astype(np.int8)
        case "f" if cells.itemsize == 2:
            return cells.astype(np.float32)
        case "c":
            return cells.view([(part, cells.real.dtype) for part in "ri"])
        case "M" | "m":
            return cells.astype(_time_dtype(cells.dtype)[0], casting="safe").view(np.int64)
        case "U":
            return cells.astype(object)
        case "S" if cells.itemsize > 1:
            return cells.reshape(-1).view("S1").reshape(*cells.shape, cells.itemsize)
    return cells


def type_attrs(dtype: np.dtype[Any]) -> dict[str, Any]:
    """Lets xarray undo `storable`."""
    if dtype.kind not in "Mm":
        return {"dtype": "bool"} if dtype.kind == "b" else {}
    units = _time_dtype(dtype)[1]
    if dtype.kind == "m":
        resolution = np.promote_types(dtype, "m8[s]")  # xarray has none that is coarser.
        return {"units": units, "dtype": resolution.name, "_FillValue": NOT_A_TIME}
    calendar = "proleptic_gregorian"
    return {"units": f"{units} since 1970-01-01", "calendar": calendar, "_FillValue": NOT_A_TIME}


class _Layout:
    """Makes groups, dimensions and variables. An unlimited dimension cannot tell its length yet."""

    def __init__(self, file: netCDF4.Dataset) -> None:
        self._file = file
        self._lengths: dict[tuple[str, str], int] = {}
        self._unlimited: dict[str, list[str]] = {}  # By group.

    def _group(self, path: str) -> Any:
        return self._file.createGroup(path) if path else self._file

    def add_group(self, path: str, group: Contents, sizes: Mapping[str, int]) -> None:
        stored, self._unlimited[path] = group.attributes, unlimited_dims(group)
        set_attrs(self._group(path), _attributes.decode(stored), stored)
        for name, length, _ in _attributes.note(stored, "dimensions", []):
            self._add_dimension(path, name, sizes.get(name, length))

    def _add_dimension(self, path: str, name: str, length: int) -> None:
        self._lengths[path, name] = length
        self._group(path).createDimension(
            name, None if name in self._unlimited.get(path, ()) else length
        )

    def _dimension(self, path: str, name: str, length: int) -> str:
        """The nearest dimension of that name and length, or a new one."""
        parts = path.split("/")
        scopes = ["/".join(parts[:count]) for count in range(len(parts), -1, -1)]
        nearest = next((scope for scope in scopes if (scope, name) in self._lengths), None)
        if nearest is not None and self._lengths[nearest, name] == length:
            return name
        if nearest == path:
            return self._dimension(path, f"{name}_{length}", length)
        self._add_dimension(path, name, length)
        return name

    def add_variable(self, path: str, source: Outgoing) -> None:
        parent, _, name = path.rpartition("/")
        group, array = self._group(parent), source.array
        sample = storable(np.zeros(1, array.dtype))
        dims = [
            own or dim for own, dim in zip(source.note("dims", array.dims), array.dims, strict=True)
        ]
        dims += [f"string{width}" for width in sample.shape[1:]]
        lengths = zip(dims, source.shape + sample.shape[1:], strict=True)
        attrs = source.attrs | type_attrs(array.dtype)
        if "missing_value" in attrs and not is_hand_made(source.spec):  # It keeps its own type.
            attrs["missing_value"] = _attributes.decode(source.stored)["missing_value"]
        kind: Any = str if sample.dtype == object else np.dtype(sample.dtype.str).newbyteorder("=")
        fill = attrs.pop("_FillValue", GAP if source.has_bare_gaps else None)
        if array.dtype.kind == "c":
            # As netCDF4 names it. Its `auto_complex` also takes real pairs.
            title = f"_PFNC_{'FLOAT' if array.dtype == np.complex64 else 'DOUBLE'}_COMPLEX_TYPE"
            kind = group.cmptypes.get(title) or group.createCompoundType(sample.dtype, title)
            fill = None  # netCDF4 takes none for a compound type, so `_fetch` writes NaN instead.
        if enum := source.note("enum"):
            kind = group.enumtypes.get(enum[0]) or group.createEnumType(kind, *enum)
        deflate = bool(dims and source.deflate and kind is not str)
        variable = group.createVariable(
            name, kind, [self._dimension(parent, dim, length) for dim, length in lengths],
            fill_value=fill, zlib=deflate, complevel=1, shuffle=deflate,
            chunksizes=source.chunks + sample.shape[1:] if source.shape else None,
        )  # fmt: skip
        set_attrs(
            variable, {k: v for k, v in attrs.items() if not _rounds_writes(k)}, source.stored
        )


def _sizes(path: str, group: Contents, variables: Mapping[str, Outgoing]) -> dict[str, int]:
    """The lengths of a group's dimensions, and of those that its inner groups take from it."""
    sizes: dict[str, int] = {}
    for name, inner in group.groups.items():
        own = {dim for dim, *_ in _attributes.note(inner.attributes, "dimensions", [])}
        sizes |= {
            d: n for d, n in _sizes(join(path, name), inner, variables).items() if d not in own
        }
    for source in (variables[join(path, name)] for name in reversed(group.ordered_arrays())):
        sizes |= zip(source.array.dims, source.shape, strict=True)
    return sizes


def _create(file: netCDF4.Dataset, root: Contents, variables: Mapping[str, Outgoing]) -> None:
    layout = _Layout(file)
    path = ""
    try:
        for path, group in root.walk():
            layout.add_group(path, group, _sizes(path, group, variables))
        for path, source in variables.items():
            layout.add_variable(path, source)
    except RuntimeError as error:
        raise ValueError(
            f"netCDF cannot hold {path!r} ({error}); rename it, or export to Zarr"
        ) from error


@contextlib.contextmanager
def _without_chunk_caches() -> Iterator[None]:
    """Blocks cover whole chunks, so a cache only costs memory. Setting one variable's cache instead
    makes the library mistake a variable for the dimension of the same name."""
    before = netCDF4.get_chunk_cache()
    netCDF4.set_chunk_cache(1)
    try:
        yield
    finally:
        netCDF4.set_chunk_cache(*before)


@contextlib.contextmanager
def _without_automatic_collection() -> Iterator[None]:
    """HDF5 is not thread-safe, and a collection in one of the pool's threads would close any netCDF
    file that the program has left open while this thread writes."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def _put(variable: Any, box: Box, cells: NDArray[Any]) -> None:
    if names := getattr(variable.datatype, "enum_dict", None):
        # netCDF4 refuses values that have no name, such as the fill of cells never written.
        names.update({value: value for value in np.unique(cells).tolist()})
    variable[box or ...] = storable(cells)


def _fetch(
    source: Outgoing, box: Box, variable: Any, key: str
) -> tuple[Any, Box, str, NDArray[Any], str]:
    cells = source.read(box)
    if cells.dtype.kind == "c":
        cells = np.where(np.isin(cells, markers(source.attrs, cells.dtype)), np.nan, cells)
    if source.has_bare_gaps:
        cells = np.where(np.isnan(cells), cells.dtype.type(GAP), cells)
    return variable, box, key, cells, digest_of(cells)


def write(
    work: Path, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    """Makes `work`/data, and yields the size of each block that is done.

    An HDF5 file can be trusted only if it was closed between two writes. A run that fails in that
    way lists its blocks' digests, and the next one writes only those that differ.
    """
    with _without_automatic_collection():
        yield from _write(work, root, arrays, pool, window)


def _write(
    work: Path, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    variables = {path or root.name.rpartition("/")[2]: source for path, source in arrays.items()}
    facts = (
        [(path, group.attributes) for path, group in root.walk()],
        [(path, a.stored, a.deflate, a.shape, a.chunks) for path, a in variables.items()],
        [(a.array.dims, a.array.dtype, a.array.fill_value) for a in variables.values()],
    )
    data, listing = work / "data", work / f"{hashlib.sha256(repr(facts).encode()).hexdigest()}.log"
    lines = listing.read_text().splitlines() if listing.exists() and data.is_file() else []
    written = {key: digest for key, _, digest in (line.partition(" ") for line in lines)}
    for stale in work.glob("*.log"):
        stale.unlink()
    sync(work)  # Or after a power loss, the list might vouch for a file that has been opened since.
    if not written:  # An export that was taken over may still have it open.
        data.unlink(missing_ok=True)
    with _without_chunk_caches():
        file = netCDF4.Dataset(data, "a" if written else "w", format="NETCDF4")
    between_writes = False
    try:
        if not written:
            with _without_chunk_caches():
                _create(file, root, variables)
        file.set_auto_maskandscale(False)
        file.set_auto_chartostring(False)
        tasks = (
            (source, box, variable, f"{number}.{block}")
            for number, (path, source) in enumerate(variables.items())
            for variable in [file[path]]
            for block, box in enumerate(source.blocks())
        )
        between_writes = True
        for variable, box, key, cells, digest in in_order(pool, _fetch, tasks, window):
            if written.get(key) != digest:
                between_writes = False
                _put(variable, box, cells)
                written[key], between_writes = digest, True
            gc.collect(1)
            yield cells.nbytes
        between_writes = False
        for path, source in variables.items():
            late = {key: value for key, value in source.attrs.items() if _rounds_writes(key)}
            set_attrs(file[path], late, source.stored)
    finally:
        file.close()
        if between_writes:
            sync(data)
            listing.write_text("".join(f"{key} {digest}\n" for key, digest in written.items()))
