"""The weights are a snapshot of one array, `group["w"].snapshot()`. The dataset is then stored again with
its latitudes reversed. `reduce(weights=snapshot)` ties the old weights to the cells by index, and gives a
wrong mean with no error. So does a snapshot of an inner group whose labels lie above it.

Breaks N5, as the case that d17001a5 fixed. Cause: such a snapshot holds no coordinate, so `labels_of` gives
None and `_matched` in python/upwell/_weighing.py falls back to the index, though the labels have changed.

The control takes a snapshot of the group.
"""

import upwell
import xarray as xr
from lib import np, run


def shows_bug(cluster, folder, control):
    data = xr.Dataset({"v": ("lat", [1.0, 2, 3]), "w": ("lat", [1.0, 0, 0])}, {"lat": [10, 20, 30]})
    upwell.to_upwell(data, cluster.url("d"))
    weights = cluster["d"].snapshot("s")["w"] if control else cluster["d/w"].snapshot("s")
    upwell.to_upwell(data.isel(lat=[2, 1, 0]), cluster.url("d"), mode="w")
    try:
        print("mean:", mean := cluster["d/v"].reduce("mean", weights=weights))
    except ValueError as error:
        print("refused:", error)
        return False
    return mean != 1


run(shows_bug)
