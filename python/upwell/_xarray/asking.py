"""What `encoding=` asks for, and whether the stored arrays of an append give just that."""

from collections.abc import Mapping
from typing import Any

import cftime
import numpy as np
import xarray as xr
from xarray import conventions

from upwell import _attributes, _native
from upwell._agreement import Surroundings
from upwell._cells.coding import CODING_KEYS, with_bounds
from upwell._fills import BOUNDS_KEYS, MARKER_KEYS, cf_attrs, has_time_units, markers
from upwell._spec import dims_of
from upwell._views.clocks import EXACT_ENCODING, ROUGH_ENCODING
from upwell._xarray.coding import is_time

_CHUNK_KEYS = ("chunks", "chunksizes")
_ASKABLE_KEYS = {
    *(*CODING_KEYS, *_CHUNK_KEYS, "quantize_mode", "significant_digits"),
    *("coordinates", *conventions.CF_RELATED_DATA),
}
# Lossless compression and checksums, which every array has, and xarray's notes about a file.
_MET_KEYS = {
    *("zlib", "complevel", "compression", "shuffle", "fletcher32", "contiguous"),
    *("compressor", "compressors", "shards", "source", "original_shape", "preferred_chunks"),
    EXACT_ENCODING,
    ROUGH_ENCODING,
}
_IMPLIED: dict[str, Any] = {"scale_factor": 1, "add_offset": 0, "calendar": "standard"}


def check_encoding(dataset: xr.Dataset, encoding: Mapping[str, Mapping[str, Any]]) -> None:
    """Refuses what would be left unused."""
    if absent := encoding.keys() - dataset.variables.keys():
        raise ValueError(f"encoding= names {sorted(absent)}, which the dataset does not have")
    for name, asked in encoding.items():
        is_timeless = dataset.variables[name].dtype.kind not in "MmO"
        usable = _ASKABLE_KEYS - ({"units", "calendar"} if is_timeless else set())
        if unknown := sorted(asked.keys() - usable - _MET_KEYS):
            raise ValueError(
                f"encoding= has {unknown} for {name!r}, but Upwell takes only {sorted(usable)} "
                "for it"
            )


def asked_chunks(name: str, variable: xr.Variable, asked: Mapping[str, Any]) -> Any:
    given = next((asked[key] for key in _CHUNK_KEYS if asked.get(key) is not None), None)
    if given is None:
        return None
    lengths = np.full(variable.ndim, given) if np.ndim(given) == 0 else np.asarray(given)
    if lengths.shape != (variable.ndim,) or (lengths.size and lengths.dtype.kind not in "iu"):
        raise ValueError(f"the chunks of {name!r} need a length for each of {variable.dims}")
    return tuple(lengths.tolist()) or None


def asked_bits(name: str, variable: xr.Variable, asked: Mapping[str, Any]) -> Any:
    """As in netCDF4, the mode means nothing without the digits, which for BitRound are bits."""
    bits = asked.get("significant_digits")
    if bits is not None and asked.get("quantize_mode") != "BitRound":
        raise ValueError(f"significant_digits for {name!r} needs quantize_mode='BitRound'")
    if bits is not None and is_time(variable):
        raise ValueError(f"{name!r} holds times, which cannot be rounded")
    return bits


def check_bounds_stay_exact(
    variables: Mapping[str, xr.Variable], encoding: Mapping[str, Mapping[str, Any]]
) -> None:
    """The log refuses them too, but only from level 5 on, and by their hidden names."""
    for name, variable in variables.items():
        for key in BOUNDS_KEYS:
            bounds = str((variable.attrs | variable.encoding).get(key))
            if encoding.get(bounds, {}).get("significant_digits") is not None:
                raise ValueError(
                    f"{bounds!r} holds the bounds of {name!r}, which cannot be rounded"
                )


def spare_marker(dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> Any:
    """The least signed integer or the greatest unsigned one, which packing seldom reaches."""
    is_signed = dtype.kind == "i" and attrs.get("_Unsigned") != "true"
    return np.array(np.iinfo(dtype).min if is_signed else -1).astype(dtype)[()]


def _has_dtype(dtype: np.dtype[Any], attrs: Mapping[str, Any], asked: Any) -> bool:
    wanted = np.dtype(asked).newbyteorder("<")
    if dtype.kind in "SU" and not (wanted.kind == dtype.kind and wanted.itemsize > 1):
        return wanted.kind in "SUOT"  # It asks for text, but for no width.
    return bool(wanted == dtype) or str(attrs.get("dtype")) == wanted.name


def _has_marker(dtype: np.dtype[Any], attrs: Mapping[str, Any], key: str, asked: Any) -> bool:
    if asked is None:  # Even so, floats have NaN, and packed integers are given a marker.
        own = markers({k: attrs[k] for k in attrs.keys() & {key, "_Unsigned"}}, dtype)
        is_spare = dtype.kind in "iu" and (own == spare_marker(dtype, attrs)).all()
        return bool(is_spare or (own != own).all())
    own, wanted = (
        markers(attrs, dtype),
        markers({**attrs, **dict.fromkeys(MARKER_KEYS), key: asked}, dtype),
    )
    if not wanted.size:  # No cell can equal it.
        return str(attrs.get(key)) == str(asked)
    if dtype.kind in "fc" and not own.size:
        own = np.array([np.nan], dtype)
    return all(((own == cell) | ((own != own) & (cell != cell))).any() for cell in wanted)


def _dates(attrs: Mapping[str, Any]) -> Any:
    """Equal for units and calendars that differ only in their spelling."""
    units, calendar = str(attrs["units"]), str(attrs["calendar"]).lower()
    calendar = cftime.datetime(2000, 1, 1, calendar=calendar).calendar
    try:
        return calendar, *cftime.num2date([0, 1], units, calendar)
    except ValueError:  # cftime knows no nanoseconds.
        return calendar, units


def _has(spec: _native.ArraySpec, attrs: Mapping[str, Any], key: str, asked: Any) -> bool:
    """Whether an array is coded as one of `CODING_KEYS` asks."""
    dtype, known = np.dtype(spec.dtype), _IMPLIED | dict(attrs)
    unmarked = _attributes.note(spec.attributes, "unmarked")  # Its type before it got a marker.
    if key == "dtype":
        return any(_has_dtype(np.dtype(own), attrs, asked) for own in (dtype, unmarked or dtype))
    if key in MARKER_KEYS:
        return bool(unmarked and asked is None) or _has_marker(dtype, attrs, key, asked)
    if key in ("scale_factor", "add_offset"):  # A file may have given it as a float32.
        own = np.ravel(known[key])
        return np.array_equal(
            own, np.ravel(asked).astype(own.dtype if own.dtype.kind == "f" else float)
        )
    if key == "calendar" and _attributes.note(spec.attributes, "any_calendar"):
        return True  # It takes that of the dates.
    if (
        key in ("units", "calendar")
        and has_time_units(known)
        and has_time_units(known | {key: asked})
    ):
        return bool(_dates(known) == _dates(known | {key: asked}))
    # Unicode has no encoding, and NumPy's own times have no units.
    if key not in attrs and (key == "_Encoding" or dtype.kind in "Mm"):
        return True
    return str(known.get(key, "false")).lower() == str(asked).lower()


def _unmet(
    name: str,
    variable: xr.Variable,
    asked: Mapping[str, Any],
    spec: _native.ArraySpec,
    attrs: Mapping[str, Any],
) -> dict[str, Any]:
    """What the array has instead of each setting that it lacks."""
    known = {**attrs, "dtype": spec.dtype}
    unmet = {
        key: known.get(key)
        for key in CODING_KEYS
        if key in asked and not _has(spec, attrs, key, asked[key])
    }
    if "significant_digits" in asked and asked_bits(name, variable, asked) != spec.keep_bits:
        unmet["significant_digits"] = spec.keep_bits
    chunks = dict(zip(dims_of(spec), spec.chunks, strict=False))
    lengths = zip(variable.dims, asked_chunks(name, variable, asked) or (), strict=False)
    if any(n != -1 and n != chunks.get(str(dim), n) for dim, n in lengths):
        unmet[next(key for key in _CHUNK_KEYS if asked.get(key) is not None)] = tuple(spec.chunks)
    return unmet


def check_stored_as_asked(
    stored: Surroundings, path: str, dataset: xr.Dataset, encoding: Mapping[str, Mapping[str, Any]]
) -> None:
    """For an append to the group `path`, which cannot change how its arrays are stored."""
    check_encoding(dataset, encoding)
    found = {name: info for name in encoding if (info := stored.find(path, name))}
    attrs = with_bounds({n: cf_attrs(i.spec) for n, i in {**stored.own(path), **found}.items()})
    for name, info in found.items():
        asked = encoding[name]
        if unmet := _unmet(name, dataset.variables[name], asked, info.spec, attrs[name]):
            raise ValueError(
                f"encoding= asks for { {key: asked[key] for key in unmet} }, but "
                f"{info.spec.name!r} is stored with {unmet}, which an append cannot change; leave "
                "that out, or write a new dataset"
            )
