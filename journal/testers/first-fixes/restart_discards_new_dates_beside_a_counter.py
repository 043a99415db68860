"""A restart under a window still discards new dates, if the dimension's coordinate is a counter.

`time` numbers the records, and the coordinate `valid_time` has their dates. The run has ten days of
6-hourly steps and `retain(6)`. It restarts after one day with daily output, and runs to day 20. All
19 appends are acknowledged, and none is stored, though days 10 to 19 had never been there.

Promises: B1, B4, C8 and C22; docs/cycles.md, "If that holds no dates, the coordinates along it that
do count too".
Cause: `CountExpiredTimes` in src/api/append.cpp looks only at `coordinate_`, for which
`DatesBetter` prefers the index. The record numbers have expired, so the steps count as expired.
With `control`, the run has no counter.
"""

import lib
import numpy as np
import xarray as xr

import upwell


def record(number, hour):
    date = np.datetime64("2027-01-01", "ns") + np.timedelta64(hour, "h")
    coords = {"valid_time": ("time", [date])} | ({} if lib.CONTROL else {"time": [number]})
    step = xr.Dataset({"sst": (("time", "x"), np.full((1, 4), float(hour)))}, coords)
    step.valid_time.encoding["units"] = "hours since 2027-01-01"
    return step


def shows_bug(cluster, _):
    upwell.to_upwell(record(0, 0), cluster.url("run"))
    run = cluster["run"]
    run.retain(6)
    for number in range(1, 40):
        upwell.to_upwell(record(number, 6 * number), run, append_dim="time")
    run.unpublish(4)
    saved = []
    for number, hour in enumerate(range(33, 480, 24), 4):
        try:
            upwell.to_upwell(record(number, hour), run, append_dim="time")
            saved.append(hour)
        except (upwell.Dropped, upwell.InvalidArgument) as error:
            print("refused:", error)
    kept = xr.open_dataset(run, published=True).sst.values[:, 0].tolist()
    print("the last acknowledged hours:", saved[-6:], "readable:", kept)
    return not {hour for hour in saved[-6:] if hour >= 240} <= set(kept)


lib.main(shows_bug)
