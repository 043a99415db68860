"""Files whose codings change from day to day give xarray's values, by each way in."""

import contextlib

import netCDF4
import numpy as np
import pytest
import xarray as xr
from routes.drawing import write_netcdf

import upwell
from upwell._serving.unpacking import Unpacked

pytestmark = pytest.mark.filterwarnings("ignore")
CHOICES = {
    "type": ["i1", "u1", "i2", "i2", "u2", "i4", "f4", "f4", "f8"],
    "real": [np.float32, np.float64],
    "scale": [None, "shared", "own"],
    "offset": [0, 273.15],
    "marker": [None, "_FillValue", "missing_value", "default"],
    "limits": [None, "shared", "own", "narrow", "idle"],
}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    sources = [tmp_path_factory.getbasetemp()]
    with upwell.local_cluster(nodes=2, memory="128MiB", disk="1GiB", sources=sources) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def _own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def drawn(random, style):
    """One day's cells and attributes, and which cells are missing or outside their range."""
    dtype, real, attrs = np.dtype(style["type"]), style["real"], {}
    cells, missing = random.uniform(1, 100, (1, 6)).astype(dtype), np.zeros((1, 6), bool)
    if style["scale"]:
        scale = random.uniform(0.01, 2) if style["scale"] == "own" else 0.37
        attrs = {"scale_factor": real(scale), "add_offset": real(style["offset"])}
    if style["limits"] == "idle" and (dtype.kind == "f") != bool(attrs):
        attrs["valid_range"] = np.int16([40, 50]) if dtype.kind == "f" else np.float32([0, 1])
    elif style["limits"] not in (None, "idle"):
        most = {"shared": 110, "own": cells.max(), "narrow": 70}[style["limits"]]
        attrs["valid_range"], missing = np.array([0, most], dtype), cells > most
    if style["marker"] == "default" and dtype.itemsize > 1:
        cells[0, 0], missing[0, 0] = netCDF4.default_fillvals[dtype.str[1:]], True
    elif style["marker"] not in (None, "default"):
        cells[0, 0] = attrs[style["marker"]] = dtype.type(120)
        missing[0, 0] = True
    return cells, attrs, missing


def days(random, folder):
    """Each file, with its missing cells."""

    def pick(key):
        return CHOICES[key][random.integers(len(CHOICES[key]))]

    style = {key: pick(key) for key in CHOICES}
    for day in range(4):
        key = random.choice([*CHOICES])
        cells, attrs, missing = drawn(random, style := style | {key: pick(key)})
        own = {"time": ("time", [day], {"units": "days since 2027-01-01"})}
        own["v"] = "time x", cells, attrs
        yield write_netcdf(folder / f"{day}.nc", {"time": None, "x": 6}, own), missing


def check(group, files):
    """Gives xarray's values. A server has just the files' missing cells missing."""
    wanted = np.concatenate([xr.load_dataset(path).v.values.astype(float) for path, _ in files])
    missing, found = np.concatenate([own for _, own in files]), xr.load_dataset(group).v.values
    np.testing.assert_array_equal(found[~missing], wanted[~missing])
    served = Unpacked(group["v"]._native.refresh().spec).masked(group["v"][:])
    np.testing.assert_array_equal(served.mask, missing)
    return found


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("load", [upwell.import_files, upwell.attach_files])
def test_a_series_has_each_files_values_and_gaps(store, name, tmp_path, load, seed):
    files = [*days(np.random.default_rng(seed), tmp_path)]
    check(load([path for path, _ in files], store, name, workers=1), files)


@pytest.mark.parametrize("seed", range(24))
def test_no_append_changes_a_stored_cell(store, name, tmp_path, seed):
    files, before, gaps = [], np.empty((0, 6)), np.empty((0, 6), bool)
    for path, missing in days(np.random.default_rng([seed, 1]), tmp_path):
        try:
            upwell.import_files(path, store, name, append=True, workers=1)
            files.append((path, missing))
        except ValueError as error:
            assert "valid range" in str(error)
        after = check(store[name], files)
        np.testing.assert_array_equal(after[: len(before)][~gaps], before[~gaps])
        own = Unpacked(store[name]["v"]._native.refresh().spec).coding
        before, gaps = after, own.with_limits({}).missing(store[name]["v"][:])


@pytest.mark.parametrize(("cells", "is_taken"), [([5, 14], True), ([5, 9], False)])
def test_an_attached_range_widens_unless_it_would_unmask_a_cell(
    store, name, tmp_path, cells, is_taken
):
    def day(number, counts, most):
        attrs = {"scale_factor": 0.5, "_FillValue": np.int16(-9), "valid_max": np.int16(most)}
        own = {"time": ("time", [number], {"units": "days since 2027-01-01"})}
        own["v"] = "time x", np.int16([counts]), attrs
        path = write_netcdf(tmp_path / f"{number}.nc", {"time": None, "x": 2}, own)
        return path, np.array([counts]) > most

    files = [day(0, [1, 10], 10), day(1, [2, 12], 12), day(2, cells, 8)]
    with contextlib.nullcontext() if is_taken else pytest.raises(ValueError, match="valid range"):
        for path, _ in files:
            upwell.attach_files(path, store, name, append=True, workers=1)
    check(store[name], files[: 2 + is_taken])
    assert store[name]["v"].dtype == np.int16
    upwell.attach_files(files[0][0], store, name, replace=True, workers=1)
