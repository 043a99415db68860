"""Converts between NumPy's description of an array and the store's."""

import operator
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from upwell import _attributes, _native
from upwell._casting import cast_exactly
from upwell._fills import MARKER_KEYS, default_fill

# Lengths in order, or some of them by dimension. -1 is the whole dimension.
Chunks = int | Iterable[int] | Mapping[str, int]


def stored_dtype(dtype: DTypeLike) -> np.dtype[Any]:
    """`dtype` in the store's byte order. Raises TypeError if the store has no such cells."""
    result = np.dtype(dtype)
    unsized = result.itemsize == 0 or result.name in ("datetime64", "timedelta64")
    if result.kind not in "biufcSUMm" or result.char in "gG" or unsized:
        raise TypeError(
            f"cannot store cells of type {result}; use bool, an integer, float16/32/64, "
            "complex64/128, text of a fixed width such as 'U20', or a time such as 'datetime64[s]'"
        )
    return np.dtype(result.newbyteorder("<").str)


def dtype_name(cell: np.dtype[Any]) -> str:
    return cell.str[1:] if cell.kind in "SU" else cell.name


def shape_of(spec: _native.ArraySpec) -> tuple[int, ...]:
    return () if spec.scalar else tuple(spec.shape)


def dims_of(spec: _native.ArraySpec) -> tuple[str, ...]:
    return () if spec.scalar else tuple(spec.dims)


def equal_cells(a: NDArray[Any], b: NDArray[Any]) -> NDArray[np.bool_]:
    return np.asarray((a == b) | ((a != a) & (b != b)))


def stand_for(spec: _native.ArraySpec, stored: NDArray[Any], given: Any) -> NDArray[np.bool_]:
    """Which of an array's cells are the given ones, rounded or not. Whether a cell was spared
    depends on the attributes and the client at the time of its write."""
    same = equal_cells(stored, np.asarray(given))
    if spec.keep_bits is None:
        return same
    bare, rounded = _native.ArraySpec(), np.array(given, spec.dtype, order="C")
    bare.dtype, bare.fill_value, bare.keep_bits = spec.dtype, spec.fill_value, spec.keep_bits
    bare.attributes = {key: text for key, text in spec.attributes.items() if key in MARKER_KEYS}
    _native.round_in_place(bare, rounded)
    return same | equal_cells(stored, rounded)


def extents(values: int | Iterable[int]) -> list[int]:
    result = [operator.index(n) for n in (values if isinstance(values, Iterable) else [values])]
    if any(not 0 <= n < 2**63 for n in result):
        raise ValueError(f"extents must not be negative or huge, but got {tuple(result)}")
    return result


def _names(names: str | Iterable[str] | None) -> list[str]:
    result = [names] if isinstance(names, str) else list(() if names is None else names)
    if not all(isinstance(name, str) for name in result):
        raise TypeError(f"dimensions are named by strings, but got {tuple(result)}")
    return result


def chunk_lengths(chunks: Chunks, spec: _native.ArraySpec, others: Iterable[int]) -> list[int]:
    """`others` are the lengths for the dimensions that a mapping leaves out."""
    if isinstance(chunks, Mapping):
        if unknown := chunks.keys() - set(spec.dims):
            raise ValueError(f"there is no dimension {unknown.pop()!r}, only {tuple(spec.dims)}")
        chunks = map(chunks.get, spec.dims, others)
    wanted = list(chunks) if isinstance(chunks, Iterable) else [chunks] * len(spec.shape)
    whole = dict(enumerate(spec.shape))
    return extents(whole.get(dim) or 1 if n == -1 else n for dim, n in enumerate(wanted))


def _fill_bytes(value: Any, cell: np.dtype[Any], name: str) -> bytes:
    with np.errstate(all="ignore"):
        np.empty((), cell)[()] = value  # Raises what NumPy would.
    may_round = cell.kind in "fc" and np.asarray(value).dtype.kind in "iu"
    return cast_exactly(np.asarray(value, float if may_round else None), cell, name).tobytes()


def make_spec(
    name: str,
    shape: int | Iterable[int],
    dtype: DTypeLike,
    *,
    chunks: Chunks | None = None,
    dims: str | Iterable[str] | None = None,
    order: str | None = None,
    partition: str | Iterable[str] | None = None,
    fill_value: Any = None,
    codec: str | None = None,
    keep_bits: int | None = None,
    attrs: Mapping[str, Any] | None = None,
    notes: Mapping[str, Any] | None = None,
) -> _native.ArraySpec:
    """The client fills in what is left out, and checks the whole."""
    cell = stored_dtype(dtype)
    lengths = extents(shape)
    spec = _native.ArraySpec()
    spec.name = name
    spec.scalar = not lengths
    spec.shape = lengths or [1]
    spec.dtype = dtype_name(cell)
    spec.dims = _names(dims)
    spec.order = order or ""
    spec.partition = _names(partition)
    fill_value = (
        default_fill(attrs or {}, cell, hand_made=not notes) if fill_value is None else fill_value
    )
    if fill_value is not None:
        spec.fill_value = _fill_bytes(fill_value, cell, name)
    spec.codec = codec or ""
    if isinstance(keep_bits, bool):
        raise TypeError(f"keep_bits is a number of bits, but got {keep_bits}")
    spec.keep_bits = None if keep_bits is None else operator.index(keep_bits)
    spec.attributes = _attributes.encode(attrs or {}, notes)
    if chunks is not None:
        default = _native.complete_spec(spec) if isinstance(chunks, Mapping) else spec
        spec.chunks = chunk_lengths(chunks, default, default.chunks)
    return spec
