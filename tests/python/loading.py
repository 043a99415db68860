"""What other processes run for test_foresight.py, and so must be able to import."""

import functools
import time

from upwell._xarray.cells import Delivery


@functools.cache
def foreseen():
    """From now on, gets an entry for each read of this process that was announced beforehand."""
    reads, take, take_each = [], Delivery.take, Delivery.take_each

    def counted(taken):
        reads.extend(True for cells in taken if cells is not None)
        return taken

    Delivery.take = lambda delivery, read: counted([take(delivery, read)])[0]
    Delivery.take_each = lambda claims: counted(take_each(claims))
    return reads


def count_foreseen():
    return len(foreseen())


def pause(block):
    time.sleep(0.02)  # Computing, during which the next cells can come.
    return block


def after(event, block):
    event.wait()
    return block


def announced(dask_scheduler):
    return len(dask_scheduler.plugins["upwell"]._windows)


def window(step):
    return {"time": slice(step, step + 3), "level": [0, 1, 4], "y": slice(None, None, -1)}


def work(ds, asked, done):
    before = count_foreseen()
    for batch in iter(asked.get, None):
        assert {type(step) for step in batch} == {int}
        done.put([ds.isel(window(step)).load() for step in batch])
    done.put(count_foreseen() - before)
