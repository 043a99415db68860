"""Durations of 1.5 s and 0.25 s are stored in float32 seconds as 1,500 s and 250 s, in silence.

The encoding is that of their file, so nothing has to be asked for. xarray's netCDF files keep them.
Breaks D12. Cause: _xarray/coding.py, `_counted`, checks its counts by decoding them, and xarray's
decoder multiplies that very array in place. `control` has whole seconds.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def shows_bug():
    with cluster() as (c, folder):
        periods = np.array([2000, 1000] if CONTROL else [1500, 250], "m8[ms]").astype("m8[ns]")
        encoding = {"period": {"units": "seconds", "dtype": "float32"}}
        xr.Dataset({"period": ("x", periods)}).to_netcdf(folder / "waves.nc", encoding=encoding)
        waves = xr.load_dataset(folder / "waves.nc")
        assert (waves.period.values == periods).all()
        if is_refused(upwell.to_upwell, waves, c.url("d")):
            return False
        print("stored", c["d/period"][:], c["d/period"].attrs["units"])
        return (xr.open_dataset(c.url("d")).period.values != periods).any()


main(shows_bug)
