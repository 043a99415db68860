"""Bounds what one request makes the nodes load, which is a whole chunk for even one cell."""

import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from upwell.errors import LimitExceeded

MAX_LOADED_BYTES = 4 << 30


def _chunk_count(indices: Any, chunk: int) -> int:
    if not isinstance(indices, range):
        return len(np.unique(np.asarray(indices) // chunk))
    return min(len(indices), indices[-1] // chunk - indices[0] // chunk + 1) if indices else 0


def loaded_bytes(
    shape: Sequence[int], chunks: Sequence[int], cell_bytes: int, taken: Sequence[Any]
) -> int:
    """`taken` has an index, a rising range or an array of indices for each dimension."""
    axes = zip(shape, chunks, taken, strict=False)
    return cell_bytes * math.prod(min(n, chunk * _chunk_count(at, chunk)) for n, chunk, at in axes)


def check_load(sizes_bytes: Iterable[int]) -> None:
    if (size_bytes := sum(sizes_bytes)) > MAX_LOADED_BYTES:
        raise LimitExceeded(
            f"those cells lie in {size_bytes >> 20} MiB of chunks, and one request may touch "
            f"{MAX_LOADED_BYTES >> 20}; ask for fewer times, members, variables or places"
        )
