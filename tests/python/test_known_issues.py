"""Each test asserts the right behaviour where one of the README's known issues breaks it."""

import contextlib

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_history_reach import add_user, outside  # noqa: F401
from test_public import _running, get, server, shown, site, store  # noqa: F401
from test_public_steps import chunk_at, run  # noqa: F401

import upwell

# ruff: noqa: F811

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_ticket_is_compared_with_first_labels_that_are_stored_meanwhile(store, name):
    grid = store.create_group(name)
    lat = grid.create_array("lat", 3, "f8", dims="lat")
    sst = grid.create_array("sst", 3, "f8", dims="lat")
    with store.prepare() as part:
        part.write(sst, np.s_[:], xr.DataArray([1.0, 2, 3], {"lat": [10.0, 20, 30]}))
    with contextlib.suppress(ValueError, upwell.errors.ShapeChanged):
        lat[:] = [30, 20, 10]
        with store.transaction() as change:
            change.add_tickets([part.ticket])
    stored = xr.load_dataset(grid).sst
    assert stored.isnull().all() or stored.sel(lat=10).item() == 1


def test_an_upsert_knows_float32_days_that_lie_months_from_their_epoch(url, tmp_path):
    times = pd.date_range("2027-10-01", periods=24, freq="h")
    data = xr.Dataset({"sst": ("time", np.ones(24))}, {"time": times})
    for epoch in ("2027-01-01", "2027-10-01"):
        encoding = {"time": {"units": f"days since {epoch}", "dtype": "float32"}}
        data.to_netcdf(path := tmp_path / f"{epoch}.nc", encoding=encoding)
        upwell.to_upwell(xr.load_dataset(path), url, upsert="time")
    assert xr.load_dataset(url).sizes["time"] == 24


def test_a_snapshots_view_is_exported_whole_or_not_at_all(store, name, outside, add_user, tmp_path):
    store.create_group(name).set_cycles("%Y-%m-%d")
    for day in (5, 6):
        data = xr.Dataset({"sst": ("time", [1.0 * day])}, {"time": [pd.Timestamp(2027, 1, day)]})
        upwell.to_upwell(data, store.url(f"{name}/2027-01-0{day}"))
    store[name].snapshot(name)
    user = add_user(f"--read={name}")
    store.rename(f"{name}/2027-01-05", outside)
    issued = user.open(name, snapshot=name)
    with contextlib.suppress(upwell.PermissionDenied):
        upwell.export_files(issued, tmp_path / "best.nc", view="best")
        assert xr.load_dataset(tmp_path / "best.nc").sst.values.tolist() == [5, 6]


def test_unwritten_cells_are_missing_where_packing_uses_the_spare_count(store, name, url):
    packing = {"scale_factor": 0.5, "add_offset": 280.0}
    data = xr.Dataset({"sst": ("time", np.int16([-32768, 2]), packing)}, {"time": [0, 1]})
    upwell.to_upwell(data, url)
    store[name].resize(time={"time": [2]})
    assert np.isnan(xr.load_dataset(url).sst.values[2])


@pytest.mark.filterwarnings("ignore:Object at .upwell-mirror")
def test_a_mirrors_gap_is_masked_beside_large_integers(store, name, tmp_path):
    group = store.create_group(name)
    group.create_array("id", 0, "i8", dims="time", chunks=1)
    group.append({"id": [1, 2**60 + 1]})
    group.drop(time=0)
    upwell.mirror_files(group, tmp_path / "copy")
    cells = xr.load_dataset(tmp_path / "copy", engine="zarr").id.values
    assert int(cells[1]) == 2**60 + 1
    assert pd.isna(cells[0])


def test_the_public_sees_no_unpublished_step_along_a_dimension_of_any_name(store, get, shown):
    inner = store.create_group(f"{shown}/inner")
    inner.create_array("zeta", (2, 4), "f4", dims=("n", "x"), chunks=(1, 4))[0, :2] = 7
    reply = get(f"/zarr/{shown}/inner/zeta/c/0/0")
    assert not reply.ok or 7 not in np.frombuffer(reply.content, "<f4")


def test_a_public_read_of_a_step_that_is_then_overwritten_ends_no_address(run, server, get, shown):
    chunk_at(get, f"/zarr/{shown}")
    run["sst"][1] = 9
    assert server.get(f"/zarr/{shown}/sst/c/0/0/0")[0] == 200
