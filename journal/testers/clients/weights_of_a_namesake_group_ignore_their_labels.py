"""Weights come from a snapshot of a dataset that has since been written again, north first.

They are matched cell by cell, though both have labels. Breaks N5. Cause: _weighing.py, `matched`,
takes two groups of one name for the same, in any snapshot, backup or cluster. `control` renames it.
"""

import xarray as xr
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        cells = {"sst": ("lat", [1.0, 2, 3]), "south": ("lat", [1.0, 0, 0])}
        data, name = xr.Dataset(cells, {"lat": [-60, 0, 60]}), "new" if CONTROL else "d"
        upwell.to_upwell(data, c.url("d"))
        issued = c["d"].snapshot("issued")
        upwell.to_upwell(data[["sst"]].sortby("lat", ascending=False), c.url(name), mode="w")
        south = c[name]["sst"].reduce("mean", weights=issued["south"])
        print("the south's 1 has the mean", south)
        return south != 1


main(shows_bug)
