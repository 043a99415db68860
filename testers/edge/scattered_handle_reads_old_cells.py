"""On dask.distributed a handle is sent to the workers once, with `client.scatter`, as dask advises for
shared arguments. `client.submit(f, future)` reads it. The cells are overwritten, and the same call gives
the old cells for as long as the first future lives. So does a `delayed` on that future, and a callable
object of a class in __main__ whose method uses a global handle.

Breaks B4 and R2: a read that starts after an acknowledged write gives old cells.

Cause: `_contents` in python/upwell/_dask_graphs.py looks neither into futures (`distributed` is a wide
package, and `scatter` is not hooked) nor into classes, which cloudpickle sends by value.

The control passes the handle itself, and a plain function.
"""

from distributed import Client
from lib import run


def total(handle):
    return float(handle[:].sum())


def global_total():
    return total(ARRAY)


class Reader:
    def __call__(self):
        return total(ARRAY)


def shows_bug(cluster, folder, control):
    global ARRAY
    ARRAY = cluster.create_array("v", (4, 4), "f8")
    ARRAY[:] = 1
    with Client(n_workers=1, dashboard_address=None, host="127.0.0.1") as client:
        calls = [(total, ARRAY), (global_total,)] if control else [(total, *client.scatter([ARRAY])), (Reader(),)]
        first = [client.submit(*call) for call in calls]
        print("before:", client.gather(first))
        ARRAY[:] = 2
        print("after:", after := client.gather([client.submit(*call) for call in calls]))
    return after != [32, 32]


if __name__ == "__main__":
    run(shows_bug)
