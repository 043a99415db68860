"""The value that every cell must hold."""

import ctypes
import functools
import hashlib
import math
import os
import platform
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Box = tuple[slice, ...]
Cells = NDArray[np.float32]

LAND = 0.3  # About as much of an ocean's grid is land.
LAND_SIDE = 16


@functools.cache
def _keys(dim: int, extent: int) -> NDArray[np.uint32]:
    return np.frombuffer(hashlib.shake_128(bytes([dim])).digest(4 * extent), "<u4")


def _sums(shape: tuple[int, ...], box: Box) -> NDArray[np.uint32]:
    bits = np.zeros((), np.uint32)
    for dim in reversed(range(len(shape))):
        bits = np.add.outer(_keys(dim, shape[dim])[box[dim]], bits)
    return bits


def _coasts(shape: tuple[int, ...], box: Box) -> list[NDArray[np.uint32]]:
    return [
        _keys(dim, shape[dim])[np.arange(shape[dim])[box[dim]] // LAND_SIDE]
        for dim in range(len(shape))[-2:]
    ]


def values(shape: tuple[int, ...], box: Box, land: float = LAND) -> Cells:
    """Random keys, one per coordinate, summed and mixed, which gives 31 random bits a cell.

    The share `land` of the last two dimensions is NaN instead, in squares."""
    bits = _sums(shape, box)
    bits ^= bits >> 15
    bits *= 0x85EBCA6B
    bits &= 0xBFFFFFFF  # Clears the exponent's top bit.
    cells = bits.view(np.float32)
    rows, columns = _coasts(shape, box)
    np.copyto(cells, np.float32("nan"), where=np.bitwise_xor.outer(rows, columns) < land * 2**32)
    return cells


@functools.cache
def _checker() -> Callable[..., int]:
    """Compiled once for each machine."""
    source = Path(__file__).with_name("wrong_cells.c")
    digest = hashlib.shake_128(source.read_bytes() + platform.node().encode()).hexdigest(8)
    library = source.parent / "__pycache__" / f"{source.stem}-{digest}.so"
    if not library.exists():
        library.parent.mkdir(exist_ok=True)
        draft = library.with_suffix(f".{os.urandom(8).hex()}")
        flags = "-O3", "-march=native", "-shared", "-fPIC"
        subprocess.run(["cc", *flags, source, "-o", draft], check=True)
        draft.replace(library)
    call, keys, count = ctypes.CDLL(str(library)).wrong_cells, ctypes.c_void_p, ctypes.c_int64
    call.argtypes = keys, count, count, keys, keys, count, keys, keys, ctypes.c_uint32
    call.restype = count
    return call


def count_wrong(shape: tuple[int, ...], box: Box, data: Cells, land: float = LAND) -> int:
    """In C, or checking would take more of the cores than reading does."""
    sums = _sums(shape[:-1], box)
    keys = np.ascontiguousarray(_keys(len(shape) - 1, shape[-1])[box[len(shape) - 1]])
    if data.shape != (*sums.shape, keys.size) or data.dtype != np.float32:
        return sums.size * keys.size
    cells, (rows, columns) = np.ascontiguousarray(data), _coasts(shape, box)
    ocean = sums.size, keys.size, sums.ctypes.data, keys.ctypes.data
    below = min(math.ceil(land * 2**32), 2**32 - 1)
    coast = rows.size, rows.ctypes.data, columns.ctypes.data, below
    return _checker()(cells.ctypes.data, *ocean, *coast)
