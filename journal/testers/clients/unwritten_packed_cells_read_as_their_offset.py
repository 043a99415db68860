"""Unwritten packed numbers read as their `add_offset`, such as a plausible 280 K.

That happens after a resize, if the first steps came from dask, and in a `compute=False` frame of
cells that were opened undecoded. Breaks D15. Cause: _xarray/encoding.py, `_describe`, adds a marker
only for decoded values in memory, or their frames. `control` gives such values.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        packing = {"scale_factor": 0.01, "add_offset": 280.0}
        data = xr.Dataset({"sst": ("time", [290.0, 291.0])}, {"time": [0, 1]})
        encoding = {"sst": {"dtype": "int16", **packing}}
        upwell.to_upwell(data if CONTROL else data.chunk(), c.url("d"), encoding=encoding)
        c["d"].resize(time={"time": [2]})
        raw = xr.Dataset({"sst": ("time", np.int16([0, 0]), packing)})
        frame, options = (data, {"encoding": encoding}) if CONTROL else (raw, {})
        upwell.to_upwell(frame.chunk(), c.url("frame"), compute=False, **options)
        cells = [float(xr.open_dataset(c.url(name)).sst[-1]) for name in ("d", "frame")]
        print("unwritten cells read as", cells)
        return not np.isnan(cells).all()


main(shows_bug)
