"""A variable of dates has 1500 and 9999 between modern ones. With dask they read as other years.

Breaks D12 and R2. Cause: _xarray/dates.py announces datetime64[ns] by the first and last cell, and
`_LazyDates.dates` then gives a block of cftime's objects, which dask casts with no check.
`control` has only dates that nanoseconds can hold.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        years = ["2000", *(["1900", "2100"] if CONTROL else ["1500", "9999"]), "2001"]
        data = xr.Dataset({"until": ("time", np.array(years, "M8[s]"))})
        upwell.to_upwell(data, c.url("d"), chunks={"time": 1})
        try:
            dates = xr.open_dataset(c.url("d"), chunks={}).until.values
        except (ValueError, OverflowError) as error:
            print("refused:", error)
            return False
        print(years, "read as", read := [str(date)[:4] for date in dates])
        return read != years


main(shows_bug)
