"""Writes a Zarr version 3 store that xarray can open, and resumes one that was left unfinished."""

import base64
import hashlib
import shutil
import struct
import warnings
from collections.abc import Generator, Mapping
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.codecs import BloscCodec
from zarr.errors import UnstableSpecificationWarning, ZarrUserWarning

from upwell import _attributes
from upwell._blocks import Box, all_fill, in_order
from upwell._catalog import Contents
from upwell._files import text_markers
from upwell._files.outgoing import Described, Outgoing, digest_of, plain
from upwell._files.packing import unpacked
from upwell._files.placing import sync_tree
from upwell._fills import fill_of, has_time_units
from upwell._spec import dims_of

_SCALING = {"scale_factor", "add_offset"}

# On fields of numbers, it is quicker than zarr's default, and smaller.
_SHUFFLING = BloscCodec(cname="zstd", clevel=1, shuffle="shuffle")


def _missing_value(value: Any, dtype: np.dtype[Any]) -> Any:
    """A _FillValue, as xarray expects it."""
    if dtype.kind == "c":
        return [_missing_value(part, np.dtype(float)) for part in (value.real, value.imag)]
    if dtype.kind == "f":
        return base64.b64encode(struct.pack("<d", np.ravel(value)[0])).decode()
    return plain(value)


def unpacks_to_float32(source: Described) -> bool:
    attrs = source.attrs
    is_scaled = bool(attrs.keys() & _SCALING) and not has_time_units(attrs)
    fits = source.dtype.kind in "iuf" and np.can_cast(source.dtype, np.float32)
    return is_scaled and fits and unpacked(attrs, np.empty(0, source.dtype)).dtype == "f4"


def float_counts(attrs: Mapping[str, Any], cells: NDArray[Any]) -> NDArray[Any]:
    """Packed cells as float32, with NaN for the missing ones.

    JSON has no float32, so xarray would unpack integers to float64, and to slightly other values.
    It unpacks these to the very values that it reads from the source.
    """
    counts = unpacked({k: v for k, v in attrs.items() if k not in _SCALING}, cells)
    return counts.astype(np.float32)


def _float_count_attrs(source: Described) -> dict[str, Any]:
    attrs = source.attrs
    sign = {key: attrs[key] for key in ("_Unsigned",) if key in attrs}
    for key in ("valid_min", "valid_max", "valid_range") if sign else ():
        if key in attrs and (limits := np.asarray(attrs[key])).dtype == source.dtype:
            attrs[key] = unpacked(sign, limits)
    kept = {k: v for k, v in attrs.items() if k not in ("missing_value", "_Unsigned")}
    return kept | {"_FillValue": np.nan}


def _attrs(attrs: dict[str, Any], dtype: np.dtype[Any]) -> dict[str, Any]:
    marks = np.ravel(attrs.get("missing_value", []))
    if marks.dtype.kind == "f" and not np.isfinite(marks).all():
        # JSON would make text of these. NaN needs no mark, and an infinity can be the _FillValue.
        finite = marks[np.isfinite(marks)]
        attrs = {k: v for k, v in attrs.items() if k != "missing_value"}
        attrs |= {"missing_value": finite} if finite.size else {}
        if dtype.kind == "f" and np.isinf(marks).any():
            fills = {*marks[np.isinf(marks)].tolist(), *np.ravel(attrs.get("_FillValue", []))}
            if len(fills := {fill for fill in fills if fill == fill}) > 1:
                raise ValueError("Zarr cannot mark cells with an infinity and another _FillValue")
            attrs["_FillValue"] = fills.pop()
    result: dict[str, Any] = plain(attrs)
    if dtype.kind in "SUMm":  # xarray opens no store in which these have one.
        result.pop("_FillValue", None)
    elif "_FillValue" in attrs:
        result["_FillValue"] = _missing_value(attrs["_FillValue"], dtype)
    return result


def array_settings(source: Described, may_decode: bool = True) -> dict[str, Any]:
    """What `zarr.create_array` takes, except for the shape and the chunks. `may_decode` lets
    xarray read bytes as text, if only then it can tell the missing ones."""
    attrs, dtype, fill = source.attrs, source.dtype, fill_of(source.spec)
    attrs |= text_markers.for_zarr(attrs, dtype, may_decode)
    if unpacks_to_float32(source):
        dtype, fill = np.dtype(np.float32), float_counts(attrs, np.asarray(fill))[()]
        attrs = _float_count_attrs(source)
    dims = source.note("dims", dims_of(source.spec))
    return {
        "dtype": str if source.note("text") and dtype.kind == "U" else dtype,
        "fill_value": fill,
        "dimension_names": dims if any(dims) else None,
        "attributes": _attrs(attrs, dtype),
    }


def check_name(path: str) -> None:
    if "\\" in path or path.rpartition("/")[2] == "zarr.json":
        raise ValueError(f"Zarr cannot hold the name {path!r}; rename it, or export to netCDF")


def _create(store: Path, groups: Mapping[str, Any], arrays: Mapping[str, Any]) -> None:
    for path in [*groups, *arrays]:
        check_name(path)
    for path, attrs in groups.items():
        zarr.create_group(store, path=path, attributes=attrs, zarr_format=3)
    for path, settings in arrays.items():
        codec: Any = _SHUFFLING if np.dtype(settings["dtype"]).kind in "iufc" else "auto"
        zarr.create_array(store, name=path or None, zarr_format=3, compressors=codec, **settings)
    # A web server lists no folders, and a reader may be given the address of any group.
    with warnings.catch_warnings(action="ignore", category=ZarrUserWarning):
        for path in groups:
            zarr.consolidate_metadata(store, path, zarr_format=3)


def _holds(target: Any, box: Box, cells: NDArray[Any]) -> bool:
    try:
        return digest_of(np.ascontiguousarray(target[box], cells.dtype)) == digest_of(cells)
    except Exception:  # A chunk that a crash cut short. Each codec has errors of its own.
        return False


def _copy(source: Outgoing, box: Box, target: Any, as_floats: bool, resumed: bool) -> int:
    stored = source.read(box)
    cells = float_counts(source.attrs, stored) if as_floats else stored
    if not (resumed and _holds(target, box, cells)):
        # zarr would leave out a chunk that equals the fill, even if its NaNs have other bits.
        is_fill = all_fill(cells, target.fill_value)
        target.with_config({"write_empty_chunks": not is_fill})[box] = cells
    return stored.nbytes


def write(
    work: Path, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    """Makes `work`/data, and yields the size of each block that is done.

    Since an unfinished run, the cells may have changed, and a power loss may have undone any of its
    writes. So every block is read, and written unless the store is seen to hold it.
    """
    groups = {} if root.lone else dict(root.walk())
    group_attrs = {path: plain(_attributes.decode(g.attributes)) for path, g in groups.items()}
    if decoded := [path for path in arrays if text_markers.needs_decoding(path, arrays)]:
        warnings.warn(
            f"Zarr can mark no bytes as missing, so xarray will read {decoded} as Latin-1 text",
            stacklevel=1,
        )
    settings = {
        path: {"shape": source.shape, "chunks": source.chunks}
        | array_settings(source, path in decoded)
        for path, source in arrays.items()
    }
    layout = hashlib.sha256(repr((group_attrs, settings)).encode()).hexdigest()
    store, created = work / "data", work / f"{layout}.consolidated"
    with warnings.catch_warnings(action="ignore", category=UnstableSpecificationWarning):
        if resumed := created.exists() and store.is_dir():
            for torn in store.rglob("*.partial"):
                if torn.is_file():
                    torn.unlink()
        else:
            shutil.rmtree(work)
            work.mkdir()
            _create(store, group_attrs, settings)
            sync_tree(store, pool, window)
            created.touch()
        tasks = (
            (source, box, target, as_floats, resumed)
            for path, source in arrays.items()
            for target in [zarr.open_array(store, path=path, mode="r+")]
            for as_floats in [unpacks_to_float32(source)]
            for box in source.blocks()
        )
        yield from in_order(pool, _copy, tasks, window)
