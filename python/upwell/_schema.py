"""Describes a dataset from elsewhere, and chooses how its variables become arrays."""

import functools
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from upwell import _attributes, _native
from upwell._blocks import grown
from upwell._catalog import HOLDS_KEY, join, parent_of
from upwell._fills import TIME_UNITS, has_time_units
from upwell._spec import make_spec

# Text of any length is stored at a fixed width, with room for longer labels to come.
MIN_TEXT_WIDTH = 64
# One block of a copy must cover whole chunks on both sides.
MAX_ALIGNED_BYTES = 64 << 20
MAX_LABEL_CHUNKS = 64
KEPT_CHUNK_BYTES = 2 << 20


@dataclass
class Variable:
    """Cells and attributes are as a file holds them: packed, with times as numbers."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    dims: tuple[str | None, ...]
    attrs: dict[str, Any]
    fill_value: Any = None
    source_chunks: tuple[int, ...] | None = None
    notes: dict[str, Any] = field(default_factory=dict)
    asked_chunks: tuple[int, ...] | None = None
    keep_bits: int | None = None


@dataclass
class GroupSchema:
    attrs: dict[str, Any]
    notes: dict[str, Any] = field(default_factory=dict)


@dataclass
class Schema:
    """Paths are relative. "" is the root: a group, or the one variable."""

    groups: dict[str, GroupSchema]
    variables: dict[str, Variable]
    unlimited: list[str] = field(default_factory=list)

    def only_unlimited(self) -> str | None:
        """If its variables have just one such dimension, their steps run along it."""
        used = set(filter(self.has, {*self.unlimited}))
        return next(iter(used)) if len(used) == 1 else None

    def has(self, dim: str | None) -> bool:
        return any(dim in sizes for sizes in self.sizes().values())

    def sizes(self) -> dict[str, dict[str, int]]:
        """The named dimensions of each group's own variables."""
        sizes: dict[str, dict[str, int]] = {path: {} for path in ("", *self.groups)}
        for path, own in self.variables.items():
            lengths = zip(own.dims, own.shape, strict=True)
            sizes[parent_of(path)] |= {dim: length for dim, length in lengths if dim}
        return sizes

    def time_dims(self) -> list[str]:
        """The dimensions that may order the data, the likeliest first."""
        timed = [
            dim
            for path, variable in self.variables.items()
            if variable.dims == (dim := path.rpartition("/")[2],) and has_time_units(variable.attrs)
        ]
        dims = [dim for variable in self.variables.values() for dim in variable.dims if dim]
        named = filter(_native.names_time, dims)
        likely = dict.fromkeys([*timed, *self.unlimited, *named])
        return sorted((d for d in likely if d in dims), key=lambda d: d not in self.unlimited)


def text_width(longest: int) -> int:
    return max(MIN_TEXT_WIDTH, 2 * longest) if longest < 1024 else longest


def text_dtype(texts: Iterable[Any], name: str) -> np.dtype[Any]:
    """A fixed width for Python strings."""
    kinds, longest = set(), 0
    for text in texts:
        if not isinstance(text, str | bytes):
            raise TypeError(f"{name!r} holds {text!r}; of Python objects only text can be stored")
        if text[-1:] in ("\0", b"\0"):
            raise ValueError(
                f"{name!r} holds text that ends with a zero, which text of a fixed width would "
                "lose; leave it out, or store it as numbers"
            )
        kinds.add("S" if isinstance(text, bytes) else "U")
        longest = max(longest, len(text))
    if len(kinds) > 1:
        raise TypeError(f"{name!r} mixes str and bytes; convert it to one of them")
    return np.dtype(f"{kinds.pop() if kinds else 'U'}{text_width(longest)}")


def _stored_dims(variable: Variable, sizes: dict[str, int]) -> list[str]:
    """Files may repeat a dimension, leave it unnamed, or give one name two lengths."""
    dims: list[str] = []
    for axis, (dim, length) in enumerate(zip(variable.dims, variable.shape, strict=True)):
        name, copies = dim or f"dim_{axis}", 1
        while name in dims or sizes.setdefault(name, length) != length:
            copies += 1
            name = f"{dim or f'dim_{axis}'}_{copies}"
        dims.append(name)
    return dims


def aligned_block(variable: Variable, chunks: list[int]) -> list[int]:
    """The least multiple of `chunks` that is no shorter than the source's chunks."""
    theirs = variable.source_chunks or chunks
    lengths = zip(chunks, theirs, variable.shape, strict=False)
    return [max(1, min(-(-other // ours) * ours, extent)) for ours, other, extent in lengths]


def _chunks(variable: Variable, default: list[int]) -> list[int]:
    """The default, unless the source is cut quite another way, as for time series."""
    cell_bytes, theirs = variable.dtype.itemsize, variable.source_chunks
    if theirs is None or math.prod(theirs) * cell_bytes > 2 * KEPT_CHUNK_BYTES:
        return default
    if math.prod(aligned_block(variable, default)) * cell_bytes <= MAX_ALIGNED_BYTES:
        return default
    return grown(theirs, variable.shape, cell_bytes, KEPT_CHUNK_BYTES)


def _shatters_labels(path: str, variable: Variable, chunks: Mapping[str, int]) -> bool:
    """Every open reads a dimension's labels whole, so they must not lie in many tiny chunks."""
    name = path.rpartition("/")[2]
    if variable.dims != (name,) or (length := chunks.get(name, -1)) < 1:
        return False
    return length == 1 or variable.shape[0] > MAX_LABEL_CHUNKS * length


def _is_float_time(path: str, variable: Variable) -> bool:
    is_time = (
        has_time_units(variable.attrs) or str(variable.attrs.get("units")) in TIME_UNITS.values()
    )
    return is_time and variable.dtype == np.float64 and variable.dims == (path.rpartition("/")[2],)


def array_specs(
    schema: Schema,
    chunks: Mapping[str, int] | None,
    order: str | None,
    steps: Mapping[str, str | None] | None = None,
) -> dict[str, _native.ArraySpec]:
    """Complete specs, by path. `chunks` gives lengths by dimension, and -1 means all of it. `steps`
    has the dimension of each group that is stored already."""
    sizes: dict[str, dict[str, int]] = {group: {} for group in ("", *schema.groups)}
    times = schema.time_dims()
    specs = {}
    for path, variable in schema.variables.items():
        dims = _stored_dims(variable, sizes[path.rpartition("/")[0]])
        orders = [order, (steps or {}).get(parent_of(path)), *times]
        notes = variable.notes | {"attributes": list(variable.attrs)}
        if _is_float_time(path, variable):  # Releases up to 0.5.0 did not note their float32 times.
            notes = {"exact": []} | notes
        if tuple(dims) != variable.dims:
            notes["dims"] = variable.dims
        describe = functools.partial(
            make_spec, path or "array", variable.shape, variable.dtype, dims=dims, notes=notes,
            order=next((dim for dim in orders if dim in dims), None),
            fill_value=variable.fill_value, attrs=variable.attrs, keep_bits=variable.keep_bits,
        )  # fmt: skip
        default = _chunks(variable, _native.complete_spec(describe()).chunks)
        shared = {} if _shatters_labels(path, variable, chunks or {}) else chunks or {}
        lengths = variable.asked_chunks or map(shared.get, dims, default)
        specs[path] = _native.complete_spec(describe(chunks=lengths))
    known = {dim for group in sizes.values() for dim in group}
    if unknown := {*(chunks or {}), *([order] if order else [])} - known:
        raise ValueError(f"there is no dimension {unknown.pop()!r}, only {sorted(known)}")
    return specs


def _held_dims(schema: Schema, steps: str) -> dict[str, set[str]]:
    """For each group, the dimensions without a coordinate that it takes from no group above: its
    file defines them there, or they have another length. The root only holds its steps, so
    that it may still use the other coordinates of the place where it is stored."""
    sizes, held, seen = schema.sizes(), dict[str, set[str]](), dict[str, dict[str, int]]()
    for path in sorted(schema.groups):
        defined = {dim for dim, *_ in schema.groups[path].notes.get("dimensions", [])}
        above = seen.get(parent_of(path), {}) if path else {}
        seen[path] = above | sizes[path]
        if not path:
            defined &= {steps}
        own = defined | {
            dim for dim, length in sizes[path].items() if above.get(dim, length) != length
        }
        coordinates = {dim: schema.variables.get(join(path, dim)) for dim in own}
        held[path] = {dim for dim, v in coordinates.items() if not v or v.dims[:1] != (dim,)}
    return held


def group_attributes(
    schema: Schema, steps: str | None = None, order: str | None = None
) -> dict[str, dict[str, str]]:
    """What each group stores, by path. One that has the dimension declares it: that of `steps`, or
    else the only unlimited one, unless `order` names another."""
    if not steps and order in (None, unlimited := schema.only_unlimited()):
        steps = unlimited
    sizes, held = schema.sizes(), _held_dims(schema, steps or order or "time")
    names: dict[str, list[str]] = {path: [] for path in sizes}
    for path in schema.variables:
        parent, _, name = path.rpartition("/")
        names[parent].append(name)
    stored = {}
    for path, group in schema.groups.items():
        notes = group.notes | {"attributes": list(group.attrs), "arrays": names[path]}
        stored[path] = _attributes.encode(group.attrs, notes)
        stored[path] |= {HOLDS_KEY + dim: "true" for dim in held[path]}
        has = sizes[path].keys() | held[path]
        if steps in has:
            stored[path][_native.STEPS_KEY] = str(steps)
        elif order in has:
            stored[path][_native.ORDER_KEY] = str(order)
    return stored
