"""The server and views keep each cell's value as valid ranges widen, and round no integer."""

import numpy as np
import pytest
import xarray as xr
from serving.test_public import _running, get, server, shown, site, store  # noqa: F401

import upwell

# ruff: noqa: F811
KEYS = [
    "/zarr/{0}/sst/c/{1}/0",
    "/published/zarr/{0}/sst/c/{1}/0",
    "/dap/{0}.dods?sst[{1}][0:1]",
    "/published/dap/{0}.dods?sst[{1}][0:1]",
]


def append(url, day, cells, most):
    attrs = {"scale_factor": 0.5, "_FillValue": np.int16(-9), "valid_range": np.int16([0, most])}
    time = [np.datetime64("2027-01-01", "ns") + np.timedelta64(day, "D")]
    data = xr.Dataset({"sst": (("time", "x"), np.int16([cells]), attrs)}, {"time": time})
    upwell.to_upwell(data, url, append_dim="time", chunks={"time": 1})


def step_at(server, key, name, step):
    """Its cells, or else the status."""
    status, body = server.get(key.format(name, step))
    if status != 200:
        return status
    cells = np.frombuffer(body[-16:], ">f8" if "/dap/" in key else "<f8")
    return np.where(cells > 1e36, np.nan, cells).tolist()  # OPeNDAP has netCDF's default fill.


@pytest.mark.parametrize("key", KEYS)
def test_an_address_outlasts_appends_that_widen_a_packed_range(store, server, name, key):
    for day in range(3):
        append(store.url(name), day, [2 * day + 2, -999], 2 * day + 2)
        for step in range(day + 1):
            np.testing.assert_equal(step_at(server, key, name, step), [step + 1, np.nan])


@pytest.mark.parametrize("key", KEYS)
def test_an_address_never_unmasks_a_cell_that_it_has_served(store, server, name, key):
    append(store.url(name), 0, [2, 6], 2)
    for day in (1, 2):
        np.testing.assert_equal(step_at(server, key, name, 0), [1, np.nan])
        store[name]["sst"].attrs["valid_range"] = np.int16([0, 2 * day + 2])
    assert step_at(server, key, name, 0) == 410
    kind = key.partition("{")[0]
    at = server.current(kind + name).removesuffix(kind + name)
    assert step_at(server, at + key, name, 0) == [1, 3]


def test_an_address_ends_once_its_first_range_is_forgotten(store, server, name):
    append(store.url(name), 0, [2, 4], 2)
    np.testing.assert_equal(step_at(server, KEYS[0], name, 0), [1, np.nan])
    sst = store[name]["sst"]
    for most in range(4, 400):
        sst.attrs["valid_range"] = np.int16([0, most])
    assert step_at(server, KEYS[0], name, 0) == server.get(f"/dap/{name}.dds")[0] == 410


def test_a_view_refuses_only_the_cells_that_a_wider_range_unmasks(store, name):
    store.create_group(name).set_cycles("%Y-%m-%d")
    append(store.url(f"{name}/2027-01-01"), 0, [6, 6], 8)
    append(store.url(f"{name}/2027-01-02"), 1, [4, 6], 4)
    view = xr.open_dataset(store.url(name), view="best")
    store[name]["2027-01-02/sst"].attrs["valid_range"] = np.int16([0, 6])
    assert view.sst[:, 0].values.tolist() == [3, 2]
    with pytest.raises(upwell.Dropped, match="valid range"):
        view.sst.load()


@pytest.mark.parametrize("marks", [(-1, -1), (-1, -2), (None, -1)])
def test_a_series_keeps_large_integers(store, get, shown, marks):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    large = 2**60 + 1
    for day, mark in enumerate(marks, 1):
        times = np.array([f"2027-01-0{day}T00", f"2027-01-0{day}T06"], "M8[ns]")
        coords = {"time": times, "lat": [0.0, 1], "lon": [0.0, 1]}
        attrs = {"_FillValue": np.int64(mark)} if mark else {}
        ids = [*coords], np.full((2, 2, 2), mark or 5), attrs
        cycle = f"{shown}/2027-01-0{day}"
        upwell.to_upwell(xr.Dataset({"id": ids}, coords), store.url(cycle))
        store[cycle]["id"][0] = large

    def series(address):
        reply = get(f"{address}/position?coords=POINT(0 0)")
        assert reply.ok, reply.text
        return reply.json()["ranges"]["id"]["values"]

    assert series(f"/edr/{cycle}") == [large, None]
    for view in ("best", "cube"):
        assert series(f"/{view}/edr/{shown}") == [large, None if marks[0] else 5, large, None]
