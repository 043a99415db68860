"""`to_upwell(mode="w", compute=False)` replaces the dataset, and yet raises NotFound, if a dask worker dies just then.

A job replaces a dataset by itself plus 1, on dask.distributed. Its worker is killed as the new dataset appears. dask runs
the tasks again, and those read the old dataset, which is gone. `compute()` raises NotFound, which promises that nothing has
changed, so a job that tries again adds 1 twice. With `control`, the cells come from another dataset, and the same kill
gives success or OutcomeUnknown.

Promises: W1 (a call that fails has changed nothing, unless the error is OutcomeUnknown), D6, D10.
Cause: only the write's last task asks `Once` (python/upwell/_xarray/once.py) what became of it. The tasks that read and
stage run before that, and their error is what the caller gets (`_CopiedWrite.later` in _xarray/copying.py).
"""
from lib import *
import threading

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    for name in ("d", "other"):
        upwell.to_upwell(xr.Dataset({"u": (("time", "y"), np.ones((4, 4)))}), cluster.url(name), chunks={"time": 2})
    with dask_client(folder, workers=1) as client:
        (worker,) = client.run(os.getpid).values()
        source = xr.open_dataset(cluster.url("other" if control else "d"), chunks={})
        write = upwell.to_upwell(source + 1, cluster.url("d"), mode="w", compute=False)

        def kill_once_written():
            while True:
                with contextlib.suppress(upwell.NotFound):
                    if cluster["d/u"][0, 0] == 2:
                        return os.kill(worker, signal.SIGKILL)

        (killer := threading.Thread(target=kill_once_written, daemon=True)).start()
        try:
            outcome = write.compute()
        except upwell.Error as error:
            outcome = error
        killer.join(30)
    print(f"compute() gave {outcome!r}; the dataset held 1, and now holds", now := cluster["d/u"][0, 0])
    return now != 1 and outcome is not None and not isinstance(outcome, upwell.OutcomeUnknown)

if __name__ == "__main__":
    run(shows_bug)
