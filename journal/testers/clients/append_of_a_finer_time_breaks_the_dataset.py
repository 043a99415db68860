"""A time with seconds is appended to whole hours. It is stored wrongly, and nothing opens again.

The append succeeds, with its count of seconds as a count of hours, 450,000 years on. After that
`xr.open_dataset` raises for every reader. It takes datetime64[s] or [ms], and happens with
several of the usual epochs. Breaks D11 and D12. Cause: _xarray/coding.py, `_counted`, ignores that
xarray chose finer units, and its `abs(back - values) <= error` overflows in microseconds. `control`
gives nanoseconds, which are refused as they should be.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell

LATE = "2027-01-06T12:30:15"


def step(date):
    dates = np.array([date], "M8[ns]" if CONTROL else "M8[s]")
    return xr.Dataset({"sst": ("time", [1.0])}, {"time": dates})


def shows_bug():
    wrong = False
    with cluster() as (c, _):
        for units, dtype in [("hours since 1900-01-01", "i8"), ("days since 1950-01-01", "i4")]:
            url, encoding = c.url(dtype), {"time": {"units": units, "dtype": dtype}}
            upwell.to_upwell(step("2027-01-06"), url, encoding=encoding)
            if is_refused(upwell.to_upwell, step(LATE), url, append_dim="time"):
                continue
            print("stored", c[dtype]["time"][:], units)
            try:
                wrong |= xr.open_dataset(url).time.values[1] != np.datetime64(LATE)
            except ValueError as error:
                print("it no longer opens:", str(error)[:60])
                wrong = True
    return wrong


main(shows_bug)
