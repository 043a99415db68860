"""The netCDF files that a reading process keeps open."""

import gc
import os
from pathlib import Path

import xarray as xr

from upwell._files import netcdf_source


def test_no_file_is_left_for_the_collector_to_close_in_another_thread(tmp_path):
    paths = [str(tmp_path / f"{number}.nc") for number in range(netcdf_source.MAX_OPEN_FILES + 5)]
    for path in paths:
        xr.Dataset({"v": ("x", [1])}).to_netcdf(path)
    gc.disable()
    try:
        for path in paths:
            netcdf_source._open_shared(path)
        held = {os.path.realpath(link) for link in Path("/proc/self/fd").iterdir()}
    finally:
        gc.enable()
        netcdf_source._open_shared.cache_clear()
    assert held & set(paths) == set(paths[5:])
