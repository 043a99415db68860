"""The signatures of python/native, a thin binding of include/upwell."""

import builtins
from datetime import timedelta
from typing import Any

import numpy as np
from numpy.typing import NDArray

MAX_ATTRIBUTE_BYTES: int
MAX_BYTES_PER_WRITE: int

class ArraySpec:
    name: str
    shape: list[int]
    dtype: str
    chunks: list[int]
    dims: list[str]
    order: str
    partition: list[str]
    fill_value: bytes
    codec: str
    scalar: bool
    attached: bool
    attributes: dict[str, str]

def complete_spec(spec: ArraySpec, /) -> ArraySpec: ...

class Range:
    start: int
    stop: int

class LayoutInfo:
    chunks: list[int]
    built: bool
    steps_behind: int
    trouble: str

class SourceEntry:
    name: str
    kind: str
    size_bytes: int
    pin: str

class SourceCodec:
    name: str
    element_bytes: int

class Unpacking:
    missing: list[bytes]
    valid_min: bytes
    valid_max: bytes
    via: str
    scale: float | None
    offset: float | None
    wide_scale: bool
    wide_offset: bool

class SourceEncoding:
    dtype: str
    big_endian: bool
    chunks: list[int]
    order: list[int]
    codecs: list[SourceCodec]
    fill_value: bytes
    unpacking: Unpacking | None

class PlainCells:
    offset: int
    stride_bytes: list[int]

class ZarrCells:
    metadata: str
    key_prefix: str
    separator: str
    key_dims: list[int]
    shards: list[int]
    index_at_start: bool
    index_has_crc32c: bool
    rewritten_whole: bool

class SourcePart:
    path: str
    pin: str
    start: int
    shape: list[int]
    encoding: SourceEncoding
    chunks: NDArray[Any]
    plain: PlainCells | None
    zarr: ZarrCells | None
    skipped_steps: int

class SourceInfo:
    path: str
    axis: int
    stop: int
    complete: bool
    last_path: str
    last_start: int

class Attach:
    start: int
    stop: int

class ArrayInfo:
    id: int
    spec: ArraySpec
    order_dim: int
    shape_version: int
    dropped: list[Range]
    published: list[Range]
    retained_steps: int | None
    withdrawn_from: int | None
    layouts: list[LayoutInfo]
    source: SourceInfo | None
    latest: int | None

class Listing:
    arrays: list[ArrayInfo]
    groups: dict[str, dict[str, str]]

class SnapshotInfo:
    name: str
    version: int
    lasting: bool

class ReaderStats:
    reads: list[int]
    waited: list[timedelta]
    bytes: int
    retries: int
    already_there: int
    ahead_bytes: int
    vain_bytes: int
    pattern: str

class Transaction:
    def create_array(self, spec: ArraySpec, /) -> None: ...
    def attach(self, edit: Attach, /) -> None: ...
    def create_group(self, name: str, attributes: dict[str, str], /) -> None: ...
    def remove(self, name: str, /) -> None: ...
    def rename(self, old: str, new: str, /) -> None: ...
    def set_attributes(
        self, array: int, group: str, values: dict[str, str], erase: list[str], /
    ) -> None: ...
    def resize(self, array: int, shape: list[int], /) -> None: ...
    def drop(self, array: int, start: int, stop: int, /) -> None: ...
    def publish(self, array: int, step: int, count: int, /) -> None: ...
    def unpublish(self, array: int, step: int, /) -> None: ...
    def retain(self, array: int, steps: int, /) -> None: ...
    def drop_dates(self, of: Cluster, name: str, dim: str, first: str, last: str, /) -> bool: ...
    def retain_cycles(self, of: Cluster, group: str, cycles: int, /) -> None: ...
    def share(self, key: str, rank: int, ranks: int, number: int, abandoned: bool, /) -> None: ...
    def watch(self, array: int, key: int, /) -> None: ...
    def expect_unwritten(self, array: int, key: int, /) -> None: ...
    def add_ticket(self, ticket: bytes, /) -> None: ...
    def expect_shape(self, array: int, shape_version: int, /) -> None: ...
    def write(self, array: int, boxes: NDArray[np.int64], cells: NDArray[Any], /) -> None: ...
    def __bool__(self) -> bool: ...

class GroupSteps:
    @staticmethod
    def of(listing: Listing, dim: str, /) -> GroupSteps: ...
    dim: str
    length: int
    readable: list[Range]
    published: list[Range]
    latest: int | None
    def publish(self, step: int, edits: Transaction, /) -> None: ...
    def unpublish(self, step: int, edits: Transaction, /) -> None: ...
    def check_unambiguous(self) -> None: ...
    def drop(self, start: int, stop: int, edits: Transaction, /) -> None: ...
    def retain(self, steps: int, edits: Transaction, /) -> None: ...

def labels_of(listing: Listing, dim: str, /) -> list[int]: ...

class PlainIndex: ...

class Stream:
    def __init__(self, array: Array, /) -> None: ...
    def declare(self, indices: list[PlainIndex], /) -> None: ...
    def take(self, dtype: np.dtype[Any], /) -> Any: ...

class Array:
    def info(self) -> ArrayInfo: ...
    def refresh(self) -> ArrayInfo: ...
    def resolve(self, key: Any, /) -> PlainIndex | None: ...
    def still_means(self, key: Any, index: PlainIndex, /) -> bool: ...
    def read_plain(self, key: Any, dtype: np.dtype[Any], /) -> Any: ...
    def read(self, boxes: NDArray[np.int64], out: NDArray[Any], shape_version: int, /) -> None: ...
    def reduce(
        self,
        boxes: NDArray[np.int64],
        statistic: int,
        over: list[int],
        weights: NDArray[np.float64],
        weight_dims: list[int],
        /,
        shape_version: int,
        decode: bool = True,
        dtype: str = "",
        missing: list[bytes] = ...,
        scale: float = 1,
        offset: float = 0,
    ) -> tuple[NDArray[np.float64], NDArray[np.int64], str, bool]: ...
    def write_plain(self, via: Cluster, key: Any, dtype: np.dtype[Any], cells: Any, /) -> bool: ...
    def wait(self, step: int, timeout: timedelta | None, /) -> None: ...
    def add_layout(self, chunks: list[int], wait: bool, /) -> None: ...
    def remove_layout(self, chunks: list[int], /) -> None: ...
    def stats(self) -> ReaderStats: ...

class Snapshot:
    @property
    def info(self) -> SnapshotInfo: ...
    def release(self) -> None: ...

class Cluster:
    @staticmethod
    def connect(
        addresses: str,
        timeout: timedelta,
        credentials: str,
        priority: str,
        read_ahead: str,
        token: str | None,
        /,
    ) -> Cluster: ...
    def create_array(self, spec: ArraySpec, /) -> Array: ...
    def open_array(self, name_or_id: str | int, snapshot: Snapshot | None, /) -> Array: ...
    def list(self, name: str, snapshot: Snapshot | None, levels: int | None, /) -> Listing: ...
    def commit(self, transaction: Transaction, /) -> None: ...
    def prepare(self, transaction: Transaction, /) -> bytes: ...
    def hold_parts(self, age: timedelta, /) -> timedelta: ...
    def steps_of(self, group: str, dim: str, snapshot: Snapshot | None, /) -> GroupSteps: ...
    def wait(self, name: str, timeout: timedelta | None, /) -> None: ...
    def wait_for_step(
        self, group: str, step: int, timeout: timedelta | None, dim: str, /
    ) -> None: ...
    def find_dates(
        self, name: str, dim: str, first: str, last: str, snapshot: Snapshot | None, /
    ) -> Range: ...
    def stat_sources(self, paths: builtins.list[str], /) -> builtins.list[SourceEntry]: ...
    def list_source(self, folder: str, /) -> builtins.list[SourceEntry]: ...
    def read_source(self, path: str, offset: int, size_bytes: int, /, pin: str = "") -> bytes: ...
    def prepare_refresh(self, array: int, /) -> Attach: ...
    def prepare_source(
        self, array: int, axis: int, parts: builtins.list[SourcePart], /
    ) -> Attach: ...
    def take_snapshot(self, array: int, group: str, name: str, /) -> Snapshot: ...
    def open_snapshot(self, name: str, /) -> Snapshot: ...
    def list_snapshots(self) -> builtins.list[SnapshotInfo]: ...
    def flush(self) -> None: ...
    def evict(self, disk: bool, /) -> None: ...
