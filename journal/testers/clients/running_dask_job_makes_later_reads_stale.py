"""On dask.distributed, a computation that starts after a write gives the cells from before it.

It takes another computation of the same opened variable that is still running, and so holds its
blocks. Breaks B4 and R2.
Cause: an opened variable's tasks keep their names (_xarray/hooks.py, `_named_apart`), and
_persisting.py renames them only for `persist`. `control` opens the dataset for each read.
"""

import time

import dask
import dask.array as da
import numpy as np
import xarray as xr
from distributed import Client, Event
from lib import CONTROL, cluster, main

import upwell


def slow_input():
    Event("go").wait(60)
    return np.float64(0)


def shows_bug():
    options = {"protocol": "tcp://", "host": "127.0.0.1", "dashboard_address": None}
    with (
        cluster() as (c, _),
        Client(processes=False, n_workers=1, threads_per_worker=3, silence_logs=50, **options) as d,
    ):
        upwell.to_upwell(xr.Dataset({"sst": ("time", np.zeros(4))}), c.url("d"), chunks={"time": 1})
        first, array = xr.open_dataset(c.url("d"), chunks={}), c["d/sst"]

        def sst():
            return (xr.open_dataset(c.url("d"), chunks={}) if CONTROL else first).sst

        slow = da.from_delayed(dask.delayed(slow_input)(), (), float)
        long_job = d.compute(((first.sst + slow) - first.sst.mean()).sum())
        time.sleep(3)
        array[:] = 9
        cells = sst().values
        Event("go").set()
        long_job.result()
        print("wrote 9 beside a long job, and read", cells)
        return (cells != 9).any()


if __name__ == "__main__":
    main(shows_bug)
