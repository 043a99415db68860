"""A user's restore puts old cells under the new times of a group that the user may not read.

The group `run` has the times, and `run/waves` has a variable along them. A user may read and write
only `run/waves`. The run is made again for other days, and the user restores its part from
yesterday's backup. An admin's restore is refused. The user's succeeds, and every reader then gets
yesterday's cells under today's dates.

Promise: V21 (a restore is refused if the copy would get other coordinates than it had).
Cause: `Neighbourhood::AddAbove` in src/client/labels/shared_labels.cpp takes labels that the caller
may not see for absent, and `FindSharedLabels` does not mind that the copy loses its labels.

With `control`, the user may read everything."""

import numpy as np
from lib import CONTROL, Site, main, say


def story(site: Site) -> bool:
    cluster, backup = site.up(), site.top / "backup"
    reads = [] if CONTROL else ["--read=run/waves"]
    site.run("user", "add", "ana", "--out", site.top / "ana", "--write=run/waves", *reads)

    def begin(days: list[int]) -> None:
        times = cluster.create_array("run/time", (2,), "float64", dims=("time",))
        times.attrs["units"] = "days since 2027-01-01"
        times[:] = days

    begin([0, 1])
    height = cluster.create_array("run/waves/height", (2, 4), "float32", dims=("time", "x"))
    height[:] = np.array([[0], [1]])  # Each cell holds its day.
    site.run("backup", backup)
    cluster.delete("run")
    begin([10, 11])
    done = site.run("restore", backup, "run/waves", "--credentials", site.top / "ana", check=False)
    say(done)
    if done[0] != 0:
        assert "other labels" in done[1] or "may not" in done[1]
        return False
    import xarray

    waves = xarray.open_datatree(cluster.url("run"), engine="upwell")["waves"]
    say("the days", waves["time"].values, "have the cells of", waves["height"].values[:, 0])
    return True


main(story)
