"""Says where and how a file holds a variable's cells, so that the nodes can read them there.

These mirror the types of include/upwell/source.h, but pickle, and follow a variable as a series
stacks or transposes it.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._spec import dtype_name, stored_dtype

MAX_CHUNK_BYTES = 64 << 20


class Unattachable(Exception):
    """Says what keeps the nodes from reading a variable, in words that follow its name."""


@dataclass(frozen=True)
class Codec:
    name: str
    element_bytes: int = 0


@dataclass(frozen=True)
class Plain:
    offset: int
    stride_bytes: tuple[int, ...]


@dataclass(frozen=True)
class Keys:
    """How a Zarr array names its chunks."""

    metadata: str
    key_prefix: str
    separator: str
    key_dims: tuple[int, ...]
    shards: tuple[int, ...] = ()
    index_at_start: bool = False
    index_has_crc32c: bool = True


@dataclass(frozen=True)
class Unpacking:
    missing: tuple[bytes, ...]
    valid_min: bytes
    valid_max: bytes
    via: str
    scale: float | None
    offset: float | None
    wide_scale: bool
    wide_offset: bool


def cell_bytes(value: Any, dtype: np.dtype[Any]) -> bytes:
    return np.array(value, stored_dtype(dtype)).tobytes()


def in_byte_order(dtype: np.dtype[Any], like: np.dtype[Any]) -> np.dtype[Any]:
    return dtype.newbyteorder(">" if like.str[0] == ">" else "<")


def _picked(values: Sequence[int], axes: Sequence[int]) -> tuple[int, ...]:
    return tuple(values[axis] for axis in axes) if values else ()


@dataclass(frozen=True)
class Stored:
    path: str
    pin: str
    dtype: np.dtype[Any]  # In the file's byte order.
    # An array is the grid of chunks, with the offset, size and skipped codecs of each.
    where: Plain | Keys | NDArray[np.int64]
    chunks: tuple[int, ...] = ()
    order: tuple[int, ...] = ()  # A chunk's dimensions, slowest first.
    codecs: tuple[Codec, ...] = ()
    fill_value: bytes = b""
    unpacking: Unpacking | None = None
    skipped_steps: int = 0  # Along the axis of the series, since the dataset has them already.
    replaced_steps: int = 0  # How far before the array's end a restarted run's first file starts.

    @property
    def coding(self) -> tuple[object, ...]:
        """All that says how bytes become cells."""
        return self.dtype.str, self.chunks, self.order, self.codecs, self.fill_value, self.unpacking

    @property
    def dtype_name(self) -> str:
        return dtype_name(stored_dtype(self.dtype))

    @property
    def big_endian(self) -> bool:
        return self.dtype.str[0] == ">"

    @property
    def absent_cell(self) -> bytes:
        return self.fill_value or bytes(self.dtype.itemsize)

    def stacked(self, steps: int) -> "Stored":
        """With a new first dimension, along which the cells repeat."""
        if isinstance(where := self.where, Plain):
            return replace(self, where=Plain(where.offset, (0, *where.stride_bytes)))
        if isinstance(where, Keys):
            shards = where.shards and (1, *where.shards)
            where = replace(where, key_dims=tuple(d + 1 for d in where.key_dims), shards=shards)
        else:
            where = np.broadcast_to(where, (steps, *where.shape))
        order = (0, *(dim + 1 for dim in self.order))
        return replace(self, where=where, chunks=(1, *self.chunks), order=order)

    def transposed(self, axes: list[int]) -> "Stored":
        if isinstance(where := self.where, Plain):
            where = Plain(where.offset, _picked(where.stride_bytes, axes))
        elif isinstance(where, Keys):
            key_dims = tuple(map(axes.index, where.key_dims))
            where = replace(where, key_dims=key_dims, shards=_picked(where.shards, axes))
        else:
            where = where.transpose(*axes, len(axes))
        order = tuple(map(axes.index, self.order))
        return replace(self, where=where, chunks=_picked(self.chunks, axes), order=order)
