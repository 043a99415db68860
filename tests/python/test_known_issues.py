"""Each test asserts the right behaviour where one of the README's known issues breaks it."""

import numpy as np
import pytest
import xarray as xr
from test_public import _running, get, server, shown, site, store  # noqa: F401
from test_public_steps import chunk_at, run  # noqa: F401

import upwell

# ruff: noqa: F811

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_public_read_of_a_step_that_is_then_overwritten_ends_no_address(run, server, get, shown):
    chunk_at(get, f"/zarr/{shown}")
    run["sst"][1] = 9
    assert server.get(f"/zarr/{shown}/sst/c/0/0/0")[0] == 200


def test_an_address_outlasts_an_append_that_unpacks_a_variable(store, server, shown, tmp_path):
    for day, scale in enumerate([0.001, 0.0013]):
        attrs = {"scale_factor": scale, "_FillValue": np.int16(-9)}
        time = "time", [day], {"units": "days since 2027-01-01"}
        data = xr.Dataset({"sst": ("time", np.int16([77]), attrs)}, {"time": time})
        data.to_netcdf(tmp_path / f"{day}.nc")
        upwell.import_files(tmp_path / f"{day}.nc", store, shown, append=True, workers=1)
    assert server.get(f"/dap/{shown}.dds")[0] == 200
