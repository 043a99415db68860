"""Reads single fields of GRIB files with ecCodes. Only an import's own processes load that."""

import contextlib
import itertools
import os
import re
from collections.abc import Generator, Iterator, Mapping
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from upwell._extras import from_extra
from upwell._files import grib_grids, grib_steps, workers

_MISSING = float(np.finfo(np.float32).max)  # The default, 9999, may be a real value.
# Their headers bound their values, so most fields need not be decoded to choose a type.
_BOUNDED_PACKINGS = {"grid_simple", "grid_ccsds", "grid_jpeg", "grid_png"}
_UNEVEN_PACKING = re.compile("ieee|log_preprocessing|spectral")  # Its values have no one step.
# On these, the axes of the grid point east and north.
_UPRIGHT_GRIDS = {"regular_ll", "regular_gg", "reduced_ll", "reduced_gg", "mercator"}
_OF_A_VECTOR = re.compile(r"\b[uvxy]\b|component|east|north|zonal|meridional|direction|unknown")
_PRESSURE = 100  # As a type of surface.
_NO_SURFACE = 255
_SIGNS = {2: -1, 3: 1}  # By the type of a member.
_KEPT_KEYS = ("centre", "paramId", "shortName", "typeOfLevel", "stepType", "uvRelativeToGrid")
# What tells fields of one parameter apart, besides their members, times and levels.
_SCALED = (
    "LowerLimit",
    "UpperLimit",
    "FirstSize",
    "SecondSize",
    "FirstWavelength",
    "SecondWavelength",
    "CentralWaveNumber",
    "LowerWavePeriodLimit",
    "UpperWavePeriodLimit",
)
SPECTRUM_KEYS = ("directionNumber", "frequencyNumber")
_VARIANT_KEYS = (
    "percentileValue", "quantileValue", "totalNumberOfQuantiles", "derivedForecast",
    "probabilityType", "clusterIdentifier", "constituentType",
    "aerosolType", "modeNumber", "partitionNumber", "tileIndex", "tileAttribute", "attributeOfTile",
    "spatialProcessing", "statisticalProcess", "satelliteNumber", "channel",
    *(f"{part}Of{name}" for name in _SCALED for part in ("scaledValue", "scaleFactor")),
)  # fmt: skip
# Analyses and forecasts join each other. Other products only share their parameters' names.
PLAIN_PRODUCT = "value"
_PLAIN_MARS_TYPES = {"an", "fc", "cf", "pf", "fg", "ia", "oi", "3v", "4v", "0", "unknown", None}
_PRODUCTS = {  # By the type of generating process.
    6: "forecastError", 7: "analysisError", 9: "climatology", 18: "difference",
    20: "analysisIncrement", 21: "initializationIncrement",
}  # fmt: skip


class Place(NamedTuple):
    file: str
    offset: int  # Of its message.
    field: int  # A message may hold several.


class Kind(NamedTuple):
    """Fields of one kind make one variable."""

    name: str
    type_of_level: str
    type_of_step: str
    parameter: str
    variant: str
    frame: str  # Empty, but for the parts of a vector that follow the axes of a turned grid.
    surfaces: str  # Their codes, if the type of level has no name.
    product: str


class Field(NamedTuple):
    place: Place
    kind: Kind
    grid: str  # Fields with the same one have the same points.
    number: int | None  # Of its member.
    time: int  # Seconds from 1970 to the start of its forecast.
    step: int  # Seconds from there. This ends the span of a sum or a mean.
    start: int  # This begins it.
    level: tuple[float, float]  # With the bottom, if it is a layer.
    sign: int  # Of its member's perturbation, if it says. A pair may share one number.
    fits_float32: bool
    bins: tuple[int | None, ...]  # By `SPECTRUM_KEYS`.

    @property
    def valid_time(self) -> int:
        return self.time + self.step

    def label(self, key: str) -> Any:
        return self.bins[SPECTRUM_KEYS.index(key)] if key in SPECTRUM_KEYS else getattr(self, key)


def _eccodes() -> Any:
    with from_extra("grib"):
        import eccodes
    return eccodes


def _messages(raw: BinaryIO) -> Generator[Any, None, None]:
    """One for each field, from the file's position on."""
    codes = _eccodes()
    codes.codes_grib_multi_support_on()
    try:
        while handle := codes.codes_grib_new_from_file(raw):
            yield codes.GRIBMessage(handle)
    finally:
        codes.codes_grib_multi_support_reset_file(raw)


@contextlib.contextmanager
def _reading(file: str, offset: int = 0) -> Iterator[Iterator[Any]]:
    workers.note_file(file)
    failures = _eccodes().GribInternalError, KeyError, ValueError, TypeError
    try:
        with open(file, "rb") as raw, contextlib.closing(_messages(raw)) as messages:
            raw.seek(offset)
            yield messages
    except failures as error:
        raise ValueError(f"cannot read the GRIB file {file}: {error}") from None


@contextlib.contextmanager
def _at(place: Place) -> Iterator[Any]:
    with _reading(place.file, place.offset) as messages:
        if (message := next(itertools.islice(messages, place.field, None), None)) is None:
            raise ValueError("it has changed")
        yield message


def _variant(message: Any) -> str:
    """Such as "percentileValue90". For most fields it is empty."""
    found = ((key, message.get(key, ktype=int)) for key in _VARIANT_KEYS)
    return "_".join(f"{key}{value}" for key, value in found if value is not None)


def _product(message: Any) -> str:
    """GRIB 1 has no `_variant` for an ensemble's mean or spread, but only a type in MARS."""
    if product := _PRODUCTS.get(message.get("typeOfGeneratingProcess", ktype=int)):
        return product
    mars = message.get("marsType", ktype=str)
    is_told = _variant(message) or any(message.get(key) is not None for key in SPECTRUM_KEYS)
    return PLAIN_PRODUCT if mars in _PLAIN_MARS_TYPES or is_told else str(mars)


def _frame(message: Any) -> str:
    is_turned = message.get("uvRelativeToGrid") and message["gridType"] not in _UPRIGHT_GRIDS
    return "gridRelative" if is_turned and _OF_A_VECTOR.search(message["name"].lower()) else ""


def frame_of(attrs: Mapping[str, Any]) -> str:
    """That of a variable which has these `attributes`."""
    keys = {key.removeprefix("GRIB_"): value for key, value in attrs.items()}
    return _frame({"gridType": "", "name": str(attrs.get("long_name", "unknown"))} | keys)


def _surfaces(message: Any) -> str:
    if message["typeOfLevel"] != "unknown":
        return ""
    keys = "typeOfFirstFixedSurface", "typeOfSecondFixedSurface", "indicatorOfTypeOfLevel"
    codes = (message.get(key, ktype=int) for key in keys)
    return "surface" + "_".join(str(code) for code in codes if code not in (None, _NO_SURFACE))


def _surface(message: Any, which: str) -> list[Any]:
    keys = "type", "scaledValue", "scaleFactor"
    return [message.get(f"{key}Of{which}FixedSurface", ktype=int) for key in keys]


def _level(message: Any) -> tuple[float, float]:
    """ecCodes cuts pressures to whole hPa, and gives a single level a rounded bottom."""
    top = message.get("level", 0.0, float)
    is_single = message["edition"] > 1 and _surface(message, "Second")[0] in (None, _NO_SURFACE)
    ends = [top, top if is_single else message.get("bottomLevel", top, float)]
    for at, which in enumerate(("First", "Second")):
        kind, scaled, digits = _surface(message, which)
        if kind == _PRESSURE and None not in (scaled, digits):
            digits += 0 if message["pressureUnits"] == "Pa" else 2
            ends[at:] = [float(f"{scaled}e{-digits}")] * (2 - at)
    return ends[0], ends[1]


def _level_units(message: Any) -> Any:
    """ecCodes scales some levels, but names the units in which they are coded."""
    kind, scaled, digits = _surface(message, "First")
    if kind == _PRESSURE or message["typeOfLevel"] == "isobaricInhPa":
        return message.get("pressureUnits", "hPa")
    units, (level, _) = message.get("unitsOfFirstFixedSurface"), _level(message)
    if units in (None, "unknown") or not (level and scaled) or digits is None:
        return units
    power = round(np.log10(abs(scaled / level))) - digits
    return f"{10.0**power:g} {units}" if power else units


def _decoded(message: Any) -> NDArray[np.float64]:
    message["missingValue"] = _MISSING
    cells = message.get_array("values")
    return np.where(cells == _MISSING, np.nan, cells)


def _fits_float32(message: Any) -> bool:
    """Whether rounding moves no value by half the step of its packing, or more."""
    packing, scale = message["packingType"], 10.0 ** -message.get("decimalScaleFactor", 0, int)
    step = 2.0 ** message.get("binaryScaleFactor", 0, int) * scale
    if packing in _BOUNDED_PACKINGS:
        greatest = abs(message["referenceValue"]) * scale + step * 2.0 ** message["bitsPerValue"]
        if greatest < min(step * 2**23, _MISSING) and step > np.finfo(np.float32).tiny:
            return True
    cells = _decoded(message)
    with np.errstate(over="ignore", invalid="ignore"):
        moved = np.nanmax(np.abs(cells.astype(np.float32) - cells), initial=0)
    return bool(moved == 0 or (moved < step / 2 and not _UNEVEN_PACKING.search(packing)))


def _field(place: Place, message: Any) -> Field:
    name, parameter = message["cfVarName"], str(message["paramId"])
    if name in ("unknown", "~"):
        keys = "discipline", "parameterCategory", "parameterNumber", "indicatorOfParameter"
        numbers = (message.get(key, ktype=int) for key in keys)
        name = "_".join(["parameter", *(str(n) for n in numbers if n is not None)])
    types = message["typeOfLevel"], message["stepType"]
    marks = _variant(message), _frame(message), _surfaces(message), _product(message)
    return Field(
        place,
        Kind(name, *types, parameter, *marks),
        message["md5GridSection"],
        message.get("number", ktype=int),
        *grib_steps.times_of(message),
        _level(message),
        _SIGNS.get(message.get("typeOfEnsembleForecast", ktype=int), 0),
        _fits_float32(message),
        tuple(message.get(key, ktype=int) for key in SPECTRUM_KEYS),
    )


def _check_gaps(file: str, starts: list[int]) -> None:
    """ecCodes passes over a message whose first bytes are damaged, as it does over a heading."""
    with open(file, "rb") as raw:
        for start in [*starts, os.path.getsize(file)]:
            gap = raw.read(max(0, start - raw.tell()))
            if (
                gap.rstrip(b"\0").endswith(b"7777")
                or b"GRIB" in gap
                or gap in (b"G", b"GR", b"GRI")
            ):
                raise ValueError(f"a message before byte {start} is damaged")
            is_old = (head := raw.read(16))[7:8] == b"\1"
            if is_old and head[4] & 0x80:  # Past 8 MiB, its length is coded in other ways.
                return
            raw.seek(start + int.from_bytes(head[4:7] if is_old else head[8:]))


def fields_in(file: str) -> list[Field]:
    with _reading(file) as messages:
        fields = [
            _field(Place(file, offset, number), message)
            for offset, own in itertools.groupby(messages, lambda m: m.get("offset", ktype=int))
            for number, message in enumerate(own)
        ]
        _check_gaps(file, [field.place.offset for field in fields if not field.place.field])
    return fields


def attributes(place: Place) -> tuple[dict[str, Any], dict[str, Any]]:
    """Those of its variable, and those of its levels."""
    with _at(place) as message:
        names = {"long_name": "name", "units": "units", "standard_name": "cfName"}
        names |= {f"GRIB_{key}": key for key in [*_KEPT_KEYS, *message.keys("geography")]}
        attrs = {name: message.get(key) for name, key in names.items() if key != "bitmap"}
        attrs["GRIB_product"] = _product(message)
        attrs["GRIB_surfaces"] = _surfaces(message) or None
        level = {"long_name": message["typeOfLevel"], "units": _level_units(message)}
    known = (
        {k: v for k, v in own.items() if np.isscalar(v) and v != "unknown"}
        for own in (attrs, level)
    )
    return next(known), next(known)


def grid_of(place: Place) -> grib_grids.Grid:
    with _at(place) as message:
        return grib_grids.grid_of(message)


def values(place: Place) -> NDArray[np.float64]:
    """With NaN for the missing ones."""
    with _at(place) as message:
        return grib_grids.laid_out(message, _decoded(message))
