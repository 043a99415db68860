"""The value that every cell must hold."""

import functools
import hashlib

import numpy as np
from numpy.typing import NDArray

Box = tuple[slice, ...]
Cells = NDArray[np.float32]

LAND = 0.3  # About as much of an ocean's grid is land.
LAND_SIDE = 16


@functools.cache
def _keys(dim: int, extent: int) -> NDArray[np.uint32]:
    return np.frombuffer(hashlib.shake_128(bytes([dim])).digest(4 * extent), "<u4")


def values(shape: tuple[int, ...], box: Box, land: float = LAND) -> Cells:
    """Random keys, one per coordinate, summed and mixed, which gives 31 random bits a cell.

    The share `land` of the last two dimensions is NaN instead, in squares."""
    bits = np.zeros((), np.uint32)
    for dim in reversed(range(len(shape))):
        bits = np.add.outer(_keys(dim, shape[dim])[box[dim]], bits)
    bits ^= bits >> 15
    bits *= 0x85EBCA6B
    bits &= 0xBFFFFFFF  # Clears the exponent's top bit.
    cells = bits.view(np.float32)
    rows, columns = (
        _keys(dim, shape[dim])[np.arange(shape[dim])[box[dim]] // LAND_SIDE]
        for dim in range(len(shape))[-2:]
    )
    np.copyto(cells, np.float32("nan"), where=np.bitwise_xor.outer(rows, columns) < land * 2**32)
    return cells


def count_wrong(shape: tuple[int, ...], box: Box, data: Cells, land: float = LAND) -> int:
    expected = values(shape, box, land)
    if data.shape != expected.shape or data.dtype != expected.dtype:
        return expected.size
    return int(np.count_nonzero(data.view(np.uint32) != expected.view(np.uint32)))
