"""A dask bag maps a function over steps, and the function reads a handle. The bag is persisted. Its first
computation is right, and each later one finds it empty, with no error: sum() is 0, count() is 0.
It needs no `distributed`.

Breaks R2 and N1's spirit (cells that come by dask are the stored ones): a wrong answer in plain use.

Cause: `renamed` in python/upwell/_persisting.py puts `(_same, key)` behind each partition. dask's
`lazify` then strips the `reify` of the inner task, so a one-shot iterator is persisted. Since 8622ad5c the
search also finds handles in closures and globals, so this now hits bags that worked with 0.7.0.

The control reads from a NumPy copy.
"""

import dask.bag as db
from lib import np, run


def shows_bug(cluster, folder, control):
    array = cluster.create_array("v", (4, 4), "f8")
    array[:] = 1
    cells = array[:] if control else array
    kept = db.from_sequence(range(4), npartitions=2).map(lambda step: float(cells[step].sum())).persist(scheduler="threads")
    sums = [kept.sum().compute(scheduler="threads") for _ in range(3)]
    print("sums:", sums)
    return sums != [16] * 3


run(shows_bug)
