"""A packed file is appended with `to_upwell`. In the export, netCDF4 masks every value.

The first append stores unpacked floats, as documented, but keeps `valid_range`, which counts packed
cells. NCEP's reanalysis is packed so. `mode="a"` likewise converts raw cells to the stored packing,
and stores their own `valid_range`. Breaks D12 and D13. Cause: _xarray/encoding.py, `_unpacked`, and
creating.py, `add`; only imports convert limits (_files/packing.py). `control` writes, not appends.
"""

import subprocess

import netCDF4
import numpy as np
import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    with cluster() as (c, folder):
        attrs = {"scale_factor": 1.0, "add_offset": 1e5, "valid_range": np.int16([-32765, 32765])}
        cells = (("time", "x"), np.int16([[1325, -100]]), attrs | {"_FillValue": np.int16(32766)})
        xr.Dataset({"slp": cells}, {"time": [0]}).to_netcdf(folder / "in.nc")
        data = xr.open_dataset(folder / "in.nc")
        upwell.to_upwell(data, c.url("d"), append_dim=None if CONTROL else "time")
        subprocess.run(["upwell", "export", "d", folder / "out.nc"], check=True)
        before, after = (
            netCDF4.Dataset(folder / n)["slp"][:].tolist() for n in ("in.nc", "out.nc")
        )
        print(before, "became", after)
        return before != after


main(shows_bug)
