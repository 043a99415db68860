"""Shows the catalog as a Zarr store, of versions 2 and 3 at once, with what an export would hold.

Chunks are not compressed. Every chunk exists: "not found" would tell a client to use the fill.
"""

import base64
import contextlib
import functools
import gzip
import json
import math
import re
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

import numcodecs
import numpy as np
import zarr
from zarr.errors import UnstableSpecificationWarning
from zarr.storage import MemoryStore

from upwell import _attributes, _native
from upwell._catalog import Contents, join
from upwell._files import zarr_target
from upwell._files.outgoing import plain
from upwell._fills import fill_of, markers
from upwell._serving.callers import shared_handle
from upwell._serving.recalling import with_one_listing
from upwell._serving.unpacking import Unpacked
from upwell._serving.versions import (
    Shown,
    check_masked_alike,
    check_meaning,
    check_unchanged,
    note_opened,
    note_served,
    without_unpublished,
)
from upwell._serving.views import Query, Reply, Steps, fetch_dated, read_cells
from upwell._spec import shape_of
from upwell._steps import blank, has_restarted
from upwell.errors import (
    InvalidArgument,
    LimitExceeded,
    NotFound,
    OutOfRange,
    PermissionDenied,
    ShapeChanged,
)

MAX_CONSOLIDATED_ARRAYS = 5_000
MAX_REMEMBERED_CODINGS = 256
# No client can decode this. GDAL takes an empty body for fill, and a long one for cells.
NOT_A_CHUNK = b"!"
_GZIP = {"level": 1}
_DOCUMENTS = ("zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata")
_NUMBER = "[0-9]{1,18}"
_CHUNK_KEY = re.compile(rf"(?=/(c|{_NUMBER})(?:([./]){_NUMBER}(?:\2{_NUMBER}){{0,31}})?\Z)")

warnings.filterwarnings("ignore", category=UnstableSpecificationWarning)


class _Coding(Unpacked):
    """Equal for arrays that differ only in their names, shapes and chunks."""

    @functools.cached_property
    def _key(self) -> tuple[Any, ...]:
        spec = self.spec
        return spec.dtype, spec.fill_value, spec.scalar, *spec.dims, *spec.attributes.items()

    def __hash__(self) -> int:
        return hash(self._key)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Coding) and self._key == other._key


def _from_json(fill: Any) -> Any:
    """Undoes how an export writes a _FillValue."""
    if isinstance(fill, list):
        return complex(*map(_from_json, fill))
    return np.frombuffer(base64.b64decode(fill), "<f8")[0] if isinstance(fill, str) else fill


@dataclass(frozen=True)
class _Form:
    """How an array is shown, apart from its shape and chunks."""

    source: Unpacked
    settings: dict[str, Any]

    def _written_by_zarr(self, name: str, **settings: Any) -> Any:
        files: dict[str, Any] = {}
        ones = (1,) * len(shape_of(self.source.spec))
        zarr.create_array(MemoryStore(files), shape=ones, chunks=ones, compressors=None, **settings)
        return json.loads(files[name].to_bytes())

    @functools.cached_property
    def version_3(self) -> Any:
        return self._written_by_zarr("zarr.json", zarr_format=3, **self.settings)

    @functools.cached_property
    def version_2(self) -> tuple[Any, Any]:
        """Here xarray masks the cells that equal the fill, so that is a marker or nothing. GDAL
        knows no other."""
        attrs, dtype = dict(self.settings["attributes"]), self.settings["dtype"]
        fill = self.settings["fill_value"]
        if "_FillValue" in attrs:
            fill = _from_json(attrs.pop("_FillValue"))
        elif self.source.dtype.kind in "iuf" and (declared := markers(attrs, dtype)).size:
            fill = declared[0] if "_Unsigned" not in attrs else None
        elif self.source.dtype.kind != "f" or fill == fill:
            fill = None
        if (dims := self.settings["dimension_names"]) or not shape_of(self.source.spec):
            attrs["_ARRAY_DIMENSIONS"] = list(dims or ())
        return self._written_by_zarr(".zarray", zarr_format=2, dtype=dtype, fill_value=fill), attrs


@functools.lru_cache(MAX_REMEMBERED_CODINGS)
def _form(coding: _Coding) -> _Form:
    try:
        settings = zarr_target.array_settings(coding)
    except ValueError as error:
        raise InvalidArgument(f"{coding.spec.name!r} cannot be served: {error}") from error
    return _Form(coding, settings | {"fill_value": coding.fill})


def _chunks(query: Query, info: _native.ArrayInfo, steps: Steps) -> list[int]:
    """The array's own, even where it is shorter, so that growth moves no cell. Where only published
    steps are shown, a chunk has one step, or a withdrawn step could only be padded with fill."""
    chunks = info.spec.chunks[: len(shape_of(info.spec))]
    if query.address.published and (axis := steps.axis(info)) is not None:
        chunks[axis] = 1
    return chunks


def _is_gzipped(form: _Form, chunks: list[int]) -> bool:
    """A chunk of one byte is, or NOT_A_CHUNK would be a valid one."""
    return math.prod(chunks) * form.source.dtype.itemsize == len(NOT_A_CHUNK)


def _array_documents(
    query: Query, info: _native.ArrayInfo, steps: Steps, version: int
) -> dict[str, Any]:
    form, shape, chunks = _form(_Coding(info.spec)), steps.shape(info), _chunks(query, info, steps)
    if version == 3:
        grid = {"name": "regular", "configuration": {"chunk_shape": chunks}}
        array = form.version_3 | {"shape": shape, "chunk_grid": grid}
        if _is_gzipped(form, chunks):
            array["codecs"] = [*array["codecs"], {"name": "gzip", "configuration": _GZIP}]
        return {"zarr.json": array}
    array, attrs = form.version_2
    array = array | {"shape": shape, "chunks": chunks}
    if _is_gzipped(form, chunks):
        array["compressor"] = {"id": "gzip", **_GZIP}
    return {".zarray": array, ".zattrs": attrs}


def _group_documents(group: Contents, version: int) -> dict[str, Any]:
    attrs = plain(_attributes.decode(group.attributes))
    if version == 3:
        return {"zarr.json": {"zarr_format": 3, "node_type": "group", "attributes": attrs}}
    return {".zgroup": {"zarr_format": 2}, ".zattrs": attrs}


def _spelled(path: str) -> str:
    """Clients put a listed name into a URL as it is. Cut short there, each chunk would be fill."""
    return re.sub(r"[#?\0-\x1f]|%(?=[0-9A-Fa-f]{2})", lambda odd: quote(odd[0]), path)


def _tree_documents(query: Query, name: str, version: int) -> dict[str, dict[str, Any]]:
    """Those of a group and all below it, at one version, by their relative paths."""
    check_meaning(query, top := fetch_dated(query.session, name))
    groups = dict(top.walk())
    if sum(len(group.arrays) for group in groups.values()) > MAX_CONSOLIDATED_ARRAYS:
        raise LimitExceeded(
            f"{name!r} holds more than {MAX_CONSOLIDATED_ARRAYS} arrays; open a group within it"
        )
    found, shown, steps = {}, [], Steps.in_tree(top, query.address)
    for path, group in groups.items():
        found[path] = _group_documents(group, version)
        for last, info in group.ordered_arrays().items():
            check_unchanged(query, top, info)
            shown.append(Shown(query.address, info, steps[path]))
            found[join(path, last)] = _array_documents(query, info, steps[path], version)
    for path in found:
        zarr_target.check_name(path)
        if path.rpartition("/")[2] in _DOCUMENTS:
            raise InvalidArgument(f"Zarr cannot hold the name {path!r}; rename it")
    is_tree = sum(bool(group.arrays) for group in groups.values()) > 1
    note_opened(query, shown, top.name if is_tree else None)
    return {_spelled(path): documents for path, documents in found.items()}


def _steps_beside(query: Query, array: Contents) -> Steps:
    """An array shows the steps of its group, as it does in that group's metadata. Raises if the
    address does not name that array."""
    check_meaning(query, array)
    if not (query.address.hides_unpublished or any(map(has_restarted, array.arrays.values()))):
        return Steps()
    if parent := array.name.rpartition("/")[0]:
        try:
            return Steps.of(query.listed(Contents.fetch, parent, 1), query.address)
        except (NotFound, PermissionDenied):  # It is outside the snapshot, or the user's groups.
            pass
    return Steps.of(array, query.address)


def _check_since(query: Query, array: Contents) -> None:
    """Lists the array again, and raises if its labels or its cells have changed."""
    check_meaning(query, now := query.listed(fetch_dated, array.name, 0))
    for info in now.arrays.values():
        check_unchanged(query, now, info)


def _lone_documents(query: Query, array: Contents, version: int) -> dict[str, Any]:
    (info,), steps = array.arrays.values(), _steps_beside(query, array)
    _check_since(query, array)
    note_opened(query, [Shown(query.address, info, steps)])
    return _array_documents(query, info, steps, version)


def _document(query: Query, name: str, wanted: str) -> Any:
    node, version = query.listed(Contents.fetch, name, 0), 3 if wanted == "zarr.json" else 2
    if node.lone:
        return _lone_documents(query, node, version).get(wanted)
    if wanted == "zarr.json":
        tree = {path: own[wanted] for path, own in _tree_documents(query, name, 3).items()}
        root = tree.pop("")
        inline = {"kind": "inline", "must_understand": False, "metadata": tree}
        return root | {"consolidated_metadata": inline}
    if wanted == ".zmetadata":
        tree = _tree_documents(query, name, 2)
        files = {join(path, key): text for path, own in tree.items() for key, text in own.items()}
        return {"zarr_consolidated_format": 1, "metadata": files}
    return _group_documents(node, 2).get(wanted)


def version_2_documents(query: Query, name: str) -> dict[str, dict[str, Any]]:
    """Those of an array, or of a group and all below it, by their relative paths."""
    if (node := query.listed(Contents.fetch, name, 0)).lone:
        return {"": _lone_documents(query, node, 2)}
    return _tree_documents(query, name, 2)


def is_chunk(path: str) -> bool:
    return bool(_CHUNK_KEY.search(path))


def _find_chunk(query: Query) -> tuple[Contents, str]:
    """g/c/0 is a chunk of the array g in version 3, and of the array g/c in version 2."""
    failure: Exception = NotFound(f"{query.address.path!r} is not a chunk of any array")
    for end in (match.start() for match in _CHUNK_KEY.finditer(query.address.path)):
        try:
            if (node := query.listed(Contents.fetch, query.address.path[:end], 0)).lone:
                return node, query.address.path[end + 1 :]
        except (NotFound, PermissionDenied) as error:
            failure = error
    raise failure


def _steps_in_trees(query: Query, array: Contents) -> Iterator[Steps]:
    """Those that it has in the metadata of each group above it, from the nearest on."""
    own = above = array.name.rpartition("/")[0]
    while above:
        try:
            found = Steps.in_tree(Contents.fetch(query.session, above), query.address)
        except (NotFound, PermissionDenied, InvalidArgument, LimitExceeded):  # No client has it.
            return
        if steps := found.get(own.removeprefix(above).lstrip("/")):
            yield steps
        above = above.rpartition("/")[0]


def _within(position: list[int], chunks: list[int], ends: Sequence[int]) -> list[range]:
    spans = zip(position, chunks, ends, strict=False)
    return [range(at * length, min((at + 1) * length, end)) for at, length, end in spans]


def _shown_chunk(
    query: Query, node: Contents, own: Steps, position: list[int]
) -> tuple[list[range], list[range]]:
    """The indices to read, and the steps that a client gets by that. Raises unless the array's
    group shows the chunk, or a tree above does: no request says which its client opened."""
    (info,) = node.arrays.values()
    chunks = _chunks(query, info, own)

    def check(steps: Steps) -> tuple[list[range], list[range]]:
        shape = steps.shape(info)
        if len(position) != len(shape) or not all(shown := _within(position, chunks, shape)):
            raise OutOfRange(f"{node.name!r} has the shape {shape}, and so no chunk {position}")
        steps.check(info, shown)
        # A client that knew a longer shape must not get fill for steps that were then withdrawn.
        taken = _within(position, chunks, shape_of(info.spec))
        array = Shown(query.address, info, steps)
        if query.address.withholds and (axis := steps.axis(info)) is not None:
            taken[axis] = without_unpublished(query, node, array, taken[axis])
        return taken, array.asked(taken)

    try:
        return check(own)
    except OutOfRange:
        for steps in _steps_in_trees(query, node) if own.dim else ():
            with contextlib.suppress(OutOfRange):
                return check(steps)
        raise


def _cells(
    query: Query, node: Contents, own: Steps, position: list[int], taken: list[range]
) -> Any:
    (info,) = node.arrays.values()
    array = shared_handle(query.session, info.id)
    with contextlib.suppress(ShapeChanged):
        if not query.address.published:
            return read_cells(query, array._native, info, taken)
    cells = np.asarray(array[(*(slice(span.start, span.stop) for span in taken), ...)])
    # It may have been withdrawn and written again meanwhile.
    now = query.listed(Contents.fetch, node.name, 0)
    _shown_chunk(query, now, _steps_beside(query, now), position)
    for one in (info, *now.arrays.values()):
        blank(cells, info.spec, taken, _native.stale_steps(one))
    return cells


def _chunk(query: Query) -> tuple[Any, str]:
    """Its bytes, and its array's name."""
    node, key = _find_chunk(query)
    (info,), own = node.arrays.values(), _steps_beside(query, node)
    shape, chunks = shape_of(info.spec), _chunks(query, info, own)
    position = [*map(int, re.findall(_NUMBER, key))]
    position = [] if not shape and position == [0] else position  # A scalar, in version 2.
    taken, asked = _shown_chunk(query, node, own, position)
    check_unchanged(query, node, info)
    if note_served(query, [(info, asked)]):
        node = query.listed(Contents.fetch, node.name, 0)
        own = _steps_beside(query, node)
        (info,) = node.arrays.values()
        _shown_chunk(query, node, own, position)
    cells = _cells(query, node, own, position, taken)
    _check_since(query, node)
    check_masked_alike(query, node, info, taken, cells)
    form = _form(_Coding(info.spec))
    if cells.shape != tuple(chunks):
        inside, cells = cells, np.full(chunks, fill_of(info.spec), cells.dtype)
        cells[tuple(map(slice, inside.shape))] = inside
    cells = form.source.values(cells)
    if form.settings["dtype"] is str:
        return numcodecs.VLenUTF8().encode(cells.astype(object).reshape(-1)), node.name
    data = cells.reshape(-1).view(np.uint8).data
    return gzip.compress(data, mtime=0) if _is_gzipped(form, chunks) else data, node.name


def answer(query: Query) -> Reply:
    if is_chunk(query.address.path):
        return Reply("application/octet-stream", [with_one_listing(query, _chunk)])
    name, _, wanted = query.address.path.rpartition("/")
    document = _document(query, name, wanted) if name and wanted in _DOCUMENTS else None
    if document is None:
        raise NotFound(f"there is no key {query.address.path!r}; give /zarr/NAME to a Zarr client")
    return Reply("application/json", [json.dumps(document).encode()])
