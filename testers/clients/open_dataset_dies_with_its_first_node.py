"""One node's crash fails a dask job, or hangs it, if the job was opened at that node.

A dataset is opened as the manual shows, at upwell://HOST:PORT/NAME. That node is killed. The handle
goes on, but each copy of it in another process connects anew to that one address and raises while it
is unpickled. A dask.distributed worker that has not yet connected then drops its link to the scheduler, and the
job hangs or the worker is lost. With `control`, another node is killed.

Promises: K1 (no call fails when any one machine fails), W14 (no retry loop for a failed node), W21 (handles
can be pickled), W16 (any one node is enough).
Cause: `Session.__reduce__` in python/upwell/_session.py pickles only `Endpoint.address` as it was typed, not
the nodes that the client knows. `_resume` connects while unpickling; `_array._Gone` defers only NotFound.
"""
from lib import *
import pickle

def shows_bug(cluster, folder, control):
    import upwell, xarray as xr
    cells = np.random.rand(20, 4)
    upwell.to_upwell(xr.Dataset({"u": (("time", "y"), cells)}), cluster.url("d"), chunks={"time": 1})
    first, second, _ = cluster.address.split(",")
    with dask_client(folder, workers=1) as client:
        ds = xr.open_dataset(f"upwell://{first}/d", chunks={})
        assert np.isclose(ds.u.sum().compute(), cells.sum())
        os.kill(node_pid(folder, second if control else first), signal.SIGKILL)
        assert np.isclose(ds.u.sum().compute(scheduler="sync"), cells.sum())  # The handle goes on.
        bad = subprocess.run([sys.executable, "-c", "import pickle, sys; pickle.load(sys.stdin.buffer).u[0].compute(scheduler='sync')"],
                             input=pickle.dumps(ds), capture_output=True)
        print("a pickled copy:", bad.stderr.decode().strip().splitlines()[-1:] if bad.returncode else "works")
        client.cluster.scale(3)  # As when a batch system grants more workers.
        client.wait_for_workers(3)
        try:
            assert np.isclose(client.compute(ds.u.sum()).result(25), cells.sum())
            failed = False
        except Exception as error:
            failed = print("the job failed:", repr(error)[:200]) or True
        print(deaf_workers(client), "of 3 workers take no task any more")
    return bad.returncode or failed

if __name__ == "__main__":
    own_network()
    run(shows_bug)
