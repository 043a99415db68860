"""Cells keep their values and their validity while packings change."""

from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np
import pytest
import xarray as xr
from arrays.test_reduce_weights import seen_during

import upwell


def test_a_reduction_notices_a_packing_that_was_put_back(store, name):
    array = store.create_array(name, (2000, 2), "i2", chunks=(1, 2), attrs={"_FillValue": -1})

    def recode(turn):
        with store.transaction() as change:
            change.set_attrs(array, {"add_offset": turn % 2})
            change.write(array, 0, 10 - turn % 2)

    def means():
        return max(abs(mean - 10) for mean in pool.map(array.reduce, ["mean"] * 8))

    with ThreadPoolExecutor(8) as pool:
        assert seen_during(recode, means) == {0}


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("how", ["append_dim", "upsert", "region"])
def test_a_valid_range_grows_with_the_files(store, name, url, tmp_path, is_packed, how):
    for day, (low, high) in enumerate([(0.0, 10.0), (5.0, 20.0), (-4.0, 3.0)]):
        limits = np.int16([-100, 100]) if is_packed else np.array([low, high])
        sst = ("time", "x"), [[low, high]], {"valid_range": limits}
        packing = {"scale_factor": (high - low) / 200, "add_offset": (high + low) / 2}
        encoding = {"sst": packing | {"dtype": "i2", "_FillValue": -999}} if is_packed else {}
        path = tmp_path / f"{day}.nc"
        xr.Dataset({"sst": sst}, {"time": [day]}).to_netcdf(path, encoding=encoding)
        options = {"append_dim" if how == "region" else how: "time"}
        if how == "region" and day:
            store[name].resize(time={"time": [day]})
            options = {"region": "auto"}
        upwell.to_upwell(xr.load_dataset(path), url, **options)
        store[name].publish(day)
    upwell.export_files(store[name], tmp_path / "all.nc")
    with netCDF4.Dataset(tmp_path / "all.nc") as file:
        np.testing.assert_allclose(file["sst"][:].filled(np.nan), [[0, 10], [5, 20], [-4, 3]])
        np.testing.assert_allclose(file["sst"].valid_range, [-4, 20])


@pytest.mark.parametrize(
    "options", [{"upsert": "time"}, {"region": "auto"}, {"region": "auto", "atomic": False}]
)
def test_the_range_of_counts_grows_under_dask(store, name, url, options):
    def counts(most):
        attrs = {"scale_factor": 0.5, "valid_range": np.int16([0, most])}
        return xr.Dataset({"sst": ("time", np.int16([most] * 4), attrs)}, {"time": range(4)})

    upwell.to_upwell(counts(5), url)
    upwell.to_upwell(counts(9).chunk(1), url, **options)
    sst = store[name]["sst"]
    assert (sst[:].tolist(), sst.attrs["valid_range"].tolist()) == ([9] * 4, [0, 9])
