"""On dask.distributed, `open_dataset(url, chunks=...).to_dask_dataframe()` is persisted, the cells are
overwritten, and it is persisted again. The two copies have one name, so a computation that uses both
gets one of them twice, with no error. The control persists dask arrays. It needs pyarrow.

Breaks B4 and R2. Cause: `renamed` in python/upwell/_persisting.py passes over collections without a
HighLevelGraph, so both copies keep the same keys, as aliases of different futures.
"""

import sys
sys.path.append("testers/edge/site")
import dask
import upwell
import xarray as xr
from distributed import Client, wait
from lib import np, run


def shows_bug(cluster, folder, control):
    upwell.to_upwell(xr.Dataset({"v": ("time", np.ones(4))}, {"time": np.arange(4)}), cluster.url("d"))
    with Client(n_workers=1, dashboard_address=None, host="127.0.0.1"):
        data = xr.open_dataset(cluster.url("d"), chunks={"time": 2})
        lazy = data.v.data if control else data.to_dask_dataframe()["v"]
        wait(old := lazy.persist())
        cluster["d/v"][:] = 2
        wait(new := lazy.persist())
        got = [*dask.compute(old.sum(), new.sum()), (new - old).sum().compute()]
        first = old.sum().persist()
        wait(first)
        got += [new.sum().compute()]
    print("old, new, difference, new:", got)
    return got != [4, 8, 4, 8]


if __name__ == "__main__":
    run(shows_bug)
