"""`dask.array.from_array(handle, name=False)` gives cells from before an acknowledged write.

dask's manual advises `name=False` (or a name) to skip hashing the source. Such an array is persisted once.
After a write, a new computation of the lazy array returns the old cells on
`distributed`. With `control`, dask chooses the name, and the cells are fresh.

Promises: B4, R2 (cells that came by dask are as fresh as any others).
Cause: the hooks that give each computation its own reads (`_persisting.install`) are set up only as a side effect
of `Array.__dask_tokenize__`, or of xarray's chunking. A named array is never tokenized, and neither is a
graph that came from another process, since `_array._unpickle` installs nothing. With the argument `partial`,
the handle lies in a `functools.partial`, which `holds` in _dask_graphs.py does not look into.
"""
from lib import *

import functools

def read_block(field, block_id=None):
    return field[2 * block_id[0] : 2 * block_id[0] + 2]

def shows_bug(cluster, folder, control):
    import dask.array as da
    from distributed import wait
    field = cluster.create_array("field", (4, 4), "f8")
    field[:] = 1
    with dask_client(folder, workers=1) as client:
        lazy = da.from_array(field, chunks=2, **({} if control else {"name": False}))
        if "partial" in sys.argv:  # The hooks are there, but do not see the handle.
            da.from_array(field)
            read = (read_block, field) if control else (functools.partial(read_block, field),)
            lazy = da.map_blocks(*read, chunks=((2, 2), (4,)), meta=np.empty((0, 0)))
        wait(earlier := lazy.persist())
        field[:] = 3
        print("after writing 3, the cells are", now := np.unique(lazy.compute()).tolist())
    return now != [3]

if __name__ == "__main__":
    run(shows_bug)
