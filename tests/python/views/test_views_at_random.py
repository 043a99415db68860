"""Compares views of random forecasts with xarray's own joining of their parts."""

import pickle
from datetime import timedelta

import cftime
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from forecasts import by_hand

import upwell

SIZES = {"y": 4, "x": 5}


def _part(rng, date, hours, calendar, alike):
    shape = len(hours), *SIZES.values()
    dims, holes = ("time", *SIZES), np.where(rng.random(shape) < 0.2, np.nan, 1)
    scale, offset = (0.01, 3.0) if alike else rng.uniform(0.01, 0.1, 2)
    part = xr.Dataset(
        {
            "sst": (dims, (rng.normal(size=shape) * holes).astype("f4"), {"units": "K"}),
            "packed": (dims, rng.normal(size=shape) * holes),
            "count": (
                dims,
                rng.integers(-9, 9, shape).astype("i2" if alike else rng.choice(["i2", "i4"])),
            ),
            "turned": (("y", "time"), rng.normal(size=(SIZES["y"], len(hours)))),
            "depth": (dims[1:], rng.normal(size=shape[1:])),
        },
        {"time": [date + timedelta(hours=int(hour)) for hour in hours], "y": np.arange(4.0)},
    )
    units = "hours" if alike else rng.choice(["hours", "minutes", "days"])
    encoding = {
        "packed": {"dtype": "i2", "scale_factor": scale, "add_offset": offset, "_FillValue": -999},
        "time": {"units": f"{units} since {date:%Y-%m-%d}", "calendar": calendar, "dtype": "f8"},
    }
    part = part.drop_vars([name for name in ("packed", "count", "depth") if rng.random() < 0.15])
    return part, {name: own for name, own in encoding.items() if name in part.variables}


def _store(rng, store, name):
    calendar = str(rng.choice(["standard", "standard", "noleap", "360_day"]))
    members, alike = int(rng.integers(4)), rng.random() < 0.3
    forecast, dates = store.create_group(name), {}
    forecast.set_cycles("%Y%m%d%H", members="m*" if members else None)
    start = cftime.datetime(2027, 2, 27, calendar=calendar)
    start = pd.Timestamp("2027-02-27") if calendar == "standard" else start
    for half_days in np.sort(rng.choice(8, rng.integers(1, 4), replace=False)):
        date = start + timedelta(hours=12 * int(half_days))
        dates[cycle := f"{date:%Y%m%d%H}"] = date
        hours = np.cumsum(rng.choice([6, 6, 12], 6)) - 6
        present = [f"/m{m}" for m in range(members) if m == 0 or rng.random() < 0.8] or [""]
        for member in present:
            part, encoding = _part(rng, date, hours[: rng.integers(2, 7)], calendar, alike)
            chunks = {"time": int(rng.integers(1, 4)), "x": 2}
            path = f"{name}/{cycle}{member}"
            upwell.to_upwell(part, store.url(path), encoding=encoding, chunks=chunks)
            if (fate := rng.random()) < 0.3:
                store[path].unpublish(rng.integers(1, part.sizes["time"]))
            elif fate < 0.5:
                store[path].drop(time=int(rng.integers(part.sizes["time"] - 1)))
    return forecast, dates


def _selection(rng, sizes):
    def index(length):
        return [
            int(rng.integers(-length, length)),
            slice(*rng.integers(0, length + 1, 2).tolist(), int(rng.integers(1, 3))),
            slice(None, None, -1),
            rng.integers(-length, length, 3),
            xr.Variable("point", rng.integers(0, length, 4)),
            xr.Variable("point", rng.integers(0, length, 4)),
        ][rng.integers(6)]

    return {dim: index(length) for dim, length in sizes.items() if rng.random() < 0.6}


@pytest.mark.parametrize("seed", range(16))
def test_a_view_is_what_xarray_makes_of_the_parts(store, name, seed):
    rng = np.random.default_rng(seed)
    forecast, dates = _store(rng, store, name)
    for kind, expected in zip(("cube", "best"), by_hand(forecast, dates), strict=True):
        view = xr.open_dataset(forecast, view=kind, cache=False)
        if expected is None:
            assert view.sizes["time"] == 0
            continue
        view = view.drop_vars("time" if kind == "cube" else "init")
        expected = expected.sortby([dim for dim in ("member", "lead") if dim in expected.dims])
        expected = expected.assign({n: expected[n].transpose(*view[n].dims) for n in expected})
        for absent in view.keys() - expected.keys():  # It is only in cycles that are overtaken.
            assert kind == "best" and view[absent].isnull().all()
            del view[absent]
        xr.testing.assert_equal(pickle.loads(pickle.dumps(view)).load(), expected)
        for selection in (_selection(rng, view.sizes) for _ in range(12)):
            xr.testing.assert_equal(view.isel(selection).load(), expected.isel(selection))
        xr.testing.assert_equal(view.chunk({"x": 3, "y": 3}).compute(), expected)
