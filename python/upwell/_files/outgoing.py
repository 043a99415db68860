"""What an export writes: arrays of one snapshot, perhaps cut to a selection."""

import bisect
import hashlib
import json
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown
from upwell._catalog import Contents
from upwell._fills import MARKER_KEYS, cf_attrs, has_time_units, markers
from upwell._native import RangeSet, ShownRun, stale_steps
from upwell._spec import shape_of
from upwell._steps import blank
from upwell.errors import Dropped

Indices = Sequence[int]  # They rise.


def standing(indices: range, run: ShownRun | None) -> Indices:
    if run is None or len(run.steps) == run.length:
        return indices
    return [*RangeSet(indices.start, indices.stop) & run.steps]


def _as_key(indices: Indices) -> Any:
    start = indices[0] if indices else 0
    is_run = not indices or indices[-1] - start < len(indices)
    return slice(start, start + len(indices)) if is_run else indices


@dataclass(frozen=True)
class Described:
    """What other tools are told of an array."""

    spec: _native.ArraySpec

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.spec.dtype)

    @property
    def stored(self) -> dict[str, str]:
        return self.spec.attributes

    @property
    def attrs(self) -> dict[str, Any]:
        """Without a _FillValue that no cell can equal. Cast, it would hide a real value."""
        attrs, dtype = cf_attrs(self.spec), self.dtype
        if dtype.kind in "iu" and "_FillValue" in attrs:
            declared = {k: v for k, v in attrs.items() if k != "missing_value"}
            if (cells := markers(declared, dtype)).size:
                attrs["_FillValue"] = cells[0]
            else:
                del attrs["_FillValue"]
        return attrs

    @property
    def has_bare_gaps(self) -> bool:
        """Whether a series has made NaN of its files' missing cells, and nothing declares that."""
        return bool(self.note("unpacked")) and not self.stored.keys() & MARKER_KEYS

    def note(self, key: str, default: Any = None) -> Any:
        return _attributes.note(self.stored, key, default)


@dataclass(frozen=True)
class Outgoing(Described):
    array: Array
    taken: tuple[Indices, ...]
    deflate: bool  # In a netCDF file.
    blank: Mapping[str, RangeSet]  # Steps that go out as fill, as the model has gone on without.

    @classmethod
    def of(
        cls,
        array: Array,
        info: _native.ArrayInfo,
        cuts: Mapping[str, slice],
        runs: Mapping[str, ShownRun],
        compress: bool | None,
    ) -> "Outgoing":
        spec = info.spec
        names = _attributes.note(spec.attributes, "dims", spec.dims)  # One may be repeated.
        taken = tuple(
            standing(range(length)[cuts.get(dim, cuts.get(name, slice(None)))], runs.get(dim))
            for dim, name, length in zip(spec.dims, names, shape_of(spec), strict=False)
        )
        for run in info.dropped:
            steps = taken[info.order_dim]
            if bisect.bisect_left(steps, run.start) < bisect.bisect_left(steps, run.stop):
                raise Dropped(
                    f"steps {run.start}:{run.stop} of {spec.name!r} were dropped; "
                    f"export others, as with --select {spec.order}={run.stop}:"
                )
        usual = _attributes.note(spec.attributes, "deflate", spec.codec != "none")
        return cls(spec, array, taken, usual if compress is None else compress, stale_steps(info))

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(map(len, self.taken))

    @property
    def chunks(self) -> tuple[int, ...]:
        return tuple(max(1, min(pair)) for pair in zip(self.array.chunks, self.shape, strict=True))

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.array.dtype.itemsize

    def blocks(self) -> Iterator[Box]:
        """Each covers whole chunks of the file."""
        block = grown(self.chunks, self.shape, self.array.dtype.itemsize, BLOCK_BYTES)
        return boxes(self.shape, block)

    def read(self, box: Box) -> NDArray[Any]:
        taken = [indices[span] for indices, span in zip(self.taken, box, strict=True)]
        key = tuple(map(_as_key, taken))
        is_plain = all(isinstance(item, slice) for item in key)
        cells = np.asarray(self.array[(*key, ...)] if is_plain else self.array.oindex[key])
        return blank(cells, self.spec, taken, self.blank)


def unlimited_dims(group: Contents) -> list[str]:
    """Those that were so in the group's file, and that of its steps. If it has declared none, a
    time that can grow or has. NCO joins and averages files only along these."""
    declared, sizes = _attributes.note(group.attributes, "dimensions", []), group.sizes()
    fixed = {dim for dim, length, _ in declared if sizes.get(dim) == length}
    specs = {name: info.spec for name, info in group.arrays.items() if not info.spec.scalar}
    made = group.attributes.get(_native.MADE_STEPS_KEY)
    times = {dim for dim in sizes if _native.names_time(dim) or dim == made}
    times |= {n for n, s in specs.items() if has_time_units(cf_attrs(s)) or "datetime" in s.dtype}
    later = {dim for spec in specs.values() for dim in spec.dims[1:]}
    growing = {spec.order for spec in specs.values()} & times - fixed - later
    if (steps := _native.declarations_in(group.attributes).steps) in sizes:
        growing = {steps}
    return list(dict.fromkeys([*(dim for dim, _, is_so in declared if is_so), *sorted(growing)]))


def digest_of(cells: NDArray[Any]) -> str:
    return hashlib.sha256(cells.reshape(-1).view(np.uint8).data).hexdigest()


def plain(value: Any) -> Any:
    """An attribute as JSON can hold it. Numbers that it lacks are spelled as in Zarr's fills."""
    match value:
        case np.ndarray() | np.generic():
            return plain((value.astype(str) if value.dtype.kind in "Mm" else value).tolist())
        case list() | tuple():
            return [plain(item) for item in value]
        case dict():
            return {str(key): plain(item) for key, item in value.items()}
        case bytes():
            return value.decode(errors="backslashreplace")
        case complex():
            return plain([value.real, value.imag])
        case float() if not math.isfinite(value):
            return json.dumps(value)
    return value
