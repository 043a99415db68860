"""On dask.distributed, computing the Delayed of `to_upwell(compute=False)` again succeeds and writes nothing.

A job plans "derived = source * 2" once, and computes it after each correction of the source. With dask's
threads (`control`) each compute writes. On distributed, later ones read, stage and return as usual,
but never commit: readers get the old cells after a write that returned with no error.

Promises: B4, D12 ("reads back as written, or the call is refused"); xarray.md says nothing of this.
Cause: `Once` in python/upwell/_xarray/once.py keeps "done" in the scheduler under one key for each Delayed, so it
takes a user's new compute for dask's rerun of a task. (test_a_write_that_dask_runs_again_commits_once
relies on that.) It should key on the submission, or raise.
"""
from lib import *

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    for name in ("source", "derived"):
        upwell.to_upwell(xr.Dataset({"u": (("time", "y"), np.ones((4, 4)))}), cluster.url(name))
    with dask_client(folder) as client:
        scheduler = "threads" if control else client
        source = xr.open_dataset(cluster.url("source"), chunks={})
        write = upwell.to_upwell(source * 2, cluster.url("derived"), mode="r+", compute=False)
        write.compute(scheduler=scheduler)
        cluster["source/u"][:] = 5
        write.compute(scheduler=scheduler)
    print("derived holds", got := np.unique(cluster["derived/u"][:]), "and should hold 10")
    return got.tolist() != [10]

if __name__ == "__main__":
    run(shows_bug)
