"""Sorts the fields of GRIB files into one dataset, with the names and dimensions of cfgrib."""

import itertools
import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._array import Array
from upwell._blocks import Box, shape_of_box
from upwell._files import grib_messages
from upwell._files.grib_grids import Grid
from upwell._files.grib_messages import PLAIN_PRODUCT, SPECTRUM_KEYS, Field, Kind, Place
from upwell._files.source import Cells, Part, Source
from upwell._schema import GroupSchema, Variable

_DATES = {"units": "seconds since 1970-01-01", "calendar": "proleptic_gregorian"}
_ATTRS = {
    "number": {"standard_name": "realization"},
    "time": {"standard_name": "forecast_reference_time", **_DATES},
    "step": {"standard_name": "forecast_period", "units": "seconds", "dtype": "timedelta64[s]"},
    "valid_time": {"standard_name": "time", **_DATES},
}

_NEGATIVE = "GRIB_negativeMembers"

Stored = Mapping[str, Array]  # The arrays of the dataset to append to, if any.


@dataclass(frozen=True)
class _Stack:
    """Reads one variable. A field that no file has is NaN."""

    places: dict[tuple[int, ...], Place]
    rank: int  # Without the grid.
    dtype: np.dtype[Any]

    def __call__(self, box: Box) -> NDArray[Any]:
        cells = np.full(shape_of_box(box), np.nan, self.dtype)
        for at in np.ndindex(cells.shape[: self.rank]):
            index = tuple(span.start + n for span, n in zip(box, at, strict=False))
            if place := self.places.get(index):
                cells[at] = grib_messages.values(place)[box[self.rank :]]
        return cells


def _by_name(fields: Sequence[Field]) -> dict[str, list[Field]]:
    """Kinds that share a name get, after it, whatever tells them apart."""
    names = {field.kind: field.kind.name for field in fields}
    for part in range(1, len(Kind._fields)):
        counts = Counter(name for name, _ in {(name, kind[part]) for kind, name in names.items()})
        for kind, name in names.items():
            if counts[name] > 1 and kind[part] not in ("instant", PLAIN_PRODUCT, ""):
                names[kind] = f"{name}_{kind[part]}"
    found: dict[str, list[Field]] = {}
    for field in fields:
        found.setdefault(names[field.kind], []).append(field)
    for name, own in list(found.items()):  # GFS has sums since the start beside shorter ones.
        short = {(f.number, f.time, f.step, f.level) for f in own if f.start}
        rest = [f for f in own if f.start or (f.number, f.time, f.step, f.level) not in short]
        # In its first hours both kinds begin at the start, so one file has that sum twice.
        distinct = {(f.place.file, f.number, f.time, f.step, f.level) for f in own}
        if len(rest) < len(own) or (own[0].kind[2] == "accum" and len(distinct) < len(own)):
            found[name], found[f"{name}_total"] = rest, [f for f in own if not f.start]
    return found


def _split(field: Field) -> Field:
    """Releases before 0.8.0 made a variable of each bin of a spectrum."""
    bins = [f"{key}{n}" for key in SPECTRUM_KEYS if (n := field.label(key)) is not None]
    kind = field.kind._replace(variant="_".join(filter(None, [field.kind.variant, *bins])))
    return field._replace(kind=kind, bins=(None,) * len(SPECTRUM_KEYS))


def _only_grid(pool: Executor, variables: Mapping[str, list[Field]]) -> Grid:
    samples = {f.grid: (name, f.place) for name, own in variables.items() for f in own}
    (name, place), *others = samples.values()
    grid = pool.submit(grib_messages.grid_of, place).result()
    for other, there in others:
        theirs = pool.submit(grib_messages.grid_of, there).result().coordinates
        if not all(np.array_equal(own[1], theirs[key][1]) for key, own in grid.coordinates.items()):
            raise ValueError(
                f"{name!r} of {place.file} and {other!r} of {there.file} have different grids; "
                "import them apart, or use --skip"
            )
    return grid


def _are_equal(first: Place, second: Place) -> bool:
    return np.array_equal(grib_messages.values(first), grib_messages.values(second), equal_nan=True)


def _columns(labels: list[Any]) -> NDArray[Any]:
    """Levels have two: their tops and their bottoms."""
    return np.reshape(labels, (len(labels), -1)).T


def _misfit(stored: Array, what: str, file: str, old: object) -> ValueError:
    return ValueError(
        f"{stored.name!r} has the {what} in {file}, but is stored with {old}; import the old and "
        "new files together, with --replace"
    )


def _signs(name: str, fields: Sequence[Field]) -> dict[str, str]:
    """The attribute that tells the two members of a pair apart."""
    signed = {(field.number, field.sign): field.place.file for field in fields if field.sign}
    negative = sorted(number or 0 for number, sign in signed if sign < 0)
    for number in negative:
        if file := signed.get((number, 1)):
            raise ValueError(
                f"member {number} of {name!r} is a negative perturbation in {signed[number, -1]}, "
                f"but a positive one in {file}; import them apart"
            )
    return {_NEGATIVE: " ".join(map(str, negative)) or "none"} if signed else {}


def _check_same_kind(new: Mapping[str, Any], file: str, stored: Array) -> None:
    """A name tells kinds apart only within one import."""
    if "GRIB_stepType" not in (old := dict(stored.attrs)):
        return
    keys = ["GRIB_typeOfLevel", "GRIB_stepType", "GRIB_variant"]
    keys += sorted(old.keys() & {"GRIB_paramId", "GRIB_product", "GRIB_surfaces"})
    keys += old.keys() & new.keys() & {_NEGATIVE}
    if grib_messages.frame_of(old) != grib_messages.frame_of(new):
        keys.append("GRIB_uvRelativeToGrid")
    for key in keys:
        if new.get(key) != old.get(key):
            raise _misfit(stored, f"{key} {new.get(key)}", file, old.get(key))
    if "GRIB_product" not in old:
        raise ValueError(
            f"{file} has the GRIB_product {new['GRIB_product']!r}, but {stored.name!r} does not "
            "say whether it holds a mean, a spread or plain values; if it holds the same, give it "
            "that attribute"
        )


class _Builder:
    """All variables share their times, so that they form one run."""

    def __init__(
        self, pool: Executor, fields: Sequence[Field], grid: Grid, dim: str | None, stored: Stored
    ) -> None:
        self._pool, self._grid, self._kept = pool, grid, dim
        self._stored = stored
        self._axes: dict[tuple[Any, ...], str] = {}
        self.source = Source(fields[0].place.file)
        self.source.schema.groups[""] = GroupSchema({"Conventions": "CF-1.7"})
        keys = ["valid_time"] if dim == "valid_time" else ["time", "step"]
        self._times = {key: sorted({getattr(field, key) for field in fields}) for key in keys}
        dims = [d for key in keys for d in self._axis(key, self._times[key], _ATTRS[key])[1]]
        if "step" in keys:
            valid = np.add.outer(*self._times.values()).reshape([len(self._times[d]) for d in dims])
            self._hold("valid_time", dims, valid, _ATTRS["valid_time"])
        self.source.schema.unlimited += [dim] if dim else dims[:1]
        for (name, own), way in zip(grid.coordinates.items(), ("north", "east"), strict=True):
            self._hold(name, *own, {"standard_name": name, "units": f"degrees_{way}"})

    def _hold(self, name: str, dims: Sequence[str], cells: NDArray[Any], attrs: Any) -> None:
        self.source.schema.variables[name] = Variable(cells.shape, cells.dtype, (*dims,), {**attrs})
        self.source.cells[name] = Cells(
            [Part(cells.__getitem__, self.source.file, name, held=True)]
        )

    def _may_hold(self, name: str) -> bool:
        """A dataset from an earlier release lacks some labels, and an append adds no array."""
        return not self._stored or name in self._stored

    def _stored_axis(self, variable: str, stem: str, labels: list[Any]) -> str:
        """The coordinate that the stored variable has for these members or levels, if any."""
        listed = self._stored[variable].attrs.get("coordinates") if variable in self._stored else ""
        for name in (self._stored.keys() & str(listed).split()) - {self._kept}:
            if re.fullmatch(rf"{re.escape(stem)}(_\d+)?", name):
                columns = _columns(labels) if labels else np.empty((1, 0))
                are_layers = (columns[0] != columns[-1]).any()
                for key, own in zip(
                    [name, f"{name}_bottom"][: 1 + are_layers], columns, strict=False
                ):
                    old = np.ravel(self._stored[key][...] if key in self._stored else own)
                    if {*old} != {*own}:
                        what, file = f"{key} {own.tolist()}", self.source.file
                        raise _misfit(self._stored[variable], what, file, old.tolist())
                return name
        return ""

    def _axis(
        self, stem: str, labels: list[Any], attrs: Any, name: str = ""
    ) -> tuple[str, list[str]]:
        """The coordinate that has those labels, and its dimensions. One label needs none."""
        count = sum(other == stem for other, *_ in self._axes)
        name = name or self._axes.get((stem, *labels), f"{stem}_{count + 1}" if count else stem)
        self._axes[stem, *labels] = name
        dims = [name] if len(labels) > 1 or name == self._kept else []
        columns = [own.reshape([-1] * len(dims)) for own in _columns(labels)]
        self._hold(name, dims, columns[0], attrs)
        if (columns[0] != columns[-1]).any() and self._may_hold(f"{name}_bottom"):
            self._hold(f"{name}_bottom", dims, columns[-1], attrs)
        return name, dims

    def add(self, name: str, fields: list[Field], attrs: dict[str, Any], of_level: Any) -> None:
        numbers = {field.number for field in fields}
        if None in numbers and len(numbers) > 1:
            file = next(field.place.file for field in fields if field.number is None)
            raise ValueError(f"{name!r} has members, but none in {file}; import that apart")
        labels: dict[str, list[Any]] = {"number": sorted(n for n in numbers if n is not None)}
        labels |= self._times | {
            "level": sorted(
                {field.level for field in fields}, reverse=fields[0].kind[1] == "isobaricInhPa"
            )
        }
        for key in SPECTRUM_KEYS:
            if None not in (bins := {field.label(key) for field in fields}):
                labels[key] = sorted(bins)
        coordinates, sizes, indices = {"valid_time", *self._grid.coordinates}, {}, {}
        for key, own in labels.items():
            stem = fields[0].kind[1] if key == "level" else key
            known = "" if key in self._times else self._stored_axis(name, stem, own)
            if own:
                said = of_level if key == "level" else _ATTRS.get(key, {})
                coordinate, dims = self._axis(stem, own, said, known)
                coordinates.add(coordinate)
                if dims:
                    sizes[coordinate], indices[key] = len(own), {v: at for at, v in enumerate(own)}
        places: dict[tuple[int, ...], Place] = {}
        starts, spans = (np.full([*sizes.values()], np.nan) for _ in range(2))
        for field in fields:
            index = tuple(own[field.label(key)] for key, own in indices.items())
            first, starts[index] = places.setdefault(index, field.place), field.start
            spans[index] = field.step - field.start
            if (
                first != field.place
                and not self._pool.submit(_are_equal, first, field.place).result()
            ):
                raise ValueError(
                    f"{first.file} and {field.place.file} have different values of {name!r} for "
                    f"one member, time and level; leave a file out, or use --skip {name}"
                )
        if fields[0].kind[2] != "instant":
            meaning = {"long_name": f"step at which the span of {name} begins", "units": "s"}
            self._hold(f"{name}_start", [*sizes], starts, meaning)
            coordinates.add(f"{name}_start")
            if self._kept == "valid_time" and self._may_hold(f"{name}_span"):
                meaning = {"long_name": f"length of the span of {name}", "units": "s"}
                self._hold(f"{name}_span", [*sizes], spans, meaning)
                coordinates.add(f"{name}_span")
        was_wide = name in self._stored and self._stored[name].dtype == np.float64
        dtype = np.dtype("f4" if all(f.fits_float32 for f in fields) and not was_wide else "f8")
        stack = _Stack(places, len(sizes), dtype)
        chunks = (*[1] * len(sizes), *self._grid.sizes.values())
        sizes |= self._grid.sizes
        attrs = attrs | {"coordinates": " ".join(sorted(coordinates))}
        self.source.schema.variables[name] = Variable(
            (*sizes.values(),), dtype, (*sizes,), attrs, source_chunks=chunks
        )
        self.source.cells[name] = Cells([Part(stack, "the GRIB files", name)])


def scan(
    pool: Executor, files: Sequence[str], skip: Collection[str], dim: str | None, stored: Stored
) -> Source:
    """`dim` is that of the steps. It stays a dimension even if it has one label."""
    if dim not in (None, *_ATTRS):
        raise ValueError(f"GRIB files are joined along one of {[*_ATTRS]}, not {dim!r}")
    fields = [*itertools.chain(*pool.map(grib_messages.fields_in, files))]
    variants = (str(array.attrs.get("GRIB_variant")) for array in stored.values())
    is_split = any(key in variant for variant in variants for key in SPECTRUM_KEYS)
    named = _by_name([*map(_split, fields)] if is_split else fields)
    variables = {n: own for n, own in named.items() if n not in skip and own[0].kind[0] not in skip}
    if not variables:
        raise ValueError(f"{files[0]} has no fields to import")
    fields = [*itertools.chain(*variables.values())]
    builder = _Builder(pool, fields, _only_grid(pool, variables), dim, stored)
    described = pool.map(grib_messages.attributes, [own[0].place for own in variables.values()])
    for (name, own), attrs in zip(variables.items(), described, strict=True):
        attrs[0].update({"GRIB_variant": variant} if (variant := own[0].kind.variant) else {})
        signs = _signs(name, own)
        attrs[0].update({} if dim == "number" else signs)
        if name in stored:
            _check_same_kind(attrs[0], own[0].place.file, stored[name])
        builder.add(name, own, *attrs)
    return builder.source
