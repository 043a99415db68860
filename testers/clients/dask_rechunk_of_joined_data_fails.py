"""On dask.distributed, a rechunk for time series fails if only some of its blocks come from Upwell.

An analyst joins a stored variable with older steps from a Zarr store (or pads it, or shifts it), and
rechunks it for series. dask chooses its peer-to-peer shuffle by itself, and the computation fails.
With `control`, the same steps come from a Zarr store of the same chunks, and it succeeds.

Promise: xarray.md "Both work with dask"; R15; fast-reads.md "compute as usual".
Cause: `_Apart.__dask_graph__` in python/upwell/_computations.py salts the shuffle's id in the barrier
and in the tasks that depend on a handle. The other transfers of that shuffle keep the old id.
"""
from lib import *

def shows_bug(cluster, folder, control):
    import dask, upwell, xarray as xr
    make = lambda: xr.Dataset({"u": (("time", "y", "x"), np.random.rand(24, 40, 40))})
    old, new = make(), make()
    for name, data in {"old": old, "new": new}.items():
        data.to_zarr(folder / f"{name}.zarr", encoding={"u": {"chunks": (1, 40, 40)}})
    upwell.to_upwell(new, cluster.url("new"), chunks={"time": 1, "y": 40, "x": 40})
    # Stands for data of several blocks of 128 MiB, which dask does not merge before its shuffle.
    with dask.config.set({"array.chunk-size": "32KiB"}), dask_client(folder) as client:
        ours = xr.open_dataset(folder / "new.zarr" if control else cluster.url("new"), chunks={})
        joined = xr.concat([xr.open_dataset(folder / "old.zarr", chunks={}).u, ours.u], "time")
        series = joined.chunk(time=-1, y=8, x=8)
        assert any("p2p" in name for name in series.data.dask.layers)
        try:
            got = client.compute(series).result(60)
        except Exception as error:
            print("the computation failed:", repr(error)[:300], repr(error.__cause__)[:300])
            return True
    return not np.array_equal(got, np.concatenate([old.u, new.u]))

if __name__ == "__main__":
    run(shows_bug)
