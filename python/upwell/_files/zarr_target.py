"""Writes a Zarr version 3 store that xarray can open, and resumes one that was left unfinished."""

import base64
import functools
import hashlib
import itertools
import json
import shutil
import struct
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.codecs import BloscCodec
from zarr.errors import UnstableSpecificationWarning
from zarr.storage import LocalStore, MemoryStore, StorePath

from upwell import _attributes
from upwell._blocks import Box, all_fill, in_order
from upwell._catalog import Contents, parent_of
from upwell._cells import ranges
from upwell._files import text_markers
from upwell._files.outgoing import Described, Outgoing, digest_of, plain
from upwell._files.packing import PACKING, unpacked
from upwell._files.placing import sync_tree
from upwell._fills import fill_of, has_time_units
from upwell._spec import dims_of

MAX_REMEMBERED_FORMS = 256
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
    kept = {k: v for k, v in attrs.items() if k not in ("missing_value", "_Unsigned")}
    return ranges.for_floats(attrs, source.dtype, kept, np.dtype("f4")) | {"_FillValue": np.nan}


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


def check_unreserved(path: str) -> None:
    """zarr-python takes these names, but readers that heed the specification do not."""
    check_name(path)
    if (name := path.rpartition("/")[2]).startswith("__") or set(name) == {"."}:
        raise ValueError(f"Zarr reserves the name {path!r}; rename it, or export to netCDF")


@functools.lru_cache(MAX_REMEMBERED_FORMS)
def _bare_form(dtype: Any, fill: bytes, fill_dtype: np.dtype[Any]) -> Any:
    """As zarr writes it, which takes a millisecond."""
    files: dict[str, Any] = {}
    codec: Any = _SHUFFLING if np.dtype(dtype).kind in "iufc" else "auto"
    with warnings.catch_warnings(action="ignore", category=UnstableSpecificationWarning):
        zarr.create_array(
            MemoryStore(files), shape=(1,), dtype=dtype, compressors=codec, zarr_format=3,
            fill_value=np.frombuffer(fill, fill_dtype)[0],
        )  # fmt: skip
    return json.loads(files["zarr.json"].to_bytes())


def form_and_coding(source: Described, may_decode: bool = True) -> tuple[dict[str, Any], str]:
    """An array's document for `shaped`, and a digest of all that decides its chunks' bytes."""
    settings = array_settings(source, may_decode)
    dtype, dims = settings["dtype"], settings["dimension_names"]
    fill = np.array(settings["fill_value"], source.dtype if dtype is str else dtype)
    form = _bare_form(dtype, fill.tobytes(), fill.dtype) | {"attributes": settings["attributes"]}
    # The cells of these are masked on their way out.
    is_masked = not _SCALING.isdisjoint(source.stored) and unpacks_to_float32(source)
    masks = [source.stored.get(key) for key in sorted({*PACKING} - _SCALING) if is_masked]
    coding = repr((dtype is str, fill.dtype.str, fill.tobytes(), len(dims_of(source.spec)), masks))
    named = {"dimension_names": list(dims)} if dims else {}
    return form | named, hashlib.sha256(coding.encode()).hexdigest()[:16]


def shaped(form: dict[str, Any], shape: Sequence[int], chunks: Sequence[int]) -> dict[str, Any]:
    grid = {"name": "regular", "configuration": {"chunk_shape": list(chunks)}}
    return form | {"shape": list(shape), "chunk_grid": grid}


def group_attributes(root: Contents) -> dict[str, Any]:
    groups = () if root.lone else root.walk()
    return {path: plain(_attributes.decode(group.attributes)) for path, group in groups}


def _group_document(attrs: Any, below: dict[str, Any]) -> dict[str, Any]:
    inline = {"kind": "inline", "must_understand": False, "metadata": below}
    return {
        "zarr_format": 3,
        "node_type": "group",
        "attributes": attrs,
        "consolidated_metadata": inline,
    }


def tree_documents(groups: Mapping[str, Any], arrays: Mapping[str, Any]) -> dict[str, Any]:
    """Of all nodes by path, from the groups' attributes and the arrays' documents. Each group lists
    all below it, since a web server lists no folders, and a reader may be given any group."""
    below: dict[str, dict[str, Any]] = {path: {} for path in groups}
    listed = {path: _group_document(attrs, {}) for path, attrs in groups.items()} | dict(arrays)
    for path in sorted(listed, key=lambda path: (path.count("/"), path)):
        check_name(above := path)
        while above:
            above = parent_of(above)
            below[above][path[len(above) :].lstrip("/")] = listed[path]
    return listed | {path: _group_document(attrs, below[path]) for path, attrs in groups.items()}


def key_of(path: str) -> str:
    return f"{path}/zarr.json".lstrip("/")


def encoded(document: Mapping[str, Any]) -> bytes:
    return json.dumps(document, separators=(",", ":")).encode()


def inner_first(documents: Mapping[str, Any]) -> Iterator[dict[str, bytes]]:
    """Batches of files by key, so that each document comes after those that it lists."""

    def depth(path: str) -> int:
        return key_of(path).count("/")

    for _, paths in itertools.groupby(sorted(documents, key=depth, reverse=True), depth):
        yield {key_of(path): encoded(documents[path]) for path in sorted(paths)}


def opened(place: StorePath, document: Mapping[str, Any]) -> Any:
    """The array that the document describes, whether or not the store has that yet."""
    with warnings.catch_warnings(action="ignore", category=UnstableSpecificationWarning):
        return zarr.Array.from_dict(place, {**document, "attributes": {}})


def encoder(source: Described) -> Callable[[NDArray[Any]], NDArray[Any]]:
    """Gives stored cells the form that they have in Zarr."""
    return (
        functools.partial(float_counts, source.attrs) if unpacks_to_float32(source) else np.asarray
    )


def held_cells(target: Any, box: Box, dtype: np.dtype[Any]) -> NDArray[Any] | None:
    try:
        return np.ascontiguousarray(target[box], dtype)
    except Exception:  # A chunk that a crash cut short. Each codec has errors of its own.
        return None


def put_cells(
    target: Any, box: Box, cells: NDArray[Any], is_used: bool, *, may_delete: bool = True
) -> bool:
    """Gives false if the box held them already. Unless it `is_used`, it is known to hold fill."""
    is_fill = all_fill(cells, target.fill_value)
    held = held_cells(target, box, cells.dtype) if is_used else None
    if (is_fill and not is_used) or (held is not None and digest_of(held) == digest_of(cells)):
        return False
    # zarr would leave out a chunk that equals the fill, even if its NaNs have other bits.
    target.with_config({"write_empty_chunks": not (is_fill and may_delete)})[box] = cells
    return True


class Layout:
    """The store that an export makes."""

    def __init__(self, root: Contents, arrays: Mapping[str, Outgoing]) -> None:
        decoded = [p for p, own in arrays.items() if text_markers.needs_decoding(p, own, arrays)]
        text_markers.warn_of_decoding(decoded)
        documents = {
            path: shaped(form_and_coding(source, path in decoded)[0], source.shape, source.chunks)
            for path, source in arrays.items()
        }
        self._arrays, self.documents = arrays, tree_documents(group_attributes(root), documents)
        for path in self.documents:
            check_unreserved(path)
        self.digest = hashlib.sha256(encoded(self.documents[""])).hexdigest()

    def copy_cells(
        self, root: StorePath, resumed: bool, pool: Executor, window: int
    ) -> Iterator[int]:
        """Yields the size of each block that is done.

        Since an unfinished run, the cells may have changed, and a power loss may have undone any of
        its writes. So every block is read, and written unless the store is seen to hold it.
        """

        def copy(source: Outgoing, box: Box, target: Any, encode: Callable[..., Any]) -> int:
            put_cells(target, box, encode(stored := source.read(box)), resumed)
            return stored.nbytes

        tasks = (
            (source, box, target, encode)
            for path, source in self._arrays.items()
            for target, encode in [(opened(root / path, self.documents[path]), encoder(source))]
            for box in source.blocks()
        )
        return in_order(pool, copy, tasks, window)


def write(
    work: Path, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    """Makes `work`/data, and yields the size of each block that is done."""
    layout = Layout(root, arrays)
    store, created = work / "data", work / f"{layout.digest}.consolidated"
    if resumed := created.exists() and store.is_dir():
        for torn in store.rglob("*.partial"):
            if torn.is_file():
                torn.unlink()
    else:
        shutil.rmtree(work)
        for path, document in layout.documents.items():
            (store / path).mkdir(parents=True, exist_ok=True)
            (store / key_of(path)).write_bytes(encoded(document))
        sync_tree(store, pool, window)
        created.touch()
    yield from layout.copy_cells(StorePath(LocalStore(store)), resumed, pool, window)
