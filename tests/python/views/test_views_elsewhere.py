"""Views of a forecast in files, over HTTP, and for users with few rights."""

import subprocess

import numpy as np
import pytest
import xarray as xr
from forecasts import add_cycle, add_steps, day, new_forecast, new_run
from served import COMMAND, Server
from served_cluster import _running, server, store  # noqa: F401
from xarray.testing import assert_equal, assert_identical

import upwell

# ruff: noqa: F811


@pytest.fixture
def forecast(store, name):
    """Its last cycle is still running, and each packs a static field in its own way."""
    forecast = new_forecast(store, f"{name}/fc")
    add_steps(new_run(forecast, f"{day(2)}/m0", 2), 2, 0, [0])
    for cycle in range(2):
        attrs = {"scale_factor": 0.5 + cycle, "_FillValue": -1}
        forecast.create_array(f"{day(cycle)}/depth", 2, "i2", dims="y", attrs=attrs)[0] = 4
    return forecast


def command(store, *words):
    subprocess.run([COMMAND[0], *words, "--cluster", store.address], check=True)


@pytest.mark.parametrize("suffix", ["zarr", "nc"])
@pytest.mark.parametrize(("view", "dim"), [("cube", "init"), ("best", "time")])
def test_an_export_equals_the_view(forecast, tmp_path, view, dim, suffix):
    wanted, cut = xr.load_dataset(forecast, view=view), {dim: slice(day(1), day(1))}
    upwell.export_files(forecast, whole := tmp_path / f"whole.{suffix}", view=view)
    upwell.export_files(forecast, part := tmp_path / f"part.{suffix}", view=view, select=cut)
    assert_identical(xr.load_dataset(whole), wanted)
    assert_identical(xr.load_dataset(part), wanted.sel(cut))


def test_the_command_exports_a_view(store, forecast, tmp_path):
    command(store, "export", forecast.name, tmp_path / "a.nc", "--view=cube", "--select=lead=1:3")
    wanted = xr.load_dataset(forecast, view="cube").isel(lead=slice(1, 3))
    assert_identical(xr.load_dataset(tmp_path / "a.nc"), wanted)


@pytest.mark.parametrize("view", ["cube", "best"])
def test_a_served_view_keeps_its_version_while_the_model_runs(server, forecast, view):
    wanted = xr.load_dataset(forecast, view=view)
    zarr, dap = (server.current(f"/{view}/{kind}/{forecast.name}") for kind in ("zarr", "dap"))
    forecast.retain_cycles(1)
    add_cycle(forecast, 3)
    for version in (2, 3):
        assert_equal(xr.open_zarr(server.store(zarr), zarr_format=version).load(), wanted)
    with xr.open_dataset(server.with_password(dap), engine="netcdf4") as got:
        assert_equal(got, wanted)
    newer = server.store(server.current(f"/{view}/zarr/{forecast.name}"))
    assert_equal(xr.open_zarr(newer, zarr_format=3).load(), xr.load_dataset(forecast, view=view))
    assert b"sst/0.0.0.0" in server.get(server.current(f"/{view}/gdal/{forecast.name}.json"))[1]


def test_a_view_is_served_only_from_a_snapshot(store, server, forecast, name):
    status, body = server.get(f"/cube/zarr/{forecast.name}/zarr.json")
    assert status == 400 and b"/current/cube/zarr/NAME" in body
    forecast.snapshot(name)
    path = f"/snapshots/{name}/cube/zarr/{forecast.name}"
    assert server.zarr(path)["sst"].shape == (3, 2, 4, 2, 3)
    store.delete_snapshot(name)
    keys = [f"{path}/{key}" for key in ("zarr.json", "y/c/0", "sst/c/0/0/0/0/0")]
    assert [server.get(key)[0] for key in keys] == [410] * 3
    add_cycle(forecast, 3)
    forecast.snapshot(name)
    assert [server.get(key)[0] for key in keys] == [410] * 3
    assert server.zarr(server.current(path))["sst"].shape[0] == 4
    store.delete_snapshot(name)


def test_a_user_sees_only_the_parts_that_it_may_read(store, server, forecast, name, tmp_path):
    cycle, folder = f"{forecast.name}/{day(1)}", tmp_path / "user"
    command(store, "user", "add", name, "--out", folder, f"--read={cycle}")
    user = upwell.connect(store.address, credentials=folder)
    caller = Server(server.url, (folder / "token").read_text().strip())
    wanted = xr.load_dataset(store[cycle], view="cube")
    own = xr.open_dataset(user[cycle], view="cube", cache=False)
    assert_identical(own.compute(), wanted)
    with pytest.raises(upwell.InvalidArgument, match="right to read all of it"):
        xr.open_dataset(store.url(forecast.name), view="cube", credentials=folder)
    address, others = (
        caller.current(f"/cube/zarr/{cycle}"),
        server.current(f"/cube/zarr/{forecast.name}"),
    )
    np.testing.assert_array_equal(caller.zarr(address)["sst"], wanted.sst)
    assert server.get(f"{others}/zarr.json")[0] == 200
    assert b"right to read all of it" in caller.get(f"{others}/zarr.json")[1]
    command(store, "user", "revoke", name)
    assert caller.get(f"{address}/y/c/0")[0] in (401, 403)
    with pytest.raises(upwell.PermissionDenied):
        own.sst.load()
