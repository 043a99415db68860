"""What other processes run for test_foresight.py, and so must be able to import."""

import time

PAUSE_S = 0.02  # Computing, during which the next cells can come.


def pause(block):
    time.sleep(PAUSE_S)
    return block


def announced(dask_scheduler):
    return len(dask_scheduler.plugins["upwell"]._windows)


def window(step):
    return {"time": slice(step, step + 3), "level": [0, 1, 4], "y": slice(None, None, -1)}


def work(ds, asked, done):
    for batch in iter(asked.get, None):
        assert {type(step) for step in batch} == {int}
        done.put([pause(ds.isel(window(step)).load()) for step in batch])
    done.put(ds.upwell.stats().already_there)
