"""Reads a Zarr store's metadata through the nodes, and tells them how its chunks are encoded."""

import asyncio
import functools
import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from typing import Any, NoReturn

import numpy as np
from zarr.abc.store import OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest

from upwell._files import zarr_source
from upwell._files.in_place import refusal
from upwell._files.remote import RemotePath
from upwell._files.source import Cells, Part, Source
from upwell._files.stored import MAX_CHUNK_BYTES, Codec, Keys, Stored, Unattachable, cell_bytes
from upwell.errors import Error

_ON_BYTES = ("blosc", "zstd", "gzip", "zlib", "lz4", "fletcher32", "crc32c")
_LOSSY = ("bitround", "quantize")  # They round when writing, and leave nothing to undo.

Named = tuple[str, Mapping[str, Any]]  # A codec and its settings.


class RemoteStore(Store):
    """It sees each file as it was when first asked for."""

    supports_writes = supports_deletes = supports_listing = False

    def __init__(self, root: RemotePath) -> None:
        super().__init__(read_only=True)
        self._root = root
        self.files: dict[str, RemotePath] = {}

    def __eq__(self, other: object) -> bool:
        return self is other

    __hash__ = object.__hash__

    def __str__(self) -> str:
        return str(self._root)

    def _get(self, key: str, wanted: Any) -> bytes | None:
        if not (file := self.files.setdefault(key, self._root / key)).is_file():
            return None
        match wanted:
            case RangeByteRequest():
                return file.read(wanted.start, wanted.end)
            case OffsetByteRequest():
                return file.read(wanted.offset)
            case SuffixByteRequest():
                return file.read(-wanted.suffix)
        return file.read()

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        data = await asyncio.to_thread(self._get, key, byte_range)
        return None if data is None else prototype.buffer.from_bytes(data)

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread((self._root / key).is_file)

    def _unsupported(self, *_: Any, **__: Any) -> NoReturn:
        raise NotImplementedError

    get_partial_values = set = delete = list = list_prefix = list_dir = _unsupported


def _named(codecs: Iterable[Mapping[str, Any]]) -> list[Named]:
    return [(c["name"].removeprefix("numcodecs."), c.get("configuration", {})) for c in codecs]


def _with_codecs(stored: Stored, codecs: Iterable[Named]) -> Stored:
    order, dtype, steps = stored.order, stored.dtype, list[Codec]()
    for name, settings in codecs:
        # Filters that work on cells may name the types that they take and give.
        types = {np.dtype(settings[key]) for key in ("dtype", "astype") if settings.get(key)}
        keeps_type = not steps and types <= {stored.dtype}
        is_delta = name == "delta" and keeps_type and dtype.kind in "iu"
        if name == "transpose" and not steps:
            order = tuple(order[axis] for axis in settings["order"])
        elif name == "bytes":
            dtype = dtype.newbyteorder(">" if settings.get("endian") == "big" else "<")
        elif name == "shuffle":
            steps.append(Codec(name, max(1, settings.get("elementsize", 4))))
        elif is_delta or (name in _ON_BYTES and settings.get("location") in (None, "end")):
            steps.append(Codec(name))
        elif name not in _LOSSY or not keeps_type:
            raise Unattachable(f"uses the codec {name!r}, which the nodes cannot decode")
    return replace(stored, order=order, dtype=dtype, codecs=tuple(steps))


def _unsharded(keys: Keys, shape: tuple[int, ...], codecs: list[Named]) -> tuple[Keys, list[Named]]:
    """The codecs of the inner chunks."""
    if [name for name, _ in codecs] != ["sharding_indexed"]:
        return keys, codecs
    settings = codecs[0][1]
    (first, layout), *checks = _named(settings["index_codecs"])
    if (first, layout.get("endian")) != ("bytes", "little") or checks not in ([], [("crc32c", {})]):
        raise Unattachable("has an index in its shards that the nodes cannot decode")
    at_start = settings["index_location"] == "start"
    keys = replace(keys, shards=shape, index_at_start=at_start, index_has_crc32c=bool(checks))
    return keys, _named(settings["codecs"])


def _stored(array: Any, folder: str) -> Stored:
    metadata, dims = array.metadata, tuple(range(array.ndim))
    if not dims or array.dtype.kind in "OT":
        raise Unattachable("has no cells of a fixed size in chunks")
    if metadata.zarr_format == 2:
        keys = Keys(".zarray", "", metadata.dimension_separator, dims)
        given = [*(metadata.filters or ()), *filter(None, [metadata.compressor])]
        codecs: list[Named] = [(codec.codec_id, codec.get_config()) for codec in given]
        order = dims[::-1] if metadata.order == "F" else dims
    else:
        naming, order = metadata.chunk_key_encoding, dims
        if metadata.chunk_grid.to_dict()["name"] != "regular":
            raise Unattachable("has chunks or shards of varying lengths")
        if naming.name not in ("default", "v2"):
            raise Unattachable(f"names its chunks by the rule {naming.name!r}")
        prefix = f"c{naming.separator}" if naming.name == "default" else ""
        keys, codecs = _unsharded(
            Keys("zarr.json", prefix, naming.separator, dims),
            metadata.chunk_grid.chunk_shape,
            _named(codec.to_dict() for codec in metadata.codecs),
        )
    fill = metadata.dtype.default_scalar() if array.fill_value is None else array.fill_value
    pin = array.store.files[f"{array.path}/{keys.metadata}".lstrip("/")].entry.pin
    plain = Stored(folder, pin, array.dtype, keys, array.chunks, order)
    stored = _with_codecs(replace(plain, fill_value=cell_bytes(fill, array.dtype)), codecs)
    if math.prod(array.chunks) * array.dtype.itemsize > MAX_CHUNK_BYTES:
        raise Unattachable(f"has chunks of more than {MAX_CHUNK_BYTES >> 20} MiB")
    return stored


def _read(root: RemotePath, path: str, box: Any) -> Any:
    return zarr_source.read(zarr_source.open_node(RemoteStore(root), path), box)


def _open(store: Store, path: str) -> Any:
    try:
        return zarr_source.open_node(store, path)
    except Error:
        raise
    except (ValueError, TypeError, LookupError) as error:
        raise refusal(str(store), path, f"has metadata that cannot be read ({error})") from error


def scan(root: RemotePath, skip: Collection[str]) -> Source:
    source, arrays = zarr_source.describe(root, RemoteStore(root), skip, _open)
    for path, array in arrays.items():
        part = Part(functools.partial(_read, root, path), source.file, path)
        source.cells[path] = Cells([part.located(_stored, array, str(root / path))])
    return replace(source, is_store=True)
