"""Decides how the variables of a dataset are stored: anew, or as stored arrays hold them."""

import contextlib
import warnings
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions

from upwell import _attributes, _native
from upwell._cells import limits
from upwell._cells.coding import CODING_KEYS, Coding, bounds_attrs, with_bounds
from upwell._exact_times import first_notes
from upwell._files.packing import FACTORS
from upwell._files.times import UNITS, duration_units
from upwell._fills import (
    BOUNDS_KEYS,
    MARKER_KEYS,
    NOT_A_TIME,
    cf_attrs,
    counts_time,
    has_time_units,
    markers,
)
from upwell._schema import Variable, text_width
from upwell._spec import dims_of, stored_dtype
from upwell._views.clocks import ROUGH_NOTE, Clock
from upwell._xarray.asking import (
    asked_bits,
    asked_chunks,
    check_bounds_stay_exact,
    check_encoding,
    spare_marker,
)
from upwell._xarray.coding import (
    as_announced,
    encode,
    has_inherited_packing,
    is_time,
    recode,
)
from upwell._xarray.times import as_given, roughness, time_encoding
from upwell._xarray.values import MAX_LOADED_BYTES, prepared

_PACKING_KEYS = (*FACTORS, *MARKER_KEYS, "_Unsigned", "dtype")


@dataclass
class Encoded:
    """A variable of a new array. `is_lazy` says that the caller gave it as a dask array."""

    variable: Variable
    cells: Any
    is_lazy: bool


def _text_dtype(variable: xr.Variable, asked: Mapping[str, Any], roomy: bool) -> np.dtype[Any]:
    kind = variable.dtype.kind
    longest = variable.dtype.itemsize // np.dtype(f"{kind}1").itemsize
    wanted: np.dtype[Any] = np.dtype(asked.get("dtype", object))
    if wanted.kind not in "SUOT":
        raise ValueError(f"text cannot be stored as {wanted}")
    if wanted.kind == kind and wanted.itemsize > 1:  # "S1" is how netCDF is asked for characters.
        return wanted
    wide = np.dtype(f"{kind}{text_width(longest)}")
    if roomy or (
        kind == "U" and variable.ndim and variable.size * wide.itemsize <= MAX_LOADED_BYTES
    ):
        return wide
    return np.dtype(f"{kind}{max(longest, 2 if kind == 'S' else 1)}")  # S1 reads as one text.


def _stored_form(variable: xr.Variable, encoding: Mapping[str, Any]) -> xr.Variable:
    """A variable of no matter, with the type and the attributes that xarray would store."""
    if variable.dtype.kind in "SU":
        added = {k: v for k, v in encoding.items() if k in MARKER_KEYS and v is not None}
        related = {k: v for k, v in encoding.items() if k in conventions.CF_RELATED_DATA}
        return xr.Variable((), np.zeros((), encoding["dtype"]), variable.attrs | added | related)
    sample = np.zeros(1, variable.dtype if variable.dtype.kind in "bfcm" else float)
    attrs, encoding = dict(variable.attrs), dict(encoding)
    encoding["dtype"] = dtype = np.dtype(encoding.get("dtype", variable.dtype))
    if variable.dtype.kind in "MO":
        if clash := attrs.keys() & {"units", "calendar"}:
            raise ValueError(f"dates take {clash.pop()!r} from their encoding, not as an attribute")
        attrs |= {key: encoding.pop(key) for key in ("units", "calendar")}
    with warnings.catch_warnings(action="ignore"):
        form = conventions.encode_cf_variable(xr.Variable("cell", sample, attrs, encoding))
    if "_Unsigned" in encoding:  # xarray drops it where no marker is declared.
        form.attrs["_Unsigned"] = encoding["_Unsigned"]
    return xr.Variable((), np.zeros((), stored_dtype(dtype)), form.attrs)


def _with_markers_encoded(variable: xr.Variable) -> xr.Variable:
    """A marker among the attributes speaks of the values, so it cannot stay there once they are
    packed."""
    own = {key: variable.attrs[key] for key in MARKER_KEYS if key in variable.attrs}
    if not (own and variable.encoding.keys() & FACTORS and variable.dtype.kind in "iuf"):
        return variable
    known = variable.where(~xr.DataArray(variable).isin(markers(own, variable.dtype)).variable)
    attrs = {key: value for key, value in variable.attrs.items() if key not in own}
    has_marker = any(variable.encoding.get(key) is not None for key in MARKER_KEYS)
    fitting = markers(own, np.dtype(variable.encoding.get("dtype", known.dtype)))
    marker = {} if has_marker or not fitting.size else dict.fromkeys(own, fitting[0])
    return xr.Variable(variable.dims, known.data, attrs, variable.encoding | marker)


def _with_unused_marker(described: Variable, cells: Any) -> tuple[Variable, Any]:
    """In a type twice as wide, since later values may need any count of their own type."""
    dtype, attrs = described.dtype, dict(described.attrs)
    described.notes |= {"unmarked": dtype.name}
    counting = Coding(dtype, attrs).mask.counts
    wide = np.dtype(f"{counting.kind}{min(2 * dtype.itemsize, 8)}")
    attrs.pop("_Unsigned", None)
    attrs["_FillValue"] = spare_marker(wide, attrs)
    return replace(described, dtype=wide, attrs=attrs), cells.astype(counting).astype(wide)


def _describe(
    name: str, variable: xr.Variable, encoding: Mapping[str, Any], is_frame: bool, may_round: bool
) -> tuple[Variable, Any]:
    """`is_frame` says that its cells stay unwritten for now, and so must be able to be missing."""
    try:
        form = _stored_form(variable, encoding)
    except (ValueError, OverflowError) as error:
        raise ValueError(f"{name!r} cannot be stored with its encoding: {error}") from error
    dtype, attrs = form.dtype, dict(form.attrs)
    described = Variable(variable.shape, dtype, tuple(map(str, variable.dims)), attrs)
    # What the variable's own attributes declare is already applied to its values.
    coding = {key: value for key, value in attrs.items() if key not in variable.attrs}
    encoded = partial(encode, name, variable, dtype, may_round=may_round)
    is_packed = bool(attrs.keys() & FACTORS)
    may_be_missing = variable.dtype.kind in "fMmO" or is_packed
    if dtype.kind in "iu" and may_be_missing and not markers(attrs, dtype).size:
        is_coded = (is_time(variable) or is_packed) and variable.dims != (name,)
        if dtype == np.int64 and is_time(variable):
            described.fill_value = NOT_A_TIME
        elif is_frame or is_coded:  # A resize leaves cells unwritten.
            spare = {"_FillValue": spare_marker(dtype, attrs)}
            with contextlib.suppress(ValueError):  # The values may need that count.
                cells = encoded(coding | spare)
                # Dask's would show that only once the array exists, and a fill never changes.
                is_unseen = is_packed and variable.chunks is not None and not is_frame
                if is_unseen and cells.size:
                    cells.max().compute()
                return replace(described, attrs=attrs | spare), cells
            return _with_unused_marker(described, encoded(coding))
    return described, encoded(coding)


def _is_narrowed(variable: xr.Variable, described: Variable) -> bool:
    """Whether floats are rounded to a packing or a smaller type."""
    is_packed = any(key in described.attrs and key not in variable.attrs for key in FACTORS)
    is_smaller = described.dtype.kind in "fc" and not np.can_cast(variable.dtype, described.dtype)
    return variable.dtype.kind in "fc" and (is_packed or is_smaller)


def _unpacked(encoding: Mapping[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in encoding.items() if key not in _PACKING_KEYS}


def _bounded(variables: Mapping[str, xr.Variable]) -> dict[str, str]:
    """The names of the dates that have bounds, by the names of those."""
    dates = {name: v for name, v in variables.items() if v.dtype.kind in "MO"}
    pairs = ((str((v.attrs | v.encoding).get("bounds")), name) for name, v in dates.items())
    return {bounds: name for bounds, name in pairs if bounds in dates and bounds != name}


def _with_encoding(
    dataset: xr.Dataset, encoding: Mapping[str, Mapping[str, Any]]
) -> tuple[dict[str, xr.Variable], dict[str, Any]]:
    """Copies of the variables, and the dataset's attributes, with its coordinates named in them."""
    check_encoding(dataset, encoding)
    dataset = dataset.copy()
    for name, variable in dataset.variables.items():
        for label in (name, *variable.dims):
            if not isinstance(label, str) or not label or "/" in str(name):
                raise ValueError(f"names are strings without '/', but got {label!r}")
        conventions.ensure_not_multiindex(variable, name=name)
    for name, settings in encoding.items():
        variable = dataset.variables[name]
        links = {k: v for k, v in variable.encoding.items() if k in conventions.CF_RELATED_DATA}
        variable.encoding = links | dict(settings)
    variables, attrs = conventions.encode_dataset_coordinates(dataset)
    return variables, dict(attrs)


def _counting(time: xr.Variable) -> dict[str, Any]:
    """How the numbers of a date or a duration count, or once did."""
    return bounds_attrs({}, time.attrs | time.encoding)


def _plain_bounds(variables: Mapping[str, xr.Variable]) -> dict[str, str]:
    """The name of each variable, by that of its bounds, if those mean nothing without it."""
    return {
        bounds: name
        for name, own in variables.items()
        for key in BOUNDS_KEYS
        if (bounds := str((own.attrs | own.encoding).get(key))) in variables
        and _needs_label(variables[bounds], own)
    }


def _needs_label(bounds: xr.Variable, label: xr.Variable) -> bool:
    is_span = bounds.dtype.kind == "m" or bool(duration_units(bounds.attrs))
    is_plain = not is_time(bounds) and "units" not in bounds.attrs
    return is_plain or (is_span and has_time_units(_counting(label)))


def _as_numbers(bounds: xr.Variable) -> xr.Variable:
    """xarray may have taken the bounds of a date for durations."""
    if bounds.dtype.kind != "m":
        return bounds
    units = duration_units(bounds.encoding) or "seconds"
    counts = bounds.data / np.timedelta64(1, UNITS[units])
    return xr.Variable(bounds.dims, counts, bounds.attrs | {"units": units})


def _pin_plain_bounds(
    dataset: xr.Dataset, variables: dict[str, xr.Variable], stored: Collection[str]
) -> set[str]:
    """Bounds that are still numbers count in their time's units, which therefore must not change.
    Returns those times. Where one is stored already, or other units are asked for, the bounds get
    units of their own."""
    pinned = set()
    for bounds, name in _plain_bounds({str(n): v for n, v in dataset.variables.items()}).items():
        time = variables[name]
        if not (counting := _counting(dataset.variables[name]) or _counting(time)):
            continue
        pinned.add(name)
        if time.dtype.kind == "M":
            counting = {"calendar": "standard"} | counting
        if is_time(time):
            time.encoding = counting | time.encoding
        variables[bounds] = own = _as_numbers(variables[bounds])
        if name in stored or _counting(time) != counting:
            own.attrs = bounds_attrs(own.attrs, counting)
    return pinned


def _with_limits(described: Variable, source: Coding) -> dict[str, Any]:
    """Its attributes, true of the cells as they will be stored."""
    target = Coding(described.dtype, described.attrs)
    attrs = dict(target.with_limits(limits.converted(source, target)).attrs)
    if source.is_timelike and target.is_timelike and source.attrs["units"] != attrs["units"]:
        attrs.pop("actual_range", None)
    return attrs


def _declare_gaps(variable: xr.Variable, source: Coding, encoded: Encoded, is_label: bool) -> None:
    """Only xarray knows the least int64 for a missing time. Labels need no marker until they lack
    one, and CF wants none there."""
    own = Coding(encoded.variable.dtype, encoded.variable.attrs)
    if own.dtype != np.int64 or not own.is_timelike or own.markers.size:
        return
    is_seen = isinstance(encoded.cells, np.ndarray)
    has_gaps = own.marked(encoded.cells).any() if is_seen else source.markers.size
    if has_gaps or (is_time(variable) and not is_label):
        encoded.variable.attrs["_FillValue"] = NOT_A_TIME


def _blank_dates(dataset: xr.Dataset, variables: dict[str, xr.Variable]) -> set[str]:
    """Gives a type to empty axes of cftime's dates and to their bounds. Returns those that cannot
    tell their calendar, as only a date can."""
    undecided = set()
    for name, index in dataset.indexes.items():
        if isinstance(index, xr.CFTimeIndex) and not index.size:
            time = variables[str(name)]
            named = {str(name), str((time.attrs | time.encoding).get("bounds"))} & set(variables)
            family = {one for one in named if variables[one].dtype.kind in "MO"}
            undecided |= set() if "calendar" in time.encoding else family
            for one in family:
                variables[one] = (
                    variables[one]
                    .to_base_variable()
                    .copy(data=np.empty(variables[one].shape, "M8[us]"))
                )
    return undecided


def _judged(clock: Clock, cells: Any) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    return (counts := np.asarray(cells)), clock.were_singles(counts)


def encode_new(
    dataset: xr.Dataset,
    encoding: Mapping[str, Mapping[str, Any]],
    *,
    compute: bool,
    stored: Collection[str],
    append_dim: str | None,
) -> tuple[dict[str, Any], dict[str, Encoded]]:
    """The attributes of a dataset's group, and its variables, except those `stored` already."""
    if kept := sorted(encoding.keys() & stored):
        raise ValueError(f"{kept} are stored already, and keep their encoding")
    originals, attrs = _with_encoding(dataset, encoding)
    undecided = _blank_dates(dataset, originals)
    pinned = _pin_plain_bounds(dataset, originals, stored)
    given = {
        name: _with_markers_encoded(prepared(name, v, v.encoding))
        for name, v in originals.items()
        if name not in stored
    }
    check_bounds_stay_exact(originals, encoding)
    bounded, result = _bounded(given), {}
    chosen: dict[str, dict[str, Any]] = {}
    for name in sorted(given, key=bounded.__contains__):  # Times come before their bounds.
        variable, asked, own = given[name], encoding.get(name, {}), dict(given[name].encoding)
        is_asked = bool(asked.keys() & CODING_KEYS) or name in pinned
        is_text = variable.dtype.kind in "SU" and originals[name].dtype.kind not in "SU"
        is_inherited = not asked and has_inherited_packing(variable)
        if variable.dtype.kind in "SU":
            own["dtype"] = _text_dtype(variable, asked, is_text or variable.dims == (name,))
        elif variable.dtype.kind == "b" and not is_asked:
            own["dtype"] = variable.dtype
        elif name in bounded and not is_asked:
            own = _unpacked(own) | chosen[bounded[name]]
        elif is_time(variable):
            family = [variable, *(given[b] for b, time in bounded.items() if time == name)]
            coding = {key: own.pop(key) for key in CODING_KEYS if key in own}
            chosen[name] = time_encoding(family, coding, asked=is_asked, compute=compute)
            own |= chosen[name]
        elif append_dim in variable.dims and is_inherited:
            own = _unpacked(own)  # The next file may be packed in another way.
        is_lazy = originals[name].chunks is not None
        try:
            described, cells = _describe(
                name, variable, own, is_lazy and not compute, not is_inherited
            )
        except ValueError:
            if is_asked or is_time(variable) or variable.dtype.kind in "SU":
                raise
            # The values have outgrown the packing of the file that they came from.
            described, cells = _describe(name, variable, _unpacked(own), False, False)
        source = Coding.of_variable(dataset.variables[name])
        described.attrs = _with_limits(described, source)
        rough = roughness(dataset.variables[name]) if counts_time(described.attrs) else None
        if rough is not None and (clock := Clock.of(described.attrs, described.dtype)):
            described.notes |= {ROUGH_NOTE: clock.roughened(rough).note}
            given_clock = as_given(clock, dataset.variables[name])
            described.notes = first_notes(name, described, partial(_judged, given_clock, cells))
        described.notes |= {"text": True} if is_text else {}
        described.notes |= {"any_calendar": True} if name in undecided - bounded.keys() else {}
        described.notes |= {"narrowed": True} if _is_narrowed(variable, described) else {}
        is_unasked = (described.attrs if is_inherited else variable.attrs).keys() & FACTORS
        described.notes |= {"inherited": True} if is_unasked else {}
        described.asked_chunks = asked_chunks(name, variable, asked)
        described.keep_bits = asked_bits(name, variable, asked)
        result[name] = Encoded(described, cells, is_lazy)
        is_label = name in bounded or variable.dims == (name,) or not variable.dims
        _declare_gaps(variable, source, result[name], is_label)
    for bounds, time in bounded.items():  # CF would have bounds inherit these.
        ours, theirs = result[bounds].variable.attrs, result[time].variable.attrs
        if all(ours[key] == theirs[key] for key in ("units", "calendar")):
            del ours["units"], ours["calendar"]
    return attrs, {name: result[name] for name in given}


def _same_coding(ours: Mapping[str, Any], theirs: Mapping[str, Any]) -> bool:
    return all(str(ours.get(key)) == str(theirs.get(key)) for key in CODING_KEYS)


def _check_suits(name: str, variable: xr.Variable, dtype: Any, attrs: Mapping[str, Any]) -> None:
    kind, units = variable.dtype.kind, attrs.get("units")
    if dtype.kind in "SUMm" or kind in "SU":
        if {kind, dtype.kind} not in ({"S", "U"}, {kind}):
            raise ValueError(f"{name!r} is stored as {dtype}, which cannot hold {variable.dtype}")
        return
    if kind == "m":
        suits = bool(duration_units(attrs))
    elif kind in "MO":
        suits = has_time_units(attrs)
    else:
        suits = not counts_time(attrs) or "units" in variable.attrs
    if not suits:
        raise ValueError(
            f"{name!r} is stored with the units {units!r}, "
            f"which do not suit values of type {variable.dtype}"
        )
    are_spans = duration_units(attrs) and duration_units(variable.attrs)
    if not (is_time(variable) or are_spans) and str(variable.attrs.get("units", units)) != str(
        units
    ):
        raise ValueError(
            f"{name!r} is stored with the units {units!r}, but these values have "
            f"{variable.attrs['units']!r}; convert them first"
        )


def _characters(
    name: str, variable: xr.Variable, width: int, attrs: dict[str, Any]
) -> NDArray[Any]:
    """netCDF keeps text as characters along one more dimension, which xarray hides."""
    dtype = np.dtype(f"S{width}")
    _check_suits(name, variable, dtype, attrs)
    coding = {"_Encoding": attrs.get("_Encoding", "utf-8")}
    texts = np.ascontiguousarray(encode(name, variable.compute(), dtype, coding))
    return texts.view("S1").reshape(*variable.shape, width)


def _blank(variable: xr.Variable, dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> xr.Variable:
    """No values, or only missing objects, have no type of their own. They suit any array."""
    if dtype.kind in "SU":
        is_marked = variable.size and any(markers(attrs, dtype)[:1])
        cells = np.full(variable.shape, None) if is_marked else np.zeros(variable.shape, dtype)
        return xr.Variable(variable.dims, cells)
    times = "M8[ns]" if has_time_units(attrs) else "m8[ns]"
    kind = dtype if dtype.kind in "Mm" else times if counts_time(attrs) else float
    return xr.Variable(variable.dims, np.full(variable.shape, None).astype(kind))


def _is_raw(attrs: Mapping[str, Any]) -> bool:
    """Whether the cells are packed, marked as missing, or count time, in their own way."""
    return bool(attrs.keys() & _PACKING_KEYS) or has_time_units(attrs)


def _may_round(spec: _native.ArraySpec, asked: Mapping[str, Any]) -> bool:
    """Whether somebody has asked for its packing, which otherwise only suited the first values."""
    origins = ("inherited", "deflate", "from_zarr")  # An import notes one of the last two.
    is_chosen = all(_attributes.note(spec.attributes, key) is None for key in origins)
    return is_chosen or bool(asked.keys() & FACTORS)


def _encode_as(
    name: str,
    variable: xr.Variable,
    spec: _native.ArraySpec,
    ours: dict[str, Any],
    asked: Mapping[str, Any],
) -> Any:
    dims, dtype, theirs = dims_of(spec), np.dtype(spec.dtype), variable.attrs
    is_marked = any(Coding(dtype, variable.encoding).markers.tolist()) and dtype.kind in "SU"
    if is_marked and not markers(ours, dtype).size and variable.isnull().any():
        raise ValueError(f"{name!r} is stored with no _FillValue, so its text cannot be missing")
    is_untyped = variable.dtype == object or (variable.dtype.kind == "f" and dtype.kind in "SU")
    if not variable.size or (is_untyped and variable.isnull().all()):
        variable = _blank(variable, dtype, ours)
    variable = prepared(name, variable, ours)
    if list(variable.dims) == list(_attributes.note(spec.attributes, "dims", [None])):
        variable = xr.Variable(dims, variable.data, variable.attrs, variable.encoding)
    if dtype == "S1" and dims and set(variable.dims) == set(dims[:-1]):
        return _characters(name, variable.transpose(*dims[:-1]), spec.shape[-1], ours)
    if sorted(map(str, variable.dims)) != sorted(dims):
        raise ValueError(f"{name!r} is stored with dimensions {dims}, not {variable.dims}")
    variable = variable.transpose(*dims)
    if variable.dtype == dtype and _same_coding(ours, theirs):
        return as_announced(name, variable, ours)
    if variable.dtype.kind in "iufSU" and _is_raw(theirs):
        dates = xr.Variable((), np.datetime64(0, "ns"))
        _check_suits(name, dates if has_time_units(theirs) else variable, dtype, ours)
        return recode(name, variable, theirs, dtype, ours, may_round=_may_round(spec, asked))
    _check_suits(name, variable, dtype, ours)
    return encode(name, variable, dtype, ours, may_round=_may_round(spec, asked))


def encode_like(
    given: Mapping[str, xr.Variable],
    arrays: Mapping[str, _native.ArrayInfo],
    asked: Mapping[str, Mapping[str, Any]] | None = None,
) -> dict[str, Any]:
    """The cells of each variable that has a stored array, as that holds them, whatever its own
    order of dimensions, units of time or packing."""
    ours = with_bounds({name: cf_attrs(info.spec) for name, info in arrays.items()})
    given = dict(given)
    for bounds, time in _plain_bounds(given).items():
        if counting := _counting(given[time]):
            given[bounds] = own = _as_numbers(given[bounds]).copy(deep=False)
            own.attrs = bounds_attrs(own.attrs, counting)
    return {
        name: _encode_as(name, variable, arrays[name].spec, ours[name], (asked or {}).get(name, {}))
        for name, variable in given.items()
        if name in arrays
    }
