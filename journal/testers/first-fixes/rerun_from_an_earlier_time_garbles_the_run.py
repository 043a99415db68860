"""A rerun with finer output keeps only every second step, and its times are out of order for good.

A run has output at hours 6, 12, ... 120 and `retain(6)`. It is run again from the start with output
at hours 3, 6, 9, ... At hour 60 the window holds 27, 33, ... 57. The acknowledged hours 48, 54 and
60 are gone while older ones stay. The times read 6, ... 84, 3, 9, ..., so xarray refuses slices of
dates on the whole dataset from then on. Release 0.5.0 keeps 45, 48, ... 60, with all times in
order.

Promises: C8 and B1 (C22's wording excuses the lost steps); docs/cycles.md, "If passing over
withdrawn steps would leave the times out of order, the append takes the first of them instead".
Cause: `PlaceAmongExpired` in src/api/append.cpp sends any time outside the expired period past the
expired steps, even one before that period. `Place` then sends every second time back to its old
step.
With `control`, the rerun's first output is at hour 6.
"""

import lib
import xarray as xr


def shows_bug(cluster, _):
    run = lib.new_run(cluster, "run")
    run.retain(6)
    lib.add(run, range(6, 126, 6))
    run.unpublish(0)
    hours = list(range(6 if lib.CONTROL else 3, 61, 3))
    lib.add(run, hours)
    times = run["time"][:].tolist()
    kept = xr.open_dataset(run, published=True).sst.values[:, 0].tolist()
    print("times:", times, "\nthe last acknowledged:", hours[-6:], "readable:", kept)
    return times != sorted(times) or not set(hours[-5:]) <= set(kept)


lib.main(shows_bug)
