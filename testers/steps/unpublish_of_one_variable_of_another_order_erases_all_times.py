"""`salt.unpublish(2)` on a run's variable with order="x" withdraws columns 2 and up, not steps. The write of
step 2 then empties those columns in every published step, and `published=True` has no x left. With
keep_cells=True (case `keep`) the grid is cut too, unless the group has restarted before.
Promise: steps run along the run's dimension whatever the order; nothing published is emptied. 0.7.0 has it.
Cause: AlongItsRun returns early if `supersedes()`, or if the array has no marks or turns on that axis.
The control orders it by time."""
from lib import *

def story(cluster):
    wrong = False
    for case in cases("restart", "keep"):
        run = new_run(cluster, NAME + case, ())
        salt = run.create_array("salt", (0, 4), "f4", dims=("time", "x"), order="time" if CONTROL else "x")
        for hour in (0, 6, 12, 18):
            run.append({"time": hour, "sst": np.ones(4), "salt": np.ones(4)})
        salt.unpublish(2, keep_cells=case == "keep")
        salt[2] = 2
        run.publish(2)
        public = shown(run)
        wrong |= verdict(case, salt[0].tolist() != [1] * 4 or public["sst"][0] != [1] * 4,
                         "salt[0] is", salt[0], "and sst shows", public["sst"])
    return wrong

main(story)
