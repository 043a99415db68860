"""`to_upwell` rounds integers in silence, if their array has a `scale_factor`.

Breaks D12: "Only floats are rounded". Cause: _xarray/coding.py, `_counted`, makes floats of them
and allows a step's error. `control` gives integers that the packing holds.
"""

import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        encoding = {"n": {"dtype": "int16", "scale_factor": 10.0}}
        upwell.to_upwell(xr.Dataset({"n": ("time", [10])}), c.url("d"), encoding=encoding)
        counts = [20, 1230] if CONTROL else [4, 1234]
        data = xr.Dataset({"n": ("time", counts)})
        if is_refused(upwell.to_upwell, data, c.url("d"), append_dim="time"):
            return False
        print(counts, "read as", read := xr.open_dataset(c.url("d")).n.values[1:].tolist())
        return read != counts


main(shows_bug)
