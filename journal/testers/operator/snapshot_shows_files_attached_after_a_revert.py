"""A named snapshot changes: it shows the cells of a file that was attached after it was taken.

An imported dataset gains two steps in which `sst` is not written, and a snapshot is taken. A revert
takes those steps away, and `attach --append` adds a file with other days in their place. The
snapshot now gives that file's cells, under the old days.

Promises: a snapshot never changes (docs/python.md, "Snapshots"), and U5.
Cause: `Recipe` in src/node/image/recipe.cpp takes the array's present source for a read at any
version. That was right while shapes only grew, since later files lay beyond a snapshot's shape.

With `control`, the file is imported instead."""

import numpy as np
from lib import CONTROL, Site, main, say

import upwell


def story(site: Site) -> bool:
    cluster = site.up()
    options = {"workers": 1, "progress": False}
    first = site.netcdf("first.nc", [0, 1])
    ocean = upwell.import_files(first, cluster, "ocean", chunks={"time": 1}, **options)
    ocean["sst"][0] = -1
    ocean.resize(time={"time": [2.0, 3.0]})
    site.run("snapshots", "--take=kept", "--of=ocean")
    before = cluster.open("ocean/sst", snapshot="kept")[:, 0]
    site.run("revert", "ocean", "--at", cluster.history("ocean")[-1].version)
    site.run("flush")
    add = upwell.import_files if CONTROL else upwell.attach_files
    add(site.netcdf("later.nc", [10, 11, 12]), cluster, "ocean", append=True, **options)
    site.run("flush")
    site.run("evict", "--tier=disk")
    after = site.up().open("ocean/sst", snapshot="kept")[:, 0]
    say("the snapshot gave", before, "and now gives", after)
    return not np.array_equal(before, after, equal_nan=True)


main(story)
