"""Time bounds, or another auxiliary coordinate, are added to a run that has published. The model restarts and
writes by index. `published=True` gives fill for the coordinate there: integer bounds of 0, the reference date.
Even an `unpublish` that is undone does so (case `undo`). Promise: cycles.md, "Coordinates keep their cells", and
"To undo a mistaken unpublish, publish the steps again". Cause: readers hide by the bare flag `late` (OutdatedSteps,
StaleSteps), while the log gives it the role kLabel, and so never derives or vouches for it. The control does not restart."""
from lib import *

def story(cluster):
    wrong = False
    for case in cases("rerun", "undo"):
        run = new_run(cluster, NAME + case)
        run.create_array("time_bnds", (4, 2), "i8", dims=("time", "nv"))[:] = [[h - 3, h + 3] for h in (0, 6, 12, 18)]
        run["time"].attrs["bounds"] = "time_bnds"
        if not CONTROL:
            run.unpublish(2)
        for step in (2, 3):
            if case == "rerun":
                run["sst"][step] = 2
            run.publish(step)
        bounds = shown(run)["time_bnds"]
        wrong |= verdict(case, bounds[2:] != [[9, 15], [15, 21]], "the bounds show", bounds)
    return wrong

main(story)
