"""Brings a variable to one encoding, when the files of a series each have their own.

xarray decodes each file's cells as if that file stood alone.
"""

import functools
import itertools
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from upwell._blocks import Box, shape_of_box
from upwell._cells import ranges
from upwell._cells.coding import CODING_KEYS, Coding, bounds_attrs
from upwell._cells.converting import Rounding, common_text, convert
from upwell._files import times
from upwell._files.packing import LIMITS, PACKING, SCALING, Packing
from upwell._files.source import Cells, Part, Source
from upwell._files.stored import Stored
from upwell._fills import BOUNDS_KEYS, MARKER_KEYS, counts_time, has_time_units, markers
from upwell._meanings import mappings_named, other_flags, other_parameter
from upwell._schema import Variable, text_dtype
from upwell._views.clocks import ROUGH_NOTE, Clock


@dataclass(frozen=True)
class Share:
    """A variable as one file, or one series, holds it."""

    variable: Variable
    cells: Cells

    @property
    def file(self) -> str:
        return self.cells.parts[0].file

    @property
    def coding(self) -> Coding:
        return Coding(self.variable.dtype, self.variable.attrs, self.cells.parts[0].default_fill)

    @property
    def stored(self) -> Stored | None:
        return self.cells.parts[0].stored if len(self.cells.parts) == 1 else None

    def recoded(
        self, read: Callable[["Share", Box], Any], stored: Stored | None = None, **changes: Any
    ) -> "Share":
        """With `changes` to the variable, whose cells `read` makes from the present ones. `stored`
        tells the nodes how to make the same cells."""
        own = self.cells.parts[0]
        obstacle = own.obstacle or "is stored in a way that the nodes cannot join with the others"
        reader = functools.partial(read, self)
        part = Part(reader, own.file, own.path, recoded=True, stored=stored, obstacle=obstacle)
        if "dtype" not in changes:  # The cells are only moved.
            part = part.but(default_fill=own.default_fill, in_cluster=own.in_cluster)
        return Share(replace(self.variable, **changes), Cells([part]))


def _bounded(source: Source) -> list[tuple[str, str]]:
    """The path of each date or duration that has bounds, and theirs."""
    variables = source.schema.variables
    return [
        (path, bounds)
        for path, own in variables.items()
        for key in BOUNDS_KEYS
        if key in own.attrs and (has_time_units(own.attrs) or times.duration_units(own.attrs))
        for group, slash, _ in [path.rpartition("/")]
        if (bounds := f"{group}{slash}{own.attrs[key]}") in variables
    ]


def counted_with(source: Source, path: str) -> set[str]:
    """A time with its bounds, which CF counts in one way. Any other variable stands alone."""
    pairs = _bounded(source)
    near = {at for pair in pairs if path in pair for at in pair}
    return {path, *(at for pair in pairs if near.intersection(pair) for at in pair)}


def coding(source: Source, path: str) -> dict[str, Any]:
    """A variable's attributes. The bounds of a time take the units and calendar that they lack."""
    variables = source.schema.variables
    time = next((variables[at].attrs for at, bounds in _bounded(source) if bounds == path), {})
    return bounds_attrs(variables[path].attrs, time)


def _read(
    share: Share, box: Box, source: Coding, target: Coding, rounding: Rounding
) -> NDArray[Any]:
    cells, name = share.cells.read(box), f"{share.cells.parts[0].path} of {share.file}"
    if target.dtype == np.float64 and has_time_units(source.attrs):
        known = source.numbers(cells)[~source.missing(cells)]
        rounding = Rounding.STEP if times.are_rough(source.attrs, known) else rounding
    return convert(name, cells, source, target, rounding)


def _read_as(target: Coding, share: Share, box: Box) -> NDArray[Any]:
    source = share.coding
    if target.marker is None:  # The limits stay with the cells.
        source = replace(source.with_limits({}), default_fill=None)
    elif share.cells.parts[0].in_cluster:
        source = source.with_limits({})
    return _read(share, box, source, target, Rounding.TYPE)


def _converted(
    share: Share,
    dtype: np.dtype[Any],
    attrs: dict[str, Any],
    stored: Stored | None = None,
    **changes: Any,
) -> Share:
    """To a type and attributes that were chosen to hold it."""
    read = functools.partial(_read_as, Coding(dtype, attrs).with_limits({}))
    return share.recoded(read, stored, dtype=dtype, attrs=attrs, **{"fill_value": None} | changes)


def _mark_alike(a: Variable, b: Variable) -> bool:
    """Whether both have a `missing_value`, and the same floats are missing in both."""
    return all(v.dtype.kind == "f" and "missing_value" in v.attrs for v in (a, b)) and (
        np.array_equal(markers(a.attrs, a.dtype), markers(b.attrs, b.dtype), equal_nan=True)
    )


def _differ(shares: Sequence[Share], keys: Iterable[str]) -> bool:
    """By type too, since float32 and float64 scales of one value unpack differently."""
    first = shares[0].variable
    return any(
        (ours := first.attrs.get(key)) is not (theirs := share.variable.attrs.get(key))
        and repr(ours) != repr(theirs)
        and not (key == "missing_value" and _mark_alike(first, share.variable))
        for key in keys
        for share in shares
    )


def _require_same(path: str, what: str, shares: Sequence[Share], values: Sequence[Any]) -> None:
    for share, value in zip(shares, values, strict=True):
        if value != values[0]:
            raise ValueError(
                f"{path!r} has the {what} {values[0]!r} in {shares[0].file}, but {value!r} in "
                f"{share.file}; import them apart, or leave it out with --skip {path}"
            )


def _plain_attrs(shares: Sequence[Share], dtype: np.dtype[Any]) -> dict[str, Any]:
    """The first file's attributes, less those that would be false of unpacked cells."""
    first = shares[0].coding
    plain = Coding(dtype, {k: v for k, v in first.attrs.items() if k not in PACKING})
    agreed = {key: limit for key, limit in first.limits.items() if not _differ(shares, [key])}
    kinds = {(s.variable.dtype, *s.variable.attrs.keys() & SCALING): s for s in shares}
    kept = []
    for own in (share.coding for share in kinds.values()):
        applied = {} if own.attrs.keys() & SCALING else own.masking_limits
        idle = ranges.carried(own.attrs, own.dtype, plain.attrs, dtype)
        kept.append(
            {k: v for k, v in (applied | idle).items() if k.removeprefix("unpacked_") in agreed}
        )
    common = {key: limit for key, limit in kept[0].items() if all(key in own for own in kept)}
    return dict(plain.with_limits(common).attrs)


def _counted_anew(shares: Sequence[Share]) -> dict[str, Any]:
    stale = (*PACKING, *LIMITS, "actual_range")
    return {key: value for key, value in shares[0].variable.attrs.items() if key not in stale}


def _has_default_fill(share: Share) -> bool:
    if (own := share.coding.with_limits({})).default_fill is None:
        return False
    blocks = map(share.cells.read, share.cells.blocks(share.variable.shape))
    return any(own.missing(block).any() for block in blocks)


def _as_numbers(pool: Executor, shares: Sequence[Share]) -> list[Share]:
    given = [(share.variable, share.cells.parts[0].default_fill) for share in shares]
    keys = [Packing.key(*own) for own in given]
    packings = {key: Packing(*own) for key, own in dict(zip(keys, given, strict=True)).items()}
    types = [packing.unpacked_dtype for packing in packings.values()]
    dtype = np.result_type(*types, *[np.float32] * _differ(shares, LIMITS))
    # netCDF's default fill is a number in any wider integer, so such gaps need floats.
    narrower = [s for s in shares if s.variable.dtype.itemsize < dtype.itemsize]
    if has_gaps := dtype.kind in "iu" and any(pool.map(_has_default_fill, narrower)):
        dtype = np.result_type(dtype, np.float32)
    attrs = _plain_attrs(shares, dtype)
    if _differ(shares, ["dtype"]):  # Only some of them are bool.
        attrs.pop("dtype", None)
    may_mask = any(share.variable.attrs.keys() & {*PACKING, *LIMITS} for share in shares)
    notes = shares[0].variable.notes | (
        {"unpacked": True} if (may_mask or has_gaps) and dtype.kind == "f" else {}
    )
    on_nodes = {key: packing.on_nodes(dtype) for key, packing in packings.items()}
    return [
        _converted(share, dtype, attrs, stored, notes=notes)
        for share, unpack in zip(shares, map(on_nodes.get, keys), strict=True)
        for stored in [unpack(share.stored, share.variable) if unpack and share.stored else None]
    ]


def _as_durations(shares: Sequence[Share]) -> list[Share]:
    """For those that xarray reads as plain numbers. They take the shortest of the files' units."""
    units = times.shortest(times.duration_units(share.variable.attrs) for share in shares)
    attrs = _counted_anew(shares) | {"units": units}
    return [_converted(share, np.dtype(np.float64), attrs) for share in shares]


def _survey(share: Share, use_cftime: bool) -> times.Survey:
    own, cells = share.coding, map(share.cells.read, share.cells.blocks(share.variable.shape))
    blocks = ((own.numbers(block), own.missing(block)) for block in cells)
    try:
        return times.survey(share.variable.attrs, blocks, use_cftime)
    except (ValueError, OverflowError) as error:
        path = share.cells.parts[0].path
        raise ValueError(
            f"the files count {path!r} in different ways, and that of {share.file} cannot be "
            f"converted: {error}; import them apart, or leave it out with --skip {path}"
        ) from error


def _are_times(shares: Sequence[Share]) -> bool:
    attrs = [share.variable.attrs for share in shares]
    if any(share.variable.dtype.kind not in "biufc" for share in shares):
        return False
    are_durations = all(map(times.duration_units, attrs)) and any(map(times.is_timedelta, attrs))
    return are_durations or all(map(has_time_units, attrs))


def _rough_note(scale: Clock | None, sources: Sequence[Variable]) -> dict[str, Any]:
    """Tells of the floats that those times were, before they were counted in that scale."""
    for time in sources:
        may_be_rough = time.dtype.kind == "f" or ROUGH_NOTE in time.notes
        if scale and may_be_rough and (own := Clock.of(time.attrs, time.dtype)):
            scale = scale.roughened(own.noted(time.notes.get(ROUGH_NOTE)).as_source(time.dtype))
    return {ROUGH_NOTE: scale.note} if scale and scale.rough is not None else {}


def _as_times(
    pool: Executor, path: str, shares: Sequence[Share], scaled: Sequence[Share]
) -> list[Share]:
    """In a scale that holds all of `scaled`."""
    surveys = list(pool.map(_survey, scaled, [False] * len(scaled)))
    if len({survey.calendar is None for survey in surveys}) > 1:  # Some are beyond NumPy's years.
        surveys = list(pool.map(_survey, scaled, [True] * len(scaled)))
    _require_same(path, "calendar", scaled, [survey.calendar for survey in surveys])
    scale = times.common_scale([share.variable.attrs for share in scaled], surveys)
    attrs = _counted_anew(shares) | scale.attrs
    sources = [share.variable for share in shares]
    notes = sources[0].notes | _rough_note(Clock.of(scale.attrs, scale.dtype), sources)
    return [_converted(share, scale.dtype, attrs, notes=notes) for share in shares]


def _read_padded(share: Share, box: Box) -> NDArray[Any]:
    span, width = box[-1], share.variable.shape[-1]
    own = share.cells.read((*box[:-1], slice(min(span.start, width), min(span.stop, width))))
    cells = np.zeros(shape_of_box(box), "S1")
    cells[..., : own.shape[-1]] = own
    return cells


def _read_spelled(share: Share, box: Box) -> NDArray[Any]:
    characters = share.cells.read((*box, slice(0, share.variable.shape[-1])))
    return np.asarray(
        netCDF4.chartostring(characters, share.variable.attrs.get("_Encoding", "utf-8"))
    )


def _as_strings(share: Share) -> Share:
    variable = share.variable
    is_marked = "_Encoding" in variable.attrs  # Or xarray finds no word equal to `missing_value`.
    stale = {"_Encoding", *PACKING} - ({"missing_value"} if is_marked else set())
    return share.recoded(
        _read_spelled, shape=variable.shape[:-1], dims=variable.dims[:-1], source_chunks=None,
        dtype=text_dtype([" " * variable.shape[-1]], ""), notes={"text": True}, fill_value=None,
        attrs={k: v for k, v in variable.attrs.items() if k not in stale},
    )  # fmt: skip


def _with_one_width(shares: Sequence[Share], dim: str | None) -> Sequence[Share]:
    """Classic netCDF spells text out along a last dimension, as wide as each file needs it."""
    spelled = [
        s.variable.dtype == "S1" and s.variable.dims[-1:] not in ((), (dim,)) for s in shares
    ]
    if not any(spelled):
        return shares
    if not all(spelled) or _differ(shares, ["_Encoding"]):
        return [_as_strings(s) if is_so else s for s, is_so in zip(shares, spelled, strict=True)]
    widest = max((share.variable for share in shares), key=lambda variable: variable.shape[-1])
    return [
        share
        if (own.dims[-1], own.shape[-1]) == (widest.dims[-1], widest.shape[-1])
        else share.recoded(
            _read_padded,
            shape=(*own.shape[:-1], widest.shape[-1]),
            dims=(*own.dims[:-1], widest.dims[-1]),
        )
        for share in shares
        for own in [share.variable]
    ]


def _read_transposed(axes: list[int], share: Share, box: Box) -> NDArray[Any]:
    return share.cells.read(tuple(box[axes.index(n)] for n in range(len(axes)))).transpose(axes)


def _transposed(share: Share, dims: tuple[str | None, ...]) -> Share:
    own = share.variable
    if own.dims == dims or set(own.dims) != set(dims) or len(set(dims)) != len(own.dims):
        return share
    axes = [own.dims.index(dim) for dim in dims]
    read = functools.partial(_read_transposed, axes)
    stored = share.stored and share.stored.transposed(axes)
    return share.recoded(read, stored, dims=dims, shape=tuple(own.shape[axis] for axis in axes))


def _as_widest(path: str, shares: Sequence[Share]) -> list[Share]:
    """For text, and for times that Zarr holds in NumPy's own types."""
    variables = [share.variable for share in shares]
    _require_same(path, "kind of cell", shares, [v.dtype.kind for v in variables])
    if variables[0].dtype == "S1":  # Words that are spelled out are marked as wholes.
        for key in MARKER_KEYS:
            _require_same(path, key, shares, [str(v.attrs.get(key) or "") for v in variables])
        return list(shares)
    common = common_text([share.coding for share in shares])
    attrs = {k: v for k, v in variables[0].attrs.items() if k not in MARKER_KEYS} | {**common.attrs}
    marks = {*common.markers.tolist()}
    return [
        share
        if own.dtype == common.dtype and {*share.coding.markers.tolist()} == marks
        else _converted(share, common.dtype, attrs)
        for share, own in zip(shares, variables, strict=True)
    ]


def _read_stored(target: Coding, share: Share, box: Box) -> NDArray[Any]:
    cells = _read(share, box, share.coding, target, Rounding.NONE)
    if target.dtype.kind != "f" and not target.markers.size and target.marked(cells).any():
        raise ValueError("only xarray would know that these times are missing")
    return cells


def encoded_as(share: Share, like: Variable, default_fill: Any) -> Share:
    """In the encoding of `like`, whose valid range may then have to widen. This, or reading it,
    raises ValueError if a value would change."""
    ours, theirs = like.attrs, share.variable.attrs
    if not (counts_time(ours) and counts_time(theirs)) and ours.get("units") != theirs.get("units"):
        raise ValueError("the units differ")
    read = functools.partial(_read_stored, Coding(like.dtype, ours, default_fill).with_limits({}))
    return _transposed(share, like.dims).recoded(read, dtype=like.dtype, attrs=ours)


def _check_mapping(files: Sequence[Source], path: str, shares: Sequence[Share]) -> None:
    variables, first = files[0].schema.variables, shares[0].variable.attrs
    names = mappings_named(variable.attrs for variable in variables.values())
    if path.rpartition("/")[2] not in names and "grid_mapping_name" not in first:
        mapped = [share for share in shares if "grid_mapping" in share.variable.attrs]
        _require_same(
            path, "grid_mapping", mapped, [str(s.variable.attrs["grid_mapping"]) for s in mapped]
        )
        return
    for share in shares[1:]:
        other = share.variable.attrs
        if key := other_parameter(first, other):
            _require_same(path, key, [shares[0], share], [str(first.get(key)), str(other.get(key))])


def _check_meanings(path: str, shares: Sequence[Share]) -> None:
    """The first file's attributes must give the cells of all others their own meanings."""
    flagged = [share for share in shares if "flag_meanings" in share.variable.attrs]
    for share in flagged:
        if others := other_flags(flagged[0].variable.attrs, share.variable.attrs):
            raise ValueError(
                f"{path!r} has other flags for {others} in {share.file} than in {flagged[0].file}; "
                f"import them apart, or leave it out with --skip {path}"
            )
    upright = [share for share in shares if "positive" in share.variable.attrs]
    ways = [str(share.variable.attrs["positive"]).lower() for share in upright]
    _require_same(path, "positive direction", upright, ways)


def _methods(attrs: Mapping[str, Any], dim: str) -> list[str]:
    """What `cell_methods` says was done along `dim`. NCO repeats a method each time it uses it."""
    text = re.sub(r"\([^)]*\)", " ", str(attrs.get("cell_methods", "")))
    methods, is_meant = set(), False
    for word in text.replace(":", ": ").split():
        if is_meant and not word.endswith(":"):
            methods.add(word.lower().rstrip(",;"))
        is_meant = word in (f"{dim}:", "time:") or (is_meant and word.endswith(":"))
    return sorted(methods)


def _check_quantity(path: str, shares: Sequence[Share], dim: str) -> None:
    """The steps of a series must be of the quantity that the first file names."""
    names = [str(s.variable.attrs.get("standard_name", "")).strip() for s in shares]
    methods = [" and ".join(_methods(s.variable.attrs, dim)) for s in shares]
    for what, texts in (("standard_name", names), ("cell method", methods)):
        said = [at for at, text in enumerate(texts) if text not in ("", "unknown")]
        _require_same(path, what, [shares[at] for at in said], [texts[at] for at in said])


def _coded(share: Share, file: Source, path: str) -> Share:
    return replace(share, variable=replace(share.variable, attrs=coding(file, path)))


def as_read(share: Share, files: Sequence[Source], path: str) -> Share:
    """Without its limits, if they do not apply to it. The last of the files must be whole."""
    own = share.coding
    if not own.limits or (read := own.as_read(is_label=path in files[-1].grid)) is own:
        return share
    return replace(share, variable=replace(share.variable, attrs=dict(read.attrs)))


def count_alike(shares: Sequence[Share]) -> bool:
    """Whether equal cells of theirs have equal values, though their limits may differ."""
    types = {share.variable.dtype.newbyteorder("=") for share in shares}
    return len(types) == 1 and not _differ(shares, CODING_KEYS)


def _agree(shares: Sequence[Share]) -> bool:
    return count_alike(shares) and not _differ(shares, LIMITS)


def unify(pool: Executor, files: Sequence[Source], path: str, dim: str | None) -> list[Share]:
    """Each file's share of a variable, all in one type and encoding: that of the first share.

    Cells keep their bits if the files agree. `dim` is the dimension of the series. Raises
    ValueError if no encoding can hold them all.
    """
    given = [Share(file.schema.variables[path], file.cells[path]) for file in files]
    if len(kinds := {id(file.schema.variables): file for file in files}) < len(files):
        few = list(kinds.values())
        pairs = zip(unify(pool, few, path, dim), few, strict=True)
        if all(share.cells is file.cells[path] for share, file in pairs):
            return given
    _check_mapping(files, path, given)
    _check_meanings(path, given)
    if dim is not None and not has_time_units(coding(files[0], path)):
        _check_quantity(path, given, dim)
    dims = (widened := _with_one_width(given, dim))[0].variable.dims
    given = [_transposed(share, dims) for share in widened]
    _require_same(path, "dimensions", given, [share.variable.dims for share in given])
    _require_same(path, "enumeration", given, [s.variable.notes.get("enum") for s in given])
    if any(share.variable.dtype.kind not in "biufc" for share in given):
        return _as_widest(path, given)
    shares = [_coded(share, file, path) for share, file in zip(given, files, strict=True)]
    bounds = {at for _, at in _bounded(files[0])}
    kin = {  # The time comes first, since it gives the scale its origin.
        at: [_coded(Share(f.schema.variables[at], f.cells[at]), f, at) for f in files]
        if at != path
        else shares
        for at in sorted(counted_with(files[0], path), key=lambda at: (at in bounds, at))
        if all(at in file.schema.variables for file in files)
    }
    if not _are_times([*itertools.chain(*kin.values())]):
        kin = {path: shares}
    if all(map(_agree, kin.values())):
        return given
    kin = {at: [as_read(share, files, at) for share in own] for at, own in kin.items()}
    shares = kin[path]
    if _are_times(scaled := [*itertools.chain(*kin.values())]):
        return _as_times(pool, path, shares, scaled)
    attrs = [share.variable.attrs for share in shares]
    units = [times.duration_units(own) for own in attrs]
    if all(units) and len(set(units)) > 1:
        return _as_durations(shares)
    if not all(units):
        _require_same(path, "units", shares, [str(own.get("units")) for own in attrs])
    return _as_numbers(pool, shares)
