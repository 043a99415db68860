"""Cells that a revert has undone come back, where nobody has written since. It takes no fault.

A model restarts from a step that its window has dropped. The first rerun widens the run, as for more stations, and writes 51. It is
reverted. The second rerun writes the step with 60, and widens the run again. The new columns of that step read 51, and not the fill,
also after a flush and an eviction. If the step had not been dropped (`control`), they read as the fill.

Promises: W5 (a cell that nobody wrote reads as the fill), U7 (a revert makes the name exactly what it was), C20 (a step never mixes two runs).
Cause: SortCells (src/log/history/revert_plan.cpp) leaves out the steps that the moment had dropped, also beyond its shape, so the revert
does not clear them. Renewal::AddClears (src/log/datasets/renewal.cpp) then clears a revived step only within the present shape."""
import lib
import numpy as np


def story(local):
    cluster = local.up("--nodes=2")
    run = cluster.create_group("run")
    run.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    level = run.create_array("level", (0, 4), "int32", dims=("time", "station"), chunks=(1, 4), fill_value=-1)
    lib.CONTROL or run.retain(steps=2)
    for hour in (0, 6, 12, 18):
        run.append({"time": hour, "level": np.full(4, hour)})
    run.unpublish(0)
    run.attrs["attempt"] = 1
    before = cluster.history("run")[0]
    run.resize(station=8), run.append({"time": 0, "level": np.full(8, 51)})
    cluster.revert("run", at=before)
    run.append({"time": 0, "level": np.full(4, 60)}), run.resize(station=8)
    first = level[0].tolist()
    cluster.flush(), cluster.evict("disk")
    lib.say("step 0 holds", first, "and from the archive", level[0].tolist())
    return not first == level[0].tolist() == [60] * 4 + [-1] * 4


lib.apart(story)
