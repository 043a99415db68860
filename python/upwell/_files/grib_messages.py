"""Reads single fields of GRIB files with ecCodes. Only an import's own processes load that."""

import contextlib
import itertools
import os
from collections.abc import Generator, Iterator
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from upwell._extras import from_extra
from upwell._files import workers

_MISSING = float(np.finfo(np.float32).max)  # The default, 9999, may be a real value.
_PLANE_GRIDS = {
    "albers", "lambert", "lambert_azimuthal_equal_area", "polar_stereographic", "rotated_gg",
    "rotated_ll",
}  # fmt: skip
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
_VARIANT_KEYS = (
    "percentileValue", "quantileValue", "totalNumberOfQuantiles", "derivedForecast",
    "probabilityType", "clusterIdentifier", "directionNumber", "frequencyNumber", "constituentType",
    "aerosolType", "modeNumber", "partitionNumber", "tileIndex", "tileAttribute", "attributeOfTile",
    "spatialProcessing", "statisticalProcess", "satelliteNumber", "channel",
    *(f"{part}Of{name}" for name in _SCALED for part in ("scaledValue", "scaleFactor")),
)  # fmt: skip


class Place(NamedTuple):
    file: str
    offset: int  # Of its message.
    field: int  # A message may hold several.


class Field(NamedTuple):
    place: Place
    kind: tuple[str, ...]  # Its name, type of level, type of step, parameter and variant.
    grid: str  # Fields with the same one have the same points.
    number: int | None  # Of its member.
    time: int  # Seconds from 1970 to the start of its forecast.
    step: int  # Seconds from there. This ends the span of a sum or a mean.
    start: int  # This begins it.
    level: tuple[float, float]  # With the bottom, if it is a layer.

    @property
    def valid_time(self) -> int:
        return self.time + self.step


class Grid(NamedTuple):
    sizes: dict[str, int]
    coordinates: dict[str, tuple[tuple[str, ...], NDArray[Any]]]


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


def _field(place: Place, message: Any) -> Field:
    name, parameter = message["cfVarName"], str(message["paramId"])
    if name in ("unknown", "~"):
        keys = "discipline", "parameterCategory", "parameterNumber", "indicatorOfParameter"
        numbers = (message.get(key, ktype=int) for key in keys)
        name = "_".join(["parameter", *(str(n) for n in numbers if n is not None)])
    date = "{:04}-{:02}-{:02}T{:02}:{:02}:{:02}".format(
        *(message.get(key, 0, int) for key in ("year", "month", "day", "hour", "minute", "second"))
    )
    level = message.get("level", 0.0, float)
    message.set("stepUnits", "s", check_values=False)
    return Field(
        place,
        (name, message["typeOfLevel"], message["stepType"], parameter, _variant(message)),
        message["md5GridSection"],
        message.get("number", ktype=int),
        int(np.datetime64(date, "s").astype(int)),
        message.get("endStep", ktype=int),
        message.get("startStep", ktype=int),
        (level, message.get("bottomLevel", level, float)),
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
        attrs["GRIB_variant"] = _variant(message) or None
        kind, units = message["typeOfLevel"], message.get("unitsOfFirstFixedSurface")
        level = {"long_name": kind, "units": "hPa" if kind == "isobaricInhPa" else units}
    known = (
        {k: v for k, v in own.items() if np.isscalar(v) and v != "unknown"}
        for own in (attrs, level)
    )
    return next(known), next(known)


def _laid_out(message: Any, points: NDArray[Any]) -> NDArray[Any]:
    """In rows and columns, if the grid has them."""
    if message["gridType"] not in {"regular_ll", "regular_gg", *_PLANE_GRIDS}:
        return points
    is_by_column = message.get("jPointsAreConsecutive")
    lines = points.reshape(message["Nx" if is_by_column else "Ny"], -1)
    return lines.T if is_by_column else lines


def grid_of(place: Place) -> Grid:
    with _at(place) as message:
        lat, lon = (
            _laid_out(message, message.get_array(key)) for key in ("latitudes", "longitudes")
        )
        if message["gridType"].startswith("regular_"):
            axes = {"latitude": lat[:, 0], "longitude": lon[0]}
            return Grid(
                {d: len(a) for d, a in axes.items()}, {d: ((d,), a) for d, a in axes.items()}
            )
    dims = ("y", "x") if lat.ndim == 2 else ("values",)
    return Grid(
        dict(zip(dims, lat.shape, strict=True)), {"latitude": (dims, lat), "longitude": (dims, lon)}
    )


def values(place: Place) -> NDArray[np.float32]:
    """With NaN for the missing ones."""
    with _at(place) as message:
        message["missingValue"] = _MISSING
        cells = _laid_out(message, message.get_array("values").astype(np.float32))
        if cells.ndim == 2 and message.get("alternativeRowScanning"):
            lines = cells.T if message.get("jPointsAreConsecutive") else cells
            lines[1::2] = lines[1::2, ::-1]
    cells[cells == _MISSING] = np.nan
    return cells
