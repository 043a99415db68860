"""A stream reads steps 0, 1 and 3. Step 2 is dropped, and the stream ends with `Dropped`.

Breaks R5 and C7. Cause: _indexing.py, `_cover`, widened the declared box to steps that nobody asked
for, and neither `Delivery.take` in _xarray/cells.py nor _streams.py plans again as a plain read
does. `control` drops step 5.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    failed = False
    with cluster() as (c, _):
        upwell.to_upwell(xr.Dataset({"v": ("time", np.ones(6))}), c.url("d"), chunks={"time": 6})
        samples = xr.open_dataset(c["d"]).upwell.stream([{"time": [0, 1, 3]}] * 2)
        streams = [samples, c["d/v"].stream([[0, 1, 3]] * 2)]
        c["d"].drop(time=5 if CONTROL else 2)
        for stream in streams:
            try:
                list(stream)
            except upwell.Dropped as error:
                print(error)
                failed = True
    return failed


main(shows_bug)
