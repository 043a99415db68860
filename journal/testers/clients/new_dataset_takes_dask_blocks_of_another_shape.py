"""A `map_blocks` that changes its blocks' length makes a new dataset with holes, in silence.

xarray's own `compute` raises, and so do appends and regions. Breaks D6 and D12. Cause:
_xarray/storing.py, `Window.__setitem__`, lacks `check_block`. `control` keeps the length.
"""

import dask.array as da
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        cells = da.ones(8, chunks=4).map_blocks(lambda b: b if CONTROL else b[1:], dtype=float)
        if is_refused(upwell.to_upwell, xr.Dataset({"v": ("x", cells)}), c.url("d")):
            return False
        print(c["d/v"][:])
        return (c["d/v"][:] != 1).any()


main(shows_bug)
