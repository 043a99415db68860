"""A dask job over an unnamed snapshot that has ended hangs, in place of failing.

`with group.snapshot() as frozen:` ends before the workers get their tasks. The job
should fail with NotFound. But workers raise while they unpickle them, and drop their link to the scheduler.
With `control`, the snapshot outlasts the job.

Promises: W21, C18, R15; `_array._Gone` says that a handle must fail only when used, for this very reason.
Cause: `_share` in python/upwell/_session.py raises NotFound from `_again` while the Session is unpickled.
"""
from lib import *

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    upwell.to_upwell(xr.Dataset({"u": (("time", "y"), np.ones((20, 4)))}), cluster.url("d"), chunks={"time": 1})
    with dask_client(folder, workers=0) as client:  # They wait in a batch queue.
        with cluster["d"].snapshot() as frozen:
            job = client.compute(xr.open_dataset(frozen, chunks={}).u.data.sum())
            time.sleep(2)
            if control:
                client.cluster.scale(2)
                job.result(60)
        client.cluster.scale(2)
        try:
            job.result(30)
        except Exception as error:
            print("the job:", repr(error)[:100])
        print(deaf := deaf_workers(client), "of 2 workers take no task any more")
        return deaf or job.status == "pending"

if __name__ == "__main__":
    run(shows_bug)
