"""Answers the position query of OGC's Environmental Data Retrieval, as CoverageJSON or CSV."""

import contextlib
import json
import math
import re
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from upwell._serving.maps import choosing, datasets
from upwell._serving.views import Query, Reply
from upwell.errors import InvalidArgument, LimitExceeded, OutOfRange

MAX_VALUES = 200_000
_NUMBER = r"([-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d{1,2})?)"
_POINT = re.compile(rf"POINT ?\( ?{_NUMBER} +{_NUMBER} ?\)", re.IGNORECASE)
_CRS = {"type": "GeographicCRS", "id": "http://www.opengis.net/def/crs/OGC/1.3/CRS84"}


def _plain(values: Any) -> list[Any]:
    """As JSON holds them, with null for what is missing."""
    if (flat := np.ravel(values)).dtype.kind == "f":  # The shortest digits of their own type.
        return [n if math.isfinite(n) else None for n in flat.astype(str).astype(float).tolist()]
    if flat.dtype.kind in "biu":
        return [*map(int, flat)]
    zone = "" if flat.dtype.kind == "m" else "Z"
    return [
        None if pd.isna(one) else one.isoformat() + zone if hasattr(one, "isoformat") else str(one)
        for one in pd.Index(flat.astype(str) if flat.dtype.kind == "S" else flat)
    ]


def _parameter(array: xr.DataArray) -> dict[str, Any]:
    label = {"label": {"en": str(array.attrs.get("long_name", array.name))}}
    unit = {"unit": {"symbol": str(array.attrs["units"])}} if "units" in array.attrs else {}
    return {"type": "Parameter", "observedProperty": label} | unit


def _mapped(opened: datasets.Opened) -> list[str]:
    found = []
    for name, array in opened.dataset.items():
        with contextlib.suppress(InvalidArgument):
            if array.dtype.kind in "biuf" and name not in opened.place_names(str(name)):
                found.append(str(name))
    return found


def _describe(opened: datasets.Opened, name: str) -> dict[str, Any]:
    dataset, names = opened.dataset, _mapped(opened)
    places = {dim for n in names for own in opened.place_names(n) for dim in dataset[own].dims}
    dims = {dim: n for own in names for dim, n in dataset[own].sizes.items() if dim not in places}
    if sum(dims.values()) > MAX_VALUES:
        raise LimitExceeded(f"{name!r} has more than {MAX_VALUES} labels; read them as Zarr")
    return {
        "id": name,
        "parameter_names": {own: _parameter(dataset[own]) for own in names},
        "dimensions": {dim: _plain(dataset[dim].values) for dim in dims},
        "output_formats": ["json", "csv"],
    }


def _coverage(point: xr.Dataset, lon: Any, lat: Any) -> dict[str, Any]:
    dated = [dim for dim, index in point.indexes.items() if choosing.holds_dates(index)][-1:]
    names = {
        dim: "t" if dim in dated else f"{dim}_" if dim in [*"xyt"] else dim for dim in point.dims
    }
    axes = {"x": lon, "y": lat} | {name: point[dim].values for dim, name in names.items()}
    systems: list[Any] = [{"coordinates": ["x", "y"], "system": _CRS}]
    for dim in dated:
        calendar = getattr(point.indexes[dim], "calendar", "Gregorian")
        systems.append(
            {"coordinates": ["t"], "system": {"type": "TemporalRS", "calendar": calendar}}
        )
    kinds: dict[Any, Any] = {(): {"domainType": "Point"}, ("t",): {"domainType": "PointSeries"}}
    return {
        "type": "Coverage",
        "domain": {
            "type": "Domain",
            **kinds.get((*names.values(),), {}),
            "axes": {name: {"values": _plain(values)} for name, values in axes.items()},
            "referencing": systems,
        },
        "parameters": {name: _parameter(array) for name, array in point.items()},
        "ranges": {
            name: {
                "type": "NdArray",
                "dataType": "float" if array.dtype.kind == "f" else "integer",
                "axisNames": [names[dim] for dim in array.dims],
                "shape": array.shape,
                "values": _plain(array.values),
            }
            for name, array in point.items()
        },
    }


def _position(opened: datasets.Opened, asked: dict[str, str]) -> Reply:
    if (form := asked.pop("f", "json").lower()) not in ("json", "coveragejson", "csv"):
        raise InvalidArgument(f"f= takes json or csv, not {form!r}")
    coords = asked.pop("coords", "").strip()
    if not (place := _POINT.fullmatch(coords[:200])) or abs(float(place[2])) > 90:
        raise InvalidArgument("give a longitude and a latitude, as in coords=POINT(-30.5 42)")
    listed = asked.pop("parameter-name", None)
    names = _mapped(opened) if listed is None else [*dict.fromkeys(listed.split(","))]
    data = xr.Dataset(
        {n: choosing.numbers(opened.dataset, n).reset_coords(drop=True) for n in names}
    )
    if len(grids := {opened.place_names(name) for name in names}) != 1:
        raise InvalidArgument(
            "name variables that share latitudes and longitudes in parameter-name="
        )
    cell, is_inside = opened.finder(names[0])(np.array(float(place[1])), np.array(float(place[2])))
    if not is_inside:
        raise OutOfRange(f"{coords} lies outside the grid")
    data = data.isel(choosing.chosen(data, asked, cell))
    point = data.isel(cell, drop=True)
    if len(names) * math.prod(point.sizes.values()) > MAX_VALUES:
        raise LimitExceeded(f"one series may have {MAX_VALUES} values; ask for part with datetime=")
    choosing.check_load(data.values(), cell)
    point.load()
    place_variables = (opened.dataset.variables[name] for name in grids.pop())
    lon, lat = (own.isel(cell, missing_dims="ignore").values for own in place_variables)
    if form != "csv":
        return Reply(
            "application/prs.coverage+json", [json.dumps(_coverage(point, lon, lat)).encode()]
        )
    columns = {dim: point[dim].variable for dim in point.dims}
    columns |= {"longitude": xr.Variable((), lon), "latitude": xr.Variable((), lat)}
    columns |= {name: array.variable for name, array in point.items()}
    table = {
        name: xr.Variable(own.dims, np.array(_plain(own.values), object).reshape(own.shape))
        .set_dims(point.sizes)
        .values.ravel()
        for name, own in columns.items()
    }
    return Reply("text/csv; charset=utf-8", [pd.DataFrame(table).to_csv(index=False).encode()])


def answer(query: Query) -> Reply:
    path = query.address.dataset
    opened = datasets.opened(query, name := path.removesuffix("/position"))
    if name != path:
        return _position(opened, choosing.parameters(query.constraint))
    return Reply("application/json", [json.dumps(_describe(opened, name)).encode()])
