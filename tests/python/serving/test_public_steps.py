"""A caller without a token sees no unpublished step, and its reads end nobody's address."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from serving.test_public import _running, get, server, shown, site, store, table, world  # noqa: F401

import upwell

# ruff: noqa: F811


@pytest.fixture
def run(store, shown):
    """It has room for four steps in one chunk, and has written three and published two."""
    run = store.create_group(shown)
    days = {"units": "days since 2027-01-01"}
    run.create_array("time", 4, "i4", dims="time", attrs=days)[:] = range(4)
    for dim in ("lat", "lon"):
        run.create_array(dim, 2, "f4", dims=dim)[:] = [0, 10]
    sst = run.create_array("sst", (4, 2, 2), "f4", dims=("time", "lat", "lon"), chunks=(4, 2, 2))
    sst[:3] = np.float32([1, 2, 3])[:, None, None]
    for step in range(2):
        run.publish(step)
    return run


def chunk_at(get, address):
    reply = get(f"{address}/sst/c/0/0/0")
    return np.frombuffer(reply.content, "<f4")[::4] if reply.ok else reply.status_code


def test_no_protocol_shows_the_public_an_unpublished_step(run, server, get, shown):
    assert zarr.open(f"{server.url}/zarr/{shown}", mode="r", zarr_format=3)["sst"].shape[0] == 2
    assert_array_equal(chunk_at(get, f"/zarr/{shown}"), [1, 2, np.nan, np.nan])
    with netCDF4.Dataset(f"{server.url}/dap/{shown}") as file:
        assert file["sst"][:, 0, 0].tolist() == [1, 2]
    assert get(f"/dap/{shown}.dods?sst[2]").status_code == 400
    assert table(get(f"/edr/{shown}/position?coords=POINT(0 0)&f=csv")).sst.tolist() == [1, 2]
    tile = f"/tiles/{shown}/WebMercatorQuad/0/0/0?variables=sst&time=2027-01-03"
    assert (get(tile).status_code, server.get(tile)[0]) == (400, 200)
    assert_array_equal(server.zarr(f"/zarr/{shown}")["sst"][:3, 0, 0], [1, 2, 3])


def test_the_public_gets_no_view_of_a_moment_or_of_a_users_snapshot(store, get, shown):
    forecast = store.create_group(shown)
    forecast.set_cycles("%Y-%m-%d")
    for day in ("2027-01-01", "2027-01-02"):
        upwell.to_upwell(world(day), store.url(f"{shown}/{day}"))
    with forecast.snapshot() as frozen:
        store.delete(f"{shown}/2027-01-02")
        for name in (frozen._session.snapshot.info.name, forecast.history()[0]._name):
            assert get(f"/snapshots/{name}/best/edr/{shown}").status_code == 410, name


@pytest.mark.parametrize("prefix", ["", "/published"])
def test_the_public_cannot_end_an_address_by_reading_ahead(run, server, get, shown, prefix):
    dims = ("time", "lat", "lon")
    late = run.create_array("late", (4, 2, 2), "f4", dims=dims, chunks=(1, 2, 2))
    mask = run.create_array("mask", (2, 2), "f4", dims=dims[1:])
    paths = [f"/zarr/{shown}/{key}" for key in ("zarr.json", "sst/c/0/0/0", "mask/c/0/0")]
    paths += [f"/zarr/{shown}/late/c/{step}/0/0" for step in range(4)]
    paths += [f"/dap/{shown}.dods?{own}" for own in ("", "sst", "sst[3]", "late", "mask")]
    for array, step in ((run["sst"], 2), (run["sst"], 3), (late, 1), (late, 1), (mask, ...)):
        assert all(get(prefix + path).status_code in (200, 400) for path in paths)
        array[step] = 7
    for step in (2, 3):
        run.publish(step)
    assert server.zarr(f"{prefix}/zarr/{shown}")["sst"][:, 0, 0].tolist() == [1, 2, 7, 7]
    assert get(f"{prefix}/zarr/{shown}/mask/c/0/0").ok


def test_an_open_client_gets_no_fill_for_steps_that_were_withdrawn(run, get, shown):
    assert get(f"/zarr/{shown}/zarr.json").ok
    run.unpublish(1)
    assert chunk_at(get, f"/zarr/{shown}") == 410
    address = get(f"/current/zarr/{shown}").text.strip()
    run["sst"][1] = 9
    assert_array_equal(chunk_at(get, address), [1, np.nan, np.nan, np.nan])
    run.publish(1)
    assert_array_equal(chunk_at(get, address), [1, 9, np.nan, np.nan])


def test_datasets_at_rest_are_public_whole(store, server, shown, tmp_path):
    data = world().assign(mask=lambda own: own.sst[0].drop_vars("time"), crs=0)
    data.to_netcdf(path := tmp_path / "whole.nc")
    upwell.import_files(path, store, f"{shown}/imported")
    upwell.attach_files(path, store, f"{shown}/attached")
    upwell.to_upwell(data.drop_vars("sst").assign(first=data.sst), store.url(f"{shown}/added"))
    upwell.to_upwell(data[["sst"]], store.url(f"{shown}/added"), mode="a")
    upwell.to_upwell(data[["mask"]], store.url(f"{shown}/timeless"))
    upwell.to_upwell(data[["mask"]].rename(mask="more"), store.url(f"{shown}/timeless"), mode="a")
    store.create_array(f"{shown}/timeless/plain", (18, 36), "f4", dims=("lat", "lon"))[:] = 1
    for own in ("imported", "attached", "added", "timeless"):
        for engine, kind, options in [("zarr", "zarr", {"zarr_format": 3}), ("netcdf4", "dap", {})]:
            url = f"{server.url}/{kind}/{shown}/{own}"
            with xr.open_dataset(url, engine=engine, **options) as got:
                xr.testing.assert_equal(got, xr.open_dataset(store[f"{shown}/{own}"]))


def test_netcdf_is_asked_for_its_token_where_that_would_help(store, server, shown):
    store.create_array("centre/gauge", 2, "i4", dims="gauge")[:] = [7, 8]
    store.create_array(f"{shown}/below/v", 2, "f4", dims="gauge")[:] = 1
    store.create_array(f"{shown}/large", (5000, 1000), "f4", dims=("y", "x"))[:] = 1
    store[shown].snapshot(issued := shown.replace("/", "-"))
    with server.netcdf(f"/dap/{shown}/below") as file:
        assert file["gauge"][:].tolist() == [7, 8]
    store.create_array(f"{shown}/unpublished/v", 2, "f4", dims="time")[:] = 1
    with server.netcdf(f"/dap/{shown}/unpublished") as file:
        assert file["v"][:].tolist() == [1, 1]
    for prefix in ("", f"/snapshots/{issued}"):
        with server.netcdf(f"{prefix}/dap/{shown}") as file:
            assert (file["large"][:] == 1).all()


def test_a_late_variable_shows_up_to_its_newest_published_step(store, server, get, shown):
    store.create_group(shown).set_cycles("%Y-%m-%d")
    upwell.to_upwell(data := world("2027-01-01"), store.url(cycle := f"{shown}/2027-01-01"))
    late = store[cycle].create_array("risk", data.sst.shape, "f4", dims=data.sst.dims)
    late[:] = 7
    late[0] = 5
    late.publish(0)
    for address in (f"/edr/{cycle}", f"/edr/{shown}", f"/cube/edr/{shown}"):
        path = f"{address}/position?coords=POINT(0+0)&f=csv"
        assert {*table(get(path)).risk.dropna()} == {5}, address
        assert b",7.0\n" in server.get(f"{path}&parameter-name=risk")[1]
    tile = f"/tiles/{cycle}/WebMercatorQuad/0/0/0?variables=risk&colorscalerange=0,9"
    assert get(tile).content == get(f"{tile}&time=2027-01-01T00").content
    view = get(f"/current/best/zarr/{shown}").text.strip()
    risk = zarr.open(server.url + view, mode="r", zarr_format=3)["risk"][:]
    assert (risk[0] == 5).all() and np.isnan(risk[1:]).all()
