"""Random datasets go through every route of `to_upwell`, and come back as they do from netCDF."""

import os
import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import upwell

SEEDS = range(int(os.environ.get("UPWELL_ROUND_TRIPS", "25")))
CALENDARS = ["standard", "proleptic_gregorian", "noleap", "360_day", "julian", "all_leap"]
WORDS = ["", "a", "red", "infrared", "°C", "日本語", " padded ", "nan", "x" * 40]


def pick(rng, *options):
    return options[rng.integers(len(options))]


def holed(rng, cells, missing):
    return np.where(rng.random(cells.shape) < pick(rng, 0, 0.3, 1), missing, cells)


def integers(rng, shape):
    limits = np.iinfo(pick(rng, "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"))
    return rng.integers(limits.min, limits.max, shape, limits.dtype, endpoint=True), {}


def floats(rng, shape):
    cells = holed(rng, rng.normal(size=shape) * 1e3, pick(rng, np.nan, np.inf))
    fill = {pick(rng, "_FillValue", "missing_value"): pick(rng, 1e20, -999.0)}
    return cells.astype(pick(rng, "f4", "f8")), pick(rng, {}, fill, {"_FillValue": None})


def packed(rng, shape):
    real, dtype = pick(rng, np.float32, np.float64), pick(rng, "i2", "i4", "u1", "i1")
    encoding = {"dtype": dtype, "scale_factor": real(0.5), "add_offset": real(270)}
    encoding |= {"_FillValue": np.dtype(dtype).type(127)}
    if dtype == "i1":
        encoding |= {"_Unsigned": "true", "_FillValue": np.int8(-1)}
    top = 250 if dtype == "i1" else 120
    return holed(rng, 270 + rng.integers(0, top, shape) / 2, np.nan).astype(real), encoding


def masked_integers(rng, shape):
    cells = holed(rng, rng.integers(0, 100, shape), np.nan)
    return cells, {"dtype": pick(rng, "i1", "i2", "i8"), "_FillValue": -1}


def flags(rng, shape):
    return np.asarray(rng.random(shape) < 0.5), {}


def texts(rng, shape):
    cells = np.asarray(rng.choice(WORDS, shape))
    objects = holed(rng, cells.astype(object), None)
    if objects.size:
        objects.flat[0] = "first"
    return pick(rng, cells, objects, np.char.encode(cells)), {}


def instants(rng, shape):
    offsets = np.asarray(rng.integers(0, 10**6, shape)).astype("m8[m]")
    cells = holed(rng, np.datetime64("1999-12-31", "ns") + offsets, np.datetime64("NaT"))
    units = {"units": "minutes since 1999-01-01"}
    narrow = units | {"dtype": "i4", "_FillValue": -1}
    return cells, pick(rng, {}, narrow, units | {"dtype": "f8"})


def spans(rng, shape):
    cells = np.asarray(rng.integers(-999, 999, shape)).astype(pick(rng, "m8[h]", "m8[s]"))
    return holed(rng, cells.astype("m8[ns]"), np.timedelta64("NaT")), {}


KINDS = [integers, floats, packed, masked_integers, flags, texts, instants, spans]


def generate(seed):
    rng = np.random.default_rng(seed)
    sizes = {"time": int(rng.integers(2, 6)), "x": pick(rng, 0, 1, 3, 3), "comp": 2}
    calendar, freq = pick(rng, *CALENDARS), pick(rng, "D", "6h", "h", "MS", "10min")
    start = pick(rng, "1850-01-01", "2027-02-27")
    edges = xr.date_range(start, periods=sizes["time"] + 1, freq=freq, calendar=calendar)
    edges = (
        edges.values.astype("M8[ns]")
        if isinstance(edges, pd.Index) and edges.dtype.kind == "M"
        else edges.values
    )
    dataset = xr.Dataset(coords={"time": edges[:-1]}, attrs={"seed": seed, "unit": "°C"})
    if pick(rng, True, False):
        dataset["time_bnds"] = ("time", "nv"), np.stack([edges[:-1], edges[1:]], 1)
        dataset.time.attrs["bounds"] = "time_bnds"
    if pick(rng, True, False):
        dataset.time.encoding = {
            "units": "minutes since 1850-01-01",
            "dtype": pick(rng, "f8", "i4"),
        }
    for index in range(4):
        dims = pick(rng, ("time",), ("time", "x"), ("x", "time", "comp"), ("x",), ())
        make = pick(rng, *KINDS)
        cells, encoding = make(rng, tuple(sizes[dim] for dim in dims))
        variable = xr.Variable(dims, cells, {"long_name": make.__name__}, encoding)
        dataset[name := f"{make.__name__}{index}"] = variable
        dataset = dataset.set_coords(name) if rng.random() < 0.2 else dataset
    return dataset


def through_netcdf(dataset, path):
    with warnings.catch_warnings(action="ignore"):
        dataset.compute().to_netcdf(path)
        return xr.load_dataset(path)


def at_once(dataset, url, path):
    upwell.to_upwell(dataset, url)


def delayed(dataset, url, path):
    upwell.to_upwell(dataset, url, compute=False).compute()


def step_by_step(dataset, url, path):
    for step in range(dataset.sizes["time"]):
        upwell.to_upwell(dataset.isel(time=[step]), url, append_dim="time")


def file_by_file(dataset, url, path):
    for step in range(dataset.sizes["time"]):
        one = through_netcdf(dataset.isel(time=[step]), path / f"{step}.nc")
        upwell.to_upwell(one, url, append_dim="time")


def from_no_steps(dataset, url, path):
    empty = dataset.isel(time=slice(0, 0)).copy()
    for name in empty.variables.keys() & {"time", "time_bnds"}:  # No date shows the calendar.
        calendar = dataset.time.dt.calendar
        empty[name].encoding = {"units": "seconds since 1850-01-01", "calendar": calendar}
    upwell.to_upwell(empty, url)
    upwell.to_upwell(dataset, url, append_dim="time")


def by_regions(dataset, url, path):
    frame = dataset.copy()
    for name, variable in dataset.variables.items():
        if "time" in variable.dims and name != "time":
            frame[name] = variable.chunk()
    fixed = [name for name, variable in dataset.variables.items() if "time" not in variable.dims]
    upwell.to_upwell(
        frame.assign({name: dataset.variables[name].compute() for name in fixed}),
        url,
        compute=False,
    )
    empty = xr.load_dataset(url)
    for name, variable in dataset.variables.items():
        can_say_so = variable.dtype.kind in "fMm" or name == "time_bnds"
        if can_say_so and "time" in variable.dims and name != "time":
            assert empty[name].isnull().all(), name
    upwell.to_upwell(dataset.isel(time=slice(1, None)), url, region={"time": "auto"})
    upwell.to_upwell(dataset.isel(time=[0]), url, region={"time": slice(0, 1)}, atomic=False)


def variable_by_variable(dataset, url, path):
    for name in dataset.variables:
        upwell.to_upwell(dataset[[name]].assign_attrs(dataset.attrs), url, mode="a")


def copied(dataset, url, path):
    through_netcdf(dataset, path / "first.nc")
    upwell.to_upwell(xr.open_dataset(path / "first.nc"), url)
    upwell.to_upwell(xr.open_dataset(url, chunks={}), url, mode="w", compute=False).compute()


ROUTES = [
    at_once,
    delayed,
    step_by_step,
    file_by_file,
    from_no_steps,
    by_regions,
    variable_by_variable,
    copied,
]


def assert_same(result, wanted):
    xr.testing.assert_identical(result, wanted)
    for name, variable in wanted.variables.items():
        if variable.dtype.kind in "biuf" and variable.size:
            assert result[name].dtype == variable.dtype, name


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("seed", SEEDS)
def test_every_route_gives_what_netcdf_gives(url, tmp_path, route, seed):
    dataset = generate(seed * len(ROUTES) + ROUTES.index(route))
    wanted = through_netcdf(dataset, tmp_path / "wanted.nc")
    route(dataset.chunk(time=2) if seed % 2 else dataset, url, tmp_path)
    assert_same(xr.load_dataset(url, chunks={} if seed % 3 else None), wanted)
