"""One append of many steps after a restart under a window leaves times twice, and out of order.

A run has hours 0, 6, ... 114 and `retain(6)`. It restarts at step 4, and appends the daily hours 36
to 492 in one call. The times are then 0, ... 60, 66, 36, 60, 84, ... for good, and xarray refuses
slices of dates on the whole dataset. Release 0.5.0 leaves them in order.

Promise: docs/cycles.md, "If passing over withdrawn steps would leave the times out of order, the
append takes the first of them instead".
Cause: `PlaceAmongExpired` in src/api/append.cpp returns `stop - expired`, and does not look at the
labels that it passes over.
With `control`, the same steps are appended one at a time.
"""

import lib
import numpy as np
import xarray as xr


def shows_bug(cluster, _):
    run = lib.new_run(cluster, "run")
    run.retain(6)
    lib.add(run, range(0, 120, 6))
    run.unpublish(4)
    hours = np.arange(36, 500, 24)
    if lib.CONTROL:
        lib.add(run, hours)
    else:
        run.append({"time": hours, "sst": np.repeat(hours[:, None], 4, axis=1)})
    times = run["time"][:].tolist()
    print("times:", times)
    try:
        print(xr.open_dataset(run).sst.sel(time=slice("2027-01-19", "2027-01-21")).values[:, 0])
    except KeyError as error:
        print("KeyError:", error)
    return times != sorted(set(times))


lib.main(shows_bug)
